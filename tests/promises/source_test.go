package promises_test

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

const packetInterval = 40 * time.Millisecond

// A payload is a codec header, the track id and the packet's number, which has numberBytes.
const numberBytes = 4

var (
	opusHeader          = []byte{0x50} // one wideband frame of 40 ms
	vp8InterframeHeader = []byte{0x10, 0x11, 0, 0}
	vp8KeyframeHeader   = []byte{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}
)

// source is a microphone or a camera. It writes whether or not its track is muted, and encodes a
// keyframe only at the start and on request.
type source struct {
	*client.LocalTrack
	kind          protocol.TrackKind
	needsKeyframe atomic.Bool
	stop          chan struct{}

	// mutex orders each write with the user's mutes.
	mutex   sync.Mutex
	isMuted bool
	writes  []history.Write
}

func startSource(run *run, kind protocol.TrackKind) *source {
	s := &source{kind: kind, stop: make(chan struct{})}
	s.needsKeyframe.Store(true)
	s.LocalTrack = client.NewLocalTrack(client.TrackConfig{Kind: kind, OnKeyframeRequest: func() { s.needsKeyframe.Store(true) }})
	go func() {
		for ticks := time.Tick(packetInterval); ; {
			select {
			case <-ticks:
				s.writePacket(run.readClock())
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

func (s *source) setMuted(session *client.Session, isMuted bool) *client.Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMuted = isMuted
	return session.SetMuted(s.ID(), isMuted)
}

func (s *source) writePacket(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	header := opusHeader
	if s.kind.IsVideo() {
		header = vp8InterframeHeader
		if s.needsKeyframe.Swap(false) {
			header = vp8KeyframeHeader
		}
	}
	err := s.WriteRTP(&rtp.Packet{
		Header:  rtp.Header{Marker: s.kind.IsVideo(), Timestamp: uint32(now.Milliseconds() * int64(history.GetClockRate(s.kind.IsVideo())/1000))},
		Payload: binary.BigEndian.AppendUint32(append(bytes.Clone(header), s.ID()...), uint32(len(s.writes))),
	})
	s.writes = append(s.writes, history.Write{At: now, IsAccepted: err == nil, IsMuted: s.isMuted})
}

func parsePayload(trackID string, payload []byte) (number int, isIntact bool) {
	header, suffix, _ := bytes.Cut(payload, []byte(trackID))
	if len(suffix) != numberBytes {
		return 0, false
	}
	isKnownHeader := bytes.Equal(header, opusHeader) || bytes.Equal(header, vp8InterframeHeader) || bytes.Equal(header, vp8KeyframeHeader)
	return int(binary.BigEndian.Uint32(suffix)), isKnownHeader
}
