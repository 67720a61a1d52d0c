package history

import (
	"slices"
	"sync"
	"time"
)

// MaxPacketGap is the longest time between the sends, or the arrivals, of two consecutive packets
// of one PacketRun.
const MaxPacketGap = 500 * time.Millisecond

const (
	// maxDelayIncrease is the most by which a packet's delay exceeds that of the previous packet of
	// its PacketRun. A stall that loses nothing therefore still shows in the history.
	maxDelayIncrease = 100 * time.Millisecond
	// maxIncompleteKeyframes is how many keyframes of one stream can wait for a retransmission.
	maxIncompleteKeyframes = 8
	// maxTimestampStep is the largest step of the RTP timestamp within a PacketRun.
	maxTimestampStep = 48_000
)

// WriteResult is what WriteRTP returned. It is empty if the publisher does not record that.
type WriteResult string

// The results of WriteRTP.
const (
	WriteAccepted WriteResult = "accepted"
	WriteRejected WriteResult = "rejected"
)

// RTPPosition is a part of a received packet's header. It is zero if the subscriber does not record that.
type RTPPosition struct {
	SequenceNumber uint16 `json:"sequence_number"`
	Timestamp      uint32 `json:"timestamp"`
}

func (p RTPPosition) isFollowedBy(next RTPPosition) bool {
	return p == RTPPosition{} || next.SequenceNumber == p.SequenceNumber+1 && next.Timestamp-p.Timestamp <= maxTimestampStep
}

// GetClockRate returns the RTP timestamp units per second of video or audio.
func GetClockRate(isVideo bool) int {
	if isVideo {
		return 90_000
	}
	return 48_000
}

// Packet is the content of one synthetic packet.
type Packet struct {
	// Number is consecutive over the packets that the publisher generated for the track, whether
	// or not a transport was up.
	Number uint64
	// Sent is Recorder.Now when the packet or its frame was generated.
	Sent Time
	// Keyframe marks a packet of a video keyframe. It is packet Index, from 0, of the frame's Count.
	Keyframe     bool
	Index, Count int
	PayloadBytes int
	// Height is that of a simulcast layer, or 0. Number then counts frames, and a history has whole frames as its packets.
	Height int

	// The remaining fields are optional, and are not in the payload.

	// Write and IsMuted are for a sent packet. IsMuted tells that it was written although the user had muted the track.
	Write   WriteResult
	IsMuted bool
	// Interval is the time until the next packet, for a sent one whose publisher has followed a protocol.PacketTime.
	Interval time.Duration
	// RTP is for a received packet.
	RTP RTPPosition
}

// PacketRun stands for the packets First to Last of one track, sent or received in that order.
// A run also ends at a change of Node, Height, Write, IsMuted or Interval, at a jump of the RTP headers, at MaxPacketGap, at maxDelayIncrease, and before the first
// packet that was sent after a phase or after the start or end of a fault.
type PacketRun struct {
	First     uint64 `json:"first"`
	Last      uint64 `json:"last"`
	FirstSent Time   `json:"first_sent"`
	LastSent  Time   `json:"last_sent"`
	// FrameCount is the number of frames that start in the run. It and PayloadBytes are set for sent packets only.
	FrameCount   uint64        `json:"frames,omitempty"`
	PayloadBytes uint64        `json:"bytes,omitempty"`
	Write        WriteResult   `json:"write,omitempty"`
	IsMuted      bool          `json:"muted,omitempty"`
	Interval     time.Duration `json:"interval,omitempty"`
	// KeyframeTimes are the send times of the keyframes that start in the run, for sent packets only.
	KeyframeTimes []Time `json:"keyframes,omitempty"`

	// The remaining fields are set for received packets only.

	FirstArrival Time        `json:"first_arrival,omitempty"`
	LastArrival  Time        `json:"last_arrival,omitempty"`
	Node         string      `json:"node,omitempty"`
	Height       int         `json:"height,omitempty"`
	FirstRTP     RTPPosition `json:"first_rtp,omitzero"`
	LastRTP      RTPPosition `json:"last_rtp,omitzero"`
	// KeyframeArrival is the arrival of the run's first packet that completed a keyframe.
	KeyframeArrival Time `json:"keyframe_arrival,omitempty"`
	// LongestGap is the longest time between two arrivals of the run. The second one was at LongestGapEnd.
	LongestGap    time.Duration `json:"longest_gap,omitempty"`
	LongestGapEnd Time          `json:"longest_gap_end,omitempty"`
}

// RecordPacketSent is called for every generated packet, whatever WriteRTP returns.
// It allocates only for a keyframe and when a run ends, and takes only a lock of this client.
func (c *Client) RecordPacketSent(trackID string, packet Packet) {
	c.sent.addPacket(c, trackID, "", packet, 0)
}

// RecordPacketReceived is called from OnPacket for every intact packet, with the SDK's track id and
// source node and with Recorder.Now as arrival. It costs the same as RecordPacketSent.
func (c *Client) RecordPacketReceived(trackID, node string, packet Packet, arrival Time) {
	c.received.addPacket(c, trackID, node, packet, arrival)
}

// RecordCorruptPacket is called from OnPacket, instead of RecordPacketReceived, if the payload is
// damaged or names another track than the SDK does. Only the first of each track is stored.
func (c *Client) RecordCorruptPacket(trackID string, err error) {
	c.received.mutex.Lock()
	defer c.received.mutex.Unlock()
	if stream := c.received.getStream(trackID); !stream.corrupt {
		stream.corrupt = true
		c.record(Record{Kind: KindCorruptPacket, TrackID: trackID, Error: convertError(err)})
	}
}

