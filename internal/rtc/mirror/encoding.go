package mirror

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
)

// ErrMalformed never includes the data, which may have keys.
var ErrMalformed = errors.New("the mirror message is malformed")

// coder encodes or decodes the fields that it visits, so that one function defines both directions of a format.
// Integers are varints, and lists and byte strings follow their length.
type coder struct {
	// data is the output so far, or the remaining input.
	data                  []byte
	isDecoding, hasFailed bool
}

func encode[T any](value *T, visit func(*coder, *T)) []byte {
	var c coder
	visit(&c, value)
	return c.data
}

// decode returns a value whose byte strings refer to data.
func decode[T any](data []byte, visit func(*coder, *T)) (value T, err error) {
	c := coder{data: data, isDecoding: true}
	if visit(&c, &value); c.hasFailed || len(c.data) > 0 {
		return value, ErrMalformed
	}
	return value, nil
}

func (c *coder) fail() { c.data, c.hasFailed = nil, true }

// visitInteger encodes the value as signed, so that an offset with modular arithmetic is short too.
func visitInteger[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64 | ~int](c *coder, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendVarint(c.data, int64(*value))
	} else if decoded, length := binary.Varint(c.data); length <= 0 || int64(T(decoded)) != decoded {
		c.fail()
	} else {
		*value, c.data = T(decoded), c.data[length:]
	}
}

func visitBool(c *coder, value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	visitInteger(c, &number)
	*value = number != 0
}

// visitLength refuses a length above the remaining input, because every element takes at least a byte.
func visitLength(c *coder, length int) int {
	if visitInteger(c, &length); c.isDecoding && (length < 0 || length > len(c.data)) {
		c.fail()
		return 0
	}
	return length
}

func visitBytes(c *coder, value *[]byte) {
	if length := visitLength(c, len(*value)); c.isDecoding {
		*value, c.data = c.data[:length:length], c.data[length:]
	} else {
		c.data = append(c.data, *value...)
	}
}

func visitList[T any](c *coder, list *[]T, visit func(*coder, *T)) {
	for i := range visitLength(c, len(*list)) {
		if c.hasFailed {
			return
		} else if c.isDecoding {
			*list = append(*list, *new(T))
		}
		visit(c, &(*list)[i])
	}
}

func visitOptional[T any](c *coder, value **T, visit func(*coder, *T)) {
	isPresent := *value != nil
	if visitBool(c, &isPresent); isPresent && c.isDecoding {
		*value = new(T)
	}
	if isPresent {
		visit(c, *value)
	}
}

func visitMessage(c *coder, m *message) {
	visitInteger(c, &m.session)
	visitInteger(c, &m.sequence)
	visitList(c, &m.samples, visitSample)
	visitList(c, &m.changes, visitChange)
	visitList(c, &m.closedIDs, visitInteger)
}

func visitSample(c *coder, s *Sample) {
	visitInteger(c, &s.transportID)
	visitBool(c, &s.isVideo)
	visitBytes(c, &s.datagram)
	visitList(c, &s.outputs, func(c *coder, o *output) {
		visitInteger(c, &o.transportID)
		visitInteger(c, &o.ssrc)
		visitInteger(c, &o.number)
		visitInteger(c, &o.digest)
	})
}

func visitChange(c *coder, change *transportChange) {
	visitInteger(c, &change.id)
	visitOptional(c, &change.association, func(c *coder, a *Association) {
		visitInteger(c, &a.TableID)
		visitBytes(c, &a.Keys)
		visitBool(c, &a.UsesPacketIDs)
		visitBool(c, &a.UsesParity)
		visitBool(c, &a.RepeatsDatagrams)
	})
	visitList(c, &change.uplinks, visitUplink)
	visitList(c, &change.progress, func(c *coder, p *Progress) {
		visitInteger(c, &p.SSRC)
		visitInteger(c, &p.NextIndex)
		visitInteger(c, &p.NextRTXIndex)
	})
	visitList(c, &change.closedSSRCs, visitInteger)
	visitOptional(c, &change.update, func(c *coder, u *indexgrant.Update[Mapping]) {
		visitGrant(c, &u.Grant)
		visitInteger(c, &u.Sequence)
		visitList(c, &u.Checkpoints, visitCheckpoint)
		visitList(c, &u.ClosedSSRCs, visitInteger)
	})
}

// visitUplink uses JSON, so that a new field of table.Uplink needs no change here.
func visitUplink(c *coder, u *Uplink) {
	var text []byte
	if !c.isDecoding {
		text, _ = json.Marshal(u) // Uplink has only strings, numbers and booleans.
	}
	if visitBytes(c, &text); c.isDecoding && (json.Unmarshal(text, u) != nil || !u.Codec.IsKnown()) {
		c.fail()
	}
}

func visitCheckpoint(c *coder, checkpoint *indexgrant.Checkpoint[Mapping]) {
	visitInteger(c, &checkpoint.SSRC)
	visitInteger(c, &checkpoint.Base)
	visitInteger(c, &checkpoint.RolloverOffset)
	visitInteger(c, &checkpoint.FirstPinnedNumber)
	visitInteger(c, &checkpoint.Pin.TransportID)
	visitInteger(c, &checkpoint.Pin.SSRC)
	visitInteger(c, &checkpoint.Pin.Index)
	visitInteger(c, &checkpoint.Pin.Timestamp)
	visitInteger(c, &checkpoint.Pin.Shift.PictureID)
	visitInteger(c, &checkpoint.Pin.Shift.TL0Index)
}

func visitGrant(c *coder, grant *indexgrant.Grant) {
	visitInteger(c, &grant.Serial)
	visitToken(c, &grant.Token)
	visitInteger(c, &grant.Epoch)
	visitInteger(c, &grant.SSRCOffset)
}

func visitToken(c *coder, token *indexgrant.Token) {
	data := token[:]
	if visitBytes(c, &data); len(data) != len(token) {
		c.fail()
	}
	copy(token[:], data)
}

func visitReply(c *coder, r *reply) {
	visitBool(c, &r.isRefused)
	visitList(c, &r.tokens, func(c *coder, t *issuedToken) {
		visitInteger(c, &t.transportID)
		visitToken(c, &t.token)
	})
	visitList(c, &r.acknowledgements, func(c *coder, a *acknowledgement) {
		visitInteger(c, &a.transportID)
		visitGrant(c, &a.Grant)
		visitInteger(c, &a.Sequence)
	})
}
