package signaling

import (
	"errors"
	"time"

	"github.com/gobwas/ws"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/platform/recovery"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// helloTimeout closes a connection that does not send its Hello.
const helloTimeout = 5 * time.Second

// readMessages runs until the connection closes or breaks the protocol.
func (s *Server) readMessages(id replica.ConnectionID, connection *connection) {
	defer connection.abort()
	var route cluster.Route
	err := recovery.Call(func() (err error) {
		if route, err = s.readHello(id, connection); err == nil {
			route, err = s.routeHello(route, connection)
		}
		return err
	})
	if err == nil {
		id = route.Attach.Connection
		err = recovery.Call(func() error { return s.forwardMessages(id, connection) })
		if !connection.reportClosed(id) {
			s.config.Route(cluster.Disconnect{Room: route.Room, Connection: id})
		}
	}
	if _, isPanic := errors.AsType[*recovery.PanicError](err); isPanic {
		s.config.Logger.Error("signaling connection failed", "error", err)
		s.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeRetry, "%v", err)}})
		<-connection.ctx.Done() // The frame reader may be inconsistent, so closeTimeout ends the connection.
		return
	}
	if framingError, isFramingError := errors.AsType[ws.ProtocolError](err); isFramingError {
		s.invalidMessageCount.Add(1)
		connection.socket.failConnection(framingError)
		return
	}
	if redirect, isRedirect := errors.AsType[redirectError](err); isRedirect {
		s.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Redirect: &protocol.Redirect{Node: redirect.node}}})
		connection.socket.discardUntilClose()
		return
	}
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	switch {
	case !isRefusal:
		return
	case refusal.Code == protocol.CodeInvalidToken:
		s.invalidTokenCount.Add(1)
	case refusal.Code == protocol.CodeInvalidMessage:
		s.invalidMessageCount.Add(1)
	}
	s.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Error: refusal}})
	connection.socket.discardUntilClose()
}

// forwardMessages passes on the messages that follow the Hello, until one cannot be read.
func (s *Server) forwardMessages(id replica.ConnectionID, connection *connection) error {
	for hash := room.HashSecret(connection.secret); ; {
		s.config.RecordMessage(hash, connection.tunnel.URL != "")
		message, byteCount, err := connection.readMessage()
		if err != nil {
			return err
		}
		deliver := connection.getReceiver()
		if deliver == nil {
			return protocol.Errorf(protocol.CodeInvalidMessage, "message is not allowed before the welcome")
		}
		connection.chargeDelivery(byteCount)
		deliver(replica.Receive{Connection: id, Message: message})
		connection.waitForReceiver()
	}
}

func (s *Server) readHello(id replica.ConnectionID, connection *connection) (cluster.Route, error) {
	timer := time.AfterFunc(helloTimeout, connection.abort)
	message, byteCount, err := connection.readMessage()
	timer.Stop()
	if err != nil {
		return cluster.Route{}, err
	}
	if message.Hello == nil {
		return cluster.Route{}, protocol.Errorf(protocol.CodeInvalidMessage, "first message must be a hello")
	}
	connection.chargeDelivery(byteCount)
	route, err := s.buildRoute(replica.Attach{Connection: id, Hello: *message.Hello, Tunnel: connection.tunnel}, connection.acceptedAt)
	if err == nil && s.config.Redirect != nil {
		var target *protocol.Node
		if target, err = s.config.Redirect(route); target != nil {
			err = redirectError{*target}
		}
	}
	if err == nil {
		err = s.config.StoreID.checkHello(message.Hello)
	}
	return route, err
}

// redirectError ends a connection whose room is in the cell of node.
type redirectError struct{ node protocol.Node }

func (e redirectError) Error() string { return "room is in the cell of node " + e.node.Name }

func (s *Server) buildRoute(attach replica.Attach, acceptedAt time.Time) (_ cluster.Route, err error) {
	if resume := attach.Hello.Resume; resume != nil {
		return cluster.Route{Room: resume.Room, Attach: attach}, nil
	}
	attach.AcceptedAt = acceptedAt
	// An expired token may belong to a join that has committed. Only the room's owner can tell.
	attach.Claims, err = s.config.VerifyToken(attach.Hello.Join.Token, time.Now())
	if err != nil && !errors.Is(err, auth.ErrTokenExpired) {
		return cluster.Route{}, protocol.Errorf(protocol.CodeInvalidToken, "%v", err)
	}
	return cluster.Route{Room: attach.Claims.Room, Attach: attach}, nil
}
