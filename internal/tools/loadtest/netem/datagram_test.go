package netem

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

type bufferRecorder struct {
	datagramConn
	bufferBytes int
}

func (r *bufferRecorder) SetReadBuffer(bytes int) error {
	r.bufferBytes = bytes
	return r.datagramConn.SetReadBuffer(bytes)
}

func TestSetReadBufferReachesTheSocket(t *testing.T) {
	link := newTestLink(t, Profile{}, nil)
	client, _ := connectPair(t, link, "udp")
	require.Implements(t, (*datagramConn)(nil), client)
	socket := &bufferRecorder{datagramConn: client.(datagramConn)}
	shaped := newShapedDatagramConn(&gatedDatagramConn{datagramConn: socket, arrivals: udp.NewArrivalReader(socket)}, link.uplink, link.downlink)
	defer shaped.Close()

	require.NoError(t, shaped.SetReadBuffer(65536))
	assert.Equal(t, 65536, socket.bufferBytes)
}
