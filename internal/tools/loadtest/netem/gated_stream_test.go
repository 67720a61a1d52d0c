package netem

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHeldWritesAndCloseArriveInOrder(t *testing.T) {
	link := newTestLink(t, Profile{}, nil)
	client, server := connectPair(t, link, "tcp")
	link.Block()
	writeText(t, client, "first ")
	requireSilence(t, server)
	link.Unblock()
	writeText(t, client, "second")
	require.NoError(t, client.Close())

	require.NoError(t, server.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	assert.Equal(t, "first second", string(received))
}

func TestCloseOnBlockedLinkInterruptsRead(t *testing.T) {
	link := newTestLink(t, Profile{}, nil)
	client, server := connectPair(t, link, "tcp")
	link.Block()
	time.AfterFunc(silenceTimeout, func() { client.Close() })
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	requireSilence(t, server)

	link.Close()
	_, err = readText(server, deliveryTimeout)
	assert.ErrorIs(t, err, io.EOF)
}
