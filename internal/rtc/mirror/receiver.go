package mirror

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// Receiver is the standby's end. It follows the Sender whose first message it has got last.
type Receiver struct {
	random *rand.Rand
	ledger Ledger
	// current is nil while the Receiver follows no Sender.
	current *receiverSession
	// hasNewList tells that the result of ListInheritable has changed.
	hasNewList bool
}

type receiverSession struct {
	id, sequence uint64
	token        indexgrant.Token
	// lastReply answers the message with sequence again.
	lastReply []byte
	Checkpoint
}

// Checkpoint is all that a standby has been sent.
type Checkpoint struct {
	// Transports is keyed by id.
	Transports map[uint64]*Inheritance
	// TableSequence is the room's last event that the active replica had applied. Its last message arrived at ReceivedAt.
	TableSequence uint64
	ReceivedAt    time.Time
}

// Inheritance is what a standby holds of one transport.
type Inheritance struct {
	Association
	id        uint64
	standby   *indexgrant.Standby[Mapping]
	holder    *indexgrant.Holder[Mapping]
	signaling []byte
	// Link arrived at LinkReceivedAt.
	Link           transport.Link
	LinkReceivedAt time.Time
	Bindings       []Binding
	// Uplinks and Positions are keyed by SSRC.
	Uplinks   map[uint32]*InheritedUplink
	Positions map[uint32]Position
}

// InheritedUplink has Measurements that arrived at MeasuredAt.
type InheritedUplink struct {
	UplinkState
	MeasuredAt time.Time
}

// NewReceiver returns a Receiver that draws its tokens from random, which must be unpredictable, and records their outcomes in ledger.
func NewReceiver(random *rand.Rand, ledger Ledger) *Receiver {
	return &Receiver{random: random, ledger: ledger}
}

// ReceiveMessage applies a Sender's message once, and returns the reply. It does not retain data.
func (r *Receiver) ReceiveMessage(now time.Time, data []byte) (encodedReply []byte, err error) {
	m, err := decode(data, visitMessage)
	switch s := r.current; {
	case err != nil:
		return nil, err
	case m.release != nil:
		if s != nil && s.token == *m.release && m.isReleaseForced {
			r.Release(now)
		}
		return AnswerRelease(r.ledger, data), nil
	case s != nil && m.session == s.id && m.sequence == s.sequence:
		return s.lastReply, nil
	case m.sequence == 1 && (s == nil || m.session != s.id):
		return r.startSession(now, m.session), nil
	case s == nil || m.session != s.id || m.sequence != s.sequence+1:
		return encode(&reply{isRefused: true}, visitReply), nil
	}
	return r.applyMessage(now, &m), nil
}

func (r *Receiver) startSession(now time.Time, id uint64) (encodedReply []byte) {
	r.Release(now)
	s := &receiverSession{id: id, sequence: 1, Checkpoint: Checkpoint{Transports: map[uint64]*Inheritance{}}}
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.token[:0], r.random.Uint64()), r.random.Uint64())
	r.current, s.lastReply = s, encode(&reply{token: &s.token}, visitReply)
	return s.lastReply
}

func (r *Receiver) applyMessage(now time.Time, m *message) (encodedReply []byte) {
	s, answer := r.current, reply{}
	for index := range m.changes {
		change := &m.changes[index]
		if change.association != nil && s.Transports[change.id] == nil {
			s.Transports[change.id] = newInheritance(change.id, s.token, *change.association)
		}
		t := s.Transports[change.id]
		if t == nil {
			continue
		}
		t.applyChange(now, change)
		if change.update != nil {
			if accepted, isAccepted := t.applyUpdate(*change.update); isAccepted {
				answer.acknowledgements = append(answer.acknowledgements, acknowledgement{change.id, accepted})
			}
		}
		r.hasNewList = r.hasNewList || change.association != nil || change.signaling != nil
	}
	for _, id := range m.closedIDs {
		delete(s.Transports, id)
		r.hasNewList = true
	}
	s.sequence, s.lastReply, s.TableSequence, s.ReceivedAt = m.sequence, encode(&answer, visitReply), m.tableSequence, now
	return s.lastReply
}

func newInheritance(id uint64, token indexgrant.Token, association Association) *Inheritance {
	association.Keys = bytes.Clone(association.Keys)
	return &Inheritance{
		Association: association, id: id, standby: indexgrant.NewStandby[Mapping](token),
		Uplinks: map[uint32]*InheritedUplink{}, Positions: map[uint32]Position{},
	}
}

