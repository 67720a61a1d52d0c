// Package signaling serves the clients' WebSockets. It validates every message, authenticates joins
// and enforces the per-connection limits, so that its receivers see only well-formed input and never
// wait for a client.
package signaling

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/protocol"
)

// Config describes a Server.
type Config struct {
	// StoreID is the one in this node's Welcomes.
	StoreID StoreID
	// VerifyToken has the contract of auth.Key.Verify.
	VerifyToken func(token string, now time.Time) (auth.Claims, error)
	// Route receives each Hello as a cluster.Route, and the close of a connection that is not bound
	// yet as a cluster.Disconnect.
	Route func(cluster.Input)
	// Redirect, if set, sees each Hello first. It returns a node of another cell for the client, or a *protocol.Error, or neither.
	Redirect func(cluster.Route) (*protocol.Node, error)
	// RecordMessage, if set, gets the session of each client message. It must not block.
	RecordMessage func(hash room.SecretHash, isTunneled bool)
	// AllowedOrigins may connect. So may a client that sends no Origin header, which is not a browser.
	AllowedOrigins []Origin
	// TrustedProxies may connect without TLS, as loopback clients may.
	TrustedProxies Proxies
	// Limits apply to a connection until a Welcome is sent on it.
	Limits admission.Limits
	// BufferLimits default to DefaultBufferLimits.
	BufferLimits BufferLimits
	// Logger is optional.
	Logger *slog.Logger
}

// Server is the HTTP handler of protocol.Path.
type Server struct {
	config Config
	budget *budget

	tcpLimiter, webSocketLimiter *admission.Limiter
	// tcpPermits maps each net.Conn that is not a WebSocket yet to its *admission.Permit.
	tcpPermits sync.Map

	refusedUpgradeCount, invalidMessageCount, invalidTokenCount, earlyHelloCount, tunnelCount atomic.Int64

	tickets ticketTable

	mutex          sync.RWMutex
	lastID         replica.ConnectionID
	connections    map[replica.ConnectionID]*connection
	earlyEndpoints map[replica.ConnectionID]*earlyEndpoint
}

// Stats are the counters of a Server.
type Stats struct {
	Connections     int   `json:"connections"`
	RefusedUpgrades int64 `json:"refused_upgrades"`
	InvalidMessages int64 `json:"invalid_messages"`
	InvalidTokens   int64 `json:"invalid_tokens"`
	QueueOverflows  int64 `json:"queue_overflows"`
	EarlyHellos     int64 `json:"early_hellos"`
	// Tunnels is the number of connections that this node passes on to another.
	Tunnels int64 `json:"tunnels"`
}

// NewServer returns a server without connections.
func NewServer(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.RecordMessage == nil {
		config.RecordMessage = func(room.SecretHash, bool) {}
	}
	return &Server{
		budget: newBudget(cmp.Or(config.BufferLimits, DefaultBufferLimits)),
		config: config, connections: map[replica.ConnectionID]*connection{}, earlyEndpoints: map[replica.ConnectionID]*earlyEndpoint{},
		tcpLimiter: admission.NewLimiter(config.Limits), webSocketLimiter: admission.NewLimiter(config.Limits),
	}
}

func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	acceptedAt := time.Now()
	permit := s.admitRequest(response, request)
	if permit == nil {
		return
	}
	socket, early := s.upgradeRequest(response, request)
	if socket == nil {
		s.refusedUpgradeCount.Add(1)
		permit.Release()
		return
	}

	connection := newConnection(socket, permit, s.budget)
	connection.acceptedAt, connection.source = acceptedAt, s.config.TrustedProxies.findSource(request.RemoteAddr, request.Header)
	id := s.registerConnection(connection)
	if early != nil {
		early.addMember(connection)
	}
	// Returning releases the request, the HTTP server's buffers and the stack of the TLS handshake.
	go s.readMessages(id, connection)
}

