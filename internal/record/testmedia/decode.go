package testmedia

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/record/archive"
)

const (
	decodedSampleRate = 8000
	// The thresholds are between the two levels of the signal.
	loudSampleValue = 4000
	brightLumaValue = 128
)

var (
	framePattern     = regexp.MustCompile(`n: *\d+ pts: *(-?\d+) .*? mean:\[(\d+)`)
	sizePattern      = regexp.MustCompile(`n: *\d+ pts: .*? s:(\d+x\d+) `)
	complaintPattern = regexp.MustCompile(`(?m)^.*\[(warning|error|fatal)\].*$`)
)

// Decoded is what ffmpeg has decoded of one stream. Its times count from the start of the file.
type Decoded struct {
	// Pulses has the start of each pulse that is not cut short at its start by a gap.
	Pulses []time.Duration
	// Duration is the end of the last sample, or the time of the last frame.
	Duration time.Duration
	// FrameTimes, BrightTimes and Sizes are those of a video. Sizes, such as "320x180", has an item for each change.
	FrameTimes, BrightTimes []time.Duration
	Sizes                   []string
	// Warnings are ffmpeg's warnings and errors.
	Warnings []string
}

func decodeFile(path string, arguments ...string) (output, log []byte, _ error) {
	var errorOutput bytes.Buffer
	command := exec.Command("ffmpeg", append([]string{"-nostdin", "-nostats", "-loglevel", "level+info", "-threads", "1", "-i", "file:" + path}, arguments...)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, nil, fmt.Errorf("decode %q: %w: %q", path, err, complaintPattern.FindAll(errorOutput.Bytes(), 5))
	}
	return output, errorOutput.Bytes(), nil
}

// DecodeAudio counts samples and ignores timestamps, as a player does.
func DecodeAudio(path string) (Decoded, error) {
	output, log, err := decodeFile(path, "-vn", "-ac", "1", "-ar", strconv.Itoa(decodedSampleRate), "-f", "s16le", "-")
	const sampleDuration = time.Second / decodedSampleRate
	decoded := Decoded{Duration: time.Duration(len(output)/2) * sampleDuration, Warnings: complaintPattern.FindAllString(string(log), -1)}
	start, lastLoud := -Period, -Period
	for index := 0; index < len(output)/2; index++ {
		now := time.Duration(index) * sampleDuration
		if int16(binary.LittleEndian.Uint16(output[2*index:])) > loudSampleValue {
			if now-start > Period/2 {
				start = now
			}
			lastLoud = now
		} else if now == start+PulseDuration*3/2 && lastLoud-start > PulseDuration-AudioInterval && start > 0 {
			decoded.Pulses = append(decoded.Pulses, start)
		}
	}
	return decoded, err
}

// DecodeVideo measures the brightness of area, the arguments of ffmpeg's crop filter.
func DecodeVideo(path, area string) (decoded Decoded, _ error) {
	_, log, err := decodeFile(path, "-an", "-vf", "settb=1/1000,showinfo@whole=checksum=0,crop="+area+",scale=2:2:flags=area,showinfo@area",
		"-fps_mode", "passthrough", "-enc_time_base", "1/1000", "-f", "null", "-")
	wasDark := false
	for line := range strings.Lines(string(log)) {
		if match := framePattern.FindStringSubmatch(line); match != nil {
			milliseconds, _ := strconv.Atoi(match[1])
			luma, _ := strconv.Atoi(match[2])
			now := time.Duration(milliseconds) * time.Millisecond
			if luma > brightLumaValue && wasDark && now-decoded.Duration < 2*VideoInterval {
				decoded.Pulses = append(decoded.Pulses, now)
			}
			if luma > brightLumaValue {
				decoded.BrightTimes = append(decoded.BrightTimes, now)
			}
			decoded.FrameTimes, decoded.Duration, wasDark = append(decoded.FrameTimes, now), now, luma <= brightLumaValue
		} else if match := sizePattern.FindStringSubmatch(line); match != nil {
			decoded.Sizes = slices.Compact(append(decoded.Sizes, match[1]))
		} else if complaintPattern.MatchString(line) {
			decoded.Warnings = append(decoded.Warnings, line)
		}
	}
	return decoded, err
}

// WholePicture is an area for DecodeVideo.
const WholePicture = "iw:ih"

// MeasureSkews returns how much later each pulse of audio is than the pulse of video that is within half a Period of
// it. lead is the start of the audio's file minus that of the video's.
func MeasureSkews(audio, video Decoded, lead time.Duration) (skews []time.Duration) {
	for _, pulse := range audio.Pulses {
		index, _ := slices.BinarySearch(video.Pulses, pulse+lead-Period/2)
		if index < len(video.Pulses) && video.Pulses[index] < pulse+lead+Period/2 {
			skews = append(skews, pulse+lead-video.Pulses[index])
		}
	}
	return skews
}

// File is a decoded file of a lesson, with its file_started entry.
type File struct {
	archive.Entry
	Decoded
	Path string
	// Start is Entry.Time minus the origin of DecodeTrack.
	Start time.Duration
}

// DecodeTrack returns the files of a track, from all parts of a lesson.
func DecodeTrack(lessonDirectory, trackID string, origin time.Time) (files []File, _ error) {
	lesson, err := archive.ReadLesson(lessonDirectory)
	for _, part := range lesson {
		for _, entry := range part.Entries {
			if entry.Type != archive.EntryFileStarted || entry.TrackID != trackID || err != nil {
				continue
			}
			file := File{Entry: entry, Path: filepath.Join(part.Directory, entry.File), Start: entry.Time.Sub(origin)}
			if entry.Kind.IsVideo() {
				file.Decoded, err = DecodeVideo(file.Path, WholePicture)
			} else {
				file.Decoded, err = DecodeAudio(file.Path)
			}
			files = append(files, file)
		}
	}
	return files, err
}
