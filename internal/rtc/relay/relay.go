// Package relay passes a client's datagrams between this node's media port and another node, the target. It has none of
// the transport's keys, and does not parse what it passes.
//
// Each client address is a flow with a stream of its own, which the target serves as it does an ICE-TCP connection from that
// address. The target writes nothing before an authentic connectivity check, so a forged source address receives nothing.
package relay

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	// A flow ends unless the target answers within answerTimeout, and after idleTimeout without a datagram from it.
	answerTimeout = 5 * time.Second
	idleTimeout   = time.Minute
	// minChargedBytes is what a smaller datagram costs, because its CPU time does not depend on its size.
	minChargedBytes = 500
	// unansweredBytesPerSecond limits a flow until its target answers. DefaultLimits.FlowCount of them use less than half of the total.
	unansweredBytesPerSecond = 10 * minChargedBytes
	// maxAudioBytes approximates the class of an SRTP datagram, whose payload type a relay does not know.
	maxAudioBytes = 400
)

// Limits bound the work of a Relay. A token bucket holds one second of its rate.
type Limits struct {
	FlowCount, FlowsPerTransport int
	// UplinkBytesPerSecond applies to what the flows of one transport send, and BytesPerSecond to both directions of all flows.
	UplinkBytesPerSecond, BytesPerSecond int
}

// DefaultLimits allow a publisher's highest bitrate, and about 500 students in all.
var DefaultLimits = Limits{FlowCount: 4096, FlowsPerTransport: 32, UplinkBytesPerSecond: 2 << 20, BytesPerSecond: 50 << 20}

// Stats are the counters of a Relay.
type Stats struct {
	FlowCount int64 `json:"flows"`
	// DatagramCount is the total of both directions. DropCount has those that exceeded a limit, or expired in a queue.
	DatagramCount uint64 `json:"datagrams"`
	DropCount     uint64 `json:"drops"`
}

// Client is the media port's side of a flow. Its methods must not block.
type Client interface {
	// SendDatagram does not retain datagram.
	SendDatagram(class icetcp.Class, datagram []byte)
	// Close follows the last SendDatagram.
	Close()
}

// Relay has the flows of one media port, by their client's Address. It is safe for concurrent use.
type Relay[Address comparable] struct {
	limits  Limits
	limiter *rate.Limiter
	group   icetcp.Group
	// flows maps an Address to its *flow.
	flows         sync.Map
	flowCount     atomic.Int64
	datagramCount atomic.Uint64

	mutex sync.Mutex
	// usageByTransport has an entry for each transportID with a flow.
	usageByTransport map[string]*transportUsage
}

type transportUsage struct {
	flowCount int
	limiter   *rate.Limiter
}

type flow struct {
	stream *icetcp.Conn
	usage  *transportUsage
	// unansweredLimiter applies instead of that of usage until isAnswered, because the ufrag of an ended transport stays valid.
	unansweredLimiter *rate.Limiter
	// transportID is that of OpenFlow, and isAnswered is set by the target's first datagram.
	transportID string
	isAnswered  atomic.Bool
}

// New returns a relay without flows.
func New[Address comparable](limits Limits) *Relay[Address] {
	return &Relay[Address]{limits: limits, limiter: newLimiter(limits.BytesPerSecond), usageByTransport: map[string]*transportUsage{}}
}

func newLimiter(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond)
}

// OpenFlow starts a flow from source for the transport that transportID names, unless source has one or a limit is reached.
// openStream must not block.
func (r *Relay[Address]) OpenFlow(source Address, transportID string, client Client, openStream func() net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usage := r.usageByTransport[transportID]
	if usage == nil {
		usage = &transportUsage{limiter: newLimiter(r.limits.UplinkBytesPerSecond)}
	}
	if r.HasFlow(source) || r.flowCount.Load() >= int64(r.limits.FlowCount) || usage.flowCount >= r.limits.FlowsPerTransport {
		return
	}
	opened := &flow{stream: icetcp.NewConn(openStream(), &r.group), usage: usage, unansweredLimiter: newLimiter(unansweredBytesPerSecond), transportID: transportID}
	r.usageByTransport[transportID] = usage
	usage.flowCount++
	r.flowCount.Add(1)
	r.flows.Store(source, opened)
	go func() {
		r.returnDatagrams(opened, client)
		r.removeFlow(source, opened)
		client.Close()
	}()
}

