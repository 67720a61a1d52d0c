package checker

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// The tolerances of all checks. docs/checks.md justifies them.
const (
	// settleTimeout is the promised bound on a collision and on the presence event of an outage. It
	// also bounds whatever waits for a negotiation, such as the start of a stream.
	settleTimeout = 5 * time.Second
	// reconnectTimeout is the promised time in which the clients of a crashed node are served again. It applies to
	// links of up to maxReconnectRTT, which leaves half of it for the five round trips of a cold resume.
	reconnectTimeout = 2 * time.Second
	maxReconnectRTT  = 200 * time.Millisecond
	// observationMargin is the allowed difference between the time of a step inside a node and the
	// time at which a client records it.
	observationMargin = time.Second
	// expiryTimeout is how long after the resume window a stable owner may take to expire a session: the promised
	// 7 s, and a margin each for the node's detection of the absence and for the event.
	expiryTimeout = 7*time.Second + 2*observationMargin
	// leaveTimeout is how long an SDK tries to get its leave confirmed.
	leaveTimeout = 30 * time.Second
)

// ErrMissingAudit is the only error with which Check also returns a valid Result.
var ErrMissingAudit = errors.New("the audit is missing")

// Check judges the history in directory. It holds one room per processor in memory. An incomplete
// or malformed history is an error.
func Check(directory string) (Result, error) {
	run, err := history.ReadRun(directory)
	if err != nil {
		return Result{}, err
	}
	if len(run.Rooms) == 0 {
		return Result{}, fmt.Errorf("history in %s has no rooms", directory)
	}
	faultsByRoom := map[string][]history.Fault{}
	for _, fault := range run.Faults {
		faultsByRoom[fault.Room] = append(faultsByRoom[fault.Room], fault)
	}
	results := make([]Result, len(run.Rooms))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range run.Rooms {
		group.Go(func() error {
			records, err := history.ReadRoom(directory, run, index)
			if err != nil {
				return err
			}
			room, err := buildRoom(file.Name, run, slices.Concat(faultsByRoom[""], faultsByRoom[file.Name]), records)
			if err != nil {
				return fmt.Errorf("history of room %q: %w", file.Name, err)
			}
			results[index] = newRoomCheck(room).runChecks()
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	total := MergeResults(results)
	if count := total.UnauditedRoomCount; count > 0 {
		return total, fmt.Errorf("%w for %d of %d rooms, so checks %d, %d, %d and %d did not compare their events with an observer and the store",
			ErrMissingAudit, count, len(run.Rooms), checkStateKept, checkAcknowledged, checkCrashDurability, checkOneOrder)
	}
	return total, nil
}

// MergeResults concatenates the violations and samples of results, and sums their counts.
func MergeResults(results []Result) Result {
	total := Result{Violations: []Violation{}}
	for i := range total.Checks {
		total.Checks[i] = CheckResult{Check: i + 1, Title: checkTitles[i+1]}
	}
	for _, result := range results {
		total.Violations = append(total.Violations, result.Violations...)
		for i, check := range result.Checks {
			total.Checks[i].CaseCount += check.CaseCount
			total.Checks[i].ViolationCount += check.ViolationCount
		}
		for reason, count := range result.Exemptions {
			total.addExemptions(reason, count)
		}
		total.UnauditedRoomCount += result.UnauditedRoomCount
		total.Measurements.add(result.Measurements)
	}
	slices.SortStableFunc(total.Violations, func(a, b Violation) int { return cmp.Compare(a.Check, b.Check) })
	return total
}

func (m *Measurements) add(other Measurements) {
	m.Participants += other.Participants
	m.UnrecoveredParticipants += other.UnrecoveredParticipants
	m.Restore.merge(other.Restore)
	m.NodeRestores.merge(other.NodeRestores)
	m.RestoreSignaling.merge(other.RestoreSignaling)
	m.RestoreMedia.merge(other.RestoreMedia)
	m.RestoreAudio.merge(other.RestoreAudio)
	m.RestoreChange.merge(other.RestoreChange)
	m.Interruptions.merge(other.Interruptions)
	m.Exposures.merge(other.Exposures)
	m.Rooms = append(m.Rooms, other.Rooms...)
	m.Playout.add(other.Playout)
	m.Publish = append(m.Publish, other.Publish...)
	m.Unmute = append(m.Unmute, other.Unmute...)
	m.Join = append(m.Join, other.Join...)
	m.Ack = append(m.Ack, other.Ack...)
	m.Periods.merge(other.Periods)
	m.CollisionSettle = append(m.CollisionSettle, other.CollisionSettle...)
	m.CollisionSettleAcrossOutage = append(m.CollisionSettleAcrossOutage, other.CollisionSettleAcrossOutage...)
	m.Resumes += other.Resumes
	m.Collisions += other.Collisions
	m.Rollbacks += other.Rollbacks
	m.VideoPauses += other.VideoPauses
	m.TransportRebuilds += other.TransportRebuilds
	m.Activations += other.Activations
	m.MovedTransports += other.MovedTransports
	m.NeedlessActivations += other.NeedlessActivations
	m.PacketsDelivered += other.PacketsDelivered
	m.PacketsPaused += other.PacketsPaused
	m.PacketsLost += other.PacketsLost
	m.PacketsDuplicated += other.PacketsDuplicated
	m.Unaffected.RoomCount += other.Unaffected.RoomCount
	m.Unaffected.Ack = append(m.Unaffected.Ack, other.Unaffected.Ack...)
	m.Unaffected.PacketsLost += other.Unaffected.PacketsLost
	for name, group := range other.Groups {
		m.addGroup(name, group)
	}
}
