package forward

import "github.com/wovenleaf/rsfu/internal/rtc/codec"

// trackKey includes the codec, so that a reused track id never feeds one codec into another's stream.
type trackKey struct {
	id    string
	codec codec.Codec
	layer uint8
	group uint32
}

// track connects a publisher's uplink to its subscribers' downlinks.
type track struct {
	// source is nil while the track has no uplink or is muted.
	source *uplink
	// firstIndex is the first packet of source that may be forwarded.
	firstIndex uint64
	downlinks  []*downlink
	// uplinkCount includes muted uplinks.
	uplinkCount int
	// simulcast is nil unless the track is one of its layers.
	simulcast *simulcast
	layer     uint8
}

func (t *track) setSource(source *uplink) {
	if t.source == source {
		return
	}
	if t.source = source; source != nil {
		// Chromium stops the RTP clock of muted audio, so an earlier report is wrong by the duration of the mute.
		source.DiscardSenderReport()
	}
	t.discardReceivedPackets()
}

// discardReceivedPackets makes sure that no packet that the source has received so far is sent.
func (t *track) discardReceivedPackets() {
	if t.source != nil {
		if t.firstIndex = t.source.NextIndex(); t.source.ExpectsOutage() {
			t.source.IgnoreOutage()
		}
	}
	t.restartDownlinks()
}

func (t *track) restartDownlinks() {
	for _, d := range t.downlinks {
		d.restartFromSource()
	}
}

func (t *track) requestKeyframe() {
	if t.source != nil {
		t.source.RequestKeyframe()
		t.source.scheduleFeedback()
	}
}
