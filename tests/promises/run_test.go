package promises_test

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/nodelog"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const (
	resumeWindow = 30 * time.Second
	// recoveryTimeout bounds each wait for the cluster after a fault has ended.
	recoveryTimeout = time.Minute
	// settleDuration precedes the quiet period. It is the promised time to settle a negotiation.
	settleDuration = 5 * time.Second
	pollInterval   = 50 * time.Millisecond
	// maxDurationFactor bounds the extension of -duration by a slow upgrade.
	maxDurationFactor = 2
	minRoomSize       = 3
)

// run is one cluster with its workload.
type run struct {
	t *testing.T
	// recorder writes to historyDirectory.
	recorder         *history.Recorder
	historyDirectory string
	cluster          *localcluster.Cluster
	network          *network
	capture          *capture
	receiver         *receiver
	nodeLogs         *nodelog.Scanner
	// adminToken authorizes requests to the admin API.
	adminToken string
	// adminTokenPath is a file with adminToken, for the command line.
	adminTokenPath string
	rooms          []*room
	recordings     *recordings
	// ledger is a room that has bans and no participant. lateLedger is another, whose commands belong to lateFaults.
	ledger, lateLedger *room
	// nodeLocks are held during each node's fault.
	nodeLocks []sync.RWMutex
	// storeLock is held during each fault of the store.
	storeLock sync.Mutex
	// isFinalized is false until an upgrade has ended.
	isFinalized atomic.Bool
}

func startRun(t *testing.T) *run {
	require.GreaterOrEqual(t, *nodeCount, 3, "-nodes")
	if *hasTwoWinners {
		*nodeCount, *memberCount, *roomCount, *auditsWire, *hasFastCamera = 3, 1, 1, true, true
	} else {
		require.Contains(t, []int{3, 5}, *memberCount, "-members")
	}
	require.Zero(t, *nodeCount%getCells().CountStores(), "-cells must divide -nodes")
	require.Positive(t, *roomCount, "-rooms")
	if *binaryPath == "" {
		*binaryPath = clustertest.BuildBinary(t)
	}
	if *outputDirectory == "" {
		*outputDirectory = createOutputDirectory(t)
		t.Cleanup(func() { *outputDirectory = "" })
	}
	r := &run{t: t, historyDirectory: filepath.Join(*outputDirectory, "history"), nodeLocks: make([]sync.RWMutex, *nodeCount)}
	settings := history.Settings{
		Scenario: "promises", Seed: int64(*seed), ResumeWindow: resumeWindow, StoreMemberCount: *memberCount, NodeCount: *nodeCount,
		HasWebhooks: true, MayLoseVotes: true, HedgesAudio: *hedgesAudio, StartsUnfinalized: *previousBinaryPath != "",
	}
	var err error
	r.recorder, err = history.Create(r.historyDirectory, settings, &history.Marks{})
	require.NoError(t, err)
	t.Logf("seed %d, started at %s", *seed, time.Now().Format(time.RFC3339Nano))
	r.capture = newCapture(r.readClock)
	observeClientKeys(r.capture)
	r.network = newNetwork(t, r.capture)
	r.receiver = newReceiver(r)
	nodeArguments := []string{"--webhook-url", r.receiver.getURL()}
	if *previousBinaryPath == "" {
		nodeArguments = append(nodeArguments, strings.Fields(*nodeFlags)...)
		r.isFinalized.Store(true)
	}
	r.cluster = clustertest.Start(t, localcluster.Config{
		Binary: cmp.Or(*firstBinaryPath, *previousBinaryPath, *binaryPath), Directory: *outputDirectory, NodeCount: *nodeCount,
		StoreMemberCount: getCells().CountStores() * *memberCount, Regions: getRegions(), Cells: getCells(),
		Router: r.network, RouteMember: r.network.routeMember, NodeArguments: nodeArguments,
	})
	var logPaths []string
	for _, node := range r.cluster.Nodes {
		logPaths = append(logPaths, node.LogPath)
	}
	r.nodeLogs = nodelog.NewScanner(logPaths)
	r.adminToken, r.adminTokenPath = r.readSecret("admin"), filepath.Join(*outputDirectory, "admin.token")
	require.NoError(t, os.WriteFile(r.adminTokenPath, []byte(r.adminToken), 0o600))
	if *firstBinaryPath != "" {
		r.replaceAllProcesses(*previousBinaryPath, *previousBinaryPath)
	}
	r.recordings = newRecordings(r)
	r.receiver.startServing(r.readSecret("webhook"))
	for index := range *roomCount {
		r.rooms = append(r.rooms, newRoom(r, fmt.Sprintf("room-%d", index), max(*largestRoomSize/(index+1), minRoomSize)))
	}
	r.ledger, r.lateLedger = newRoom(r, "ledger", 0), newRoom(r, "late-ledger", 0)
	return r
}

