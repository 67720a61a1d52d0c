package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
	"github.com/wovenleaf/rsfu/protocol"
)

// IsFinalReason reports whether a lesson has nothing to record after a stopped entry with reason.
func IsFinalReason(reason string) bool {
	return slices.Contains([]protocol.ErrorCode{protocol.CodeRoomClosed, protocol.CodeRoomEmpty, protocol.CodeRecordingStopped}, protocol.ErrorCode(reason))
}

// SavedPart is a part as it is on disk.
type SavedPart struct {
	Directory string
	// Entries are in the order of the file, and begin with the started entry.
	Entries    []Entry
	SavedUntil time.Time
}

// getName returns what tells p apart from other parts, in any copy of it.
func (p SavedPart) getName() string { return filepath.Base(p.Directory) }

// Lesson has the parts of one lesson, in the order of their starts.
type Lesson []SavedPart

// ReadLesson reads the parts in directories, each of which is a lesson's or a part's. They can come from several
// machines. A part that is in more than one is read from the one that has the most of it.
func ReadLesson(directories ...string) (lesson Lesson, _ error) {
	for _, directory := range directories {
		parts, err := readParts(directory)
		if err != nil {
			return nil, err
		}
		lesson = append(lesson, parts...)
	}
	slices.SortFunc(lesson, func(first, second SavedPart) int {
		return cmp.Or(first.Entries[0].Time.Compare(second.Entries[0].Time), cmp.Compare(first.getName(), second.getName()), second.SavedUntil.Compare(first.SavedUntil))
	})
	lesson = slices.CompactFunc(lesson, func(first, second SavedPart) bool { return first.getName() == second.getName() })
	for _, part := range lesson {
		if first, started := lesson[0].Entries[0], part.Entries[0]; started.Room != first.Room || !started.LessonStartedAt.Equal(first.LessonStartedAt) {
			return nil, fmt.Errorf("%q and %q belong to different lessons", lesson[0].Directory, part.Directory)
		}
	}
	return lesson, nil
}

func readParts(directory string) (parts []SavedPart, _ error) {
	children, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	candidates := []string{directory}
	for _, child := range children {
		if !child.Type().IsRegular() {
			candidates = append(candidates, filepath.Join(directory, child.Name()))
		}
	}
	for _, candidate := range candidates {
		// A recorder that failed at its start has left no entry.
		if part, err := readPart(candidate); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if len(part.Entries) > 0 {
			parts = append(parts, part)
		}
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("%q has no %s, nor has any directory in it; expected a lesson's directory, OUTPUT/ROOM/LESSON", directory, timelineName)
	}
	return parts, nil
}

// readPart ignores the end of a timeline from where a power loss has torn it: a line without a newline, or with zeros.
func readPart(directory string) (SavedPart, error) {
	path := filepath.Join(directory, timelineName)
	content, err := os.ReadFile(path)
	if err != nil {
		return SavedPart{}, err
	}
	content, _, _ = bytes.Cut(content, []byte{0})
	part := SavedPart{Directory: directory, SavedUntil: readProgress(directory)}
	for index, line := range strings.Split(string(content[:bytes.LastIndexByte(content, '\n')+1]), "\n") {
		if line = textfile.Trim(line); line == "" {
			continue
		}
		var entry Entry
		if err := cmp.Or(json.Unmarshal([]byte(line), &entry), entry.validate(len(part.Entries) == 0)); err != nil {
			return SavedPart{}, fmt.Errorf("line %d of %q: %w", index+1, path, err)
		}
		if part.Entries = append(part.Entries, entry); entry.Type == EntryStarted && part.SavedUntil.IsZero() {
			part.SavedUntil = entry.Time
		}
	}
	return part, nil
}

func (e *Entry) validate(isFirst bool) error {
	switch {
	case isFirst != (e.Type == EntryStarted):
		return fmt.Errorf("type is %.40q, expected %q in the first line only", e.Type, EntryStarted)
	case e.Type == EntryEvent && e.Event == nil:
		return errors.New("event is missing")
	case e.Type == EntryFileStarted && (!filepath.IsLocal(e.File) || filepath.Base(e.File) != e.File):
		return fmt.Errorf("file is %.80q, expected a name in the same directory", e.File)
	default:
		return nil
	}
}

// readProgress returns the zero time if the part has none.
func readProgress(partDirectory string) time.Time {
	content, _ := os.ReadFile(filepath.Join(partDirectory, progressName))
	savedUntil, _ := time.Parse(progressTimeLayout, string(content))
	return savedUntil
}

// findLatestProgress returns the time until which lessonDirectory has the lesson, which is at least startedAt.
func findLatestProgress(lessonDirectory string, startedAt time.Time) time.Time {
	children, _ := os.ReadDir(lessonDirectory) // The first part creates it.
	for _, child := range children {
		if savedUntil := readProgress(filepath.Join(lessonDirectory, child.Name())); savedUntil.After(startedAt) {
			startedAt = savedUntil
		}
	}
	return startedAt
}

// GetEnd returns the time until which the lesson is recorded.
func (l Lesson) GetEnd() time.Time {
	return slices.MaxFunc(l, func(first, second SavedPart) int { return first.SavedUntil.Compare(second.SavedUntil) }).SavedUntil
}

// overlapMargin precedes the end of a part that another one continues. A part's last frames can be incomplete.
const overlapMargin = 500 * time.Millisecond

// GetTransitionTime returns the time from which the part at index takes the place of the earlier ones. That is the zero
// time if none overlaps it.
func (l Lesson) GetTransitionTime(index int) time.Time {
	if index == 0 || !l[:index].GetEnd().After(l[index].Entries[0].Time) {
		return time.Time{}
	}
	return slices.MaxFunc([]time.Time{l[index].Entries[0].Time, l[:index].GetEnd().Add(-overlapMargin)}, time.Time.Compare)
}

// MergeTimelines returns the entries of all parts by time, with one copy of each event. Its not_recorded gaps are the times that none of the
// parts covers, whichever of them each recorder could see.
func (l Lesson) MergeTimelines() (entries []Entry) {
	coveredUntil := l[0].Entries[0].LessonStartedAt
	var lastSequence uint64
	for index, part := range l {
		if startedAt := part.Entries[0].Time; coveredUntil.Before(startedAt) {
			entries = append(entries, Entry{Type: EntryGap, Time: coveredUntil, End: startedAt, Reason: GapNotRecorded})
		}
		transitionTime, earlierSequence := l.GetTransitionTime(index), lastSequence
		for _, entry := range part.Entries {
			switch {
			case entry.Type == EntryGap && (entry.Reason == GapNotRecorded || entry.End.Before(transitionTime)):
			case entry.Event == nil:
				entries = append(entries, entry)
			case transitionTime.IsZero() || entry.Event.Sequence > earlierSequence:
				entries, lastSequence = append(entries, entry), entry.Event.Sequence
			}
		}
		if part.SavedUntil.After(coveredUntil) {
			coveredUntil = part.SavedUntil
		}
	}
	if last := entries[len(entries)-1]; last.Type != EntryStopped || !IsFinalReason(last.Reason) {
		entries = append(entries, Entry{Type: EntryGap, Time: coveredUntil, Reason: GapNotRecorded})
	}
	slices.SortStableFunc(entries, func(first, second Entry) int { return first.Time.Compare(second.Time) })
	return entries
}
