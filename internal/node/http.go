package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/signaling"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	readHeaderTimeout = 5 * time.Second
	// idleTimeout exceeds that of the peer client, which takes a reset connection for a crash.
	idleTimeout = time.Minute
)

// Status is the document that the peer port serves.
type Status struct {
	Node protocol.Node `json:"node"`
	cluster.Status
	Signaling signaling.Stats `json:"signaling"`
	Media     forward.Stats   `json:"media"`
}

func (n *node) getStatus() any {
	return Status{
		Node: n.self.Node, Status: *n.agentStatus.Load(),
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

func (n *node) startHTTPServer(listener net.Listener, handler http.Handler) *http.Server {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.stop(fmt.Errorf("serve %s: %w", listener.Addr(), err))
		}
	}()
	return server
}
