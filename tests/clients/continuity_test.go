package clients_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

func TestTracksStayContinuousThroughADrainAndACrash(t *testing.T) {
	c := startCluster(t)
	start, headersByTrack := time.Now(), map[string][]rtp.Header{}
	tutor, recorder := c.joinParticipant("tutor"), c.newParticipant("recorder")
	recorder.config.OnPacket = func(packet client.Packet) {
		recorder.countPacket(packet)
		recorder.runLocked(func() { headersByTrack[packet.TrackID] = append(headersByTrack[packet.TrackID], packet.RTP.Header) })
	}
	recorder.joinRoom().waitForMediaFrom(tutor)
	require.NoError(t, c.Nodes[0].Terminate(newContext(t)))
	recorder.waitForMove(c.Nodes[0])
	recorder.waitForMediaFrom(tutor)
	secondOwner := c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == recorder.getOwnerName() })]
	secondOwner.Kill()
	recorder.waitForMove(secondOwner)
	recorder.waitForMediaFrom(tutor)

	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	const videoClockRate = 90_000
	for trackID, headers := range headersByTrack {
		var indexes []int
		for _, header := range headers {
			require.Equal(t, headers[0].SSRC, header.SSRC, trackID)
			require.LessOrEqual(t, float64(header.Timestamp-headers[0].Timestamp), time.Since(start).Seconds()*videoClockRate, trackID)
			indexes = append(indexes, int(header.SequenceNumber-headers[0].SequenceNumber))
		}
		slices.Sort(indexes)
		for expected, index := range indexes {
			require.Equal(t, expected, index, trackID)
		}
	}
}

func TestFalseNetworkHintIsInvisibleToOthers(t *testing.T) {
	c := startCluster(t)
	student, tutor := c.joinParticipant("student"), c.joinParticipant("tutor")
	for range 3 {
		student.NotifyNetworkChange()
		time.Sleep(700 * time.Millisecond)
		student.waitForMediaFrom(tutor)
	}
	assert.Empty(t, tutor.getEvents())
}

func TestNetworkChangeResumesWithAnEarlyHello(t *testing.T) {
	c := startCluster(t)
	student, tutor := c.joinParticipant("student"), c.joinParticipant("tutor")
	student.NotifyNetworkChange()
	require.Eventually(t, func() bool { return len(student.getWelcomes()) > 1 }, 30*time.Second, 10*time.Millisecond)
	require.EqualValues(t, 1, c.getStatus().Signaling.EarlyHellos)
	_, err := student.SetSubscribed(tutor.findParticipant("tutor").Tracks[0].ID, false).Wait(newContext(t))
	require.NoError(t, err)
}
