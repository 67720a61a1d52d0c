package netem

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHeldWritesAndCloseArriveInOrder(t *testing.T) {
	for _, profile := range []Profile{{}, {RTT: testRTT}} {
		link := newTestLink(t, profile, nil)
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
}

func TestCloseOnBlockedLinkInterruptsRead(t *testing.T) {
	for _, profile := range []Profile{{}, {RTT: testRTT}} {
		link := newTestLink(t, profile, nil)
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
}

func TestShapedStreamCarriesMoreThanItsQueuesHold(t *testing.T) {
	client, server := connectPair(t, newTestLink(t, Profile{RTT: time.Millisecond}, nil), "tcp")
	sent := make([]byte, 3*maxQueuedSegments*streamReadBytes)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = io.CopyN(server, server, int64(len(sent)))
		server.Close()
	}()
	go func() { _, _ = client.Write(sent) }()
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(sent, received))
}
