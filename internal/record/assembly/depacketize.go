package assembly

import (
	"encoding/binary"
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const h264TypeMask = 0x1f

// depacketizers join consecutive packets that end with a marker, and whose payloads have byteCount bytes.
var depacketizers = map[codec.Codec]func(packets []Packet, byteCount int) (_ Frame, isComplete bool){
	codec.VP8:  depacketizeVP8,
	codec.H264: depacketizeH264,
}

func depacketizeVP8(packets []Packet, byteCount int) (_ Frame, isComplete bool) {
	info := codec.VP8.ParsePayload(packets[0].Payload)
	if !info.StartsFrame() {
		return Frame{}, false
	}
	frame := Frame{IsKeyframe: info.StartsKeyframe(), Data: make([]byte, 0, byteCount)}
	for index := range packets {
		data, err := new(codecs.VP8Packet).Unmarshal(packets[index].Payload)
		if err != nil {
			return Frame{}, false
		}
		frame.Data = append(frame.Data, data...)
	}
	if frame.IsKeyframe {
		frame.Size = codec.VP8.ReadSize(packets[0].Payload)
	}
	return frame, !frame.IsKeyframe || frame.Size.Width > 0 && frame.Size.Height > 0
}

// depacketizeH264 returns NAL units with lengths of 4 bytes. The parameter sets stay in each keyframe, so its size can change.
func depacketizeH264(packets []Packet, byteCount int) (_ Frame, isComplete bool) {
	frame, depacketizer := Frame{Data: make([]byte, 0, byteCount)}, codecs.H264Packet{IsAVC: true}
	for index := range packets {
		data, err := depacketizer.Unmarshal(packets[index].Payload)
		if err != nil {
			return Frame{}, false
		}
		frame.Data = append(frame.Data, data...)
	}
	var units h264.AVCC
	if units.Unmarshal(frame.Data) != nil {
		return Frame{}, false
	}
	var sps, pps []byte
	for _, unit := range units {
		switch h264.NALUType(unit[0] & h264TypeMask) {
		case h264.NALUTypeSPS:
			sps = unit
		case h264.NALUTypePPS:
			pps = unit
		}
	}
	if frame.IsKeyframe = sps != nil && pps != nil && h264.IsRandomAccess(units); !frame.IsKeyframe {
		return frame, true
	}
	if frame.Size = codec.H264.ReadSize(sps); frame.Size.Width == 0 || len(pps) > math.MaxUint16 {
		return Frame{}, false
	}
	frame.DecoderConfiguration = buildH264Configuration(sps, pps)
	return frame, true
}

// buildH264Configuration returns an AVCDecoderConfigurationRecord (ISO/IEC 14496-15): its version, the profile and
// level of sps, the length size 4, and one set of each kind.
func buildH264Configuration(sps, pps []byte) []byte {
	configuration := []byte{1, sps[1], sps[2], sps[3], 0xff, 0xe1}
	configuration = append(binary.BigEndian.AppendUint16(configuration, uint16(len(sps))), sps...)
	return append(binary.BigEndian.AppendUint16(append(configuration, 1), uint16(len(pps))), pps...)
}
