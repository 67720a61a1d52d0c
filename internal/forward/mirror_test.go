package forward

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// mirroredRoom samples every packet of a simulcastRoom for a standby on the same engine.
type mirroredRoom struct {
	*simulcastRoom
	standby *Room
	calls   []MirrorCall
}

func newMirroredRoom(t *testing.T, maxHeights ...uint16) *mirroredRoom {
	r := &mirroredRoom{simulcastRoom: newSimulcastRoom(t, maxHeights...)}
	r.standby = r.engine.OpenRoom()
	r.applyMirroredEntries()
	r.router.setMirror(&MirrorConfig{Epoch: 1, SampleInterval: 1, Send: func(call MirrorCall) { r.calls = append(r.calls, call) }})
	r.runMirrored(time.Second)
	return r
}

func (r *mirroredRoom) applyMirroredEntries() {
	next := table.Table{Transports: append([]table.Transport{}, r.entries...), Activation: table.Activation{Epoch: 1}}
	r.router.processBatch(r.worker, r.now, &inputBatch{table: &next})
}

func (r *mirroredRoom) setMirroredPreference(preference table.Preference) {
	r.entries[1].Preferences = table.Preferences{Tracks: map[string]table.Preference{camera: preference}}
	r.applyMirroredEntries()
}

// finishCalls keeps the engine's workers from running the room, which the test steps.
func (r *mirroredRoom) finishCalls(getReply func(message []byte) []byte) {
	r.isScheduled = true
	for _, call := range r.calls {
		call.Finish(getReply(call.Message))
	}
	r.calls = nil
}

func (r *mirroredRoom) deliverMessage(message []byte) []byte {
	reply, err := r.standby.ReceiveMirror(message)
	require.NoError(r.t, err)
	return reply
}

// runMirrored returns the counts of that time.
func (r *mirroredRoom) runMirrored(duration time.Duration) mirror.Counts {
	r.engine.mirrorCounts.Counts = mirror.Counts{}
	for range duration / frameInterval {
		r.sendFrames(frameInterval)
		r.finishCalls(r.deliverMessage)
	}
	return r.engine.GetMirrorCounts()
}

func (r *mirroredRoom) requireExactPredictions() {
	r.runMirrored(time.Second)
	counts := r.runMirrored(time.Second)
	require.NotZero(r.t, counts.Video.Matched)
	require.Equal(r.t, mirror.Counts{Video: mirror.Predictions{Matched: counts.Video.Matched}}, counts)
}

func (r *mirroredRoom) getDownlink() *downlink {
	return r.router.peers[peerKey{transportID: 1}].downlinks[200]
}

func TestStandbyPredictsEveryLayerAcrossSwitches(t *testing.T) {
	r := newMirroredRoom(t, 180, 360, 0)
	r.requireExactPredictions()
	for _, preference := range []table.Preference{{MaxHeight: 720}, {Hidden: true}, {MaxHeight: 360}} {
		r.setMirroredPreference(preference)
		counts := r.runMirrored(time.Second)
		require.Zero(t, counts.Video.Wrong)
		require.Less(t, counts.Video.Unknown, counts.Video.Matched/10)
		r.requireExactPredictions()
	}
	offsets, _ := r.getDownlink().GetOffsets()
	require.NotZero(t, offsets.Shift.PictureID, "the predictions include rewritten payloads")
}

func TestStandbyDoesNotPredictAReducedFrameRate(t *testing.T) {
	r := newMirroredRoom(t, 0)
	for range 20 {
		r.router.nextMaintenanceAt = r.now.Add(time.Hour) // An allocation would restore the full rate.
		r.getDownlink().SetTemporalLayer(codec.MaxTemporalLayer - 1)
		require.Zero(t, r.runMirrored(frameInterval).Video.Wrong)
	}
	counts := r.runMirrored(time.Second)
	require.Equal(t, mirror.Counts{Video: mirror.Predictions{Unknown: counts.Video.Unknown}}, counts)
	require.NotZero(t, counts.Video.Unknown)
}

func TestStandbyCountsAWrongCheckpoint(t *testing.T) {
	for name, corrupt := range map[string]func(r *mirroredRoom, d *downlink, u *uplink){
		"timestamp": func(r *mirroredRoom, d *downlink, u *uplink) {
			packet, _ := u.cache.Find(r.now, u.NextIndex()-1)
			output, _ := d.Rewrite(r.now, packet)
			output.Timestamp++
			r.router.mirror.sample.AddOutput(d.peer.mirror.downlinks[d], codec.VP8, output)
		},
		"keys": func(r *mirroredRoom, _ *downlink, u *uplink) {
			r.router.mirror.sample = u.peer.mirror.NewSample(append([]byte{0x80, 96, 0, 0, 0, 0, 0, 0, 0, 0, 0, 52}, make([]byte, 40)...), true)
			r.router.mirror.sample.AddUnpredictableOutput()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newMirroredRoom(t, 0)
			d := r.getDownlink()
			m, u := r.router.mirror, d.track.source
			m.SampleInterval, m.nextMessageAt = 1<<32-1, r.now.Add(time.Hour)
			r.sendFrames(frameInterval)
			m.sample = u.peer.mirror.NewSample(r.lastDatagram, true)
			corrupt(r, d, u)
			m.sender.AddSample(m.sample)
			m.sample, m.nextMessageAt = nil, r.now
			require.EqualValues(t, 1, r.runMirrored(time.Second).Video.Wrong)
		})
	}
}

// The subscribers' decoders also show that none of this disturbs the media.
func TestMirrorSurvivesLostRepeatedAndLateMessages(t *testing.T) {
	r, random := newMirroredRoom(t, 180, 0), rand.New(rand.NewPCG(1, 1))
	var earlierMessages [][]byte
	for range 600 {
		if random.IntN(15) == 0 {
			r.setMirroredPreference(table.Preference{MaxHeight: 180 << random.IntN(3), Hidden: random.IntN(5) == 0})
		}
		r.sendFrames(frameInterval)
		if random.IntN(3) == 0 {
			continue
		}
		r.finishCalls(func(message []byte) []byte {
			earlierMessages = append(earlierMessages, message)
			switch random.IntN(20) {
			case 0, 1:
				return nil
			case 2, 3:
				r.deliverMessage(message)
				return nil
			case 4:
				r.deliverMessage(earlierMessages[random.IntN(len(earlierMessages))])
			case 5:
				r.standby = r.engine.OpenRoom()
			}
			return r.deliverMessage(message)
		})
	}
	counts := r.engine.GetMirrorCounts()
	require.Zero(t, counts.Video.Wrong)
	require.NotZero(t, counts.Deferrals)
	r.setMirroredPreference(table.Preference{})
	r.requireExactPredictions()
}

func TestMirrorEndsWithItsEpochAndItsKeysWithTheRoom(t *testing.T) {
	r := newMirroredRoom(t, 0)
	r.applyEntries()
	require.Zero(t, r.runMirrored(time.Second).Video.Unknown)
	require.Nil(t, r.router.mirror)

	require.NotNil(t, r.standby.standbyMirror.receiver)
	r.standby.Close()
	require.Nil(t, r.deliverMessage(nil))
	require.Nil(t, r.standby.standbyMirror.receiver)
}
