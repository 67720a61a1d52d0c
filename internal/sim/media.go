package sim

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/clientstate"
	"github.com/wovenleaf/rsfu/internal/forward/table"
)

// These equal the timeouts of package mediaclient.
const (
	pathDisconnectTimeout = 2500 * time.Millisecond
	pathFailureTimeout    = pathDisconnectTimeout + 10*time.Second
)

// mediaPath models a transport without its packets: it works while a running, reachable node has it
// in a forwarding table.
type mediaPath struct {
	clientstate.ConfigureTransport
	connected bool
	heardAt   time.Duration
}

func (c *client) configurePath(configure clientstate.ConfigureTransport) {
	if c.path == nil {
		c.path = &mediaPath{heardAt: c.world.now}
	}
	c.path.ConfigureTransport = configure
}

// findTableEntry returns the server's end of the client's transport, or nil if packets get no reply.
func (c *client) findTableEntry() *table.Transport {
	host := c.world.findHost(c.path.Node.URL)
	if !c.canReach(host) || !host.isRunning() {
		return nil
	}
	for _, running := range host.node.rooms {
		for index, entry := range running.table.Transports {
			if entry.LocalUfrag == c.path.Remote.Ufrag && entry.RemoteUfrag == c.path.Local.Ufrag {
				return &running.table.Transports[index]
			}
		}
	}
	return nil
}

func (c *client) appendPathChange(inputs []clientstate.Input) []clientstate.Input {
	path := c.path
	if path == nil {
		return inputs
	}
	works := c.findTableEntry() != nil
	if works {
		path.heardAt = c.world.now
	}
	change := clientstate.PathChanged{TransportID: path.TransportID}
	switch silence := c.world.now - path.heardAt; {
	case works && !path.connected:
		change.State = clientstate.PathConnected
	case silence >= pathFailureTimeout:
		change.State = clientstate.PathFailed
	case silence >= pathDisconnectTimeout && path.connected:
		change.State = clientstate.PathDisconnected
	default:
		return inputs
	}
	path.connected = works
	return append(inputs, change)
}
