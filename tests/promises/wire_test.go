package promises_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// advancePayloadType marks the packets that only move a receiver's rollover counter.
	advancePayloadType = 127
	// maxRolloverStep bounds the search for a packet's rollover counter, from the highest one of its SSRC.
	maxRolloverStep = 64
	// maxIndexDistance is that within which a receiver estimates an index correctly (RFC 3711, appendix A).
	maxIndexDistance = 1 << 15
	// keySampleCount is the number of SRTCP packets of a socket on which each key is tried.
	keySampleCount = 2
)

// wireAudit judges the captured datagrams. It decrypts them with pion, and shares no code with the nodes or the checker.
type wireAudit struct {
	t       *testing.T
	capture *capture
	findings
}

// transportAudit has everything that was sent under one key.
type transportAudit struct {
	*wireAudit
	context *srtp.Context
	// datagramsByNonce has the first datagram of each nonce.
	datagramsByNonce map[nonce][]byte
	streams          map[uint32]*streamAudit
}

type nonce struct {
	isRTCP bool
	ssrc   uint32
	index  uint64
}

type streamAudit struct {
	trackID                       string
	lastRollover, highestRollover uint32
	highestIndex                  uint64
	// highestNumber is an extended sequence number.
	highestNumber int64
	contents      map[int64]numberedContent
	// numbers has the extended sequence number of each payload.
	numbers map[string]int64
}

type numberedContent struct {
	address   string
	timestamp uint32
	payload   string
}

// flow is one direction of a socket.
type flow struct {
	socket    *capturedSocket
	datagrams []capturedDatagram
	isUplink  bool
}

// flowDatagram is a datagram with its flow.
type flowDatagram struct {
	capturedDatagram
	*flow
}

func (d flowDatagram) String() string {
	return fmt.Sprintf("%s/%s at %v, node %s, uplink %t", d.socket.receiver.room.name, d.socket.receiver.identity, d.arrival, d.socket.address, d.isUplink)
}

func assertValidWire(t *testing.T, c *capture) {
	audit := auditWire(t, c)
	audit.assertNoViolation(t, "wire")
	assert.NotZero(t, audit.counts["media packets"], "no packet was decrypted: -wire needs --moving-transport in -node-flags, or the tag clientkeys")
}

func auditWire(t *testing.T, c *capture) *wireAudit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	audit := &wireAudit{t: t, capture: c, findings: newFindings()}
	var flows []*flow
	for _, socket := range c.sockets {
		flows = append(flows, &flow{socket, socket.datagrams, false}, &flow{socket, socket.sentDatagrams, true})
	}
	for key := range c.keys {
		context, err := srtp.CreateContext(key[:masterKeyBytes], key[masterKeyBytes:], srtp.ProtectionProfileAeadAes128Gcm)
		require.NoError(t, err)
		transport := &transportAudit{audit, context, map[nonce][]byte{}, map[uint32]*streamAudit{}}
		var datagrams []flowDatagram
		addresses := map[string]bool{}
		flows = slices.DeleteFunc(flows, func(f *flow) bool {
			if !transport.ownsFlow(f) {
				return false
			}
			if !f.isUplink {
				addresses[f.socket.address] = true
			}
			for _, datagram := range f.datagrams {
				datagrams = append(datagrams, flowDatagram{datagram, f})
			}
			return true
		})
		if len(addresses) > 0 {
			audit.counts[fmt.Sprintf("keys used by %d nodes", min(len(addresses), 3))]++
		}
		slices.SortStableFunc(datagrams, func(a, b flowDatagram) int { return int(a.arrival - b.arrival) })
		for _, datagram := range datagrams {
			transport.checkDatagram(datagram)
		}
	}
	for _, f := range flows {
		audit.counts["datagrams without a key"] += len(f.datagrams)
	}
	audit.checkBallots()
	return audit
}

func isRTCP(datagram []byte) bool {
	return datagram[1] >= 192 && datagram[1] <= 223 // RFC 5761, section 4
}

// ownsFlow tries the key on SRTCP, whose index is explicit.
func (a *transportAudit) ownsFlow(f *flow) bool {
	sampleCount := 0
	for _, datagram := range f.datagrams {
		if !isRTCP(datagram.data) {
			continue
		}
		if _, err := a.context.DecryptRTCP(nil, datagram.data, nil); err == nil {
			return true
		}
		if sampleCount++; sampleCount == keySampleCount {
			break
		}
	}
	return false
}

