package worker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxCount limits the number of workers.
	maxCount = 256
	// maxClients allows each client 8 of a process's 20,000 descriptors: it holds 4 with a standby, and
	// more during a move.
	maxClients = 2500
	// targetPacketRate is the load, in packets per second, for which one more worker is started.
	targetPacketRate = 20_000
	// idlePacketRate stands for the heartbeats, consent checks and reports of one client.
	idlePacketRate = 20
	// A worker has few cores, because the cost of the Go scheduler per packet grows with their number.
	minCoreCount, maxCoreCount = 2, 4
)

// share is a set of rooms with their expected load.
type share struct {
	rooms            []string
	participantCount int
	// clientCount and packetRate are those at one time.
	clientCount, packetRate float64
	// starvedGroup, unless it is empty, has all the rooms. Its workers run no others.
	starvedGroup string
}

func (s *share) add(other share) {
	s.rooms, s.starvedGroup = append(s.rooms, other.rooms...), other.starvedGroup
	s.participantCount += other.participantCount
	s.clientCount += other.clientCount
	s.packetRate += other.packetRate
}

// assignRooms returns each worker's share. With an options.Count of 0, the number follows from the load
// and from coreCount. Each starved group adds workers of its own. No share is empty.
func assignRooms(participants []scenario.Participant, options Options, coreCount int) ([]share, error) {
	rooms := estimateRoomLoads(participants)
	slices.SortStableFunc(rooms, func(a, b share) int { return cmp.Compare(b.packetRate, a.packetRate) })
	rooms, err := options.Shard.selectRooms(rooms)
	if err != nil {
		return nil, err
	}
	roomsByStarvedGroup := map[string][]share{}
	for _, room := range rooms {
		roomsByStarvedGroup[room.starvedGroup] = append(roomsByStarvedGroup[room.starvedGroup], room)
	}
	var shares []share
	for _, groupName := range slices.Sorted(maps.Keys(roomsByStarvedGroup)) {
		workerCount := options.Count
		if groupName != "" {
			workerCount = 0
		}
		added, err := divideRooms(roomsByStarvedGroup[groupName], workerCount, coreCount)
		if err != nil {
			return nil, err
		}
		shares = append(shares, added...)
	}
	if len(shares) > maxCount {
		return nil, fmt.Errorf("the load and the starved groups need %d workers, the limit is %d", len(shares), maxCount)
	}
	return shares, nil
}

// divideRooms takes rooms in descending order of their packet rates, and a workerCount that may be 0 as in Options.
func divideRooms(rooms []share, workerCount, coreCount int) ([]share, error) {
	var total share
	for _, room := range rooms {
		total.add(room)
	}
	// The margin of one room guarantees that each room finds a worker with space for it.
	minCount := int(math.Ceil(total.clientCount / (maxClients - protocol.MaxParticipants)))
	workerCount = cmp.Or(workerCount, max(minCount, min(int(math.Ceil(total.packetRate/targetPacketRate)), coreCount/minCoreCount, maxCount)))
	if workerCount < minCount || workerCount > maxCount {
		return nil, fmt.Errorf("worker count is %d, expected %d to %d for %.0f clients", workerCount, minCount, maxCount, total.clientCount)
	}
	shares := make([]share, min(workerCount, len(rooms)))
	for _, room := range rooms {
		findLeastLoaded(shares, room).add(room)
	}
	return shares, nil
}

// findLeastLoaded considers the shares that have space for room.
func findLeastLoaded(shares []share, room share) (best *share) {
	for index := range shares {
		candidate := &shares[index]
		if candidate.clientCount+room.clientCount <= maxClients && (best == nil || candidate.packetRate < best.packetRate) {
			best = candidate
		}
	}
	return best
}

// estimateRoomLoads returns one share per room. participants is ordered by room.
func estimateRoomLoads(participants []scenario.Participant) (rooms []share) {
	sizes := map[string]int{}
	for _, p := range participants {
		sizes[p.Room]++
	}
	for index, p := range participants {
		if index == 0 || p.Room != participants[index-1].Room {
			rooms = append(rooms, share{rooms: []string{p.Room}})
		}
		load := share{participantCount: 1, clientCount: p.ConcurrentShare, packetRate: p.ConcurrentShare * estimatePacketRate(p, sizes[p.Room])}
		if p.IsStarved {
			load.starvedGroup = p.Group.Name
		}
		rooms[len(rooms)-1].add(load)
	}
	return rooms
}

// estimatePacketRate counts the packets that p sends, and their copies that the others receive.
func estimatePacketRate(p scenario.Participant, roomSize int) float64 {
	total := float64(idlePacketRate)
	for _, kind := range p.Kinds {
		if p.IsSilent || kind == protocol.KindAudio && p.IsAudioMuted {
			continue
		}
		subscriberCount := float64(roomSize - 1)
		if limit := p.Group.VideoSubscriptions; kind == protocol.KindVideo && limit != scenario.Unlimited && limit < p.RemoteVideoCount {
			subscriberCount *= float64(limit) / float64(p.RemoteVideoCount)
		}
		rate := p.Group.Media.GetRate(kind)
		packetsPerFrame := synthetic.CountPackets(int(rate.Kbps * 1000 / 8 / rate.FramesPerSecond))
		total += (1 + subscriberCount) * rate.FramesPerSecond * float64(packetsPerFrame)
	}
	return total
}
