package room

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxReceipts is the number of idempotency keys that a room remembers.
	maxReceipts = 1000
	// muteReceiptRetention is short because most lessons have a mute, and each would otherwise be stored for days.
	muteReceiptRetention = time.Hour
)

// Rejections of a Moderation.
const (
	CodeIdempotencyKeyReused protocol.ErrorCode = "idempotency_key_reused"
	CodeTooManyRestrictions  protocol.ErrorCode = "too_many_restrictions"
	CodePreconditionRequired protocol.ErrorCode = "precondition_required"
)

// ModerationAction is the change that a Moderation asks for.
type ModerationAction string

// Moderation actions. None unmutes a track.
const (
	ModerationMute      ModerationAction = "mute"
	ModerationSetGrants ModerationAction = "set_grants"
	ModerationRemove    ModerationAction = "remove"
	ModerationBan       ModerationAction = "ban"
	ModerationUnban     ModerationAction = "unban"
	ModerationClose     ModerationAction = "close"

	// These are for a finalized cluster only.
	ModerationSend           ModerationAction = "send"
	ModerationDeleteMessages ModerationAction = "delete_messages"
	ModerationSetAttributes  ModerationAction = "set_attributes"
	ModerationStartRecording ModerationAction = "start_recording"
	ModerationStopRecording  ModerationAction = "stop_recording"
	// ModerationReplaceGroups returns the identities that it does not list to the main group, and ModerationUpdateGroups leaves them.
	ModerationReplaceGroups ModerationAction = "replace_groups"
	ModerationUpdateGroups  ModerationAction = "update_groups"
)

// CarriesData reports whether a command with a has the application's data. It restricts nobody, and BatchBuilder.SendAsBackend decides it.
func (a ModerationAction) CarriesData() bool {
	return a == ModerationSend || a == ModerationSetAttributes
}

// needsFinalization reports whether BatchBuilder.Moderate would store format 3 for a.
func (a ModerationAction) needsFinalization() bool {
	return a == ModerationStartRecording || a == ModerationStopRecording || a.ChangesGroups()
}

// OpensRoom reports whether a matters before a room's first join: it restricts an identity's tokens or, as an unban,
// must stop a late ban, or it prepares the room for those who join.
func (a ModerationAction) OpensRoom() bool {
	return a != ModerationMute && a != ModerationClose && a != ModerationDeleteMessages
}

// getReceiptRetention returns how long the idempotency key of a command keeps an empty room stored.
func (a ModerationAction) getReceiptRetention() time.Duration {
	if a == ModerationMute || a == ModerationDeleteMessages || a.ChangesGroups() {
		return muteReceiptRetention
	}
	return auth.MaxTokenLifetime
}

// Moderation is a command of the application's backend. Its identity need not have a session.
type Moderation struct {
	// IdempotencyKey makes a repetition return the first result and change nothing.
	IdempotencyKey string           `json:"idempotency_key"`
	Action         ModerationAction `json:"action"`
	// Identity is set for the actions that concern one participant.
	Identity        string                    `json:"identity,omitempty"`
	Kinds           []protocol.TrackKind      `json:"kinds,omitempty"`            // ModerationMute
	Grants          protocol.Grants           `json:"grants,omitzero"`            // ModerationSetGrants
	Message         *protocol.MessageContent  `json:"message,omitempty"`          // ModerationSend
	ThroughSequence uint64                    `json:"through_sequence,omitempty"` // ModerationDeleteMessages
	Attributes      *protocol.AttributeChange `json:"attributes,omitempty"`       // ModerationSetAttributes
	Groups          protocol.GroupMembers     `json:"groups,omitzero"`            // ModerationReplaceGroups, ModerationUpdateGroups
	// IsUnordered tells that the request had no precondition, so it may have been sent before any saved command.
	IsUnordered bool `json:"unordered,omitempty"`
}

// Validate checks that m has the fields that its action needs.
func (m Moderation) Validate() error {
	identityErr := protocol.ValidateName("identity", m.Identity)
	switch m.Action {
	case ModerationMute:
		if len(m.Kinds) == 0 {
			return errors.New("kinds is empty, expected at least one of audio, video, screen and screen_audio")
		}
		return errors.Join(identityErr, protocol.ValidateKinds("kinds", m.Kinds))
	case ModerationSetGrants:
		return errors.Join(identityErr, m.Grants.Validate())
	case ModerationRemove, ModerationBan, ModerationUnban:
		return identityErr
	case ModerationClose, ModerationStartRecording, ModerationStopRecording:
		return nil
	case ModerationSetAttributes:
		return protocol.Request{Action: protocol.ActionSetAttributes, Attributes: m.Attributes}.ValidateChange()
	case ModerationSend:
		return protocol.Request{Action: protocol.ActionSend, Message: m.Message}.ValidateChange()
	case ModerationReplaceGroups, ModerationUpdateGroups:
		if err := m.Groups.Validate(); err != nil {
			return err
		}
		return nil
	case ModerationDeleteMessages:
		if m.ThroughSequence == 0 {
			return errors.New("through is missing or 0, expected the sequence of the last message to delete")
		}
		return nil
	default:
		return fmt.Errorf("moderation has unknown action %.80q", m.Action)
	}
}

