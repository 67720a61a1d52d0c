package mediaclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func TestRefusalWithholdsOnlyCopiesAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, id := &Conn{session: transport.NewSession(), copiesRefusedAt: time.Now()}, rtpstream.NewPacketID(1)
		conn.session.UsesPacketIDs = true
		require.True(t, conn.acceptsPacketID(id))
		require.False(t, conn.acceptsPacketID(id.ToCopy()))
		time.Sleep(copyRefusalDuration)
		require.True(t, conn.acceptsPacketID(id.ToCopy()))
	})
}
