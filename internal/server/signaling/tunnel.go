package signaling

import (
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/gobwas/ws/wsutil"

	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// A tunnel passes a client's connection on to another node, which serves it as one of its own, with the same checks and limits.
// Its stream carries WebSocket frames without the upgrade. The serving node first sends one byte, and the relay a tunnelPreface.

// tunnelPreface describes the client's connection to the relay.
type tunnelPreface struct {
	Relay replica.Relay `json:"relay"`
	// Source is the client's address for the limits, or zero.
	Source netip.Addr `json:"source"`
	// AgeMicroseconds is the time since the client's upgrade request. The relay reads its clock after the first byte has
	// arrived, so a delayed stream cannot make a join look newer than it is.
	AgeMicroseconds int64 `json:"age_microseconds"`
}

// RunTunnel passes the connection of attach through stream, until either ends. relay describes this node.
func (s *Server) RunTunnel(attach replica.Attach, relay replica.Relay, stream net.Conn) {
	s.tunnelCount.Add(1)
	defer s.tunnelCount.Add(-1)
	inbox := mailbox.New[replica.Input]()
	s.Bind(attach.Connection, func(input replica.Input) { inbox.Put(input) })
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.Close() })

	_, err := io.ReadFull(stream, make([]byte, 1))
	if err == nil {
		preface := tunnelPreface{Relay: relay, Source: s.findSource(attach.Connection)}
		if !attach.AcceptedAt.IsZero() {
			preface.AgeMicroseconds = time.Since(attach.AcceptedAt).Microseconds()
		}
		go func() {
			defer cancel()
			if writeTunnelMessage(stream, preface) == nil && writeTunnelMessage(stream, protocol.ClientMessage{Hello: &attach.Hello}) == nil {
				s.passClientMessages(ctx, attach.Connection, inbox, stream)
			}
		}()
		s.passServerMessages(attach.Connection, stream)
	}
	// This has no effect after the other node's own last message.
	s.Send(replica.Send{Connection: attach.Connection, Message: protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeRetry, "tunnel has closed")}})
}

// passClientMessages returns when the client's connection has closed, or ctx has ended.
func (s *Server) passClientMessages(ctx context.Context, id replica.ConnectionID, inbox *mailbox.Mailbox[replica.Input], stream net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-inbox.Ready():
		}
		inputs := inbox.TakeAll()
		s.ConfirmReceipt(id)
		for _, input := range inputs {
			if receive, isMessage := input.(replica.Receive); !isMessage || writeTunnelMessage(stream, receive.Message) != nil {
				return
			}
		}
	}
}

// passServerMessages returns after the last message, or when stream has ended.
func (s *Server) passServerMessages(id replica.ConnectionID, stream net.Conn) {
	// The reply to a close frame is discarded, because passClientMessages may be in the middle of a frame.
	frames := struct {
		io.Reader
		io.Writer
	}{stream, io.Discard}
	for {
		var message protocol.ServerMessage
		if text, err := wsutil.ReadServerText(frames); err != nil || json.Unmarshal(text, &message) != nil {
			return
		}
		if s.Send(replica.Send{Connection: id, Message: message}); message.IsLast() {
			return
		}
	}
}

func writeTunnelMessage(stream net.Conn, message any) error {
	text, err := json.Marshal(message)
	if err == nil {
		err = stream.SetWriteDeadline(time.Now().Add(DefaultBufferLimits.Timeout))
	}
	if err != nil {
		return err
	}
	return wsutil.WriteClientText(stream, text)
}

// findSource returns the client's address of the connection id, or zero.
func (s *Server) findSource(id replica.ConnectionID) netip.Addr {
	if connection, isPlain := s.findEndpoint(id).(*connection); isPlain {
		return connection.source
	}
	return netip.Addr{}
}

// ServeTunnel serves the connection that another node's RunTunnel passes through stream, and returns when it has closed.
func (s *Server) ServeTunnel(stream net.Conn) {
	readyAt := time.Now()
	preface, err := readPreface(stream)
	if err != nil || preface.Relay.URL == "" {
		return
	}
	permit, err := s.webSocketLimiter.Admit(time.Now(), preface.Source)
	if err != nil {
		return
	}
	connection := newConnection(newSocket(stream, false), permit, s.budget)
	connection.acceptedAt, connection.tunnel = readyAt.Add(-time.Duration(preface.AgeMicroseconds)*time.Microsecond), preface.Relay
	s.readMessages(s.registerConnection(connection), connection)
}

func readPreface(stream net.Conn) (preface tunnelPreface, err error) {
	defer time.AfterFunc(helloTimeout, func() { _ = stream.Close() }).Stop()
	if _, err := stream.Write([]byte{0}); err != nil {
		return preface, err
	}
	text, err := wsutil.ReadClientText(stream)
	if err != nil {
		return preface, err
	}
	return preface, json.Unmarshal(text, &preface)
}
