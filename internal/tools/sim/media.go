package sim

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

// These equal the timeouts of package mediaclient.
const (
	pathDisconnectTimeout = 2500 * time.Millisecond
	pathFailureTimeout    = pathDisconnectTimeout + 10*time.Second
)

// activityInterval equals that of package forward.
const activityInterval = 500 * time.Millisecond

// mediaPath models a transport without its packets: it works while a running, reachable node has it
// in a forwarding table.
type mediaPath struct {
	clientstate.ConfigureTransport
	connected  bool
	receivedAt time.Duration
	// reportedAt is when the path's owner was last told of a packet.
	reportedAt time.Duration
}

func (c *client) findPath(transportID uint64) *mediaPath {
	for _, path := range c.paths {
		if path.TransportID == transportID {
			return path
		}
	}
	return nil
}

func (c *client) configurePath(configure clientstate.ConfigureTransport) {
	if path := c.findPath(configure.TransportID); path == nil {
		c.paths = append(c.paths, &mediaPath{ConfigureTransport: configure, receivedAt: c.world.now})
	} else {
		// A connected transport keeps its endpoints.
		path.Sending, path.Receiving = configure.Sending, configure.Receiving
	}
}

// findServerEnd returns the table that has path and its entry, or a nil entry if packets get no reply.
func (c *client) findServerEnd(path *mediaPath) (table.Table, *table.Transport) {
	if path == nil {
		return table.Table{}, nil
	}
	host := c.world.findHost(path.Node.URL)
	if !c.canReach(host) || !host.isRunning() {
		return table.Table{}, nil
	}
	for _, running := range host.node.rooms {
		if entry := path.findEntry(running.table); entry != nil {
			return running.table, entry
		}
	}
	standbyTable := host.node.standbyTables[c.claims.Room]
	return standbyTable, path.findEntry(standbyTable)
}

func (p *mediaPath) findEntry(forwarding table.Table) *table.Transport {
	index := slices.IndexFunc(forwarding.Transports, func(entry table.Transport) bool {
		return entry.LocalUfrag == p.Remote.Ufrag && entry.RemoteUfrag == p.Local.Ufrag
	})
	if index < 0 {
		return nil
	}
	return &forwarding.Transports[index]
}

// reportActivity tells the owner at the end of a working path that packets arrive, as package forward does.
func (c *client) reportActivity(path *mediaPath) {
	if c.world.now-path.reportedAt < activityInterval {
		return
	}
	path.reportedAt = c.world.now
	for _, running := range c.world.findHost(path.Node.URL).node.rooms {
		if entry := path.findEntry(running.table); entry != nil {
			running.deliver(owner.MediaReceived{TransportID: entry.ID})
		}
	}
}

func (c *client) appendPathChanges(inputs []clientstate.Input) []clientstate.Input {
	for _, path := range c.paths {
		_, entry := c.findServerEnd(path)
		if entry != nil {
			path.receivedAt = c.world.now
			c.reportActivity(path)
		}
		change := clientstate.PathChanged{TransportID: path.TransportID}
		switch silence := c.world.now - path.receivedAt; {
		case entry != nil && !path.connected:
			change.State = clientstate.PathConnected
		case silence >= pathFailureTimeout:
			change.State = clientstate.PathFailed
		case silence >= pathDisconnectTimeout && path.connected:
			change.State = clientstate.PathDisconnected
		default:
			continue
		}
		path.connected = entry != nil
		inputs = append(inputs, change)
	}
	return inputs
}
