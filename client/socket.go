package client

import (
	"context"
	"net/http"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wovenleaf/rsfu/internal/platform/bufferpool"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxServerMessageBytes holds the welcome of a room that is at every limit.
	maxServerMessageBytes = 16 << 20
	// minCompressedBytes leaves a hello with an offer of two tracks uncompressed, which takes two packets.
	minCompressedBytes = 2800
)

// socket is one WebSocket, from its dial to its close.
type socket struct {
	clientstate.Dial
	session  *Session
	outbound *mailbox.Mailbox[protocol.ClientMessage]
	close    context.CancelFunc
	// earlyTarget is set if the upgrade request carries the hello. dialEarly then sets earlyKey, and
	// firstMessages to what it took from outbound.
	earlyTarget   *earlyTarget
	earlyKey      *protocol.EarlyKey
	firstMessages []protocol.ClientMessage
}

func (d *driver) openSocket(dial clientstate.Dial) *socket {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &socket{Dial: dial, session: d.session, outbound: mailbox.New[protocol.ClientMessage](), close: cancel}
	opened.earlyTarget = d.earlyTarget.selectDial(dial.URL)
	go func() {
		defer cancel()
		// A transport per socket keeps a connection from before a network switch out of a later
		// dial. Closing it also cancels a dial that the request has abandoned.
		httpTransport := &http.Transport{DialContext: d.session.config.Dial, TLSClientConfig: d.session.config.TLS}
		defer httpTransport.CloseIdleConnections()
		if err := opened.dialAndRead(ctx, &http.Client{Transport: httpTransport}); ctx.Err() == nil {
			d.session.recordSocketError(err)
		}
		d.session.inbox.Put(clientstate.Closed{Generation: dial.Generation})
	}()
	return opened
}

func (s *socket) upgradeConnection(ctx context.Context, httpClient *http.Client, earlySubprotocols ...string) (*websocket.Conn, error) {
	connection, _, err := websocket.Dial(ctx, s.URL+protocol.Path, &websocket.DialOptions{ //nolint:bodyclose // Dial owns the body.
		HTTPClient:           httpClient,
		Subprotocols:         append([]string{protocol.Subprotocol}, earlySubprotocols...),
		CompressionMode:      websocket.CompressionNoContextTakeover,
		CompressionThreshold: minCompressedBytes,
	})
	if err == nil {
		connection.SetReadLimit(maxServerMessageBytes)
	}
	return connection, err
}

// openConnection reports Opened.
func (s *socket) openConnection(ctx context.Context, httpClient *http.Client) (*websocket.Conn, error) {
	if s.earlyTarget != nil {
		return s.dialEarly(ctx)
	}
	connection, err := s.upgradeConnection(ctx, httpClient)
	if err == nil {
		s.session.inbox.Put(clientstate.Opened{Generation: s.Generation})
	}
	return connection, err
}

func (s *socket) dialAndRead(ctx context.Context, httpClient *http.Client) error {
	connection, err := s.openConnection(ctx, httpClient)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.CloseNow() })
	go s.writeMessages(ctx, connection)
	for {
		received := clientstate.Received{Generation: s.Generation, URL: s.URL}
		if err := readMessage(connection, s.earlyKey, &received.Message); err != nil {
			return err
		}
		s.session.inbox.Put(received)
	}
}

// writeMessages leaves a failure to the reader, which first gets what the node has already sent.
func (s *socket) writeMessages(ctx context.Context, connection *websocket.Conn) {
	for messages := s.firstMessages; ; messages = s.outbound.TakeAll() {
		for _, message := range messages {
			if writeMessage(connection, &message) != nil {
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.outbound.Ready():
		}
	}
}

// readMessage decrypts a binary message with earlyKey, which may be nil.
func readMessage(connection *websocket.Conn, earlyKey *protocol.EarlyKey, message *protocol.ServerMessage) error {
	messageType, reader, err := connection.Reader(context.Background())
	if err != nil {
		return err
	}
	text := bufferpool.Get()
	defer bufferpool.Put(text)
	if _, err := text.ReadFrom(reader); err != nil {
		return err
	}
	data := text.Bytes()
	if messageType == websocket.MessageBinary && earlyKey != nil {
		if data, err = earlyKey.OpenReply(data); err != nil {
			return err
		}
	}
	return json.Unmarshal(data, message)
}

func writeMessage(connection *websocket.Conn, message *protocol.ClientMessage) error {
	text := bufferpool.Get()
	defer bufferpool.Put(text)
	if err := json.MarshalWrite(text, message, jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	return connection.Write(context.Background(), websocket.MessageText, text.Bytes())
}
