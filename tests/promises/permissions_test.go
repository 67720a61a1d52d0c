package promises_test

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// transitDuration is the time within which a packet may meet a later change at the node.
const transitDuration = time.Second

// permissionLog tells from a room's events and confirmed commands who may receive which packet. It follows docs/groups.md and
// docs/protocol.md, and uses no model of the nodes or the checker.
type permissionLog struct {
	mutex         sync.Mutex
	events        map[uint64]observedEvent
	confirmations []confirmation
	// sequences caches the sorted keys of events, and timelines the results of buildTimeline.
	sequences []uint64
	timelines map[delivery][]prohibition
}

type observedEvent struct {
	protocol.Event
	firstSeen time.Duration
}

// confirmation is a restricting command that got the status 200.
type confirmation struct {
	history.Command
	end time.Duration
}

// hiddenReceiver is the receiver of a delivery to a recorder, which receives every group.
const hiddenReceiver = "(hidden)"

type delivery struct{ trackID, publisher, receiver string }

// prohibition holds from sequence until the next one. An empty reason permits the delivery.
type prohibition struct {
	sequence uint64
	reason   string
}

func newPermissionLog() *permissionLog {
	return &permissionLog{events: map[uint64]observedEvent{}, timelines: map[delivery][]prohibition{}}
}

func (l *permissionLog) addEvent(event protocol.Event, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known, found := l.events[event.Sequence]; !found {
		l.events[event.Sequence] = observedEvent{event, now}
	} else if known.Type == protocol.EventSkipped {
		l.events[event.Sequence] = observedEvent{event, known.firstSeen}
	}
}

func (l *permissionLog) addCommand(command history.Command, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isRetry := slices.ContainsFunc(l.confirmations, func(c confirmation) bool { return c.Key == command.Key })
	if !isRetry && command.Status == http.StatusOK && command.Sequence != 0 && command.Kind != history.Unban && command.Kind != history.RestoreGrant {
		l.confirmations = append(l.confirmations, confirmation{command, now})
	}
}

// findProhibition returns an empty string if any state that can apply to a packet that was sent at sent permits it. Those begin
// at the last command that was confirmed before, and end before the first command that started transitDuration later.
func (l *permissionLog) findProhibition(d delivery, sent time.Duration) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first, last := uint64(0), uint64(math.MaxUint64)
	for _, c := range l.confirmations {
		if c.end < sent {
			first = max(first, c.Sequence)
		} else if event := l.events[c.Sequence]; c.Start > sent+transitDuration && event.Type == protocol.EventGroups && event.Identity == "" && event.firstSeen > c.Start {
			last = min(last, c.Sequence-1)
		}
	}
	if l.timelines[d] == nil {
		l.timelines[d] = l.buildTimeline(d)
	}
	timeline := l.timelines[d]
	timeline = timeline[sort.Search(len(timeline), func(index int) bool { return timeline[index].sequence > first })-1:]
	for _, state := range timeline {
		if state.reason == "" && state.sequence <= last {
			return ""
		}
	}
	return fmt.Sprintf("%s since sequence %d, and the states from %d to %d apply", timeline[0].reason, timeline[0].sequence, first, last)
}

func (l *permissionLog) buildTimeline(d delivery) []prohibition {
	timeline, state := []prohibition{{}}, deliveryState{delivery: d, groups: map[string]string{}, isSubscribed: true}
	if len(l.sequences) != len(l.events) {
		l.sequences = slices.Sorted(maps.Keys(l.events))
	}
	for _, sequence := range l.sequences {
		state.applyEvent(l.events[sequence].Event)
		if reason := state.getProhibition(); reason != timeline[len(timeline)-1].reason {
			timeline = append(timeline, prohibition{sequence, reason})
		}
	}
	return timeline
}

// deliveryState permits a delivery until an event forbids it, so it needs no initial roster.
type deliveryState struct {
	delivery
	groups map[string]string
	// kind is empty until an event has published the track.
	kind                                               protocol.TrackKind
	isMuted, isUnpublished, isSubscribed, hasNoSession bool
}

func (s *deliveryState) applyEvent(event protocol.Event) {
	for _, change := range event.GroupChanges {
		s.groups[change.Identity] = change.Group
	}
	if event.Identity == s.publisher {
		s.applyPublisherEvent(event)
	}
	if event.Identity != s.receiver {
		return
	}
	switch {
	case event.Participant != nil:
		s.hasNoSession, s.isSubscribed = false, event.Participant.AutoSubscribe
	case event.Type == protocol.EventLeft:
		s.hasNoSession = true
	case event.Type == protocol.EventGrantsChanged:
		s.isSubscribed = true
	case event.TrackID == s.trackID:
		s.isSubscribed = event.Type == protocol.EventSubscribed
	}
}

func (s *deliveryState) applyPublisherEvent(event protocol.Event) {
	var published []protocol.Track
	switch {
	case event.Participant != nil:
		s.isUnpublished, published = true, event.Participant.Tracks
	case event.Track != nil:
		published = []protocol.Track{*event.Track}
	case event.Type == protocol.EventLeft:
		s.isUnpublished = true
	case event.Type == protocol.EventModeratorMuted:
		s.isMuted = s.isMuted || slices.Contains(event.Kinds, s.kind)
	case event.Type == protocol.EventGrantsChanged:
		s.isUnpublished = s.isUnpublished || s.kind != "" && !slices.Contains(event.Grants.Publish, s.kind)
	case event.TrackID == s.trackID:
		s.isMuted, s.isUnpublished = event.Type == protocol.EventMuted, event.Type == protocol.EventUnpublished
	}
	for _, track := range published {
		if track.ID == s.trackID {
			s.kind, s.isMuted, s.isUnpublished = track.Kind, track.Muted, false
		}
	}
}

func (s *deliveryState) getProhibition() string {
	getGroup := func(identity string) string {
		if group := s.groups[identity]; group != "" {
			return group
		}
		return "main"
	}
	publisherGroup, receiverGroup := getGroup(s.publisher), getGroup(s.receiver)
	switch {
	case s.hasNoSession:
		return "the receiver has no session"
	case s.isUnpublished:
		return "the track is not published"
	case s.isMuted:
		return "the track is muted"
	case !s.isSubscribed:
		return "the receiver is not subscribed"
	case s.receiver != hiddenReceiver && publisherGroup != receiverGroup && publisherGroup != "*" && (publisherGroup != "main" || receiverGroup != "*"):
		return fmt.Sprintf("the publisher is in %s and the receiver in %s", publisherGroup, receiverGroup)
	}
	return ""
}
