package mirror

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// maxSampleBytes bounds the samples of one message. Further ones are dropped, so a slow standby costs no memory.
const maxSampleBytes = 64 << 10

// Sender is the active replica's end, for one standby and one epoch. It has at most one message in flight.
type Sender struct {
	random     *rand.Rand
	epoch      int64
	transports []*Transport
	lastID     uint64
	// next has the session, the last sequence, and the samples and closed ids for the next message.
	next        message
	sampleBytes int
	buffer      []byte
	// pending is the encoded message that has no reply yet.
	pending []byte
	// deferred are the downlinks whose new mapping waits for the end of a pin.
	deferred []*Downlink
	counts   Counts
}

// Counts are totals of a Sender or of a Receiver.
type Counts struct {
	// Audio and Video count a Receiver's predictions.
	Audio, Video Predictions
	// Deferrals counts the times that a downlink would have waited for the standby, and DeferredTime adds those waits.
	Deferrals    uint64
	DeferredTime time.Duration
}

// Predictions counts sampled packets by what the standby would have sent.
type Predictions struct {
	// Matched is the same packet. Unknown is none, because the standby would have skipped ahead. Wrong is another packet.
	Matched, Unknown, Wrong uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Audio.add(other.Audio)
	c.Video.add(other.Video)
	c.Deferrals += other.Deferrals
	c.DeferredTime += other.DeferredTime
}

func (p *Predictions) add(other Predictions) {
	*p = Predictions{p.Matched + other.Matched, p.Unknown + other.Unknown, p.Wrong + other.Wrong}
}

// NewSender returns a Sender without transports.
func NewSender(epoch int64, random *rand.Rand) *Sender {
	return &Sender{random: random, epoch: epoch, next: message{session: random.Uint64()}}
}

// OpenTransport adds a transport that has keys.
func (s *Sender) OpenTransport(association Association) *Transport {
	return s.addTransport(s.lastID+1, association, indexgrant.NewHolder[Mapping](0))
}

func (s *Sender) addTransport(id uint64, association Association, holder *indexgrant.Holder[Mapping]) *Transport {
	t := &Transport{sender: s, id: id, association: association, holder: holder, uplinks: map[uint32]uplinkState{}}
	s.transports, s.lastID = append(s.transports, t), max(s.lastID, id)
	return t
}

// Redirect starts again with another standby, or with one that has lost its state. A transport whose earlier grant is
// still open is mirrored only after ReceiveClaim.
func (s *Sender) Redirect(epoch int64) {
	s.epoch, s.next, s.pending, s.sampleBytes = epoch, message{session: s.random.Uint64()}, nil, 0
	for _, t := range s.transports {
		*t = Transport{sender: s, id: t.id, association: t.association, holder: t.holder, uplinks: map[uint32]uplinkState{}}
	}
}

// ReceiveClaim is indexgrant.Holder.ReceiveClaim for every transport. The caller must then Redirect s.
func (s *Sender) ReceiveClaim(now time.Time, previousEpoch int64) {
	for _, t := range s.transports {
		t.holder.ReceiveClaim(previousEpoch)
	}
	s.deferred = slices.DeleteFunc(s.deferred, func(d *Downlink) bool { return d.endDeferral(now) })
}

// CloseTransport makes the standby drop t with its keys.
func (s *Sender) CloseTransport(t *Transport) {
	s.transports = slices.DeleteFunc(s.transports, func(other *Transport) bool { return other == t })
	s.deferred = slices.DeleteFunc(s.deferred, func(d *Downlink) bool { return d.transport == t })
	s.next.closedIDs = append(s.next.closedIDs, t.id)
}

// NewSample starts the sample of a datagram that t has received on an uplink's own SSRC.
func (t *Transport) NewSample(datagram []byte, isVideo bool) *Sample {
	return &Sample{transportID: t.id, isVideo: isVideo, datagram: bytes.Clone(datagram)}
}

// AddOutput adds the packet that d has sent for the datagram, unless it has one of d.
func (s *Sample) AddOutput(d *Downlink, format codec.Codec, packet rtpstream.Packet) {
	t, ssrc := d.transport, d.stream.SSRC()
	if count := len(s.outputs); count == 0 || s.outputs[count-1].transportID != t.id || s.outputs[count-1].ssrc != ssrc {
		s.outputs = append(s.outputs, output{t.id, ssrc, packet.Index, computeDigest(format, packet, &t.sender.buffer)})
	}
}

// AddUnpredictableOutput adds a packet that no grant covers.
func (s *Sample) AddUnpredictableOutput() { s.outputs = append(s.outputs, output{}) }

// AddSample queues sample for the next message.
func (s *Sender) AddSample(sample *Sample) {
	const outputBytes = 16
	if len(sample.outputs) > 0 && s.sampleBytes < maxSampleBytes {
		s.next.samples = append(s.next.samples, *sample)
		s.sampleBytes += len(sample.datagram) + outputBytes*len(sample.outputs)
	}
}

// IsUrgent reports whether a downlink waits for the standby.
func (s *Sender) IsUrgent() bool { return len(s.deferred) > 0 }

// HasPendingMessage reports whether GetMessage repeats its last result.
func (s *Sender) HasPendingMessage() bool { return s.pending != nil }

// GetMessage returns the message for the Receiver, or nil if there is none. It returns the same one until ReceiveReply.
// A message may have keys, and must never be logged or stored.
func (s *Sender) GetMessage() []byte {
	if s.pending != nil {
		return s.pending
	}
	m := s.next
	for _, t := range s.transports {
		if change, isNeeded := t.takeChange(); isNeeded {
			m.changes = append(m.changes, change)
		}
	}
	if len(m.samples)+len(m.changes)+len(m.closedIDs) > 0 {
		m.sequence++
		s.pending, s.next, s.sampleBytes = encode(&m, visitMessage), message{session: m.session, sequence: m.sequence}, 0
	}
	return s.pending
}

// ReceiveReply takes the reply to the last result of GetMessage. If it returns false, the standby has lost its state, and
// needs Redirect.
func (s *Sender) ReceiveReply(now time.Time, data []byte) (canContinue bool) {
	r, err := decode(data, visitReply)
	if err != nil || r.isRefused {
		return false
	}
	s.pending = nil
	for _, issued := range r.tokens {
		if t := s.findTransport(issued.transportID); t != nil && !t.isGranted {
			t.isGranted = t.holder.OpenGrant(issued.token, s.epoch) == nil
			t.hasUnsentAssociation = t.isGranted
		}
	}
	for _, a := range r.acknowledgements {
		if t := s.findTransport(a.transportID); t != nil {
			t.holder.ReceiveAcknowledgement(a.Acknowledgement)
		}
	}
	s.deferred = slices.DeleteFunc(s.deferred, func(d *Downlink) bool { return d.endDeferral(now) })
	return true
}

func (s *Sender) findTransport(id uint64) *Transport {
	if i := slices.IndexFunc(s.transports, func(t *Transport) bool { return t.id == id }); i >= 0 {
		return s.transports[i]
	}
	return nil
}

// TakeCounts returns the totals since the last call.
func (s *Sender) TakeCounts() (counts Counts) {
	counts, s.counts = s.counts, Counts{}
	return counts
}
