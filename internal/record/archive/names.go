// Package archive writes and reads the directories of recorded lessons:
//
//	OUTPUT/ROOM/LESSON/PART/timeline.jsonl
//	                       /saved-until.txt
//	                       /0001-IDENTITY-KIND.webm
//
// A lesson lasts while its room has participants. A part is what one recorder saved of it without an interruption.
package archive

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"time"
	"unicode"
)

const (
	timelineName = "timeline.jsonl"
	// progressName has the time until which the part is on disk. It is overwritten in place, so it needs no new space.
	progressName = "saved-until.txt"

	maxLabelBytes = 48
	// roomHashBytes tells apart the rooms that have one label.
	roomHashBytes = 10
	// directoryTimeLayout sorts by time, and has no colon, which Windows and URLs treat specially.
	directoryTimeLayout = "2006-01-02T150405.000Z"
	// progressTimeLayout has a constant length.
	progressTimeLayout = "2006-01-02T15:04:05.000Z\n"
)

// buildLabel returns a short form of text that is safe in a file name: lowercase letters and digits, with dashes between words.
func buildLabel(text string) string {
	words := strings.FieldsFunc(strings.ToLower(text), func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character)
	})
	label := strings.Join(words, "-")
	if label = strings.ToValidUTF8(label[:min(len(label), maxLabelBytes)], ""); label == "" {
		return "_"
	}
	return strings.TrimSuffix(label, "-")
}

// BuildLessonPath returns the directory of the lesson that began in room at startedAt. Different rooms have different
// directories, also on a file system that ignores case.
func BuildLessonPath(outputDirectory, room string, startedAt time.Time) string {
	hash := sha256.Sum256([]byte(room))
	return filepath.Join(outputDirectory, fmt.Sprintf("%s-%x", buildLabel(room), hash[:roomHashBytes]), startedAt.UTC().Format(directoryTimeLayout))
}
