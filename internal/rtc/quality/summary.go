package quality

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// causes gives each cause its index in Summary.CauseCounts. That index is stored, so new causes go last.
var causes = [...]protocol.QualityCause{
	protocol.CauseServerLoad, protocol.CauseDownlinkBandwidth, protocol.CauseUplinkLoss, protocol.CauseDownlinkLoss, protocol.CauseLatency,
}

// Measurement is a Sample with what the node knew of the transport at its end.
type Measurement struct {
	Sample
	Rating Rating
	// Limit is that of the downlinks in bits per second, or 0 for none.
	Limit            float64
	IsTCP, IsRelayed bool
}

// Summary accumulates the measurements of one session, on any number of transports and nodes.
type Summary struct {
	// SampleCount only rises, so of two copies the one with the higher value is the more complete.
	SampleCount uint64
	// The following fields count samples.
	FairCount, PoorCount, VideoPausedCount, AudioPausedCount, TCPCount, RelayedCount uint64
	CauseCounts                                                                      [len(causes)]uint64

	RoundTripSumMs, MaxRoundTripMs uint64
	// The following fields count packets.
	UplinkLostCount, UplinkReceivedCount, DownlinkLostCount, DownlinkReceivedCount uint64
	// MinLimitKbps is 0 if the link was never limited.
	MinLimitKbps uint64
	// NodeID identifies the process that took the last sample, and MoveCount is the number of its changes.
	NodeID, MoveCount uint64
}

// ListFields returns the fields of s in their stored order, to which new ones are appended.
func (s *Summary) ListFields() []*uint64 {
	return []*uint64{
		&s.SampleCount, &s.FairCount, &s.PoorCount, &s.VideoPausedCount, &s.AudioPausedCount, &s.TCPCount, &s.RelayedCount,
		&s.CauseCounts[0], &s.CauseCounts[1], &s.CauseCounts[2], &s.CauseCounts[3], &s.CauseCounts[4], &s.RoundTripSumMs, &s.MaxRoundTripMs,
		&s.UplinkLostCount, &s.UplinkReceivedCount, &s.DownlinkLostCount, &s.DownlinkReceivedCount, &s.MinLimitKbps, &s.NodeID, &s.MoveCount,
	}
}

// Adopt replaces s with other if that has more samples. Adding the two would count their common past twice.
func (s *Summary) Adopt(other Summary) {
	if other.SampleCount > s.SampleCount {
		*s = other
	}
}

// Add includes a measurement by the process nodeID.
func (s *Summary) Add(m Measurement, nodeID uint32) {
	s.MoveCount += countIf(s.SampleCount > 0 && s.NodeID != uint64(nodeID))
	s.SampleCount, s.NodeID = s.SampleCount+1, uint64(nodeID)
	s.FairCount += countIf(m.Rating.severity == fair)
	s.PoorCount += countIf(m.Rating.severity == poor)
	if index := slices.Index(causes[:], m.Rating.cause); index >= 0 && !m.Rating.IsGood() {
		s.CauseCounts[index]++
	}
	s.VideoPausedCount += countIf(m.PausedCount > 0)
	s.AudioPausedCount += countIf(m.HasPausedAudio)
	s.TCPCount += countIf(m.IsTCP)
	s.RelayedCount += countIf(m.IsRelayed)

	roundTripMs := roundUpToMilliseconds(m.RoundTripTime)
	s.RoundTripSumMs, s.MaxRoundTripMs = s.RoundTripSumMs+roundTripMs, max(s.MaxRoundTripMs, roundTripMs)
	s.UplinkLostCount += toCount(m.Uplink.LostCount)
	s.UplinkReceivedCount += toCount(m.Uplink.ReceivedCount)
	s.DownlinkLostCount += toCount(m.Downlink.LostCount)
	s.DownlinkReceivedCount += toCount(m.Downlink.ReceivedCount)
	if limitKbps := roundUpToKbps(m.Limit); limitKbps > 0 {
		s.MinLimitKbps = min(cmp.Or(s.MinLimitKbps, limitKbps), limitKbps)
	}
}

