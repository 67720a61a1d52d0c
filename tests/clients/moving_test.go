package clients_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

// movingParticipant numbers the packets that it sends, and records those that it receives and its moves.
type movingParticipant struct {
	*participant
	keyframeCount, moveCount atomic.Int32

	movingMutex sync.Mutex
	// numbers has the received ones by track id.
	numbers map[string][]uint32
	// movableURL is the standby that the last ping has told of a checked path, or empty.
	movableURL string
}

func (c *testCluster) joinMovingParticipant(identity string, configure ...func(*participant)) *movingParticipant {
	p := &movingParticipant{participant: c.newParticipant(identity), numbers: map[string][]uint32{}}
	p.config.OnPacket = func(packet client.Packet) {
		p.countPacket(packet)
		p.movingMutex.Lock()
		defer p.movingMutex.Unlock()
		p.numbers[packet.TrackID] = append(p.numbers[packet.TrackID], binary.BigEndian.Uint32(packet.RTP.Payload[len(keyframePayload):]))
	}
	p.config.Trace.Moved = func(uint64, uint64) {
		p.setMovableURL("")
		p.moveCount.Add(1)
	}
	p.config.Trace.Sent = func(_ uint64, url string, message protocol.ClientMessage) {
		if ping := message.Ping; ping != nil && ping.Movable.Version != 0 {
			p.setMovableURL(url)
		} else if ping != nil && url == p.getMovableURL() {
			p.setMovableURL("")
		}
	}
	for _, apply := range configure {
		apply(p.participant)
	}
	var err error
	p.Session, err = client.Join(newContext(c.t), p.config)
	require.NoError(c.t, err)
	c.t.Cleanup(p.Close)
	go p.sendNumberedMedia()
	return p
}

func (p *movingParticipant) sendNumberedMedia() {
	for number := uint32(0); p.t.Context().Err() == nil; number++ {
		packet := rtp.Packet{Header: rtp.Header{Timestamp: 960 * number, Marker: true}}
		packet.Payload = binary.BigEndian.AppendUint32(slices.Clone(interframePayload), number)
		_ = p.microphone.WriteRTP(&packet)
		if p.keyframeRequested.Swap(false) {
			p.keyframeCount.Add(1)
			copy(packet.Payload, keyframePayload)
		}
		_ = p.camera.WriteRTP(&packet)
		time.Sleep(frameInterval)
	}
}

func (p *movingParticipant) setMovableURL(url string) {
	p.movingMutex.Lock()
	defer p.movingMutex.Unlock()
	p.movableURL = url
}

func (p *movingParticipant) getMovableURL() string {
	p.movingMutex.Lock()
	defer p.movingMutex.Unlock()
	return p.movableURL
}

// requireEveryPacketOnce waits until p has all packets of publisher between the first one and the newest.
func (p *movingParticipant) requireEveryPacketOnce(publisher *movingParticipant) {
	p.t.Helper()
	p.waitForMediaFrom(publisher.participant)
	for _, trackID := range []string{publisher.microphone.ID(), publisher.camera.ID()} {
		waitUntil(p.t, "every packet of "+trackID+" has arrived", func() bool {
			p.movingMutex.Lock()
			defer p.movingMutex.Unlock()
			numbers := slices.Sorted(slices.Values(p.numbers[trackID]))
			require.Len(p.t, slices.Compact(slices.Clone(numbers)), len(numbers), "a packet has arrived twice")
			return int(numbers[len(numbers)-1]-numbers[0]) == len(numbers)-1
		})
	}
}

// movingPair is a lesson of two whose transports move.
type movingPair struct {
	*testCluster
	tutor, student *movingParticipant
}

func startMovingPair(t *testing.T, configureStudent ...func(*participant)) movingPair {
	c := startCluster(t, "--moving-transport")
	return movingPair{c, c.joinMovingParticipant("tutor"), c.joinMovingParticipant("student", configureStudent...)}
}

func (l movingPair) findNode(matches func(*localcluster.Node) bool) *localcluster.Node {
	return l.Nodes[slices.IndexFunc(l.Nodes, matches)]
}

// waitForStandby returns a node once it has been able to continue both transports for 25 packets.
func (l movingPair) waitForStandby() (standby *localcluster.Node) {
	l.t.Helper()
	sinceCount := 0
	waitUntil(l.t, "a standby can continue both transports", func() bool {
		url, count := l.tutor.getMovableURL(), l.student.getCount(l.student.packetCounts, l.tutor.camera.ID())
		if url != "" && url == l.student.getMovableURL() {
			if standby = l.findNode(func(node *localcluster.Node) bool { return node.URL == url }); standby.IsActive() && canMoveRoom(l.t, standby) {
				return count >= sinceCount+25
			}
		}
		sinceCount = count
		return false
	})
	return standby
}

