package node

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/wovenleaf/rsfu/internal/server/signaling"
)

// sendRawRequest returns what a server with a node's limits sends until it closes the connection.
func sendRawRequest(t *testing.T, request string) (response string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := &node{logger: slog.New(slog.DiscardHandler), signaling: signaling.NewServer(signaling.Config{Limits: signaling.DefaultLimits})}
	defer n.startHTTPServer(listener, n.newClientServer(), slog.LevelDebug).Close()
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

func TestClientPortAnswersOneRequestPerConnection(t *testing.T) {
	request := "GET /signal HTTP/1.1\r\nHost: node\r\nOrigin: https://" + strings.Repeat("a", 1000) + "\r\n"
	response, _ := sendRawRequest(t, request+"\r\n"+request+"Connection: close\r\n\r\n")
	require.Equal(t, 1, strings.Count(response, "403 Forbidden"))
	require.Less(t, len(response), 1000)
}

func TestResponseThatIsNotReadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, writeErrors := bufconn.Listen(1024), make(chan error, 1)
		n := &node{logger: slog.New(slog.DiscardHandler)}
		defer n.startHTTPServer(listener, &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, err := response.Write(make([]byte, 1<<20))
			writeErrors <- err
		})}, slog.LevelDebug).Close()
		connection, err := listener.Dial()
		require.NoError(t, err)
		_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		require.NoError(t, err)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Len(t, writeErrors, 1)
		require.ErrorContains(t, <-writeErrors, "timeout")
	})
}
