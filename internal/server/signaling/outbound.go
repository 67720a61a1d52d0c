package signaling

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/gobwas/ws"

	"github.com/wovenleaf/rsfu/internal/platform/bufferpool"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxQueuedMessages closes the connection of a client that does not read. The longest replay
	// takes a fifth of it.
	maxQueuedMessages = 2048
	// maxQueuedBeforeLossy is the backlog at which a connection drops lossy messages.
	maxQueuedBeforeLossy = 32
	// minWriteBytes is the size up to which queued messages share one write. It is that of a TLS record.
	minWriteBytes = 16 << 10
)

// outboundMessage is encoded by the first of its connections that writes it.
type outboundMessage struct {
	protocol.ServerMessage
	queuedAt  time.Time
	byteCount int
	// key encrypts a reply to an early hello.
	key *protocol.EarlyKey

	mutex                       sync.Mutex
	plainFrame, compressedFrame []byte
}

func newOutboundMessage(message protocol.ServerMessage) *outboundMessage {
	return &outboundMessage{ServerMessage: message, queuedAt: time.Now(), byteCount: estimateBytes(&message)}
}

// isSameBroadcast reports whether message has the same slice of events or of lossy messages. m may be nil.
func (m *outboundMessage) isSameBroadcast(message protocol.ServerMessage) bool {
	return m != nil && (isSameSlice(m.Events, message.Events) || isSameSlice(m.Lossy, message.Lossy))
}

func isSameSlice[T any](first, second []T) bool {
	return len(first) > 0 && len(first) == len(second) && &first[0] == &second[0]
}

// getFrame returns bytes that the caller must not modify.
func (m *outboundMessage) getFrame(allowsCompression bool) (_ []byte, err error) {
	frame := &m.plainFrame
	if allowsCompression && m.key == nil {
		frame = &m.compressedFrame
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if *frame == nil {
		*frame, err = m.encodeFrame(allowsCompression)
	}
	return *frame, err
}

func (m *outboundMessage) encodeFrame(allowsCompression bool) ([]byte, error) {
	text := bufferpool.Get()
	defer bufferpool.Put(text)
	// An error message can quote invalid input.
	if err := json.MarshalWrite(text, &m.ServerMessage, jsontext.AllowInvalidUTF8(true)); err != nil {
		return nil, err
	}
	if m.key != nil {
		return ws.CompileFrame(ws.NewBinaryFrame(m.key.SealReply(text.Bytes())))
	}
	if allowsCompression && text.Len() >= minCompressedBytes {
		return compressFrame(text.Bytes())
	}
	return ws.CompileFrame(ws.NewTextFrame(text.Bytes()))
}

// enqueue closes the connection if message overflows the queue.
func (c *connection) enqueue(message *outboundMessage) {
	if message.Welcome != nil {
		c.reader.permit.Release()
		c.account.isAuthenticated.Store(true)
		c.confirmReceipt() // The node no longer holds the Hello.
	}
	c.outboundMutex.Lock()
	defer c.outboundMutex.Unlock()
	switch {
	case c.writeClosed, len(message.Lossy) > 0 && len(c.outbound) >= maxQueuedBeforeLossy:
		return
	case len(c.outbound) == maxQueuedMessages:
		c.writeClosed = true
		c.account.reportOverflow()
		return
	case message.IsLast():
		c.writeClosed = true
		time.AfterFunc(closeTimeout, c.abort)
	}
	c.account.chargeBytes(message.byteCount)
	if c.outbound = append(c.outbound, message); !c.isWriting {
		c.isWriting = true
		go c.drainQueue()
	}
}

func (c *connection) takeMessages() (messages []*outboundMessage) {
	c.outboundMutex.Lock()
	defer c.outboundMutex.Unlock()
	messages, c.outbound, c.isWriting = c.outbound, nil, len(c.outbound) > 0
	return messages
}

func (c *connection) drainQueue() {
	for messages := c.takeMessages(); len(messages) > 0; messages = c.takeMessages() {
		isLast := messages[len(messages)-1].IsLast()
		switch err := c.writeMessages(messages); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			c.account.reportOverflow()
			return
		case err != nil:
			c.abort()
			return
		case isLast:
			c.socket.writeClose(ws.StatusNormalClosure, "")
		}
	}
}

// writeMessages clears each element of messages when it is encoded, so that a written frame can be collected.
func (c *connection) writeMessages(messages []*outboundMessage) error {
	frames := bufferpool.Get()
	defer bufferpool.Put(frames)
	chargedBytes := 0
	for index, message := range messages {
		frame, err := message.getFrame(c.socket.isCompressed)
		if err != nil {
			return err
		}
		c.account.chargeBytes(len(frame))
		messages[index], chargedBytes = nil, chargedBytes+message.byteCount+len(frame)
		if frames.Len() > 0 || len(frame) < minWriteBytes {
			frames.Write(frame)
			frame = frames.Bytes()
		}
		if len(frame) < minWriteBytes && index < len(messages)-1 {
			continue
		}
		if err := c.socket.writeFrames(frame, message.queuedAt.Add(c.socket.timeout), false); err != nil {
			return err
		}
		c.account.releaseBytes(chargedBytes)
		frames.Reset()
		chargedBytes = 0
	}
	return nil
}
