// Package compose turns a recorded lesson into one video, by running ffmpeg.
package compose

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/wovenleaf/rsfu/internal/record/archive"
)

const (
	// MaxFileCount bounds ffmpeg's memory, because it opens a decoder for every file at once.
	MaxFileCount = 1000
	// maxNameLength is in characters.
	maxNameLength = 24
	// maxArgumentBytes is below Linux's limit for one argument. A longer graph goes in a file, with an option that ffmpeg 7 has deprecated.
	maxArgumentBytes     = 100_000
	minHeight, maxHeight = 144, 2160
)

// encoderArguments are by the output's extension.
var encoderArguments = map[string][]string{
	".mp4":  {"-c:v", "libx264", "-preset", "veryfast", "-c:a", "aac", "-movflags", "+faststart"},
	".webm": {"-c:v", "libvpx", "-deadline", "realtime", "-cpu-used", "8", "-crf", "10", "-b:v", "2M", "-c:a", "libopus"},
}

// Config describes one video.
type Config struct {
	// Directories are those of archive.ReadLesson.
	Directories []string
	// OutputPath ends with .mp4 or .webm, and must not exist.
	OutputPath string
	Height     int
	// While the room has breakout groups, the video has what one of them received: that of the identity Follow, or else Group
	// while it has a member, or else the main one. At most one of the two is set.
	Follow, Group string
	// FFmpeg is a path, or a name in $PATH.
	FFmpeg string
	// Log gets ffmpeg's errors, and a line for each file that is left out.
	Log io.Writer
}

// TimelineEntry is a line of a composed video's timeline.
type TimelineEntry struct {
	// Offset is the time in the video, in seconds.
	Offset float64 `json:"offset"`
	archive.Entry
}

// GetTimelinePath returns the file beside a composed video that has its timeline.
func GetTimelinePath(outputPath string) string { return outputPath + ".timeline.jsonl" }

// WriteVideo writes the video and its timeline, which it also returns. After an error, neither file exists.
func WriteVideo(ctx context.Context, config Config) ([]TimelineEntry, error) {
	if err := config.resolvePaths(); err != nil {
		return nil, err
	}
	lesson, err := archive.ReadLesson(config.Directories...)
	if err != nil {
		return nil, err
	}
	origin := findOrigin(lesson)
	timeline, shown, err := buildTimeline(config, lesson, origin)
	if err != nil {
		return nil, err
	}
	clips := slices.DeleteFunc(listClips(lesson, origin, shown), func(c clip) bool { return isMissing(c.path, config.Log) })
	if len(clips) == 0 || len(clips) > MaxFileCount {
		return nil, fmt.Errorf("the lesson has %d media files, expected 1 to %d", len(clips), MaxFileCount)
	}
	// It is beside the output, so that a rename can move the result.
	workDirectory, err := os.MkdirTemp(filepath.Dir(config.OutputPath), ".rsfu-compose-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(workDirectory)
	j := job{config, workDirectory, newGraph(clips, config.Height, max(lesson.GetEnd().Sub(origin), time.Second))}
	if err = j.encodeVideo(ctx, listNames(lesson)); err != nil && j.dropUndecodableClips(ctx) {
		err = j.encodeVideo(ctx, listNames(lesson))
	}
	if err != nil {
		return nil, err
	}
	return timeline, j.publishOutputs(timeline)
}

// buildTimeline returns the video's timeline, which has no message of another group than the shown one.
func buildTimeline(config Config, lesson archive.Lesson, origin time.Time) (timeline []TimelineEntry, shown audience, err error) {
	if _, hasJoined := listNames(lesson)[config.Follow]; config.Follow != "" && !hasJoined {
		return nil, nil, fmt.Errorf("the lesson has no participant with the identity %.80q", config.Follow)
	}
	for _, entry := range lesson.MergeTimelines() {
		timeline = append(timeline, TimelineEntry{float64(entry.Time.Sub(origin).Milliseconds()) / 1000, entry})
	}
	if shown, err = newAudience(config, timeline); err != nil {
		return nil, nil, err
	}
	if names := shown.listGroups(); len(names) > 0 && config.Follow == "" && config.Group == "" {
		_, _ = fmt.Fprintf(config.Log, "the video has the main group; compose the breakout groups %q with --group or --follow\n", names)
	}
	return slices.DeleteFunc(timeline, shown.excludesEntry), shown, nil
}

// resolvePaths checks c, and makes its paths absolute.
func (c *Config) resolvePaths() (err error) {
	if encoderArguments[filepath.Ext(c.OutputPath)] == nil {
		return fmt.Errorf("the output is %q, expected a name that ends with .mp4 or .webm", c.OutputPath)
	}
	if c.Height < minHeight || c.Height > maxHeight || c.Height%2 != 0 {
		return fmt.Errorf("the height is %d, expected an even number from %d to %d", c.Height, minHeight, maxHeight)
	}
	if c.FFmpeg, err = exec.LookPath(c.FFmpeg); err != nil {
		return fmt.Errorf("composing needs ffmpeg 5.1 or later; install it, or pass its path: %w", err)
	}
	c.Directories = slices.Clone(c.Directories)
	paths := []*string{&c.FFmpeg, &c.OutputPath}
	for index := range c.Directories {
		paths = append(paths, &c.Directories[index])
	}
	for _, path := range paths {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	return c.checkOutputsAbsent()
}

func (c *Config) checkOutputsAbsent() error {
	for _, path := range []string{c.OutputPath, GetTimelinePath(c.OutputPath)} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%q exists; remove it, or choose another output", path)
		}
	}
	return nil
}

