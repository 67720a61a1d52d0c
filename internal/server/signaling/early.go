package signaling

import (
	"context"
	"crypto/subtle"
	"net/http"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxSealedBytes bounds the replies that precede a confirmation, which are not compressed. It holds a welcome
// and the events and outcomes of a short absence.
const maxSealedBytes = 16 << 10

// endpoint is what a replica.ConnectionID stands for: a connection or an earlyRelay.
type endpoint interface {
	enqueue(*outboundMessage)
	bind(deliver func(replica.Input)) (open bool)
	confirmReceipt()
}

// earlyRelay is the connection of an early hello, as its receiver sees it. Whoever has read the request in a
// proxy's log can present it too, so its members get only encrypted replies and deliver nothing, until one of
// them confirms the early hello with the plain one. That member then is the connection.
type earlyRelay struct {
	server *Server
	id     replica.ConnectionID
	key    protocol.EarlyKey
	// room, secret and generation are those of the early hello.
	room, secret string
	generation   uint64

	mutex sync.Mutex
	// reservedCount is the number of requests that were accepted as members.
	reservedCount int
	members       []*connection
	// sealed were sent to all members, and withheld wait for the confirmation.
	sealed, withheld []*outboundMessage
	sealedBytes      int
	deliver          func(replica.Input)
	confirmed        *connection
	hasExpired       bool
}

// acceptEarlyHello returns the relay of the early hello in request, which it routes if it is new. It returns
// nil if the connection must start with a plain hello.
func (s *Server) acceptEarlyHello(request *http.Request) *earlyRelay {
	early, found := protocol.FindEarlyHello(request.Header.Get("Sec-WebSocket-Protocol"))
	if !found {
		return nil
	}
	issued := s.tickets.findTicket(early.KeyID)
	if issued == nil {
		return nil
	}
	hello, err := issued.key.OpenHello(early)
	if err != nil || s.config.StoreID.checkHello(&hello) != nil {
		return nil
	}
	isNew := false
	relay := s.tickets.redeemTicket(issued, hello.Generation, func() *earlyRelay {
		isNew = true
		return s.openRelay(issued.key, &hello)
	})
	if isNew {
		s.earlyHelloCount.Add(1)
		s.config.Route(cluster.Route{Room: relay.room, Attach: replica.Attach{Connection: relay.id, Hello: hello}})
		time.AfterFunc(helloTimeout, relay.expire)
	}
	if relay == nil || !relay.reserveMember() {
		return nil
	}
	return relay
}

func (s *Server) openRelay(key protocol.EarlyKey, hello *protocol.Hello) *earlyRelay {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	relay := &earlyRelay{server: s, id: s.lastID, key: key, room: hello.Resume.Room, secret: hello.Secret, generation: hello.Generation}
	s.relays[relay.id] = relay
	return relay
}

// routeHello routes the first Hello of connection, unless it confirms an early one. It returns the route by which
// the receiver knows the connection.
func (s *Server) routeHello(route cluster.Route, connection *connection) (cluster.Route, error) {
	hello, relay := &route.Attach.Hello, connection.relay
	connection.secret, connection.generation = hello.Secret, hello.Generation
	if relay == nil {
		s.config.Route(route)
		return route, nil
	}
	if subtle.ConstantTimeCompare([]byte(hello.Secret), []byte(relay.secret)) != 1 || hello.Generation != relay.generation || !relay.confirm(connection) {
		return route, protocol.Errorf(protocol.CodeRetry, "hello of generation %d does not confirm a pending early hello", hello.Generation)
	}
	s.tickets.issueTicket(connection.ctx, relay.key, relay.generation)
	context.AfterFunc(connection.ctx, relay.unregister)
	route.Room, route.Attach.Connection = relay.room, relay.id
	return route, nil
}

func (r *earlyRelay) reserveMember() (isReserved bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reservedCount++
	return r.reservedCount <= protocol.MaxEarlyConnections && r.confirmed == nil && !r.hasExpired
}

func (r *earlyRelay) addMember(member *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	member.relay = r
	if r.confirmed != nil || r.hasExpired {
		member.abort()
		return
	}
	r.members = append(r.members, member)
	for _, message := range r.sealed {
		member.enqueue(message)
	}
}

// confirm makes member the connection, and closes the other members.
func (r *earlyRelay) confirm(member *connection) (isConfirmed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.confirmed != nil || r.hasExpired {
		return false
	}
	r.confirmed = member
	member.bind(r.deliver)
	member.confirmReceipt() // Nobody holds the plain hello.
	for _, message := range r.withheld {
		member.enqueue(message)
	}
	r.closeOtherMembers()
	return true
}

// expire ends a relay that is not confirmed, as the close of a connection would.
func (r *earlyRelay) expire() {
	r.mutex.Lock()
	r.hasExpired = r.confirmed == nil
	hasExpired, deliver := r.hasExpired, r.deliver
	r.closeOtherMembers()
	r.mutex.Unlock()
	if !hasExpired {
		return
	}
	r.unregister()
	if deliver != nil {
		deliver(replica.Detach{Connection: r.id})
	} else {
		r.server.config.Route(cluster.Disconnect{Room: r.room, Connection: r.id})
	}
}

// closeOtherMembers requires the mutex.
func (r *earlyRelay) closeOtherMembers() {
	for _, member := range r.members {
		if member != r.confirmed {
			member.abort()
		}
	}
	r.members, r.sealed, r.withheld = nil, nil, nil
}

func (r *earlyRelay) unregister() {
	r.server.mutex.Lock()
	defer r.server.mutex.Unlock()
	delete(r.server.relays, r.id)
}

func (r *earlyRelay) enqueue(message *outboundMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.confirmed != nil:
		r.confirmed.enqueue(message)
	case r.hasExpired || len(r.withheld) > maxQueuedMessages:
		// The member that confirms would overflow.
		r.hasExpired = true
	case len(r.withheld) > 0 || !r.sendSealed(message.ServerMessage):
		r.withheld = append(r.withheld, message)
	}
}

// sendSealed sends message to all members, unless it exceeds maxSealedBytes. The first one is always sent,
// because the client waits for it. The caller holds the mutex.
func (r *earlyRelay) sendSealed(message protocol.ServerMessage) (isSent bool) {
	sealed := newOutboundMessage(message)
	sealed.key = &r.key
	frame, _ := sealed.getFrame(false) // The writer gets the same error.
	if r.sealedBytes += len(frame); r.sealedBytes > maxSealedBytes && len(r.sealed) > 0 {
		return false
	}
	r.sealed = append(r.sealed, sealed)
	for _, member := range r.members {
		member.enqueue(sealed)
	}
	return true
}

func (r *earlyRelay) bind(deliver func(replica.Input)) (open bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.confirmed != nil {
		return r.confirmed.bind(deliver)
	}
	r.deliver = deliver
	return !r.hasExpired
}

func (r *earlyRelay) confirmReceipt() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.confirmed != nil {
		r.confirmed.confirmReceipt()
	}
}
