package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	waitTimeout = time.Minute
	// keyframeInterval is 1 s. The publishers cannot encode a keyframe on request.
	keyframeInterval = 25
)

type benchmark struct {
	options
	cluster    *localcluster.Cluster
	directory  string
	output     io.Writer
	publishers []publisher
	// recorders ends with the one that has the rooms.
	recorders []*exec.Cmd
}

type publisher struct {
	session            *client.Session
	microphone, camera *client.LocalTrack
	lessonPath         string
}

func (b *benchmark) getOutputDirectory() string { return filepath.Join(b.directory, "recordings") }

// startLessons joins publishers that subscribe to nothing, which leaves the machine to the recorder.
func (b *benchmark) startLessons(ctx context.Context) error {
	audio, audioError := testmedia.EncodeAudio()
	video, err := testmedia.EncodeVideo(testmedia.VideoConfig{Codec: protocol.CodecVP8, Height: b.Height, Kbps: b.Kbps, KeyframeInterval: keyframeInterval})
	if err := errors.Join(audioError, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(8)
	b.publishers = make([]publisher, b.Lessons*b.Participants)
	for index := range b.publishers {
		group.Go(func() error {
			p, room := &b.publishers[index], fmt.Sprint("lesson-", index/b.Participants)
			token, err := b.cluster.Key.Sign(auth.Claims{Room: room, Identity: fmt.Sprint("person-", index), Grants: auth.AllGrants(), Record: true, ExpiresAt: time.Now().Add(time.Hour)})
			if err != nil {
				return err
			}
			p.microphone, p.camera = client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio}), client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindVideo})
			p.session, err = client.Join(ctx, client.Config{URLs: b.cluster.URLs(), Token: token, Tracks: []*client.LocalTrack{p.microphone, p.camera}, ManualSubscribe: true})
			if err != nil {
				return err
			}
			p.lessonPath = archive.BuildLessonPath(b.getOutputDirectory(), room, time.UnixMilli(p.session.Room().StartedAtUnixMs))
			go testmedia.SendSignal(p.session.Done(), time.Now().Add(-rand.N(testmedia.Period)), p.microphone, audio, p.camera, video)
			return nil
		})
	}
	return group.Wait()
}

func (b *benchmark) startRecorder(ctx context.Context) error {
	token, err := admin.DeriveToken(b.cluster.Key)
	tokenPath := filepath.Join(b.directory, "admin.token")
	if err := errors.Join(err, os.WriteFile(tokenPath, []byte(token), 0o600)); err != nil {
		return err
	}
	arguments := []string{
		b.Binary, "record", "--urls", strings.Join(b.cluster.URLs(), ","), "--key-file", b.cluster.KeyPath, "--output-directory", b.getOutputDirectory(),
		"--admin-urls", b.cluster.Nodes[0].AdminURL, "--admin-token-file", tokenPath, "--max-rooms", fmt.Sprint(b.Lessons),
	}
	if b.RecorderCPUs != "" {
		arguments = append([]string{"taskset", "-c", b.RecorderCPUs}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	if err := command.Start(); err != nil {
		return err
	}
	b.recorders = append(b.recorders, command)
	return nil
}

func (b *benchmark) getRecorder() *exec.Cmd { return b.recorders[len(b.recorders)-1] }

func (b *benchmark) stopProcesses() {
	for _, recorder := range b.recorders {
		_, _ = recorder.Process.Kill(), recorder.Wait()
	}
	for _, p := range b.publishers {
		if p.session != nil {
			p.session.Close()
		}
	}
}

// readLessons leaves a lesson empty that has no part yet.
func (b *benchmark) readLessons() []archive.Lesson {
	lessons := make([]archive.Lesson, b.Lessons)
	for index := range lessons {
		lessons[index], _ = archive.ReadLesson(b.publishers[index*b.Participants].lessonPath)
	}
	return lessons
}

// waitForParts returns the lessons once the last part of each has started after start, and has all its files.
func (b *benchmark) waitForParts(ctx context.Context, start time.Time) ([]archive.Lesson, error) {
	for time.Since(start) < waitTimeout && ctx.Err() == nil {
		lessons, isComplete := b.readLessons(), true
		for _, lesson := range lessons {
			isComplete = isComplete && len(lesson) > 0 && lesson[len(lesson)-1].Entries[0].Time.After(start) &&
				countEntries(lesson[len(lesson)-1].Entries, archive.EntryFileStarted) == 2*b.Participants
		}
		if isComplete {
			return lessons, nil
		}
		time.Sleep(200 * time.Millisecond)
	}
	return nil, fmt.Errorf("not every track is recorded after %s", time.Since(start).Round(time.Second))
}

func countEntries(entries []archive.Entry, entryType archive.EntryType) (count int) {
	for _, entry := range entries {
		if entry.Type == entryType {
			count++
		}
	}
	return count
}
