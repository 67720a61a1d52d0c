package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// room is the indexed history of one room name.
type room struct {
	name            string
	run             *history.Run
	measured, quiet interval
	// faults are those of the cluster and of this room's clients, by start time.
	faults          []history.Fault
	clients         []*client
	sessions        map[string]*client
	tracks          map[string]*track
	audit           *history.Record
	commands        commandList
	reads, webhooks []*history.Record
	// lossyMessages are the records that sent one, by its data.
	lossyMessages map[string]*history.Record
	// epochRises are the messages that showed a higher epoch than any before them.
	epochRises []*history.Record
	// delayed is when the packets of any stream may have waited in a queue.
	delayed []interval
	// unclaimedJoins are the join events of sessions that no client holds. replayLog sets them.
	unclaimedJoins []*logEntry
	// isUnaudited tells that the history has no audit, and audit is a placeholder.
	isUnaudited bool
}

// buildRoom indexes records, and returns an error if they break an assumption of the checks.
func buildRoom(name string, run *history.Run, faults []history.Fault, records []history.Record) (*room, error) {
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	r := &room{
		name:     name,
		run:      run,
		measured: interval{run.Phases[history.MeasureStart], run.Phases[history.MeasureEnd]},
		quiet:    interval{run.Phases[history.QuietStart], run.Phases[history.QuietEnd]},
		faults:   faults,
		sessions: map[string]*client{},
		tracks:   map[string]*track{},

		lossyMessages: map[string]*history.Record{},
	}
	for i := range records {
		if err := r.addRecord(&records[i]); err != nil {
			return nil, fmt.Errorf("record %d: %w", i+1, err)
		}
	}
	if r.audit == nil {
		r.skipAudit()
	}
	if err := r.validateCompleteness(); err != nil {
		return nil, err
	}
	for _, c := range r.clients {
		if c.hasJoined() {
			r.sessions[c.getJoinWelcome().SessionID] = c
		}
	}
	return r, nil
}

func (r *room) addRecord(record *history.Record) error {
	switch record.Kind {
	case history.KindClient:
		r.clients = append(r.clients, newClient(record, r.run.End))
		return nil
	case history.KindAudit:
		if r.audit != nil {
			return errors.New("second audit")
		}
		r.audit = record
		return nil
	case history.KindCommand:
		r.commands.addRecord(record)
		return nil
	case history.KindRead:
		r.reads = append(r.reads, record)
		return nil
	case history.KindWebhook:
		r.webhooks = append(r.webhooks, record)
		return nil
	case history.KindDelayed:
		r.delayed = append(r.delayed, interval{record.Time, record.Time + history.DelayRecordInterval})
		return nil
	case history.KindPacketsSent:
		if publisher := r.clients[record.Client-1]; record.Packets.Write == history.WriteAccepted {
			publisher.acceptedRuns = append(publisher.acceptedRuns, record)
		}
		return r.getTrack(record.TrackID).addSentRun(record.Packets)
	case history.KindSent:
		if lossy := record.Sent.Lossy; lossy != nil {
			r.lossyMessages[lossy.Data] = record
		}
	case history.KindReceived:
		if count := len(r.epochRises); count == 0 || getShownEpoch(record) > getShownEpoch(r.epochRises[count-1]) {
			r.epochRises = append(r.epochRises, record)
		}
	}
	return r.clients[record.Client-1].addRecord(record)
}

// skipAudit leaves the checks that need neither the store nor the observer, whose join may have been interrupted.
func (r *room) skipAudit() {
	r.isUnaudited = true
	r.audit = &history.Record{Kind: history.KindAudit, Time: r.quiet.end, Audit: &history.Audit{Skipped: true}}
	if last := len(r.clients) - 1; last >= 0 && r.clients[last].Observer {
		r.clients = r.clients[:last]
	}
}

func (r *room) validateCompleteness() error {
	for _, fault := range r.faults {
		if fault.Client > len(r.clients) {
			return fmt.Errorf("fault %s names client %d of %d", fault.Action, fault.Client, len(r.clients))
		}
	}
	hasObserver := slices.ContainsFunc(r.clients, func(c *client) bool { return c.Observer })
	for _, c := range r.clients {
		switch isLive := c.hasJoined() && c.end >= r.audit.Time; {
		case c.joinCall == nil:
			return fmt.Errorf("client %q has no join call", c.Identity)
		case isLive && c.roster == nil:
			return fmt.Errorf("live client %q has no final roster", c.Identity)
		case isLive && !hasObserver && !r.isUnaudited:
			return errors.New("the observer is missing")
		}
	}
	return nil
}

// getShownEpoch returns the highest epoch in a received message.
func getShownEpoch(record *history.Record) int64 {
	if redirect := record.Received.Redirect; redirect != nil {
		return max(record.Received.Epoch, redirect.Epoch)
	}
	if owner := record.Received.NewOwner; owner != nil {
		return max(record.Received.Epoch, owner.Epoch)
	}
	return record.Received.Epoch
}

// findLaterEpoch returns the first message that showed any client an epoch above epoch, or nil.
func (r *room) findLaterEpoch(epoch int64) *history.Record {
	for _, record := range r.epochRises {
		if getShownEpoch(record) > epoch {
			return record
		}
	}
	return nil
}

// findClient returns the client that holds the session of participant, which may be nil.
func (r *room) findClient(participant *protocol.Participant) *client {
	if participant == nil {
		return nil
	}
	return r.sessions[participant.SessionID]
}

// isMeasured reports whether run is in the measured phase. The recorder ends runs at each phase.
func (r *room) isMeasured(run *history.PacketRun) bool {
	return r.measured.start <= run.FirstSent && run.FirstSent < r.measured.end
}
