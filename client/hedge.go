package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// minCopyingLimit is the limit of the uplink below which it has no capacity for copies, in bits per second.
	minCopyingLimit = 200_000
	// mergedTransportID stands for all links in the splicer of a track whose packets have identities. No transport has it.
	mergedTransportID = 1<<64 - 1
)

// audioSource gives the packets of one audio track the numbers and timestamps that they have on every link.
type audioSource struct {
	// mutex lasts until a packet is written on all links, so that each has the packets in the order of their numbers.
	mutex sync.Mutex
	// timeline advances the timestamps by the duration of a mute in which the application's clock has stopped.
	timeline               rtpstream.Sender
	writeCount, nextNumber uint64
}

// storeMute sets flag, which is one of the mutes of t.
func (t *LocalTrack) storeMute(flag *atomic.Bool, muted bool) {
	a := &t.layers[0].audio
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if wasMuted := flag.Swap(muted); wasMuted {
		a.timeline.Restart(a.writeCount)
	}
}

// writeAudio sends the original of packet as writeRTP does, and a copy on each of r.standbys.
func (r *route) writeAudio(layer *localLayer, packet *rtp.Packet) error {
	a := &layer.audio
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rewritten, _ := a.timeline.Rewrite(time.Now(), rtpstream.Packet{Index: a.writeCount, Timestamp: packet.Timestamp, RandomAccess: true})
	a.writeCount++
	original := rtp.Packet{Header: rtp.Header{Timestamp: rewritten.Timestamp, Marker: packet.Marker}, Payload: packet.Payload}
	id := rtpstream.NewPacketID(a.nextNumber)
	isIdentified, err := r.writeRTP(layer, &original, id)
	// No subscriber could tell a copy from an original that has no identity.
	if !isIdentified {
		return err
	}
	a.nextNumber++
	if carrier := layer.transport.Load(); carrier == r.active && len(r.standbys) > 0 && r.sendsCopies && carrier.GetPathLimit() >= minCopyingLimit {
		for _, standby := range r.standbys {
			_, _ = standby.WriteIdentifiedRTP(layer.name, &original, id.ToCopy()) // It may still be negotiating.
		}
	}
	return nil
}

// mergePacket returns the transport id under which a packet of t is spliced, or false for a duplicate.
func (r *remoteTracks) mergePacket(t *remoteTrack, transportID uint64, packet *rtp.Packet) (_ uint64, isNew bool) {
	id := transport.ReadPacketID(packet)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if t.isMerged = !t.isVideo && id.IsValid(); !t.isMerged {
		return transportID, true
	}
	return mergedTransportID, t.merger.MergePacket(id, &packet.Header, t.hasPauseGap || t.hasMuteGap)
}

// declineOfferedCopies keeps source from asking for the packets that another link has delivered: those before a stream's first
// ones, and those of a takeover's outage.
func (s *Session) declineOfferedCopies(source *mediaTransport, packet Packet) {
	sequenceNumber := packet.RTP.SequenceNumber
	if (sequenceNumber == 0 || sequenceNumber > 2*hedge.MaxOfferedCount) && !source.IsFirstAfterMove() {
		return
	}
	if track := s.remoteTracks.findTrack(packet.TrackID); track != nil {
		s.remoteTracks.mutex.Lock()
		mask := track.merger.ListNeedlessPackets(transport.ReadPacketID(packet.RTP))
		s.remoteTracks.mutex.Unlock()
		source.CancelRepairs(packet.RTP.SSRC, sequenceNumber, mask)
	}
}

// silenceReporter connects a hedge.SilenceMonitor to a session's links. It is safe for concurrent use.
type silenceReporter struct {
	mutex   sync.Mutex
	monitor hedge.SilenceMonitor
	timer   *time.Timer
}

// recordActiveAudio notes an identified packet from the active link of s.
func (r *silenceReporter) recordActiveAudio(s *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !r.monitor.RecordActiveAudio(time.Now()):
	case r.timer == nil:
		r.timer = time.AfterFunc(hedge.SilenceTimeout, func() { r.pollMonitor(s.route.Load()) })
	default:
		r.timer.Reset(hedge.SilenceTimeout)
	}
}

func (r *silenceReporter) recordStandbyAudio() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.monitor.RecordStandbyAudio(time.Now())
}

func (r *silenceReporter) pollMonitor(current *route) {
	r.mutex.Lock()
	silence, timeout := r.monitor.Poll(time.Now())
	if timeout > 0 {
		r.timer.Reset(timeout)
	}
	r.mutex.Unlock()
	// A packet that waits in the socket shows a stall of this process, and not of the node.
	if silence == 0 || current.active == nil || current.active.HasBacklog() {
		return
	}
	for _, standby := range current.standbys {
		standby.ReportSilence(silence)
	}
}
