package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// inheritedIDStep is the difference between the table id of an inherited transport and that of the transport that it replaces.
// It exceeds every ConnectionID.
const inheritedIDStep = 1 << 48

// GetCreatingConnection returns the connection whose Hello has led to the table.Transport with transportID.
func GetCreatingConnection(transportID uint64) ConnectionID {
	return ConnectionID(transportID % inheritedIDStep)
}

// Inheritables is the Input that lists the owner's transports that this standby's engine can continue. It holds until the next one.
type Inheritables struct{ Transports []table.Inheritable }

// signalingHeader precedes the negotiation's snapshot in table.Move.Signaling.
type signalingHeader struct {
	Session     room.SecretHash
	Generation  uint64
	MoveCount   uint32
	ControlsICE bool
	// RelayTicket is padded with zero bytes.
	RelayTicket [maxRelayTicketBytes]byte
}

// inheritance is a standby's copy of one of the owner's transports.
type inheritance struct {
	// Inheritable.Signaling is nil while the owner negotiates. The other fields are then those of its last stable state.
	table.Inheritable
	header     signalingHeader
	negotiator *negotiation.Negotiator
}

// inheritances has at most one element per session.
type inheritances map[room.SecretHash]*inheritance

func (input Inheritables) applyTo(r *Replica) {
	if r.isActive() || r.isStopped {
		return
	}
	previousByID := make(map[uint64]*inheritance, len(r.mover.inheritances))
	for _, previous := range r.mover.inheritances {
		previousByID[previous.ID] = previous
	}
	r.mover.inheritances, r.tableChanged = make(inheritances, len(input.Transports)), true
	for _, offered := range input.Transports {
		next := updateInheritance(previousByID[offered.ID], offered, r.config)
		if next == nil {
			continue
		}
		if other := r.mover.inheritances[next.header.Session]; other == nil || other.header.Generation < next.header.Generation {
			r.mover.inheritances[next.header.Session] = next
		}
	}
}

// updateInheritance returns nil until offered has had a valid Signaling. previous may be nil.
func updateInheritance(previous *inheritance, offered table.Inheritable, config Config) *inheritance {
	if previous != nil && previous.FirstSSRC == offered.FirstSSRC && (len(offered.Signaling) == 0 || bytes.Equal(offered.Signaling, previous.Signaling)) {
		previous.Inheritable = offered
		return previous
	}
	next := &inheritance{Inheritable: offered}
	headerLength, err := binary.Decode(offered.Signaling, binary.BigEndian, &next.header)
	if err != nil {
		return nil
	}
	next.negotiator, err = negotiation.Restore(negotiation.Config{
		Role: negotiation.Impolite, Candidates: config.Endpoint.Candidates, FirstSSRC: new(offered.FirstSSRC), Random: config.Random,
		ControlsICE: next.header.ControlsICE,
	}, offered.Signaling[headerLength:])
	if err != nil {
		return nil
	}
	return next
}

// encodeSignaling returns nil while the session's transport has an outstanding offer.
func encodeSignaling(session *session, endpoint MediaEndpoint) []byte {
	t := session.transport
	snapshot := t.negotiator.EncodeSnapshot()
	if snapshot == nil {
		return nil
	}
	header := signalingHeader{Session: session.hash, Generation: t.generation, MoveCount: t.move.MoveCount, ControlsICE: t.move.ControlsICE}
	if header.ControlsICE {
		copy(header.RelayTicket[:], endpoint.SignUfrag(relayTicketName))
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, header)
	return append(encoded, snapshot...)
}

// findInheritance returns the transport that could replace the session's link here, or nil.
func (i inheritances) findInheritance(session *session, epoch int64) *inheritance {
	found, link := i[session.hash], session.transport
	if found == nil || found.Epoch != epoch || link == nil || !link.move.MayMove {
		return nil
	}
	return found
}

// isConfirmedBy reports whether the client that has sent movable agrees with i, which may be nil.
func (i *inheritance) isConfirmedBy(movable protocol.TransportVersion) bool {
	return i != nil && len(i.Signaling) > 0 && movable == protocol.TransportVersion{TransportID: i.header.Generation, Version: i.negotiator.GetServerVersion()}
}

// buildTransport returns the transport that continues i in place of link.
func (i *inheritance) buildTransport(link *transport) *transport {
	return &transport{
		connection: link.connection + inheritedIDStep, generation: i.header.Generation, createdAt: link.createdAt, awaitedAt: link.awaitedAt,
		negotiator: i.negotiator, codecs: link.codecs, usesAudioCopies: link.usesAudioCopies, hasConnected: true,
		move: transportMove{Move: table.Move{
			MayMove: true, FirstSSRC: i.FirstSSRC, Inherits: i.ID, MoveCount: i.header.MoveCount + 1,
			ControlsICE: i.header.ControlsICE, RelayTicket: string(bytes.TrimRight(i.header.RelayTicket[:], "\x00")),
		}},
	}
}
