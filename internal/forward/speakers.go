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

// announcedSpeakers is the last call of the SpeakerHandler.
type announcedSpeakers struct {
	transportIDs []uint64
	announcedAt  time.Time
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
		r.speakers = announcedSpeakers{transportIDs: slices.Clone(transportIDs), announcedAt: r.now}
		(*handle)(r.speakers.transportIDs)
	}
}
