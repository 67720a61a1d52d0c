// Package worker spreads the participants of a load run over processes, each with whole rooms. The
// runner holds a Pool, and each process runs Serve. They exchange JSON-RPC calls over the process's
// standard input and output, and map one SharedState.
package worker

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/fdtable"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/eventloop"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

const (
	serviceName = "Worker"
	// tokenLifetime is short enough that a long run sees its empty rooms deleted.
	tokenLifetime = 2 * time.Minute
	// gcPercent makes garbage collections rare. Each stalls all of a worker's participants, and adds to the measured times.
	gcPercent = 300
	// heapBytesPerParticipant covers the field load. The limit keeps the request within the memory of a small machine.
	heapBytesPerParticipant, maxHugePageBytes = 4 << 20, 2 << 30
)

// Serve answers a Pool's calls until the standard input ends, which it also does when the runner is
// killed. The process must then exit: Serve does not stop the participants.
func Serve() error {
	fdtable.Reserve()
	eventloop.ReserveProcessors()
	debug.SetGCPercent(gcPercent)
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &service{}); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	// ServeCodec would wait for pending calls at the end of its input, so it reads a copy.
	reader, writer := io.Pipe()
	go server.ServeCodec(jsonrpc.NewServerCodec(pipePair{reader, os.Stdout}))
	_, err := io.Copy(writer, os.Stdin)
	return err
}

// pipePair is a connection that consists of one pipe for each direction.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// Setup is the argument of a worker's first call.
type Setup struct {
	Index            int
	Scenario         *scenario.Scenario
	Rooms            []string
	Target           Target
	SharedStatePath  string
	HistoryDirectory string
	CPUProfilePath   string
	SettleTimeout    time.Duration
}

// none is the argument or the result of a call that has none.
type none = struct{}

// service has the exported methods that net/rpc calls. The Pool methods of the same names state their contracts.
type service struct {
	shared        *SharedState
	target        Target
	settleTimeout time.Duration
	environment   *participant.Environment
	recorder      *history.Recorder
	// participants is keyed by the index in Scenario.ExpandParticipants.
	participants map[int]*participant.Participant
	observers    []*participant.Participant
	phase        measuredPhase
	gaps         gapMeasurements
}

func (s *service) Configure(setup Setup, _ *none) error {
	signer, err := auth.ReadSigner(setup.Target.KeyID, setup.Target.KeyPath)
	if err != nil {
		return err
	}
	tlsConfig, err := setup.Target.loadSignalingTLS()
	if err != nil {
		return err
	}
	shared, err := mapSharedState(setup.SharedStatePath)
	if err != nil {
		return err
	}
	s.target, s.settleTimeout = setup.Target, setup.SettleTimeout
	s.phase.active, s.phase.end = context.WithCancel(context.Background())
	s.shared, s.recorder = shared, history.CreatePart(setup.HistoryDirectory, setup.Index, &shared.Marks)
	s.environment = &participant.Environment{
		URLs: s.target.URLs, TLS: tlsConfig, Signer: signer, TokenLifetime: tokenLifetime + setup.Scenario.FindLongestFault(),
		NodeNames: s.target.NodeNames, FindGate: s.target.newGateFinder(shared), Recorder: s.recorder,
		FindRegion:  shared.newRegionFinder(setup.Scenario.Cluster),
		PacketCount: &shared.workers[setup.Index].packetCount, NewRandom: setup.Scenario.NewRandom,
	}
	s.participants = map[int]*participant.Participant{}
	slices.Sort(setup.Rooms)
	plans := map[int]scenario.Participant{}
	for index, plan := range setup.Scenario.ExpandParticipants() {
		if _, isAssigned := slices.BinarySearch(setup.Rooms, plan.Room); isAssigned {
			plans[index] = plan
		}
	}
	requestHugePages(min(len(plans)*heapBytesPerParticipant, maxHugePageBytes))
	for index, plan := range plans {
		s.participants[index] = participant.New(plan, s.environment)
	}
	return startCPUProfile(setup.CPUProfilePath)
}

// startCPUProfile does nothing for an empty path. The file stays open until the process exits.
func startCPUProfile(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("create CPU profile: %w", err)
	}
	return pprof.StartCPUProfile(file)
}

func (s *service) FinishHistory(_ none, part *history.Part) (err error) {
	for _, p := range slices.AppendSeq(s.observers, maps.Values(s.participants)) {
		p.StopRecording()
	}
	*part, err = s.recorder.ClosePart()
	return err
}
