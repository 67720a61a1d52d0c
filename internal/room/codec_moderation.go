package room

import (
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/protocol"
)

func encodeGrants(grants *protocol.Grants) *roompb.Grants {
	return &roompb.Grants{
		PublishKinds: convertStrings[string](grants.Publish), Subscribe: grants.Subscribe, SendTopics: grants.Send,
		Attributes: encodeAttributeGrants(grants.Attributes), Groups: grants.Groups,
	}
}

func decodeGrants(stored *roompb.Grants) *protocol.Grants {
	return &protocol.Grants{
		Publish: convertStrings[protocol.TrackKind](stored.PublishKinds), Subscribe: stored.Subscribe, Send: stored.SendTopics,
		Attributes: decodeAttributeGrants(stored.Attributes), Groups: stored.Groups,
	}
}

func encodeRestriction(restriction *Restriction) *roompb.Restriction {
	return &roompb.Restriction{
		Identity:      restriction.Identity,
		Mutes:         convertAll(restriction.Mutes, func(mute Mute) *roompb.Mute { return &roompb.Mute{Kind: string(mute.Kind), Sequence: mute.Sequence} }),
		Grants:        convertOptional(restriction.Grants, encodeGrants),
		Banned:        restriction.Banned,
		RemovedUnixMs: encodeTime(restriction.RemovedAt),
		RemovalLeadMs: restriction.removalLead.Milliseconds(),
		ExpiryUnixMs:  encodeTime(restriction.ExpiresAt),

		MaxTokenIssuedUnixMs: encodeTime(restriction.widenedTokens.maxIssuedAt),
		MaxTokenExpiryUnixMs: encodeTime(restriction.widenedTokens.maxExpiresAt),
	}
}

func decodeRestriction(stored *roompb.Restriction) *Restriction {
	return &Restriction{
		Identity: stored.Identity,
		Mutes: convertAll(stored.Mutes, func(mute *roompb.Mute) Mute {
			return Mute{Kind: protocol.TrackKind(mute.Kind), Sequence: mute.Sequence}
		}),
		Grants:    convertOptional(stored.Grants, decodeGrants),
		Banned:    stored.Banned,
		RemovedAt: decodeTime(stored.RemovedUnixMs),
		ExpiresAt: decodeTime(stored.ExpiryUnixMs),

		removalLead:   time.Duration(stored.RemovalLeadMs) * time.Millisecond,
		widenedTokens: decodeWidenedTokens(stored),
	}
}

// decodeWidenedTokens gives grants that were stored without a range the tokens from before the last command.
func decodeWidenedTokens(stored *roompb.Restriction) tokenRange {
	if expiresAt := decodeTime(stored.ExpiryUnixMs); stored.Grants != nil && stored.MaxTokenIssuedUnixMs == 0 {
		return tokenRange{maxIssuedAt: expiresAt.Add(-auth.MaxTokenLifetime), maxExpiresAt: expiresAt}
	}
	return tokenRange{maxIssuedAt: decodeTime(stored.MaxTokenIssuedUnixMs), maxExpiresAt: decodeTime(stored.MaxTokenExpiryUnixMs)}
}

func encodeFutureToken(token *futureToken) *roompb.FutureToken {
	return &roompb.FutureToken{IdentityDigest: token.identityDigest[:], IssuedUnixMs: encodeTime(token.issuedAt)}
}

func decodeFutureToken(stored *roompb.FutureToken) *futureToken {
	token := &futureToken{issuedAt: decodeTime(stored.IssuedUnixMs)}
	copy(token.identityDigest[:], stored.IdentityDigest)
	return token
}

func encodeClosure(closure *Closure) *roompb.Closure {
	return &roompb.Closure{ClosedUnixMs: encodeTime(closure.ClosedAt), ExpiryUnixMs: encodeTime(closure.ExpiresAt), KnownLeadMs: closure.knownLead.Milliseconds()}
}

func decodeClosure(stored *roompb.Closure) *Closure {
	return &Closure{
		ClosedAt: decodeTime(stored.GetClosedUnixMs()), ExpiresAt: decodeTime(stored.GetExpiryUnixMs()),
		knownLead: time.Duration(stored.GetKnownLeadMs()) * time.Millisecond,
	}
}

func encodeReceipt(receipt *Receipt) *roompb.Receipt {
	return &roompb.Receipt{
		KeyDigest:     receipt.keyDigest[:],
		CommandDigest: receipt.commandDigest[:],
		Outcome:       encodeOutcome(protocol.Outcome{Sequence: receipt.result.Sequence, Error: receipt.result.Error}),
		SessionCount:  receipt.result.SessionCount,
		ExpiryUnixMs:  encodeTime(receipt.expiresAt),
	}
}

func decodeReceipt(stored *roompb.Receipt) *Receipt {
	outcome := decodeOutcome(stored.Outcome)
	receipt := &Receipt{
		result:    ModerationResult{Sequence: outcome.Sequence, SessionCount: stored.SessionCount, Error: outcome.Error},
		expiresAt: decodeTime(stored.ExpiryUnixMs),
	}
	copy(receipt.keyDigest[:], stored.KeyDigest)
	copy(receipt.commandDigest[:], stored.CommandDigest)
	return receipt
}
