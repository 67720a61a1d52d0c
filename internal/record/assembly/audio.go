package assembly

import (
	"bytes"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

const (
	// maxAudioError is how far audio may be from its time. Beyond it, the track inserts or drops a packet.
	maxAudioError = 15 * time.Millisecond
	// maxConcealment is the part of a gap that the decoder extrapolates. The rest is silence.
	maxConcealment = 60 * time.Millisecond
	// A silence is written once it is older than any packet that can still arrive.
	silenceDelay = 2 * maxDelay

	opusSampleRate = 48_000
	// maxOpusDuration is the limit of RFC 6716, section 3.2.5.
	maxOpusDuration = 120 * time.Millisecond
	// opusFrameCountMask selects the bits of a packet's first byte that are 0 for a single frame.
	opusFrameCountMask = 0x03
)

// silencePackets have CELT frames with the silence flag, longest first.
var silencePackets = [][]byte{
	append([]byte{0xfb, 6}, bytes.Repeat([]byte{0xff, 0xfe}, 6)...),
	{0xf8, 0xff, 0xfe},
	{0xf0, 0xff, 0xfe},
}

func measureOpusDuration(packet []byte) time.Duration {
	return time.Duration(opus.PacketDuration2(packet)) * time.Second / opusSampleRate
}

// audioAssembler outputs packets without any gap or overlap, because players ignore the timestamps of audio.
type audioAssembler struct {
	// end is that of the output. It is valid if hasStarted.
	end        time.Duration
	hasStarted bool
	// concealment is a frame of length 0 in the last packet's mode, which a decoder takes for a lost one
	// (RFC 7845, section 4.1). It is nil after a filled gap.
	concealment []byte
}

func (a *audioAssembler) addPacket(track *Track, packet *Packet, followsLoss bool) {
	duration := measureOpusDuration(packet.Payload)
	if track.hasLoss = track.hasLoss || followsLoss; duration == 0 || duration > maxOpusDuration {
		return
	}
	frameTime := track.clock.computeTime(packet)
	switch {
	case !a.hasStarted:
		a.end, a.hasStarted = frameTime, true
	case frameTime < a.end-maxAudioError:
		return
	case frameTime > a.end+maxAudioError:
		a.fillGap(track, frameTime)
	}
	track.recordMedia(a.end)
	a.appendPacket(track, packet.Payload)
	a.concealment = packet.Payload[:1]
}

// fillGap advances the output to within half of the shortest silence packet of end.
func (a *audioAssembler) fillGap(track *Track, end time.Duration) {
	end += measureOpusDuration(silencePackets[len(silencePackets)-1]) / 2
	if a.concealment != nil {
		a.repeatPacket(track, []byte{a.concealment[0] &^ opusFrameCountMask}, min(end, a.end+maxConcealment))
		a.concealment = nil
	}
	for _, silence := range silencePackets {
		a.repeatPacket(track, silence, end)
	}
}

func (a *audioAssembler) repeatPacket(track *Track, packet []byte, end time.Duration) {
	for duration := measureOpusDuration(packet); a.end+duration <= end; {
		a.appendPacket(track, packet)
	}
}

func (a *audioAssembler) appendPacket(track *Track, packet []byte) {
	track.output.Frames = append(track.output.Frames, Frame{Time: a.end, IsKeyframe: true, Data: packet})
	a.end += measureOpusDuration(packet)
}

// advanceTime writes a long mute as it passes, so that the unmute causes no burst.
func (a *audioAssembler) advanceTime(track *Track, now time.Duration) {
	if end := now - silenceDelay; a.hasStarted && end > a.end {
		a.concealment = nil
		a.repeatPacket(track, silencePackets[0], end)
	}
}

func (a *audioAssembler) getEnd() time.Duration { return a.end }

func (*audioAssembler) needsKeyframe() bool { return false }
