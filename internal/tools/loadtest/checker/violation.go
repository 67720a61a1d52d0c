package checker

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// maxViolations limits the reported violations per check and room.
	maxViolations = 3
	// maxTimelineFaults and maxRecordCharacters keep a timeline short.
	maxTimelineFaults   = 4
	maxRecordCharacters = 300
)

type checkID int

const (
	checkSameSession checkID = iota + 1
	checkStateKept
	checkMediaRestored
	checkNoRejoin
	checkPresence
	checkNoGap
	checkNoDuplicate
	checkPackets
	checkAcknowledged
	checkCrashDurability
	checkOneOrder
	checkRealTime
	checkOneOwner
	checkFence
	checkCollision
	checkTransitions
	checkOffers
	checkOutcomes
	checkQuiet
	checkExpiry
	checkModeration
	checkIdempotency
	checkWebhooks
	checkMessages
	checkAttributes
	checkHidden
	checkGroups
)

var checkTitles = [...]string{
	checkSameSession:     "A resume gets the same session",
	checkStateKept:       "A resume keeps tracks and subscriptions",
	checkMediaRestored:   "Media delivers again after a fault",
	checkNoRejoin:        "Nobody sees a resumed session leave or rejoin",
	checkPresence:        "Others see reconnecting, then see it cleared",
	checkNoGap:           "Events have no gap",
	checkNoDuplicate:     "No event, request or session is duplicated",
	checkPackets:         "Packets are delivered once and intact",
	checkAcknowledged:    "Acknowledged changes are in the final order",
	checkCrashDurability: "Acknowledged changes survive a crash",
	checkOneOrder:        "Everyone sees the same events",
	checkRealTime:        "The order respects real time",
	checkOneOwner:        "Each epoch has one owner",
	checkFence:           "A stale owner acknowledges nothing",
	checkCollision:       "Collisions settle within 5 s",
	checkTransitions:     "Signaling transitions are legal",
	checkOffers:          "No offer is lost",
	checkOutcomes:        "Every join and change has a true outcome",
	checkQuiet:           "Everyone agrees when quiet",
	checkExpiry:          "An absent session expires once, on time",
	checkModeration:      "A confirmed moderation holds",
	checkIdempotency:     "A repeated command changes nothing",
	checkWebhooks:        "Each change has its webhooks, in order",
	checkMessages:        "Messages reach exactly their audience",
	checkAttributes:      "Attributes follow their tokens, requests and grants",
	checkHidden:          "Recorders are hidden, and announced",
	checkGroups:          "Breakout groups follow their requests and grants",
}

// evidence lists the records that show a violation. Nil elements are ignored.
type evidence []*history.Record

// findings collects the violations, the counts and the measurements of one room.
type findings struct {
	room   *room
	result Result
}

func (f *findings) countCase(check checkID) {
	f.result.Checks[check-1].CaseCount++
}

// reportViolation records a failure of check. participant is nil if it concerns the whole room.
func (f *findings) reportViolation(check checkID, participant *client, records evidence, format string, args ...any) {
	result := &f.result.Checks[check-1]
	if result.ViolationCount++; result.ViolationCount > maxViolations {
		return
	}
	for i, arg := range args {
		if duration, ok := arg.(time.Duration); ok {
			args[i] = duration.Round(time.Millisecond)
		}
	}
	violation := Violation{Check: int(check), Room: f.room.name, Detail: fmt.Sprintf(format, args...), Timeline: f.formatTimeline(participant, records)}
	if participant != nil {
		violation.Participant = participant.Identity
	}
	f.result.Violations = append(f.result.Violations, violation)
}

type timelineEntry struct {
	time history.Time
	text string
}

// formatTimeline lists records and the last faults of the cluster or of participant before them.
func (f *findings) formatTimeline(participant *client, records evidence) []string {
	var entries []timelineEntry
	var latest history.Time
	for i, record := range records {
		if record != nil && !slices.Contains(records[:i], record) {
			entry := f.describeRecord(record)
			entries, latest = append(entries, entry), max(latest, entry.time)
		}
	}
	var faults []timelineEntry
	for _, fault := range f.room.faults {
		target := fault.Node + fault.StoreMember
		if participant != nil && fault.Client == participant.number {
			target = participant.Identity
		}
		if target != "" && fault.Start <= latest {
			faults = append(faults, timelineEntry{fault.Start, fmt.Sprintf("fault %s of %s until %.3fs", fault.Action, target, fault.End.Seconds())})
		}
	}
	entries = append(entries, faults[max(0, len(faults)-maxTimelineFaults):]...)
	slices.SortStableFunc(entries, func(a, b timelineEntry) int { return cmp.Compare(a.time, b.time) })
	lines := make([]string, len(entries))
	for i, entry := range entries {
		lines[i] = fmt.Sprintf("%8.3fs %s", entry.time.Seconds(), entry.text)
	}
	return lines
}

func (f *findings) describeRecord(record *history.Record) timelineEntry {
	author := "backend"
	if record.Client > 0 {
		author = f.room.clients[record.Client-1].Identity
	}
	// The outer fields hide those of the record that the line already shows.
	content := formatJSON(struct {
		*history.Record
		Time   int `json:"time,omitempty"`
		Client int `json:"client,omitempty"`
		Kind   int `json:"kind,omitempty"`
	}{Record: record})
	entry := timelineEntry{record.Time, fmt.Sprintf("%s %s %s", author, record.Kind, content)}
	if record.Packets != nil {
		entry.time = record.Packets.FirstSent
	}
	return entry
}

func formatJSON(value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%.*s", maxRecordCharacters, data)
}

// getTime returns the time of record, or never if it is nil.
func getTime(record *history.Record) history.Time {
	if record == nil {
		return never
	}
	return record.Time
}
