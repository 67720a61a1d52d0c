package admin

import (
	"fmt"
	"hash/crc32"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// Room summarizes a stored room, which may be empty.
type Room struct {
	Name     string `json:"name"`
	Instance int64  `json:"instance"`
	// Node is the name of the owner, which claimed the room under Epoch for ClaimReason.
	Node        string            `json:"node"`
	Epoch       int64             `json:"epoch"`
	ClaimReason store.ClaimReason `json:"claim_reason"`
	Cell        string            `json:"cell,omitempty"`
	// HomeRegion is the region in which the room runs whenever that is possible.
	HomeRegion string `json:"home_region,omitempty"`
	Sequence   uint64 `json:"sequence"`
	// ParticipantCount omits the hidden participants.
	ParticipantCount int `json:"participant_count"`
	// StartedAt is when the room last got its first participant. It is zero while the room is empty.
	StartedAt  time.Time           `json:"started_at,omitzero"`
	Attributes protocol.Attributes `json:"attributes,omitempty"`
	// IsRecording tells that the room has a recorder's session.
	IsRecording          bool `json:"recording"`
	IsRecordingRequested bool `json:"recording_requested"`
	// Unreadable marks a listed room whose log cannot be read. Its Instance, Sequence and ParticipantCount are 0.
	Unreadable bool `json:"unreadable,omitempty"`
}

// Participant is a live session.
type Participant struct {
	protocol.Participant
	// Group is the breakout group. A hidden participant has none.
	Group    string          `json:"group,omitempty"`
	Grants   protocol.Grants `json:"grants"`
	JoinedAt time.Time       `json:"joined_at"`
}

// Restriction is the public form of a room.Restriction.
type Restriction struct {
	Identity   string               `json:"identity"`
	MutedKinds []protocol.TrackKind `json:"muted_kinds,omitempty"`
	Grants     *protocol.Grants     `json:"grants,omitempty"`
	Banned     bool                 `json:"banned"`
	RemovedAt  time.Time            `json:"removed_at,omitzero"`
	ExpiresAt  time.Time            `json:"expires_at"`
}

// Node is the latest incarnation of a node.
type Node struct {
	protocol.Node
	Version    string `json:"version"`
	Host       string `json:"host"`
	Zone       string `json:"zone"`
	Region     string `json:"region"`
	Cell       string `json:"cell,omitempty"`
	Draining   bool   `json:"draining"`
	Overloaded bool   `json:"overloaded"`
	Stalling   bool   `json:"stalling"`
	Load       int64  `json:"load"`
	Capacity   int64  `json:"capacity"`
	RoomCount  int    `json:"room_count"`
}

// MuteRequest is the body of a mute.
type MuteRequest struct {
	Kinds []protocol.TrackKind `json:"kinds"`
}

// MoveRequest is the body of a move. Without Node, the owner chooses the target.
type MoveRequest struct {
	Node string `json:"node,omitempty"`
}

func describeRoom(ownership store.Ownership, state room.State) Room {
	described := Room{
		Name: ownership.Room, Instance: state.Instance, Node: ownership.Owner.Name, Epoch: ownership.Epoch,
		ClaimReason: ownership.Reason, HomeRegion: ownership.HomeRegion, Sequence: state.Sequence, ParticipantCount: state.CountVisibleParticipants(),
		Attributes: state.GetRoomAttributes(time.Now()), IsRecording: state.Room.IsRecording, IsRecordingRequested: state.IsRecordingRequested(),
	}
	if state.Room.StartedAtUnixMs != 0 {
		described.StartedAt = time.UnixMilli(state.Room.StartedAtUnixMs).UTC()
	}
	return described
}

// describeParticipants returns the participants by identity.
func describeParticipants(state room.State) map[string]Participant {
	participants := map[string]Participant{}
	for _, session := range state.Sessions() {
		participant, _ := state.FindParticipant(session.Identity)
		described := Participant{Participant: participant, Grants: session.Grants, JoinedAt: session.JoinedAt.UTC()}
		if !participant.Kind.IsHidden() {
			described.Group = state.Room.Groups.GetGroup(session.Identity)
		}
		participants[session.Identity] = described
	}
	return participants
}

// describeRestrictions returns the restrictions by identity.
func describeRestrictions(state room.State) map[string]Restriction {
	restrictions := map[string]Restriction{}
	for _, stored := range state.Restrictions(time.Now()) {
		restriction := Restriction{
			Identity: stored.Identity, Grants: stored.Grants, Banned: stored.Banned,
			RemovedAt: stored.RemovedAt.UTC(), ExpiresAt: stored.ExpiresAt.UTC(),
		}
		for _, mute := range stored.Mutes {
			restriction.MutedKinds = append(restriction.MutedKinds, mute.Kind)
		}
		restrictions[stored.Identity] = restriction
	}
	return restrictions
}

// getNodeKey sorts by name, and tells apart two machines that have the same one. Its suffix needs no escaping in a query.
func getNodeKey(node protocol.Node) string {
	return fmt.Sprintf("%s!%08x", node.Name, crc32.ChecksumIEEE([]byte(node.URL)))
}

// indexNodes returns the records by getNodeKey. A crashed incarnation's record remains for a few seconds, and
// precedes that of its successor. One that may still run on another machine stays, under a longer key.
func indexNodes(records store.Update) map[string]store.NodeRecord {
	nodes := map[string]store.NodeRecord{}
	for _, record := range records.Nodes {
		if record.Swept {
			continue
		}
		key := getNodeKey(record.Node.Node)
		if earlier := nodes[key]; earlier.PeerSocket.Boot != "" && record.PeerSocket.Boot != "" && !record.PeerSocket.Excludes(earlier.PeerSocket) {
			nodes[key+earlier.Incarnation] = earlier
		}
		nodes[key] = record
	}
	return nodes
}

// describeNodes returns the nodes by getNodeKey.
func describeNodes(records store.Update) map[string]Node {
	nodes, roomCounts := map[string]Node{}, map[string]int{}
	for _, ownership := range records.Ownerships {
		roomCounts[ownership.Owner.Incarnation]++
	}
	for key, record := range indexNodes(records) {
		nodes[key] = Node{
			Node: record.Node.Node, Version: record.Version, Draining: record.Draining, Overloaded: record.Overloaded,
			Stalling: record.Stalling, Host: record.Host, Zone: record.Zone, Region: record.Region,
			Load: record.Load, Capacity: record.Capacity, RoomCount: max(roomCounts[record.Incarnation], int(record.DrainingRoomCount)),
		}
	}
	return nodes
}
