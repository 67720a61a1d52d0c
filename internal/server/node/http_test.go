package node

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendRawRequest returns what a server with a node's limits sends until it closes the connection.
func sendRawRequest(t *testing.T, request string) (response string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := &node{logger: slog.New(slog.DiscardHandler)}
	defer n.startHTTPServer(listener, &http.Server{Handler: http.NotFoundHandler()}, slog.LevelDebug).Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(connection, request)
	require.NoError(t, err)
	received, err := io.ReadAll(connection)
	return string(received), err
}

func TestHeadersAreLimitedInSize(t *testing.T) {
	for cookieBytes, expectedStatus := range map[int]string{30 << 10: "404", 40 << 10: "431"} {
		// The read fails with a reset if the server has not read the whole request.
		response, _ := sendRawRequest(t, "GET / HTTP/1.0\r\nCookie: "+strings.Repeat("c", cookieBytes)+"\r\n\r\n")
		require.Regexp(t, `^HTTP/1\.. `+expectedStatus, response)
	}
}

func TestIncompleteRequestIsClosed(t *testing.T) {
	_, err := sendRawRequest(t, "GET / HTTP/1.1\r\n")
	require.NoError(t, err)
}
