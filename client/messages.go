package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	errNotFinalized = protocol.Errorf(protocol.CodeNotFinalized, "the cluster takes messages, attributes and groups only after `rsfu upgrade finalize`")
	errLossyRate    = protocol.Errorf(protocol.CodeRateLimited, "lossy messages exceed %d cost units a second", protocol.LossyRate)
)

// HistoryQuery selects messages for ReadHistory.
type HistoryQuery struct {
	// Topic, if set, selects one topic.
	Topic string
	// After omits the messages up to that sequence.
	After uint64
	// IncludesLive adds the messages since the session's join, which OnMessage receives too.
	IncludesLive bool
}

// messageState is what a Session checks before it sends a message. It is safe for concurrent use.
type messageState struct {
	mutex     sync.Mutex
	isEnabled bool
	identity  string
	grants    protocol.Grants
	// joinSequence is the last event that OnEvent does not receive.
	joinSequence uint64
	lossyLimiter *rate.Limiter
}

// Send sends a durable message. Once the Call succeeds, every session of its audience that is in the room at its
// sequence receives it exactly once, this one included, and later ones find it with ReadHistory. While the session is
// reconnecting, the message waits.
func (s *Session) Send(content protocol.MessageContent) *Call {
	if err := s.messages.checkContent(content, protocol.MaxContentBytes); err != nil {
		return newFailedCall(err)
	}
	content.To = slices.Clone(content.To)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.submitRequestLocked(protocol.Request{Action: protocol.ActionSend, Message: new(s.pinAudience(content))})
}

// SendLossy sends a message that is not stored, acknowledged or repeated, such as the position of a cursor. It is lost
// while the sender or a receiver is reconnecting or congested. The error tells only of what the SDK itself can refuse.
func (s *Session) SendLossy(content protocol.MessageContent) error {
	if reason := s.stopReason.Load(); reason != nil {
		return fmt.Errorf("session has ended: %w", *reason)
	}
	if err := s.messages.admitLossy(content); err != nil {
		return err
	}
	content.To = slices.Clone(content.To)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inbox.Put(clientstate.SendLossy{Message: s.pinAudience(content)})
	return nil
}

// ReadHistory yields the retained messages from before the session's join that its identity may read, oldest first.
// With those of OnMessage, that is each message once. It continues across reconnects, and ends after an error.
func (s *Session) ReadHistory(ctx context.Context, selection HistoryQuery) iter.Seq2[protocol.Message, error] {
	return func(yield func(protocol.Message, error) bool) {
		query, err := s.messages.buildQuery(selection)
		for hasNext := true; hasNext && err == nil; {
			var page protocol.HistoryPage
			page, err = s.readHistoryPage(ctx, query)
			for _, message := range page.Messages {
				if !yield(*message, nil) {
					return
				}
			}
			query.After, hasNext = page.Next, page.Next != 0
		}
		if err != nil {
			yield(protocol.Message{}, err)
		}
	}
}

func (s *Session) readHistoryPage(ctx context.Context, query protocol.HistoryQuery) (protocol.HistoryPage, error) {
	pages := make(chan protocol.HistoryPage, 1)
	s.inbox.Put(clientstate.ReadHistory{Query: query, Tag: pages})
	select {
	case page := <-pages:
		if page.Error != nil {
			return protocol.HistoryPage{}, page.Error
		}
		return page, nil
	case <-s.ended:
		return protocol.HistoryPage{}, fmt.Errorf("session has ended: %w", s.Err())
	case <-ctx.Done():
		return protocol.HistoryPage{}, ctx.Err()
	}
}

func (m *messageState) checkContent(content protocol.MessageContent, maxBytes int) error {
	if err := content.Validate(maxBytes); err != nil {
		return err
	}
	return m.checkEnabled()
}

func (m *messageState) checkEnabled() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isEnabled {
		return errNotFinalized
	}
	return nil
}

// admitLossy makes the checks of the owner, which would drop the message without a reply.
func (m *messageState) admitLossy(content protocol.MessageContent) error {
	if err := m.checkContent(content, protocol.MaxLossyContentBytes); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.grants.CanSend(content.Topic) {
		return protocol.Errorf(protocol.CodePermissionDenied, "grants do not allow sending on topic %s", content.Topic)
	}
	if m.lossyLimiter == nil {
		m.lossyLimiter = rate.NewLimiter(protocol.LossyRate, protocol.LossyRate)
	}
	if !m.lossyLimiter.AllowN(time.Now(), content.GetCost()) {
		return errLossyRate
	}
	return nil
}

func (m *messageState) buildQuery(selection HistoryQuery) (protocol.HistoryQuery, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	query := protocol.HistoryQuery{Topic: selection.Topic, After: selection.After}
	if !selection.IncludesLive {
		query.Before = m.joinSequence + 1
	}
	if err := query.Validate(); err != nil {
		return query, protocol.Errorf(protocol.CodeInvalidMessage, "%v", err)
	}
	if !m.isEnabled {
		return query, errNotFinalized
	}
	return query, nil
}

// recordEffect must precede the callbacks of effect, which may send.
func (m *messageState) recordEffect(effect clientstate.Effect) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch effect := effect.(type) {
	case clientstate.MessagesEnabled:
		m.isEnabled = true
	case clientstate.Attached:
		// The replay of a resume has every later change of the grants.
		if m.identity == "" {
			m.identity, m.grants, m.joinSequence = effect.Welcome.Identity, effect.Welcome.Grants, effect.Welcome.Sequence
		}
	case clientstate.Applied:
		if event := effect.Event; event.Type == protocol.EventGrantsChanged && event.Identity == m.identity {
			m.grants = *event.Grants
		}
	}
}

// deliverMessages passes what effect has of messages to the application.
func (s *Session) deliverMessages(effect clientstate.Effect) {
	switch effect := effect.(type) {
	case clientstate.Applied:
		if event := effect.Event; event.Type == protocol.EventMessage && event.Message != nil {
			callIfSet(s.config.OnMessage, *event.Message)
		}
	case clientstate.LossyReceived:
		if !s.isStopped() {
			callIfSet(s.config.OnLossyMessage, effect.Message)
		}
	case clientstate.HistoryRead:
		effect.Tag.(chan protocol.HistoryPage) <- effect.Page
	}
}
