package netem

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestUplinkLimitDelaysOnlyWhatTheClientSends(t *testing.T) {
	link, now := NewLink(Profile{UpKbps: 80}, rand.New(rand.NewPCG(1, 1)), nil), time.Now()
	defer link.Close()
	for direction, expected := range map[*shaper]time.Duration{link.uplink: 100 * time.Millisecond, link.downlink: 0} {
		arrival, _ := direction.scheduleDatagram(now, 1000-udpHeaderBytes)
		assert.Equal(t, expected, arrival.Sub(now))
	}
}
