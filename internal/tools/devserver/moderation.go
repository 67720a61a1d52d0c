package devserver

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxModerationRequestBytes holds the largest assignment of groups as JSON.
const maxModerationRequestBytes = 8 * protocol.MaxAssignmentBytes

// moderationRequest has Groups for an assignment, and otherwise Identity.
type moderationRequest struct {
	Room     string                `json:"room"`
	Identity string                `json:"identity"`
	Groups   protocol.GroupMembers `json:"groups"`
}

func buildGroupsCall(r moderationRequest) admin.Call {
	return admin.Call{Method: http.MethodPut, Path: []string{"rooms", r.Room, "groups"}, Body: r.Groups}
}

func buildMuteCall(r moderationRequest) admin.Call {
	body := map[string][]protocol.TrackKind{"kinds": {protocol.KindAudio}}
	return admin.Call{Method: http.MethodPost, Path: []string{"rooms", r.Room, "participants", r.Identity, "mute"}, Body: body}
}

func buildRemoveCall(r moderationRequest) admin.Call {
	return admin.Call{Method: http.MethodDelete, Path: []string{"rooms", r.Room, "participants", r.Identity}}
}

// newModerationHandler does what an application's backend would for a tutor. It tries the next node if one has failed.
func (s *Server) newModerationHandler(buildCall func(moderationRequest) admin.Call) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var body moderationRequest
		if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxModerationRequestBytes)).Decode(&body); err != nil {
			http.Error(response, "request body: "+err.Error(), http.StatusBadRequest)
			return
		}
		token, err := admin.DeriveToken(s.config.Key)
		if err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		call := buildCall(body)
		call.IdempotencyKey, err = rand.Text(), errors.New("no node is running")
		for _, node := range s.config.Nodes {
			if err != nil && node.Process.IsActive() {
				_, err = admin.SendOrderedCall[any](request.Context(), admin.Client{URL: node.AdminURL, Token: token, HTTP: http.DefaultClient}, call)
			}
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadGateway)
		}
	}
}