// ModerationResult is the final outcome of a Moderation.
type ModerationResult struct {
	// Sequence is the room's last event after the command.
	Sequence uint64 `json:"sequence"`
	// SessionCount is the number of live sessions that the command changed or ended.
	SessionCount uint64 `json:"session_count"`
	// Error, if set, is a rejection: the command has no effect.
	Error *protocol.Error `json:"error,omitempty"`
}

// digest is a truncated SHA-256 hash.
type digest [16]byte

func computeDigest(text string) digest {
	sum := sha256.Sum256([]byte(text))
	return digest(sum[:])
}

// computeDigest tells commands with the same idempotency key apart. Its result is stored.
func (m Moderation) computeDigest() digest {
	text := fmt.Sprintf("%s\n%s\n%s\n%s\n%t", m.Action, m.Identity, m.Kinds, m.Grants.Publish, m.Grants.Subscribe)
	// A command that the previous release knows keeps its digest.
	if len(m.Grants.Send) > 0 || m.ThroughSequence != 0 {
		text += fmt.Sprintf("\n%s\n%d", m.Grants.Send, m.ThroughSequence)
	}
	if m.Message != nil {
		text += fmt.Sprintf("\n%q", *m.Message)
	}
	if len(m.Grants.Attributes.ListKeys()) > 0 {
		text += fmt.Sprintf("\n%q", m.Grants.Attributes)
	}
	if m.Attributes != nil {
		text += fmt.Sprintf("\n%q", *m.Attributes) // Package fmt sorts the keys of a map.
	}
	if len(m.Grants.Groups)+len(m.Groups) > 0 {
		text += fmt.Sprintf("\n%q\n%q", m.Grants.Groups, m.Groups.IndexByIdentity())
	}
	return computeDigest(text)
}

// Receipt stores the result of a Moderation under its idempotency key.
type Receipt struct {
	keyDigest, commandDigest digest
	result                   ModerationResult
	// expiresAt is the earliest time at which the room may be deleted.
	expiresAt time.Time
}

// HasReceipt reports whether the room remembers a Moderation with idempotencyKey.
func (s State) HasReceipt(idempotencyKey string) bool {
	_, found := s.findReceipt(computeDigest(idempotencyKey))
	return found
}

// DescribeVersion returns text that changes with the instance, with each Moderation, and when the oldest session ends
// or an empty room gets one. Other joins and the participants' requests leave it unchanged.
func (s State) DescribeVersion() string {
	var lastReceipt Receipt
	if len(s.receipts) > 0 {
		lastReceipt = *s.receipts[len(s.receipts)-1]
	}
	var occupancy any = s.Sequence
	if len(s.sessions) > 0 {
		occupancy = findOldestSession(s.sessions).SecretHash
	}
	return fmt.Sprint(s.Instance, lastReceipt.keyDigest, lastReceipt.expiresAt.UnixMilli(), occupancy)
}

func (s State) findReceipt(keyDigest digest) (*Receipt, bool) {
	return findFirst(slices.Concat(s.receipts, s.messageReceipts), func(receipt *Receipt) bool { return receipt.keyDigest == keyDigest })
}

// findResult returns the answer to the command of receipt if its idempotency key is known.
func (s State) findResult(receipt *Receipt) (result ModerationResult, found bool) {
	stored, found := s.findReceipt(receipt.keyDigest)
	switch {
	case !found:
		return ModerationResult{}, false
	case stored.commandDigest != receipt.commandDigest:
		return ModerationResult{Error: protocol.Errorf(CodeIdempotencyKeyReused, "idempotency key was used for a different command")}, true
	default:
		return stored.result, true
	}
}

// couldUndoUnban reports whether command bans an identity whose unban the room remembers and that is not banned again.
func (s State) couldUndoUnban(command Moderation) bool {
	if restriction, _ := s.findRestriction(command.Identity); command.Action != ModerationBan || restriction.Banned {
		return false
	}
	unbanDigest := Moderation{Action: ModerationUnban, Identity: command.Identity}.computeDigest()
	return slices.ContainsFunc(s.receipts, func(receipt *Receipt) bool { return receipt.commandDigest == unbanDigest })
}

// Moderate accepts or rejects a valid command. For a known idempotency key it records nothing.
func (b *BatchBuilder) Moderate(command Moderation) ModerationResult {
	receipt := &Receipt{
		keyDigest: computeDigest(command.IdempotencyKey), commandDigest: command.computeDigest(),
		expiresAt: b.Batch.Time.Add(command.Action.getReceiptRetention()),
	}
	if result, found := b.State.findResult(receipt); found {
		return result
	}
	if command.IsUnordered && b.State.couldUndoUnban(command) {
		return ModerationResult{Error: protocol.Errorf(CodePreconditionRequired, "ban may have been sent before an unban of its identity")}
	}
	if command.Action.needsFinalization() && !b.State.IsFinalized {
		return ModerationResult{Error: errFinalizationUnknown}
	}
	previousChangeCount := len(b.changes)
	switch command.Action {
	case ModerationClose:
		b.closeRoom()
	case ModerationDeleteMessages:
		receipt.result.Error = b.deleteMessages(command.ThroughSequence)
	case ModerationStartRecording, ModerationStopRecording:
		b.chooseRecording(command.Action == ModerationStartRecording)
	case ModerationReplaceGroups, ModerationUpdateGroups:
		receipt.result.SessionCount, receipt.result.Error = b.assignGroups(command)
	default:
		receipt.result.Error = b.moderateIdentity(command)
	}
	receipt.result.Sequence = b.State.Sequence
	for _, change := range b.changes[previousChangeCount:] {
		if change.event.Identity != "" {
			receipt.result.SessionCount++
		}
	}
	b.appendRecord(Record{Receipt: receipt})
	return receipt.result
}

