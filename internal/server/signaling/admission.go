package signaling

import (
	"io"
	"net"
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/protocol"
)

// bytesPerUnit is the decompressed input that costs an unauthenticated connection one more unit. An
// ordinary Hello is smaller.
const bytesPerUnit = 32 << 10

// maxUntimedBytes saves pings and requests the cost of a timer.
const maxUntimedBytes = 1024

// DefaultLimits admit 1,000 students behind one NAT, each with two connections at once. They bound
// unauthenticated input to 64 MiB per address. BufferLimits bound the total.
var DefaultLimits = admission.Limits{TotalUnits: 16384, UnitsPerSource: 2048, ConnectionsPerSecond: 200}

// TrackConnection is the ConnState hook of the http.Server. It applies Config.Limits to the TCP
// connections that are not WebSockets yet, and closes one that exceeds them before its TLS handshake.
func (s *Server) TrackConnection(socket net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		source := s.config.TrustedProxies.findSource(socket.RemoteAddr().String(), nil)
		if permit, err := s.tcpLimiter.Admit(time.Now(), source); err == nil {
			s.tcpPermits.Store(socket, permit)
		} else {
			_ = socket.Close()
		}
	case http.StateHijacked, http.StateClosed:
		if permit, found := s.tcpPermits.LoadAndDelete(socket); found {
			permit.(*admission.Permit).Release()
		}
	}
}

// AdmissionStats returns the counters of the connections before and after the WebSocket upgrade.
func (s *Server) AdmissionStats() (tcp, webSocket admission.Stats) {
	return s.tcpLimiter.Stats(), s.webSocketLimiter.Stats()
}

// admitRequest returns the permit of a new WebSocket, or writes a refusal and returns nil.
func (s *Server) admitRequest(response http.ResponseWriter, request *http.Request) *admission.Permit {
	proxies := s.config.TrustedProxies
	if remote := parseAddress(request.RemoteAddr); request.TLS == nil && !remote.IsLoopback() && !proxies.contains(remote) {
		s.refusedUpgradeCount.Add(1)
		http.Error(response, "TLS is required, because "+remote.String()+" is not a trusted proxy", http.StatusForbidden)
		return nil
	}
	permit, err := s.webSocketLimiter.Admit(time.Now(), proxies.findSource(request.RemoteAddr, request.Header))
	if err != nil {
		response.Header().Set("Connection", "close")
		http.Error(response, err.Error(), http.StatusTooManyRequests)
	}
	return permit
}

// meteredReader charges what a connection reads to its permit and its account.
type meteredReader struct {
	io.Reader
	permit         *admission.Permit
	unchargedBytes int
	account        *account
	// heldBytes are charged to account for the current message.
	heldBytes int
	// timer runs while a message of over maxUntimedBytes is incomplete.
	timer *time.Timer
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer[:min(len(buffer), bytesPerUnit)])
	r.account.chargeBytes(count)
	if r.heldBytes += count; r.heldBytes > maxUntimedBytes && r.timer == nil {
		r.timer = time.AfterFunc(r.account.budget.limits.Timeout, r.account.reportOverflow)
	}
	if r.unchargedBytes += count; r.unchargedBytes >= bytesPerUnit {
		r.unchargedBytes -= bytesPerUnit
		if err := r.permit.Grow(1); err != nil {
			return count, protocol.Errorf(protocol.CodeRetry, "%v", err)
		}
	}
	return count, err
}

// finishMessage returns the bytes that the caller must release from the account.
func (r *meteredReader) finishMessage() (heldBytes int) {
	if r.timer != nil {
		r.timer.Stop()
	}
	heldBytes, r.heldBytes, r.timer = r.heldBytes, 0, nil
	return heldBytes
}
