package health

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"time"
)

// A datagram has these fields, with integers in big-endian order:
//
//	"rsfu/", the sender's name, "\n"   for packet captures and proxies
//	sender (8), timestamp (8), number of reports (1)
//	for each report: node (8), timestamp (8), flags (1)
//	fields of later releases, which are ignored
//	the first 16 bytes of the HMAC-SHA256 of all of the above
const (
	headerSize  = 17
	reportSize  = 17
	macSize     = 16
	flagPartner = 1
	// flagMediaSilent is Heartbeat.IsMediaSilent. It is set in every report, because the header has no flags.
	flagMediaSilent = 2
	// maxReportCount keeps a datagram with the longest name within MaxDatagramSize.
	maxReportCount = 52
	// MaxDatagramSize is below the MTU of any IP network.
	MaxDatagramSize = 1200
)

// NodeID identifies an incarnation in a Heartbeat.
type NodeID uint64

// ComputeNodeID returns the NodeID of incarnation.
func ComputeNodeID(incarnation string) NodeID {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(incarnation))
	return NodeID(hash.Sum64())
}

// Heartbeat is what a node sends in one Interval. All receivers get the same one.
type Heartbeat struct {
	Sender NodeID
	// Timestamp is positive and on the clock of the sender's Detector. Other nodes use it only as a
	// counter: a heartbeat that does not raise it is a duplicate or a replay.
	Timestamp time.Duration
	// Reports has one entry for each receiver, up to maxReportCount. A receiver without one does not monitor the sender.
	Reports []Report
	// IsMediaSilent is the result of the sender's MediaSilenceDetector.
	IsMediaSilent bool
}

// Report is the sender's view of one other node.
type Report struct {
	Node NodeID
	// Timestamp is that of the last heartbeat that the sender received from Node, or 0.
	Timestamp time.Duration
	// IsPartner requests heartbeats from Node.
	IsPartner bool
}

// Encode returns the datagram of h, authenticated with secret.
func (h Heartbeat) Encode(secret []byte, senderName string) []byte {
	datagram := make([]byte, 0, len("rsfu/\n")+len(senderName)+headerSize+len(h.Reports)*reportSize+macSize)
	datagram = append(append(append(datagram, "rsfu/"...), senderName...), '\n')
	datagram = appendFields(datagram, h.Sender, h.Timestamp, byte(len(h.Reports)))
	for _, report := range h.Reports {
		var flags byte
		if report.IsPartner {
			flags = flagPartner
		}
		if h.IsMediaSilent {
			flags |= flagMediaSilent
		}
		datagram = appendFields(datagram, report.Node, report.Timestamp, flags)
	}
	return append(datagram, computeMAC(secret, datagram)...)
}

// DecodeHeartbeat returns an error unless datagram was encoded with secret.
func DecodeHeartbeat(secret, datagram []byte) (Heartbeat, error) {
	macIndex := len(datagram) - macSize
	if macIndex < 0 || !hmac.Equal(datagram[macIndex:], computeMAC(secret, datagram[:macIndex])) {
		return Heartbeat{}, errors.New("heartbeat has an invalid MAC")
	}
	_, body, _ := bytes.Cut(datagram[:macIndex], []byte("\n"))
	if len(body) < headerSize || len(body) < headerSize+int(body[headerSize-1])*reportSize {
		return Heartbeat{}, fmt.Errorf("heartbeat body of %d bytes is truncated", len(body))
	}
	sender, timestamp, reportCount := readFields(body)
	heartbeat := Heartbeat{Sender: sender, Timestamp: timestamp, Reports: make([]Report, reportCount)}
	for index := range heartbeat.Reports {
		node, timestamp, flags := readFields(body[headerSize+index*reportSize:])
		heartbeat.Reports[index] = Report{Node: node, Timestamp: timestamp, IsPartner: flags&flagPartner != 0}
		heartbeat.IsMediaSilent = flags&flagMediaSilent != 0
	}
	return heartbeat, nil
}

// appendFields and readFields handle the layout that the header and a report share.
func appendFields(datagram []byte, node NodeID, timestamp time.Duration, lastByte byte) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(datagram, uint64(node)), uint64(timestamp)), lastByte)
}

func readFields(data []byte) (node NodeID, timestamp time.Duration, lastByte byte) {
	return NodeID(binary.BigEndian.Uint64(data)), time.Duration(binary.BigEndian.Uint64(data[8:])), data[16]
}

func computeMAC(secret, data []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(data)
	return mac.Sum(nil)[:macSize]
}
