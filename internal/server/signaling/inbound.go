package signaling

import (
	"errors"
	"time"

	"github.com/gobwas/ws"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

// helloTimeout closes a connection that does not send its Hello.
const helloTimeout = 5 * time.Second

// readMessages runs until the connection closes or breaks the protocol.
func (s *Server) readMessages(id owner.ConnectionID, connection *connection) {
	defer connection.abort()
	route, err := s.readHello(id, connection)
	if err == nil {
		s.config.Route(route)
		err = s.forwardMessages(route, connection)
		if !connection.reportClosed(id) {
			s.config.Route(cluster.Disconnect{Room: route.Room, Connection: id})
		}
	}
	if framingError, isFramingError := errors.AsType[ws.ProtocolError](err); isFramingError {
		s.invalidMessageCount.Add(1)
		connection.socket.failConnection(framingError)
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
	s.Send(owner.Send{Connection: id, Message: protocol.ServerMessage{Error: refusal}})
	connection.socket.discardUntilClose()
}

// forwardMessages passes on the messages that follow the first Hello, until one cannot be read.
func (s *Server) forwardMessages(first cluster.Route, connection *connection) error {
	id, isStandby := first.Attach.Connection, first.Attach.Hello.Standby != nil
	for {
		message, err := connection.readMessage()
		if err != nil {
			return err
		}
		switch deliver, hello := connection.getReceiver(), message.Hello; {
		case deliver != nil:
			deliver(owner.Receive{Connection: id, Message: message})
		case isStandby && hello != nil && hello.Resume != nil && hello.Resume.Room == first.Room:
			s.config.Route(cluster.Route{Room: first.Room, Attach: owner.Attach{Connection: id, Hello: *hello}})
		case isStandby && message.Withdraw:
			s.config.Route(cluster.Withdraw{Room: first.Room, Connection: id})
		case isStandby && message.Ping != nil:
			// It only keeps proxies from closing the connection.
		default:
			return protocol.Errorf(protocol.CodeInvalidMessage, "message is not allowed before the welcome")
		}
	}
}

func (s *Server) readHello(id owner.ConnectionID, connection *connection) (cluster.Route, error) {
	timer := time.AfterFunc(helloTimeout, connection.abort)
	message, err := connection.readMessage()
	timer.Stop()
	if err != nil {
		return cluster.Route{}, err
	}
	if message.Hello == nil {
		return cluster.Route{}, protocol.Errorf(protocol.CodeInvalidMessage, "first message must be a hello")
	}
	if err := s.config.StoreID.checkHello(message.Hello); err != nil {
		return cluster.Route{}, err
	}
	attach := owner.Attach{Connection: id, Hello: *message.Hello}
	if resume := message.Hello.Resume; resume != nil {
		return cluster.Route{Room: resume.Room, Attach: attach}, nil
	}
	if standby := message.Hello.Standby; standby != nil {
		return cluster.Route{Room: standby.Room, Attach: attach}, nil
	}
	// An expired token may belong to a join that has committed. Only the room's owner can tell.
	attach.Claims, err = s.config.VerifyToken(message.Hello.Join.Token, time.Now())
	if err != nil && !errors.Is(err, auth.ErrTokenExpired) {
		return cluster.Route{}, protocol.Errorf(protocol.CodeInvalidToken, "%v", err)
	}
	return cluster.Route{Room: attach.Claims.Room, Attach: attach}, nil
}
