package participant

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// minIdleTime, plus the link's RTT, is how long signaling must be idle before a participant counts
// as settled: a message that is still in transit is invisible to it.
const minIdleTime = 500 * time.Millisecond

// Stage is a step of a participant's lifecycle. It only advances.
type Stage int

// Stages.
const (
	StageNew Stage = iota
	StageJoining
	StageJoined
	StageLeaving
	StageEnded
)

// Status is a snapshot of a participant.
type Status struct {
	Stage Stage
	// IsConnected tells that the SDK reports signaling and media as working.
	IsConnected bool
	// Node is the name of the node that sent the last welcome.
	Node     string
	Location RoomLocation

	sequence         uint64
	pausedTrackIDs   []string
	isNegotiating    bool
	pendingCallCount int
	updatedAt        time.Time
}

// IsPresent reports whether the participant is in its room or joining it.
func (s Status) IsPresent() bool {
	return s.Stage == StageJoining || s.Stage == StageJoined
}

type statusTracker struct {
	mutex  sync.Mutex
	status Status
}

func (t *statusTracker) update(change func(*Status)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change(&t.status)
	t.status.updatedAt = time.Now()
}

func (t *statusTracker) advance(stage Stage) {
	t.update(func(status *Status) { status.Stage = max(status.Stage, stage) })
}

// GetStatus returns the current status.
func (p *Participant) GetStatus() Status {
	p.status.mutex.Lock()
	defer p.status.mutex.Unlock()
	return p.status.status
}

// CheckSettled returns why the participant has not converged, or nil. A participant with a session
// has converged when it is connected and idle, sees everyone as connected, and has received from
// each unmuted subscription a packet that was sent after since. A track may stay paused only on a lossy link, or in
// a room that is large or exceeds its node.
func (p *Participant) CheckSettled(since history.Time) error {
	switch status, session := p.GetStatus(), p.session.Load(); {
	case status.Stage == StageNew || status.Stage == StageEnded:
		return nil
	case status.Stage != StageJoined || session == nil:
		return errors.New("its join or leave is pending")
	case !status.IsConnected:
		return errors.New("it is not connected")
	case status.pendingCallCount > 0:
		return fmt.Errorf("%d calls are pending", status.pendingCallCount)
	case status.isNegotiating || time.Since(status.updatedAt) < minIdleTime+p.Plan.GetMaxRTT():
		return fmt.Errorf("signaling is active at sequence %d", status.sequence)
	default:
		return p.checkRoster(session.Participants(), session.Room().Groups, status.pausedTrackIDs, since)
	}
}

func (p *Participant) checkRoster(roster []protocol.Participant, groups protocol.Groups, pausedTrackIDs []string, since history.Time) error {
	selfIndex := slices.IndexFunc(roster, func(member protocol.Participant) bool { return member.Identity == p.Plan.Identity })
	if selfIndex < 0 {
		return errors.New("it is missing from its own roster")
	}
	self := roster[selfIndex]
	for index, member := range roster {
		if member.Presence != protocol.PresenceConnected {
			return fmt.Errorf("it sees %s as %s", member.Identity, member.Presence)
		}
		for _, track := range member.Tracks {
			isSubscribed := index != selfIndex && self.AutoSubscribe != slices.Contains(self.Exceptions, track.ID)
			switch isPaused := slices.Contains(pausedTrackIDs, track.ID); {
			case !isSubscribed || track.Muted || !groups.Reaches(member.Identity, self.Identity):
			case isPaused && !p.Plan.Network.IsLossy() && !p.Plan.Group.ExceedsNode && len(roster) <= protocol.MaxSmallRoomSize:
				return fmt.Errorf("%s track %s of %s is paused", track.Kind, track.ID, member.Identity)
			case !isPaused && !p.Meter.hasPacketSentAfter(track.ID, since):
				return fmt.Errorf("%s track %s of %s delivers no packets", track.Kind, track.ID, member.Identity)
			}
		}
	}
	return nil
}
