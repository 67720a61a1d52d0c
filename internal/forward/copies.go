package forward

import (
	"os"
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
)

// copyPolicy selects the videos that are copied to the standby: "all", those with a "lossy" subscriber, or none.
var copyPolicy = os.Getenv("RSFU_COPY_UPLINKS")

// takeCopies returns the packets of u since the last call, if copyPolicy selects u. Their payloads belong to the cache.
func (u *uplink) takeCopies() (copies []mirror.Copy) {
	const maxCopyCount = 128
	firstIndex := max(u.copiedIndex, u.NextIndex()-min(u.NextIndex(), maxCopyCount))
	u.copiedIndex = u.GetRepairStart()
	isSelected := slices.ContainsFunc(u.track.downlinks, func(d *downlink) bool {
		return d.canSend() && (copyPolicy == "all" || copyPolicy == "lossy" && d.peer.repairHorizon >= lossyHorizon)
	})
	for index := firstIndex; isSelected && u.Stream().IsVideo() && index < u.copiedIndex; index++ {
		if packet, found := u.cache.Find(u.peer.router.now, index); found {
			copies = append(copies, mirror.Copy{Index: index, Timestamp: packet.Timestamp, Marker: packet.Marker, Payload: packet.Payload})
		}
	}
	return copies
}
