// Package checker judges a history against the promises. It has its own model of a room, and shares
// only the protocol's types with the server, the SDK and the load tool.
package checker

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// Promise names one row of the table in tests/promises/README.md.
type Promise string

// Promises.
const (
	Resume          Promise = "resume"
	Presence        Promise = "presence"
	Expiry          Promise = "expiry"
	GaplessEvents   Promise = "gapless-events"
	ExactlyOnce     Promise = "exactly-once"
	Durability      Promise = "durability"
	SingleOrder     Promise = "single-order"
	RealTimeOrder   Promise = "real-time-order"
	SingleOwner     Promise = "single-owner"
	Fencing         Promise = "fencing"
	Settling        Promise = "settling"
	LegalSignaling  Promise = "legal-signaling"
	OfferOutcome    Promise = "offer-outcome"
	RequestOutcome  Promise = "request-outcome"
	Convergence     Promise = "convergence"
	PacketIntegrity Promise = "packet-integrity"
	PacketPrivacy   Promise = "packet-privacy"
	PacketDelivery  Promise = "packet-delivery"
	Failover        Promise = "failover"
	RTPContinuity   Promise = "rtp-continuity"
	Moderation      Promise = "moderation"
	Admission       Promise = "admission"
	Idempotency     Promise = "idempotency"
	Webhooks        Promise = "webhooks"
	Recovery        Promise = "recovery"
)

const (
	resumeWindow  = 30 * time.Second
	expiryTimeout = 39 * time.Second
	leaveTimeout  = 30 * time.Second
	// settleTimeout bounds a negotiation, and whatever waits for one, such as the start of a stream.
	settleTimeout = 5 * time.Second
	// transitMargin is how much later than a node a client may observe something.
	transitMargin = time.Second
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Room    string
	At      time.Duration
	Detail  string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s at %.3fs: %s", v.Promise, v.Room, v.At.Seconds(), v.Detail)
}

// Result is the verdict on a history.
type Result struct {
	Violations []Violation
	// CaseCounts has the number of cases that were examined. A promise with none is untested.
	CaseCounts map[Promise]int
	// Totals counts what happened, such as packets and changes of owner.
	Totals map[string]int
}

// CheckHistory judges every room of run.
func CheckHistory(run *history.History) Result {
	result := Result{CaseCounts: map[Promise]int{Recovery: len(run.Faults)}, Totals: map[string]int{}}
	for _, detail := range run.RecoveryErrors {
		result.Violations = append(result.Violations, Violation{Promise: Recovery, Room: "cluster", Detail: detail})
	}
	for _, room := range run.Rooms {
		c := &roomChecker{Room: room, run: run, result: &result}
		c.checkRoom()
	}
	return result
}

type roomChecker struct {
	*history.Room
	run    *history.History
	result *Result

	// log has the events that any client received, by sequence.
	log map[uint64]*logEntry
	// rosters has the model's state after each sequence from firstSequence to lastSequence.
	rosters                     map[uint64]roster
	firstSequence, lastSequence uint64
	sessionsByID                map[string]*history.Session
	// removedJoins are the failed joins that have explained an event.
	removedJoins []*history.Session
	// epochs are in ascending order.
	epochs []epoch
}

func (c *roomChecker) checkRoom() {
	c.checkBans()
	c.checkCommandReplies()
	if len(c.Sessions) == 0 {
		return
	}
	c.checkJoinOutcomes()
	if len(c.Sessions[0].Welcomes) == 0 {
		return
	}
	c.collectEpochs()
	c.collectLog()
	c.replayLog()
	c.checkOrder()
	c.checkReads()
	c.checkModerationEvents()
	c.checkWebhooks()
	c.checkLocalMutes()
	c.checkPresenceCauses()
	for _, session := range c.Sessions {
		c.checkAdmission(session)
		if len(session.Welcomes) == 0 {
			continue
		}
		c.checkResumes(session)
		c.checkSessionEnd(session)
		c.checkPresence(session)
		c.checkAppliedEvents(session)
		c.checkRequests(session)
		c.checkFinalState(session)
		c.checkTransitions(session)
		c.checkOffers(session)
		c.checkStreams(session)
		c.checkLocalLeave(session)
	}
}

// expect counts one case of promise, and reports a violation unless holds is true.
func (c *roomChecker) expect(promise Promise, holds bool, at time.Duration, format string, arguments ...any) bool {
	c.result.CaseCounts[promise]++
	if !holds {
		c.result.Violations = append(c.result.Violations, Violation{promise, c.Name, at, fmt.Sprintf(format, arguments...)})
	}
	return holds
}

func getSessionID(session *history.Session) string {
	return session.Welcomes[0].Value.SessionID
}
