package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// activationChecker checks which replica forwards, and counts the activations of standbys.
type activationChecker struct {
	room       *room
	findings   *findings
	faultModel *faultModel
}

// checkActivations counts the activations by a standby, and checks the presence events that follow each.
func (k *activationChecker) checkActivations() {
	firstRecords := map[protocol.Activation]*history.Record{}
	for _, c := range k.room.clients {
		k.findings.result.Measurements.MovedTransports += len(c.moves)
		for _, selected := range c.selections {
			if activation := selected.record.Activation; activation != nil && activation.Number > 0 && selected.record.Time < getTime(firstRecords[*activation]) {
				firstRecords[*activation] = selected.record
			}
		}
	}
	for _, record := range slices.SortedFunc(maps.Values(firstRecords), func(a, b *history.Record) int { return cmp.Compare(a.Time, b.Time) }) {
		k.findings.result.Measurements.Activations++
		if !k.faultModel.hasNodeFault(interval{record.Time - observationMargin, record.Time}) {
			k.findings.result.Measurements.NeedlessActivations++
		}
		for _, c := range k.room.clients {
			if c.hasJoined() {
				k.checkPresenceKept(c, record)
			}
		}
	}
}

func (m *faultModel) hasNodeFault(period interval) bool {
	return slices.ContainsFunc(m.room.faults, func(fault history.Fault) bool {
		return fault.Node != "" && period.overlaps(interval{fault.Start, fault.End})
	})
}

// checkPresenceKept checks that nobody sees c as reconnecting between an activation and settleTimeout after the
// claim that follows it. That holds for every client if no node had a fault, and otherwise for those with a standby link.
func (k *activationChecker) checkPresenceKept(c *client, activated *history.Record) {
	claimed := max(activated.Time, getTime(k.room.findLaterEpoch(activated.Activation.Epoch)))
	period := interval{activated.Time, min(claimed+settleTimeout, c.end)}
	for _, fault := range k.room.faults {
		if fault.Start > period.start && (fault.Node != "" || fault.Client == c.number) {
			period.end = min(period.end, fault.Start)
		}
	}
	preceding := interval{period.start - settleTimeout, period.start}
	if period.duration() < 0 || !c.getLifetime().overlaps(preceding) || c.offline.overlaps(preceding) ||
		k.faultModel.hasNodeFault(preceding) && k.faultModel.findStandbyLink(c, period.start) == nil {
		return
	}
	k.findings.countCase(checkPresence)
	for _, entry := range c.lifecycle {
		if entry.Presence == protocol.PresenceReconnecting && period.contains(interval{entry.seen.Time, entry.seen.Time}) {
			k.findings.reportViolation(checkPresence, c, evidence{activated, entry.seen},
				"the activation at %v made it appear as reconnecting, although it could reach a replica", activated.Time)
			return
		}
	}
}

// checkSingleForwarder checks that no packet reached its subscribers through two nodes, which shows that its
// publisher sent it on two links. checkDuplicates finds that only if one subscriber got both copies. A moved transport
// repeats the packets after its checkpoint.
func (k *activationChecker) checkSingleForwarder() {
	runsByTrack := map[string][]*history.Record{}
	for _, c := range k.room.clients {
		for trackID, s := range c.streams {
			if s.track.isVideo {
				runsByTrack[trackID] = append(runsByTrack[trackID], s.runs...)
			}
		}
	}
	for _, trackID := range slices.Sorted(maps.Keys(runsByTrack)) {
		runs := runsByTrack[trackID]
		slices.SortStableFunc(runs, func(a, b *history.Record) int {
			return cmp.Or(cmp.Compare(a.Packets.Height, b.Packets.Height), cmp.Compare(a.Packets.First, b.Packets.First))
		})
		var highest *history.Record
		for _, record := range runs {
			run := record.Packets
			if highest != nil && highest.Packets.Height != run.Height {
				highest = nil // each simulcast layer moves to another link by itself
			}
			if highest != nil && run.First <= highest.Packets.Last && run.Node != highest.Packets.Node && !precedesMove(k.room.tracks[trackID].publisher, run) {
				k.findings.reportViolation(checkPackets, k.room.tracks[trackID].publisher, evidence{highest, record}, "numbers %d to %d of track %s came through both %s and %s",
					run.First, min(run.Last, highest.Packets.Last), trackID, highest.Packets.Node, run.Node)
				break
			}
			if highest == nil || run.Last > highest.Packets.Last {
				highest = record
			}
		}
	}
}
