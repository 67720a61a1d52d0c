// Package record saves rooms to disk through the Go SDK. SaveLesson runs one session, and a Service one for each room
// that asks to be recorded.
package record

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/platform/recovery"
	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// tokenLifetime is short, because a room remembers each refused join until its token expires.
	tokenLifetime = time.Minute
	joinTimeout   = 15 * time.Second
	leaveTimeout  = 5 * time.Second
	// overlapDuration follows the join of a successor, which negotiates and gets its keyframes in that time.
	overlapDuration = 3 * time.Second
	// reasonShutdown is the reason of a stopped entry if the recorder was asked to exit.
	reasonShutdown = "shutdown"
)

// The causes of a Failure.
const (
	CauseDiskFull      = "disk_full"
	CauseDiskSlow      = "disk_slow"
	CauseDiskError     = "disk_error"
	CauseInternalError = "internal_error"
)

var errDiskSlow = fmt.Errorf("the disk is more than %s or %d MiB behind", maxInboxAge, maxInboxBytes>>20)

// getIdentity names the host, so that a webhook tells which disk has a part. Its random end keeps a participant who
// chooses their own identity from replacing the recorder's session.
var getIdentity = sync.OnceValue(func() string {
	hostname, _ := os.Hostname()
	return fmt.Sprintf("recorder-%.64s-%.12s", hostname, strings.ToLower(rand.Text()))
})

// Failure is the error of a recording that could not be saved. The room's backend gets it in a webhook.
type Failure struct {
	Cause string
	Err   error
}

func (f *Failure) Error() string { return fmt.Sprintf("recording failed with %s: %v", f.Cause, f.Err) }

func (f *Failure) Unwrap() error { return f.Err }

func classifyFailure(err error) *Failure {
	_, isPanic := errors.AsType[*recovery.PanicError](err)
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return &Failure{CauseDiskFull, err}
	case errors.Is(err, errDiskSlow):
		return &Failure{CauseDiskSlow, err}
	case isPanic:
		return &Failure{CauseInternalError, err}
	default:
		return &Failure{CauseDiskError, err}
	}
}

// Config has the settings that all rooms of a recorder share.
type Config struct {
	// URLs are those of client.Config.
	URLs   []string
	Signer interface {
		Sign(auth.Claims) (string, error)
	}
	OutputDirectory string
	// VideoHeight is the protocol.VideoPreference.MaxHeight of every video.
	VideoHeight uint16
	// SuccessorTimeout is how long a recorder that is asked to exit waits for another one to join. With 0 it asks for none.
	SuccessorTimeout time.Duration
	CreateFile       archive.CreateFunc
	Logger           *slog.Logger
}

// recording is one session, and the part that it writes.
type recording struct {
	config  Config
	room    string
	session *client.Session
	inbox   *inbox
	logger  *slog.Logger
	// stop gets the reason of the part's stopped entry.
	stop chan string
	// successorJoined gets a value at protocol.SuccessionStarted.
	successorJoined chan struct{}
	// writeError is valid once written is closed. With a stalled disk, that can be long after waitForEnd.
	written    chan struct{}
	writeError error
}

