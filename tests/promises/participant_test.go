package promises_test

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// backendClockSkew is how far ahead the clock is that signs every third participant's tokens.
	backendClockSkew = 30 * time.Second
	// absenceDuration outlasts the expiry of an abandoned session.
	absenceDuration = 50 * time.Second
	maxTrackCount   = 3
)

// participant is one user, who has one session after another.
type participant struct {
	room     *room
	index    int
	identity string
	// isObserver marks the participant that joins after the quiet period, without tracks and subscriptions.
	isObserver bool
	link       *netem.Link
	// nodeGates block the signaling to each node, and mediaGates its media.
	nodeGates, mediaGates []*netem.Gate
	session               atomic.Pointer[client.Session]
	// nodeIndex is the sender of the last welcome, and standbyIndex the node that it named, or -1.
	nodeIndex, standbyIndex atomic.Int64
	// relayIndex is the node that has tunneled the last welcome, or -1.
	relayIndex atomic.Int64
	// copySocket, if set, also sends what the participant sends on its other sockets.
	copySocket atomic.Pointer[capturedSocket]
	// reloadRequests makes the workload join again at once.
	reloadRequests chan struct{}
	// lateHello is the fault, if any, that the next reload carries out.
	lateHello atomic.Pointer[injection]

	// faultLock is held during a fault of the participant's network.
	faultLock sync.Mutex
	faults    clientFaultLog

	// The other fields belong to the goroutine of the workload.
	random          generator
	token           string
	tokenID         int
	tokenAttributes protocol.Attributes
	// record is that of the last session.
	record  *sessionRecorder
	sources []*source
	// fastSource, if set, lasts as long as the session.
	fastSource *source
	lastCall   *client.Call
}

func newParticipant(room *room, index int) *participant {
	p := &participant{room: room, index: index, identity: fmt.Sprintf("user-%d", index), reloadRequests: make(chan struct{}, 1)}
	name := room.name + "/" + p.identity
	p.random = newGenerator(name)
	gatesByURL := map[string]*netem.Gate{}
	for _, url := range room.run.cluster.URLs() {
		gatesByURL[url] = appendGate(&p.nodeGates)
		appendGate(&p.mediaGates)
	}
	p.link = netem.NewLink(netem.Profile{RTT: p.getRTT(), Loss: p.getLossRate()}, newGenerator(name+"/link").Rand, func(_, address string) *netem.Gate {
		if gate := gatesByURL["ws://"+address]; gate != nil {
			return gate
		}
		if nodeIndex := room.run.nodeLogs.FindMediaNode(address); nodeIndex >= 0 {
			return p.mediaGates[nodeIndex]
		}
		return nil
	})
	room.run.t.Cleanup(p.link.Close)
	return p
}

// getRTT is above 0 for most participants, which makes offers cross.
func (p *participant) getRTT() time.Duration {
	return time.Duration(p.index%3) * 40 * time.Millisecond
}

func (p *participant) getLossRate() float64 {
	return float64(p.index%2) * *lossRate
}

func (p *participant) signToken() {
	claims := auth.Claims{Room: p.room.name, Identity: p.identity, Grants: auth.AllGrants(), IssuedAt: time.Now(), ExpiresAt: time.Now().Add(*duration + time.Hour)}
	if p.room.run.isFinalized.Load() {
		p.tokenAttributes, claims.Record = chatSettings.GetTokenAttributes(), *recorderProcessCount > 0
	}
	claims.Attributes, claims.Grants.Attributes = p.tokenAttributes, chatSettings.GetAttributeGrants()
	claims.Grants.Groups = getChatSettings().GetGroupGrants(p.identity)
	if *regionCount > 0 {
		claims.Region = layout.FormatRegion(int(crc32.ChecksumIEEE([]byte(p.room.name))) % *regionCount)
	}
	if p.index%3 == 2 {
		claims.IssuedAt = claims.IssuedAt.Add(backendClockSkew)
	}
	token, err := p.room.run.cluster.Key.Sign(claims)
	assert.NoError(p.room.run.t, err)
	p.token = token
	p.tokenID++
}

