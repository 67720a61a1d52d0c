package netem

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/eventloop"
)

// Profile describes a client link. The zero value is a perfect link.
type Profile struct {
	// Each direction adds RTT/2 plus up to Jitter/2, and keeps each socket's packets in order.
	RTT, Jitter time.Duration
	// Loss is the fraction of packets lost in each direction.
	Loss float64
	// DownKbps and UpKbps limit the rates toward and from the client, unless they are 0.
	DownKbps, UpKbps float64
	// IsRateVariable allows Link.LimitDownlink.
	IsRateVariable bool
	// IsUDPBlocked drops all UDP packets of the first network.
	IsUDPBlocked bool
	// PushesDatagrams makes the UDP sockets of a link that is not perfect implement udp.Pusher. That saves a goroutine
	// switch per packet, but a handler that blocks stalls other links.
	PushesDatagrams bool
}

// GateFinder returns the gate in front of a destination, or nil if it has none.
type GateFinder func(network, address string) *Gate

// Link is one client's access network. Blocking its Gate disconnects the client.
type Link struct {
	Gate
	// FindAddedRTT, if it is set before the first Dial, returns what the distance to the host behind a gate adds to Profile.RTT.
	FindAddedRTT func(destination *Gate) time.Duration

	profile          Profile
	loop             *eventloop.Loop
	isPerfect        bool
	uplink, downlink *shaper
	findGate         GateFinder
	lifetime         context.Context
	cancel           context.CancelFunc

	mutex  sync.Mutex
	random *rand.Rand
	source *source
	// detachCount is the number of network switches that are in their gap.
	detachCount int
	// destinationFilters has the filter of BlockDestination for each gate that a dial has crossed.
	destinationFilters map[*Gate]*Filter
}

// NewLink returns a connected link. It takes ownership of random.
func NewLink(profile Profile, random *rand.Rand, findGate GateFinder) *Link {
	link := &Link{
		profile: profile, loop: eventloop.Select(), findGate: findGate, random: random, destinationFilters: map[*Gate]*Filter{},
		isPerfect: profile == Profile{IsUDPBlocked: profile.IsUDPBlocked, PushesDatagrams: profile.PushesDatagrams},
		uplink:    newShaper(profile, profile.UpKbps, random), downlink: newShaper(profile, profile.DownKbps, random),
	}
	link.source = newSource(random, profile.IsUDPBlocked)
	link.lifetime, link.cancel = context.WithCancel(context.Background())
	return link
}

// Detach removes the client's source address: its sockets go silent forever without closing, and
// Dial fails until the matching Attach. Calls nest. isUDPBlocked describes the next network.
func (l *Link) Detach(isUDPBlocked bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.source.filter.Block()
	l.source = newSource(l.random, isUDPBlocked)
	l.detachCount++
}

// Attach ends one Detach. Only sockets that are dialed afterward work.
func (l *Link) Attach() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.detachCount--
}

// BlockDestination drops this client's traffic to and from the host behind gate until end is called.
func (l *Link) BlockDestination(gate *Gate) (end func()) {
	filter := l.getDestinationFilter(gate)
	filter.Block()
	return filter.Unblock
}

func (l *Link) getDestinationFilter(gate *Gate) *Filter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.destinationFilters[gate] == nil {
		l.destinationFilters[gate] = &Filter{}
	}
	return l.destinationFilters[gate]
}

// LimitDownlink limits the rate toward the client until end is called. Of overlapping limits, the
// lowest applies. It requires Profile.IsRateVariable.
func (l *Link) LimitDownlink(kbps float64) (end func()) {
	return l.downlink.addRateLimit(kbps)
}

// GetDownlinkKbps returns the current rate limit toward the client, or 0 if there is none.
func (l *Link) GetDownlinkKbps() float64 {
	return l.downlink.getRateLimit()
}

// GetLoop returns the event loop of the link's sockets. Other work of the client is cheapest there.
func (l *Link) GetLoop() *eventloop.Loop {
	return l.loop
}

// Close releases the TCP sockets, including those whose close could not be delivered.
func (l *Link) Close() {
	l.cancel()
}

// Dial opens a TCP or UDP socket across the link.
func (l *Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	l.mutex.Lock()
	current, isDetached := l.source, l.detachCount > 0
	l.mutex.Unlock()
	if isDetached {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ENETUNREACH}
	}
	destination, shared := l.findGate(network, address), path{&current.filter}
	var addedRTT time.Duration
	if destination == nil {
		destination = &Gate{}
	} else {
		if l.FindAddedRTT != nil {
			addedRTT = l.FindAddedRTT(destination)
		}
		shared = append(shared, l.getDestinationFilter(destination))
	}
	route := append(path{&l.Outgoing, &destination.Incoming}, shared...)
	shapers := shaperPair{l.uplink.addDelay(addedRTT / 2), l.downlink.addDelay(addedRTT / 2)}
	if strings.HasPrefix(network, "tcp") {
		return l.dialStream(ctx, network, address, route, shapers)
	}
	socket, err := current.dialDatagram(ctx, network, address)
	if err != nil {
		return nil, err
	}
	filters := datagramRoute{
		remoteLink: &destination.Outgoing,
		writeRoute: append(route, &current.datagramFilter), readRoute: append(path{&l.Incoming, &destination.Outgoing, &current.datagramFilter}, shared...),
	}
	if l.isPerfect && addedRTT == 0 {
		return &gatedDatagramConn{socket.(datagramConn), udp.NewArrivalReader(socket), filters}, nil
	}
	shaped, err := newShapedDatagramConn(l, socket.(datagramConn), filters, shapers)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	if l.profile.PushesDatagrams {
		return pushingDatagramConn{shaped}, nil
	}
	return shaped, nil
}

// dialStream spends the handshake's round trip before it connects, so a refusal takes one too.
func (l *Link) dialStream(ctx context.Context, network, address string, route path, shapers shaperPair) (net.Conn, error) {
	for _, direction := range []*shaper{shapers.uplink, shapers.downlink} {
		if err := waitForArrival(ctx, direction.scheduleSegment(time.Now(), 0), route, direction); err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
	}
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if l.isPerfect && shapers.uplink.delay == 0 {
		return newGatedStreamConn(l.lifetime, socket, route), nil
	}
	return newShapedStreamConn(l, socket.(*net.TCPConn), route, shapers), nil
}
