// Package devserver serves the example classroom of `rsfu dev`, and an API that signs tokens, moderates rooms and
// injects faults without authentication. It therefore listens only on loopback and refuses other origins.
package devserver

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	readHeaderTimeout = 5 * time.Second
	// contentSecurityPolicy forbids inline scripts, and frames that could trick a user into a click.
	contentSecurityPolicy = "default-src 'self'; connect-src 'self' ws://127.0.0.1:* http://127.0.0.1:*; img-src data:; frame-ancestors 'none'"
)

// The scripts in static are compiled from web/ by `npm run build`.
//
//go:embed static
var embeddedFiles embed.FS

// Config describes the cluster that the classroom uses.
type Config struct {
	Key   auth.Key
	Nodes []Node
	// Region, if set, is where the classroom's rooms run.
	Region string
	// Watches has one element for each cell.
	Watches []Watch
}

// Watch is store.Store.Watch.
type Watch func(ctx context.Context, handle func(store.Update)) error

// Server is the classroom's HTTP server.
type Server struct {
	config   Config
	listener *net.TCPListener
	// rooms has the order of Config.Watches.
	rooms []roomList
}

// Listen binds port on loopback, or a free port if it is 0. Serve releases it.
func Listen(port int, config Config) (*Server, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return nil, fmt.Errorf("bind the classroom to port %d: %w", port, err)
	}
	return &Server{config: config, listener: listener, rooms: make([]roomList, len(config.Watches))}, nil
}

// URL returns the address of the classroom page.
func (s *Server) URL() string {
	return fmt.Sprintf("http://localhost:%d", s.listener.Addr().(*net.TCPAddr).Port)
}

// Serve handles requests until ctx ends, and then returns nil.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{Handler: s.newHandler(), ReadHeaderTimeout: readHeaderTimeout}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(s.listener) })
	for index, watch := range s.config.Watches {
		group.Go(func() error { return watch(groupContext, s.rooms[index].applyUpdate) })
	}
	<-groupContext.Done()
	if err := errors.Join(server.Close(), group.Wait()); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) newHandler() http.Handler {
	// Sub fails only for an invalid path.
	staticFiles, _ := fs.Sub(embeddedFiles, "static")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(staticFiles))
	mux.HandleFunc("POST /api/token", s.handleToken)
	mux.HandleFunc("PUT /api/groups", s.newModerationHandler(buildGroupsCall))
	mux.HandleFunc("POST /api/mute", s.newModerationHandler(buildMuteCall))
	mux.HandleFunc("POST /api/remove", s.newModerationHandler(buildRemoveCall))
	mux.HandleFunc("GET /api/cluster", s.handleCluster)
	mux.HandleFunc("POST /api/nodes/{node}/{action}", s.handleNodeAction)
	return requireLoopbackHost(http.NewCrossOriginProtection().Handler(mux))
}

// requireLoopbackHost refuses a site that has become same-origin by resolving its name to loopback.
func requireLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if name := (&url.URL{Host: request.Host}).Hostname(); name != "localhost" && name != "127.0.0.1" {
			http.Error(response, fmt.Sprintf("host is %q, expected localhost or 127.0.0.1", name), http.StatusForbidden)
			return
		}
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		next.ServeHTTP(response, request)
	})
}

func writeJSON(response http.ResponseWriter, document any) {
	response.Header().Set("Content-Type", "application/json")
	// Encoding fails only if the client has disconnected.
	_ = json.NewEncoder(response).Encode(document)
}
