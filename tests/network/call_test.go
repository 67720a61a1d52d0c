//go:build linux

package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// standbyDelay exceeds the 2 s after which a client dials its standby, by the time of the handshakes.
const standbyDelay = 3 * time.Second

// call is a room in which two phones hear each other.
type call struct {
	t              *testing.T
	deployment     *deployment
	tutor, student *phone
}

// restoreTimes are measured from a fault, for the slower phone.
type restoreTimes struct {
	// audio ends when a packet arrives that was sent after the fault.
	audio time.Duration
	// change ends when a change is acknowledged that was made after the fault.
	change time.Duration
}

func (d *deployment) startCall(t *testing.T, seedName string) *call {
	roomName := fmt.Sprint("room-", d.phoneCount)
	c := &call{t: t, deployment: d, tutor: d.startPhone(t, roomName, seedName), student: d.startPhone(t, roomName, seedName)}
	c.waitForRestore()
	return c
}

func (c *call) listPhones() []*phone {
	return []*phone{c.tutor, c.student}
}

func (c *call) findOwner() *host {
	hosts, nodeName := c.deployment.hosts, c.tutor.getLastAttachment().NodeName
	return hosts[slices.IndexFunc(hosts, func(h *host) bool { return h.nodeName == nodeName })]
}

// waitForRestore waits until both phones have received new audio and saved a change.
func (c *call) waitForRestore() (times restoreTimes) {
	startTime := time.Now()
	for _, p := range c.listPhones() {
		p.sendCommand(commandChange)
	}
	for _, p := range c.listPhones() {
		audio := p.waitForReport("receives new audio", func(r report) bool {
			return r.Packet != nil && r.Packet.SendTimeUnixMicro > startTime.UnixMicro()
		})
		change := p.waitForReport("has saved a change", func(r report) bool { return r.IsChangeSaved && r.Time.After(startTime) })
		times.audio = max(times.audio, audio.Time.Sub(startTime))
		times.change = max(times.change, change.Time.Sub(startTime))
	}
	assert.Less(c.t, times.audio, restoreTimeout, "time until new audio arrived")
	assert.Less(c.t, times.change, restoreTimeout, "time until a change was saved")
	return times
}

// assertNoLoss asserts that each phone has received consecutive packets, each once, since startTime.
func (c *call) assertNoLoss(startTime time.Time) {
	endTime := time.Now()
	c.waitForRestore()
	for _, p := range c.listPhones() {
		var indexes []uint32
		for _, r := range p.listReports(func(r report) bool { return r.Packet != nil }) {
			if r.Time.After(startTime) && r.Packet.SendTimeUnixMicro < endTime.UnixMicro() {
				indexes = append(indexes, r.Packet.Index)
			}
		}
		require.NotEmpty(c.t, indexes)
		slices.Sort(indexes)
		for position, index := range indexes[1:] {
			assert.Equal(c.t, int(indexes[position]+1), int(index), "index of the next packet at %s", p.name)
		}
	}
}

// endCall asserts that nobody has left or lost a track so far, and then lets both phones leave.
func (c *call) endCall() {
	removals := []protocol.EventType{protocol.EventLeft, protocol.EventReplaced, protocol.EventUnpublished}
	hasEnded := func(r report) bool { return r.State == client.StateEnded }
	for _, p := range c.listPhones() {
		assert.Empty(c.t, p.listReports(hasEnded), "end of the session of %s", p.name)
		for _, r := range p.listReports(func(r report) bool { return r.Event != nil }) {
			assert.NotContains(c.t, removals, r.Event.Type, "event at %s", p.name)
		}
	}
	for _, p := range c.listPhones() {
		require.NoError(c.t, p.commands.Close())
		p.waitForReport("has left", hasEnded)
	}
}
