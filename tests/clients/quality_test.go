package clients_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/protocol"
)

// lossyUplink drops every third SRTP packet that it sends while isLossy.
type lossyUplink struct {
	net.Conn
	isLossy     *atomic.Bool
	packetCount atomic.Uint32
}

func (u *lossyUplink) Write(datagram []byte) (int, error) {
	if u.isLossy.Load() && transport.Classify(datagram) == transport.SRTP && u.packetCount.Add(1)%3 == 0 {
		return len(datagram), nil
	}
	return u.Conn.Write(datagram)
}

func TestQualityOfALossyUplinkIsReportedAndEndsAtTheNextNode(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.newParticipant("tutor"), c.newParticipant("student")
	// Without video, a busy machine cannot lower the quality by a limit on the link.
	tutor.config.Tracks, student.config.Tracks = tutor.config.Tracks[:1], student.config.Tracks[:1]
	var isLossy atomic.Bool
	isLossy.Store(true)
	student.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := student.Link.Dial(ctx, network, address)
		if err != nil || network != "udp" {
			return conn, err
		}
		return &lossyUplink{Conn: conn, isLossy: &isLossy}, nil
	}
	var last protocol.ParticipantQuality
	tutor.config.OnQualityChange = func(quality protocol.ParticipantQuality) {
		if quality.Identity == "student" {
			tutor.runLocked(func() { last = quality })
		}
	}
	waitForQuality := func(level protocol.QualityLevel, cause protocol.QualityCause) {
		t.Helper()
		waitUntil(t, "the student's quality is "+string(level), func() (isEqual bool) {
			tutor.runLocked(func() { isEqual = last.Level == level && last.Cause == cause })
			return isEqual
		})
	}
	tutor.joinRoom()
	student.joinRoom()
	waitForQuality(protocol.QualityPoor, protocol.CauseUplinkLoss)

	isLossy.Store(false)
	c.Nodes[0].Kill()
	waitForQuality(protocol.QualityGood, "")
}
