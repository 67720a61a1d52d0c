// Package participant simulates one user: the public SDK with synthetic media behind an emulated
// link, recorded into a history.
package participant

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

// Environment is what all participants of a process share.
type Environment struct {
	URLs []string
	// TLS is optional.
	TLS           *tls.Config
	Signer        *auth.Signer
	TokenLifetime time.Duration
	// NodeNames are the nodes' names by index.
	NodeNames []string
	FindGate  netem.GateFinder
	// FindRegion returns the index of the region behind a result of FindGate.
	FindRegion func(*netem.Gate) int
	Recorder   *history.Recorder
	// PacketCount counts the packets that the participants receive.
	PacketCount *atomic.Uint64
	// NewRandom returns an independent generator for each purpose.
	NewRandom func(purpose string) *rand.Rand
}

// Participant is one simulated user with at most one session. It is safe for concurrent use.
type Participant struct {
	Plan  scenario.Participant
	Meter Meter

	environment *Environment
	link        *netem.Link
	status      statusTracker
	// record is set before StageJoining, and session before StageJoined. session is nil again in StageEnded.
	record  *history.Client
	session atomic.Pointer[client.Session]
	// isSendingAudio is true while the source of its microphone runs.
	isSendingAudio atomic.Bool
	// packetTime is the last time.Duration of client.Config.OnPacketTimeChange.
	packetTime atomic.Int64
	// remoteTracksChanged wakes maintainSubscriptions.
	remoteTracksChanged chan struct{}
	assemblers          frameAssemblers

	// The SDK's callbacks never take mutex.
	mutex         sync.Mutex
	publications  map[protocol.TrackKind]*publication
	subscriptions *subscriptionSet
	pinnedTracks  map[string]protocol.VideoPreference
	// trackRandom seeds each new track and chooses the track changes.
	trackRandom *rand.Rand
}

// New returns a participant that has not joined yet.
func New(plan scenario.Participant, environment *Environment) *Participant {
	p := &Participant{
		Plan: plan, environment: environment,
		remoteTracksChanged: make(chan struct{}, 1), publications: map[protocol.TrackKind]*publication{},
	}
	p.link = netem.NewLink(newLinkProfile(plan), p.newRandom("link"), environment.FindGate)
	if addedRTTs := plan.Group.AddedRTTs; len(addedRTTs) > 0 {
		p.link.FindAddedRTT = func(gate *netem.Gate) time.Duration { return addedRTTs[environment.FindRegion(gate)] }
	}
	p.assemblers.byTrackID = map[string]*synthetic.FrameAssembler{}
	p.subscriptions = newSubscriptionSet(plan, p.newRandom("subscriptions"))
	p.trackRandom = p.newRandom("tracks")
	return p
}

func (p *Participant) newRandom(purpose string) *rand.Rand {
	return p.environment.NewRandom(purpose + "/" + p.Plan.Identity)
}

