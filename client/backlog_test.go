package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// Node 1 stalls after audio packet 0, and node 2 delivers from standbyFirstIndex on. Packets are 20 ms apart.
	standbyFirstIndex = 16
	// The backlog of node 1 arrives just before packet backlogArrivalIndex, 3.7 s after the takeover.
	backlogArrivalIndex = 200
)

// playLateBacklog returns the indexes of the output packets. clockOffset is the difference of the nodes' RTP clocks.
// Packet 0 arrives at firstArrivalMilliseconds.
func playLateBacklog(t *testing.T, clockOffset uint32, firstArrivalMilliseconds int) (indexes []byte) {
	synctest.Test(t, func(*testing.T) {
		var tracks remoteTracks
		tracks.addStreams([]table.Stream{{TrackID: "audio"}})
		start := time.Now()
		receivePacket := func(milliseconds, index int) {
			time.Sleep(time.Duration(milliseconds)*time.Millisecond - time.Since(start))
			header := rtp.Header{SSRC: 1, SequenceNumber: uint16(index), Timestamp: uint32(960 * index)}
			if index >= standbyFirstIndex {
				header = rtp.Header{SSRC: 2, SequenceNumber: uint16(index - standbyFirstIndex), Timestamp: header.Timestamp + clockOffset}
			}
			output, _ := tracks.splicePacket(nil, uint64(header.SSRC), Packet{TrackID: "audio", RTP: &rtp.Packet{Header: header, Payload: []byte{byte(index)}}})
			for _, packet := range output {
				indexes = append(indexes, packet.RTP.Payload[0])
			}
		}
		receivePacket(firstArrivalMilliseconds, 0)
		for index := standbyFirstIndex; index < backlogArrivalIndex; index++ {
			receivePacket(20*index, index)
		}
		for index := 1; index < standbyFirstIndex; index++ {
			receivePacket(20*backlogArrivalIndex+1, index)
		}
		receivePacket(20*backlogArrivalIndex+2, backlogArrivalIndex)
		receivePacket(20*backlogArrivalIndex+20, backlogArrivalIndex+1)
	})
	return indexes[slices.Index(indexes, backlogArrivalIndex-1):]
}

func TestLateBacklogDoesNotReplaceTheCurrentNode(t *testing.T) {
	require.Equal(t, []byte{199, 200, 201}, playLateBacklog(t, 0, 0))
	require.Equal(t, []byte{199, 200, 201}, playLateBacklog(t, 0, 20*standbyFirstIndex-10), "the stall has delayed packet 0 too")
}