// joinRoom closes the current session without leaving, as a page reload does, and starts another.
func (p *participant) joinRoom(calls context.Context, needsNewToken bool) {
	run := p.room.run
	p.closeSession()
	if needsNewToken {
		p.signToken()
	}
	info := history.ClientInfo{Identity: p.identity, TokenID: p.tokenID, RTT: p.getRTT(), Lossy: p.getLossRate() > 0, Observer: p.isObserver, Attributes: p.tokenAttributes}
	r := &sessionRecorder{Client: run.recorder.AddClient(p.room.name, info), run: run, participant: p}
	p.record = r
	p.faults.setSession(r.Client)
	setStandby := func(url string) { p.standbyIndex.Store(int64(slices.Index(run.cluster.URLs(), url))) }
	config := r.newConfig(func(welcome protocol.Welcome) {
		p.nodeIndex.Store(int64(slices.Index(run.cluster.URLs(), welcome.Node.URL)))
		p.relayIndex.Store(int64(slices.Index(run.cluster.URLs(), welcome.RelayURL)))
		setStandby(cmp.Or(welcome.Link, &protocol.Link{}).URL)
	}, setStandby)
	config.Token, config.Dial, config.NoStandby, config.ManualSubscribe = p.token, p.dialNode, p.index%4 == 3, p.index%6 == 5 || p.isObserver
	for _, index := range p.random.Perm(*nodeCount) {
		config.URLs = append(config.URLs, run.cluster.Nodes[index].URL)
	}
	if !p.isObserver {
		config.Tracks = []*client.LocalTrack{p.addSource(protocol.KindAudio)}
	}
	if p.index == 0 && *hasFastCamera {
		kind := protocol.KindVideo
		if *hasTwoWinners {
			kind = protocol.KindScreenAudio // A node pauses the video of a client that sends it no feedback.
		}
		p.fastSource = startSource(r, kind, fastPacketInterval)
		config.Tracks = append(config.Tracks, p.fastSource.LocalTrack)
	}
	r.RecordJoinCall()
	session, err := client.Join(calls, config)
	r.session.Store(session)
	r.RecordJoinReturn(err)
	p.session.Store(session)
}

func (p *participant) closeSession() {
	if session := p.session.Swap(nil); session != nil && session.Err() == nil {
		p.record.RecordClose()
		session.Close()
	}
	if p.fastSource != nil {
		p.fastSource.stopWriting()
		p.fastSource = nil
	}
	for len(p.sources) > 0 {
		p.removeLastSource()
	}
}

func (p *participant) recordFinalRoster() {
	if session := p.session.Load(); session != nil && session.Err() == nil {
		p.record.RecordRoster(session.Participants())
	}
}

func (p *participant) addSource(kind protocol.TrackKind) *client.LocalTrack {
	added := startSource(p.record, kind, packetInterval)
	p.sources = append(p.sources, added)
	return added.LocalTrack
}

func (p *participant) removeLastSource() {
	last := len(p.sources) - 1
	p.sources[last].stopWriting()
	p.sources = p.sources[:last]
}

// runWorkload does not wait for outcomes, so changes also queue up during an outage. Every fifth
// participant is four times as busy as the others.
func (p *participant) runWorkload(active, calls context.Context) {
	maxDelaySeconds := 4 * *changeDelayFactor
	if p.index%5 == 1 {
		maxDelaySeconds /= 4
	}
	for {
		isReloadRequested := false
		select {
		case <-time.After(p.random.drawDuration(0, maxDelaySeconds)):
		case <-p.reloadRequests:
			isReloadRequested = true
		case <-active.Done():
		}
		if active.Err() != nil {
			break
		}
		session, choice := p.session.Load(), p.random.IntN(100)
		switch {
		case isReloadRequested && p.faultLock.TryLock():
			p.closeSession()
			p.faultLock.Unlock()
			p.joinAfterReload(calls)
		case session == nil || session.Err() != nil:
			p.joinRoom(calls, choice < 50)
		case p.index == 0 || choice >= 5:
			p.changeTracks(session)
		case choice >= 3:
			p.record.RecordLeaveCall()
			_ = session.Leave(calls) // The history has the outcome.
		case p.faultLock.TryLock():
			p.closeSession()
			p.faultLock.Unlock()
			if choice == 0 {
				sleepFor(active, absenceDuration)
			}
			p.joinRoom(calls, true)
		}
	}
	if p.lastCall != nil {
		_, _ = p.lastCall.Wait(calls)
	}
}

func (p *participant) changeTracks(session *client.Session) {
	if *usesSimulcast {
		preference := protocol.VideoPreference{MaxHeight: drawElement(p.random, []uint16{0, 16})}
		_ = session.SetVideoPreferences(protocol.Preferences{Default: preference}) // The session may have ended.
	}
	switch choice := p.random.IntN(10); {
	case choice < 4:
		p.lastCall = drawElement(p.random, p.sources).setMuted(session, choice == 0)
	case choice < 7:
		// A class publishes at the same instants, so that its offers cross those of the server.
		time.Sleep(time.Second - p.room.run.readClock()%time.Second + p.random.drawDuration(0, 0.1))
		if len(p.sources) == maxTrackCount || len(p.sources) > 1 && choice > 4 {
			p.lastCall = session.Unpublish(p.sources[len(p.sources)-1].ID())
			p.removeLastSource()
		} else {
			p.lastCall = session.Publish(p.addSource(drawElement(p.random, auth.AllGrants().Publish)))
		}
	default:
		if other := drawElement(p.random, session.Participants()); other.Identity != p.identity && len(other.Tracks) > 0 {
			p.lastCall = session.SetSubscribed(drawElement(p.random, other.Tracks).ID, choice > 7)
		}
	}
}
