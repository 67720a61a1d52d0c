package overload

import (
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
)

const (
	// minLateShare is the share of the node's output from which late rooms show a lack of CPU time.
	minLateShare = 0.25
	// A reduction leaves cpuReductionFactor of the work that the node completed, so that it catches up. It assumes a service
	// ratio of at least minServiceRatio, because a stall within a backlog lowers that.
	cpuReductionFactor = 0.75
	// mildReductionFactor applies below urgentDelay.
	mildReductionFactor = 0.9
	minServiceRatio     = 0.6
	// minAudioSheddingDelay is the delay that harms a conversation more than the loss of its quietest microphones.
	minAudioSheddingDelay = 200 * time.Millisecond
	// A limit starts once the backlog has lasted backlogTrialTime, which outlasts a host's slow moment and shows the effect of the
	// reduction of the cameras. A backlog of maxTrialDelay cannot wait for that.
	backlogTrialTime = 700 * time.Millisecond
	maxTrialDelay    = 200 * time.Millisecond
	// The budget starts to grow firstHoldTime after a reduction, or repeatedHoldTime if another overload has ended within
	// recurrenceWindow before it.
	firstHoldTime    = 500 * time.Millisecond
	repeatedHoldTime = 2500 * time.Millisecond
	recurrenceWindow = 20 * time.Second
	// The budget grows by up to maxGrowthRate per second. That rate falls almost quadratically with the spare share, and is 0 at
	// minSpareShare. The growth therefore ends before the node falls behind.
	maxGrowthRate     = 2
	linearGrowthShare = 0.2
	minSpareShare     = 0.2
	// spareShareWeight smooths the spare share, whose noise would otherwise add up to growth.
	spareShareWeight = 0.3
	// minDemandShare bounds the time in which the budget grows back.
	minDemandShare = 0.05
)

// cpuGovernor keeps the work of a node within its CPU time.
type cpuGovernor struct {
	budget
	// The budget last grew at grownAt, and may grow again at growsAt.
	reducedAt, grownAt, growsAt time.Time
	spareShare                  float64
	// backlogSince is zero unless the last sample had a backlog.
	backlogSince time.Time
}

// cpuSample describes the time since the previous sample.
type cpuSample struct {
	elapsed    time.Duration
	spareShare float64
	// The other fields are sums over the rooms, weighted by their output. backlogDelay and serviceRatio are means.
	lateShare, backlogShare, serviceRatio float64
	backlogDelay                          time.Duration
}

func (g *cpuGovernor) update(now time.Time, sample cpuSample, rooms demands, allocation Traffic) {
	g.spareShare += spareShareWeight * (sample.spareShare - g.spareShare)
	if sample.backlogShare < minLateShare {
		g.backlogSince = time.Time{}
	} else if g.backlogSince.IsZero() {
		g.backlogSince = now
	}
	switch {
	case g.needsReduction(now, sample.backlogDelay):
		cost := allocation.computeCost(packetAudioWeight)
		if g.limit.IsActive {
			cost = min(cost, g.cost)
		}
		if g.reducedAt, g.growsAt = now, now.Add(firstHoldTime); now.Sub(g.grownAt) < recurrenceWindow {
			g.growsAt = now.Add(repeatedHoldTime)
		}
		factor := cpuReductionFactor
		if sample.backlogDelay < urgentDelay {
			factor = mildReductionFactor
		}
		g.reduceCost(factor*max(sample.serviceRatio, minServiceRatio)*cost, g.isWithoutVideo())
	case sample.lateShare >= minLateShare:
		return // Late rooms measure their streams' bitrates too low.
	case g.limit.IsActive && !now.Before(g.growsAt):
		g.grownAt = now
		g.growCost(sample, rooms)
	}
	g.updateLimit(rooms, packetAudioWeight)
}

func (g *cpuGovernor) needsReduction(now time.Time, backlogDelay time.Duration) bool {
	switch {
	case g.backlogSince.IsZero():
		return false
	case !g.limit.IsActive:
		return now.Sub(g.backlogSince) >= backlogTrialTime || backlogDelay >= maxTrialDelay
	default:
		return !g.isWithoutVideo() || backlogDelay >= minAudioSheddingDelay
	}
}

func (g *cpuGovernor) getPressure() pressure {
	switch {
	case g.limit.IsActive:
		return limitPressure
	case !g.backlogSince.IsZero():
		return heavyPressure
	default:
		return noPressure
	}
}

func (g *cpuGovernor) growCost(sample cpuSample, rooms demands) {
	headroom := max(min(sample.spareShare, g.spareShare)-minSpareShare, 0) / (1 - minSpareShare)
	if headroom == 0 {
		return
	}
	// The growth starts at what the node carries now, which a budget below the audio that always plays understates.
	minLimit := Limit{IsActive: true, AudioCount: protectedAudioCount}
	if g.mayShedProtectedAudio {
		minLimit.AudioCount = layers.MinAudioCount
	}
	g.cost = max(g.cost, rooms.predictCost(minLimit, packetAudioWeight), minDemandShare*rooms.predictCost(Limit{}, 0))
	g.cost *= math.Exp(maxGrowthRate * headroom * (headroom + linearGrowthShare) / (1 + linearGrowthShare) * min(sample.elapsed, 2*UpdateInterval).Seconds())
}
