// Package lease tracks the renewals of a node's own lease, and the ages of the other nodes' leases.
//
// An age is measured on the store clock, which runs only while this node's own renewals commit. A stall of the store, or a
// pause of this node, therefore ages no lease, and no two nodes' clocks are ever compared.
//
// It is pure. A time.Time is on the real clock, and an uptime on the caller's run clock, which skips its pauses.
package lease

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// RenewInterval separates the renewals of a node, and its reads of the other leases.
	RenewInterval = 100 * time.Millisecond
	// maxRenewalGap is the longest time between two confirmed renewals that the store clock counts in full.
	maxRenewalGap = 300 * time.Millisecond

	// Timeout is the age from which a client can have a room taken from an owner that shows no sign of running.
	// It is below the client's silence timeout, so a held Hello need not wait for it.
	Timeout = 400 * time.Millisecond
	// FailureTimeout is how long the node's own renewals may fail before it counts as degraded.
	FailureTimeout = 600 * time.Millisecond
	// OutageTimeout distinguishes an outage from a stall, both in the node's own renewals and in the age of another lease.
	OutageTimeout = 2 * time.Second
	// OrphanTimeout is the age from which the sweep takes a node's remaining rooms.
	OrphanTimeout = 5 * time.Second
	// renewalRetention also covers the duration of a read of the leases.
	renewalRetention = 2 * OrphanTimeout
)

// Tracker has the recent renewals of one node, and its last read of all leases. The zero value has neither.
type Tracker struct {
	nextRenewalAt time.Duration
	renewals      []renewal // oldest first
	// lastConfirmedTime is not on the run clock, so that the node's own pause counts as a gap.
	lastConfirmedTime time.Time
	// storeTime is the store clock at lastConfirmedTime.
	storeTime time.Duration

	isReading  bool
	nextReadAt time.Duration
	// readRequestedAt is the store clock at the request of the read in flight. Ages refer to the request, because a
	// later time would make a healthy lease look lapsed.
	readRequestedAt time.Duration
	// others is indexed by incarnation, and is empty after a failed read. absent stands for every lease that the read did not find.
	others map[string]otherLease
	absent otherLease
}

type renewal struct {
	requestedAt time.Time
	// confirmedAt is an uptime, and storeTime is the same instant on the store clock.
	confirmedAt, storeTime time.Duration
	revision               int64
	latency                time.Duration
}

type otherLease struct {
	revision int64
	age      time.Duration
}

// TryStartRenewal reports whether a renewal is due. A slightly late one does not delay the next.
func (t *Tracker) TryStartRenewal(uptime time.Duration) bool {
	if uptime < t.nextRenewalAt {
		return false
	}
	t.nextRenewalAt = max(t.nextRenewalAt, uptime-RenewInterval/4) + RenewInterval
	return true
}

// RecordRenewal takes a renewal that has committed at revision.
func (t *Tracker) RecordRenewal(now time.Time, uptime time.Duration, revision int64, requestedAt time.Time) {
	if len(t.renewals) > 0 && revision <= t.renewals[len(t.renewals)-1].revision {
		return
	}
	gap := now.Sub(t.lastConfirmedTime)
	if gap > maxRenewalGap {
		gap = RenewInterval
	}
	t.lastConfirmedTime, t.storeTime = now, t.storeTime+gap
	t.renewals = append(t.renewals, renewal{requestedAt: requestedAt, confirmedAt: uptime, storeTime: t.storeTime, revision: revision, latency: now.Sub(requestedAt)})
	for t.storeTime-t.renewals[0].storeTime > renewalRetention {
		t.renewals = t.renewals[1:]
	}
}

// GetRoundTrip returns the lowest latency of the recent renewals, which a busy store does not raise, or 0.
func (t *Tracker) GetRoundTrip() (lowest time.Duration) {
	const sampleCount = 20
	for _, renewal := range t.renewals[max(len(t.renewals)-sampleCount, 0):] {
		lowest = min(cmp.Or(lowest, renewal.latency), renewal.latency)
	}
	return lowest
}