func canMoveRoom(t *testing.T, node *localcluster.Node) bool {
	response, err := http.Get(node.AdminURL + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return bytes.Contains(page, []byte("\nrsfu_movable_rooms 1\n"))
}

// requireUnnoticedMove requires that fault moves both transports, and costs no packet and no keyframe. It returns the previous owner.
func (l movingPair) requireUnnoticedMove(fault func(owner *localcluster.Node)) (owner *localcluster.Node) {
	l.t.Helper()
	l.waitForStandby()
	owner = l.findNode(func(node *localcluster.Node) bool { return node.Name == l.student.getOwnerName() })
	keyframeCount, moveCount := l.tutor.keyframeCount.Load()+l.student.keyframeCount.Load(), l.student.moveCount.Load()
	fault(owner)
	l.tutor.waitForMove(owner)
	l.student.waitForMove(owner)
	l.student.requireEveryPacketOnce(l.tutor)
	l.tutor.requireEveryPacketOnce(l.student)
	require.Equal(l.t, []int32{moveCount + 1, moveCount + 1}, []int32{l.tutor.moveCount.Load(), l.student.moveCount.Load()})
	require.Equal(l.t, keyframeCount, l.tutor.keyframeCount.Load()+l.student.keyframeCount.Load(), "keyframes")
	return owner
}

func TestTransportsMoveThroughADrainAndACrash(t *testing.T) {
	l := startMovingPair(t)
	l.requireUnnoticedMove(func(owner *localcluster.Node) { require.NoError(t, owner.Terminate(newContext(t))) })
	l.requireUnnoticedMove((*localcluster.Node).Kill)

	screen := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindScreenAudio})
	l.tutor.WaitForCall(l.tutor.Publish(screen))
	waitUntil(t, "a track that the third replica has negotiated arrives", func() bool {
		_ = screen.WriteRTP(&rtp.Packet{Payload: make([]byte, 8)})
		return l.student.getCount(l.student.packetCounts, screen.ID()) > 0
	})
}

func TestTransportsMoveAwayFromAPausedOwnerAndBack(t *testing.T) {
	l := startMovingPair(t)
	paused := l.requireUnnoticedMove((*localcluster.Node).Pause)
	paused.Resume()
	l.requireUnnoticedMove((*localcluster.Node).Kill)
}

func TestTransportsMoveToTheSuccessorOfADeadStandby(t *testing.T) {
	l := startMovingPair(t)
	l.waitForStandby().Kill()
	l.requireUnnoticedMove((*localcluster.Node).Kill)
}

func TestTransportMovesOverTCP(t *testing.T) {
	l := startMovingPair(t, func(p *participant) {
		p.Link.Detach(true)
		p.Link.Attach()
	})
	l.requireUnnoticedMove((*localcluster.Node).Kill)
}

func TestTransportMovesWhileItsClientSwitchesNetworks(t *testing.T) {
	l := startMovingPair(t)
	l.waitForStandby()
	l.student.Link.Detach(false)
	l.Nodes[0].Kill()
	l.tutor.waitForMove(l.Nodes[0])
	l.student.Link.Attach()
	l.student.NotifyNetworkChange()
	l.student.waitForMove(l.Nodes[0])
	l.student.waitForMediaFrom(l.tutor.participant)
	l.tutor.waitForMediaFrom(l.student.participant)
	require.EqualValues(t, 1, l.student.moveCount.Load())
}

func TestOneClientWithoutTheCapabilityMakesItsRoomUseSecondLinks(t *testing.T) {
	c := startCluster(t, "--moving-transport")
	tutor := c.joinMovingParticipant("tutor")
	student := c.joinMovingParticipant("student", func(p *participant) { p.config.NoMovingTransport = true })
	student.waitForMediaFrom(tutor.participant)
	tutor.waitForMediaFrom(student.participant)
	require.NoError(t, c.Nodes[0].Terminate(newContext(t)))
	student.waitForMove(c.Nodes[0])
	student.requireEveryPacketOnce(tutor)
	tutor.requireEveryPacketOnce(student)
	require.Zero(t, tutor.moveCount.Load())
}
