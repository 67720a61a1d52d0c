package main

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	groupSize          = 4
	audioInterval      = 20 * time.Millisecond
	assignmentInterval = time.Second
)

// groupListener measures how long after an assignment each new member of its group is heard. It is safe for concurrent use.
type groupListener struct {
	identity    string
	firstPacket *latencies

	mutex sync.Mutex
	// awaited has the time of the assignment by the identity that it has added.
	awaited map[string]time.Time
}

func (l *groupListener) recordPacket(packet client.Packet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if assignedAt, isAwaited := l.awaited[packet.Identity]; isAwaited {
		l.firstPacket.addSample(time.Since(assignedAt))
		delete(l.awaited, packet.Identity)
	}
}

// awaitMembers returns the number of members of the previous assignment that were never heard.
func (l *groupListener) awaitMembers(previous, next protocol.Groups) (missedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	missedCount, l.awaited = len(l.awaited), map[string]time.Time{}
	for identity := range next {
		if next.Reaches(identity, l.identity) && !previous.Reaches(identity, l.identity) {
			l.awaited[identity] = time.Now()
		}
	}
	return missedCount
}

// measureGroups keeps dividing a class in which everyone speaks into new random groups.
func (b *benchmark) measureGroups(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	api, err := b.newAdminClient()
	if err != nil {
		return err
	}
	var confirmations, firstPackets latencies
	var previous protocol.Groups
	room, listeners, missedCount := rand.Text(), make([]*groupListener, b.Participants), 0
	for index := range listeners {
		listeners[index] = &groupListener{identity: "student-0-" + rand.Text(), firstPacket: &firstPackets}
	}
	assignGroups := func() error {
		next := protocol.Groups{}
		for position, index := range mathrand.Perm(len(listeners)) {
			next[listeners[index].identity] = fmt.Sprint("group-", position/groupSize)
		}
		for _, listener := range listeners {
			missedCount += listener.awaitMembers(previous, next)
		}
		previous = next
		_, err := admin.SendCall[any](ctx, api, admin.Call{Method: http.MethodPut, Path: []string{"rooms", room, "groups"}, Body: next.ListMembers()})
		return err
	}
	if err := assignGroups(); err != nil {
		return err
	}
	for _, listener := range listeners {
		session, err := b.joinWithAudio(ctx, room, listener)
		if err != nil {
			return err
		}
		defer session.Leave(ctx) //nolint:errcheck // The measurement is over.
	}
	for end := time.Now().Add(assignmentInterval + b.Duration); time.Now().Before(end); {
		time.Sleep(assignmentInterval + mathrand.N(audioInterval))
		startedAt := time.Now()
		if err := assignGroups(); err != nil {
			return err
		}
		confirmations.addSample(time.Since(startedAt))
	}
	fmt.Fprintf(b.output, "groups of %d: confirmed %s\n  a new member is heard %s; %d not within %s\n",
		groupSize, confirmations.takeSummary(), firstPackets.takeSummary(), missedCount, assignmentInterval)
	return nil
}

// joinWithAudio returns a session that sends audio until ctx ends.
func (b *benchmark) joinWithAudio(ctx context.Context, room string, listener *groupListener) (*client.Session, error) {
	token, err := b.cluster.Key.Sign(auth.Claims{Room: room, Identity: listener.identity, Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(time.Hour)})
	if err != nil {
		return nil, err
	}
	microphone := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	go func() {
		for timestamp := uint32(0); ctx.Err() == nil; timestamp += 960 {
			_ = microphone.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: timestamp}, Payload: make([]byte, 80)}) // It fails until the join.
			time.Sleep(audioInterval)
		}
	}()
	return client.Join(ctx, client.Config{URLs: b.cluster.URLs(), Token: token, Tracks: []*client.LocalTrack{microphone}, OnPacket: listener.recordPacket})
}
