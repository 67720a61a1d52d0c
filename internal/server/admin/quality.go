package admin

import (
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

// ParticipantQuality describes the connection of a live session.
type ParticipantQuality struct {
	Identity  string            `json:"identity"`
	SessionID string            `json:"session_id"`
	Presence  protocol.Presence `json:"presence"`
	// Current is nil if the owner has no recent measurement.
	Current *quality.CurrentReport `json:"current,omitempty"`
	// Summary is what participant.left would have if the session ended now.
	Summary room.QualityReport `json:"summary"`
}

// OwnerQuality answers Command.ReadQuality.
type OwnerQuality struct {
	// Summaries is an encoded room.QualitySummaries.
	Summaries []byte                                    `json:"summaries,omitempty"`
	Current   map[room.SessionKey]quality.CurrentReport `json:"current,omitempty"`
}

// listQuality joins the stored sessions with what their owner has measured since its last save.
func (s *Server) listQuality(request *http.Request) (any, error) {
	measured, err := retryUntilFinal(request.Context(), func() (OwnerQuality, error) { return s.readOwnerQuality(request) })
	if err != nil {
		return nil, err
	}
	summaries, err := room.DecodeQualitySummaries(measured.Summaries)
	if err != nil {
		return nil, err
	}
	_, state, err := s.readRoom(request)
	if err != nil {
		return nil, err
	}
	items := map[string]ParticipantQuality{}
	for index, participant := range state.Participants() {
		session := state.Sessions()[index]
		key := session.SecretHash.GetKey()
		item := ParticipantQuality{
			Identity: participant.Identity, SessionID: participant.SessionID, Presence: participant.Presence,
			Summary: session.CompleteQuality(summaries[key], time.Now()).Describe(),
		}
		if current, found := measured.Current[key]; found && participant.Presence == protocol.PresenceConnected {
			item.Current = &current
		}
		items[participant.Identity] = item
	}
	return selectPage(request, items)
}

// readOwnerQuality returns no measurement for a room without an owner, or whose owner runs the previous release.
func (s *Server) readOwnerQuality(request *http.Request) (OwnerQuality, error) {
	ownership, err := s.readOwnership(request.Context(), request.PathValue("room"))
	if err != nil || ownership.Epoch == 0 {
		return OwnerQuality{}, err
	}
	result, err := s.peers.SendCommand(request.Context(), ownership.Owner, Command{Room: ownership.Room, ReadQuality: &struct{}{}})
	if err == nil && result.Error != nil && result.Error.Code != CodeInvalidRequest {
		err = result.Error
	}
	return result.Quality, err
}
