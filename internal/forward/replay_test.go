package forward

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// sendUntilDecodable sends frames, with keyframes only on request, until subscriber has a new one and all that
// precede it back to a keyframe.
func (c *testClient) sendUntilDecodable(subscriber *testClient) {
	c.room.t.Helper()
	firstNumber := c.sentCount
	waitUntil(c.room.t, "a new frame is decodable", func() bool {
		c.sendPacket(c.keyframeRequested.Swap(false))
		packets := slices.SortedFunc(slices.Values(subscriber.getPackets()), func(a, b receivedPacket) int { return cmp.Compare(a.number, b.number) })
		isDecodable := false
		for index, packet := range packets {
			isDecodable = packet.isKeyframe || isDecodable && packet.number == packets[index-1].number+1
			if isDecodable && packet.number >= firstNumber {
				return true
			}
		}
		return false
	})
}

// switchingRoom is a steppedRoom in which participant 0 only subscribes, and changes its address.
type switchingRoom struct {
	*steppedRoom
	subscriber *peer
	// sequenceNumbers has what the subscriber received since its gap, by SSRC and in order.
	sequenceNumbers map[uint32][]uint16
	requestCount    uint64
}

// loseFrames returns a room whose subscriber has missed frameCount interframes of each of cameraCount cameras. A
// keyframe is as large as keyframeFrameCount of them.
func loseFrames(t *testing.T, cameraCount, frameCount, keyframeFrameCount int) *switchingRoom {
	r := &switchingRoom{steppedRoom: newSteppedRoom(t, 1+cameraCount), sequenceNumbers: map[uint32][]uint16{}}
	r.entries[0].Uplinks[0].Muted = true
	for index := range r.entries[1:] {
		r.entries[1+index].Downlinks = nil
	}
	r.connectPeers()
	// All packets have the timestamp 0, so the first frames count as one keyframe.
	r.payload[1] = 1
	r.advanceTime(time.Duration(keyframeFrameCount-1) * frameInterval)
	r.timestamp++
	r.advanceTime(10 * frameInterval)
	r.subscriber = r.router.peers[peerKey{transportID: 0}]
	gapStart := r.now
	r.advanceTime(time.Duration(frameCount) * frameInterval)
	r.drainSockets()
	r.subscriber.receivedAt, r.subscriber.session.RoundTripTime = gapStart, 0
	r.requestCount = r.engine.Stats().KeyframeRequests
	return r
}

// changeAddress runs the batch in which the subscriber's new address is authenticated.
func (r *switchingRoom) changeAddress() {
	r.processTasks(func() {
		r.subscriber.applyPathUpdate(r.subscriber.address, transport.PathUpdate[clientAddress]{Accepted: true, Moved: true})
	})
}

func (r *switchingRoom) processTasks(tasks ...func()) {
	r.router.processBatch(r.worker, r.now, &inputBatch{tasks: tasks})
}

// collectPackets returns the number of packets that the subscriber received since the last call.
func (r *switchingRoom) collectPackets() (packetCount int) {
	r.readDatagrams(r.participants[0], func(data []byte) {
		if transport.Classify(data) == transport.SRTP {
			ssrc := transport.ReadSSRC(data)
			r.sequenceNumbers[ssrc] = append(r.sequenceNumbers[ssrc], binary.BigEndian.Uint16(data[2:]))
			packetCount++
		}
	})
	return packetCount
}

func (r *switchingRoom) finishReplay() {
	for r.collectPackets(); r.router.needsTimer() && len(r.router.replays) > 0; r.collectPackets() {
		r.now = r.now.Add(rtpstream.FeedbackInterval)
		r.processTasks()
	}
}

func (r *switchingRoom) countKeyframeRequests() int {
	return int(r.engine.Stats().KeyframeRequests - r.requestCount)
}

func TestGapIsReplayedPacedAndAheadOfLivePackets(t *testing.T) {
	const cameraCount, frameCount = 6, 8
	room := loseFrames(t, cameraCount, frameCount, 10)
	room.changeAddress()
	require.InDelta(t, cameraCount*frameCount*packetsPerFrame*int(replayLead)/int(replayDuration), room.collectPackets(), 1)
	room.advanceTime(frameInterval)
	room.finishReplay()

	require.Len(t, room.sequenceNumbers, cameraCount)
	for ssrc, numbers := range room.sequenceNumbers {
		require.Len(t, numbers, (frameCount+1)*packetsPerFrame)
		require.True(t, slices.IsSorted(numbers))
		require.Equal(t, uint16(room.participants[ssrc].nextIndex-1), numbers[len(numbers)-1])
	}
	require.Zero(t, room.countKeyframeRequests())
}

