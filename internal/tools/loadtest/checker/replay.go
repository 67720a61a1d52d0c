package checker

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// commit bounds the time at which a sequence was committed.
type commit struct {
	sequence uint64
	// requested is when the application asked for the change, or 0 if no request caused it.
	requested history.Time
	// seen is when any client first knew of this or a later sequence.
	seen history.Time
	// client made the change. It is nil if that is unknown.
	client *client
	// confirmation, unless it is nil, is the record after which a node forwards no packet that the event forbids:
	// the first copy of a user's mute, or the reply to a command.
	confirmation *history.Record
}

// noCommit ends a period that never ended.
var noCommit = commit{requested: never, seen: never}

// replay folds one log into a roster.
type replay struct {
	room           *room
	findings       *findings
	requestChecker *requestChecker
	commandChecker *commandChecker
	// webhookSummaries are those of the accepted webhooks, by sequence.
	webhookSummaries map[uint64][]string

	log   *eventLog
	state roster
	info  protocol.RoomInfo
	// exact is false from a missing event until the next snapshot.
	exact    bool
	previous *logEntry
	// moderatorMutes has the last mute of each identity that its user has not lifted.
	moderatorMutes map[string]*logEntry
}

// replayLog checks each event and each view against the state at its sequence. It links the events
// to clients and requests, and derives the periods in which each stream should deliver.
func (k *logChecker) replayLog(log *eventLog, webhookSummaries map[uint64][]string) {
	p := &replay{
		room: k.room, findings: k.findings, requestChecker: k.requestChecker, commandChecker: k.commandChecker, webhookSummaries: webhookSummaries,
		log: log, state: roster{}, exact: true, moderatorMutes: map[string]*logEntry{},
	}
	snapshots, views := k.viewChecker.listSnapshots(log), k.viewChecker.listQuietViews(log)
	var last uint64
	for _, current := range listCommits(log, snapshots) {
		entry := log.entries[current.sequence]
		p.exact = p.exact && entry != nil && current.sequence == last+1
		last = current.sequence
		if entry != nil {
			p.applyEntry(entry, current)
		}
		for _, snapshot := range snapshots[current.sequence] {
			if !p.exact {
				p.state, p.info, p.exact = newRoster(snapshot.participants), *cmp.Or(snapshot.info, &p.info), true
				p.setAssignment(current.sequence, p.getAssignment())
				p.updateAllTracks(current)
			}
			k.viewChecker.checkSnapshot(snapshot, p.state)
			p.checkRoomInfo(snapshot)
		}
		for _, view := range views {
			if p.exact {
				view.compareState(current.sequence, p.state, p.getAssignment())
			}
		}
	}
	for _, view := range views {
		k.viewChecker.checkQuietView(view)
	}
}

// listCommits returns the sequences that have an event or a snapshot, in order.
func listCommits(log *eventLog, snapshots map[uint64][]snapshot) []commit {
	sequences := slices.AppendSeq(slices.Collect(maps.Keys(log.entries)), maps.Keys(snapshots))
	slices.Sort(sequences)
	sequences = slices.Compact(sequences)
	commits := make([]commit, len(sequences))
	seen := never
	for i, sequence := range slices.Backward(sequences) {
		if entry := log.entries[sequence]; entry != nil {
			seen = min(seen, entry.seen.Time)
		}
		for _, snapshot := range snapshots[sequence] {
			seen = min(seen, snapshot.record.Time)
		}
		commits[i] = commit{sequence: sequence, seen: seen}
	}
	return commits
}

func (p *replay) applyEntry(entry *logEntry, current commit) {
	p.findings.countCase(checkOneOwner)
	if p.previous != nil && entry.Epoch < p.previous.Epoch {
		p.findings.reportViolation(checkOneOwner, nil, evidence{p.previous.seen, entry.seen},
			"the epoch falls from %d to %d at sequence %d", p.previous.Epoch, entry.Epoch, entry.Sequence)
	}
	p.previous = entry
	switch {
	case isMessageOrSkipped(entry.Event):
		p.applyMessageEntry(entry)
		p.checkRecordingAnnounced(entry)
	case entry.Type == protocol.EventAttributes && entry.Attributes != nil:
		p.applyAttributeEntry(entry)
	case entry.Type == protocol.EventGroups:
		p.applyGroupEntry(entry, current)
	case entry.Type == protocol.EventRecording:
		p.findings.countCase(checkHidden)
		p.info.IsRecording = entry.IsRecording
	default:
		p.applyParticipantEntry(entry, current)
	}
}

