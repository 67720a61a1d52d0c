package transport

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// An unanswered nomination is repeated after firstCheckInterval, which doubles up to PassiveCheckInterval.
	firstCheckInterval = 10 * time.Millisecond
	// PassiveCheckInterval keeps a NAT's mapping open, and is below the 2.5 s after which Chromium avoids a silent pair.
	PassiveCheckInterval = time.Second
	// responseTimeout is how long a pair counts as working while its checks are unanswered.
	responseTimeout = 2 * time.Second
	// pairTimeout is how long a silent pair gets checks (RFC 7675, section 5.1).
	pairTimeout = 30 * time.Second

	// A NOMINATION value has the move count, the generation and the preference, from the highest bits to the lowest.
	preferenceBits, generationBits = 4, 12
	maxGeneration                  = 1<<generationBits - 1
	maxMoveCount                   = 1<<(32-preferenceBits-generationBits) - 1
)

// networkCostLimits separate libwebrtc's costs of wired, Wi-Fi or unknown, and cellular networks.
var networkCostLimits = []uint16{5, 100}

// Route is how a client's datagrams reach the node. A higher one is preferred.
type Route uint32

// Routes.
const (
	RelayRoute Route = iota
	TCPRoute
	UDPRoute
)

// Controller is a node's controlling ICE agent on a browser's transport that may move to another node. The zero value
// has no credentials and sends nothing.
//
// An active Controller nominates every pair on which the browser checks with the current credentials, until that pair has
// answered. The browser selects the working pair with the highest NOMINATION value, so it needs no further check when a pair
// fails or returns. A passive one, on the standby, checks without nominating, so that its nomination takes half a round trip.
// journal/decisions/browser-ice.md describes what the browsers do.
type Controller[Address comparable] struct {
	config ControllerConfig
	// generation counts the changes of the credentials.
	generation uint32
	// pairs are in the order of their first checks.
	pairs []candidatePair[Address]
}

// ControllerConfig is the part of a transport's table entry that a Controller needs.
type ControllerConfig struct {
	LocalUfrag string
	Remote     table.Credentials
	IsPassive  bool
	// MoveCount makes the nominations outrank all of the transport's previous nodes, which may still run.
	MoveCount uint32
}

type candidatePair[Address comparable] struct {
	address    Address
	localUfrag string
	// remote has no password, and the pair no generation, until its ufrags have been the current ones.
	remote                 table.Credentials
	generation, preference uint32
	// checker is nil until the next check is built.
	checker *Checker
	// receivedAt is the time of the last check or response, and unansweredSince that of the first check since the last response.
	receivedAt, unansweredSince time.Time
	// isNew lasts until the first check.
	isNew, hasResponded bool
	// nextCheckAt is zero once a nomination has been answered.
	nextCheckAt   time.Time
	checkInterval time.Duration
}

func (p *candidatePair[Address]) getRank() uint32 { return p.generation<<preferenceBits | p.preference }

func (p *candidatePair[Address]) isWorking(now time.Time) bool {
	return p.hasResponded && (p.unansweredSince.IsZero() || now.Sub(p.unansweredSince) < responseTimeout)
}

func (p *candidatePair[Address]) startChecks(now time.Time) {
	p.nextCheckAt, p.checkInterval = now, firstCheckInterval
}

// Configure applies config. An activation makes a nomination due on every pair.
func (c *Controller[Address]) Configure(now time.Time, config ControllerConfig) {
	if config.LocalUfrag != c.config.LocalUfrag || config.Remote != c.config.Remote {
		c.generation = min(c.generation+1, maxGeneration)
	}
	hasRoleChanged := config.IsPassive != c.config.IsPassive || config.MoveCount != c.config.MoveCount
	c.config = config
	for i := range c.pairs {
		if pair := &c.pairs[i]; pair.remote.Password == "" {
			c.startPairIfCurrent(now, pair)
		} else if hasRoleChanged {
			pair.checker = nil
			pair.startChecks(now)
		}
	}
}

// ReceiveCheck takes a check from source that Path has accepted. A check that claims the controlling role is nominated again,
// with the highest tie-breaker, which resolves the conflict without the round trip of an error response.
func (c *Controller[Address]) ReceiveCheck(now time.Time, source Address, route Route, check Check) {
	localUfrag, remoteUfrag, _ := strings.Cut(string(check.username), ":")
	if i := c.findPair(source); i >= 0 && c.pairs[i].localUfrag == localUfrag && c.pairs[i].remote.Ufrag == remoteUfrag {
		pair := &c.pairs[i]
		if pair.receivedAt = now; check.isControlling && c.isCurrent(pair) && pair.nextCheckAt.IsZero() {
			pair.startChecks(now)
		}
	} else if localUfrag == c.config.LocalUfrag {
		costIndex, _ := slices.BinarySearch(networkCostLimits, check.networkCost)
		added := candidatePair[Address]{
			address: source, localUfrag: localUfrag, remote: table.Credentials{Ufrag: remoteUfrag}, receivedAt: now,
			preference: uint32(int(route)*(len(networkCostLimits)+1) + len(networkCostLimits) - costIndex + 1),
		}
		c.startPairIfCurrent(now, &added)
		c.RemoveAddress(source)
		c.pairs = appendBounded(c.pairs, added, maxAddressCount)
	}
}

