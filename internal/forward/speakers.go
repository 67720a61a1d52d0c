package forward

import (
	"slices"
	"time"

	"github.com/pion/rtp"
)

const (
	audioLevelMask = 0x7f
	// maxSilentPayloadBytes is the size of an Opus packet of digital silence.
	maxSilentPayloadBytes = 3
	// speakersInterval bounds the messages that a room of open microphones causes for each client.
	speakersInterval = 300 * time.Millisecond
)

// SpeakerHandler takes the sorted ids of the transports whose microphones have speech, whenever they change.
// It must not block.
type SpeakerHandler func(transportIDs []uint64)

// SetSpeakerHandler replaces the room's handler. A room without one reports nothing.
func (r *Room) SetSpeakerHandler(handle SpeakerHandler) { r.speakerHandler.Store(&handle) }

// LoudnessHandler takes the loudness in dBov of each transport whose microphone has speech, every 100 ms while there is
// any and the table has NeedsLoudness, and once after that. It must not block.
type LoudnessHandler func(loudnessByTransportID map[uint64]float64)

// SetLoudnessHandler replaces the room's handler. A room without one reports nothing.
func (r *Room) SetLoudnessHandler(handle LoudnessHandler) { r.loudnessHandler.Store(&handle) }

// announcedSpeakers is the last call of the SpeakerHandler.
type announcedSpeakers struct {
	transportIDs []uint64
	announcedAt  time.Time
	// hasLoudness tells that the last call of the LoudnessHandler had a speaker.
	hasLoudness bool
}

// detectSpeech takes audio without a level for loud, unless its payload is silence.
func (u *uplink) detectSpeech(header *rtp.Header, payloadBytes int) {
	stream := u.Stream()
	if stream.IsVideo() || u.isScreen {
		return
	}
	if level := header.GetExtension(stream.Extensions.AudioLevel); len(level) > 0 {
		u.peer.speech.AddLevel(u.peer.router.now, level[0]&audioLevelMask)
	} else if payloadBytes > maxSilentPayloadBytes {
		u.peer.speech.AddLevel(u.peer.router.now, 0)
	}
}

// announceSpeakers asks for no timer. In a room that falls silent, a client's next report or check causes a batch.
func (r *router) announceSpeakers() {
	r.reportLoudness()
	handle := r.room.speakerHandler.Load()
	if handle == nil || r.now.Sub(r.speakers.announcedAt) < speakersInterval {
		return
	}
	transportIDs := make([]uint64, 0, 16) // This stays on the stack in most rooms.
	for _, p := range r.peers {
		if p.speech.IsSpeaking(r.now) {
			transportIDs = append(transportIDs, p.entry.ID)
		}
	}
	if slices.Sort(transportIDs); !slices.Equal(transportIDs, r.speakers.transportIDs) {
		r.speakers.transportIDs, r.speakers.announcedAt = slices.Clone(transportIDs), r.now
		(*handle)(r.speakers.transportIDs)
	}
}

func (r *router) reportLoudness() {
	handle := r.room.loudnessHandler.Load()
	if handle == nil || !r.table.NeedsLoudness {
		return
	}
	loudness := map[uint64]float64{}
	for _, p := range r.peers {
		if p.speech.IsSpeaking(r.now) {
			loudness[p.entry.ID] = p.speech.GetLoudness(r.now)
		}
	}
	if len(loudness) > 0 || r.speakers.hasLoudness {
		r.speakers.hasLoudness = len(loudness) > 0
		(*handle)(loudness)
	}
}
