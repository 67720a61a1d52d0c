package overload

import (
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
)

const (
	// packetAudioWeight makes a cost follow the packet rate, because a packet of video is that much larger than one of audio.
	packetAudioWeight = 7
	// protectedAudioCount audio streams of each subscriber play until the node has shed all video. A class with that many
	// open microphones is not the cause of an overload.
	protectedAudioCount = 12
	// The limits of the subscribers differ by up to limitSpread in either direction, so that equal streams are not all paused
	// or resumed at once.
	limitSpread = 0.25
	// limitHysteresis is the fraction by which the streams that play may exceed a subscriber's limit.
	limitHysteresis = 0.1
	// costHysteresis is the fraction by which a growing demand may exceed a budget before the limit falls.
	costHysteresis = 0.05
)

// Limit is what each subscriber of the node may receive. The zero value limits nothing.
type Limit struct {
	IsActive bool
	// Bitrate applies to all streams together, except that the loudest AudioCount audio streams always play.
	Bitrate    float64
	AudioCount int
}

// Directive is what a Controller tells the rooms.
type Directive struct {
	Limit
	Reduction
	// RefusesCopies asks publishers to send this node no copies of their audio, which it receives as a standby.
	RefusesCopies bool
	// NeedsDemand asks the rooms to measure RoomReport.Demand and RoomReport.Allocation.
	NeedsDemand bool
	// ReducedAt is the time of the last reduction for a lack of CPU time.
	ReducedAt time.Time
	// DropsExpiredPackets is true if the node lacks CPU time even without video.
	DropsExpiredPackets bool
	// PaddingShares are the multiples of its withheld bitrate that each subscriber gets as padding, in packets of the size of
	// audio and of video. The padding probes the node's link.
	PaddingShares Traffic
	// IsLossShared is true while the subscribers' feedback may describe the node's link instead of their own.
	IsLossShared bool
	// RevokesLimitsSince, unless it is zero, undoes the reductions of the subscribers' own limits from that time on.
	RevokesLimitsSince time.Time
	// SuspendsVideoRepairs withholds retransmissions of video and keyframes, which would add to the loss of a full link.
	SuspendsVideoRepairs bool
	// RationsRepairs limits each subscriber to its RepairRation, and withholds the hedged audio that a subscriber asks for.
	RationsRepairs bool
}

// GetSubscriberBitrate returns the limit of the subscriber with subscriberID, whose playing streams have playingBitrate.
func (l Limit) GetSubscriberBitrate(subscriberID uint64, playingBitrate float64) float64 {
	if !l.IsActive {
		return math.Inf(1)
	}
	bitrate := l.Bitrate * (1 + limitSpread*(2*spreadID(subscriberID)-1))
	// The additional bit covers the rounding of a sum in another order.
	return max(bitrate, min(playingBitrate+1, (1+limitHysteresis)*bitrate))
}

// spreadID maps consecutive ids evenly to the interval [0, 1).
func spreadID(id uint64) float64 {
	const goldenRatioMultiplier, mantissaBits = 0x9e3779b97f4a7c15, 53
	return float64(id*goldenRatioMultiplier>>(64-mantissaBits)) / (1 << mantissaBits)
}

// intersect returns the lower limit. One that has fewer than protectedAudioCount streams has no Bitrate.
func (l Limit) intersect(other Limit) Limit {
	switch {
	case !l.IsActive:
		return other
	case !other.IsActive:
		return l
	}
	return Limit{IsActive: true, Bitrate: min(l.Bitrate, other.Bitrate), AudioCount: min(l.AudioCount, other.AudioCount)}
}

// Traffic is a sum of bitrates over subscribers.
type Traffic struct{ Audio, Video float64 }

// Add returns the sum of t and other.
func (t Traffic) Add(other Traffic) Traffic {
	return Traffic{t.Audio + other.Audio, t.Video + other.Video}
}

// computeCost counts each bit of audio as audioWeight bits of video.
func (t Traffic) computeCost(audioWeight float64) float64 { return audioWeight*t.Audio + t.Video }

// Demand is what the subscribers of a room would receive from a node that is not overloaded.
type Demand struct {
	Traffic
	SubscriberCount, AudioStreamCount int
}

// Add returns the sum of d and other.
func (d Demand) Add(other Demand) Demand {
	return Demand{d.Traffic.Add(other.Traffic), d.SubscriberCount + other.SubscriberCount, d.AudioStreamCount + other.AudioStreamCount}
}

