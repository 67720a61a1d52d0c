package room

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// minEndedRetention is how long an ended session is remembered at least. It exceeds the time
	// for which a duplicate of its join can be in transit.
	minEndedRetention = time.Minute
	// maxEndedSessions bounds a snapshot. Beyond it, the oldest refused join is forgotten early, or else
	// the oldest ended session.
	maxEndedSessions = 1024
)

// State is everything that is stored about a room. The zero State is a room before its first batch.
type State struct {
	roster.Roster
	// Instance is the epoch of the room's first batch, plus instanceOffset.
	Instance int64
	// instanceOffset is store.Log.InstanceOffset. A snapshot stores Instance without it.
	instanceOffset int64
	// IsFinalized tells that the room has a batch of format 3. Only then may it store what the previous release cannot read.
	IsFinalized bool
	// LastWebhook is the number of the last Webhook. Those up to DeliveryCursor are delivered or dropped.
	LastWebhook, DeliveryCursor uint64
	History                     messages.History

	sessions     []*Session // parallel to Roster.Participants
	ended        []*EndedSession
	restrictions []*Restriction
	closure      Closure
	receipts     []*Receipt // oldest first
	// messageReceipts are those of the backend's messages and attribute changes, oldest first.
	messageReceipts []*Receipt
	// roomInfoExpiresAt is set while the room has attributes or groups, and no participant.
	roomInfoExpiresAt time.Time
	// hasRecordingToken tells that a token has asked for a recording since the room was last empty.
	hasRecordingToken bool
	recordingChoice   *RecordingChoice
}

// Sessions returns the live sessions sorted by identity. They must not be modified.
func (s State) Sessions() []*Session {
	return s.sessions
}

// FindSession returns the live session with hash. It must not be modified.
func (s State) FindSession(hash SecretHash) (*Session, bool) {
	return findFirst(s.sessions, func(session *Session) bool { return session.SecretHash == hash })
}

// FindEndedSession returns the ended session or refused join with hash. It must not be modified.
func (s State) FindEndedSession(hash SecretHash) (*EndedSession, bool) {
	return findFirst(s.ended, func(ended *EndedSession) bool { return ended.SecretHash == hash })
}

// IsExpired reports whether the room has nothing left to remember at the time now.
func (s State) IsExpired(now time.Time) bool {
	return len(s.sessions) == 0 && !s.GetExpiry().After(now)
}

// HasOnlyClosure reports whether the room would be expired but for its receipts, its messages and a closure that is no longer recent.
func (s State) HasOnlyClosure(now time.Time) bool {
	s.closure.ExpiresAt, s.receipts = s.closure.ClosedAt.Add(minEndedRetention), nil
	s.History, s.messageReceipts = messages.History{}, nil
	return !s.closure.ClosedAt.IsZero() && s.IsExpired(now)
}

// GetExpiry returns the time until which the room must be stored once it has no session.
func (s State) GetExpiry() time.Time {
	expiries := []time.Time{s.closure.ExpiresAt, s.History.GetExpiry(), s.roomInfoExpiresAt}
	if s.recordingChoice != nil {
		expiries = append(expiries, s.recordingChoice.ExpiresAt)
	}
	for _, ended := range s.ended {
		expiries = append(expiries, ended.ExpiresAt)
	}
	for _, restriction := range s.restrictions {
		if restriction.limitsTokens() {
			expiries = append(expiries, restriction.ExpiresAt)
		}
	}
	for _, receipt := range slices.Concat(s.receipts, s.messageReceipts) {
		expiries = append(expiries, receipt.expiresAt)
	}
	return getLatestTime(expiries...)
}

// ApplyBatch returns the state after batch, or an error if batch cannot follow s.
func (s State) ApplyBatch(batch Batch) (State, error) {
	s.startBatch(batch)
	for _, record := range batch.Records {
		if err := s.applyRecord(batch.Time, record); err != nil {
			return State{}, err
		}
	}
	return s, nil
}

func (s *State) startBatch(batch Batch) {
	s.Instance = cmp.Or(s.Instance, s.instanceOffset+batch.Epoch)
	s.IsFinalized = s.IsFinalized || batch.IsFinalized
	s.ended = copyWithout(s.ended, func(ended *EndedSession) bool { return !ended.ExpiresAt.After(batch.Time) })
	s.forgetExpiredModeration(batch.Time)
	s.forgetExpiredMessages(batch.Time)
	s.forgetExpiredRoomInfo(batch.Time)
	s.forgetExpiredRecordingChoice(batch.Time)
}