func (t *Inheritance) applyChange(now time.Time, change *transportChange) {
	if change.signaling != nil {
		t.signaling = append([]byte(nil), *change.signaling...)
	}
	if change.link != nil {
		t.applyLink(now, *change.link)
	}
	if len(change.bindings) > 0 {
		t.Bindings = change.bindings
	}
	t.applyUplinks(now, change)
	for _, position := range change.positions {
		if position.value.age >= 0 {
			position.value.SentAt = now.Add(-position.value.age)
		}
		t.Positions[position.ssrc] = position.value.Position
	}
}

// applyLink keeps the windows that link omits because they have not changed, up to maxWindowCount.
func (t *Inheritance) applyLink(now time.Time, link transport.Link) {
	const maxWindowCount = 2048
	windows := slices.DeleteFunc(t.Link.Windows, func(previous transport.Window) bool {
		return slices.ContainsFunc(link.Windows, func(window transport.Window) bool { return window.WindowKey == previous.WindowKey })
	})
	windows = append(windows, link.Windows...)
	link.Windows = slices.Delete(windows, 0, max(len(windows)-maxWindowCount, 0))
	t.Link, t.LinkReceivedAt = link, now
}

func (t *Inheritance) applyUplinks(now time.Time, change *transportChange) {
	for _, uplink := range change.uplinks {
		if t.Uplinks[uplink.SSRC] == nil {
			t.Uplinks[uplink.SSRC] = &InheritedUplink{}
		}
		t.Uplinks[uplink.SSRC].Uplink = uplink
	}
	for _, progress := range change.progress {
		if state := t.Uplinks[progress.ssrc]; state != nil {
			state.Progress = progress.value
		}
	}
	for _, measurements := range change.measurements {
		if state := t.Uplinks[measurements.ssrc]; state != nil {
			state.Measurements, state.MeasuredAt = measurements.value, now
		}
	}
	for _, ssrc := range change.closedSSRCs {
		delete(t.Uplinks, ssrc)
	}
}

func (t *Inheritance) applyUpdate(update indexgrant.Update[Mapping]) (accepted indexgrant.Acknowledgement, isAccepted bool) {
	for _, ssrc := range update.ClosedSSRCs {
		delete(t.Positions, ssrc)
	}
	return t.standby.ReceiveUpdate(update)
}

// TakeNewList returns the transports that r could continue, sorted by id, if those have changed since the last call.
func (r *Receiver) TakeNewList() (list []table.Inheritable, hasChanged bool) {
	if hasChanged, r.hasNewList = r.hasNewList, false; !hasChanged || r.current == nil {
		return nil, hasChanged
	}
	for _, id := range slices.Sorted(maps.Keys(r.current.Transports)) {
		t := r.current.Transports[id]
		if grant, firstSSRC, found := t.standby.GetGrant(); found {
			list = append(list, table.Inheritable{ID: id, Epoch: grant.Epoch, FirstSSRC: firstSSRC, Signaling: t.signaling})
		}
	}
	return list, true
}

// CountPins returns how many downlinks r could continue without a gap.
func (r *Receiver) CountPins() (count int) {
	if r.current != nil {
		for _, t := range r.current.Transports {
			count += t.standby.CountPins()
		}
	}
	return count
}

// Release drops the state of r with its keys, so that its Sender can take the grants back.
func (r *Receiver) Release(now time.Time) { r.endSession(now, Released) }

// Activate ends the session of r, and returns its state with the right to send. That has no transports if r follows no Sender.
func (r *Receiver) Activate(now time.Time) Checkpoint {
	if r.current == nil {
		return Checkpoint{}
	}
	checkpoint := r.current.Checkpoint
	r.endSession(now, Activated)
	maps.DeleteFunc(checkpoint.Transports, func(_ uint64, t *Inheritance) bool {
		t.holder = t.standby.Activate()
		return t.holder == nil
	})
	return checkpoint
}

func (r *Receiver) endSession(now time.Time, outcome Outcome) {
	if s := r.current; s != nil {
		r.ledger.RecordOutcome(now, s.token, outcome)
		r.current, r.hasNewList = nil, r.hasNewList || len(s.Transports) > 0
	}
}

// GetFirstSSRC returns the start of the block of SSRCs that belongs to the standby.
func (t *Inheritance) GetFirstSSRC() uint32 { return t.holder.GetFirstSSRC() }
