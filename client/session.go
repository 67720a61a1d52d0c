package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/sdk/dialer"
	"github.com/wovenleaf/rsfu/protocol"
)

// ErrClosed is the reason of a session that Close ended.
var ErrClosed = errors.New("session was closed")

// Session is one participant's presence in a room. Its methods are safe for concurrent use.
type Session struct {
	config Config
	inbox  *mailbox.Mailbox[clientstate.Input]
	route  atomic.Pointer[route]
	joined chan struct{}
	// ended precedes done, which also waits for the media callbacks. Each holds mediaCallbackLock for reading.
	ended, done       chan struct{}
	mediaCallbackLock sync.RWMutex
	// stopReason is set by Leave, Close and the end of the session. It stops media and changes at once.
	stopReason atomic.Pointer[error]
	// isAbandoned tells that Join has given up, so the application does not wait for the leave.
	isAbandoned     atomic.Bool
	remoteTracks    remoteTracks
	messages        messageState
	silenceReporter silenceReporter

	mutex    sync.Mutex
	state    State
	roster   roster.Roster
	identity string
	grants   protocol.Grants
	tracks   map[string]*LocalTrack
	calls    map[*Call]bool
	// err is the last connection error until the session ends, and then the reason.
	err error
}

// Join enters the room that config.Token names. It returns once the join is saved, and retries until
// ctx ends. If the cluster refuses it, the error is a *protocol.Error.
//
// If ctx ends after a node has received the join, Join returns at once and leaves the room in the
// background, for up to 30 s. No callback runs meanwhile.
func Join(ctx context.Context, config Config) (*Session, error) {
	session, err := startSession(config)
	if err != nil {
		return nil, err
	}
	select {
	case <-session.joined:
		session.mutex.Lock()
		defer session.mutex.Unlock()
		for trackID := range session.tracks {
			session.markPublished(trackID)
		}
		return session, nil
	case <-session.ended:
		err = session.Err()
	case <-ctx.Done():
		session.mutex.Lock()
		err = errors.Join(ctx.Err(), session.err)
		session.mutex.Unlock()
		session.isAbandoned.Store(true)
		session.submitLeave(nil)
	}
	<-session.done
	session.releaseTracks(config.Tracks)
	return nil, fmt.Errorf("join: %w", err)
}

func startSession(config Config) (*Session, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.VideoCodecs = slices.Clone(config.VideoCodecs)
	if config.Dial == nil {
		config.Dial = dialer.New(&dialer.SystemNetwork{}).DialContext
	}
	certificate, err := transport.NewCertificate()
	if err != nil {
		return nil, err
	}
	session := &Session{
		config: config, state: StateConnecting, inbox: mailbox.New[clientstate.Input](),
		joined: make(chan struct{}), ended: make(chan struct{}), done: make(chan struct{}),
		tracks: map[string]*LocalTrack{}, calls: map[*Call]bool{},
	}
	session.route.Store(&route{})
	if config.VideoPreferences != nil {
		if err := session.SetVideoPreferences(*config.VideoPreferences); err != nil {
			return nil, err
		}
	}
	machineConfig := clientstate.Config{
		LayerCounts: map[string]int{}, Codecs: config.VideoCodecs, ReportsSpeakers: config.OnSpeakersChange != nil, ReportsQuality: config.OnQualityChange != nil,
		ReportsPacketTime: config.OnPacketTimeChange != nil,
		Join:              protocol.Join{Token: strings.TrimSpace(config.Token), AutoSubscribe: !config.ManualSubscribe},
		Secret:            rand.Text(), NoStandby: config.NoStandby, MovesTransport: !config.NoMovingTransport, Fingerprint: certificate.Fingerprint(), Random: securerand.New(),
	}
	for _, url := range config.URLs {
		machineConfig.URLs = append(machineConfig.URLs, strings.TrimSuffix(url, "/"))
	}
	for _, track := range config.Tracks {
		// addTrack exposes the session to a mute through another one.
		session.mutex.Lock()
		err := session.addTrack(track)
		description := track.describe()
		session.mutex.Unlock()
		if err != nil {
			session.releaseTracks(config.Tracks)
			return nil, err
		}
		machineConfig.Join.Tracks = append(machineConfig.Join.Tracks, description)
		machineConfig.LayerCounts[track.id] = track.config.LayerCount
	}
	go newDriver(session, certificate).run(clientstate.New(machineConfig))
	return session, nil
}

