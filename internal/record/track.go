package record

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/assembly"
	"github.com/wovenleaf/rsfu/internal/record/matroska"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/protocol"
)

// minRotatedFileDuration bounds the number of files that a turning camera causes.
const minRotatedFileDuration = 2 * time.Second

// trackWriter writes one track. A file has one rotation, so a camera that is turned continues in a new file.
type trackWriter struct {
	writer       *writer
	id, identity string
	kind         protocol.TrackKind
	codec        codec.Codec
	assembler    *assembly.Track
	paused       interruption
	// A track that has ended takes the packets that are in flight, until it is finished.
	endedAt              time.Duration
	hasEnded, isFinished bool

	// file is nil before the first frame. It starts at fileStart.
	file         *archive.MediaFile
	fileStart    time.Duration
	fileRotation int
	// needsNewFile tells that the last frame had another rotation than file.
	needsNewFile bool
	// frames is the batch for file.
	frames []matroska.Frame
}

func newTrackWriter(w *writer, now time.Duration, identity string, published protocol.Track) *trackWriter {
	t := &trackWriter{writer: w, id: published.ID, identity: identity, kind: published.Kind, codec: codec.GetForTrack(published)}
	t.assembler = assembly.NewTrack(assembly.Config{
		Codec: t.codec, Clock: w.clocks[identity], StartedAt: now, IsMuted: published.Muted,
		MayBeIdle: t.kind == protocol.KindScreen || t.kind == protocol.KindScreenAudio,
	})
	return t
}

// applyEvent takes an event of t's publisher.
func (t *trackWriter) applyEvent(now time.Duration, event *protocol.Event) {
	if isMuted, applies := archive.ReadMuteChange(event, t.identity, t.id, t.kind); applies {
		t.assembler.SetMuted(now, isMuted)
	}
	if event.Type == protocol.EventLeft || event.Type == protocol.EventReplaced ||
		event.Type == protocol.EventUnpublished && event.TrackID == t.id ||
		event.Type == protocol.EventGrantsChanged && !event.Grants.CanPublish(t.kind) {
		t.markEnded(now)
	}
}

func (t *trackWriter) markEnded(now time.Duration) {
	if !t.hasEnded {
		t.endedAt, t.hasEnded = now, true
		t.setPaused(now, false)
	}
}

func (t *trackWriter) setPaused(now time.Duration, isPaused bool) {
	if startedAt, hasEnded := t.paused.setActive(now, isPaused); hasEnded {
		t.addGap(startedAt, now, archive.GapPaused)
	}
}

func (t *trackWriter) addGap(start, end time.Duration, reason string) {
	t.writer.addGap(start, end, archive.Entry{Identity: t.identity, TrackID: t.id, Kind: t.kind, Reason: reason})
}

// writeFrames returns the time until which every packet is written.
func (t *trackWriter) writeFrames(now time.Duration) (completeUntil time.Duration, _ error) {
	if t.hasEnded && now-t.endedAt >= assembly.ReorderTimeout {
		return now, t.finishTrack()
	}
	output := t.assembler.Poll(now)
	err := t.writeOutput(output)
	if (output.NeedsKeyframe || t.needsNewFile) && !t.hasEnded {
		t.writer.requestKeyframe(t.id)
	}
	return output.CompleteUntil, err
}

func (t *trackWriter) finishTrack() error {
	t.isFinished = true
	output, end := t.assembler.Finish(t.endedAt)
	if err := t.writeOutput(output); err != nil {
		return err
	}
	return t.finishFile(end)
}

func (t *trackWriter) writeOutput(output assembly.Output) error {
	for _, gap := range output.Gaps {
		reason := archive.GapNoMedia
		if gap.HasLoss {
			reason = archive.GapPacketLoss
		}
		t.addGap(gap.Start, gap.End, reason)
	}
	if output.ResumedAt != 0 {
		t.writer.part.AddEntry(archive.Entry{Type: archive.EntryResumed, Time: t.writer.startedAt.Add(output.ResumedAt), Identity: t.identity, TrackID: t.id, Kind: t.kind})
	}
	for index := range output.Frames {
		frame := &output.Frames[index]
		t.needsNewFile = t.file == nil || frame.Rotation != t.fileRotation && frame.Time-t.fileStart >= minRotatedFileDuration
		if t.needsNewFile && frame.IsKeyframe {
			if err := t.startFile(frame); err != nil {
				return err
			}
		}
		t.frames = append(t.frames, matroska.Frame{Time: frame.Time - t.fileStart, IsKeyframe: frame.IsKeyframe, Data: frame.Data})
	}
	return t.writeBatch()
}

func (t *trackWriter) startFile(first *assembly.Frame) (err error) {
	if err := t.finishFile(first.Time); err != nil {
		return err
	}
	t.fileStart, t.fileRotation, t.needsNewFile = first.Time, first.Rotation, false
	t.file, err = t.writer.part.CreateMediaFile(
		archive.Entry{Time: t.writer.startedAt.Add(first.Time), Identity: t.identity, TrackID: t.id, Kind: t.kind},
		matroska.Format{Codec: t.codec, Size: first.Size, Rotation: first.Rotation, DecoderConfiguration: first.DecoderConfiguration})
	return err
}

func (t *trackWriter) finishFile(end time.Duration) error {
	if err := t.writeBatch(); err != nil || t.file == nil {
		return err
	}
	return t.file.Finish(end - t.fileStart)
}

func (t *trackWriter) writeBatch() error {
	if len(t.frames) == 0 {
		return nil
	}
	err := t.file.WriteFrames(t.frames)
	clear(t.frames)
	t.frames = t.frames[:0]
	return err
}
