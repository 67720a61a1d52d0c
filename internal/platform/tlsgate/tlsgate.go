// Package tlsgate keeps a flood of TLS handshakes from delaying a process's other goroutines.
//
// Go's scheduler has no priorities, so a thousand runnable handshakes delay everything else by their sum, and most of
// their clients have given up by the time they run. A Gate makes one handshake runnable at a time, the newest first,
// and skips those whose connections have closed. Idle cores still take the next one at once.
// journal/decisions/tls-handshake-gate.md has the measurements.
package tlsgate

import (
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/tcpsocket"
)

const (
	// MaxWait ends a handshake that newer ones keep overtaking. It exceeds the SDKs' first dial timeout.
	MaxWait = 3 * time.Second
	// LateWait is the wait from which a handshake is late. An idle process never reaches it.
	LateWait = 250 * time.Millisecond
)

var errClientClosed = errors.New("client closed the connection before its TLS handshake")

// Gate is a mutex that serves its waiters in LIFO order. The zero value is open.
type Gate struct {
	mutex      sync.Mutex
	isOccupied bool
	// waiters has a chan struct{} for each, the newest first.
	waiters list.List
	wasLate atomic.Bool
}

// TakeLateness reports whether a handshake has waited for LateWait since the previous call.
func (g *Gate) TakeLateness() bool {
	return g.wasLate.Swap(false)
}

// WrapConfig returns a copy of the server configuration config whose handshakes pass g, or nil if config is nil.
// config must not have a GetConfigForClient.
func (g *Gate) WrapConfig(config *tls.Config) *tls.Config {
	if config = config.Clone(); config == nil {
		return nil
	}
	// This runs after the ClientHello has arrived, and before the key exchange and the signature.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !g.enter(MaxWait) {
			return nil, fmt.Errorf("TLS handshake has waited for a core for %s", MaxWait)
		}
		defer g.leave()
		if tcpsocket.IsClosedByPeer(hello.Conn) {
			return nil, errClientClosed
		}
		// Every goroutine that is already runnable goes first.
		runtime.Gosched()
		return nil, nil
	}
	return config
}

// enter reports whether the caller has entered within timeout. If so, it must call leave.
func (g *Gate) enter(timeout time.Duration) bool {
	g.mutex.Lock()
	if !g.isOccupied {
		g.isOccupied = true
		g.mutex.Unlock()
		return true
	}
	entered := make(chan struct{})
	element := g.waiters.PushFront(entered)
	g.mutex.Unlock()
	defer time.AfterFunc(LateWait, func() { g.wasLate.Store(true) }).Stop()
	select {
	case <-entered:
		return true
	case <-time.After(timeout):
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	select {
	case <-entered:
		return true
	default:
		g.waiters.Remove(element)
		return false
	}
}

func (g *Gate) leave() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if newest := g.waiters.Front(); newest != nil {
		close(g.waiters.Remove(newest).(chan struct{}))
	} else {
		g.isOccupied = false
	}
}
