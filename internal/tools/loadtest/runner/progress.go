package runner

import (
	"fmt"
	"io"
	"log"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// The status interval grows with the duration, so that a long run prints at most maxStatusLines.
const (
	minStatusInterval = 2 * time.Second
	maxStatusLines    = 120
)

// maxListedNodes is the largest cluster for which a status line has each node's count.
const maxListedNodes = 10

// progressLog writes whole lines with the elapsed time. It is safe for concurrent use.
type progressLog struct {
	logger *log.Logger
	start  time.Time
}

func newProgressLog(writer io.Writer) *progressLog {
	if writer == nil {
		writer = io.Discard
	}
	return &progressLog{logger: log.New(writer, "", 0), start: time.Now()}
}

func (p *progressLog) printf(format string, args ...any) {
	p.logger.Printf("%6.1fs  %s", time.Since(p.start).Seconds(), fmt.Sprintf(format, args...))
}

func (t *timeline) printStatusPeriodically() error {
	previousCount, previousTime := t.workers.Shared.CountPackets(), time.Now()
	for sleep.For(t.phase, max(minStatusInterval, t.scenario.Duration/maxStatusLines)) {
		count, now := t.workers.Shared.CountPackets(), time.Now()
		participantCounts, err := t.workers.CountParticipants(t.recovery)
		if err != nil {
			return err
		}
		t.progress.printf("    %s, %.0f packets/s", t.describeConnections(participantCounts), float64(count-previousCount)/now.Sub(previousTime).Seconds())
		previousCount, previousTime = count, now
	}
	return nil
}

func (r *run) describeConnections(participantCounts worker.ParticipantCounts) string {
	presentCount, connectedCount := 0, 0
	for node, count := range participantCounts.Present {
		presentCount += count
		connectedCount += participantCounts.Connected[node]
	}
	counts := r.cluster.orderByNode(participantCounts.Connected)
	if r.options.Remote != nil {
		for _, node := range slices.Sorted(maps.Keys(participantCounts.Connected)) {
			if node != "" {
				counts = append(counts, participantCounts.Connected[node])
			}
		}
	}
	byNode := strings.Trim(fmt.Sprint(counts), "[]")
	if len(counts) > maxListedNodes {
		byNode = fmt.Sprintf("%d to %d", slices.Min(counts), slices.Max(counts))
	}
	return fmt.Sprintf("%d of %d connected (by node: %s)", connectedCount, presentCount, byNode)
}
