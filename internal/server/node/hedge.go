package node

import (
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
)

func (n *node) reportLateness(lateness health.Lateness) { n.sendToAgent(cluster.NodeLate(lateness)) }

func (n *node) countMediaPackets() uint64 { return n.engine.Stats().PacketsIn }

func (n *node) hedgeAudio(effect cluster.HedgeAudio) {
	for _, name := range effect.Rooms {
		n.findRoomDriver(name).media.HedgeAudio(effect.Silence)
	}
}