// CurrentReport is the public form of a Measurement. docs/quality.md describes its fields.
type CurrentReport struct {
	Level            protocol.QualityLevel `json:"level"`
	Cause            protocol.QualityCause `json:"cause,omitempty"`
	RoundTripMs      uint64                `json:"rtt_ms,omitzero"`
	UplinkLoss       float64               `json:"uplink_loss"`
	DownlinkLoss     float64               `json:"downlink_loss"`
	LimitKbps        uint64                `json:"limit_kbps,omitzero"`
	Transport        string                `json:"transport"`
	IsRelayed        bool                  `json:"relayed"`
	VideoCount       int                   `json:"video_count"`
	PausedVideoCount int                   `json:"paused_video_count"`
	HasPausedAudio   bool                  `json:"audio_paused"`
}

// Describe returns the public form of m.
func (m Measurement) Describe() CurrentReport {
	rating := m.Rating.Describe("")
	report := CurrentReport{
		Level: rating.Level, Cause: rating.Cause, RoundTripMs: roundUpToMilliseconds(m.RoundTripTime), LimitKbps: roundUpToKbps(m.Limit),
		UplinkLoss:   computeLoss(toCount(m.Uplink.LostCount), toCount(m.Uplink.ReceivedCount)),
		DownlinkLoss: computeLoss(toCount(m.Downlink.LostCount), toCount(m.Downlink.ReceivedCount)),
		Transport:    "udp", IsRelayed: m.IsRelayed, VideoCount: m.VideoCount, PausedVideoCount: m.PausedCount, HasPausedAudio: m.HasPausedAudio,
	}
	if m.IsTCP {
		report.Transport = "tcp"
	}
	return report
}

// SummaryReport is the public form of a Summary. docs/quality.md describes its fields.
type SummaryReport struct {
	MeasuredSeconds    uint64                           `json:"measured_s"`
	FairSeconds        uint64                           `json:"fair_s"`
	PoorSeconds        uint64                           `json:"poor_s"`
	SecondsByCause     map[protocol.QualityCause]uint64 `json:"causes_s,omitempty"`
	MeanRoundTripMs    uint64                           `json:"rtt_mean_ms,omitzero"`
	MaxRoundTripMs     uint64                           `json:"rtt_max_ms,omitzero"`
	UplinkLoss         float64                          `json:"uplink_loss"`
	DownlinkLoss       float64                          `json:"downlink_loss"`
	MinLimitKbps       uint64                           `json:"limit_min_kbps,omitzero"`
	VideoPausedSeconds uint64                           `json:"video_paused_s"`
	AudioPausedSeconds uint64                           `json:"audio_paused_s"`
	TCPSeconds         uint64                           `json:"tcp_s"`
	RelayedSeconds     uint64                           `json:"relayed_s"`
	MoveCount          uint64                           `json:"move_count"`
}

// Describe returns the public form of s.
func (s Summary) Describe() SummaryReport {
	const sampleSeconds = uint64(SampleInterval / time.Second)
	report := SummaryReport{
		MeasuredSeconds: s.SampleCount * sampleSeconds, FairSeconds: s.FairCount * sampleSeconds, PoorSeconds: s.PoorCount * sampleSeconds,
		MeanRoundTripMs: s.RoundTripSumMs / max(s.SampleCount, 1), MaxRoundTripMs: s.MaxRoundTripMs, MinLimitKbps: s.MinLimitKbps,
		UplinkLoss: computeLoss(s.UplinkLostCount, s.UplinkReceivedCount), DownlinkLoss: computeLoss(s.DownlinkLostCount, s.DownlinkReceivedCount),
		VideoPausedSeconds: s.VideoPausedCount * sampleSeconds, AudioPausedSeconds: s.AudioPausedCount * sampleSeconds,
		TCPSeconds: s.TCPCount * sampleSeconds, RelayedSeconds: s.RelayedCount * sampleSeconds, MoveCount: s.MoveCount,
		SecondsByCause: map[protocol.QualityCause]uint64{},
	}
	for index, count := range s.CauseCounts {
		if count > 0 {
			report.SecondsByCause[causes[index]] = count * sampleSeconds
		}
	}
	return report
}

// computeLoss returns the lost fraction with four decimals.
func computeLoss(lostCount, receivedCount uint64) float64 {
	return math.Round(1e4*float64(lostCount)/float64(max(lostCount+receivedCount, 1))) / 1e4
}

func roundUpToMilliseconds(duration time.Duration) uint64 {
	return toCount(int((duration + time.Millisecond - 1) / time.Millisecond))
}

func roundUpToKbps(bitrate float64) uint64 {
	return uint64(math.Ceil(bitrate / 1000))
}

func toCount(value int) uint64 {
	return uint64(max(value, 0))
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