// findOrigin returns the start of the first part, or of a file that was captured just before it.
func findOrigin(lesson archive.Lesson) time.Time {
	origin := lesson[0].Entries[0].Time
	for _, part := range lesson {
		for _, entry := range part.Entries {
			if entry.Type == archive.EntryFileStarted && entry.Time.Before(origin) {
				origin = entry.Time
			}
		}
	}
	return origin
}

// isMissing lets an operator delete one participant's files.
func isMissing(path string, log io.Writer) bool {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		_, _ = fmt.Fprintf(log, "%q is missing, and is left out\n", path)
	}
	return errors.Is(err, fs.ErrNotExist)
}

// job is one run of ffmpeg.
type job struct {
	Config
	workDirectory string
	graph         *graph
}

func (j *job) getVideoName() string { return "video" + filepath.Ext(j.OutputPath) }

func (j *job) encodeVideo(ctx context.Context, names map[string]string) error {
	// drawtext needs a build with FreeType, and a font.
	probe := j.newCommand(ctx, "-f", "lavfi", "-i", "color=duration=0.1,drawtext=text=a", "-f", "null", "-")
	if j.graph.drawsNames = probe.Run() == nil; !j.graph.drawsNames {
		_, _ = fmt.Fprintln(j.Log, "ffmpeg has no drawtext filter or no font, so the tiles get no names")
	}
	for index, identity := range j.graph.identities {
		if err := j.writeFile(fmt.Sprintf("name-%d.txt", index), []byte(shortenName(names[identity]))); err != nil {
			return err
		}
	}
	// Each small filter would otherwise wake a thread on every core, for every frame.
	arguments := []string{"-filter_complex_threads", "1"}
	for _, c := range j.graph.clips {
		// A new filter graph at each change of size would restart the generated background.
		arguments = append(arguments, "-threads", "1", "-reinit_filter", "0", "-noautorotate", "-f", "matroska", "-i", "file:"+c.path)
	}
	if text := j.graph.buildText(); len(text) <= maxArgumentBytes {
		arguments = append(arguments, "-filter_complex", text)
	} else if err := j.writeFile("graph.txt", []byte(text)); err != nil {
		return err
	} else {
		arguments = append(arguments, "-filter_complex_script", "graph.txt")
	}
	arguments = append(arguments, "-map", "[video]", "-map", "[audio]", "-map_metadata", "-1", "-t", fmt.Sprintf("%.3f", j.graph.duration.Seconds()))
	command := j.newCommand(ctx, slices.Concat(arguments, encoderArguments[filepath.Ext(j.OutputPath)], []string{j.getVideoName()})...)
	command.Stderr = j.Log
	if err := command.Run(); err != nil {
		return fmt.Errorf("ffmpeg: %w", errors.Join(ctx.Err(), err))
	}
	return nil
}

// dropUndecodableClips keeps a publisher of invalid media from costing the others their video. It reports whether it
// has dropped some clips, but not all.
func (j *job) dropUndecodableClips(ctx context.Context) bool {
	var kept []clip
	var droppedPaths []string
	for _, c := range j.graph.clips {
		if j.newCommand(ctx, "-f", "matroska", "-i", "file:"+c.path, "-abort_on", "empty_output", "-frames", "1", "-f", "null", "-").Run() == nil {
			kept = append(kept, c)
		} else {
			droppedPaths = append(droppedPaths, c.path)
		}
	}
	if ctx.Err() != nil || len(kept) == 0 || len(droppedPaths) == 0 {
		return false
	}
	_, _ = fmt.Fprintf(j.Log, "%q cannot be decoded; trying again without\n", droppedPaths)
	j.graph = newGraph(kept, j.Height, j.graph.duration)
	return true
}

func (j *job) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, j.FFmpeg, append([]string{"-nostdin", "-y", "-loglevel", "error", "-max_error_rate", "1"}, arguments...)...)
	command.Dir = j.workDirectory
	return command
}

func (j *job) writeFile(name string, content []byte) error {
	return os.WriteFile(filepath.Join(j.workDirectory, name), content, archive.FileMode)
}

// shortenName returns one line that is not empty.
func shortenName(name string) string {
	characters := []rune(strings.Map(func(character rune) rune {
		if unicode.IsGraphic(character) {
			return character
		}
		return ' '
	}, name))
	return string(characters[:min(len(characters), maxNameLength)]) + " "
}

func (j *job) publishOutputs(timeline []TimelineEntry) error {
	const timelineName = "timeline.jsonl"
	var content bytes.Buffer
	videoPath := filepath.Join(j.workDirectory, j.getVideoName())
	err := errors.Join(archive.WriteEntries(&content, timeline), j.writeFile(timelineName, content.Bytes()), os.Chmod(videoPath, archive.FileMode), j.checkOutputsAbsent())
	if err != nil {
		return err
	}
	if err := os.Rename(videoPath, j.OutputPath); err != nil {
		return err
	}
	return os.Rename(filepath.Join(j.workDirectory, timelineName), GetTimelinePath(j.OutputPath))
}
