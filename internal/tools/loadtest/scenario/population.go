package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// Participant is one simulated user.
type Participant struct {
	Group *Group
	Room  string
	// Identity is unique in the scenario.
	Identity string
	Network  Network
	// PinnedIdentity, unless it is empty, is the participant whose camera it shows large.
	PinnedIdentity string
	// Kinds are the kinds of track that it publishes.
	Kinds        []protocol.TrackKind
	IsAudioMuted bool
	// IsSilent marks a participant whose tracks stay muted.
	IsSilent bool
	// IsRateLimited marks a participant that some LimitBandwidth event selects, or whose node's link may be limited.
	IsRateLimited bool
	// IsStarved marks a participant of the group of some StarveClients event.
	IsStarved bool
	// RemoteVideoCount and RemoteTrackCount are the cameras, and the tracks of all kinds, that
	// the others in its room publish.
	RemoteVideoCount, RemoteTrackCount int
	// Offset delays its join from the group's start, and its leave from the group's end. It
	// includes the start of its wave.
	Offset time.Duration
	// ConcurrentShare is the largest fraction of its group's waves that is present at one time.
	ConcurrentShare float64
	// ChangesPerMinute is the group's rate, weighted by the room's Zipf rank.
	ChangesPerMinute float64
	// IsObserver marks a participant that only reads the roster.
	IsObserver bool
}

// NewObserver returns a participant of room with a perfect link, no tracks and no subscriptions.
func NewObserver(room string) Participant {
	return Participant{Group: &Group{Node: AnyNode}, Room: room, Identity: room + ".observer", IsObserver: true}
}

// ExpandParticipants returns the participants of every group, room by room.
func (s *Scenario) ExpandParticipants() (participants []Participant) {
	for index := range s.Groups {
		group := &s.Groups[index]
		random, nameRoom := s.NewRandom("group/"+group.Name), s.newRoomNamer(group)
		for waveIndex := range s.countWaves(group) {
			participants = append(participants, s.expandWave(group, waveIndex, random, nameRoom)...)
		}
	}
	for _, event := range s.Events {
		switch event.Action {
		case LimitBandwidth:
			for _, index := range event.SelectRateLimited(participants) {
				participants[index].IsRateLimited = true
			}
		case LimitNodeLink:
			for index := range participants {
				participants[index].IsRateLimited = true
			}
		case StarveClients:
			for index, p := range participants {
				participants[index].IsStarved = p.IsStarved || p.Group.Name == event.Group
			}
		}
	}
	return participants
}

// countWaves returns how often group starts.
func (s *Scenario) countWaves(group *Group) int {
	if group.RepeatEvery == 0 || group.StartAt == nil {
		return 1
	}
	return 1 + int((s.Duration-*group.StartAt-1)/group.RepeatEvery)
}

func (s *Scenario) computeConcurrentShare(group *Group) float64 {
	waveCount := s.countWaves(group)
	if waveCount == 1 || group.EndAt == nil {
		return 1
	}
	return min(math.Ceil(float64(*group.EndAt+group.JoinOver-*group.StartAt)/float64(group.RepeatEvery))/float64(waveCount), 1)
}

func (s *Scenario) countMaxParticipants(group *Group) int {
	return s.countWaves(group) * group.RoomCount * group.MaxSize
}

func (s *Scenario) expandWave(group *Group, waveIndex int, random *rand.Rand, nameRoom func() string) (participants []Participant) {
	totalWeight := 0.0
	for roomIndex := range group.RoomCount {
		room := nameRoom()
		weight := math.Pow(float64(roomIndex+1), -group.ChangeSkew)
		for index := range group.MinSize + random.IntN(group.MaxSize-group.MinSize+1) {
			totalWeight += weight
			participants = append(participants, Participant{
				Group: group, Room: s.RoomPrefix + room, Identity: fmt.Sprintf("%s.user-%d", room, index),
				ChangesPerMinute: group.ChangesPerMinute * weight, Offset: time.Duration(waveIndex) * group.RepeatEvery,
				ConcurrentShare: s.computeConcurrentShare(group), Network: group.getNetwork(index),
			})
			if last := len(participants) - 1; group.IsFirstPinned && index > 0 {
				participants[last].PinnedIdentity = participants[last-index].Identity
			}
		}
	}
	count := float64(len(participants))
	for index, joinRank := range random.Perm(len(participants)) {
		participants[index].Offset += time.Duration(float64(group.JoinOver) * float64(joinRank) / count)
		participants[index].ChangesPerMinute *= count / totalWeight
	}
	assignTracks(participants, group)
	countRemoteTracks(participants)
	return participants
}

// getNetwork returns the link of the participant at index in its room.
func (g *Group) getNetwork(index int) Network {
	if len(g.Networks) == 0 {
		return g.Network
	}
	return g.Networks[index%len(g.Networks)]
}

func assignTracks(participants []Participant, group *Group) {
	audioCount := 0
	for index := range participants {
		p := &participants[index]
		p.IsSilent = isSelected(index, group.Silent)
		if isSelected(index, group.Publish.Audio) {
			p.Kinds = append(p.Kinds, protocol.KindAudio)
			p.IsAudioMuted = isSelected(audioCount, group.MutedAudio)
			audioCount++
		}
		if isSelected(index, group.Publish.Video) {
			p.Kinds = append(p.Kinds, protocol.KindVideo)
		}
		if isSelected(index, group.Publish.Screen) {
			p.Kinds = append(p.Kinds, protocol.KindScreen)
		}
	}
}

func countRemoteTracks(participants []Participant) {
	videoCounts, trackCounts := map[string]int{}, map[string]int{}
	for _, p := range participants {
		videoCounts[p.Room] += p.countVideoTracks()
		trackCounts[p.Room] += len(p.Kinds)
	}
	for index, p := range participants {
		participants[index].RemoteVideoCount = videoCounts[p.Room] - p.countVideoTracks()
		participants[index].RemoteTrackCount = trackCounts[p.Room] - len(p.Kinds)
	}
}

func (p Participant) countVideoTracks() int {
	if slices.Contains(p.Kinds, protocol.KindVideo) {
		return 1
	}
	return 0
}

// isSelected spreads fraction evenly over consecutive indexes: of the first n, it selects
// n × fraction, rounded.
func isSelected(index int, fraction float64) bool {
	return math.Round(float64(index+1)*fraction) > math.Round(float64(index)*fraction)
}

// SelectRateLimited returns the indexes of the participants to which a LimitBandwidth event applies,
// spread evenly over the rooms. They are fixed in advance, because their links are lossy from the join.
func (e Event) SelectRateLimited(participants []Participant) []int {
	var candidates []int
	for index, p := range participants {
		if e.Group == "" || e.Group == p.Group.Name {
			candidates = append(candidates, index)
		}
	}
	selected := make([]int, e.CountSelected(len(candidates)))
	for rank := range selected {
		selected[rank] = candidates[rank*len(candidates)/len(selected)]
	}
	return selected
}

// CountSelected returns the event's fraction of candidateCount, rounded up.
func (e Event) CountSelected(candidateCount int) int {
	// Without the tolerance, 0.07 × 100 would round up to 8 in binary floating point.
	const tolerance = 1e-12
	return int(math.Ceil(e.Fraction * float64(candidateCount) * (1 - tolerance)))
}
