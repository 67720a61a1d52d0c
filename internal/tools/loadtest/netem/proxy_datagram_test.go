package netem

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProxyDropsTheDatagramsOfABlockedSource(t *testing.T) {
	target, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer target.Close()
	require.NoError(t, target.SetDeadline(time.Now().Add(10*time.Second)))
	var blocked Gate
	blocked.Block()
	proxy, err := StartProxy(ProxyConfig{
		Target: target.LocalAddr().String(), Gate: &Gate{}, SourceGates: map[string]*Gate{"blocked": &blocked}, RelaysDatagrams: true,
	})
	require.NoError(t, err)
	defer proxy.Close()
	source, err := net.Dial("udp", proxy.Address())
	require.NoError(t, err)
	defer source.Close()
	for _, datagram := range []string{"blocked\npayload", "other\npayload"} {
		_, err := source.Write([]byte(datagram))
		require.NoError(t, err)
	}
	buffer := make([]byte, 100)
	size, _, err := target.ReadFrom(buffer)
	require.NoError(t, err)
	require.Equal(t, "other\npayload", string(buffer[:size]))
}

func TestDistantLinkDelaysTheDatagramsOfItsSourceAndCanBeCut(t *testing.T) {
	target, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer target.Close()
	require.NoError(t, target.SetDeadline(time.Now().Add(10*time.Second)))
	links := map[string]*DistantLink{"distant": {RTT: 100 * time.Millisecond}, "cut": {}}
	links["cut"].Block()
	source, err := net.Dial("udp", startTestProxy(t, ProxyConfig{
		Target: target.LocalAddr().String(), Gate: &Gate{}, RelaysDatagrams: true, FindDistantLink: func(source string) *DistantLink { return links[source] },
	}).Address())
	require.NoError(t, err)
	defer source.Close()
	sentAt := time.Now()
	writeText(t, source, "cut\n")
	writeText(t, source, "distant\n")
	buffer := make([]byte, 100)
	size, _, err := target.ReadFrom(buffer)
	require.NoError(t, err)
	require.Equal(t, "distant\n", string(buffer[:size]))
	require.GreaterOrEqual(t, time.Since(sentAt), 50*time.Millisecond)
}

func TestMediaProxyReturnsEachSourcesRepliesAfterTheRTT(t *testing.T) {
	const rtt = 60 * time.Millisecond
	target, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer target.Close()
	go func() {
		for buffer := make([]byte, 100); ; {
			size, address, err := target.ReadFrom(buffer)
			if err != nil {
				return
			}
			_, _ = target.WriteTo(buffer[:size], address)
		}
	}()
	proxy := startTestProxy(t, ProxyConfig{Target: target.LocalAddr().String(), Gate: &Gate{}, RTT: rtt, RelaysMedia: true})
	for _, text := range []string{"first", "second"} {
		source, err := net.Dial("udp", proxy.Address())
		require.NoError(t, err)
		sentAt := time.Now()
		writeText(t, source, text)
		requireText(t, source, text)
		require.GreaterOrEqual(t, time.Since(sentAt), rtt)
		require.NoError(t, source.Close())
	}
}
