package health_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

var secret = []byte("secret")

func TestOnlyAnIntactDatagramDecodes(t *testing.T) {
	heartbeat := health.Heartbeat{Sender: 1, Timestamp: time.Hour, Reports: []health.Report{{Node: 2, Timestamp: '\n', IsPartner: true}, {Node: 3}}}
	datagram := heartbeat.Encode(secret, "node-0")
	require.True(t, bytes.HasPrefix(datagram, []byte("rsfu/node-0\n")))
	decoded, err := health.DecodeHeartbeat(secret, datagram)
	require.NoError(t, err)
	require.Equal(t, heartbeat, decoded)

	_, err = health.DecodeHeartbeat([]byte("other secret"), datagram)
	require.Error(t, err)
	for index := range datagram {
		_, err := health.DecodeHeartbeat(secret, datagram[:index])
		require.Error(t, err)
		damaged := bytes.Clone(datagram)
		damaged[index] ^= 1
		_, err = health.DecodeHeartbeat(secret, damaged)
		require.Error(t, err)
	}
}

func TestDatagramFitsWithManyReceivers(t *testing.T) {
	detector, members := health.NewDetector("self"), make([]health.Member, 300)
	for index := range members {
		members[index] = health.Member{Incarnation: fmt.Sprint(index), IsPartner: true}
	}
	detector.SetMembers(members)
	detector.Step(time.Second, nil)
	heartbeat, receivers := detector.BuildHeartbeat()
	require.Len(t, receivers, len(members))
	require.LessOrEqual(t, len(heartbeat.Encode(secret, strings.Repeat("n", 253))), health.MaxDatagramSize)
}
