package metrics

import (
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
)

func (s sink) addMirror(counts mirror.Counts) {
	const streamsHelp = "Downlinks of those transports that were sending, by whether they continued without a gap."
	s.addCounter("rsfu_moved_transports_total", "Transports that this node has continued for another one.", counts.InheritedTransports)
	s.addCounter("rsfu_moved_streams_total", streamsHelp, counts.ContinuedStreams, "result", "continued")
	s.addCounter("rsfu_moved_streams_total", streamsHelp, counts.RestartedStreams, "result", "restarted")
	s.addCounter("rsfu_mirror_holds_total", "Changes of a downlink that waited for the standby.", counts.Holds)
	s.addCounter("rsfu_mirror_skips_total", "Changes of a downlink that skipped sequence numbers instead.", counts.Skips)
	s.addCounter("rsfu_mirror_reclaims_total", "Transports that this node has taken back from a lost standby.", counts.Reclaims)
	s.addCounter("rsfu_mirror_messages_total", "Checkpoints of rooms that this node has sent to their standbys.", counts.Messages)
	s.addCounter("rsfu_mirror_message_bytes_total", "The size of those checkpoints.", counts.MessageBytes)
}
