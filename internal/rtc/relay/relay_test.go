package relay_test

import (
	"bytes"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/relay"
)

var (
	check = []byte{0, 1}
	audio = bytes.Repeat([]byte{128}, 100)
	video = bytes.Repeat([]byte{128}, 1000)
)

// flow has both ends of a relayed flow.
type flow struct {
	target   *icetcp.Conn
	atTarget chan []byte
	atClient chan []byte
	isClosed bool
}

func (f *flow) SendDatagram(_ icetcp.Class, datagram []byte) { f.atClient <- bytes.Clone(datagram) }
func (f *flow) Close()                                       { f.isClosed = true }

// openFlow returns nil if r refuses the flow.
func openFlow(t *testing.T, r *relay.Relay[int], source int, transportID string) (opened *flow) {
	f := &flow{atTarget: make(chan []byte, 1000), atClient: make(chan []byte, 1000)}
	r.OpenFlow(source, transportID, f, func() net.Conn {
		local, remote := net.Pipe()
		opened, f.target = f, icetcp.NewConn(remote, &icetcp.Group{})
		t.Cleanup(func() { _ = f.target.Close() })
		go func() {
			for buffer := make([]byte, 1500); ; {
				byteCount, err := f.target.Read(buffer)
				if err != nil {
					return
				}
				f.atTarget <- bytes.Clone(buffer[:byteCount])
			}
		}()
		return local
	})
	return opened
}

func (f *flow) sendFromTarget(datagram []byte) {
	_, _ = f.target.Write(datagram)
	synctest.Wait()
}

// forwardDatagrams sends from the source 1.
func forwardDatagrams(r *relay.Relay[int], count int, datagram []byte) {
	for range count {
		r.ForwardDatagram(time.Now(), 1, datagram)
		synctest.Wait()
	}
}

func TestMediaPassesOnlyAfterTheTargetHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := relay.New[int](relay.DefaultLimits)
		f := openFlow(t, r, 1, "transport")
		require.False(t, r.ForwardDatagram(time.Now(), 2, check))
		forwardDatagrams(r, 1, audio)
		forwardDatagrams(r, 1, check)
		require.Equal(t, check, <-f.atTarget)

		f.sendFromTarget(check)
		require.Equal(t, check, <-f.atClient)
		forwardDatagrams(r, 1, audio)
		require.Equal(t, audio, <-f.atTarget)
		require.Equal(t, relay.Stats{FlowCount: 1, DatagramCount: 3, DropCount: 1}, r.Stats())
	})
}

func TestFlowsAreLimitedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := relay.New[int](relay.Limits{FlowCount: 3, FlowsPerTransport: 2, UplinkBytesPerSecond: 1e6, BytesPerSecond: 1e6})
		answered, unanswered := openFlow(t, r, 1, "first"), openFlow(t, r, 2, "first")
		require.Nil(t, openFlow(t, r, 1, "second"), "the source has a flow")
		require.Nil(t, openFlow(t, r, 3, "first"))
		require.NotNil(t, openFlow(t, r, 3, "second"))
		require.Nil(t, openFlow(t, r, 4, "third"))

		answered.sendFromTarget(check)
		time.Sleep(5 * time.Second)
		synctest.Wait()
		require.True(t, unanswered.isClosed)
		require.EqualValues(t, 1, r.Stats().FlowCount)
		require.NotNil(t, openFlow(t, r, 2, "first"))
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Zero(t, r.Stats().FlowCount)
	})
}

func TestByteLimitsDropVideoBeforeAudio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := relay.New[int](relay.Limits{FlowCount: 2, FlowsPerTransport: 2, UplinkBytesPerSecond: 10_000, BytesPerSecond: 40_000})
		first, second := openFlow(t, r, 1, "transport"), openFlow(t, r, 2, "transport")
		first.sendFromTarget(check)
		forwardDatagrams(r, 100, video)
		require.Len(t, first.atTarget, 10)

		for range 100 {
			second.sendFromTarget(video)
		}
		require.Len(t, second.atClient, 10)
		for range 100 {
			second.sendFromTarget(audio)
		}
		require.Len(t, second.atClient, 10+39)
	})
}

func TestOnlyASignedUfragNamesItsTarget(t *testing.T) {
	signed := relay.Signer{"old"}.SignUfrag("NODE", "abcd")
	target, isValid := relay.Signer{"new", "old"}.VerifyUfrag(signed)
	require.True(t, isValid)
	require.Equal(t, "NODE", target)
	require.Regexp(t, `^[A-Za-z0-9+/]+$`, signed)

	for _, ufrag := range []string{"", "abcd", "//", "abce" + signed[4:], "abcd/MODE" + signed[9:], signed[:len(signed)-1], relay.Signer{"other"}.SignUfrag("NODE", "abcd")} {
		_, isValid := relay.Signer{"old"}.VerifyUfrag(ufrag)
		require.False(t, isValid, ufrag)
	}
}

func TestOneParticipantDoesNotExhaustTheByteLimit(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			// The lower rates keep the ratio of the default ones, and shorten the test.
			const divisor = 64
			limits := relay.DefaultLimits
			limits.UplinkBytesPerSecond, limits.BytesPerSecond = limits.UplinkBytesPerSecond/divisor, limits.BytesPerSecond/divisor
			r := relay.New[int](limits)
			other := openFlow(t, r, -1, "other")
			for source := range limits.FlowsPerTransport {
				if hasEnded {
					openFlow(t, r, source, fmt.Sprint("ended transport ", source))
				} else {
					openFlow(t, r, source, "transport").sendFromTarget(check)
				}
				for range limits.UplinkBytesPerSecond / 500 {
					r.ForwardDatagram(time.Now(), source, check)
				}
			}
			other.sendFromTarget(audio)
			require.Len(t, other.atClient, 1)
		})
	}
}