func (a *transportAudit) checkDatagram(datagram flowDatagram) {
	data := datagram.data
	if isRTCP(data) {
		if _, err := a.context.DecryptRTCP(nil, data, nil); err != nil {
			a.counts["datagrams that fail authentication"]++
			return
		}
		a.checkNonce(nonce{true, binary.BigEndian.Uint32(data[4:]), uint64(binary.BigEndian.Uint32(data[len(data)-4:]))}, datagram)
		return
	}
	ssrc := binary.BigEndian.Uint32(data[8:])
	stream := a.streams[ssrc]
	if stream == nil {
		stream = &streamAudit{highestNumber: -1, contents: map[int64]numberedContent{}, numbers: map[string]int64{}}
		a.streams[ssrc] = stream
	}
	plaintext := a.decryptRTP(stream, ssrc, data)
	if plaintext == nil {
		a.counts["datagrams that fail authentication"]++
		return
	}
	index := uint64(stream.lastRollover)<<16 | uint64(binary.BigEndian.Uint16(data[2:]))
	a.checkNonce(nonce{false, ssrc, index}, datagram)
	stream.highestIndex = max(index, stream.highestIndex)
	var packet rtp.Packet
	switch {
	case datagram.isUplink:
		a.counts["packets of clients"]++
	case data[1]&0x7f == advancePayloadType:
		a.counts["advance packets"]++
	case assert.NoError(a.t, packet.Unmarshal(plaintext), "%v", datagram):
		a.checkPacket(stream, &packet, datagram, index+maxIndexDistance < stream.highestIndex)
	}
}

// decryptRTP returns nil, or the plaintext after it has set stream.lastRollover.
func (a *transportAudit) decryptRTP(stream *streamAudit, ssrc uint32, datagram []byte) []byte {
	decrypt := func(rollover uint32) []byte {
		a.context.SetROC(ssrc, rollover)
		plaintext, err := a.context.DecryptRTP(nil, datagram, nil)
		if err != nil {
			return nil
		}
		stream.lastRollover, stream.highestRollover = rollover, max(rollover, stream.highestRollover)
		return plaintext
	}
	plaintext := decrypt(stream.lastRollover)
	for rollover := uint32(0); plaintext == nil && rollover <= stream.highestRollover+maxRolloverStep; rollover++ {
		plaintext = decrypt(rollover)
	}
	return plaintext
}

func (a *transportAudit) checkNonce(used nonce, datagram flowDatagram) {
	a.counts["nonces"]++
	if first, found := a.datagramsByNonce[used]; !found {
		a.datagramsByNonce[used] = datagram.data
	} else if !bytes.Equal(first, datagram.data) {
		a.reportViolation("one nonce has two datagrams", datagram, "%+v: %x, then %x", used, first, datagram.data)
	}
}

// isMergedCopy reports whether content is audio that another node has sent as firstNumber. The SDK merges those by their packet id.
func (s *streamAudit) isMergedCopy(firstNumber int64, content numberedContent) bool {
	return content.payload[0] == opusHeader[0] && s.contents[firstNumber].address != content.address
}

// checkPacket takes with isOutdated that a receiver rejects the packet, because it estimates another rollover counter.
func (a *transportAudit) checkPacket(stream *streamAudit, packet *rtp.Packet, datagram flowDatagram, isOutdated bool) {
	number := int64(packet.SequenceNumber)
	if stream.highestNumber >= 0 {
		number = stream.highestNumber + int64(int16(packet.SequenceNumber-uint16(stream.highestNumber)))
	}
	stream.highestNumber = max(number, stream.highestNumber)
	content := numberedContent{datagram.socket.address, packet.Timestamp, string(packet.Payload)}
	switch first, found := stream.contents[number]; {
	case isOutdated && *hasTwoWinners:
		// The loser keeps forwarding there. The winner uses its numbers again once the client can no longer accept them.
	case !found:
		stream.contents[number] = content
	case first.timestamp != content.timestamp || first.payload != content.payload:
		a.reportViolation("one number has two contents", datagram, "SSRC %d, number %d: %x, then %x", packet.SSRC, number, first, content)
	case first.address != content.address:
		a.counts["numbers that two nodes have sent"]++
	}
	if len(packet.Payload) == 0 {
		return
	}
	trackID, suffix := splitPayload(packet.Payload)
	publisher := a.capture.publishers[trackID]
	if publisher == "" {
		a.reportViolation("a payload is of no track", datagram, "%x", packet.Payload)
		return
	}
	a.counts["media packets"]++
	if stream.trackID != "" && stream.trackID != trackID {
		a.reportViolation("one SSRC has two tracks", datagram, "SSRC %d: %s, then %s", packet.SSRC, stream.trackID, trackID)
	}
	stream.trackID = trackID
	if first, found := stream.numbers[content.payload]; isOutdated {
		a.counts["packets with an outdated rollover counter"]++
	} else if !found {
		stream.numbers[content.payload] = number
	} else if first != number && !stream.isMergedCopy(first, content) {
		a.reportViolation("one packet has two numbers", datagram, "packet %d of %s, sent at %v: %d, then %d", suffix.Number, trackID, suffix.Sent, first, number)
	}
	receiver := datagram.socket.receiver
	if reason := receiver.room.permissions.findProhibition(delivery{trackID, publisher, receiver.identity}, suffix.Sent); reason != "" {
		a.reportViolation("forbidden media", datagram, "packet %d of %s by %s, sent at %v: %s", suffix.Number, trackID, publisher, suffix.Sent, reason)
	}
}