// registerConnection gives connection an id, which is valid until it closes.
func (s *Server) registerConnection(connection *connection) replica.ConnectionID {
	s.mutex.Lock()
	s.lastID++
	id := s.lastID
	s.connections[id] = connection
	s.mutex.Unlock()

	context.AfterFunc(connection.ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, id)
	})
	return id
}

// upgradeRequest returns a nil socket after it has refused the request, and an earlyEndpoint for an early hello.
func (s *Server) upgradeRequest(response http.ResponseWriter, request *http.Request) (*socket, *earlyEndpoint) {
	if origin := request.Header.Get("Origin"); !isOriginAllowed(origin, s.config.AllowedOrigins) {
		http.Error(response, fmt.Sprintf("origin %.300q is not in allowed-origins", origin), http.StatusForbidden)
		return nil, nil
	}
	early, subprotocol := s.acceptEarlyHello(request), protocol.Subprotocol
	if early != nil {
		subprotocol = protocol.EarlySubprotocol
	}
	socket, err := acceptSocket(response, request, subprotocol)
	if err == nil && !socket.hasSubprotocol {
		socket.writeClose(ws.StatusPolicyViolation, "subprotocol "+protocol.Subprotocol+" is required")
		_ = socket.conn.Close()
		return nil, nil
	}
	return socket, early
}

// Bind passes the later messages of a connection to deliver, and finally an replica.Detach, also if
// the connection has already closed. deliver must not block. The receiver calls ConfirmReceipt.
func (s *Server) Bind(id replica.ConnectionID, deliver func(replica.Input)) {
	if connection := s.findEndpoint(id); connection == nil || !connection.bind(deliver) {
		deliver(replica.Detach{Connection: id})
	}
}

// ConfirmReceipt tells that the receiver has dequeued the connection's messages. The server stops reading from
// a connection while too many of its bytes are unconfirmed.
func (s *Server) ConfirmReceipt(id replica.ConnectionID) {
	if connection := s.findEndpoint(id); connection != nil {
		connection.confirmReceipt()
	}
}

// Send queues messages without blocking. A redirect or an error closes the connection once it is
// written. A message for a closed connection is dropped.
func (s *Server) Send(sends ...replica.Send) {
	var message *outboundMessage
	for _, send := range sends {
		if !message.isSameBroadcast(send.Message) {
			message = newOutboundMessage(send.Message)
		}
		target := s.findEndpoint(send.Connection)
		if connection, isPlain := target.(*connection); isPlain && message.Welcome != nil {
			s.tickets.issueTicket(connection.ctx, protocol.DeriveEarlyKey(connection.secret, message.Welcome.Node.Incarnation), connection.generation)
		}
		if target != nil {
			target.enqueue(message)
		}
	}
}

// Shutdown sends err on every open connection, and waits until they have closed or ctx ends.
func (s *Server) Shutdown(ctx context.Context, err *protocol.Error) {
	var closed []<-chan struct{}
	message := newOutboundMessage(protocol.ServerMessage{Error: err})
	s.mutex.RLock()
	for _, connection := range s.connections {
		connection.enqueue(message)
		closed = append(closed, connection.ctx.Done())
	}
	s.mutex.RUnlock()
	for _, done := range closed {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Stats{
		Connections:     len(s.connections),
		RefusedUpgrades: s.refusedUpgradeCount.Load(),
		InvalidMessages: s.invalidMessageCount.Load(),
		InvalidTokens:   s.invalidTokenCount.Load(),
		QueueOverflows:  s.budget.overflowCount.Load(),
		EarlyHellos:     s.earlyHelloCount.Load(),
		Tunnels:         s.tunnelCount.Load(),
	}
}

// findEndpoint returns nil if id has closed.
func (s *Server) findEndpoint(id replica.ConnectionID) endpoint {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if connection := s.connections[id]; connection != nil {
		return connection
	}
	if early := s.earlyEndpoints[id]; early != nil {
		return early
	}
	return nil
}