// predictTraffic assumes that the subscribers are equal, and that their streams are divisible.
func (d Demand) predictTraffic(limit Limit) Traffic {
	if !limit.IsActive {
		return d.Traffic
	}
	bitrate := limit.Bitrate * float64(d.SubscriberCount)
	protectedAudio := d.Audio * float64(limit.AudioCount*d.SubscriberCount) / float64(max(d.AudioStreamCount, 1))
	return Traffic{Audio: min(d.Audio, max(bitrate, protectedAudio)), Video: min(d.Video, max(bitrate-d.Audio, 0))}
}

// demands has one element for each room.
type demands []Demand

func (d demands) sumTraffic() (sum Traffic) {
	for _, demand := range d {
		sum = sum.Add(demand.Traffic)
	}
	return sum
}

func (d demands) predictCost(limit Limit, audioWeight float64) (cost float64) {
	for _, demand := range d {
		cost += demand.predictTraffic(limit).computeCost(audioWeight)
	}
	return cost
}

// predictProtectedCost returns the cost that remains when all video and all unprotected audio are shed.
func (d demands) predictProtectedCost(audioWeight float64) float64 {
	return d.predictCost(Limit{IsActive: true, AudioCount: protectedAudioCount}, audioWeight)
}

// findBitrate returns the highest Limit.Bitrate whose cost is at most maxCost. That is max-min fair: the subscribers
// who receive the most lose first.
func (d demands) findBitrate(maxCost, audioWeight float64) float64 {
	const bisectionCount = 12
	var low, high float64
	for _, demand := range d {
		high = max(high, demand.computeCost(1)/float64(max(demand.SubscriberCount, 1)))
	}
	for range bisectionCount {
		if middle := (low + high) / 2; d.predictCost(Limit{true, middle, protectedAudioCount}, audioWeight) <= maxCost {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// budget converts the cost that one resource can carry into a Limit. The zero value limits nothing.
type budget struct {
	cost  float64
	limit Limit
	// mayShedProtectedAudio is true once shedding everything else has proved insufficient.
	mayShedProtectedAudio bool
	// isReduced lasts from reduceCost until updateLimit.
	isReduced bool
}

// reduceCost lowers b to cost. It passes the cost of the protected audio only if mayShedAudio.
func (b *budget) reduceCost(cost float64, mayShedAudio bool) {
	b.mayShedProtectedAudio = b.mayShedProtectedAudio || mayShedAudio
	if b.cost, b.isReduced = cost, true; !b.limit.IsActive {
		b.limit = Limit{IsActive: true, AudioCount: protectedAudioCount}
	}
}

func (b *budget) isWithoutVideo() bool { return b.limit.IsActive && b.limit.Bitrate == 0 }

// updateLimit divides b.cost among rooms. If they all fit, the limit is not active.
func (b *budget) updateLimit(rooms demands, audioWeight float64) {
	switch {
	case !b.limit.IsActive:
	case b.cost >= rooms.predictCost(Limit{}, audioWeight):
		*b = budget{}
	case b.cost > rooms.predictProtectedCost(audioWeight) || !b.mayShedProtectedAudio:
		bitrate := rooms.findBitrate(b.cost, audioWeight)
		if !b.isReduced && bitrate < b.limit.Bitrate {
			bitrate = min(b.limit.Bitrate, rooms.findBitrate((1+costHysteresis)*b.cost, audioWeight))
		}
		b.limit, b.mayShedProtectedAudio = Limit{true, bitrate, protectedAudioCount}, false
	default:
		b.updateAudioCount(rooms, audioWeight)
	}
	b.isReduced = false
}

func (b *budget) updateAudioCount(rooms demands, audioWeight float64) {
	previousCount := b.limit.AudioCount
	for b.limit.AudioCount = protectedAudioCount; b.limit.AudioCount > layers.MinAudioCount; b.limit.AudioCount-- {
		maxCost := b.cost
		if b.limit.AudioCount > previousCount {
			maxCost /= 1 + limitHysteresis
		}
		if rooms.predictCost(Limit{IsActive: true, AudioCount: b.limit.AudioCount}, audioWeight) <= maxCost {
			break
		}
	}
	b.limit.Bitrate = 0
}
