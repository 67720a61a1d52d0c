package forward

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// sendQueue is what the current batch sends to one peer. It is encrypted at the end of the batch, peer
// by peer, so that each key is loaded once and several workers can share the peers.
type sendQueue struct {
	video, audio []queuedPacket
	rtcp         []rtcp.Packet
	isScheduled  bool
}

type queuedPacket struct {
	sender *rtpstream.Sender
	packet rtpstream.Packet
}

// output is the job that empties the send queues of a room.
type output struct {
	room        *Room
	peers       []*peer
	packetCount int
	// takenCount is the number of peers that workers have taken.
	takenCount   atomic.Int64
	extraWorkers sync.WaitGroup
}

// queueRTP needs a payload that is valid until the end of the batch.
func (p *peer) queueRTP(sender *rtpstream.Sender, packet rtpstream.Packet) {
	queue := &p.queue.audio
	if sender.Stream().IsVideo() {
		if p.pacer != nil {
			p.paceVideo(sender, packet)
			return
		}
		queue = &p.queue.video
	}
	if count := len(*queue); count == cap(*queue) {
		// Every peer keeps the capacity of its largest batch, so doubling it would waste more than it saves.
		*queue = append(make([]queuedPacket, 0, count+count/8+8), *queue...)
	}
	*queue = append(*queue, queuedPacket{sender, packet})
	p.scheduleSend()
}

func (p *peer) queueRTCP(packets []rtcp.Packet) {
	if len(packets) > 0 {
		p.queue.rtcp = append(p.queue.rtcp, packets...)
		p.scheduleSend()
	}
}

func (p *peer) scheduleSend() {
	o := &p.router.output
	o.packetCount++
	if !p.queue.isScheduled {
		p.queue.isScheduled, o.peers = true, append(o.peers, p)
	}
}

// flush returns when every queue is sent. Idle workers share a large output.
func (o *output) flush(w *worker) {
	for range min(o.packetCount/packetsPerWorker, len(o.peers)) - 1 {
		if o.extraWorkers.Add(1); !w.engine.pool.tryStartJob(o) {
			o.extraWorkers.Done()
			break
		}
	}
	o.sendQueues(w)
	o.extraWorkers.Wait()
	o.peers, o.packetCount = slices.Delete(o.peers, 0, len(o.peers)), 0
	o.takenCount.Store(0)
}

func (o *output) run(w *worker) {
	defer o.extraWorkers.Done()
	start := time.Now()
	o.sendQueues(w)
	o.room.usage.addBusyTime(time.Since(start))
}

func (o *output) sendQueues(w *worker) {
	for count := int(o.takenCount.Add(1)); count <= len(o.peers); count = int(o.takenCount.Add(1)) {
		if p := o.peers[count-1]; w.engine.callGuarded(func() { p.sendQueue(w) }) {
			p.queue = sendQueue{}
			p.disable()
		}
	}
	o.room.countOutput(w)
	w.flushDatagrams()
}

// sendQueue sends in descending size, which makes the fewest GSO messages, unless the link is limited.
func (p *peer) sendQueue(w *worker) {
	sentCount := w.sentCount
	if w.destination = p.address; p.pacer != nil {
		p.sendPacedQueue(w)
	} else {
		p.sendPackets(w, &p.queue.video)
		p.sendPackets(w, &p.queue.audio)
		p.sendPadding(w)
	}
	p.shedding.sentCount += w.sentCount - sentCount
	if p.session.SendRTCP(p.queue.rtcp, w.selectRTCPWriter(p.queue.rtcp)) != nil {
		p.engine.incrementCounter(sendFailures)
	}
	p.queue.rtcp, p.queue.isScheduled = nil, false
}

func (p *peer) sendPackets(w *worker, queue *[]queuedPacket) {
	for _, queued := range *queue {
		if datagram := p.session.EncryptRTP(p.router.now, w.Reserve(), queued.sender, queued.packet); datagram != nil {
			w.writeRTP(p.router, icetcp.ClassifyStream(queued.sender.Stream()), datagram)
			if queued.packet.Protection != rtpstream.Unprotected && p.address.tcp == nil {
				p.session.WriteRedundancy(queued.sender, queued.packet, datagram, w)
			}
		}
	}
	*queue = slices.Delete(*queue, 0, len(*queue))
}