func (c *Controller[Address]) isCurrent(pair *candidatePair[Address]) bool {
	return pair.localUfrag == c.config.LocalUfrag && pair.remote.Ufrag == c.config.Remote.Ufrag
}

// startPairIfCurrent takes a pair without a password. A check can overtake the answer with that password, and Firefox
// does not repeat one that has had a response.
func (c *Controller[Address]) startPairIfCurrent(now time.Time, pair *candidatePair[Address]) {
	if c.isCurrent(pair) {
		pair.remote, pair.generation, pair.isNew = c.config.Remote, c.generation, true
		pair.startChecks(now)
	}
}

// RemoveAddress forgets the pair of address, if there is one.
func (c *Controller[Address]) RemoveAddress(address Address) {
	if i := c.findPair(address); i >= 0 {
		c.pairs = slices.Delete(c.pairs, i, i+1)
	}
}

func (c *Controller[Address]) findPair(address Address) (index int) {
	return slices.IndexFunc(c.pairs, func(pair candidatePair[Address]) bool { return pair.address == address })
}

// ReceiveResponse authenticates the response to a check. isBest tells that source is the working pair with the highest rank.
func (c *Controller[Address]) ReceiveResponse(now time.Time, source Address, datagram []byte) (roundTripTime time.Duration, isBest bool, err error) {
	i := c.findPair(source)
	if i < 0 || c.pairs[i].checker == nil {
		return 0, false, ErrUnauthenticated
	}
	pair := &c.pairs[i]
	if roundTripTime, err = pair.checker.ReceiveResponse(now, datagram); err != nil {
		return 0, false, err
	}
	pair.receivedAt, pair.unansweredSince, pair.hasResponded = now, time.Time{}, true
	if !c.config.IsPassive {
		pair.nextCheckAt = time.Time{}
	}
	return roundTripTime, c.findBestPair(now) == pair, nil
}

// HasCurrentPair reports whether address has checked with the current credentials. A browser gives up the other pairs.
func (c *Controller[Address]) HasCurrentPair(address Address) bool {
	i := c.findPair(address)
	return i >= 0 && c.isCurrent(&c.pairs[i])
}

// findBestPair returns the first working pair with the highest rank, or nil.
func (c *Controller[Address]) findBestPair(now time.Time) (best *candidatePair[Address]) {
	for i := range c.pairs {
		if pair := &c.pairs[i]; pair.isWorking(now) && (best == nil || pair.getRank() > best.getRank()) {
			best = pair
		}
	}
	return best
}

// CheckSender sends request, and must not retain it. isNewBest tells that it is the first one of a pair that outranks all others.
type CheckSender[Address comparable] func(destination Address, request []byte, isNewBest bool)

// SendChecks passes each check that is due to send. It returns when to call it again, or the
// zero time if only another call can make a check due.
func (c *Controller[Address]) SendChecks(now time.Time, send CheckSender[Address]) (nextAt time.Time) {
	c.pairs = slices.DeleteFunc(c.pairs, func(pair candidatePair[Address]) bool {
		return !pair.nextCheckAt.IsZero() && now.Sub(pair.receivedAt) >= pairTimeout
	})
	best := c.findBestPair(now)
	for i := range c.pairs {
		pair := &c.pairs[i]
		if pair.nextCheckAt.IsZero() {
			continue
		}
		if !now.Before(pair.nextCheckAt) {
			// A standby leaves worse pairs idle, such as those of a phone's cellular radio.
			if !c.config.IsPassive || best == nil || pair.getRank() >= best.getRank() {
				c.sendCheck(now, pair, send)
			}
			c.scheduleCheck(now, pair)
		}
		if nextAt.IsZero() || pair.nextCheckAt.Before(nextAt) {
			nextAt = pair.nextCheckAt
		}
	}
	return nextAt
}

func (c *Controller[Address]) sendCheck(now time.Time, pair *candidatePair[Address], send CheckSender[Address]) {
	if pair.checker == nil {
		nomination := min(c.config.MoveCount, maxMoveCount)<<(generationBits+preferenceBits) | pair.getRank()
		if c.config.IsPassive {
			nomination = 0
		}
		pair.checker = newChecker(pair.localUfrag, pair.remote, math.MaxUint64, nomination)
	}
	// Only ufrags that exceed the size of a USERNAME fail, and a browser's own checks could not carry those.
	if request, err := pair.checker.BuildRequest(now); err == nil {
		send(pair.address, request, pair.isNew && !slices.ContainsFunc(c.pairs, func(other candidatePair[Address]) bool {
			return other.getRank() > pair.getRank() || other.getRank() == pair.getRank() && !other.isNew
		}))
	}
	if pair.isNew = false; pair.unansweredSince.IsZero() {
		pair.unansweredSince = now
	}
}

// scheduleCheck aligns the passive checks, so that all transports of a room share one batch.
func (c *Controller[Address]) scheduleCheck(now time.Time, pair *candidatePair[Address]) {
	if c.config.IsPassive && pair.hasResponded {
		pair.nextCheckAt = now.Truncate(PassiveCheckInterval).Add(PassiveCheckInterval)
		return
	}
	pair.nextCheckAt, pair.checkInterval = now.Add(pair.checkInterval), min(2*pair.checkInterval, PassiveCheckInterval)
}
