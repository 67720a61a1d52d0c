package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/srtp/v3"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// ExportKeys returns the result of the handshake, for ImportKeys on another node. It requires HasKeys. The result
// must never be logged or stored.
func (s *Session) ExportKeys() []byte { return []byte(s.keys.exported) }

func encodeMasterKeys(profile srtp.ProtectionProfile, master srtp.SessionKeys) string {
	return string(slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(profile)),
		master.LocalMasterKey, master.LocalMasterSalt, master.RemoteMasterKey, master.RemoteMasterSalt))
}

// ImportKeys returns the keys that ExportKeys has encoded. Two sessions that encrypt with them need index grants.
func ImportKeys(data []byte) (*Keys, error) {
	const profileBytes = 2
	if len(data) < profileBytes {
		return nil, fmt.Errorf("the exported keys have %d bytes, expected at least %d", len(data), profileBytes)
	}
	profile := srtp.ProtectionProfile(binary.BigEndian.Uint16(data))
	if profile != srtp.ProtectionProfileAeadAes128Gcm && profile != srtp.ProtectionProfileAes128CmHmacSha1_80 {
		return nil, fmt.Errorf("the exported keys have the unsupported profile %d", profile)
	}
	keyBytes, _ := profile.KeyLen()
	saltBytes, _ := profile.SaltLen()
	if expected := profileBytes + 2*(keyBytes+saltBytes); len(data) != expected {
		return nil, fmt.Errorf("the exported keys have %d bytes, expected %d", len(data), expected)
	}
	local, remote := data[profileBytes:][:keyBytes+saltBytes], data[profileBytes+keyBytes+saltBytes:]
	return NewKeys(profile, srtp.SessionKeys{
		LocalMasterKey: local[:keyBytes], LocalMasterSalt: local[keyBytes:], RemoteMasterKey: remote[:keyBytes], RemoteMasterSalt: remote[keyBytes:],
	})
}

// ContinueInbound is OpenInbound for a stream that another node has received below nextIndex. It accepts nothing that
// precedes its first original packet, unless ExpectOutage is called.
func (s *Session) ContinueInbound(now time.Time, stream table.Stream, nextIndex uint64) *Inbound {
	s.ExpectInbound(stream)
	return &Inbound{Receiver: rtpstream.ContinueReceiver(now, stream, nextIndex), window: rtpstream.ContinueReplayWindow(nextIndex), isContinued: true}
}

// finishContinuation follows the first original packet's entry in the replay window.
func (i *Inbound) finishContinuation() {
	if i.isContinued = false; i.IgnoresOutage() {
		i.window = rtpstream.ContinueReplayWindow(i.window.NextIndex())
	}
}

// FetchPacket makes i request and accept an index below the nextIndex of ContinueInbound. The caller must not pass one index twice.
func (i *Inbound) FetchPacket(now time.Time, index uint64) {
	i.window.Reopen(index)
	i.RequestPacket(now, index)
}

// SetFeedbackSSRC changes the sender of all SRTCP packets. ssrc must be one that no other node uses under these keys.
func (s *Session) SetFeedbackSSRC(ssrc uint32) { s.feedbackSSRC = ssrc }

// BuildOutageNACK asks for the packetCount packets that follow those that inbound has received, unless that is unsafe.
func (s *Session) BuildOutageNACK(inbound *Inbound, packetCount uint64) []rtcp.Packet {
	if inbound.NextIndex() == 0 || !s.isRetransmissionSafe(inbound) {
		return nil
	}
	var sequenceNumbers []uint16
	for distance := range packetCount {
		sequenceNumbers = append(sequenceNumbers, uint16(inbound.NextIndex()+distance))
	}
	return []rtcp.Packet{&rtcp.TransportLayerNack{
		SenderSSRC: s.feedbackSSRC, MediaSSRC: inbound.Stream().SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers),
	}}
}
