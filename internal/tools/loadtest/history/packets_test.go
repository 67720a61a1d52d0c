package history

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// listNumbers returns "first-last" for each run, with "k" appended if it completed a keyframe.
func listNumbers(records []Record) (runs []string) {
	for _, record := range records {
		if run := record.Packets; run != nil {
			text := fmt.Sprintf("%d-%d", run.First, run.Last)
			if run.KeyframeArrival != 0 {
				text += "k"
			}
			runs = append(runs, text)
		}
	}
	return runs
}

// receiver receives one track whose packets 10 to 12 are a keyframe.
type receiver struct {
	*testRecorder
	client *Client
	node   string
	delay  time.Duration
}

func (r *receiver) receivePackets(numbers ...uint64) {
	for _, number := range numbers {
		packet := Packet{Number: number, Sent: r.Now(), Keyframe: number >= 10 && number <= 12, Index: int(number) - 10, Count: 3}
		r.client.RecordPacketReceived("camera", r.node, packet, packet.Sent+r.delay)
	}
}

func newReceiver(t *testing.T) *receiver {
	recorder := newTestRecorder(t, t.TempDir())
	return &receiver{testRecorder: recorder, client: recorder.AddClient("room", ClientInfo{})}
}

func TestRunsFollowPacketNumbers(t *testing.T) {
	for _, test := range []struct {
		numbers  []uint64
		expected []string
	}{
		{[]uint64{0, 1, 2}, []string{"0-2"}},
		{[]uint64{1, 2, 4, 5}, []string{"1-2", "4-5"}},
		{[]uint64{1, 2, 2, 3}, []string{"1-2", "2-3"}},
		{[]uint64{9, 10, 11, 12, 13}, []string{"9-13k"}},
		{[]uint64{10, 12, 13, 11}, []string{"10-10", "12-13", "11-11k"}},
		{[]uint64{10, 10, 12}, []string{"10-10", "10-10", "12-12"}},
	} {
		r := newReceiver(t)
		r.receivePackets(test.numbers...)
		_, records := r.finishRun(t)
		assert.Equal(t, test.expected, listNumbers(records), "numbers %v", test.numbers)
	}
}

func TestOlderKeyframeCompletesAfterANewerOneHasStarted(t *testing.T) {
	r := newReceiver(t)
	r.receivePackets(10, 12)
	r.client.RecordPacketReceived("camera", "", Packet{Number: 20, Sent: r.Now(), Keyframe: true, Count: 3}, r.Now())
	r.receivePackets(11)
	_, records := r.finishRun(t)
	assert.Equal(t, []string{"10-10", "12-12", "20-20", "11-11k"}, listNumbers(records))
}

func TestRunsEndAtBoundaries(t *testing.T) {
	for name, crossBoundary := range map[string]func(r *receiver){
		"source node":  func(r *receiver) { r.node = "node-1" },
		"send gap":     func(r *receiver) { r.now.Add(int64(time.Second)); r.delay = -time.Second },
		"arrival gap":  func(r *receiver) { r.delay = time.Second },
		"stall":        func(r *receiver) { r.delay = 2 * maxDelayIncrease },
		"phase":        func(r *receiver) { r.MarkPhase(MeasureStart) },
		"node fault":   func(r *receiver) { r.StartFault(Fault{Action: PauseNode, Node: "node-0"}) },
		"client fault": func(r *receiver) { r.client.StartFault(SwitchNetwork) },
	} {
		r := newReceiver(t)
		r.receivePackets(1, 2)
		crossBoundary(r)
		r.receivePackets(3, 4)
		_, records := r.finishRun(t)
		assert.Equal(t, []string{"1-2", "3-4"}, listNumbers(records), name)
	}
}

func TestOnlyTheFirstCorruptPacketIsStored(t *testing.T) {
	r := newReceiver(t)
	for range 3 {
		r.client.RecordCorruptPacket("camera", errors.New("checksum mismatch"))
	}
	_, records := r.finishRun(t)
	assert.Len(t, records, 2)
}

func TestRecordingAPacketDoesNotAllocate(t *testing.T) {
	r := newReceiver(t)
	packet := Packet{Keyframe: true, Count: 1}
	assert.Zero(t, testing.AllocsPerRun(1000, func() {
		packet.Number++
		r.client.RecordPacketSent("camera", packet)
		r.client.RecordPacketReceived("camera", "node-0", packet, 1)
	}))
	r.finishRun(t)
}

func BenchmarkRecordPacketReceived(b *testing.B) {
	recorder := newTestRecorder(b, b.TempDir())
	client := recorder.AddClient("room", ClientInfo{})
	var trackIDs [64]string
	for i := range trackIDs {
		trackIDs[i] = fmt.Sprintf("track-%06d", i)
	}
	for i := uint64(0); b.Loop(); i++ {
		client.RecordPacketReceived(trackIDs[i%64], "node-0", Packet{Number: i / 64}, 1)
	}
	recorder.finishRun(b)
}
