package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A timer for each room with speech cost nearly idle nodes a quarter more CPU time.
func TestSpeechIsAnnouncedOnceAndNeedsNoTimer(t *testing.T) {
	r := newRouter(&Room{})
	var announced [][]uint64
	r.room.SetSpeakerHandler(func(transportIDs []uint64) { announced = append(announced, transportIDs) })
	speaker := &peer{}
	speaker.entry.ID = 7
	r.peers, r.now = map[peerKey]*peer{{transportID: 7}: speaker, {transportID: 8}: {}}, time.Now()
	for range 50 {
		r.now = r.now.Add(20 * time.Millisecond)
		speaker.speech.AddLevel(r.now, 0)
		r.announceSpeakers()
		require.False(t, r.needsTimer())
	}
	r.now = r.now.Add(time.Second)
	r.announceSpeakers()
	require.Equal(t, [][]uint64{{7}, {}}, announced)
}

func TestLoudnessIsReportedOnRequestUntilTheSpeechHasEnded(t *testing.T) {
	r := newRouter(&Room{})
	var reported []map[uint64]float64
	r.room.SetLoudnessHandler(func(loudness map[uint64]float64) { reported = append(reported, loudness) })
	speaker := &peer{}
	speaker.entry.ID = 7
	r.peers, r.now = map[peerKey]*peer{{transportID: 7}: speaker, {transportID: 8}: {}}, time.Now()
	for range 50 {
		r.now = r.now.Add(20 * time.Millisecond)
		speaker.speech.AddLevel(r.now, 30)
		r.announceSpeakers()
	}
	require.Empty(t, reported)

	r.table.NeedsLoudness = true
	for range 3 {
		r.announceSpeakers()
		r.now = r.now.Add(time.Second)
	}
	require.Len(t, reported, 2)
	require.InDeltaMapValues(t, map[uint64]float64{7: -30}, reported[0], 1)
	require.Empty(t, reported[1])
}
