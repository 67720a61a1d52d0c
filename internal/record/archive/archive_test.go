package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/record/matroska"
	"github.com/wovenleaf/rsfu/protocol"
)

var lessonStart = time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)

func createPart(t *testing.T, directory, room string, startedAt time.Time) *Part {
	part, err := CreatePart(directory, Entry{Type: EntryStarted, Time: startedAt, Room: room, LessonStartedAt: lessonStart}, CreateFile)
	require.NoError(t, err)
	t.Cleanup(part.Close)
	return part
}

func TestEveryNameGetsItsOwnSafePath(t *testing.T) {
	output, paths := t.TempDir(), map[string]bool{}
	for _, name := range []string{
		"algebra", "Algebra", "ALGEBRA", "algebra/", "algebra.", ".", "..", "../../etc/passwd", "/", `..\x`, "-rf", "CON", "nul.txt", "a:b", "a\x00b", "a\nb",
		"caf\u00e9", "cafe\u0301", "\u202egnp.exe", strings.Repeat("ü", 2000), strings.Repeat("ü", 2001), "x" + strings.Repeat("数", 100), "%2F", "$(x) `y`",
	} {
		directory := BuildLessonPath(output, name, lessonStart)
		part := createPart(t, directory, name, lessonStart)
		for range 2 {
			media, err := part.CreateMediaFile(Entry{Identity: name, Kind: protocol.KindAudio, Time: lessonStart}, matroska.Format{})
			require.NoError(t, err, "%q", name)
			path, _ := filepath.Rel(output, filepath.Join(part.directory, media.name))
			require.Regexp(t, `^[\pL\pN_][\pL\pN_-]{0,70}/[\dTZ.-]+/[\w.-]+/\d{4}-[\pL\pN_-]{1,60}\.webm$`, path)
			require.True(t, utf8.ValidString(path))
		}
		require.NotContains(t, paths, strings.ToLower(directory))
		paths[strings.ToLower(directory)] = true
		require.NoError(t, part.Flush(lessonStart))
		lesson, err := ReadLesson(directory)
		require.NoError(t, err)
		require.Equal(t, name, lesson[0].Entries[0].Room)
		require.Equal(t, name, lesson[0].Entries[1].Identity)
	}
}

func TestPartsThatStartAtOneTimeKeepTheirOwnFiles(t *testing.T) {
	directory := t.TempDir()
	first, second := createPart(t, directory, "algebra", lessonStart), createPart(t, directory, "algebra", lessonStart)
	require.NotEqual(t, first.directory, second.directory)
	_, err := CreateFile(filepath.Join(first.directory, timelineName))
	require.ErrorIs(t, err, os.ErrExist)
	// A part that is named twice is read once.
	lesson, err := ReadLesson(directory, first.directory)
	require.NoError(t, err)
	require.Len(t, lesson, 2)
}

func TestTimelineThatIsCutAtAnyByteIsReadable(t *testing.T) {
	part := createPart(t, t.TempDir(), "algebra", lessonStart.Add(time.Second))
	part.AddEntry(Entry{Type: EntryEvent, Event: &protocol.Event{Type: protocol.EventLeft, Identity: "ü"}})
	require.NoError(t, part.Flush(lessonStart))
	path := filepath.Join(part.directory, timelineName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for size := range len(content) + 1 {
		for _, tail := range []string{"", "\x00\x00}\n"} {
			require.NoError(t, os.WriteFile(path, append(content[:size:size], tail...), FileMode))
			saved, err := readPart(part.directory)
			require.NoError(t, err)
			require.Len(t, saved.Entries, strings.Count(string(content[:size]), "\n"))
		}
	}
}

func TestTimelineThatAnEditorHasSavedIsReadable(t *testing.T) {
	part := createPart(t, t.TempDir(), "algebra", lessonStart)
	part.AddEntry(Entry{Type: EntryEvent, Event: &protocol.Event{Type: protocol.EventLeft, Identity: "ada"}})
	require.NoError(t, part.Flush(lessonStart))
	expected, err := readPart(part.directory)
	require.NoError(t, err)
	path := filepath.Join(part.directory, timelineName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(string(content), "\n", "\r\n\r\n")), FileMode))
	saved, err := readPart(part.directory)
	require.NoError(t, err)
	require.Equal(t, expected, saved)
}

func TestReadLessonRefusesOtherContent(t *testing.T) {
	directory := t.TempDir()
	part := createPart(t, directory, "algebra", lessonStart)
	_, err := ReadLesson(directory, createPart(t, t.TempDir(), "Algebra", lessonStart).directory)
	require.ErrorContains(t, err, "different lessons")
	_, err = ReadLesson(filepath.Dir(directory))
	require.ErrorContains(t, err, "expected a lesson's directory")

	part.AddEntry(Entry{Type: EntryFileStarted, File: "../../secret"})
	require.NoError(t, part.Flush(lessonStart))
	_, err = ReadLesson(directory)
	require.ErrorContains(t, err, "line 2 of")
}
