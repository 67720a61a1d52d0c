package checker

import (
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// snapshot is the cluster's roster at a known sequence: a join's welcome, the audit or a final read.
type snapshot struct {
	record       *history.Record
	participants []protocol.Participant
	// info is nil if the record has none.
	info *protocol.RoomInfo
	// check is the one that fails if the roster differs from the events.
	check checkID
}

// viewChecker compares rosters and negotiated tracks with the state that the events give.
type viewChecker struct {
	room       *room
	findings   *findings
	faultModel *faultModel
}

// listSnapshots groups the snapshots of log by sequence.
func (k *viewChecker) listSnapshots(log *eventLog) map[uint64][]snapshot {
	snapshots := map[uint64][]snapshot{}
	for _, c := range log.clients {
		check, welcome := checkOneOrder, c.getJoinWelcome()
		if c.Observer {
			check = k.room.selectDurabilityCheck(0)
		}
		snapshots[welcome.Sequence] = append(snapshots[welcome.Sequence], snapshot{c.attachments[0].welcome, removeHidden(welcome.Participants), &welcome.RoomInfo, check})
	}
	if audit := k.room.audit.Audit; audit.Instance == log.instance {
		snapshots[audit.Sequence] = append(snapshots[audit.Sequence], snapshot{k.room.audit, removeHidden(audit.Participants), &audit.Room, k.room.selectDurabilityCheck(0)})
	}
	for _, record := range k.room.reads {
		if record.Read.IsFinal && slices.ContainsFunc(log.clients, func(c *client) bool { return c.end >= record.Time }) {
			snapshots[record.Read.Sequence] = append(snapshots[record.Read.Sequence], snapshot{record, removeHidden(record.Read.Participants), nil, k.room.selectDurabilityCheck(0)})
		}
	}
	return snapshots
}

// checkSnapshot compares a snapshot with the state that the events up to its sequence produce.
func (k *viewChecker) checkSnapshot(snapshot snapshot, expected roster) {
	actual := newRoster(snapshot.participants)
	k.findings.countCase(snapshot.check)
	if len(actual) != len(snapshot.participants) {
		k.findings.reportViolation(checkNoDuplicate, nil, evidence{snapshot.record},
			"a roster has %d sessions for %d identities", len(snapshot.participants), len(actual))
	}
	hasResumed := func(c *client) bool {
		return c != nil && len(c.attachments) > 1 && c.attachments[1].attached.Time <= snapshot.record.Time
	}
	for _, participant := range expected {
		if hasResumed(k.room.findClient(participant)) {
			k.findings.countCase(checkStateKept)
		}
	}
	identity, found := expected.findDifference(actual)
	if !found {
		return
	}
	check, c := snapshot.check, k.room.findClient(expected[identity])
	if hasResumed(c) && !hasSameMedia(expected[identity], actual[identity]) {
		check = checkStateKept
	} else if expected.differsOnlyInAttributes(actual, identity) {
		check = checkAttributes
	}
	k.findings.reportViolation(check, c, evidence{snapshot.record}, "the cluster's %s", describeDifference(identity, actual, expected))
}

func describeDifference(identity string, actual, expected roster) string {
	return fmt.Sprintf("roster has %q as %s, but the events give %s", identity, formatJSON(actual[identity]), formatJSON(expected[identity]))
}

// quietView is something that a client held in the quiet period. Events may still arrive then, so it
// must agree with the state at any one sequence from first to last.
type quietView struct {
	client      *client
	record      *history.Record
	first, last uint64
	// describeMismatch returns "" if the view agrees with the state.
	describeMismatch func(roster, assignment) string

	matched  bool
	mismatch string
}

// listQuietViews returns the roster and the negotiated tracks of each live client, also on its standby link.
// checkSession
// reports a client that was disconnected for the whole quiet period, and checkSnapshot the observer.
func (k *viewChecker) listQuietViews(log *eventLog) []*quietView {
	var committed uint64
	for _, c := range log.clients {
		if c.attachments[0].attached.Time <= k.room.quiet.start {
			committed = max(committed, c.getAppliedSequence(k.room.quiet.start))
		}
	}
	var views []*quietView
	for _, c := range log.clients {
		if c.Observer || c.roster == nil || c.end < c.roster.Time || c.outages.contains(k.room.quiet) {
			continue
		}
		first, last := committed, max(committed, c.getAppliedSequence(never))
		since := k.room.quiet.end
		if c.outages.overlaps(k.room.quiet) {
			first, since = c.getAppliedSequence(k.room.quiet.start), k.room.quiet.start
		}
		descriptions := c.signaling.descriptions.listInEffect(interval{since, c.end})
		describeTracks := func(state roster, groups assignment) string {
			return k.describeTrackMismatch(c, descriptions, state, groups)
		}
		views = append(views,
			&quietView{client: c, record: c.roster, first: first, last: last, describeMismatch: c.describeRosterMismatch},
			&quietView{client: c, record: descriptions[0].record, first: first, last: last, describeMismatch: describeTracks})
		if link := k.faultModel.findStandbyLink(c, k.room.quiet.start); link != nil && getTime(link.closed) > c.roster.Time {
			views = append(views, k.newStandbyView(c, link.transport.descriptions.listInEffect(interval{since, c.end}), first, last))
		}
	}
	return views
}

func (k *viewChecker) newStandbyView(c *client, descriptions []description, first, last uint64) *quietView {
	return &quietView{client: c, record: descriptions[0].record, first: first, last: last, describeMismatch: func(state roster, groups assignment) string {
		if mismatch := k.describeTrackMismatch(c, descriptions, state, groups); mismatch != "" {
			return "standby link's " + mismatch
		}
		return ""
	}}
}

func (v *quietView) compareState(sequence uint64, state roster, groups assignment) {
	if !v.matched && v.first <= sequence && sequence <= v.last {
		mismatch := v.describeMismatch(state, groups)
		if v.matched = mismatch == ""; v.matched || v.mismatch == "" {
			v.mismatch = mismatch
		}
	}
}

func (k *viewChecker) checkQuietView(view *quietView) {
	k.findings.countCase(checkQuiet)
	if view.mismatch != "" {
		k.findings.reportViolation(checkQuiet, view.client, evidence{view.record}, "at sequence %d its %s", view.first, view.mismatch)
	}
}

func (c *client) describeRosterMismatch(expected roster, _ assignment) string {
	actual := newRoster(c.roster.Roster)
	if identity, found := expected.findDifference(actual); found {
		return describeDifference(identity, actual, expected)
	}
	return ""
}

// describeTrackMismatch returns "" if one of descriptions has exactly the tracks that c should have in state.
func (k *viewChecker) describeTrackMismatch(c *client, descriptions []description, state roster, groups assignment) string {
	expected := state.listTracks(c.Identity, groups)
	if state.isLargeFor(c.Identity) {
		return k.describeSelectedMismatch(c, descriptions, state, expected)
	}
	for _, candidate := range descriptions {
		if slices.EqualFunc(candidate.tracks[:], expected[:], slices.Equal) {
			return ""
		}
	}
	negotiated, live := slices.Concat(descriptions[0].tracks[:]...), slices.Concat(expected[:]...)
	return fmt.Sprintf("negotiated media has %d tracks, expected %d: missing %v, unexpected %v",
		len(negotiated), len(live), subtractIDs(live, negotiated), subtractIDs(negotiated, live))
}

func subtractIDs(ids, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(removed, id) })
}