// Participants returns this session and every visible participant, sorted by identity. The result
// can be ahead of the events that OnEvent has received. Its slices and maps must not be modified.
func (s *Session) Participants() []protocol.Participant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.roster.Participants()
}

// Grants returns what the session may do: its token's grants, unless a moderator has replaced them. OnEvent reports
// a change as protocol.EventGrantsChanged. The result's slices must not be modified.
func (s *Session) Grants() protocol.Grants {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.grants
}

func (s *Session) recordGrants(event protocol.Event) {
	if event.Type != protocol.EventGrantsChanged || event.Grants == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if event.Identity == s.identity {
		s.grants = *event.Grants
	}
}

// State returns the current state.
func (s *Session) State() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// SendLimit returns the rate that the session's tracks together should not exceed, in bits per second
// with packet headers, or +Inf until the path shows congestion or the node announces its video limit. An encoder polls it.
func (s *Session) SendLimit() float64 {
	if active := s.route.Load().active; active != nil {
		return active.GetSendLimit()
	}
	return math.Inf(1)
}

// NotifyNetworkChange tells the session that the device may have a new address. Without it the session
// finds out by itself, half a second later. A false alarm does not interrupt the call.
func (s *Session) NotifyNetworkChange() {
	s.inbox.Put(clientstate.NetworkChanged{})
}

// Leave stops sending and receiving at once, and ends the session after its earlier changes. If ctx ends
// first, it returns that error, and the leave continues until Done is closed or Close is called. If no node
// confirms the leave within 30 s, it returns an error, and the session expires instead.
func (s *Session) Leave(ctx context.Context) error {
	s.submitLeave(nil)
	return s.waitForLeave(ctx)
}

func (s *Session) waitForLeave(ctx context.Context) error {
	if err := waitForClose(ctx, s.ended); err != nil {
		return err
	}
	if reason, isRefusal := errors.AsType[*protocol.Error](s.Err()); isRefusal && reason.Code == protocol.CodeSessionLeft {
		return nil
	}
	return s.Err()
}

// submitLeave takes a nil failure for an ordinary leave.
func (s *Session) submitLeave(failure *protocol.RecordingFailure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.submitRequestLocked(protocol.Request{Action: protocol.ActionLeave, Failure: failure})
	s.markStopped(protocol.Errorf(protocol.CodeSessionLeft, "Leave was called"))
}

func (s *Session) markStopped(reason error) {
	s.stopReason.CompareAndSwap(nil, &reason)
}

func (s *Session) isStopped() bool {
	return s.stopReason.Load() != nil
}

// runMediaCallback runs callback unless the session has stopped.
func (s *Session) runMediaCallback(callback func()) {
	s.mediaCallbackLock.RLock()
	defer s.mediaCallbackLock.RUnlock()
	if !s.isStopped() {
		callback()
	}
}

// closeDone closes s.done of a stopped session, now or when its last media callback returns.
func (s *Session) closeDone() {
	closeAndUnlock := func() {
		close(s.done)
		s.mediaCallbackLock.Unlock()
	}
	if s.mediaCallbackLock.TryLock() {
		closeAndUnlock()
		return
	}
	go func() {
		s.mediaCallbackLock.Lock()
		closeAndUnlock()
	}()
}

// Close stops sending and receiving at once, and drops the session's sockets without leaving. Others see
// it reconnecting until it expires.
func (s *Session) Close() {
	s.markStopped(ErrClosed)
	s.inbox.Put(clientstate.Abort{Err: ErrClosed})
}

// Done is closed when the session has ended and its last callback has returned. The SDK never
// rejoins by itself.
func (s *Session) Done() <-chan struct{} {
	return s.done
}

// Err returns nil while the session is live, and then why it ended: ErrClosed, or a *protocol.Error
// such as protocol.CodeSessionLeft or protocol.CodeSessionExpired.
func (s *Session) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != StateEnded {
		return nil
	}
	return s.err
}

func (s *Session) recordSocketError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != StateEnded {
		s.err = err
	}
}
