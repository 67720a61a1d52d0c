package checker

import "time"

// PacketCounts are per subscriber, of the packets sent in the measured phase.
type PacketCounts struct {
	PacketsDelivered uint64 `json:"packets_delivered"`
	PacketsLost      uint64 `json:"packets_lost"`
	// The audio counts are part of those above.
	AudioPacketsDelivered uint64 `json:"audio_packets_delivered"`
	AudioPacketsLost      uint64 `json:"audio_packets_lost"`
}

// AddPackets adds the counts of other.
func (p *PacketCounts) AddPackets(other PacketCounts) {
	p.PacketsDelivered += other.PacketsDelivered
	p.PacketsLost += other.PacketsLost
	p.AudioPacketsDelivered += other.AudioPacketsDelivered
	p.AudioPacketsLost += other.AudioPacketsLost
}

// GroupMeasurements covers the rooms of one group of the scenario.
type GroupMeasurements struct {
	PacketCounts
	Participants int
	Playout      Playout
	Join, Ack    []time.Duration
}

func (f *findings) countPackets(t *track, deliveredCount, lostCount uint64) {
	measured := &f.result.Measurements
	measured.PacketsDelivered += deliveredCount
	measured.PacketsLost += lostCount
	if !t.isVideo {
		measured.audioPacketsDelivered += deliveredCount
		measured.audioPacketsLost += lostCount
	}
}

// measureGroup attributes the room's measurements to its group. It follows all checks.
func (k *meter) measureGroup() {
	if len(k.room.clients) == 0 || k.room.clients[0].Group == "" {
		return
	}
	m := &k.findings.result.Measurements
	m.addGroup(k.room.clients[0].Group, GroupMeasurements{
		PacketCounts: PacketCounts{m.PacketsDelivered, m.PacketsLost, m.audioPacketsDelivered, m.audioPacketsLost},
		Participants: m.Participants, Playout: m.Playout, Join: m.Join, Ack: m.Ack,
	})
}

func (m *Measurements) addGroup(name string, other GroupMeasurements) {
	if m.Groups == nil {
		m.Groups = map[string]GroupMeasurements{}
	}
	total := m.Groups[name]
	total.AddPackets(other.PacketCounts)
	total.Participants += other.Participants
	total.Playout.add(other.Playout)
	total.Join = append(total.Join, other.Join...)
	total.Ack = append(total.Ack, other.Ack...)
	m.Groups[name] = total
}
