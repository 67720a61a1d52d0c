package protocol

// CapabilityQuality in Hello.Capabilities asks for Quality messages.
const CapabilityQuality = "quality"

// Quality names the participants whose connection is not good, as the active replica measures it. It holds until the
// next one on the link to which the client sends, also across a move of the room.
type Quality struct {
	// Participants are sorted by identity, and may include the client's own.
	Participants []ParticipantQuality `json:"participants,omitempty"`
}

// ParticipantQuality describes the media connection of one participant.
type ParticipantQuality struct {
	Identity string       `json:"identity"`
	Level    QualityLevel `json:"level"`
	// Cause is empty for QualityGood.
	Cause QualityCause `json:"cause,omitempty"`
}

// QualityLevel rates a connection.
type QualityLevel string

// Quality levels.
const (
	QualityGood QualityLevel = "good"
	QualityFair QualityLevel = "fair"
	QualityPoor QualityLevel = "poor"
)

// QualityCause is the measurement that has the worst level. Later versions may add causes.
type QualityCause string

// Quality causes.
const (
	// CauseServerLoad is media that the node withholds for lack of its own capacity.
	CauseServerLoad QualityCause = "server_load"
	// CauseDownlinkBandwidth is media that the link to the participant cannot carry.
	CauseDownlinkBandwidth QualityCause = "downlink_bandwidth"
	CauseUplinkLoss        QualityCause = "uplink_loss"
	CauseDownlinkLoss      QualityCause = "downlink_loss"
	CauseLatency           QualityCause = "latency"
)