// applyRecord replaces the slices of s that change, and never modifies their elements.
func (s *State) applyRecord(now time.Time, record Record) error {
	switch {
	case record.Event != nil:
		return s.applyEvent(now, *record.Event, record.Credentials)
	case record.Rejection != nil:
		return s.storeOutcome(record.Rejection.Identity, record.Rejection.Outcome)
	case record.Refusal != nil:
		s.storeEnded(now, *record.Refusal)
	case record.Restriction != nil:
		s.storeRestriction(record.Restriction)
	case record.Closure != nil:
		s.storeClosure(*record.Closure)
		s.History, s.recordingChoice = s.History.MarkClosed(s.Sequence), nil
	case record.Receipt != nil:
		s.receipts = appendBounded(s.receipts, record.Receipt, maxReceipts)
	case record.Webhook != nil:
		s.LastWebhook = record.Webhook.Number
	case record.DeliveryCursor != 0:
		s.DeliveryCursor = record.DeliveryCursor
	case record.ArchivedThrough != 0:
		s.History = s.History.MarkArchived(record.ArchivedThrough)
	case record.MessagesDeletedThrough != 0:
		s.History = s.History.DeleteThrough(record.MessagesDeletedThrough)
	case record.MessageReceipt != nil:
		s.messageReceipts = appendBounded(s.messageReceipts, record.MessageReceipt, maxReceipts)
	case record.RecordingChoice != nil:
		s.recordingChoice = record.RecordingChoice
	case record.Quality != nil:
		s.storeQuality(record.Quality)
	default:
		return errors.New("record is empty")
	}
	return nil
}

func (s *State) applyEvent(now time.Time, event protocol.Event, credentials *Credentials) (err error) {
	index, _ := s.SearchIdentity(event.Identity)
	if s.Roster, err = s.Apply(event); err != nil {
		return err
	}
	s.updateHistory(now, event)
	s.updateRoomInfoExpiry(now)
	s.updateOccupancy(now, credentials)
	if event.Type == protocol.EventLeft || event.Type == protocol.EventReplaced {
		s.storeEnded(now, EndedSession{
			SecretHash:   s.sessions[index].SecretHash,
			Reason:       *protocol.Errorf(cmp.Or(event.Reason, protocol.CodeSessionReplaced), "session ended at event %d", event.Sequence),
			LastSequence: event.Sequence,
			ExpiresAt:    s.sessions[index].TokenExpiry,
			futureToken:  s.sessions[index].findFutureToken(now),
			clockLead:    s.sessions[index].getClockLead(),
		})
		s.sessions = slices.Concat(s.sessions[:index], s.sessions[index+1:])
	}
	switch {
	case event.Type == protocol.EventJoined || event.Type == protocol.EventReplaced:
		if credentials == nil {
			return fmt.Errorf("%s event %d has no credentials", event.Type, event.Sequence)
		}
		s.sessions = slices.Insert(slices.Clip(s.sessions), index, &Session{Credentials: *credentials, Identity: event.Identity})
	case event.Type == protocol.EventPresence:
		s.copySession(index).Quality.recordPresence(event.Presence, now)
	case event.Type == protocol.EventGrantsChanged:
		s.copySession(index).Grants = *event.Grants
	case event.Type != protocol.EventLeft && event.RequestID != 0:
		return s.storeOutcome(event.Identity, protocol.Outcome{RequestID: event.RequestID, Sequence: event.Sequence})
	}
	return nil
}

func (s *State) storeOutcome(identity string, outcome protocol.Outcome) error {
	index, found := s.SearchIdentity(identity)
	if !found {
		return fmt.Errorf("outcome of request %d is for absent identity %q", outcome.RequestID, identity)
	}
	session := s.copySession(index)
	session.Outcomes = appendBounded(session.Outcomes, outcome, protocol.MaxPendingRequests)
	return nil
}

// copySession replaces the session at index with a copy, which the caller may modify.
func (s *State) copySession(index int) *Session {
	s.sessions = slices.Clone(s.sessions)
	s.sessions[index] = new(*s.sessions[index])
	return s.sessions[index]
}

func (s *State) storeEnded(now time.Time, ended EndedSession) {
	if earliest := now.Add(minEndedRetention); ended.ExpiresAt.Before(earliest) {
		ended.ExpiresAt = earliest
	}
	s.ended = append(slices.Clip(s.ended), &ended)
	if len(s.ended) > maxEndedSessions {
		index := max(slices.IndexFunc(s.ended, func(other *EndedSession) bool { return other.LastSequence == 0 && other != &ended }), 0)
		s.ended = slices.Delete(s.ended, index, index+1)
	}
}