// startRecording joins room. The error of a refusal is a *protocol.Error.
func startRecording(ctx context.Context, config Config, room string) (_ *recording, err error) {
	r := &recording{
		config: config, room: room, inbox: newInbox(), logger: config.Logger.With("room", room),
		stop: make(chan string, 1), written: make(chan struct{}), successorJoined: make(chan struct{}, 1),
	}
	clientConfig := r.inbox.bindCallbacks(client.Config{URLs: config.URLs})
	clientConfig.OnEvent = r.handleEvent
	clientConfig.VideoPreferences = &protocol.Preferences{Default: protocol.VideoPreference{MaxHeight: config.VideoHeight}}
	clientConfig.Token, err = config.Signer.Sign(auth.Claims{
		Room: room, Identity: getIdentity(), Kind: protocol.ParticipantRecorder, Grants: auth.Grants{Subscribe: true}, ExpiresAt: time.Now().Add(tokenLifetime),
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if r.session, err = client.Join(ctx, clientConfig); err != nil {
		return nil, err
	}
	joinedAt := time.Since(r.inbox.startedAt)
	go func() {
		defer close(r.written)
		r.writeError = recovery.Call(func() error { return r.writePart(joinedAt) })
	}()
	return r, nil
}

func (r *recording) handleEvent(event protocol.Event) {
	if r.inbox.addEvent(event); event.Succession == protocol.SuccessionStarted {
		select {
		case r.successorJoined <- struct{}{}:
		default:
		}
	}
}

// writePart is the only function of r that waits for the disk.
func (r *recording) writePart(joinedAt time.Duration) error {
	info := r.session.Room()
	started := archive.Entry{
		Type: archive.EntryStarted, Time: r.inbox.startedAt.Add(joinedAt), Room: r.room,
		LessonStartedAt: time.UnixMilli(info.StartedAtUnixMs), Participants: r.session.Participants(), Attributes: info.Attributes, Groups: info.Groups,
	}
	directory := archive.BuildLessonPath(r.config.OutputDirectory, r.room, started.LessonStartedAt)
	part, err := archive.CreatePart(directory, started, r.config.CreateFile)
	if err != nil {
		return err
	}
	defer part.Close()
	r.logger.Info("recording started", "directory", directory)
	w := newWriter(part, r.inbox.startedAt, r.session.RequestKeyframe)
	for _, participant := range started.Participants {
		w.addParticipant(joinedAt, participant)
	}
	return w.saveUntilStopped(r.inbox, r.stop, r.logger)
}

// waitForEnd ends the part and then the session. It returns a *Failure, the error that has ended the session, or nil
// if ctx has ended first.
func (r *recording) waitForEnd(ctx context.Context) error {
	defer r.session.Close()
	var writeError, sessionError error
	select {
	case <-r.watchShutdown(ctx):
		writeError = r.stopWriter(reasonShutdown)
	case <-r.session.Done():
		sessionError = r.session.Err()
		writeError = r.stopWriter(string(getErrorCode(sessionError)))
	case <-r.inbox.overflow:
		r.stop <- CauseDiskSlow
		writeError = errDiskSlow
	case <-r.written:
		writeError = r.writeError
	}
	r.inbox.closeInbox()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	if writeError == nil {
		_ = r.session.Leave(ctx) // Without it the session expires.
		r.logger.Info("recording stopped", "reason", cmp.Or(getErrorCode(sessionError), reasonShutdown))
		return sessionError
	}
	failure := classifyFailure(writeError)
	reportError := r.session.FailRecording(ctx, protocol.RecordingFailure{Cause: failure.Cause, Detail: failure.Err.Error()})
	r.logger.Error("recording failed", "cause", failure.Cause, "error", failure.Err, "is_reported", reportError == nil)
	return failure
}

// watchShutdown returns a channel that is closed once ctx has ended, and a successor has taken over or none has come.
func (r *recording) watchShutdown(ctx context.Context) <-chan struct{} {
	mayStop := make(chan struct{})
	go func() {
		select {
		case <-ctx.Done():
		case <-r.written:
			return
		}
		defer close(mayStop)
		if r.config.SuccessorTimeout <= 0 {
			return
		}
		r.session.RequestSuccessor() // Without its commit no successor joins, which the timeout covers.
		select {
		case <-r.successorJoined:
			time.Sleep(overlapDuration)
		case <-time.After(r.config.SuccessorTimeout):
		}
	}()
	return mayStop
}

// stopWriter waits until the part is complete.
func (r *recording) stopWriter(reason string) error {
	r.inbox.closeInbox()
	r.stop <- reason
	select {
	case <-r.written:
		return r.writeError
	case <-time.After(maxInboxAge):
		return errDiskSlow
	}
}

// getErrorCode returns "" unless err is a *protocol.Error.
func getErrorCode(err error) protocol.ErrorCode {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return refusal.Code
	}
	return ""
}

// SaveLesson records one lesson of room. It waits while the room is empty or has another recorder, and joins again
// after its session has expired or was replaced. It returns nil when the lesson is over or ctx has ended.
func SaveLesson(ctx context.Context, config Config, room string) error {
	if err := archive.MakeDirectory(config.OutputDirectory); err != nil {
		return fmt.Errorf("create the output directory: %w", err)
	}
	hasStarted, reportedCode := false, protocol.ErrorCode("")
	for {
		r, err := startRecording(ctx, config, room)
		if err == nil {
			hasStarted, err = true, r.waitForEnd(ctx)
		}
		_, hasFailed := errors.AsType[*Failure](err)
		code := getErrorCode(err)
		hasStarted = hasStarted || code == protocol.CodeRecorderPresent
		switch {
		case hasFailed:
			return err
		case ctx.Err() != nil, hasStarted && archive.IsFinalReason(string(code)):
			return nil //nolint:nilerr // Both are the regular end.
		case !hasStarted && code != protocol.CodeRoomEmpty, r == nil && !isTemporaryRefusal(code):
			return err
		case r == nil && code != reportedCode:
			config.Logger.Info("waiting to record", "room", room, "reason", err)
		}
		if reportedCode = code; !sleep.For(ctx, time.Second) {
			return nil
		}
	}
}

// isTemporaryRefusal also holds for "", the code of a join that has timed out.
func isTemporaryRefusal(code protocol.ErrorCode) bool {
	return code == "" || code == protocol.CodeRoomEmpty || code == protocol.CodeRecorderPresent
}
