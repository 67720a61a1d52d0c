package client

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// packetIDExtension is that of docs/media-failover.md.
const packetIDExtension = 14

// mergeAudio takes each frameIndex as a packet's number, and requires that no packet waits or changes its timestamp. It
// returns the sequence numbers of the output.
func mergeAudio(t *testing.T, arrivals []frameArrival, getTimestamp func(number int) int) (sequenceNumbers []int) {
	synctest.Test(t, func(t *testing.T) {
		start, current := time.Now(), frameArrival{}
		s := &Session{config: Config{OnPacket: func(packet Packet) {
			assert.EqualValues(t, current.milliseconds, time.Since(start).Milliseconds())
			assert.EqualValues(t, getTimestamp(current.frameIndex), packet.RTP.Timestamp)
			sequenceNumbers = append(sequenceNumbers, int(packet.RTP.SequenceNumber))
		}}}
		s.route.Store(&route{})
		s.remoteTracks.addStreams([]table.Stream{{TrackID: "track"}})
		packetCounts := map[int]uint16{}
		for _, current = range arrivals {
			time.Sleep(time.Duration(current.milliseconds)*time.Millisecond - time.Since(start))
			(&driver{session: s}).executeMediaEffect(clientstate.MovePlanned{})
			packet := &rtp.Packet{Header: rtp.Header{
				SSRC: uint32(current.transportID), SequenceNumber: packetCounts[current.transportID], Timestamp: uint32(getTimestamp(current.frameIndex)),
			}}
			packetCounts[current.transportID]++
			id := rtpstream.NewPacketID(uint64(current.frameIndex))
			require.NoError(t, packet.SetExtension(packetIDExtension, binary.BigEndian.AppendUint32(nil, uint32(id))))
			s.acceptPacket(uint64(current.transportID), Packet{TrackID: "track", RTP: packet})
		}
		time.Sleep(time.Minute)
	})
	return sequenceNumbers
}

// Without identities, each of these cases but the first is a known issue.
func TestIdentifiedAudioKeepsItsNumbersAndTimestamps(t *testing.T) {
	advanceEvenly := func(number int) int { return 960 * number }
	for name, test := range map[string]struct {
		arrivals     []frameArrival
		getTimestamp func(number int) int
		expected     []int
	}{
		"both nodes deliver":         {[]frameArrival{{0, 1, 0}, {60, 2, 0}, {60, 2, 1}, {60, 2, 2}, {70, 1, 1}, {70, 1, 2}, {70, 1, 3}}, advanceEvenly, []int{0, 1, 2, 3}},
		"backlog of a stalled owner": {[]frameArrival{{0, 1, 0}, {100, 2, 5}, {600, 2, 30}, {610, 1, 1}}, advanceEvenly, []int{0, 5, 30, 1}},
		"much slower path":           {[]frameArrival{{0, 1, 0}, {20, 1, 1}, {400, 2, 2}, {420, 2, 3}}, advanceEvenly, []int{0, 1, 2, 3}},
		"three nodes":                {[]frameArrival{{0, 1, 0}, {100, 3, 3}, {110, 2, 2}, {120, 1, 1}}, advanceEvenly, []int{0, 3, 2, 1}},
		"speech after a silence": {
			[]frameArrival{{0, 1, 0}, {1200, 1, 1}, {1210, 2, 3}, {1220, 1, 2}}, func(number int) int { return 960*number + 57_600*min(number, 1) }, []int{0, 1, 3, 2},
		},
		"backlog after restarted timestamps": {
			[]frameArrival{{0, 1, 0}, {300, 2, 15}, {5100, 2, 255}, {5110, 1, 1}, {5120, 2, 256}}, func(number int) int { return 960 * (number % 200) }, []int{0, 15, 255, 1, 256},
		},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.expected, mergeAudio(t, test.arrivals, test.getTimestamp)) })
	}
}

func TestResubscribedAudioStartsAtTheOwnersFirstPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delivered []uint32
		s := &Session{config: Config{OnPacket: func(packet Packet) { delivered = append(delivered, packet.RTP.Timestamp/960) }}}
		s.route.Store(&route{})
		s.remoteTracks.addStreams([]table.Stream{{TrackID: "track"}})
		receivePacket := func(number uint32, isOwner bool) {
			packet := &rtp.Packet{Header: rtp.Header{Timestamp: 960 * number}}
			require.NoError(t, packet.SetExtension(packetIDExtension, binary.BigEndian.AppendUint32(nil, uint32(rtpstream.NewPacketID(uint64(number))))))
			if s.remoteTracks.acceptsLink("track", isOwner) {
				s.acceptPacket(1, Packet{TrackID: "track", RTP: packet})
			}
		}
		resubscribe := func() {
			call := &Call{request: protocol.Request{TrackID: "track"}}
			s.remoteTracks.setUnsubscribe("track", call)
			s.remoteTracks.completeUnsubscribe(call, func(string) bool { return true })
		}
		for _, first := range []uint32{10, 30} {
			resubscribe()
			receivePacket(first-2, false)
			receivePacket(first, true)
			receivePacket(first-1, false)
			receivePacket(first+1, false)
		}
		resubscribe()
		time.Sleep(maxBacklogAge)
		receivePacket(200, false) // The owner has failed before its first packet.
		require.Equal(t, []uint32{10, 11, 30, 31, 200}, delivered)
	})
}

func TestShedAudioLeavesNoGapInTheSequenceNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sequenceNumbers []uint16
		s := &Session{config: Config{OnPacket: func(packet Packet) { sequenceNumbers = append(sequenceNumbers, packet.RTP.SequenceNumber) }}}
		s.route.Store(&route{})
		s.remoteTracks.addStreams([]table.Stream{{TrackID: "track"}})
		receivePacket := func(number uint32) {
			packet := &rtp.Packet{Header: rtp.Header{Timestamp: 960 * number}}
			require.NoError(t, packet.SetExtension(packetIDExtension, binary.BigEndian.AppendUint32(nil, uint32(rtpstream.NewPacketID(uint64(number))))))
			s.acceptPacket(1, Packet{TrackID: "track", RTP: packet})
		}
		receivePacket(0)
		s.remoteTracks.recordPauses([]string{"track"})
		receivePacket(1) // The announcement has overtaken it.
		s.remoteTracks.recordPauses(nil)
		receivePacket(100)
		receivePacket(102)
		require.Equal(t, []uint16{0, 1, 2, 4}, sequenceNumbers)
	})
}
