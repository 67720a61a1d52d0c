package runner

import (
	"fmt"
	"io"
	"log"
	"strings"
	"time"
)

// The status interval grows with the duration, so that a long run prints at most maxStatusLines.
const (
	minStatusInterval = 2 * time.Second
	maxStatusLines    = 120
)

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

func (t *timeline) printStatusPeriodically() {
	previousCount, previousTime := t.countPackets(), time.Now()
	for sleepFor(t.phase, max(minStatusInterval, t.scenario.Duration/maxStatusLines)) {
		count, now := t.countPackets(), time.Now()
		t.progress.printf("    %s, %.0f packets/s", t.describeConnections(), float64(count-previousCount)/now.Sub(previousTime).Seconds())
		previousCount, previousTime = count, now
	}
}

func (r *run) countPackets() (count uint64) {
	for _, p := range r.participants {
		count += p.Meter.CountPackets()
	}
	return count
}

func (r *run) describeConnections() string {
	presentCount, connectedCount, countsByNode := 0, 0, map[string]int{}
	for _, p := range r.participants {
		if status := p.GetStatus(); status.IsPresent() {
			presentCount++
			if status.IsConnected {
				connectedCount++
				countsByNode[status.Node]++
			}
		}
	}
	var counts []string
	for _, node := range r.cluster.nodes {
		counts = append(counts, fmt.Sprint(countsByNode[node.name]))
	}
	return fmt.Sprintf("%d of %d connected (by node: %s)", connectedCount, presentCount, strings.Join(counts, " "))
}