// createOutputDirectory returns a temporary directory that is kept if the test fails.
func createOutputDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "rsfu-promises-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and the history are in %s", directory)
		} else {
			assert.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

func (r *run) readSecret(purpose string) string {
	output, err := exec.Command(*binaryPath, "secret", purpose, "--key-file", r.cluster.KeyPath).Output()
	require.NoError(r.t, err)
	return strings.TrimSpace(string(output))
}

// runCommand runs a command of rsfu against a random node's admin API.
func (r *run) runCommand(random generator, arguments ...string) (output []byte, err error) {
	arguments = append(arguments, "--admin-url", r.drawAdminNode(random).AdminURL, "--admin-token-file", r.adminTokenPath)
	return exec.CommandContext(r.t.Context(), *binaryPath, arguments...).CombinedOutput()
}

func (r *run) recordHistory() {
	// Joins, requests and commands are retried until calls ends.
	calls, cancelCalls := context.WithCancel(r.t.Context())
	defer cancelCalls()
	callTimer := time.AfterFunc(recoveryTimeout, cancelCalls)
	r.visitRooms(func(room *room) { room.joinParticipants(calls) })
	r.lateLedger.sendCommand(calls, newGenerator("late-ledger"), history.Ban, permanentlyBanned)
	require.True(r.t, callTimer.Stop(), "the first joins took longer than %v", recoveryTimeout)

	r.recorder.MarkPhase(history.MeasureStart)
	active, cancel := context.WithTimeout(calls, *duration*maxDurationFactor)
	defer cancel()
	// The last quarter of the duration follows the finalization of an upgrade.
	time.AfterFunc(*duration*3/4, func() {
		r.waitForFinalization(active)
		time.AfterFunc(*duration/4, cancel)
	})
	var workload sync.WaitGroup
	workload.Go(func() { r.visitRooms(func(room *room) { room.runWorkload(active, calls) }) })
	workload.Go(func() { r.ledger.changeBans(active, calls) })
	workload.Go(func() { r.ledger.pollState(active) })
	var lateRooms []*room
	for index := range *lateRoomCount {
		late := newRoom(r, fmt.Sprintf("late-room-%d-%d", *seed, index), minRoomSize)
		lateRooms = append(lateRooms, late)
		workload.Go(func() { late.startLate(active, calls) })
	}
	r.injectFaults(active)
	callTimer.Reset(recoveryTimeout)
	workload.Wait()
	r.rooms = append(r.rooms, lateRooms...)
	r.visitRooms(func(room *room) { room.waitForWebhooks(calls) })

	r.recorder.MarkPhase(history.MeasureEnd)
	time.Sleep(settleDuration)
	r.recorder.MarkPhase(history.QuietStart)
	time.Sleep(history.MinQuietPeriod)
	r.recorder.MarkPhase(history.QuietEnd)
	callTimer.Reset(recoveryTimeout)
	r.rooms = append(r.rooms, r.ledger, r.lateLedger)
	r.visitRooms(func(room *room) { room.auditState(calls) })
	// The recording ends before any session does, which the others would observe.
	require.NoError(r.t, r.recorder.Close())
	r.recordings.stopProcesses()
	for _, p := range r.listParticipants() {
		p.closeSession()
	}
}

// visitRooms calls visit for all rooms concurrently.
func (r *run) visitRooms(visit func(*room)) {
	var visits sync.WaitGroup
	for _, room := range r.rooms {
		visits.Go(func() { visit(room) })
	}
	visits.Wait()
}

func (r *run) readClock() time.Duration {
	return r.recorder.Now()
}

// reportRecoveryError takes the error of a process that did not stop, become ready or answer, or nil.
func (r *run) reportRecoveryError(err error) {
	assert.NoError(r.t, err, "at %v", r.readClock())
}

// generator is the random source of one goroutine.
type generator struct{ *rand.Rand }

func newGenerator(name string) generator {
	return generator{rand.New(rand.NewPCG(*seed, uint64(crc32.ChecksumIEEE([]byte(name)))))}
}

func (g generator) drawDuration(minSeconds, maxSeconds float64) time.Duration {
	return time.Duration((minSeconds + g.Float64()*(maxSeconds-minSeconds)) * float64(time.Second))
}

func drawElement[T any](g generator, elements []T) T {
	return elements[g.IntN(len(elements))]
}

// sleepFor reports whether delay passed before ctx ended.
func sleepFor(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// waitUntil reports whether condition became true within timeout.
func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
