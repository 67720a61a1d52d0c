package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// earlyTarget selects the dial that sends an early hello: the first one to the owner after a change of network.
type earlyTarget struct {
	node protocol.Node
	// closePrimary closes the socket that node has welcomed.
	closePrimary context.CancelFunc
	isArmed      bool
}

// selectDial returns the target for which a dial of url seals its hello, or nil.
func (t *earlyTarget) selectDial(url string) *earlyTarget {
	if !t.isArmed || url != t.node.URL {
		return nil
	}
	t.isArmed = false
	return new(*t)
}

// earlyRace opens a socket through several TCP connections that carry the same early hello. A lost segment
// stalls only one of them.
type earlyRace struct {
	socket *socket
	// takeHello runs when the first connection is ready, so that the hello has the requests made meanwhile.
	takeHello func() (sealedHello, error)
}

type sealedHello struct {
	// messages start with the plain hello.
	messages []protocol.ClientMessage
	key      *protocol.EarlyKey
	// subprotocols are empty if the hello cannot be early.
	subprotocols []string
}

type raceResult struct {
	connection *websocket.Conn
	// reply is nil if the node has not accepted the early hello.
	reply *protocol.ServerMessage
	err   error
}

// dialEarly returns the first connection that has a reply, or that needs the plain hello for one. It has
// reported Opened and the reply.
func (s *socket) dialEarly(ctx context.Context) (_ *websocket.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var isOpened atomic.Bool
	defer func() {
		// The request may be in a proxy's log without having reached the node. A replay of it would displace
		// the primary connection, which therefore must not stay in use.
		if cancel(); err != nil && isOpened.Load() {
			s.earlyTarget.closePrimary()
		}
	}()
	race := earlyRace{socket: s, takeHello: sync.OnceValues(func() (sealedHello, error) {
		isOpened.Store(true)
		return s.sealHello(ctx)
	})}
	results := make(chan raceResult)
	for range protocol.MaxEarlyConnections {
		go func() {
			result := race.runAttempt(ctx)
			select {
			case results <- result:
			case <-ctx.Done():
				result.closeConnection()
			}
		}()
	}
	for range protocol.MaxEarlyConnections {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-results:
			if err = result.err; err == nil {
				race.confirmHello(result)
				return result.connection, nil
			}
			result.closeConnection()
		}
	}
	return nil, err
}

func (r raceResult) closeConnection() {
	if r.connection != nil {
		_ = r.connection.CloseNow()
	}
}

// sealHello reports Opened, and waits for the hello.
func (s *socket) sealHello(ctx context.Context) (sealed sealedHello, _ error) {
	s.session.inbox.Put(clientstate.Opened{Generation: s.Generation})
	for len(sealed.messages) == 0 {
		select {
		case <-ctx.Done():
			return sealedHello{}, ctx.Err()
		case <-s.outbound.Ready():
			sealed.messages = s.outbound.TakeAll()
		}
	}
	if hello := sealed.messages[0].Hello; hello != nil && hello.Resume != nil {
		sealed.key = new(protocol.DeriveEarlyKey(hello.Secret, s.earlyTarget.node.Incarnation))
		if subprotocol, err := sealed.key.SealHello(*hello); err == nil {
			sealed.subprotocols = []string{protocol.EarlySubprotocol, subprotocol}
		}
	}
	return sealed, nil
}

func (r earlyRace) runAttempt(ctx context.Context) (result raceResult) {
	stream, err := r.socket.connectStream(ctx)
	if err != nil {
		return raceResult{err: err}
	}
	keepStream := context.AfterFunc(ctx, func() { _ = stream.Close() })
	hello, err := r.takeHello()
	if err != nil {
		return raceResult{err: err}
	}
	useStream := func(context.Context, string, string) (net.Conn, error) { return stream, nil }
	result.connection, result.err = r.socket.upgradeConnection(ctx, &http.Client{
		Transport:     &http.Transport{DialContext: useStream, DialTLSContext: useStream},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, hello.subprotocols...)
	if result.err == nil && result.connection.Subprotocol() == protocol.EarlySubprotocol {
		result.reply = &protocol.ServerMessage{}
		result.err = readMessage(result.connection, hello.key, result.reply)
	}
	if result.err == nil && !keepStream() {
		result.err = ctx.Err()
	}
	return result
}

func (r earlyRace) confirmHello(winner raceResult) {
	s := r.socket
	hello, _ := r.takeHello() // It succeeded for winner.
	s.earlyKey, s.firstMessages = hello.key, hello.messages
	if winner.reply != nil {
		s.session.inbox.Put(clientstate.Received{Generation: s.Generation, URL: s.URL, Message: *winner.reply})
	}
}

// connectStream returns a TCP connection to the node of s, with TLS if its URL asks for it.
func (s *socket) connectStream(ctx context.Context) (net.Conn, error) {
	target, err := url.Parse(s.URL)
	if err != nil {
		return nil, err
	}
	usesTLS, port := target.Scheme == "wss" || target.Scheme == "https", target.Port()
	if port == "" && usesTLS {
		port = "443"
	} else if port == "" {
		port = "80"
	}
	stream, err := s.session.config.Dial(ctx, "tcp", net.JoinHostPort(target.Hostname(), port))
	if err != nil || !usesTLS {
		return stream, err
	}
	config := s.session.config.TLS.Clone()
	if config == nil {
		config = &tls.Config{}
	}
	config.ServerName, config.NextProtos = cmp.Or(config.ServerName, target.Hostname()), nil
	secured := tls.Client(stream, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return secured, nil
}
