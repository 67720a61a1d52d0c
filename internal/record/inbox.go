package record

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/record/assembly"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// A room's disk is too slow once its inbox has waited maxInboxAge, or has maxInboxBytes.
	maxInboxAge   = 10 * time.Second
	maxInboxBytes = 64 << 20
	// inputOverheadBytes is charged for each input, beside its payload or message.
	inputOverheadBytes = 256
)

// unrecordedEventTypes tell what other participants receive, or nothing at all.
var unrecordedEventTypes = []protocol.EventType{protocol.EventSubscribed, protocol.EventUnsubscribed, protocol.EventSkipped}

// input is what one callback of the session has reported.
type input struct {
	// packet.ArrivedAt is the time of any input. The rest of packet is valid if trackID is set.
	packet  assembly.Packet
	trackID string
	codec   protocol.Codec
	// apply is set for every other input.
	apply func(w *writer, now time.Duration)
}

// inbox passes a session's callbacks to its writer, so that they never wait for the disk. It is safe for concurrent use.
type inbox struct {
	startedAt time.Time
	// overflow is closed when the writer has fallen too far behind. The inbox then ignores all inputs.
	overflow chan struct{}

	mutex     sync.Mutex
	inputs    []input
	byteCount int
	// closedAt is valid if isClosed.
	closedAt time.Duration
	isClosed bool
}

func newInbox() *inbox { return &inbox{startedAt: time.Now(), overflow: make(chan struct{})} }

// bindCallbacks returns config with the callbacks that fill b, and the codecs that a writer takes.
func (b *inbox) bindCallbacks(config client.Config) client.Config {
	config.OnPacket, config.OnEvent = b.addPacket, b.addEvent
	config.VideoCodecs = []protocol.Codec{protocol.CodecH264}
	config.OnStateChange = func(state client.State) {
		b.addInput(0, input{apply: func(w *writer, now time.Duration) { w.applyState(now, state) }})
	}
	config.OnPausedChange = func(trackIDs []string) {
		b.addInput(0, input{apply: func(w *writer, now time.Duration) { w.applyPauses(now, trackIDs) }})
	}
	return config
}

func (b *inbox) addPacket(received client.Packet) {
	header := &received.RTP.Header
	packet := assembly.Packet{
		SequenceNumber: header.SequenceNumber, Timestamp: header.Timestamp, Marker: header.Marker,
		Rotation: received.GetRotation(), Payload: bytes.Clone(received.RTP.Payload),
	}
	if !received.CaptureTime.IsZero() {
		packet.CapturedAt, packet.HasCaptureTime = time.Duration(received.CaptureTime.UnixNano()), true
	}
	b.addInput(len(packet.Payload), input{trackID: received.TrackID, codec: received.Codec, packet: packet})
}

// addEvent drops a private message, which arrives if its sender names the recorder.
func (b *inbox) addEvent(event protocol.Event) {
	message := event.Message
	if slices.Contains(unrecordedEventTypes, event.Type) || message != nil && message.To != nil {
		return
	}
	byteCount := inputOverheadBytes
	if message != nil {
		byteCount += len(message.Data)
	}
	b.addInput(byteCount, input{apply: func(w *writer, now time.Duration) { w.applyEvent(now, &event) }})
}

func (b *inbox) addInput(byteCount int, added input) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return
	}
	now := time.Since(b.startedAt)
	added.packet.ArrivedAt = now
	b.inputs, b.byteCount = append(b.inputs, added), b.byteCount+byteCount+inputOverheadBytes
	if b.byteCount > maxInboxBytes || now-b.inputs[0].packet.ArrivedAt > maxInboxAge {
		b.closedAt, b.isClosed = now, true
		close(b.overflow)
	}
}

// takeInputs returns all inputs until now, and keeps spare, which is cleared, for the next ones.
func (b *inbox) takeInputs(spare []input) (inputs []input, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	inputs, b.inputs, b.byteCount = b.inputs, spare[:0], 0
	if b.isClosed {
		return inputs, b.closedAt
	}
	return inputs, time.Since(b.startedAt)
}

// closeInbox fixes the end of the recording, however long the writer still takes.
func (b *inbox) closeInbox() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		b.closedAt, b.isClosed = time.Since(b.startedAt), true
	}
}
