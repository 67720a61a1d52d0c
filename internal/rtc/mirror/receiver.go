package mirror

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// Receiver is the standby's end. It follows the Sender whose first message it has got last.
type Receiver struct {
	random            *rand.Rand
	session, sequence uint64
	// lastReply answers the message with sequence again.
	lastReply  []byte
	transports map[uint64]*standbyTransport
	plaintext  transport.Plaintext
	buffer     []byte
}

type standbyTransport struct {
	standby *indexgrant.Standby[Mapping]
	// session is nil until the association has arrived.
	session     *transport.Session
	association Association
	uplinks     map[uint32]uplinkState
}

// NewReceiver returns a Receiver that draws its tokens from random, which must be unpredictable.
func NewReceiver(random *rand.Rand) *Receiver { return &Receiver{random: random} }

// ReceiveMessage applies a result of Sender.GetMessage once, and returns the reply and the outcomes of its samples.
func (r *Receiver) ReceiveMessage(now time.Time, data []byte) (encodedReply []byte, counts Counts, err error) {
	m, err := decode(data, visitMessage)
	switch {
	case err != nil:
		return nil, counts, err
	case m.session == r.session && m.sequence == r.sequence && r.lastReply != nil:
		return r.lastReply, counts, nil
	case m.session != r.session && m.sequence == 1:
		r.session, r.sequence, r.transports = m.session, 0, map[uint64]*standbyTransport{}
	case m.session != r.session || m.sequence != r.sequence+1 || r.transports == nil:
		return encode(&reply{isRefused: true}, visitReply), counts, nil
	}
	for _, sample := range m.samples {
		r.checkSample(now, sample, &counts)
	}
	var answer reply
	for _, change := range m.changes {
		if err := r.applyChange(change, &answer); err != nil {
			*r = Receiver{random: r.random}
			return nil, counts, err
		}
	}
	for _, id := range m.closedIDs {
		delete(r.transports, id)
	}
	r.sequence, r.lastReply = m.sequence, encode(&answer, visitReply)
	return r.lastReply, counts, nil
}

func (r *Receiver) applyChange(change transportChange, answer *reply) error {
	t := r.transports[change.id]
	if t == nil {
		var token indexgrant.Token
		binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(token[:0], r.random.Uint64()), r.random.Uint64())
		r.transports[change.id] = &standbyTransport{standby: indexgrant.NewStandby[Mapping](token), uplinks: map[uint32]uplinkState{}}
		answer.tokens = append(answer.tokens, issuedToken{change.id, token})
		return nil
	}
	if change.association != nil {
		if err := t.adoptAssociation(change.association); err != nil {
			return err
		}
	}
	t.applyUplinks(change)
	if change.update != nil {
		if accepted, isAccepted := t.standby.ReceiveUpdate(*change.update); isAccepted {
			answer.acknowledgements = append(answer.acknowledgements, acknowledgement{change.id, accepted})
		}
	}
	return nil
}

func (t *standbyTransport) adoptAssociation(association *Association) error {
	keys, err := transport.ImportKeys(association.Keys)
	if err != nil {
		return err
	}
	t.session, t.association = transport.NewSession(), *association
	t.association.Keys = bytes.Clone(association.Keys)
	t.session.SetKeys(keys)
	t.session.UsesPacketIDs, t.session.UsesParity, t.session.RepeatsDatagrams = association.UsesPacketIDs, association.UsesParity, association.RepeatsDatagrams
	return nil
}

func (t *standbyTransport) applyUplinks(change transportChange) {
	for _, uplink := range change.uplinks {
		t.uplinks[uplink.SSRC] = uplinkState{uplink, t.uplinks[uplink.SSRC].progress}
	}
	for _, progress := range change.progress {
		if state, found := t.uplinks[progress.SSRC]; found {
			t.uplinks[progress.SSRC] = uplinkState{state.uplink, progress}
		}
	}
	for _, ssrc := range change.closedSSRCs {
		delete(t.uplinks, ssrc)
	}
}

// checkSample handles the datagram as a replica would that had just taken over.
func (r *Receiver) checkSample(now time.Time, sample Sample, counts *Counts) {
	predictions := &counts.Audio
	if sample.isVideo {
		predictions = &counts.Video
	}
	publisher := r.transports[sample.transportID]
	if publisher == nil || publisher.session == nil || transport.Classify(sample.datagram) != transport.SRTP {
		predictions.Unknown += uint64(len(sample.outputs))
		return
	}
	source, isKnown := publisher.uplinks[transport.ReadSSRC(sample.datagram)]
	if !isKnown {
		predictions.Unknown += uint64(len(sample.outputs))
		return
	}
	inbound := publisher.session.ContinueInbound(source.uplink.Stream, source.progress.NextIndex)
	if publisher.session.ReceiveRTP(now, sample.datagram, inbound, &r.plaintext) != nil {
		predictions.Wrong += uint64(len(sample.outputs))
		return
	}
	for _, sent := range sample.outputs {
		switch packet, isPredicted := r.predictPacket(now, sample.transportID, source, sent); {
		case !isPredicted:
			predictions.Unknown++
		case computeDigest(source.uplink.Codec, packet, &r.buffer) == sent.digest:
			predictions.Matched++
		default:
			predictions.Wrong++
		}
	}
}

// predictPacket returns what the standby would send for r.plaintext, if the number of sent is pinned. A pin to another source
// yields an empty packet, which matches none.
func (r *Receiver) predictPacket(now time.Time, publisherID uint64, source uplinkState, sent output) (packet rtpstream.Packet, isPredicted bool) {
	subscriber := r.transports[sent.transportID]
	if subscriber == nil {
		return packet, false
	}
	pin, firstNumber := subscriber.standby.FindPin(sent.ssrc, sent.number)
	if pin.TransportID != publisherID || pin.SSRC != source.uplink.SSRC {
		return packet, pin != Mapping{}
	}
	sender := rtpstream.ContinueSender(source.uplink.Stream, pin.Offsets, max(firstNumber-pin.Index, source.uplink.FirstIndex), source.progress.NextIndex)
	packet, isPredicted = sender.Rewrite(now, r.plaintext.Packet)
	offsets, _ := sender.GetOffsets()
	return packet, isPredicted && offsets == pin.Offsets && !source.uplink.Muted
}