func (p *replay) applyParticipantEntry(entry *logEntry, current commit) {
	p.linkClient(entry)
	p.requestChecker.linkRequest(entry)
	p.commandChecker.linkCommand(entry)
	before := p.state.copyParticipant(entry.Identity)
	if err := p.state.applyEvent(entry.Event); err != nil && p.exact {
		check := checkOneOrder
		if errors.Is(err, errDuplicateSession) {
			check = checkNoDuplicate
		} else if entry.Type == protocol.EventLeft {
			check = checkExpiry
		}
		p.findings.reportViolation(check, entry.client, evidence{entry.seen}, "event %s is impossible: %v", formatJSON(entry.Event), err)
	}
	p.checkRestrictions(entry)
	p.checkJoinAttributes(entry, before)
	p.checkEventWebhooks(entry, before)
	if current.client = entry.client; entry.Participant == nil {
		current.requested = entry.getRequestTime()
	}
	if entry.command != nil {
		current.confirmation = entry.command.reply
	} else if entry.Type == protocol.EventMuted {
		current.confirmation = entry.seen
	}
	if trackID := getTrackID(entry.Event); trackID != "" {
		p.updateTrack(trackID, current)
	} else if entry.Type != protocol.EventPresence {
		p.updateAllTracks(current)
	}
}

// linkClient needs the state before entry.
func (p *replay) linkClient(entry *logEntry) {
	entry.client = p.room.findClient(p.state[entry.Identity])
	if current := p.state[entry.Identity]; current != nil && (entry.Type == protocol.EventLeft || entry.Participant != nil) {
		for _, join := range p.room.unclaimedJoins {
			if join.Participant.SessionID == current.SessionID {
				join.sessionEnd = entry
			}
		}
	}
	if entry.Participant != nil {
		if replaced := entry.client; replaced != nil && entry.Type == protocol.EventReplaced {
			replaced.lifecycle = append(replaced.lifecycle, entry)
		}
		if entry.client = p.room.findClient(entry.Participant); entry.client == nil {
			p.room.unclaimedJoins = append(p.room.unclaimedJoins, entry)
		}
	}
	if entry.client != nil && getTrackID(entry.Event) == "" {
		entry.client.lifecycle = append(entry.client.lifecycle, entry)
	}
}

func (p *replay) updateAllTracks(current commit) {
	for _, participant := range p.state {
		for _, published := range participant.Tracks {
			if p.room.getTrack(published.ID).log == nil {
				p.updateTrack(published.ID, current)
			}
		}
	}
	for trackID, track := range p.room.tracks {
		if track.log == p.log && track.removed == noCommit {
			p.updateTrack(trackID, current)
		}
	}
}

// updateTrack brings the track's lifetime and its streams' subscriptions up to date with the state.
func (p *replay) updateTrack(trackID string, current commit) {
	track := p.room.getTrack(trackID)
	publisher, published := p.state.findTrack(trackID)
	switch {
	case published != nil && track.log == nil:
		track.log, track.created = p.log, current
		track.publisher, track.isVideo = p.room.findClient(publisher), published.Kind.IsVideo()
	case published == nil && track.removed == noCommit:
		track.removed = current
	}
	for _, c := range p.log.clients {
		subscriber := p.state[c.Identity]
		if published != nil && !published.Muted && p.room.findClient(subscriber) == c && isSubscribed(subscriber, publisher, trackID) &&
			p.getAssignment().receivesMedia(c.Identity, publisher.Identity) {
			c.getStream(trackID).startSubscription(current)
		} else if stream := c.streams[trackID]; stream != nil {
			stream.endSubscription(current)
		}
	}
}
