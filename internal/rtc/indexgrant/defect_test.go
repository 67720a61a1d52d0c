package indexgrant

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// defect is a broken design that the system can apply to the real state machines, to show that the audit detects it.
type defect string

const (
	noDefect                       defect = ""
	continuesGrantorIndexes        defect = "the standby continues the grantor's indexes"
	advancesInsideGrantorRange     defect = "an advance packet lies in the grantor's range"
	advancesAboveLongRange         defect = "the advance packets lie above a range of 40,000"
	reversesTakeoverWithoutAdvance defect = "the grantor reverses a takeover without advancing"
	identifiesStandbyByNode        defect = "a grant names a node instead of a replica"
	acknowledgesAfterActivation    defect = "an activated standby acknowledges updates"
	takesRemainderAfterTimeout     defect = "a replica takes the remainder after a timeout"
	trustsRestoredStore            defect = "the claim alone awards the remainder"
	acceptsAnyHigherBallot         defect = "the client accepts any higher ballot"
	takesFenceForVote              defect = "the echo of a fence counts as the vote"
	startsUnknownStreamAtZero      defect = "an SSRC without a checkpoint starts at index 0"
	grantsUnconfirmedStreams       defect = "a stream is granted before its advance is confirmed"
	sharesFeedbackSSRC             defect = "the standby keeps the grantor's SRTCP sender"
	acceptsUplinkIndexTwice        defect = "a retransmission bypasses the uplink's replay window"
	continuesEveryMapping          defect = "the standby continues a stream without a pin"
	changesMappingAfterDelay       defect = "a mapping changes one heartbeat after its announcement"
	filtersDuplicatesByIndex       defect = "the application drops duplicates by SRTP index"
)

func (f defect) changeLayout(l *layout, unit uint64) {
	switch f {
	case advancesInsideGrantorRange:
		l.takeoverAdvances = []uint64{4 * unit, 19 * unit, 30 * unit}
	case advancesAboveLongRange:
		l.grantorEnd, l.standbyEnd, l.takeoverAdvances = 20*unit, 24*unit, []uint64{20 * unit, 30 * unit}
		l.reclaimAdvances = []uint64{20 * unit, 30 * unit, 57 * unit}
	}
}

func (sys *system) applyActivationDefect(r *replica) {
	grantorReplica := &sys.replicas[r.grantorAddress]
	switch sys.defect {
	case continuesGrantorIndexes:
		for _, stream := range r.holder.streams {
			stream.rolloverOffset, stream.advanceIndexes = stream.rolloverOffset-sys.layout.rollover, nil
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
				r.holder.streams = append(r.holder.streams, &Stream[int]{layout: sys.layout, ssrc: stream.ssrc, endNumber: unlimited})
			}
		}
	}
}

func TestAuditDetectsBrokenDesigns(t *testing.T) {
	t.Parallel()
	for f, expected := range map[defect]error{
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
				if _, err := runRandomSystem(seed, f, errors.Is(expected, errNonceReused)); errors.Is(err, expected) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no seed has the expected violation", "%v", expected)
		})
	}
}
