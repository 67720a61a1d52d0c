package promises_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

const packetInterval, fastPacketInterval = 40 * time.Millisecond, time.Millisecond

var trackIDBytes = len(client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio}).ID())

// payloadSuffix follows a payload's codec header and its track id.
type payloadSuffix struct {
	Number uint64
	Sent   time.Duration
}

var (
	opusHeader          = []byte{0x50} // one wideband frame of 40 ms
	vp8InterframeHeader = []byte{0x10, 0x11, 0, 0}
	vp8KeyframeHeader   = []byte{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}
	// largeKeyframeHeader is that of the second layer.
	largeKeyframeHeader = []byte{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 32, 0, 32, 0}
)

// source is a microphone or a camera. It writes whether or not its track is muted, and encodes a
// keyframe only at the start and on request.
type source struct {
	*client.LocalTrack
	record        *sessionRecorder
	kind          protocol.TrackKind
	layerCount    int
	needsKeyframe atomic.Bool
	stop          chan struct{}

	// mutex orders each write with the user's mutes.
	mutex      sync.Mutex
	isMuted    bool
	nextNumber uint64
}

func startSource(record *sessionRecorder, kind protocol.TrackKind, interval time.Duration) *source {
	s := &source{record: record, kind: kind, layerCount: 1, stop: make(chan struct{})}
	s.needsKeyframe.Store(true)
	if *usesSimulcast && kind.IsVideo() {
		s.layerCount = 2
	}
	s.LocalTrack = client.NewLocalTrack(client.TrackConfig{Kind: kind, LayerCount: s.layerCount, OnKeyframeRequest: func() { s.needsKeyframe.Store(true) }})
	record.run.capture.addTrack(s.ID(), record.participant.identity)
	go func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				s.writePacket(record.run.readClock())
			case <-s.stop:
				return
			}
		}
	}()
	return s
}

// stopWriting returns after the last write.
func (s *source) stopWriting() {
	s.stop <- struct{}{}
}

func (s *source) countPackets() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextNumber
}

func (s *source) setMuted(session *client.Session, isMuted bool) *client.Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMuted = isMuted
	return session.SetMuted(s.ID(), isMuted)
}

func (s *source) writePacket(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packet := history.Packet{Number: s.nextNumber, Sent: now, Count: 1, IsMuted: s.isMuted, Write: history.WriteRejected}
	s.nextNumber++
	packet.Keyframe = s.kind.IsVideo() && s.needsKeyframe.Swap(false)
	timestamp := uint32(now.Milliseconds() * int64(history.GetClockRate(s.kind.IsVideo())/1000))
	for layer := range s.layerCount {
		payload, err := binary.Append(append(bytes.Clone(s.getHeader(layer, packet.Keyframe)), s.ID()...), binary.BigEndian, payloadSuffix{packet.Number, now})
		assert.NoError(s.record.run.t, err)
		if s.WriteLayerRTP(layer, &rtp.Packet{Header: rtp.Header{Marker: s.kind.IsVideo(), Timestamp: timestamp}, Payload: payload}) == nil {
			packet.Write = history.WriteAccepted
		}
	}
	s.record.RecordPacketSent(s.ID(), packet)
}

func (s *source) getHeader(layer int, isKeyframe bool) []byte {
	switch {
	case !s.kind.IsVideo():
		return opusHeader
	case !isKeyframe:
		return vp8InterframeHeader
	case layer > 0:
		return largeKeyframeHeader
	}
	return vp8KeyframeHeader
}

// splitPayload reads payload from its end, so it also reads the newest packet of redundant audio. trackID is empty if payload is too short.
func splitPayload(payload []byte) (trackID string, suffix payloadSuffix) {
	end := len(payload) - binary.Size(suffix)
	if end < trackIDBytes {
		return "", suffix
	}
	_, _ = binary.Decode(payload[end:], binary.BigEndian, &suffix) // The length is checked.
	return string(payload[end-trackIDBytes : end]), suffix
}

func parsePayload(trackID string, payload []byte) (history.Packet, error) {
	header, encodedSuffix, _ := bytes.Cut(payload, []byte(trackID))
	var suffix payloadSuffix
	isKeyframe := bytes.Equal(header, vp8KeyframeHeader) || bytes.Equal(header, largeKeyframeHeader)
	if byteCount, err := binary.Decode(encodedSuffix, binary.BigEndian, &suffix); err != nil || byteCount != len(encodedSuffix) ||
		!isKeyframe && !bytes.Equal(header, opusHeader) && !bytes.Equal(header, vp8InterframeHeader) {
		return history.Packet{}, fmt.Errorf("payload %x is not one of track %s", payload, trackID)
	}
	return history.Packet{Number: suffix.Number, Sent: suffix.Sent, Keyframe: isKeyframe, Count: 1}, nil
}
