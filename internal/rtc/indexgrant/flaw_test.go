package indexgrant

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// flaw is a broken design that the world can apply to the real state machines, to show that the audit detects it.
type flaw string

const (
	noFlaw                         flaw = ""
	continuesGrantorIndexes        flaw = "the standby continues the grantor's indexes"
	advancesInsideGrantorRange     flaw = "an advance packet lies in the grantor's range"
	advancesAboveLongRange         flaw = "the advance packets lie above a range of 40,000"
	reversesTakeoverWithoutAdvance flaw = "the grantor reverses a takeover without advancing"
	identifiesStandbyByNode        flaw = "a grant names a node instead of a replica"
	acknowledgesAfterActivation    flaw = "an activated standby acknowledges updates"
	takesRemainderAfterTimeout     flaw = "a replica takes the remainder after a timeout"
	trustsRestoredStore            flaw = "the claim alone awards the remainder"
	acceptsAnyHigherBallot         flaw = "the client accepts any higher ballot"
	takesFenceForVote              flaw = "the echo of a fence counts as the vote"
	startsUnknownStreamAtZero      flaw = "an SSRC without a checkpoint starts at index 0"
	grantsUnconfirmedStreams       flaw = "a stream is granted before its advance is confirmed"
	sharesFeedbackSSRC             flaw = "the standby keeps the grantor's SRTCP sender"
	acceptsUplinkIndexTwice        flaw = "a retransmission bypasses the uplink's replay window"
	continuesEveryMapping          flaw = "the standby continues a stream without a pin"
	changesMappingAfterDelay       flaw = "a mapping changes one heartbeat after its announcement"
	filtersDuplicatesByIndex       flaw = "the application drops duplicates by SRTP index"
)

func (f flaw) changeLayout(l *layout, unit uint64) {
	switch f {
	case advancesInsideGrantorRange:
		l.takeoverAdvances = []uint64{4 * unit, 19 * unit, 30 * unit}
	case advancesAboveLongRange:
		l.grantorEnd, l.standbyEnd, l.takeoverAdvances = 20*unit, 24*unit, []uint64{20 * unit, 30 * unit}
		l.reclaimAdvances = []uint64{20 * unit, 30 * unit, 57 * unit}
	}
}

func (w *world) applyActivationFlaw(r *replica) {
	grantorReplica := &w.replicas[r.grantorAddress]
	switch w.flaw {
	case continuesGrantorIndexes:
		for _, stream := range r.holder.streams {
			stream.rolloverOffset, stream.advanceIndexes = stream.rolloverOffset-w.layout.rollover, nil
		}
	case continuesEveryMapping:
		for _, stream := range r.holder.streams {
			stream.reservations = []reservation[int]{}
		}
	case acknowledgesAfterActivation:
		r.standby.hasEnded = false
	case sharesFeedbackSSRC:
		r.feedbackSSRC = grantorReplica.feedbackSSRC
	case startsUnknownStreamAtZero:
		if grantorReplica.holder == nil {
			return
		}
		for _, stream := range grantorReplica.holder.streams {
			if r.holder.FindStream(stream.ssrc) == nil {
				r.holder.streams = append(r.holder.streams, &Stream[int]{layout: w.layout, ssrc: stream.ssrc, endNumber: unlimited})
			}
		}
	}
}

func TestAuditDetectsBrokenDesigns(t *testing.T) {
	t.Parallel()
	for f, expected := range map[flaw]error{
		continuesGrantorIndexes:        errNonceReused,
		advancesInsideGrantorRange:     errNonceReused,
		advancesAboveLongRange:         errStreamStalled,
		reversesTakeoverWithoutAdvance: errStreamStalled,
		identifiesStandbyByNode:        errNonceReused,
		acknowledgesAfterActivation:    errNonceReused,
		takesRemainderAfterTimeout:     errNonceReused,
		trustsRestoredStore:            errNonceReused,
		acceptsAnyHigherBallot:         errNonceReused,
		takesFenceForVote:              errNonceReused,
		startsUnknownStreamAtZero:      errNonceReused,
		grantsUnconfirmedStreams:       errStreamStalled,
		sharesFeedbackSSRC:             errNonceReused,
		acceptsUplinkIndexTwice:        errNonceReused,
		continuesEveryMapping:          errTwoContents,
		changesMappingAfterDelay:       errTwoContents,
		filtersDuplicatesByIndex:       errDuplicate,
	} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(defaultSeedCount) {
				if _, err := runRandomWorld(seed, f, errors.Is(expected, errNonceReused)); errors.Is(err, expected) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no seed has the expected violation", "%v", expected)
		})
	}
}
