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
}

func (d *driver) openSocket(dial clientstate.Dial) *socket {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &socket{Dial: dial, session: d.session, outbound: mailbox.New[protocol.ClientMessage](), close: cancel}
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

func (s *socket) dialAndRead(ctx context.Context, httpClient *http.Client) error {
	connection, _, err := websocket.Dial(ctx, s.URL+protocol.Path, &websocket.DialOptions{ //nolint:bodyclose // Dial owns the body.
		HTTPClient:           httpClient,
		Subprotocols:         []string{protocol.Subprotocol},
		CompressionMode:      websocket.CompressionNoContextTakeover,
		CompressionThreshold: minCompressedBytes,
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.CloseNow() })
	connection.SetReadLimit(maxServerMessageBytes)
	go s.writeMessages(ctx, connection)
	s.session.inbox.Put(clientstate.Opened{Generation: s.Generation})
	for {
		received := clientstate.Received{Generation: s.Generation, URL: s.URL}
		if err := readMessage(connection, &received.Message); err != nil {
			return err
		}
		s.session.inbox.Put(received)
	}
}

// writeMessages leaves a failure to the reader, which first gets what the node has already sent.
func (s *socket) writeMessages(ctx context.Context, connection *websocket.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.outbound.Ready():
		}
		for _, message := range s.outbound.TakeAll() {
			if writeMessage(connection, &message) != nil {
				return
			}
		}
	}
}

func readMessage(connection *websocket.Conn, message *protocol.ServerMessage) error {
	_, reader, err := connection.Reader(context.Background())
	if err != nil {
		return err
	}
	text := bufferpool.Get()
	defer bufferpool.Put(text)
	if _, err := text.ReadFrom(reader); err != nil {
		return err
	}
	return json.Unmarshal(text.Bytes(), message)
}

func writeMessage(connection *websocket.Conn, message *protocol.ClientMessage) error {
	text := bufferpool.Get()
	defer bufferpool.Put(text)
	if err := json.MarshalWrite(text, message, jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	return connection.Write(context.Background(), websocket.MessageText, text.Bytes())
}
