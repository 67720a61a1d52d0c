package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

const (
	clockPort = "7123"
	// The exchange with the shortest round trip of clockSampleCount gives the offset.
	clockSampleCount = 40
	clockTimeout     = 250 * time.Millisecond
)

// schedule converts the times of a run to this host's clock.
type schedule struct{ start time.Time }

// waitUntil returns false if ctx ends first.
func (s schedule) waitUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(time.Until(s.start.Add(at))):
		return true
	case <-ctx.Done():
		return false
	}
}

// serveClock answers each datagram with its first 8 bytes and the time, until connection is closed.
func serveClock(connection net.PacketConn) {
	buffer := make([]byte, 16)
	for {
		size, address, err := connection.ReadFrom(buffer)
		if err != nil {
			return
		}
		if size == len(buffer) {
			_, _ = connection.WriteTo(binary.BigEndian.AppendUint64(buffer[:8], uint64(time.Now().UnixNano())), address) // the client repeats
		}
	}
}

// measureClockOffset returns this host's clock minus that of the server at address. It waits for the server to start.
func measureClockOffset(ctx context.Context, address string) (offset time.Duration, err error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	bestRoundTrip, buffer := clockTimeout, make([]byte, 16)
	for sampleCount := 0; sampleCount < clockSampleCount; {
		if ctx.Err() != nil {
			return 0, fmt.Errorf("read the clock of %s: %w, last error: %w", address, ctx.Err(), err)
		}
		binary.BigEndian.PutUint64(buffer, uint64(time.Now().UnixNano()))
		_ = connection.SetDeadline(time.Now().Add(clockTimeout)) // fails only on a closed connection
		if _, err = connection.Write(buffer); err == nil {
			_, err = connection.Read(buffer)
		}
		if err != nil {
			time.Sleep(clockTimeout)
			continue
		}
		sampleCount++
		sentAt, serverTime := time.Unix(0, int64(binary.BigEndian.Uint64(buffer))), time.Unix(0, int64(binary.BigEndian.Uint64(buffer[8:])))
		if roundTrip := time.Since(sentAt); roundTrip < bestRoundTrip {
			bestRoundTrip, offset = roundTrip, sentAt.Add(roundTrip/2).Sub(serverTime)
		}
	}
	return offset, nil
}
