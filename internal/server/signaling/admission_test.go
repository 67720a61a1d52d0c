package signaling

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/protocol"
)

var testProxies = Proxies{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("198.51.100.0/24")}

func connectLimitedClient(t *testing.T, limits admission.Limits) *fixture {
	t.Helper()
	return newFixture(t, protocol.Subprotocol, websocket.CompressionNoContextTakeover, limits)
}

func (f *fixture) requireDialStatus(expected int, forwardedFor string) {
	f.t.Helper()
	require.Equal(f.t, expected, dialWithHeader(f.t, f.url, http.Header{"X-Forwarded-For": {forwardedFor}}))
}

func (f *fixture) waitUntilNoUnitsInUse() {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		tcp, webSocket := f.server.AdmissionStats()
		return tcp.Units == 0 && webSocket.Units == 0
	}, testTimeout, time.Millisecond)
}

func TestResumeCountsAsUnauthenticatedUntilItIsAnswered(t *testing.T) {
	for _, answer := range []protocol.ServerMessage{
		{Welcome: &protocol.Welcome{}}, {Redirect: &protocol.Redirect{}},
	} {
		f := connectLimitedClient(t, admission.Limits{TotalUnits: 1})
		id := f.sendResume()
		f.server.Bind(id, f.deliverInput)
		f.server.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}}})
		f.readMessage()
		f.requireDialStatus(http.StatusTooManyRequests, "")

		f.server.Send(replica.Send{Connection: id, Message: answer})
		f.readMessage()
		f.socket.CloseRead(t.Context())
		f.waitUntilNoUnitsInUse()
		f.requireDialStatus(http.StatusSwitchingProtocols, "")
	}
}

func TestLimitAppliesToTheForwardedAddress(t *testing.T) {
	f := connectLimitedClient(t, admission.Limits{TotalUnits: 100, UnitsPerSource: 1})
	f.requireDialStatus(http.StatusSwitchingProtocols, "192.0.2.1")
	f.requireDialStatus(http.StatusTooManyRequests, "192.0.2.2, 192.0.2.1")
	f.requireDialStatus(http.StatusSwitchingProtocols, "192.0.2.2")
}

func TestOnlyUnauthenticatedInputIsCharged(t *testing.T) {
	limits, padding := admission.Limits{TotalUnits: 4}, strings.Repeat(" ", 4*bytesPerUnit)
	f := connectLimitedClient(t, limits)
	f.writeText(resumeJSON + padding)
	f.requireErrorAndClose(protocol.CodeRetry, "too many unauthenticated connections")
	f.waitUntilNoUnitsInUse()

	f = connectLimitedClient(t, limits)
	id := f.sendResume()
	f.server.Bind(id, f.deliverInput)
	f.server.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Welcome: &protocol.Welcome{}}})
	f.writeText(pingJSON + padding)
	receiveInput[replica.Receive](f)
}

func TestTCPConnectionAboveTheLimitIsClosed(t *testing.T) {
	f := connectLimitedClient(t, admission.Limits{TotalUnits: 2})
	f.sendResume()
	var last net.Conn
	for range 3 {
		socket, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		last = socket
	}
	_, err := last.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	tcp, _ := f.server.AdmissionStats()
	require.EqualValues(t, 1, tcp.TotalRefusals)
}

func TestDefaultLimitsAdmitASchoolAndALoadTestAtOnce(t *testing.T) {
	server := NewServer(Config{Limits: DefaultLimits})
	for remoteAddress, connectionCount := range map[string]int{"192.0.2.1:1": 2 * 1000, "127.0.0.1:1": 2 * 3200} {
		request := &http.Request{RemoteAddr: remoteAddress, TLS: &tls.ConnectionState{}}
		for range connectionCount {
			require.NotNil(t, server.admitRequest(httptest.NewRecorder(), request))
		}
	}
}

func TestPlaintextIsAcceptedOnlyFromATrustedProxy(t *testing.T) {
	server, response := NewServer(Config{Limits: DefaultLimits, TrustedProxies: testProxies}), httptest.NewRecorder()
	require.NotNil(t, server.admitRequest(response, &http.Request{RemoteAddr: "198.51.100.7:1"}))
	require.Nil(t, server.admitRequest(response, &http.Request{RemoteAddr: "192.0.2.1:1"}))
	require.Equal(t, http.StatusForbidden, response.Code)
}

func TestSourceIsTheLastUntrustedHop(t *testing.T) {
	for _, test := range []struct {
		expected, remoteAddress string
		forwardedFor            []string
	}{
		{"192.0.2.1", "192.0.2.1:1", []string{"203.0.113.9"}},
		{"192.0.2.1", "[::ffff:198.51.100.7]:1", []string{"203.0.113.9", "192.0.2.1:5000, 198.51.100.8"}},
		{"2001:db8::1", "127.0.0.1:1", []string{"2001:db8::1"}},
		{"", "198.51.100.7:1", []string{"203.0.113.9, unknown"}},
		{"", "198.51.100.7:1", nil},
		{"", "127.0.0.2:1", []string{"203.0.113.9"}},
	} {
		source := testProxies.findSource(test.remoteAddress, http.Header{"X-Forwarded-For": test.forwardedFor})
		assert.Equal(t, test.expected, string(source.AppendTo(nil)), test)
	}
}
