package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySpeakersAreAskedForLongPacketsAndStayAskedInASilence(t *testing.T) {
	r := newRouter(&Room{})
	var asked [][]uint64
	r.room.SetLongPacketHandler(func(transportIDs []uint64) { asked = append(asked, transportIDs) })
	speaker := &peer{router: r}
	speaker.entry.ID = 7
	r.peers, r.now = map[peerKey]*peer{{transportID: 7}: speaker, {transportID: 8}: {router: r}}, time.Now()
	runFor := func(duration time.Duration, level uint8) {
		for range duration / maintenanceInterval {
			r.now = r.now.Add(maintenanceInterval)
			speaker.speech.AddLevel(r.now, level)
			r.shedding.longPackets.update(r, maintenanceInterval)
		}
	}
	runFor(time.Second, 0)
	require.Empty(t, asked)
	r.shedding.directive.LongPacketShare = 1
	runFor(time.Second, 0)
	runFor(2*time.Second, audioLevelMask)
	require.Equal(t, [][]uint64{{7}}, asked)
	r.shedding.directive.LongPacketShare = 0
	runFor(time.Second, 0)
	require.Equal(t, [][]uint64{{7}, {}}, asked)
}

func TestLongPacketsCountAsTheLoadOfShortOnes(t *testing.T) {
	room := newStandbyRoom(t)
	r := room.router
	r.room.SetLongPacketHandler(func([]uint64) {})
	speaker := r.peers[peerKey{transportID: speakerIndex}]
	requests := longPacketRequests{transportIDs: []uint64{speaker.entry.ID}}
	room.sendOriginals(30)
	_, downlinkCount := speaker.takeMicrophonePackets()
	require.Positive(t, downlinkCount)
	room.sendOriginals(20)
	r.activation.Epoch, r.shedding.directive.LongPacketShare = 1, 1
	speaker.speech.AddLevel(r.now.Add(-100*time.Millisecond), 0)
	speaker.speech.AddLevel(r.now, 0)
	require.InDelta(t, (usualAudioPacketRate-20)*(1+downlinkCount), requests.update(r, time.Second), 0)
}
