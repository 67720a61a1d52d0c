package metrics

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/server/signaling"
)

// Snapshot holds the values that other packages count themselves.
type Snapshot struct {
	Version, Host, Zone, Region      string
	Cell                             cell.State
	UnreachableCellCount             int
	RemoteRegions                    []placement.Region
	Status                           cluster.Status
	DroppedLogLineCount              uint64
	FailedReloadCount                int64
	Signaling                        signaling.Stats
	TCPAdmission, WebSocketAdmission admission.Stats
	Media                            forward.Stats
	Peer                             peer.Stats
	Mirror                           mirror.Counts
	// CertificateExpiries are indexed by the certificate's role.
	CertificateExpiries map[string]time.Time
}

type snapshotCollector func() Snapshot

// Describe sends nothing, so that registration takes no snapshot.
func (snapshotCollector) Describe(chan<- *prometheus.Desc) {}

func (takeSnapshot snapshotCollector) Collect(output chan<- prometheus.Metric) {
	snapshot := takeSnapshot()
	sink(output).addNode(snapshot)
	sink(output).addRegions(snapshot.RemoteRegions)
	sink(output).addCell(snapshot)
	sink(output).addSignaling(snapshot)
	sink(output).addMedia(snapshot.Media)
	sink(output).addMirror(snapshot.Mirror)
}

// sink receives samples. The labels of its methods alternate between names and values.
type sink chan<- prometheus.Metric

func (s sink) addCell(snapshot Snapshot) {
	if snapshot.Cell.Name != "" {
		s.addGauge("rsfu_cell_map_version", "Version of the map of cells, or 0 without one.", int64(snapshot.Cell.GetMap().GetVersion()))
		s.addGauge("rsfu_cell_settled", "1 if this node's cell can create all of the rooms that this version gives it.", encodeBool(snapshot.Cell.IsSettled()))
		s.addGauge("rsfu_unreachable_cells", "Other cells that have not answered for 10 s, or whose map conflicts.", int64(snapshot.UnreachableCellCount))
	}
}

func (s sink) addNode(snapshot Snapshot) {
	status := snapshot.Status
	s.addGauge("rsfu_build_info", "Always 1.", 1, "version", snapshot.Version)
	// Prometheus often gives a target the labels host, zone and region.
	s.addGauge("rsfu_node_info", "Always 1.", 1, "node_host", snapshot.Host, "node_zone", snapshot.Zone, "node_region", snapshot.Region)
	s.addGauge("rsfu_ready", "1 if /readyz passes.", encodeBool(status.Ready))
	s.addGauge("rsfu_draining", "1 while the node drains.", encodeBool(status.Draining))
	s.addGauge("rsfu_overloaded", "1 while the node cannot keep up with its media.", encodeBool(status.Overloaded))
	s.addGauge("rsfu_stalling", "1 after repeated stalls, or while work is stuck.", encodeBool(status.Stalling))
	s.addGauge("rsfu_rooms", "Rooms that this node runs.", status.Rooms)
	s.addGauge("rsfu_displaced_rooms", "Those of them whose home region is another one.", status.DisplacedRooms)
	s.addGauge("rsfu_sessions", "Sessions in those rooms, connected or not.", status.Participants)
	s.addGauge("rsfu_load", "Measured cost of those rooms, in the unit of --capacity.", status.Load)
	s.addGauge("rsfu_capacity", "Load that the node can carry: --capacity, or less if its processors or its link end earlier.", status.Capacity)
	s.addGauge("rsfu_failed_reloads", "Certificates and keys whose files are invalid now.", snapshot.FailedReloadCount)
	s.addCounter("rsfu_dropped_log_lines_total", "Lines that a blocked or closed standard error did not accept.", snapshot.DroppedLogLineCount)
	s.addCounter("rsfu_peer_dials_total", "Connections that this node tried to open to other nodes.", snapshot.Peer.DialCount)
	s.addCounter("rsfu_peer_sent_bytes_total", "Bytes of this node's calls to other nodes.", snapshot.Peer.SentBytes)
	s.addCounter("rsfu_peer_received_bytes_total", "Bytes of the replies to those calls.", snapshot.Peer.ReceivedBytes)
	for role, expiry := range snapshot.CertificateExpiries {
		s.addGauge("rsfu_certificate_expiry_timestamp_seconds", "When a certificate in use expires.", expiry.Unix(), "certificate", role)
	}
}