// countRenewalsUpTo returns the number of retained renewals at or below revision.
func (t *Tracker) countRenewalsUpTo(revision int64) int {
	index, isFound := slices.BinarySearchFunc(t.renewals, revision, func(r renewal, revision int64) int { return cmp.Compare(r.revision, revision) })
	if isFound {
		index++
	}
	return index
}

// GetLastRequestTime returns when the last renewal at or below revision was requested, or the zero time.
func (t *Tracker) GetLastRequestTime(revision int64) time.Time {
	if count := t.countRenewalsUpTo(revision); count > 0 {
		return t.renewals[count-1].requestedAt
	}
	return time.Time{}
}

// GetRevisionAt returns the revision of the last renewal that was confirmed by uptime, or 0.
func (t *Tracker) GetRevisionAt(uptime time.Duration) int64 {
	for _, renewal := range slices.Backward(t.renewals) {
		if renewal.confirmedAt <= uptime {
			return renewal.revision
		}
	}
	return 0
}

// ReadStoreClock returns the store clock at the time now.
func (t *Tracker) ReadStoreClock(now time.Time) time.Duration {
	return t.storeTime + min(now.Sub(t.lastConfirmedTime), RenewInterval)
}

// IsFailing reports whether no renewal has been confirmed for FailureTimeout.
func (t *Tracker) IsFailing(uptime time.Duration) bool {
	return len(t.renewals) == 0 || uptime-t.renewals[len(t.renewals)-1].confirmedAt >= FailureTimeout
}

// HasOutage reports whether no renewal has been confirmed for OutageTimeout. That forbids a claim, which could commit while its
// reply, and thus the room's log, never arrives.
func (t *Tracker) HasOutage(now time.Time) bool {
	return now.Sub(t.lastConfirmedTime) >= OutageTimeout
}

// TryStartRead reports whether a read of all leases may start. It then needs a RecordRead.
func (t *Tracker) TryStartRead(now time.Time, uptime time.Duration) bool {
	if t.isReading || uptime < t.nextReadAt {
		return false
	}
	t.isReading, t.nextReadAt, t.readRequestedAt = true, uptime+RenewInterval, t.ReadStoreClock(now)
	return true
}

// RecordRead takes the result of store.Store.ListLeases. After an error, no lease counts as late.
func (t *Tracker) RecordRead(revisions map[string]int64, err error) {
	t.isReading, t.others, t.absent = false, make(map[string]otherLease, len(revisions)), otherLease{}
	if err != nil {
		return
	}
	t.absent.age = t.computeAge(0)
	for incarnation, revision := range revisions {
		t.others[incarnation] = otherLease{revision: revision, age: t.computeAge(revision)}
	}
}

// computeAge returns a lower bound of the age that revision had at readRequestedAt.
func (t *Tracker) computeAge(revision int64) time.Duration {
	if count := t.countRenewalsUpTo(revision); count < len(t.renewals) {
		return max(t.readRequestedAt-t.renewals[count].storeTime, 0)
	}
	return 0
}

// ListIncarnations returns those whose leases the last read has found.
func (t *Tracker) ListIncarnations() iter.Seq[string] {
	return maps.Keys(t.others)
}

// IsCurrent reports whether the lease of incarnation was younger than Timeout, or had not been written yet. Only such
// a node is a good target for a room.
func (t *Tracker) IsCurrent(incarnation string) bool {
	return t.others[incarnation].age < Timeout
}

// FindLapse returns the condition under which to act against an incarnation whose lease had at least minAge,
// or nil if it had not. The store refuses the action if the lease has been renewed since the read.
func (t *Tracker) FindLapse(incarnation string, minAge time.Duration) *store.Lapse {
	if lease := cmp.Or(t.others[incarnation], t.absent); lease.age >= minAge {
		return &store.Lapse{Incarnation: incarnation, Revision: lease.revision + 1}
	}
	return nil
}

// CountLapsed counts the incarnations whose leases had at least minAge.
func (t *Tracker) CountLapsed(incarnations iter.Seq[string], minAge time.Duration) (count int) {
	for incarnation := range incarnations {
		if t.FindLapse(incarnation, minAge) != nil {
			count++
		}
	}
	return count
}