// Join returns once the participant is in its room and sending. Call it at most once.
func (p *Participant) Join(ctx context.Context) error {
	config, err := p.prepareJoin()
	if err != nil {
		return fmt.Errorf("join of %s: %w", p.Plan.Identity, err)
	}
	session, err := client.Join(ctx, config)
	p.record.RecordJoinReturn(err)
	if err != nil {
		p.releaseResources()
		return fmt.Errorf("join of %s: %w", p.Plan.Identity, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.Store(session)
	p.status.advance(StageJoined)
	for _, published := range p.publications {
		published.startUnlessMuted()
	}
	go func() {
		p.maintainSubscriptions(session.Done())
		p.releaseResources()
	}()
	return nil
}

func (p *Participant) prepareJoin() (client.Config, error) {
	token, err := p.signToken()
	if err != nil {
		return client.Config{}, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	network := p.Plan.Network
	p.record = p.environment.Recorder.AddClient(p.Plan.Room, history.ClientInfo{
		Identity: p.Plan.Identity, Group: p.Plan.Group.Name, Observer: p.Plan.IsObserver,
		Lossy: network.IsLossy() || p.Plan.IsRateLimited, LosslessWhenQuiet: !network.IsLossy() && p.Plan.IsRateLimited,
		RTT: p.Plan.GetMaxRTT() + network.Jitter, PinnedIdentity: p.Plan.PinnedIdentity, ExceedsNode: p.Plan.Group.ExceedsNode,
		Attributes: p.getChatSettings().GetTokenAttributes(),
	})
	if kbps := p.link.GetDownlinkKbps(); kbps > 0 {
		p.record.RecordDownlink(kbps)
	}
	firstURL := p.newRandom("first node").IntN(len(p.environment.URLs))
	config := client.Config{
		URLs:  slices.Concat(p.environment.URLs[firstURL:], p.environment.URLs[:firstURL]),
		Token: token, ManualSubscribe: !p.subscriptions.isAutomatic, NoStandby: !p.Plan.Group.Standby, Dial: p.link.Dial, TLS: p.environment.TLS,
		OnEvent: p.handleEvent, OnStateChange: p.handleStateChange, OnPausedChange: p.handlePausedChange, OnPacket: p.handlePacket, Trace: p.newTrace(),
		VideoPreferences: p.buildPreferences(nil),
	}
	if p.Plan.Group.Media.IsAdaptive {
		config.OnPacketTimeChange = func(packetTime time.Duration) { p.packetTime.Store(int64(packetTime)) }
	}
	for _, kind := range p.Plan.Kinds {
		if p.Plan.Group.PublishAt == nil {
			config.Tracks = append(config.Tracks, p.addPublication(kind).track)
		}
	}
	p.record.RecordJoinCall()
	p.status.advance(StageJoining)
	return config, nil
}

func (p *Participant) signToken() (string, error) {
	claims := auth.Claims{
		Room: p.Plan.Room, Identity: p.Plan.Identity, Grants: protocol.Grants{Publish: p.Plan.Kinds, Subscribe: true, Send: []string{protocol.AnyTopic}},
		ExpiresAt: time.Now().Add(p.environment.TokenLifetime), Region: p.Plan.Group.Region,
	}
	claims.Attributes, claims.Grants.Attributes = p.getChatSettings().GetTokenAttributes(), p.getChatSettings().GetAttributeGrants()
	claims.Grants.Groups = p.getChatSettings().GetGroupGrants(p.Plan.Identity)
	if index := p.Plan.Group.Node; index != scenario.AnyNode {
		claims.Node = p.environment.NodeNames[index]
	}
	return p.environment.Signer.Sign(claims)
}

// Leave ends the session. It does nothing unless the participant is in StageJoined.
func (p *Participant) Leave(ctx context.Context) error {
	var session *client.Session
	if !p.runIfJoined(func() {
		session = p.session.Load()
		p.status.advance(StageLeaving)
		p.record.RecordLeaveCall()
	}) {
		return nil
	}
	if err := session.Leave(ctx); err != nil {
		return fmt.Errorf("leave of %s: %w", p.Plan.Identity, err)
	}
	return nil
}

// RecordRoster records the participant's view of its room, if it is in StageJoined.
func (p *Participant) RecordRoster() {
	p.runIfJoined(func() { p.record.RecordRoster(p.session.Load().Participants()) })
}

// StopRecording tells the history to expect nothing more of the participant. Its session stays open.
func (p *Participant) StopRecording() {
	if stage := p.GetStatus().Stage; stage != StageNew && stage != StageEnded {
		p.record.RecordClose()
	}
}

// releaseResources follows the end of the session. A long run has many more ended participants than live ones.
func (p *Participant) releaseResources() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.advance(StageEnded)
	for _, published := range p.publications {
		published.stop()
	}
	p.publications, p.subscriptions = nil, nil
	p.session.Store(nil)
	p.link.Close()
	p.assemblers.mutex.Lock()
	defer p.assemblers.mutex.Unlock()
	clear(p.assemblers.byTrackID)
}

// runIfJoined runs action with the mutex held if the participant is in StageJoined.
func (p *Participant) runIfJoined(action func()) (hasRun bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.GetStatus().Stage != StageJoined {
		return false
	}
	action()
	return true
}