func (s sink) addSignaling(snapshot Snapshot) {
	stats, tcp, webSocket := snapshot.Signaling, snapshot.TCPAdmission, snapshot.WebSocketAdmission
	s.addGauge("rsfu_signaling_connections", "Open WebSockets, standbys included.", int64(stats.Connections))
	s.addGauge("rsfu_relay_tunnels", "WebSockets that this node relays to another.", stats.Tunnels)
	s.addCounter("rsfu_signaling_early_hellos_total", "Resumes that arrived in an upgrade request.", uint64(stats.EarlyHellos))
	for stage, units := range map[string]int{"tcp": tcp.Units, "websocket": webSocket.Units} {
		s.addGauge("rsfu_signaling_unauthenticated_units", "Use of the limit on unauthenticated connections.", int64(units), "stage", stage)
	}
	for reason, count := range map[string]int64{
		"upgrade":                     stats.RefusedUpgrades,
		"invalid_message":             stats.InvalidMessages,
		"invalid_token":               stats.InvalidTokens,
		"queue_overflow":              stats.QueueOverflows,
		"handshake_rate":              tcp.RateRefusals + webSocket.RateRefusals,
		"unauthenticated_per_address": tcp.SourceRefusals + webSocket.SourceRefusals,
		"unauthenticated_total":       tcp.TotalRefusals + webSocket.TotalRefusals,
	} {
		s.addCounter("rsfu_signaling_refusals_total", "Connections that a check or a limit closed.", uint64(count), "reason", reason)
	}
}

func (s sink) addMedia(stats forward.Stats) {
	s.addGauge("rsfu_media_transports", "Open transports, standbys included.", int64(stats.Transports))
	s.addCounter("rsfu_media_received_packets_total", "Packets received.", stats.PacketsIn)
	s.addCounter("rsfu_media_sent_packets_total", "SRTP and SRTCP packets sent.", stats.PacketsOut)
	s.addCounter("rsfu_media_retransmissions_total", "Packets sent again for a subscriber's NACK.", stats.Retransmissions)
	s.addCounter("rsfu_media_hedged_packets_total", "Audio packets forwarded in place of another node.", stats.HedgedPackets)
	s.addGauge("rsfu_relay_flows", "Client addresses whose datagrams this node relays to another.", stats.Relay.FlowCount)
	s.addCounter("rsfu_relay_packets_total", "Packets relayed, in both directions.", stats.Relay.DatagramCount)
	s.addCounter("rsfu_media_nacks_total", "NACKs sent to publishers.", stats.NACKs)
	s.addCounter("rsfu_media_keyframe_requests_total", "Keyframe requests sent to publishers.", stats.KeyframeRequests)
	s.addCounter("rsfu_media_handshakes_total", "Completed DTLS handshakes.", stats.Handshakes)
	s.addCounter("rsfu_media_handshake_failures_total", "Failed DTLS handshakes.", stats.HandshakeFailures)
	s.addCounter("rsfu_media_address_changes_total", "Transports that followed a client to a new address.", stats.AddressChanges)
	s.addCounter("rsfu_media_video_pauses_total", "Video streams paused for a congested link or an overloaded node.", stats.VideoPauses)
	s.addCounter("rsfu_media_audio_pauses_total", "Audio streams paused for a congested link or an overloaded node.", stats.AudioPauses)
	s.addGauge("rsfu_media_video_reduction_percent", "Share of its bitrate that each camera gives up because this node is overloaded.", int64(math.Round(100*stats.VideoReduction)))
	s.addGauge("rsfu_media_long_packet_percent", "Share of the rooms whose microphones are asked for long packets because this node is overloaded.", int64(math.Round(100*stats.LongPacketShare)))
	s.addCounter("rsfu_media_layer_switches_total", "Moves of a subscriber to another simulcast layer.", stats.LayerSwitches)
	for reason, count := range map[string]uint64{
		"malformed":       stats.Drops.Malformed,
		"unauthenticated": stats.Drops.Unauthenticated,
		"replayed":        stats.Drops.Replayed,
		"unknown_ssrc":    stats.Drops.UnknownSSRC,
		"muted":           stats.Drops.Muted,
		"rate_limited":    stats.Drops.RateLimited,
		"overload":        stats.Drops.Overload,
		"not_permitted":   stats.Drops.NotPermitted,
		"tcp_backlog":     stats.Drops.TCPBacklog,
		"relay_limit":     stats.Relay.DropCount,
		"send_failed":     stats.Drops.SendFailed,
	} {
		s.addCounter("rsfu_media_dropped_packets_total", "Packets dropped.", count, "reason", reason)
	}
}

func (s sink) addGauge(name, help string, value int64, labels ...string) {
	s <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.GaugeValue, float64(value))
}

func (s sink) addCounter(name, help string, value uint64, labels ...string) {
	s <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.CounterValue, float64(value))
}

func encodeBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}

func newDescription(name, help string, labels []string) *prometheus.Desc {
	values := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		values[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc(name, help, nil, values)
}
