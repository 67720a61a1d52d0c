package negotiation

import (
	"context"
	"encoding/json"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

var chromiumPath = flag.String("chromium", "chromium-headless-shell", "path of the Chromium binary for TestLiveChromium")

func readChromiumSDP(t *testing.T, name string) string {
	data, err := os.ReadFile("../sdp/testdata/chromium-" + name + ".sdp")
	require.NoError(t, err)
	return string(data)
}

func TestRecordedChromiumOfferAndAnswer(t *testing.T) {
	server := newPeer(Impolite)
	server.SetIntent(buildTracks("a1", "v1"))
	server.mustReceive(t, nil, &protocol.Offer{ID: 1, SDP: readChromiumSDP(t, "offer"), Tracks: map[string]string{"0": "microphone", "1": "camera"}})
	expected := []table.Stream{
		{TrackID: "microphone", SSRC: 3944429383, PayloadType: 111, Extensions: table.Extensions{AudioLevel: 1}},
		{
			TrackID: "camera", Codec: codec.VP8, SSRC: 3721254149, PayloadType: 96, RTXSSRC: 14068367, RTXPayloadType: 97,
			Extensions: table.Extensions{TransportSequence: 3, Orientation: 13, ColorSpace: 8, MID: 4, RID: 10, RepairedRID: 11},
		},
	}
	assert.Equal(t, expected, server.Receiving())

	// The answer is from another peer connection, with other mids, SSRCs and certificate.
	answer := readChromiumSDP(t, "answer")
	remote, _ := server.Remote()
	answer = strings.NewReplacer("u0", "0", "u1", "1", parseSDP(t, answer).Endpoint.Fingerprint, remote.Fingerprint).Replace(answer)
	server.mustReceive(t, &protocol.OfferReply{OfferID: 1, Outcome: protocol.OfferAnswered, SDP: answer}, nil)
	expected[0].SSRC, expected[1].SSRC = 1665270928, 2240364303
	expected[1].RTXSSRC, expected[1].RTXPayloadType, expected[1].Extensions = 0, 0, table.Extensions{MID: 4, RID: 10}
	assert.Equal(t, expected, server.Receiving())
	assert.Equal(t, []string{"a1", "v1"}, listTrackIDs(server.Sending()))
}

// TestLiveChromium runs testdata/chromium.html, in which RTCPeerConnections are the clients.
func TestLiveChromium(t *testing.T) {
	if _, err := exec.LookPath(*chromiumPath); err != nil {
		t.Skip(err)
	}
	results := make(chan string, 1)
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServer(http.Dir("testdata")))
	mux.Handle("POST /step", newStepHandler(t))
	mux.HandleFunc("POST /result", func(_ http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		results <- string(body)
	})
	httpServer := httptest.NewServer(mux)
	defer httpServer.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	startChromium(ctx, t, httpServer.URL+"/chromium.html")
	select {
	case result := <-results:
		assert.Equal(t, "passed", result)
	case <-ctx.Done():
		t.Error("Chromium reported no result before the timeout")
	}
}

// newStepHandler exposes one impolite Negotiator per transport name.
func newStepHandler(t *testing.T) http.HandlerFunc {
	var mutex sync.Mutex
	servers, candidate := map[string]peer{}, listenUDP(t)
	return func(writer http.ResponseWriter, request *http.Request) {
		var step struct {
			Transport string
			Intent    []string
			Message   protocol.Negotiation
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&step))
		mutex.Lock()
		defer mutex.Unlock()
		if _, found := servers[step.Transport]; !found {
			servers[step.Transport] = newPeer(Impolite, candidate)
		}
		server := servers[step.Transport]
		server.SetIntent(buildTracks(step.Intent...))
		output, err := server.Receive(step.Message)
		assert.NoError(t, err, step.Transport)
		assert.NoError(t, json.NewEncoder(writer).Encode(map[string]any{
			"message": output.Message, "ufrag": server.Local().Ufrag,
			"sending": listTrackIDs(server.Sending()), "receiving": listTrackIDs(server.Receiving()),
		}))
	}
}

// startChromium opens url in a headless browser that resolves no host name and runs until ctx ends.
func startChromium(ctx context.Context, t *testing.T, url string) {
	command := exec.CommandContext(ctx, *chromiumPath, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir="+t.TempDir(), url)
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	// Debian's command is a script that does not pass signals on.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	// Wait returns when the child processes too have closed this pipe, and so left the profile directory.
	command.Stderr = io.Discard
	command.WaitDelay = 30 * time.Second
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}
