// Package checker judges a recorded history against the checks of docs/checks.md and derives the
// measurements of a run from it. It shares no logic with the server or the SDK.
package checker

import "time"

// CheckCount is the number of checks. They are numbered from 1.
const CheckCount = 27

// Result is the verdict on one history.
type Result struct {
	// Violations has at most maxViolations entries per check and room, ordered by check.
	Violations []Violation
	// Checks[i] describes check i+1.
	Checks       [CheckCount]CheckResult
	Measurements Measurements
	// Exemptions counts the cases that a check accepted only for that reason.
	Exemptions map[Exemption]int
	// UnauditedRoomCount is the number of rooms whose final state was not checked.
	UnauditedRoomCount int
}

// Violation is one failure of a check.
type Violation struct {
	Check int    `json:"check"`
	Room  string `json:"room"`
	// Participant is an identity, or empty if the violation concerns the whole room.
	Participant string `json:"participant"`
	Detail      string `json:"detail"`
	// Timeline has one line for each record or fault that shows the violation, in time order.
	Timeline []string `json:"timeline,omitempty"`
}

// CheckResult tells how much one check examined. A check with no cases has tested nothing.
type CheckResult struct {
	Check     int    `json:"check"`
	Title     string `json:"title"`
	CaseCount int    `json:"cases"`
	// ViolationCount includes the violations that Result.Violations omits.
	ViolationCount int `json:"violations"`
}

// Measurements are the raw samples and counts that derive from a history. Observers are excluded.
// The packet counts cover the packets sent in the measured phase, and all else covers the whole run.
type Measurements struct {
	Participants            int
	UnrecoveredParticipants int
	// Restore has one sample per fault and affected participant, keyed by the fault's action.
	Restore SamplesByAction[time.Duration]
	// NodeRestores has the details of the samples of node faults.
	NodeRestores SamplesByAction[NodeRestore]
	// RestoreSignaling and RestoreMedia run from the end of a client fault until the resume, and until
	// usable media. A client that waited for no media has no sample in RestoreMedia.
	RestoreSignaling, RestoreMedia SamplesByAction[time.Duration]
	// RestoreAudio is Restore for the audio streams alone, whether or not the session has resumed.
	// RestoreChange runs until the acknowledgement, for each change that was made during a restore.
	RestoreAudio, RestoreChange SamplesByAction[time.Duration]
	// Interruptions has one sample for each of Restore.
	Interruptions SamplesByAction[Interruption]
	// Exposures has one sample per node fault and participant of that node, restored or not.
	Exposures SamplesByAction[Exposure]
	Rooms     []RoomSummary
	Playout   Playout

	Join []time.Duration
	// Publish has, per subscriber, the time from a publish call until the track delivered usable media.
	Publish []time.Duration
	// Unmute is the same for the unmute call of an audio track.
	Unmute []time.Duration
	Ack    []time.Duration
	// Periods has the samples of Join and Ack by their start.
	Periods SamplesByPeriod
	// CollisionSettle omits the collisions that span an outage. Those are in CollisionSettleAcrossOutage.
	CollisionSettle             []time.Duration
	CollisionSettleAcrossOutage []time.Duration

	Resumes           int
	Collisions        int
	Rollbacks         int
	TransportRebuilds int
	// Activations counts the activations by a standby. NeedlessActivations had no fault of any node before them.
	Activations, NeedlessActivations int
	// MovedTransports counts the transports that a standby has continued.
	MovedTransports int
	// VideoPauses counts the announced pauses of one track for one subscriber.
	VideoPauses int

	PacketsDelivered  uint64
	PacketsLost       uint64
	PacketsDuplicated uint64
	// PacketsPaused were withheld in a pause, and are not part of PacketsLost.
	PacketsPaused uint64
	// The audio counts are kept only for a single room, and reported in Groups.
	audioPacketsDelivered, audioPacketsLost uint64

	Unaffected UnaffectedRooms
	Groups     map[string]GroupMeasurements
}

// UnaffectedRooms covers the rooms whose owner had no fault, in a run with node faults.
type UnaffectedRooms struct {
	RoomCount int
	// Ack covers the requests made within UnaffectedAckWindow.
	Ack         []time.Duration
	PacketsLost uint64
}

// SamplesByAction has the samples of each fault action.
type SamplesByAction[T any] map[string][]T

func (s *SamplesByAction[T]) add(action string, samples ...T) {
	if *s == nil {
		*s = SamplesByAction[T]{}
	}
	(*s)[action] = append((*s)[action], samples...)
}

func (s *SamplesByAction[T]) merge(other SamplesByAction[T]) {
	for action, samples := range other {
		s.add(action, samples...)
	}
}

// PromiseResult is the verdict on one of the system's five promises.
type PromiseResult struct {
	Promise string `json:"promise"`
	// Checks are the numbers of the checks that test the promise. The counts are their sums.
	Checks         []int `json:"checks"`
	CaseCount      int   `json:"cases"`
	ViolationCount int   `json:"violations"`
}

// SummarizePromises groups the checks by promise. Each check belongs to exactly one.
func (r *Result) SummarizePromises() []PromiseResult {
	promises := []PromiseResult{
		{Promise: "A session resumes within 30 s with nothing dropped or duplicated", Checks: []int{1, 2, 3, 4, 5, 6, 7, 8, 20}},
		{Promise: "Acknowledged changes survive a crash and everyone sees one order", Checks: []int{9, 10, 11, 12, 21, 23, 24, 25, 26, 27}},
		{Promise: "One owner at a time: a stale owner's writes are refused", Checks: []int{13, 14}},
		{Promise: "Every collision settles within 5 s and no offer is lost", Checks: []int{15, 16, 17}},
		{Promise: "Joins and changes are never half-applied", Checks: []int{18, 19, 22}},
	}
	for i := range promises {
		for _, check := range promises[i].Checks {
			promises[i].CaseCount += r.Checks[check-1].CaseCount
			promises[i].ViolationCount += r.Checks[check-1].ViolationCount
		}
	}
	return promises
}