// RecordFilteredDuplicate is Trace.Duplicate. It counts only in the measured phase.
func (r *Recorder) RecordFilteredDuplicate(string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.marks.isMeasuring.Load() {
		r.run.FilteredDuplicateCount++
	}
}

// streamSet holds the open runs of one client in one direction.
type streamSet struct {
	kind    Kind
	mutex   sync.Mutex
	streams map[string]*stream
	closed  bool
	// nextDelayRecordAt limits the records of KindDelayed.
	nextDelayRecordAt Time
}

type stream struct {
	run      PacketRun
	open     bool
	corrupt  bool
	keyframe keyframeAssembler
	delay    delayDetector
}

func (s *streamSet) getStream(trackID string) *stream {
	found := s.streams[trackID]
	if found == nil {
		if s.streams == nil {
			s.streams = map[string]*stream{}
		}
		found = &stream{}
		s.streams[trackID] = found
	}
	return found
}

func (s *streamSet) addPacket(client *Client, trackID, node string, packet Packet, arrival Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return
	}
	stream := s.getStream(trackID)
	if s.kind == KindPacketsReceived {
		s.recordDelay(client, trackID, stream, packet.Sent, arrival)
	}
	run := &stream.run
	if !stream.open || !run.isContinuedBy(packet, node, arrival) ||
		run.isSplitAt(Time(client.boundary.Load()), packet) ||
		run.isSplitAt(Time(client.recorder.marks.boundary.Load()), packet) {
		s.recordRun(client, trackID, stream)
		*run = PacketRun{
			First: packet.Number, FirstSent: packet.Sent, FirstArrival: arrival, Node: node, Height: packet.Height,
			Write: packet.Write, IsMuted: packet.IsMuted, Interval: packet.Interval, FirstRTP: packet.RTP,
		}
		stream.open = true
	} else if gap := arrival - run.LastArrival; gap > run.LongestGap {
		run.LongestGap, run.LongestGapEnd = gap, arrival
	}
	run.Last, run.LastSent, run.LastArrival, run.LastRTP = packet.Number, packet.Sent, arrival, packet.RTP
	if s.kind == KindPacketsSent {
		run.PayloadBytes += uint64(packet.PayloadBytes)
		if packet.Index == 0 {
			run.FrameCount++
		}
		if packet.Index == 0 && packet.Keyframe {
			run.KeyframeTimes = append(run.KeyframeTimes, packet.Sent)
		}
	} else if packet.Keyframe && stream.keyframe.addPacket(packet) && run.KeyframeArrival == 0 {
		run.KeyframeArrival = arrival
	}
}

func (s *streamSet) recordRun(client *Client, trackID string, stream *stream) {
	if stream.open {
		client.record(Record{Kind: s.kind, TrackID: trackID, Packets: &stream.run})
	}
}

func (s *streamSet) close(client *Client) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	for trackID, stream := range s.streams {
		s.recordRun(client, trackID, stream)
	}
}

func (r *PacketRun) isContinuedBy(packet Packet, node string, arrival Time) bool {
	return packet.Number == r.Last+1 && node == r.Node && packet.Height == r.Height && packet.Sent >= r.LastSent &&
		packet.Write == r.Write && packet.IsMuted == r.IsMuted && packet.Interval == r.Interval && r.LastRTP.isFollowedBy(packet.RTP) &&
		packet.Sent-r.LastSent <= MaxPacketGap && arrival-r.LastArrival <= min(MaxPacketGap, packet.Sent-r.LastSent+maxDelayIncrease)
}

func (r *PacketRun) isSplitAt(boundary Time, packet Packet) bool {
	return r.FirstSent < boundary && boundary <= packet.Sent
}

// keyframeAssembler tracks the packets of a stream's incomplete keyframes, in any arrival order. A
// retransmission can complete an older keyframe while a newer one is still arriving.
type keyframeAssembler struct {
	// incomplete is ordered by the arrival of each keyframe's first packet.
	incomplete []partialKeyframe
}

type partialKeyframe struct {
	firstNumber  uint64
	arrived      []bool
	missingCount int
}

// addPacket reports whether packet completes a keyframe.
func (a *keyframeAssembler) addPacket(packet Packet) bool {
	if packet.Index < 0 || packet.Index >= packet.Count {
		return false
	}
	if packet.Count == 1 {
		return true
	}
	index := a.findOrAddKeyframe(packet.Number-uint64(packet.Index), packet.Count)
	keyframe := &a.incomplete[index]
	if packet.Count != len(keyframe.arrived) || keyframe.arrived[packet.Index] {
		return false
	}
	keyframe.arrived[packet.Index] = true
	if keyframe.missingCount--; keyframe.missingCount > 0 {
		return false
	}
	a.incomplete = slices.Delete(a.incomplete, index, index+1)
	return true
}

// findOrAddKeyframe returns an index into incomplete.
func (a *keyframeAssembler) findOrAddKeyframe(firstNumber uint64, packetCount int) int {
	if index := slices.IndexFunc(a.incomplete, func(k partialKeyframe) bool { return k.firstNumber == firstNumber }); index >= 0 {
		return index
	}
	if len(a.incomplete) == maxIncompleteKeyframes {
		a.incomplete = slices.Delete(a.incomplete, 0, 1)
	}
	a.incomplete = append(a.incomplete, partialKeyframe{firstNumber, make([]bool, packetCount), packetCount})
	return len(a.incomplete) - 1
}