// HasFlow reports whether source has a flow. It is cheap while there are none.
func (r *Relay[Address]) HasFlow(source Address) bool {
	return r.findFlow(source) != nil
}

func (r *Relay[Address]) findFlow(source Address) *flow {
	if r.flowCount.Load() == 0 {
		return nil
	}
	value, _ := r.flows.Load(source)
	found, _ := value.(*flow)
	return found
}

// ForwardDatagram queues datagram for the target of the flow from source, and reports whether there is such a flow.
// Only connectivity checks and the handshake pass before the target has answered.
func (r *Relay[Address]) ForwardDatagram(now time.Time, source Address, datagram []byte) (hasFlow bool) {
	found := r.findFlow(source)
	if found == nil {
		return false
	}
	class, limiter, isAnswered := classifyDatagram(datagram), found.usage.limiter, found.isAnswered.Load()
	if !isAnswered {
		limiter = found.unansweredLimiter
	}
	if (class != icetcp.Control && !isAnswered) || !limiter.AllowN(now, max(len(datagram), minChargedBytes)) {
		r.group.DropCount.Add(1)
	} else if r.chargeDatagram(now, class, datagram) {
		found.stream.QueueDatagram(now, class, datagram)
	}
	return true
}

// CloseFlow ends the flow from source, if there is one.
func (r *Relay[Address]) CloseFlow(source Address) {
	if found := r.findFlow(source); found != nil {
		_ = found.stream.Close()
	}
}

// Stats returns the current counters.
func (r *Relay[Address]) Stats() Stats {
	return Stats{FlowCount: r.flowCount.Load(), DatagramCount: r.datagramCount.Load(), DropCount: r.group.DropCount.Load()}
}

// returnDatagrams runs until the flow's stream ends, or until a pause, whose backlog is discarded with the stream.
// The client's next check then opens another flow.
func (r *Relay[Address]) returnDatagrams(open *flow, client Client) {
	detector := startPauseDetector()
	defer detector.stopTimer()
	buffer := make([]byte, udp.MaxDatagramBytes)
	for timeout := answerTimeout; open.stream.SetReadDeadline(time.Now().Add(timeout)) == nil; timeout = idleTimeout {
		byteCount, err := open.stream.Read(buffer)
		now := time.Now()
		if err != nil || byteCount == 0 || detector.hasPaused(now) {
			return
		}
		open.isAnswered.Store(true)
		if datagram, class := buffer[:byteCount], classifyDatagram(buffer[:byteCount]); r.chargeDatagram(now, class, datagram) {
			client.SendDatagram(class, datagram)
		}
	}
}

// chargeDatagram reports whether datagram fits Limits.BytesPerSecond. Video leaves half of the bucket to the other classes.
func (r *Relay[Address]) chargeDatagram(now time.Time, class icetcp.Class, datagram []byte) (isAllowed bool) {
	isReserved := class == icetcp.Video && r.limiter.TokensAt(now) < float64(r.limits.BytesPerSecond/2)
	if isAllowed = !isReserved && r.limiter.AllowN(now, max(len(datagram), minChargedBytes)); isAllowed {
		r.datagramCount.Add(1)
	} else {
		r.group.DropCount.Add(1)
	}
	return isAllowed
}

func (r *Relay[Address]) removeFlow(source Address, ended *flow) {
	_ = ended.stream.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flows.Delete(source)
	r.flowCount.Add(-1)
	if ended.usage.flowCount--; ended.usage.flowCount == 0 {
		delete(r.usageByTransport, ended.transportID)
	}
}

// classifyDatagram takes a small video packet for audio. That reorders it only while a queue has a backlog.
func classifyDatagram(datagram []byte) icetcp.Class {
	switch protocol := transport.Classify(datagram); {
	case protocol != transport.SRTP && protocol != transport.Parity:
		return icetcp.Control
	case len(datagram) <= maxAudioBytes:
		return icetcp.Audio
	default:
		return icetcp.Video
	}
}
