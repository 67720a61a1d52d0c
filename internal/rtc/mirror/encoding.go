package mirror

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// formatVersion must change with the format, with the layout of the index grants, and with the packets that a Mapping yields.
// A standby of another version then gets no keys.
const formatVersion = 1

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

func visitString(c *coder, value *string) {
	data := []byte(*value)
	visitBytes(c, &data)
	*value = string(data)
}

// visitBitrate rounds toward 0.
func visitBitrate(c *coder, value *float64) {
	rounded := uint32(min(*value, math.MaxUint32))
	if visitInteger(c, &rounded); c.isDecoding {
		*value = float64(rounded)
	}
}

// visitDuration rounds toward 0, to milliseconds.
func visitDuration(c *coder, value *time.Duration) {
	milliseconds := value.Milliseconds()
	if visitInteger(c, &milliseconds); c.isDecoding {
		*value = time.Duration(milliseconds) * time.Millisecond
	}
}

func visitStreamValues[T any](c *coder, list *[]streamValue[T], visit func(*coder, *T)) {
	visitList(c, list, func(c *coder, element *streamValue[T]) {
		visitInteger(c, &element.ssrc)
		visit(c, &element.value)
	})
}

func visitMessage(c *coder, m *message) {
	version := formatVersion
	if visitInteger(c, &version); version != formatVersion {
		c.fail()
	}
	visitOptional(c, &m.release, visitToken)
	visitBool(c, &m.isReleaseForced)
	visitInteger(c, &m.session)
	visitInteger(c, &m.sequence)
	visitInteger(c, &m.tableSequence)
	visitList(c, &m.changes, visitChange)
	visitList(c, &m.closedIDs, visitInteger)
}

func visitChange(c *coder, change *transportChange) {
	visitInteger(c, &change.id)
	visitOptional(c, &change.association, visitAssociation)
	visitOptional(c, &change.signaling, visitBytes)
	visitOptional(c, &change.link, visitLink)
	visitList(c, &change.bindings, visitBinding)
	visitList(c, &change.uplinks, visitUplink)
	visitStreamValues(c, &change.progress, visitProgress)
	visitStreamValues(c, &change.measurements, visitMeasurements)
	visitList(c, &change.closedSSRCs, visitInteger)
	visitOptional(c, &change.update, visitUpdate)
	visitStreamValues(c, &change.positions, visitPosition)
}

func visitAssociation(c *coder, a *Association) {
	visitBytes(c, &a.Keys)
	visitBool(c, &a.UsesPacketIDs)
	visitBool(c, &a.UsesParity)
	visitBool(c, &a.RepeatsDatagrams)
}

func visitLink(c *coder, link *transport.Link) {
	visitInteger(c, &link.FeedbackSSRC)
	visitInteger(c, &link.NextTransportNumber)
	visitDuration(c, &link.FeedbackClock)
	visitDuration(c, &link.RoundTripTime)
	visitInteger(c, &link.Limit)
	visitInteger(c, &link.BurstCapacity.Bitrate)
	visitBool(c, &link.BurstCapacity.HasQueued)
	visitList(c, &link.Windows, func(c *coder, window *transport.Window) {
		if visitInteger(c, &window.Kind); window.Kind >= transport.WindowKindCount {
			c.fail()
		}
		visitInteger(c, &window.SSRC)
		visitInteger(c, &window.NextIndex)
	})
}

func visitBinding(c *coder, binding *Binding) {
	visitString(c, &binding.Label.MID)
	visitString(c, &binding.Label.RID)
	visitInteger(c, &binding.SSRC)
	visitInteger(c, &binding.RTXSSRC)
}

// visitUplink uses JSON, so that a new field of table.Stream needs no change here.
func visitUplink(c *coder, u *Uplink) {
	var text []byte
	if !c.isDecoding {
		text, _ = json.Marshal(u) // Uplink has only strings, numbers and booleans.
	}
	if visitBytes(c, &text); c.isDecoding && (json.Unmarshal(text, u) != nil || !u.Codec.IsKnown() || u.Rank >= max(u.LayerCount, 1)) {
		c.fail()
	}
}

func visitProgress(c *coder, progress *Progress) {
	visitInteger(c, &progress.NextIndex)
	visitInteger(c, &progress.RepairCount)
	visitFrameNumbers(c, &progress.FrameNumbers)
}

func visitFrameNumbers(c *coder, numbers *codec.FrameNumbers) {
	visitInteger(c, &numbers.PictureID)
	visitInteger(c, &numbers.TL0Index)
}

func visitMeasurements(c *coder, m *Measurements) {
	visitInteger(c, &m.Clock.NTPTime)
	visitInteger(c, &m.Clock.Timestamp)
	visitDuration(c, &m.Clock.Age)
	visitBitrate(c, &m.Bitrate)
	visitInteger(c, &m.Layer.Height)
	visitBool(c, &m.Layer.IsLive)
	visitBitrate(c, &m.Layer.BurstBitrate)
	for temporal := range m.Layer.Bitrates {
		visitBitrate(c, &m.Layer.Bitrates[temporal])
	}
}

func visitSource(c *coder, source *Source) {
	visitInteger(c, &source.TransportID)
	visitInteger(c, &source.SSRC)
}

func visitPosition(c *coder, position *agedPosition) {
	visitInteger(c, &position.Timestamp)
	visitInteger(c, &position.TimestampOffset)
	visitDuration(c, &position.age)
	visitFrameNumbers(c, &position.FrameNumbers)
	visitSource(c, &position.Source)
	visitFrameNumbers(c, &position.Shift)
	visitBool(c, &position.IsFlowing)
	visitBool(c, &position.IsPaused)
}

func visitUpdate(c *coder, update *indexgrant.Update[Mapping]) {
	visitGrant(c, &update.Grant)
	visitInteger(c, &update.Sequence)
	visitList(c, &update.Checkpoints, visitCheckpoint)
	visitList(c, &update.ClosedSSRCs, visitInteger)
}

func visitCheckpoint(c *coder, checkpoint *indexgrant.Checkpoint[Mapping]) {
	visitInteger(c, &checkpoint.SSRC)
	visitInteger(c, &checkpoint.Base)
	visitInteger(c, &checkpoint.RolloverOffset)
	visitInteger(c, &checkpoint.FirstPinnedNumber)
	visitSource(c, &checkpoint.Pin.Source)
	visitInteger(c, &checkpoint.Pin.Index)
	visitInteger(c, &checkpoint.Pin.Timestamp)
	visitFrameNumbers(c, &checkpoint.Pin.Shift)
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
	visitOptional(c, &r.token, visitToken)
	visitList(c, &r.acknowledgements, func(c *coder, a *acknowledgement) {
		visitInteger(c, &a.transportID)
		visitGrant(c, &a.Grant)
		visitInteger(c, &a.Sequence)
	})
}
