package transport

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"github.com/pion/stun/v4"
)

// nominationAttribute is NOMINATION of draft-thatcher-ice-renomination, with the number that libwebrtc and pion use.
const nominationAttribute stun.AttrType = 0xC001

// parityAttribute is empty and not registered. It tells that the client sends and accepts parity, and
// that its retransmissions are identical to their originals.
const parityAttribute stun.AttrType = 0xFEC0

// networkInfoAttribute is libwebrtc's GOOG-NETWORK-INFO: the id and the cost of the sender's network, in 16 bits each.
const networkInfoAttribute stun.AttrType = 0xC057

type transactionID = [stun.TransactionIDSize]byte

// Check is an authenticated ICE connectivity check.
type Check struct {
	// UsesParity and UsesPacketIDs are the values for a Session. UsesParity implies RepeatsDatagrams.
	UsesParity, UsesPacketIDs bool
	id                        transactionID
	// datagram is valid until the Responder's next call.
	datagram []byte
	// isNomination is true if the check has the USE-CANDIDATE attribute.
	isNomination bool
	// nomination is the value of the NOMINATION attribute, or 0 if there is none.
	nomination uint32
	// username is the two ufrags, and is valid as long as datagram.
	username []byte
	// isControlling is true if the check has the ICE-CONTROLLING attribute.
	isControlling bool
	// networkCost is 0 unless the client reports it.
	networkCost uint16
}

// Responder is the ICE-lite side of connectivity checks. It holds only buffers, so one Responder
// serves any number of transports. The zero value is ready to use.
type Responder struct {
	request, response stun.Message
}

// ParseRequest decodes a STUN binding request. The results are valid until the next call.
func (r *Responder) ParseRequest(datagram []byte) (localUfrag, remoteUfrag []byte, err error) {
	if !decodeSTUN(datagram, stun.BindingRequest, &r.request) {
		return nil, nil, ErrMalformed
	}
	username, _ := r.request.Attributes.Get(stun.AttrUsername)
	localUfrag, remoteUfrag, found := bytes.Cut(username.Value, []byte(":"))
	if !found {
		return nil, nil, ErrMalformed
	}
	return localUfrag, remoteUfrag, nil
}

// AnswerRequest authenticates the request that ParseRequest just accepted. The response is for source,
// and is valid until the next call.
func (r *Responder) AnswerRequest(localPassword string, source netip.AddrPort) (check Check, response []byte, err error) {
	integrity := stun.NewShortTermIntegrity(localPassword)
	if integrity.Check(&r.request) != nil {
		return Check{}, nil, ErrUnauthenticated
	}
	check = Check{id: r.request.TransactionID, datagram: r.request.Raw, isNomination: r.request.Contains(stun.AttrUseCandidate)}
	check.UsesParity, check.UsesPacketIDs = r.request.Contains(parityAttribute), r.request.Contains(packetIDAttribute)
	if attribute, _ := r.request.Attributes.Get(nominationAttribute); len(attribute.Value) == 4 {
		check.nomination = binary.BigEndian.Uint32(attribute.Value)
	}
	username, _ := r.request.Attributes.Get(stun.AttrUsername)
	check.username, check.isControlling = username.Value, r.request.Contains(stun.AttrICEControlling)
	if attribute, _ := r.request.Attributes.Get(networkInfoAttribute); len(attribute.Value) == 4 {
		check.networkCost = binary.BigEndian.Uint16(attribute.Value[2:])
	}
	mappedAddress := &stun.XORMappedAddress{IP: source.Addr().AsSlice(), Port: int(source.Port())}
	err = r.response.Build(stun.BindingSuccess, stun.NewTransactionIDSetter(check.id), mappedAddress, packetIDEcho(check.UsesPacketIDs),
		integrity, stun.Fingerprint)
	return check, r.response.Raw, err
}

// IsSuccessResponse reports whether datagram, which Classify reports as STUN, has the type of a binding success response.
func IsSuccessResponse(datagram []byte) bool {
	return len(datagram) >= 2 && binary.BigEndian.Uint16(datagram) == stun.BindingSuccess.Value()
}

// decodeSTUN reports whether datagram is a STUN message of expectedType with a valid FINGERPRINT.
func decodeSTUN(datagram []byte, expectedType stun.MessageType, message *stun.Message) bool {
	return stun.Decode(datagram, message) == nil && message.Type == expectedType && stun.Fingerprint.Check(message) == nil
}
