package recording_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/record"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

// faultyFile calls beforeWrite, which can block, fail or panic.
type faultyFile struct {
	archive.File
	beforeWrite func() error
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.beforeWrite(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// startService runs a recorder in this process.
func (c *cluster) startService(beforeWrite func(path string) error) {
	api := admin.Client{URL: c.Nodes[0].AdminURL, Token: c.adminToken, HTTP: http.DefaultClient}
	service := record.NewService(record.Config{
		URLs: c.URLs(), OutputDirectory: c.outputDirectory, Signer: c.Key, Logger: slog.New(slog.DiscardHandler),
		CreateFile: func(path string) (archive.File, error) {
			file, err := archive.CreateFile(path)
			return faultyFile{file, func() error { return beforeWrite(path) }}, err
		},
	}, 10, []admin.Client{api})
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c.t, service.Run(c.t.Context())) })
	c.t.Cleanup(running.Wait)
}

func TestRoomThatCannotBeSavedGetsAWebhookAndHarmsNoOther(t *testing.T) {
	c := startCluster(t, 1)
	var hasFaults atomic.Bool
	stalled, endStall := context.WithCancel(t.Context())
	defer endStall()
	c.startService(func(path string) error {
		switch name, _, _ := strings.Cut(strings.TrimPrefix(path, c.outputDirectory+string(filepath.Separator)), "-"); {
		case !hasFaults.Load():
		case name == "full":
			return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
		case name == "slow":
			<-stalled.Done()
		case name == "bug":
			panic("a bug")
		}
		return nil
	})
	tutors := map[string]*publisher{}
	for _, room := range []string{"full", "slow", "bug", "healthy"} {
		tutors[room] = c.joinPublisher(auth.Claims{Room: room, Identity: "tutor", Record: true}, protocol.CodecVP8, 72)
	}
	for room, tutor := range tutors {
		c.waitForRecording(c.getLessonPath(room, tutor), 2, 0)
	}

	hasFaults.Store(true)
	for room, cause := range map[string]string{"full": record.CauseDiskFull, "slow": record.CauseDiskSlow, "bug": record.CauseInternalError} {
		waiter.WaitUntil(t, "the backend learns of "+cause, func() bool { return slices.Contains(c.listFailures(room), cause) })
	}
	waiter.WaitUntil(t, "the recording mark is off", func() bool { return !tutors["slow"].Room().IsRecording })
	hasFaults.Store(false)
	endStall()
	for room, tutor := range tutors {
		c.waitForRecording(c.getLessonPath(room, tutor), 2, time.Millisecond)
	}

	healthy, err := archive.ReadLesson(c.getLessonPath("healthy", tutors["healthy"]))
	require.NoError(t, err)
	require.Len(t, healthy, 1)
	require.Empty(t, c.listFailures("healthy"))
	slow, err := archive.ReadLesson(c.getLessonPath("slow", tutors["slow"]))
	require.NoError(t, err)
	require.Greater(t, slow[0].SavedUntil.Sub(slow[0].Entries[0].Time), 10*time.Second, "what waited for the disk is saved")
	require.Equal(t, record.CauseDiskSlow, filterEntries(slow[0].Entries, archive.EntryStopped)[0].Reason)
}