func TestLongOrLargeGapYieldsKeyframesInsteadOfAReplay(t *testing.T) {
	for name, room := range map[string]*switchingRoom{"long": loseFrames(t, 2, 17, 30), "large": loseFrames(t, 2, 8, 6)} {
		room.changeAddress()
		room.finishReplay()
		require.Empty(t, room.sequenceNumbers, name)
		require.Equal(t, 2, room.countKeyframeRequests(), name)
	}
}

func TestMuteEndsAReplay(t *testing.T) {
	room := loseFrames(t, 6, 8, 10)
	room.changeAddress()
	room.collectPackets()
	require.NotEmpty(t, room.router.replays)
	for _, isMuted := range []bool{true, false} {
		for index, entry := range room.entries[1:] {
			room.entries[1+index].Uplinks = []table.Uplink{{Stream: entry.Uplinks[0].Stream, Muted: isMuted}}
		}
		room.router.applyTable(table.Table{Transports: room.entries})
	}
	room.now = room.now.Add(rtpstream.FeedbackInterval)
	room.processTasks()
	room.changeAddress()
	require.Zero(t, room.collectPackets())
}

func TestAddressChangesCannotForceAReplayForEveryFrame(t *testing.T) {
	room := loseFrames(t, 1, 8, 10)
	for range 10 {
		room.subscriber.receivedAt = room.now.Add(-8 * frameInterval)
		room.changeAddress()
		room.finishReplay()
	}
	require.LessOrEqual(t, len(room.sequenceNumbers[1]), 3*8*packetsPerFrame)
}

func TestKeyframeRequestIsSentTwice(t *testing.T) {
	room := loseFrames(t, 1, 8, 1)
	room.changeAddress()
	var datagrams [][]byte
	room.readDatagrams(room.participants[1], func(data []byte) { datagrams = append(datagrams, bytes.Clone(data)) })
	require.Equal(t, 1, room.countKeyframeRequests())
	require.Len(t, datagrams, 2)
	require.Equal(t, datagrams[0], datagrams[1])
}

func TestUnreportedSwitchMovesTheTransportBeforeItsSocketTimesOut(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, subscriber := room.startTrack(microphone)
	// A replaced socket nominates at once. Only a probe beside the current one sends a check without a nomination.
	var brokenSocket, probedSocket net.Conn
	subscriber.setFilter(func(socket net.Conn, isOutgoing bool, datagram []byte) bool {
		if brokenSocket == nil {
			brokenSocket = socket
		}
		if socket != brokenSocket && isOutgoing && isProbe(datagram) {
			probedSocket = socket
		}
		return socket == brokenSocket || socket != probedSocket
	})
	room.waitForStats("the address changes", func(s Stats) bool { return s.AddressChanges > 0 })
	publisher.sendPacket(false)
	subscriber.waitForPackets(2)
}

func isProbe(datagram []byte) bool {
	message := stun.Message{Raw: bytes.Clone(datagram)}
	return message.Decode() == nil && !message.Contains(stun.AttrUseCandidate)
}

func TestRebindSendsAKeyframeWithoutARequestFromTheServer(t *testing.T) {
	t.Parallel()
	room := startRoom(t)
	publisher, _ := room.startTrack(camera)
	publisher.drainKeyframeRequests()
	publisher.setFilter(dropAll)
	publisher.conn.Rebind()
	waitUntil(t, "a keyframe is requested", publisher.keyframeRequested.Load)
}

func TestCheckWithAnotherRemoteUfragMovesTheTransport(t *testing.T) {
	room := startRoom(t)
	publisher, _ := room.startTrack(microphone)
	socket, server := room.dialWorker(), publisher.getServerEndpoint()
	request, err := transport.NewChecker(sdp.Endpoint{Ufrag: "restarted"}, server, 2).BuildRequest(time.Now())
	require.NoError(t, err)
	writeDatagram(t, socket, request)
	require.Equal(t, transport.STUN, readProtocol(t, socket))
	room.waitForStats("the address changes", func(s Stats) bool { return s.AddressChanges > 0 })
}