// moderateIdentity updates the identity's restriction, and its session, if it has one, with one event.
func (b *BatchBuilder) moderateIdentity(command Moderation) *protocol.Error {
	restriction, _ := b.State.findRestriction(command.Identity)
	if !b.State.isKnownIdentity(command.Identity) && command.Action != ModerationUnban && len(b.State.restrictions) >= maxRestrictions {
		return protocol.Errorf(CodeTooManyRestrictions, "room has %d restrictions", maxRestrictions)
	}
	latestIssueTime := b.getLatestIssueTime(command.Identity)
	switch command.Action {
	case ModerationMute:
		b.muteKinds(&restriction, addScreenKinds(command.Kinds))
	case ModerationSetGrants:
		if err := b.State.checkGrantedTopics(command); err != nil {
			return err
		}
		restriction.Grants, restriction.widenedTokens = new(withdrawScreenKinds(command.Grants)), b.selectCurrentTokens(command.Identity)
		b.changeGrants(command.Identity, restriction.Grants)
	case ModerationRemove:
		removal := b.newRevocation(command.Identity, restriction.getRevocation())
		restriction.RemovedAt, restriction.removalLead, latestIssueTime = removal.limit, removal.knownLead, removal.limit
		b.removeParticipant(command.Identity, protocol.CodeSessionRemoved)
	case ModerationBan:
		restriction.Banned = true
		b.removeParticipant(command.Identity, protocol.CodeBanned)
	case ModerationUnban:
		restriction.Banned = false
	}
	restriction.ExpiresAt = getLatestTime(restriction.ExpiresAt, latestIssueTime.Add(auth.MaxTokenLifetime))
	b.appendRecord(Record{Restriction: &restriction})
	return nil
}

func (b *BatchBuilder) muteKinds(restriction *Restriction, kinds []protocol.TrackKind) {
	if _, live := b.State.FindParticipant(restriction.Identity); live {
		b.appendEvent(protocol.Event{Type: protocol.EventModeratorMuted, Identity: restriction.Identity, Kinds: kinds}, nil)
	}
	for _, kind := range kinds {
		restriction.removeMute(kind)
		restriction.Mutes = append(restriction.Mutes, Mute{Kind: kind, Sequence: b.State.Sequence})
	}
}

// liftMute ends the moderator's mute, if any, on the kind of a track that its publisher unmutes.
func (b *BatchBuilder) liftMute(trackID string) {
	track, publisher, _ := b.State.FindTrack(trackID)
	restriction, _ := b.State.findRestriction(publisher)
	if _, muted := restriction.findMute(track.Kind); muted {
		restriction.removeMute(track.Kind)
		b.appendRecord(Record{Restriction: &restriction})
	}
}

func (b *BatchBuilder) changeGrants(identity string, grants *protocol.Grants) {
	if index, live := b.State.SearchIdentity(identity); live {
		participant, _ := b.State.FindParticipant(identity)
		b.appendEvent(protocol.Event{
			Type: protocol.EventGrantsChanged, Identity: identity, Grants: new(restrictToKind(*grants, participant.Kind)),
			AutoSubscribe: grants.Subscribe && b.State.sessions[index].RequestedAutoSubscribe,
		}, nil)
	}
}

// WouldSubscribe reports whether command would restore the automatic subscriptions of a live session.
func (s State) WouldSubscribe(command Moderation) bool {
	index, live := s.SearchIdentity(command.Identity)
	return live && command.Action == ModerationSetGrants && command.Grants.Subscribe &&
		s.sessions[index].RequestedAutoSubscribe && !s.sessions[index].Grants.Subscribe && !s.HasReceipt(command.IdempotencyKey)
}

// closeRoom ends every session, and revokes every earlier token.
func (b *BatchBuilder) closeRoom() {
	closing := b.newRevocation("", b.State.closure.getRevocation())
	for _, session := range b.State.sessions {
		b.removeParticipant(session.Identity, protocol.CodeRoomClosed)
	}
	b.deleteRoomAttributes()
	_, _ = b.assignGroups(Moderation{Action: ModerationReplaceGroups}) // No limit rejects an empty assignment.
	b.appendRecord(Record{Closure: &Closure{ClosedAt: closing.limit, ExpiresAt: closing.limit.Add(auth.MaxTokenLifetime), knownLead: closing.knownLead}})
}
