package record

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/server/admin"
)

const (
	// pollInterval is the mean time between two listings. backlogPollInterval applies while rooms are left over.
	pollInterval        = 500 * time.Millisecond
	backlogPollInterval = 50 * time.Millisecond
	listTimeout         = 2 * time.Second
	// A failed disk works again once it has saved probeBytes within maxProbeDuration.
	probeBytes       = 16 << 20
	maxProbeDuration = 5 * time.Second
	probeInterval    = 5 * time.Second
)

// Service records every room that asks for it. Any number of them can serve one cluster, because a room admits one
// recorder at a time.
type Service struct {
	config Config
	// adminClients[adminIndex] lists the rooms, until it fails.
	adminClients []admin.Client
	adminIndex   int
	// sessions counts the recordings whose session has not ended.
	sessions sync.WaitGroup

	mutex    sync.Mutex
	schedule schedule
}

// NewService returns a service that records at most maxRoomCount rooms at a time. adminClients must not be empty.
func NewService(config Config, maxRoomCount int, adminClients []admin.Client) *Service {
	return &Service{
		config: config, adminClients: adminClients, adminIndex: mathrand.IntN(len(adminClients)),
		schedule: schedule{maxRoomCount: maxRoomCount, random: securerand.New(), rooms: map[string]*scheduledRoom{}},
	}
}

// Run returns when ctx has ended, and the files of its rooms are complete.
func (s *Service) Run(ctx context.Context) error {
	err := errors.Join(archive.MakeDirectory(s.config.OutputDirectory), s.probeDisk(1))
	if err != nil && classifyFailure(err).Cause != CauseDiskFull {
		return fmt.Errorf("write to the output directory: %w", err)
	} else if err != nil {
		s.reportDiskFailure(ctx, classifyFailure(err))
	}
	defer s.sessions.Wait()
	listWarnings, fullWarnings := rate.Sometimes{Interval: warningInterval}, rate.Sometimes{Interval: warningInterval}
	for delay := time.Duration(0); sleep.For(ctx, delay); {
		delay = pollInterval/2 + mathrand.N(pollInterval)
		if s.isFull() {
			fullWarnings.Do(func() {
				s.config.Logger.Warn("this recorder takes no further room", "room_count", s.schedule.maxRoomCount)
			})
			continue
		}
		switch pending, err := s.listPending(ctx); {
		case ctx.Err() != nil:
		case err != nil:
			listWarnings.Do(func() { s.config.Logger.Error("cannot list the pending recordings", "error", err) })
		case s.startRooms(ctx, pending):
			delay = backlogPollInterval
		}
	}
	return nil
}

func (s *Service) listPending(ctx context.Context) ([]admin.PendingRecording, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	pending, err := admin.ListAll[admin.PendingRecording](ctx, s.adminClients[s.adminIndex], "pending-recordings")
	if _, isPartial := errors.AsType[*admin.PartialListError](err); isPartial {
		return pending, nil
	}
	if err != nil {
		s.adminIndex = (s.adminIndex + 1) % len(s.adminClients)
	}
	return pending, err
}

func (s *Service) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.schedule.activeCount >= s.schedule.maxRoomCount
}

func (s *Service) startRooms(ctx context.Context, pending []admin.PendingRecording) (hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rooms, hasMore := s.schedule.selectRooms(time.Now(), pending)
	for _, room := range rooms {
		s.sessions.Add(1)
		go func() {
			hasFailed := s.recordRoom(ctx, room)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.schedule.endRoom(time.Now(), room, hasFailed)
		}()
	}
	return hasMore
}

// recordRoom also waits for a writer that a stalled disk blocks, so that maxRoomCount bounds the memory.
func (s *Service) recordRoom(ctx context.Context, room string) (hasFailed bool) {
	r, err := startRecording(ctx, s.config, room)
	if err != nil {
		s.sessions.Done()
		code := getErrorCode(err)
		isRace := code != "" && isTemporaryRefusal(code) || archive.IsFinalReason(string(code))
		if !isRace && ctx.Err() == nil {
			s.config.Logger.Error("cannot join", "room", room, "error", err)
		}
		return !isTemporaryRefusal(code) && !isRace
	}
	failure, hasFailed := errors.AsType[*Failure](r.waitForEnd(ctx))
	if s.sessions.Done(); hasFailed && failure.Cause != CauseInternalError {
		s.reportDiskFailure(ctx, failure)
	}
	<-r.written
	return hasFailed
}

// reportDiskFailure marks the disk as failing until a probe succeeds.
func (s *Service) reportDiskFailure(ctx context.Context, failure *Failure) {
	if s.swapDiskFailing(true) {
		return
	}
	s.config.Logger.Error("the disk fails; rooms are left to other recorders until it works again",
		"directory", s.config.OutputDirectory, "cause", failure.Cause, "error", failure.Err)
	go func() {
		for sleep.For(ctx, probeInterval) {
			if probeStart := time.Now(); s.probeDisk(probeBytes) == nil && time.Since(probeStart) <= maxProbeDuration {
				s.swapDiskFailing(false)
				s.config.Logger.Info("the disk works again", "directory", s.config.OutputDirectory)
				return
			}
		}
	}()
}

func (s *Service) swapDiskFailing(isFailing bool) (wasFailing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasFailing, s.schedule.isDiskFailing = s.schedule.isDiskFailing, isFailing
	return wasFailing
}

// probeDisk writes a temporary file. Its content is random, so that no file system can compress it.
func (s *Service) probeDisk(byteCount int) error {
	path, content := filepath.Join(s.config.OutputDirectory, ".probe-"+rand.Text()), make([]byte, byteCount)
	file, err := s.config.CreateFile(path)
	if err != nil {
		return err
	}
	_, _ = rand.Read(content) // It never fails.
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path))
}
