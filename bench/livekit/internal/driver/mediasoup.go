package driver

import (
	"crypto/sha256"
	"crypto/tls"
	_ "embed"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"github.com/wovenleaf/rsfu/bench/livekit/internal/result"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	firstWorkerPort = 18100
	// mediasoupWarmupDuration, with warmupDuration, lets its bandwidth probing end.
	mediasoupWarmupDuration = 6 * time.Second
)

//go:embed mediasoup_server.js
var mediasoupScript string

// mediasoupPlan is the input of mediasoupScript.
type mediasoupPlan struct {
	WorkerPorts []int            `json:"workerPorts"`
	Fingerprint string           `json:"fingerprint"`
	Rooms       []*mediasoupRoom `json:"rooms"`
}

type mediasoupRoom struct {
	WorkerIndex int                `json:"workerIndex"`
	Clients     []*mediasoupClient `json:"clients"`
}

// mediasoupReply is its output. Rooms is indexed like mediasoupPlan.Rooms and their Clients.
type mediasoupReply struct {
	Version    string
	WorkerPIDs []int
	Rooms      [][]mediasoupEndpoint
}

type mediasoupEndpoint struct {
	Port                       int
	UsernameFragment, Password string
	// TrackNames has the name of each subscribed track, by SSRC.
	TrackNames map[uint32]string
}

// MeasureMediasoup runs the mediasoup package in packageDirectory on the node binary in PATH, and measures s, which
// must pass CheckScenario and have no event. The clients keep sending afterwards, so the calling process must then exit.
func MeasureMediasoup(packageDirectory string, workerCount int, s *scenario.Scenario) (result.Measurement, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return result.Measurement{}, err
	}
	r := &run{participants: newParticipants(s, nil)}
	plan := buildMediasoupPlan(r.participants, workerCount)
	plan.Fingerprint = strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate.Certificate[0])), " ", ":")

	command := exec.Command("node", "--eval", mediasoupScript, packageDirectory)
	command.Stderr = os.Stderr
	reply, stop, err := startMediasoup(command, plan)
	if err != nil {
		return result.Measurement{}, err
	}
	defer stop()
	log.Printf("mediasoup %s runs %d workers", reply.Version, len(reply.WorkerPIDs))
	r.server = &server{process: command.Process, childPIDs: reply.WorkerPIDs}
	if err := plan.startClients(reply, certificate); err != nil {
		return result.Measurement{}, err
	}
	time.Sleep(mediasoupWarmupDuration)
	return r.measureSteadyState(s.Duration)
}

func startMediasoup(command *exec.Cmd, plan *mediasoupPlan) (reply mediasoupReply, stop func(), err error) {
	input, err := command.StdinPipe()
	if err != nil {
		return reply, nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return reply, nil, err
	}
	if err := command.Start(); err != nil {
		return reply, nil, err
	}
	stop = func() {
		input.Close()
		_ = command.Wait() // the script logs the cause of a failure
	}
	if err = json.NewEncoder(input).Encode(plan); err == nil {
		err = json.NewDecoder(output).Decode(&reply)
	}
	if err != nil {
		stop()
		return reply, nil, fmt.Errorf("create the rooms in mediasoup: %w", err)
	}
	return reply, stop, nil
}

// buildMediasoupPlan assigns each room, in descending order of packet rate, to the least loaded worker.
func buildMediasoupPlan(participants []*participant, workerCount int) *mediasoupPlan {
	plan, roomsByName := &mediasoupPlan{}, map[string]*mediasoupRoom{}
	for index, p := range participants {
		if roomsByName[p.plan.Room] == nil {
			roomsByName[p.plan.Room] = &mediasoupRoom{}
			plan.Rooms = append(plan.Rooms, roomsByName[p.plan.Room])
		}
		room := roomsByName[p.plan.Room]
		room.Clients = append(room.Clients, newMediasoupClient(p, index))
	}
	slices.SortStableFunc(plan.Rooms, func(x, y *mediasoupRoom) int { return y.computePacketRate() - x.computePacketRate() })
	packetRates := make([]int, workerCount)
	for _, room := range plan.Rooms {
		room.WorkerIndex = slices.Index(packetRates, slices.Min(packetRates))
		packetRates[room.WorkerIndex] += room.computePacketRate()
	}
	for index := range workerCount {
		plan.WorkerPorts = append(plan.WorkerPorts, firstWorkerPort+index)
	}
	return plan
}

// computePacketRate returns the room's inbound plus outbound RTP packets per second.
func (r *mediasoupRoom) computePacketRate() (packetRate int) {
	for _, client := range r.Clients {
		for _, track := range client.Tracks {
			if rate := client.participant.plan.Group.Media.GetRate(track.Kind); !track.IsMuted {
				packetRate += int(rate.FramesPerSecond) * synthetic.CountPackets(int(rate.Kbps*1000/8/rate.FramesPerSecond)) * len(r.Clients)
			}
		}
	}
	return packetRate
}

// startClients connects every client before any of them sends media.
func (p *mediasoupPlan) startClients(reply mediasoupReply, certificate tls.Certificate) error {
	var clients []*mediasoupClient
	for roomIndex, room := range p.Rooms {
		for clientIndex, client := range room.Clients {
			if err := client.connectTransport(reply.Rooms[roomIndex][clientIndex], certificate); err != nil {
				return fmt.Errorf("transport of %s: %w", client.participant.plan.Identity, err)
			}
			clients = append(clients, client)
		}
	}
	for _, client := range clients {
		client.startMedia()
	}
	return nil
}

var payloadTypes = map[protocol.TrackKind]uint8{protocol.KindAudio: 111, protocol.KindVideo: 96}
