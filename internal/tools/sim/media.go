package sim

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
	"github.com/wovenleaf/rsfu/protocol"
)

// mediaPath models a transport without its packets: it works while a running, reachable node has it
// in a forwarding table.
type mediaPath struct {
	clientstate.ConfigureTransport
	simenv.PathMonitor
	// reportedAt is when the path's owner was last told of a packet.
	reportedAt time.Duration
	standby    standbyPath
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
		c.paths = append(c.paths, &mediaPath{ConfigureTransport: configure, PathMonitor: simenv.PathMonitor{ReceivedAt: c.simulation.now}})
	} else {
		// A connected transport keeps its endpoints.
		path.Sending, path.Receiving = configure.Sending, configure.Receiving
	}
}

// findServerEnd returns the replica whose table has path, and its entry, or nil if packets get no reply.
func (c *client) findServerEnd(path *mediaPath) (*runningRoom, *table.Transport) {
	if path == nil {
		return nil, nil
	}
	host := c.simulation.findHost(path.Node.URL)
	if !host.isRunning() || c.findMediaRoute(path, host) == nil {
		return nil, nil
	}
	for _, running := range slices.Backward(host.node.rooms) {
		if entry := path.findEntry(running.table); entry != nil {
			return running, entry
		}
	}
	return nil, nil
}

// announceActivation sends the table's activation on the media paths. It reaches half of the clients, as if
// the others were browsers.
func (r *runningRoom) announceActivation() {
	activation := protocol.Activation(r.table.Activation)
	for _, c := range r.node.simulation.clients {
		for _, path := range c.paths {
			if running, entry := c.findServerEnd(path); running == r && !entry.IsReplaced && c.index%2 == 0 && activation.Epoch != 0 {
				c.simulation.schedule(c.latency/2, func() { c.step(clientstate.Activated{TransportID: path.TransportID, Activation: activation}) })
			}
		}
	}
}

func (p *mediaPath) matchesEntry(entry table.Transport) bool {
	return entry.LocalUfrag == p.Remote.Ufrag && entry.RemoteUfrag == p.Local.Ufrag
}

func (p *mediaPath) findEntry(forwarding table.Table) *table.Transport {
	index := slices.IndexFunc(forwarding.Transports, func(entry table.Transport) bool { return p.matchesEntry(entry) && !entry.IsPassive })
	if index < 0 {
		return nil
	}
	return &forwarding.Transports[index]
}

// reportActivity tells the owner at the end of a working path that packets arrive, as package forward does.
func (c *client) reportActivity(path *mediaPath) {
	target, relayURL := c.simulation.findHost(path.Node.URL), ""
	route := c.findMediaRoute(path, target)
	if route.node.reachability.RecordDatagram(route.node.readClock()); c.simulation.now-path.reportedAt < table.ActivityInterval {
		return
	}
	if path.reportedAt = c.simulation.now; route != target {
		relayURL = route.url
		c.simulation.counts["media relayed"]++
	}
	for _, running := range target.node.rooms {
		if entry := path.findEntry(running.table); entry != nil {
			running.deliver(replica.MediaReceived{TransportID: entry.ID, RelayURL: relayURL})
		}
	}
}

func (c *client) appendPathChanges(inputs []clientstate.Input) []clientstate.Input {
	for _, path := range c.paths {
		inputs = c.appendStandbyChange(inputs, path)
		running, entry := c.findServerEnd(path)
		if entry != nil {
			c.reportActivity(path)
			// Half of these clients get RTCP for their own tracks, which needs no permit.
			if path.TransportID == c.selection.SendID && c.index%3 == 0 && (len(path.Receiving) > 0 && running.mayForward() || len(path.Sending) > 0 && c.index%2 == 1) {
				inputs = append(inputs, clientstate.MediaReceived{})
			}
		}
		if state, isDue := path.Update(c.simulation.now, entry != nil); isDue {
			inputs = append(inputs, clientstate.PathChanged{TransportID: path.TransportID, State: state})
		}
	}
	return inputs
}
