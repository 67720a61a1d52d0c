package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/record/matroska"
)

const (
	// maxConcurrentSyncs lets the files of a large class share the file system's journal commits. Each occupies a thread.
	maxConcurrentSyncs = 16
	// partSuffixLength keeps two recorders that start in one millisecond apart.
	partSuffixLength = 8
)

// Part writes one part of a lesson. It creates each file anew, so it never changes those of another part. After an
// error, only Close may be called.
type Part struct {
	directory          string
	createFile         CreateFunc
	timeline, progress appendFile
	// entries wait for the next Flush.
	entries   []Entry
	files     []*MediaFile
	fileCount int
	// hasNewFile lasts until the directory is synced.
	hasNewFile bool
}

// CreatePart adds a part to lessonDirectory. started is its first entry. A gap follows it, from the end of what the
// directory already has of the lesson, unless another recorder was still running.
func CreatePart(lessonDirectory string, started Entry, createFile CreateFunc) (_ *Part, err error) {
	name := started.Time.UTC().Format(directoryTimeLayout) + "-" + strings.ToLower(rand.Text()[:partSuffixLength])
	p := &Part{directory: filepath.Join(lessonDirectory, name), createFile: createFile, hasNewFile: true}
	p.AddEntry(started)
	if gapStart := findLatestProgress(lessonDirectory, started.LessonStartedAt); gapStart.Before(started.Time) && !started.isSuccessor() {
		p.AddEntry(Entry{Type: EntryGap, Time: gapStart, End: started.Time, Reason: GapNotRecorded})
	}
	if err := MakeDirectory(p.directory); err != nil {
		return nil, err
	}
	if p.timeline.File, err = createFile(filepath.Join(p.directory, timelineName)); err != nil {
		return nil, err
	}
	if p.progress.File, err = createFile(filepath.Join(p.directory, progressName)); err != nil {
		return nil, errors.Join(err, p.timeline.Close())
	}
	if err := p.Flush(started.Time); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// AddEntry appends entry to the timeline at the next Flush.
func (p *Part) AddEntry(entry Entry) {
	entry.Time, entry.End, entry.LessonStartedAt = roundTime(entry.Time), roundTime(entry.End), roundTime(entry.LessonStartedAt)
	p.entries = append(p.entries, entry)
}

func roundTime(value time.Time) time.Time { return value.Round(time.Millisecond).UTC() }

// Flush makes everything durable, and then records savedUntil. The timeline never names a file that a power loss can remove.
func (p *Part) Flush(savedUntil time.Time) error {
	var mediaGroup, timelineGroup errgroup.Group
	mediaGroup.SetLimit(maxConcurrentSyncs)
	if p.hasNewFile {
		mediaGroup.Go(func() error { return syncDirectory(p.directory) })
	}
	for _, media := range p.files {
		if media.file.isDirty {
			mediaGroup.Go(media.syncFile)
		}
	}
	if err := mediaGroup.Wait(); err != nil {
		return err
	}
	p.hasNewFile, p.files = false, slices.DeleteFunc(p.files, func(media *MediaFile) bool { return media.isClosed })
	err := p.timeline.appendEncoded(func(output *bytes.Buffer) error { return WriteEntries(output, p.entries) })
	if p.entries = nil; err != nil {
		return err
	}
	if _, err := p.progress.WriteAt([]byte(roundTime(savedUntil).Format(progressTimeLayout)), 0); err != nil {
		return err
	}
	if p.timeline.isDirty {
		timelineGroup.Go(p.timeline.syncIfDirty)
	}
	return errors.Join(p.progress.Sync(), timelineGroup.Wait())
}

// WriteEntries writes one line of JSON for each entry.
func WriteEntries[T any](output *bytes.Buffer, entries []T) error {
	for index := range entries {
		if err := json.MarshalWrite(output, &entries[index], jsontext.AllowInvalidUTF8(true)); err != nil {
			return err
		}
		output.WriteByte('\n')
	}
	return nil
}

// Close releases the files. It saves nothing.
func (p *Part) Close() {
	for _, media := range p.files {
		if !media.isClosed {
			_ = media.file.Close()
		}
	}
	_, _ = p.timeline.Close(), p.progress.Close()
}

// MediaFile is the file of one track.
type MediaFile struct {
	part      *Part
	name      string
	startedAt time.Time
	file      appendFile
	muxer     *matroska.Muxer
	// finalHeader is set by Finish. isClosed follows at the next Flush.
	finalHeader []byte
	isClosed    bool
}

// CreateMediaFile starts a file for the track that started describes. The caller writes a frame before the next Flush.
func (p *Part) CreateMediaFile(started Entry, format matroska.Format) (_ *MediaFile, err error) {
	p.fileCount++
	started.Type, started.Rotation = EntryFileStarted, format.Rotation
	started.File = fmt.Sprintf("%04d-%s-%s%s", p.fileCount, buildLabel(started.Identity), buildLabel(string(started.Kind)), format.GetExtension())
	media := &MediaFile{part: p, name: started.File, startedAt: started.Time, muxer: matroska.NewMuxer(format, started.Time)}
	if media.file.File, err = p.createFile(filepath.Join(p.directory, media.name)); err != nil {
		return nil, err
	}
	p.files, p.hasNewFile = append(p.files, media), true
	p.AddEntry(started)
	return media, nil
}

// WriteFrames appends frames. They are durable after the part's next Flush.
func (f *MediaFile) WriteFrames(frames []matroska.Frame) error {
	return f.file.appendEncoded(func(output *bytes.Buffer) error { return f.muxer.AppendFrames(output, frames) })
}

// Finish ends the file after duration. The part's next Flush closes it.
func (f *MediaFile) Finish(duration time.Duration) error {
	index, header, err := f.muxer.Finish(duration)
	if err != nil {
		return err
	}
	f.finalHeader = header
	f.part.AddEntry(Entry{Type: EntryFileEnded, Time: f.startedAt.Add(duration), File: f.name})
	return f.file.appendBytes(index)
}

// syncFile replaces the header of a finished file only once the index to which it points is durable. The header is
// within one sector, so a power loss leaves either version.
func (f *MediaFile) syncFile() error {
	if err := f.file.syncIfDirty(); err != nil || f.finalHeader == nil {
		return err
	}
	_, err := f.file.WriteAt(f.finalHeader, 0)
	f.isClosed = true
	return errors.Join(err, f.file.Sync(), f.file.Close())
}
