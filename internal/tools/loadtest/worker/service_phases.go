package worker

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
)

func (s *service) JoinInitialRooms(none, *none) error {
	joins, joinContext := errgroup.WithContext(context.Background())
	for _, p := range s.participants {
		if p.Plan.Group.StartAt != nil {
			continue
		}
		joins.Go(func() error {
			ctx, cancel := context.WithTimeout(joinContext, p.Plan.Offset+wait.SettleTimeout)
			defer cancel()
			if !sleep.For(ctx, p.Plan.Offset) {
				return ctx.Err()
			}
			return p.Join(ctx)
		})
	}
	return joins.Wait()
}

func (s *service) StartInitialJoins(period Period, _ *none) error {
	phase := &s.phase
	deadline := time.Now().Add(period.Start - s.recorder.Now() + period.Duration + s.settleTimeout)
	phase.initialJoins = map[*participant.Participant]chan struct{}{}
	for _, p := range s.participants {
		if p.Plan.Group.StartAt == nil {
			done := make(chan struct{})
			phase.initialJoins[p] = done
			phase.tasks.Go(func() {
				defer close(done)
				if sleep.For(phase.active, p.Plan.Offset) {
					phase.runCall(p.Join, deadline)
				}
			})
		}
	}
	return nil
}

func (s *service) ListUnreadyRooms(_ none, rooms *map[string]int) error {
	participantCounts := map[string]int{}
	isUnready := map[string]bool{}
	for _, p := range s.participants {
		if status, room := p.GetStatus(), p.Plan.Room; p.Plan.Group.StartAt == nil {
			participantCounts[room]++
			isUnready[room] = isUnready[room] || status.Stage != participant.StageJoined || !status.IsConnected
		}
	}
	maps.DeleteFunc(participantCounts, func(room string, _ int) bool { return !isUnready[room] })
	*rooms = participantCounts
	return nil
}

// Period is the planned extent of the measured phase.
type Period struct {
	Start    history.Time
	Duration time.Duration
}

// measuredPhase is a worker's side of the measured phase.
type measuredPhase struct {
	start time.Time
	// active ends with the phase.
	active context.Context
	end    context.CancelFunc
	tasks  sync.WaitGroup
	// initialJoins has a channel for each join of StartInitialJoins, which is closed when the join returns.
	initialJoins map[*participant.Participant]chan struct{}

	mutex       sync.Mutex
	failedCalls []string
}

// waitUntil reports whether the phase has reached offset before it ended.
func (m *measuredPhase) waitUntil(offset time.Duration) bool {
	return sleep.For(m.active, offset-time.Since(m.start))
}

func (s *service) StartMeasuredPhase(period Period, _ *none) error {
	phase := &s.phase
	phase.start = time.Now().Add(period.Start - s.recorder.Now())
	deadline := phase.start.Add(period.Duration + s.settleTimeout)
	for _, p := range s.participants {
		p.Meter.SetInMeasuredPhase(true)
		phase.tasks.Go(func() { phase.driveParticipant(p, deadline) })
	}
	return nil
}

// driveParticipant lets a join or leave continue after the phase, until deadline.
func (m *measuredPhase) driveParticipant(p *participant.Participant, deadline time.Time) {
	if done := m.initialJoins[p]; done != nil {
		<-done
	}
	group := p.Plan.Group
	if group.StartAt != nil && m.waitUntil(*group.StartAt+p.Plan.Offset) {
		m.runCall(p.Join, deadline)
	}
	if group.PublishAt != nil && m.waitUntil(*group.PublishAt) {
		p.PublishTracks()
	}
	if group.EndAt == nil {
		p.RunWorkload(m.active)
		return
	}
	presence, cancel := context.WithDeadline(m.active, m.start.Add(*group.EndAt+p.Plan.Offset))
	defer cancel()
	p.RunWorkload(presence)
	if m.active.Err() == nil {
		m.runCall(p.Leave, deadline)
	}
}

// runCall keeps the run going after a failed join or leave, which the checker judges.
func (m *measuredPhase) runCall(call func(context.Context) error, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if err := call(ctx); err != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.failedCalls = append(m.failedCalls, err.Error())
	}
}

func (s *service) EndMeasuredPhase(_ none, failedCalls *[]string) error {
	s.phase.end()
	for _, p := range s.participants {
		p.Meter.SetInMeasuredPhase(false)
	}
	s.phase.tasks.Wait()
	*failedCalls = append(*failedCalls, s.phase.failedCalls...)
	return nil
}

// ClientEvent is a client action with its selected participants.
type ClientEvent struct {
	scenario.Event
	// Offsets has each one's start in the measured phase, by its index in Scenario.ExpandParticipants.
	Offsets map[int]time.Duration
}

func (s *service) ApplyClientEvent(event ClientEvent, isApplied *bool) error {
	var tasks sync.WaitGroup
	var once sync.Once
	for index, offset := range event.Offsets {
		if p := s.participants[index]; p != nil {
			tasks.Go(func() {
				if s.phase.waitUntil(offset) {
					once.Do(func() { *isApplied = true })
					s.phase.applyAction(event.Event, p, s.shared)
				}
			})
		}
	}
	tasks.Wait()
	return nil
}

func (m *measuredPhase) applyAction(event scenario.Event, p *participant.Participant, shared *SharedState) {
	switch event.Action {
	case scenario.SwitchNetwork:
		defer p.SwitchNetwork(event.Notify, *cmp.Or(event.UDPBlocked, &p.Plan.Network.UDPBlocked))()
		sleep.For(m.active, event.Gap)
	case scenario.DisconnectClients:
		m.disconnectParticipant(event, p)
	case scenario.BlockNode:
		defer p.BlockNode(&shared.ClientGates[event.Node])()
		sleep.For(m.active, event.For)
	case scenario.StarveClients:
		defer p.RecordStarvation()()
		sleep.For(m.active, event.For)
	case scenario.LimitBandwidth:
		endLimit := p.LimitBandwidth(event.DownKbps)
		switchNetwork := func() {
			if event.IsSwitch && p.GetStatus().IsPresent() {
				p.SwitchNetwork(true, p.Plan.Network.UDPBlocked)()
			}
		}
		switchNetwork()
		sleep.For(m.active, event.For)
		endLimit()
		switchNetwork()
	case scenario.ChangeBurst:
		p.ChangeTracks(event.ChangeCount)
	}
}

// disconnectParticipant records each outage of a cycle as a fault of its own.
func (m *measuredPhase) disconnectParticipant(event scenario.Event, p *participant.Participant) {
	ctx, cancel := context.WithTimeout(m.active, event.For)
	defer cancel()
	for isDue := true; isDue; isDue = event.Cycle.Stop > 0 && sleep.For(ctx, event.Cycle.Run) && p.GetStatus().IsPresent() {
		reconnect := p.Disconnect()
		sleep.For(ctx, cmp.Or(event.Cycle.Stop, event.For))
		reconnect()
	}
}

func (s *service) FindUnsettled(since history.Time, reason *string) error {
	for _, p := range s.participants {
		if err := p.CheckSettled(since); err != nil {
			*reason = p.Plan.Identity + ": " + err.Error()
			break
		}
	}
	return nil
}

func (s *service) RecordRosters(none, *none) error {
	for _, p := range s.participants {
		p.RecordRoster()
	}
	return nil
}
