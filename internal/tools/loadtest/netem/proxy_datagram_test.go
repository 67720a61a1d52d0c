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
