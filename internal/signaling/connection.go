package signaling

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/admission"
	"github.com/wovenleaf/rsfu/internal/mailbox"
	"github.com/wovenleaf/rsfu/internal/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxQueuedMessages closes the connection of a client that does not read. The longest replay
	// takes a fifth of it.
	maxQueuedMessages = 2048
	// closeTimeout bounds the writing of the last message and the closing handshake.
	closeTimeout = 2 * time.Second
	// A client may send messagesPerSecond, where a message counts once more for each
	// bytesPerExtraMessage. Above that the server reads more slowly, and nothing is lost.
	messagesPerSecond    = 500
	bytesPerExtraMessage = 8 << 10
)

// connection is one WebSocket, with a goroutine that reads and one that writes.
type connection struct {
	socket   *websocket.Conn
	limiter  *rate.Limiter
	reader   meteredReader
	outbound *mailbox.Mailbox[protocol.ServerMessage]
	// ctx ends when the connection has closed, and abort closes it without a handshake.
	ctx   context.Context
	abort func()

	mutex      sync.Mutex
	deliver    func(owner.Input)
	readClosed bool
}

func newConnection(socket *websocket.Conn, permit *admission.Permit) *connection {
	// readMessage applies the limit, because the library would close without a protocol error.
	socket.SetReadLimit(-1)
	ctx, abort := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() })
	return &connection{
		socket: socket, ctx: ctx, abort: abort, reader: meteredReader{permit: permit},
		limiter:  rate.NewLimiter(messagesPerSecond, messagesPerSecond),
		outbound: mailbox.New[protocol.ServerMessage](),
	}
}

// readMessage returns the next message. The error is a *protocol.Error if it is refused.
func (c *connection) readMessage() (protocol.ClientMessage, error) {
	_, reader, err := c.socket.Reader(context.Background())
	if err != nil {
		return protocol.ClientMessage{}, err
	}
	c.reader.Reader = reader
	data, err := io.ReadAll(io.LimitReader(&c.reader, protocol.MaxMessageBytes+1))
	if err == nil {
		err = c.limiter.WaitN(c.ctx, 1+len(data)/bytesPerExtraMessage)
	}
	if err != nil {
		return protocol.ClientMessage{}, err
	}
	if len(data) > protocol.MaxMessageBytes {
		return protocol.ClientMessage{}, protocol.Errorf(protocol.CodeInvalidMessage, "message exceeds %d bytes", protocol.MaxMessageBytes)
	}
	message, err := protocol.ParseClientMessage(data)
	if err != nil {
		return protocol.ClientMessage{}, protocol.Errorf(protocol.CodeInvalidMessage, "%v", err)
	}
	return message, nil
}

// getReceiver returns the bound receiver, or nil.
func (c *connection) getReceiver() func(owner.Input) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deliver
}

func (c *connection) bind(deliver func(owner.Input)) (open bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deliver = deliver
	return !c.readClosed
}

// reportClosed tells the bound receiver, if there is one, that no more messages follow.
func (c *connection) reportClosed(id owner.ConnectionID) (bound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readClosed = true
	if c.deliver != nil {
		c.deliver(owner.Detach{Connection: id})
	}
	return c.deliver != nil
}

// enqueue returns false if message overflowed the queue, which closes the connection.
func (c *connection) enqueue(message protocol.ServerMessage) (withinLimit bool) {
	if message.Welcome != nil || message.StandbyAnswer != nil {
		c.reader.permit.Release()
	}
	if c.outbound.Put(message) > maxQueuedMessages {
		c.outbound.Close()
		c.abort()
		return false
	}
	if message.IsLast() {
		c.outbound.Close()
		time.AfterFunc(closeTimeout, c.abort)
	}
	return true
}

// writeMessages runs until the connection has closed.
func (c *connection) writeMessages() {
	defer c.abort()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.outbound.Ready():
		}
		for _, message := range c.outbound.TakeAll() {
			if wsjson.Write(context.Background(), c.socket, message) != nil {
				return
			}
			if message.IsLast() {
				_ = c.socket.Close(websocket.StatusNormalClosure, "")
				return
			}
		}
	}
}
