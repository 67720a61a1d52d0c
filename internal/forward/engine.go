// Package forward is the server's media plane. An Engine runs workers that each own one UDP socket
// and whole rooms, and forwards SRTP within each room according to its latest table.
package forward

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"runtime"
	"sync"

	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

// Config configures an Engine.
type Config struct {
	// BindIP is the address of the sockets. Clients send to AdvertisedIP, which defaults to BindIP.
	BindIP, AdvertisedIP netip.Addr
	// Worker i binds FirstPort+i. If FirstPort is 0, the system chooses the ports.
	FirstPort int
	// WorkerCount defaults to half the cores.
	WorkerCount int
	// Logger is optional.
	Logger *slog.Logger
}

// Engine forwards the media of many rooms. It is safe for concurrent use.
type Engine struct {
	config           Config
	certificate      *transport.Certificate
	handshakeLimiter transport.HandshakeLimiter
	workers          []*worker
	// goroutines counts the workers and their handshakes.
	goroutines sync.WaitGroup
	// placementMutex guards placementCount, worker.load, worker.lastPlacement, Room.load and Room.isClosed.
	placementMutex sync.Mutex
	placementCount uint64
}

// Start generates a certificate, binds the sockets and starts the workers.
func Start(config Config) (*Engine, error) {
	engine, err := newEngine(config, udp.Listen)
	if err != nil {
		return nil, err
	}
	engine.startWorkers()
	return engine, nil
}

// Close stops all forwarding, and returns when every goroutine has ended. It sends nothing to clients.
func (e *Engine) Close() error {
	var err error
	for _, w := range e.workers {
		err = errors.Join(err, w.socket.Close())
	}
	e.goroutines.Wait()
	return err
}

func newEngine(config Config, listen func(netip.AddrPort) (*udp.Socket, error)) (*Engine, error) {
	config.AdvertisedIP = cmp.Or(config.AdvertisedIP, config.BindIP)
	config.WorkerCount = cmp.Or(config.WorkerCount, countHalfOfCores())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if err := config.validate(); err != nil {
		return nil, err
	}
	certificate, err := transport.NewCertificate()
	if err != nil {
		return nil, err
	}
	e := &Engine{config: config, certificate: certificate, handshakeLimiter: transport.NewHandshakeLimiter(countHalfOfCores())}
	for index := range config.WorkerCount {
		port := 0
		if config.FirstPort != 0 {
			port = config.FirstPort + index
		}
		socket, err := listen(netip.AddrPortFrom(config.BindIP, uint16(port)))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start media worker %d: %w", index, err), e.Close())
		}
		e.workers = append(e.workers, newWorker(e, socket))
	}
	return e, nil
}

func (e *Engine) startWorkers() {
	for _, w := range e.workers {
		e.goroutines.Go(w.run)
	}
}

func (c Config) validate() error {
	switch {
	case !c.BindIP.IsValid():
		return errors.New("the media bind IP is not set")
	case c.AdvertisedIP.IsUnspecified():
		return fmt.Errorf("the advertised media IP is %s, expected an address that clients can reach", c.AdvertisedIP)
	case c.WorkerCount < 0:
		return fmt.Errorf("the media worker count is %d, expected at least 1", c.WorkerCount)
	case c.FirstPort < 0 || c.FirstPort > math.MaxUint16-c.WorkerCount+1:
		return fmt.Errorf("the first media port is %d, expected the ports of all %d workers in 0 to %d", c.FirstPort, c.WorkerCount, math.MaxUint16)
	}
	return nil
}

func countHalfOfCores() int { return max(runtime.GOMAXPROCS(0)/2, 1) }
