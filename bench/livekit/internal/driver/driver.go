// Package driver runs a scenario of rsfu's load tool against LiveKit or mediasoup, with the
// load tool's population, packet generator and histograms.
package driver

import (
	"cmp"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"github.com/livekit/protocol/logger"
	lksdk "github.com/livekit/server-sdk-go/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/bench/livekit/internal/result"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

const (
	// waitTimeout limits the start of the server, and the wait for media after the joins or a crash.
	waitTimeout  = 40 * time.Second
	pollInterval = 10 * time.Millisecond
	// warmupDuration keeps the server's work after the joins out of the measured phase.
	warmupDuration = 2 * time.Second
	// deliveryTimeout is the time after the measured phase within which its packets must arrive.
	deliveryTimeout = time.Second
)

var processStart = time.Now()

func readClock() history.Time { return time.Since(processStart) }

// waitUntil polls condition and reports whether it became true within waitTimeout.
func waitUntil(condition func() bool) bool {
	for deadline := readClock() + waitTimeout; !condition(); time.Sleep(pollInterval) {
		if readClock() > deadline {
			return false
		}
	}
	return true
}

// run is one execution of a scenario.
type run struct {
	commandLine    []string
	server         *server
	participants   []*participant
	leftEventCount atomic.Int64
}

// MeasureScenario starts the LiveKit binary, measures s, which must pass CheckScenario, and kills the
// server. The SDK clients keep reconnecting afterwards, so the calling process must then exit.
func MeasureScenario(binary string, configuration Configuration, s *scenario.Scenario) (result.Measurement, error) {
	lksdk.SetLogger(logger.GetDiscardLogger())
	stunServer, stunAddress, err := startSTUNServer()
	if err != nil {
		return result.Measurement{}, err
	}
	defer stunServer.Close()

	r := &run{commandLine: configuration.buildCommandLine(binary, stunAddress)}
	r.participants = newParticipants(s, func() { r.leftEventCount.Add(1) })
	if r.server, err = startServer(r.commandLine); err != nil {
		return result.Measurement{}, err
	}
	defer r.server.kill()
	if err := r.joinRooms(); err != nil {
		return result.Measurement{}, err
	}
	if len(s.Events) > 0 {
		return r.measureCrash(s.Events[0].At)
	}
	return r.measureSteadyState(s.Duration)
}

// joinRooms waits until every unmuted track delivers to every subscriber. A stream that never starts
// is no error, because it counts as loss.
func (r *run) joinRooms() error {
	r.startPeriod(readClock(), scenario.MaxDuration)
	var joins errgroup.Group
	for _, p := range r.participants {
		joins.Go(func() error {
			time.Sleep(p.plan.Offset)
			return p.joinRoom()
		})
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	if incompleteCount := r.waitForMedia(); incompleteCount > 0 {
		log.Printf("%d participants lack media %s after the last join", incompleteCount, waitTimeout)
	}
	return nil
}

// waitForMedia waits until every stream has delivered a packet of the current period, and returns
// the number of participants for which that timed out.
func (r *run) waitForMedia() (incompleteCount int) {
	incomplete := slices.Clone(r.participants)
	waitUntil(func() bool {
		incomplete = slices.DeleteFunc(incomplete, (*participant).hasAllMedia)
		return len(incomplete) == 0
	})
	return len(incomplete)
}

func (r *run) startPeriod(start history.Time, duration time.Duration) {
	for _, p := range r.participants {
		p.meter.startPeriod(start, start+duration)
	}
}

func (r *run) measureSteadyState(duration time.Duration) (result.Measurement, error) {
	// The period starts in the future, so publishers and subscribers count the same packets.
	start := readClock() + warmupDuration
	r.startPeriod(start, duration)
	time.Sleep(start - readClock())
	initial, initialError := r.server.readUsage()
	time.Sleep(duration)
	final, finalError := r.server.readUsage()
	time.Sleep(deliveryTimeout)

	var total samples
	for _, p := range r.participants {
		p.meter.addSamplesTo(&total)
	}
	return result.SteadyState{
		ParticipantCount: len(r.participants), Duration: duration,
		PacketsDelivered: total.deliveredCount, PacketsLost: total.expectedCount - total.deliveredCount,
		ServerCPUSeconds: final.serverCPUSeconds - initial.serverCPUSeconds,
		ClientCPUSeconds: final.driverCPUSeconds - initial.driverCPUSeconds,
		PeakRSSBytes:     final.serverPeakRSSBytes,
		Delay:            total.delay.Summarize(),
		PacingLag:        total.pacingLag.Summarize(),
	}.Summarize(), cmp.Or(initialError, finalError)
}

// measureCrash kills the server after delay and starts a new one at once.
func (r *run) measureCrash(delay time.Duration) (result.Measurement, error) {
	time.Sleep(delay)
	killTime := readClock()
	r.server.kill()
	// Only the new process can have forwarded a packet that was sent after the exit.
	r.startPeriod(readClock(), scenario.MaxDuration)
	replacement, err := startServer(r.commandLine)
	if err != nil {
		return result.Measurement{}, err
	}
	defer replacement.kill()
	unrecoveredCount := r.waitForMedia()

	var restoreTimes []time.Duration
	for _, p := range r.participants {
		if count, lastStart := p.meter.countStreams(); count > 0 && count == p.streamCount {
			restoreTimes = append(restoreTimes, lastStart-killTime)
		}
	}
	return result.Crash{
		Restore: distribution.Summarize(restoreTimes), UnrecoveredCount: unrecoveredCount, LeftEventCount: int(r.leftEventCount.Load()),
	}.Summarize(), nil
}
