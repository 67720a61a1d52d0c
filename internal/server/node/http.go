package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/tcpsocket"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/server/signaling"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxHeaderBytes leaves room for the cookies of a parent domain.
	maxHeaderBytes = 32 << 10
	// readTimeout bounds a TLS handshake and the reading of a request, but not a WebSocket.
	readTimeout = 5 * time.Second
	// idleTimeout exceeds that of the peer client, so that no call crosses the close of its connection.
	idleTimeout = time.Minute
	// writeTimeout bounds a handler and its response. It exceeds the 15 s for which an admin command is retried.
	writeTimeout = time.Minute
)

// Status is the document that the peer port serves.
type Status struct {
	Node protocol.Node `json:"node"`
	cluster.Status
	Goroutines int             `json:"goroutines"`
	Signaling  signaling.Stats `json:"signaling"`
	Media      forward.Stats   `json:"media"`
}

func (n *node) getStatus() any {
	return Status{
		Node: n.self.Node, Status: *n.agentStatus.Load(), Goroutines: runtime.NumGoroutine(),
		Signaling: n.signaling.Stats(), Media: n.engine.Stats(),
	}
}

func (n *node) newClientHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+protocol.Path, n.signaling)
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if !n.agentStatus.Load().Ready {
			http.Error(response, "node is starting, draining or cannot reach the store", http.StatusServiceUnavailable)
		}
	})
	return mux
}

// newClientServer answers one request per connection, so that a client without a token cannot accumulate responses.
func (n *node) newClientServer() *http.Server {
	server := &http.Server{Handler: n.newClientHandler(), ConnState: n.signaling.TrackConnection}
	server.SetKeepAlivesEnabled(false)
	return server
}

// servePorts serves each listener of ports until stop is called.
func (n *node) servePorts(ports ports) (stop func(), err error) {
	peerHandler, err := peer.NewHandler(n.config.Key, n.self.Incarnation, string(n.storeID), peer.Services{
		ReceiveMirror: n.getMirrorReceiver(),
		Deliver:       n.sendToAgent, AnswerProbe: n.relay.answerProbe, GetStatus: n.getStatus, Execute: n.executeCommand,
		ServeTunnel: n.signaling.ServeTunnel, ServeMediaStream: n.engine.ServeRelayStream, ServeCell: n.cells.ServeHTTP,
	})
	if err != nil {
		return nil, err
	}
	adminHandler, err := n.newAdminHandler()
	if err != nil {
		return nil, err
	}
	servers := []*http.Server{
		n.startHTTPServer(ports.peer, &http.Server{Handler: peerHandler, HTTP2: &peer.ServerHTTP2Config}, slog.LevelWarn),
		// Anyone can fail a TLS handshake on the client port, which must not fill the log.
		n.startHTTPServer(ports.client, n.newClientServer(), slog.LevelDebug),
	}
	if ports.admin != nil {
		servers = append(servers, n.startHTTPServer(ports.admin, &http.Server{Handler: adminHandler}, slog.LevelWarn))
	}
	return func() {
		for _, server := range servers {
			_ = server.Close()
		}
	}, nil
}

func (n *node) startHTTPServer(listener net.Listener, server *http.Server, errorLevel slog.Level) *http.Server {
	server.ReadTimeout, server.WriteTimeout, server.IdleTimeout, server.MaxHeaderBytes = readTimeout, writeTimeout, idleTimeout, maxHeaderBytes
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		tcpsocket.LimitUnsentBytes(conn, signaling.MaxUnsentBytes)
		return ctx
	}
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), errorLevel)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.stop(fmt.Errorf("serve %s: %w", listener.Addr(), err))
		}
	}()
	return server
}

// newAdminHandler returns the handler of Config.AdminListenAddress.
func (n *node) newAdminHandler() (http.Handler, error) {
	monitoring, err := n.newMonitoringHandler()
	if err != nil {
		return nil, err
	}
	api, err := admin.NewServer(n.config.Key, n.store, n.peers, func(roomName string) { n.sendToAgent(cluster.OpenRoom{Room: roomName}) })
	if err != nil {
		return nil, err
	}
	api.SetCells(n.cells)
	guardedAPI := admin.RefuseQueuedWrites(n.ctx, api)
	n.cells.SetAdminHandler(guardedAPI)
	mux := http.NewServeMux()
	mux.Handle("/v1/", guardedAPI)
	mux.Handle("/", monitoring)
	return mux, nil
}
