package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// decodedPublisherCount bounds the time that ffmpeg takes to check the files.
const decodedPublisherCount = 10

var signals = map[string]os.Signal{"term": syscall.SIGTERM, "kill": syscall.SIGKILL, "stop": syscall.SIGSTOP}

func (b *benchmark) printSummary(label string, samples []time.Duration) {
	summary := distribution.Summarize(samples)
	_, _ = fmt.Fprintf(b.output, "%s: p50 %.0f ms, p99 %.0f ms, max %.0f ms (%d samples)\n", label, summary.P50, summary.P99, summary.Max, summary.Count)
}

func (b *benchmark) measureStart(ctx context.Context) error {
	start := time.Now()
	if err := b.startRecorder(ctx); err != nil {
		return err
	}
	lessons, err := b.waitForParts(ctx, start)
	var delays []time.Duration
	for _, lesson := range lessons {
		delays = append(delays, lesson[0].Entries[0].Time.Sub(start))
	}
	b.printSummary("from the recorder's start until a lesson is recorded", delays)
	return err
}

// usage is cumulative.
type usage struct {
	time                                      time.Time
	userSeconds, systemSeconds, diskMegabytes float64
}

func (b *benchmark) readUsage(ctx context.Context, recorder *process.Process) (usage, error) {
	times, err := recorder.TimesWithContext(ctx)
	if err != nil {
		return usage{}, err
	}
	result := usage{time: time.Now(), userSeconds: times.User, systemSeconds: times.System}
	return result, filepath.Walk(b.getOutputDirectory(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			result.diskMegabytes += float64(info.Size()) / 1e6
		}
		return err
	})
}

// measureSteadyState samples how much of each lesson a power loss would take.
func (b *benchmark) measureSteadyState(ctx context.Context) error {
	recorder := &process.Process{Pid: int32(b.getRecorder().Process.Pid)}
	before, err := b.readUsage(ctx, recorder)
	if err != nil {
		return err
	}
	var unsaved []time.Duration
	var peakBytes uint64
	for time.Since(before.time) < b.Duration && ctx.Err() == nil {
		time.Sleep(rand.N(500 * time.Millisecond))
		now := time.Now()
		for _, lesson := range b.readLessons() {
			unsaved = append(unsaved, now.Sub(lesson.GetEnd()))
		}
		if memory, err := recorder.MemoryInfoWithContext(ctx); err == nil {
			peakBytes = max(peakBytes, memory.RSS)
		}
	}
	after, err := b.readUsage(ctx, recorder)
	seconds := after.time.Sub(before.time).Seconds()
	userCores, systemCores := (after.userSeconds-before.userSeconds)/seconds, (after.systemSeconds-before.systemSeconds)/seconds
	_, _ = fmt.Fprintf(b.output, "%d lessons of %d: %.3f cores (%.3f user, %.3f system), or %.0f lessons a core; %d MiB; %.1f MB/s to disk\n",
		b.Lessons, b.Participants, userCores+systemCores, userCores, systemCores, float64(b.Lessons)/(userCores+systemCores),
		peakBytes>>20, (after.diskMegabytes-before.diskMegabytes)/seconds)
	b.printSummary("not yet on disk", unsaved)
	return err
}

func (b *benchmark) measureTakeovers(ctx context.Context) error {
	for _, name := range b.Takeovers {
		previous := b.getRecorder()
		if err := b.startRecorder(ctx); err != nil {
			return err
		}
		time.Sleep(time.Second + rand.N(time.Second))
		start := time.Now()
		if err := previous.Process.Signal(signals[name]); err != nil {
			return err
		}
		lessons, err := b.waitForParts(ctx, start)
		if err != nil {
			return err
		}
		if name == "term" {
			// It goes on recording beside its successor.
			if err := previous.Wait(); err != nil {
				return err
			}
			lessons = b.readLessons()
		}
		var gaps, mediaGaps []time.Duration
		for _, lesson := range lessons {
			next, savedUntil := lesson[len(lesson)-1], lesson[len(lesson)-2].SavedUntil
			gaps, mediaGaps = append(gaps, next.Entries[0].Time.Sub(savedUntil)), append(mediaGaps, findLastFileStart(next).Sub(savedUntil))
		}
		b.printSummary("gap after "+name+", negative for an overlap", gaps)
		b.printSummary("  until every track has a frame", mediaGaps)
	}
	return nil
}

func findLastFileStart(part archive.SavedPart) (startedAt time.Time) {
	for _, entry := range part.Entries {
		if entry.Type == archive.EntryFileStarted && entry.Time.After(startedAt) {
			startedAt = entry.Time
		}
	}
	return startedAt
}

// checkFiles ends the recorder, counts the gaps that the timelines name, and decodes the files of some publishers.
func (b *benchmark) checkFiles(context.Context) error {
	if err := errors.Join(b.getRecorder().Process.Signal(syscall.SIGTERM), b.getRecorder().Wait()); err != nil {
		return err
	}
	gapCounts := map[string]int{}
	for _, lesson := range b.readLessons() {
		for _, entry := range lesson.MergeTimelines() {
			if entry.Type == archive.EntryGap && entry.Reason != archive.GapNotRecorded && !isAtStart(lesson, entry.Time) {
				gapCounts[entry.Reason]++
			}
		}
	}
	var skews []time.Duration
	var frameCount, expectedFrameCount, warningCount int
	for _, index := range rand.Perm(len(b.publishers))[:min(len(b.publishers), decodedPublisherCount)] {
		p := b.publishers[index]
		sounds, audioError := testmedia.DecodeTrack(p.lessonPath, p.microphone.ID(), time.Time{})
		pictures, err := testmedia.DecodeTrack(p.lessonPath, p.camera.ID(), time.Time{})
		if err := errors.Join(audioError, err); err != nil {
			return err
		}
		audio, video := sounds[0], pictures[0]
		for _, skew := range testmedia.MeasureSkews(audio.Decoded, video.Decoded, audio.Time.Sub(video.Time)) {
			skews = append(skews, skew.Abs())
		}
		frameCount += len(video.FrameTimes)
		expectedFrameCount += int(video.Duration.Round(testmedia.VideoInterval)/testmedia.VideoInterval) + 1
		warningCount += len(audio.Warnings) + len(video.Warnings)
	}
	_, _ = fmt.Fprintf(b.output, "gaps inside parts: %v; decoded %d of %d frames, with %d warnings of ffmpeg\n", gapCounts, frameCount, expectedFrameCount, warningCount)
	b.printSummary("between audio and video", skews)
	return nil
}

// isAtStart tells a wait for the first keyframe, which these publishers cannot shorten.
func isAtStart(lesson archive.Lesson, gapStart time.Time) bool {
	return slices.ContainsFunc(lesson, func(part archive.SavedPart) bool { return part.Entries[0].Time.Equal(gapStart) })
}

func (b *benchmark) measureCompose(ctx context.Context) error {
	if !b.Compose {
		return nil
	}
	lesson, start := b.readLessons()[0], time.Now()
	b.stopProcesses()
	command := exec.CommandContext(ctx, b.Binary, "compose", b.publishers[0].lessonPath, "-o", filepath.Join(b.directory, "lesson.mp4"))
	if text, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("rsfu compose: %w\n%s", err, text)
	}
	state := command.ProcessState
	_, _ = fmt.Fprintf(b.output, "composed %.0f s in %.1f s, with %.1f s of CPU time and %d MiB\n", lesson.GetEnd().Sub(lesson[0].Entries[0].Time).Seconds(),
		time.Since(start).Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), state.SysUsage().(*syscall.Rusage).Maxrss>>10)
	return nil
}
