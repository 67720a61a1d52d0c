package main

import (
	"cmp"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

var nodeView = view[admin.Node]{
	headings: []string{"NODE", "ROOMS", "LOAD", "CAPACITY", "DRAINING", "OVERLOADED", "VERSION", "URL", "HOST", "ZONE", "STALLING", "CELL", "REGION"},
	listCells: func(n admin.Node) []any {
		return []any{n.Name, n.RoomCount, n.Load, n.Capacity, n.Draining, n.Overloaded, n.Version, n.URL, n.Host, n.Zone, n.Stalling, n.Cell, n.Region}
	},
}

var roomView = view[admin.Room]{
	headings: []string{"ROOM", "PARTICIPANTS", "NODE", "EPOCH", "CLAIM REASON", "RECORDING", "CELL", "HOME REGION", "ATTRIBUTES"},
	listCells: func(r admin.Room) []any {
		var participants any = r.ParticipantCount
		if r.Unreadable {
			participants = "unreadable"
		}
		return []any{r.Name, participants, r.Node, r.Epoch, r.ClaimReason, formatRecording(r), r.Cell, r.HomeRegion, formatAttributes(r.Attributes)}
	},
}

var deletedRoomView = view[admin.DeletedRoom]{
	headings:  []string{"DELETED ROOM"},
	listCells: func(r admin.DeletedRoom) []any { return []any{r.Name} },
}

var participantView = view[admin.Participant]{
	headings: []string{"IDENTITY", "NAME", "PRESENCE", "JOINED", "GRANTS", "TRACKS", "KIND", "ATTRIBUTES", "GROUP"},
	listCells: func(p admin.Participant) []any {
		return []any{
			p.Identity, p.Name, p.Presence, formatTime(p.JoinedAt), formatGrants(&p.Grants), formatTracks(p.Tracks), p.Kind,
			formatAttributes(p.Attributes), p.Group,
		}
	},
}

var restrictionView = view[admin.Restriction]{
	headings: []string{"IDENTITY", "MUTED", "GRANTS", "BANNED", "REMOVED", "EXPIRES"},
	listCells: func(r admin.Restriction) []any {
		return []any{r.Identity, formatKinds(r.MutedKinds), formatGrants(r.Grants), r.Banned, formatTime(r.RemovedAt), formatTime(r.ExpiresAt)}
	},
}

var moderationView = view[room.ModerationResult]{
	headings:  []string{"SESSIONS AFFECTED", "SEQUENCE"},
	listCells: func(r room.ModerationResult) []any { return []any{r.SessionCount, r.Sequence} },
}

func formatTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.Format(time.RFC3339)
}

func formatRecording(r admin.Room) string {
	switch {
	case r.IsRecording:
		return "running"
	case r.IsRecordingRequested:
		return "requested"
	default:
		return ""
	}
}

func formatKinds(kinds []protocol.TrackKind, suffixes ...string) string {
	var names []string
	for _, kind := range kinds {
		names = append(names, string(kind))
	}
	return strings.Join(append(names, suffixes...), ",")
}

func formatGrants(grants *protocol.Grants) string {
	if grants == nil {
		return ""
	}
	var others []string
	if grants.Subscribe {
		others = append(others, "subscribe")
	}
	addKeys := func(prefix string, keys []string) {
		for _, key := range keys {
			others = append(others, prefix+key)
		}
	}
	addKeys("send:", grants.Send)
	addKeys("own:", grants.Attributes.Own)
	addKeys("others:", grants.Attributes.Others)
	addKeys("room:", grants.Attributes.Room)
	addKeys("groups:", grants.Groups)
	return cmp.Or(formatKinds(grants.Publish, others...), "none")
}

func formatTracks(tracks []protocol.Track) string {
	names := make([]string, len(tracks))
	for index, track := range tracks {
		if names[index] = string(track.Kind); track.Muted {
			names[index] += "(muted)"
		}
	}
	return strings.Join(names, ",")
}
