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

// endpoint is what a replica.ConnectionID stands for: a connection or an earlyEndpoint.
type endpoint interface {
	enqueue(*outboundMessage)
	bind(deliver func(replica.Input)) (open bool)
	confirmReceipt()
}

// earlyEndpoint is the connection of an early hello, as its receiver sees it. Whoever has read the request in a
// proxy's log can present it too, so its members get only encrypted replies and deliver nothing, until one of
// them confirms the early hello with the plain one. That member then is the connection.
type earlyEndpoint struct {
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

// acceptEarlyHello returns the endpoint of the early hello in request, which it routes if it is new. It returns
// nil if the connection must start with a plain hello.
func (s *Server) acceptEarlyHello(request *http.Request) *earlyEndpoint {
	sealed, found := protocol.FindEarlyHello(request.Header.Get("Sec-WebSocket-Protocol"))
	if !found {
		return nil
	}
	issued := s.tickets.findTicket(sealed.KeyID)
	if issued == nil {
		return nil
	}
	hello, err := issued.key.OpenHello(sealed)
	if err != nil || s.config.StoreID.checkHello(&hello) != nil {
		return nil
	}
	isNew := false
	early := s.tickets.redeemTicket(issued, hello.Generation, func() *earlyEndpoint {
		isNew = true
		return s.openEarlyEndpoint(issued.key, &hello)
	})
	if isNew {
		s.earlyHelloCount.Add(1)
		s.config.Route(cluster.Route{Room: early.room, Attach: replica.Attach{Connection: early.id, Hello: hello}})
		time.AfterFunc(helloTimeout, early.expire)
	}
	if early == nil || !early.reserveMember() {
		return nil
	}
	return early
}

func (s *Server) openEarlyEndpoint(key protocol.EarlyKey, hello *protocol.Hello) *earlyEndpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	early := &earlyEndpoint{server: s, id: s.lastID, key: key, room: hello.Resume.Room, secret: hello.Secret, generation: hello.Generation}
	s.earlyEndpoints[early.id] = early
	return early
}

// routeHello routes the first Hello of connection, unless it confirms an early one. It returns the route by which
// the receiver knows the connection.
func (s *Server) routeHello(route cluster.Route, connection *connection) (cluster.Route, error) {
	hello, early := &route.Attach.Hello, connection.early
	connection.secret, connection.generation = hello.Secret, hello.Generation
	if early == nil {
		s.config.Route(route)
		return route, nil
	}
	if subtle.ConstantTimeCompare([]byte(hello.Secret), []byte(early.secret)) != 1 || hello.Generation != early.generation || !early.confirm(connection) {
		return route, protocol.Errorf(protocol.CodeRetry, "hello of generation %d does not confirm a pending early hello", hello.Generation)
	}
	s.tickets.issueTicket(connection.ctx, early.key, early.generation)
	context.AfterFunc(connection.ctx, early.unregister)
	route.Room, route.Attach.Connection = early.room, early.id
	return route, nil
}

func (e *earlyEndpoint) reserveMember() (isReserved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.reservedCount++
	return e.reservedCount <= protocol.MaxEarlyConnections && e.confirmed == nil && !e.hasExpired
}

func (e *earlyEndpoint) addMember(member *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	member.early = e
	if e.confirmed != nil || e.hasExpired {
		member.abort()
		return
	}
	e.members = append(e.members, member)
	for _, message := range e.sealed {
		member.enqueue(message)
	}
}

// confirm makes member the connection, and closes the other members.
func (e *earlyEndpoint) confirm(member *connection) (isConfirmed bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.confirmed != nil || e.hasExpired {
		return false
	}
	e.confirmed = member
	member.bind(e.deliver)
	member.confirmReceipt() // Nobody holds the plain hello.
	for _, message := range e.withheld {
		member.enqueue(message)
	}
	e.closeOtherMembers()
	return true
}

// expire ends an earlyEndpoint that is not confirmed, as the close of a connection would.
func (e *earlyEndpoint) expire() {
	e.mutex.Lock()
	e.hasExpired = e.confirmed == nil
	hasExpired, deliver := e.hasExpired, e.deliver
	e.closeOtherMembers()
	e.mutex.Unlock()
	if !hasExpired {
		return
	}
	e.unregister()
	if deliver != nil {
		deliver(replica.Detach{Connection: e.id})
	} else {
		e.server.config.Route(cluster.Disconnect{Room: e.room, Connection: e.id})
	}
}

// closeOtherMembers requires the mutex.
func (e *earlyEndpoint) closeOtherMembers() {
	for _, member := range e.members {
		if member != e.confirmed {
			member.abort()
		}
	}
	e.members, e.sealed, e.withheld = nil, nil, nil
}

func (e *earlyEndpoint) unregister() {
	e.server.mutex.Lock()
	defer e.server.mutex.Unlock()
	delete(e.server.earlyEndpoints, e.id)
}

func (e *earlyEndpoint) enqueue(message *outboundMessage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.confirmed != nil:
		e.confirmed.enqueue(message)
	case e.hasExpired || len(e.withheld) > maxQueuedMessages:
		// The member that confirms would overflow.
		e.hasExpired = true
	case len(e.withheld) > 0 || !e.sendSealed(message.ServerMessage):
		e.withheld = append(e.withheld, message)
	}
}

// sendSealed sends message to all members, unless it exceeds maxSealedBytes. The first one is always sent,
// because the client waits for it. The caller holds the mutex.
func (e *earlyEndpoint) sendSealed(message protocol.ServerMessage) (isSent bool) {
	sealed := newOutboundMessage(message)
	sealed.key = &e.key
	frame, _ := sealed.getFrame(false) // The writer gets the same error.
	if e.sealedBytes += len(frame); e.sealedBytes > maxSealedBytes && len(e.sealed) > 0 {
		return false
	}
	e.sealed = append(e.sealed, sealed)
	for _, member := range e.members {
		member.enqueue(sealed)
	}
	return true
}

func (e *earlyEndpoint) bind(deliver func(replica.Input)) (open bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.confirmed != nil {
		return e.confirmed.bind(deliver)
	}
	e.deliver = deliver
	return !e.hasExpired
}

func (e *earlyEndpoint) confirmReceipt() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.confirmed != nil {
		e.confirmed.confirmReceipt()
	}
}
