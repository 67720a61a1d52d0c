package signaling

import (
	"bytes"
	"context"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wovenleaf/rsfu/internal/platform/bufferpool"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// closeTimeout bounds the writing of the last message and the closing handshake.
	closeTimeout = 2 * time.Second
	// A client may send messagesPerSecond, where a message counts once more for each
	// bytesPerExtraMessage, before and after decompression. Above that the server reads more slowly,
	// and nothing is lost.
	messagesPerSecond    = 500
	bytesPerExtraMessage = 8 << 10
	// maxUnconfirmedBytes of a connection may wait in its room's inbox before the server stops reading.
	maxUnconfirmedBytes = 64 << 10
)

// connection is one WebSocket, with a goroutine that reads, and one that writes while there is output.
type connection struct {
	socket  *socket
	limiter *rate.Limiter
	reader  meteredReader
	account *account
	// unconfirmedBytes were delivered since the last signal on confirmed.
	unconfirmedBytes atomic.Int64
	confirmed        chan struct{}
	// ctx ends when the connection has closed, and abort closes it without a handshake.
	ctx   context.Context
	abort func()
	// early is set if the request had an early hello. secret and generation are set before the Hello is routed.
	early      *earlyEndpoint
	secret     string
	generation uint64
	acceptedAt time.Time
	// source is the client's address for the limits. tunnel is the value of replica.Attach.Tunnel.
	source netip.Addr
	tunnel replica.Relay

	mutex      sync.Mutex
	deliver    func(replica.Input)
	readClosed bool

	outboundMutex          sync.Mutex
	outbound               []*outboundMessage
	isWriting, writeClosed bool
}

func newConnection(socket *socket, permit *admission.Permit, budget *budget) *connection {
	ctx, abort := context.WithCancel(context.Background())
	account := budget.openAccount(abort)
	context.AfterFunc(ctx, func() {
		account.close()
		permit.Release()
		_ = socket.conn.Close()
	})
	limiter := rate.NewLimiter(messagesPerSecond, messagesPerSecond)
	socket.waitForFrame = func() error { return limiter.Wait(ctx) }
	socket.timeout = budget.limits.Timeout
	return &connection{
		socket: socket, ctx: ctx, abort: abort, limiter: limiter,
		reader: meteredReader{permit: permit, account: account}, account: account, confirmed: make(chan struct{}, 1),
	}
}

// readMessage returns the next message and the bytes read for it. The error is a *protocol.Error if it is refused.
func (c *connection) readMessage() (_ protocol.ClientMessage, byteCount int, _ error) {
	buffer, err := c.socket.readMessage(c.readAll)
	byteCount = c.reader.finishMessage()
	defer c.account.releaseBytes(byteCount)
	if err != nil {
		return protocol.ClientMessage{}, 0, err
	}
	defer bufferpool.Put(buffer)
	if err := c.limiter.Wait(c.ctx); err != nil {
		return protocol.ClientMessage{}, 0, err
	}
	message, err := protocol.ParseClientMessage(buffer.Bytes())
	if err != nil {
		return protocol.ClientMessage{}, 0, protocol.Errorf(protocol.CodeInvalidMessage, "%v", err)
	}
	return message, byteCount, nil
}

// chargeDelivery accounts for a message in the receiver's inbox, until confirmReceipt.
func (c *connection) chargeDelivery(byteCount int) {
	c.account.chargeBytes(elementBytes + byteCount)
	c.unconfirmedBytes.Add(int64(elementBytes + byteCount))
}

func (c *connection) confirmReceipt() {
	c.account.releaseBytes(int(c.unconfirmedBytes.Swap(0)))
	select {
	case c.confirmed <- struct{}{}:
	default:
	}
}

// waitForReceiver also returns when the connection closes.
func (c *connection) waitForReceiver() {
	for c.unconfirmedBytes.Load() > maxUnconfirmedBytes {
		select {
		case <-c.confirmed:
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *connection) readAll(reader io.Reader) (*bytes.Buffer, error) {
	buffer := bufferpool.Get()
	c.reader.Reader = reader
	byteCount, err := buffer.ReadFrom(io.LimitReader(&c.reader, protocol.MaxMessageBytes+1))
	c.reader.Reader = nil
	if byteCount > protocol.MaxMessageBytes {
		return nil, protocol.Errorf(protocol.CodeInvalidMessage, "message exceeds %d bytes", protocol.MaxMessageBytes)
	}
	if err == nil && byteCount >= bytesPerExtraMessage {
		err = c.limiter.WaitN(c.ctx, int(byteCount/bytesPerExtraMessage))
	}
	return buffer, err
}

// getReceiver returns the bound receiver, or nil.
func (c *connection) getReceiver() func(replica.Input) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deliver
}

func (c *connection) bind(deliver func(replica.Input)) (open bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deliver = deliver
	return !c.readClosed
}

// reportClosed tells the bound receiver, if there is one, that no more messages follow.
func (c *connection) reportClosed(id replica.ConnectionID) (bound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readClosed = true
	if c.deliver != nil {
		c.deliver(replica.Detach{Connection: id})
	}
	return c.deliver != nil
}
