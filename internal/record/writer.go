package record

import (
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/assembly"
	"github.com/wovenleaf/rsfu/protocol"
)

// A power loss takes at most flushInterval, assembly.ReorderTimeout and the duration of a flush. That is 2 s if the
// flush takes at most slowFlushDuration.
const (
	flushInterval     = 800 * time.Millisecond
	slowFlushDuration = 500 * time.Millisecond
	// warningInterval limits a room's warnings of slow flushes.
	warningInterval = time.Minute
)

// writer turns a session's inputs into one part of a lesson. Its times count from startedAt.
type writer struct {
	part            *archive.Part
	startedAt       time.Time
	requestKeyframe func(trackID string)
	clocks          map[string]*assembly.PublisherClock // by identity
	// tracks has those that have not been finished, and trackByID the last one with each id.
	tracks       []*trackWriter
	trackByID    map[string]*trackWriter
	reconnecting interruption
}

// interruption is the state of a gap whose start and end are reported.
type interruption struct {
	startedAt time.Duration
	isActive  bool
}

// setActive returns the start of the gap if that has ended now, and is long enough for the timeline.
func (i *interruption) setActive(now time.Duration, isActive bool) (startedAt time.Duration, hasEnded bool) {
	previous := *i
	if isActive != previous.isActive {
		*i = interruption{now, isActive}
	}
	return previous.startedAt, previous.isActive && !isActive && now-previous.startedAt >= assembly.MinLossGap
}

func newWriter(part *archive.Part, startedAt time.Time, requestKeyframe func(trackID string)) *writer {
	return &writer{
		part: part, startedAt: startedAt, requestKeyframe: requestKeyframe,
		clocks: map[string]*assembly.PublisherClock{}, trackByID: map[string]*trackWriter{},
	}
}

// saveUntilStopped empties source at each flushInterval. It finishes the part with the reason that stop gets.
func (w *writer) saveUntilStopped(source *inbox, stop <-chan string, logger *slog.Logger) error {
	ticker, warnings := time.NewTicker(flushInterval), rate.Sometimes{Interval: warningInterval}
	defer ticker.Stop()
	var inputs []input
	var now time.Duration
	for {
		select {
		case reason := <-stop:
			inputs, now = source.takeInputs(inputs)
			return w.finishPart(now, inputs, reason)
		case <-ticker.C:
		}
		flushStart := time.Now()
		inputs, now = source.takeInputs(inputs)
		if err := w.saveInputs(now, inputs); err != nil {
			return err
		}
		if clear(inputs); time.Since(flushStart) > slowFlushDuration {
			warnings.Do(func() {
				logger.Warn("slow flush; a power loss can take more than 2 s", "duration", time.Since(flushStart).String())
			})
		}
	}
}

// saveInputs makes inputs durable, except for the packets that wait for a retransmission.
func (w *writer) saveInputs(now time.Duration, inputs []input) error {
	w.applyInputs(inputs)
	savedUntil := now
	if w.reconnecting.isActive {
		// The timeline gets this gap only at its end.
		savedUntil = w.reconnecting.startedAt
	}
	for _, track := range w.tracks {
		completeUntil, err := track.writeFrames(now)
		if err != nil {
			return err
		}
		savedUntil = min(savedUntil, completeUntil)
	}
	w.tracks = slices.DeleteFunc(w.tracks, func(track *trackWriter) bool {
		if track.isFinished && w.trackByID[track.id] == track {
			delete(w.trackByID, track.id)
		}
		return track.isFinished
	})
	return w.part.Flush(w.startedAt.Add(savedUntil))
}

// finishPart is the last saveInputs.
func (w *writer) finishPart(now time.Duration, inputs []input, reason string) error {
	w.applyInputs(inputs)
	w.applyState(now, client.StateEnded)
	for _, track := range w.tracks {
		track.markEnded(now)
		if err := track.finishTrack(); err != nil {
			return err
		}
	}
	w.part.AddEntry(archive.Entry{Type: archive.EntryStopped, Time: w.startedAt.Add(now), Reason: reason})
	return w.part.Flush(w.startedAt.Add(now))
}

func (w *writer) applyInputs(inputs []input) {
	for index := range inputs {
		if next := &inputs[index]; next.apply != nil {
			next.apply(w, next.packet.ArrivedAt)
		} else if track := w.trackByID[next.trackID]; track != nil && track.codec.GetName() == next.codec {
			track.assembler.AddPacket(next.packet)
		}
	}
}

func (w *writer) applyState(now time.Duration, state client.State) {
	if startedAt, hasEnded := w.reconnecting.setActive(now, state == client.StateReconnecting); hasEnded {
		w.addGap(startedAt, now, archive.Entry{Reason: archive.GapReconnecting})
	}
}

func (w *writer) applyPauses(now time.Duration, pausedTrackIDs []string) {
	for _, track := range w.tracks {
		track.setPaused(now, !track.hasEnded && slices.Contains(pausedTrackIDs, track.id))
	}
}

func (w *writer) addGap(start, end time.Duration, gap archive.Entry) {
	gap.Type, gap.Time, gap.End = archive.EntryGap, w.startedAt.Add(start), w.startedAt.Add(end)
	w.part.AddEntry(gap)
}

// applyEvent also takes the events that the roster at the start already had.
func (w *writer) applyEvent(now time.Duration, event *protocol.Event) {
	w.part.AddEntry(archive.Entry{Type: archive.EntryEvent, Time: w.startedAt.Add(now), Event: event})
	for _, track := range w.tracks {
		if track.identity == event.Identity && !track.hasEnded {
			track.applyEvent(now, event)
		}
	}
	switch event.Type {
	case protocol.EventLeft:
		delete(w.clocks, event.Identity)
	case protocol.EventJoined, protocol.EventReplaced:
		w.addParticipant(now, *event.Participant)
	case protocol.EventPublished:
		w.addTrack(now, event.Identity, *event.Track)
	case protocol.EventCodecFallback:
		if track := w.trackByID[event.TrackID]; track != nil && !track.hasEnded {
			w.addTrack(now, track.identity, protocol.Track{ID: track.id, Kind: track.kind, Muted: track.assembler.IsMuted()})
		}
	}
}

func (w *writer) addParticipant(now time.Duration, participant protocol.Participant) {
	delete(w.clocks, participant.Identity)
	for _, track := range participant.Tracks {
		w.addTrack(now, participant.Identity, track)
	}
}

func (w *writer) addTrack(now time.Duration, identity string, published protocol.Track) {
	if previous := w.trackByID[published.ID]; previous != nil {
		previous.markEnded(now)
	}
	if w.clocks[identity] == nil {
		w.clocks[identity] = &assembly.PublisherClock{}
	}
	track := newTrackWriter(w, now, identity, published)
	w.tracks, w.trackByID[published.ID] = append(w.tracks, track), track
}
