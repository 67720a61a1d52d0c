package devserver

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxGroupsRequestBytes holds the largest assignment as JSON.
const maxGroupsRequestBytes = 8 * protocol.MaxAssignmentBytes

type groupsRequest struct {
	Room   string                `json:"room"`
	Groups protocol.GroupMembers `json:"groups"`
}

// handleGroups does what an application's backend would for a tutor. It tries the next node if one has failed.
func (s *Server) handleGroups(response http.ResponseWriter, request *http.Request) {
	var body groupsRequest
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxGroupsRequestBytes)).Decode(&body); err != nil {
		http.Error(response, "request body: "+err.Error(), http.StatusBadRequest)
		return
	}
	token, err := admin.DeriveToken(s.config.Key)
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	call := admin.Call{Method: http.MethodPut, Path: []string{"rooms", body.Room, "groups"}, Body: body.Groups, IdempotencyKey: rand.Text()}
	err = errors.New("no node is running")
	for _, node := range s.config.Nodes {
		if err != nil && node.Process.IsActive() {
			_, err = admin.SendOrderedCall[any](request.Context(), admin.Client{URL: node.AdminURL, Token: token, HTTP: http.DefaultClient}, call)
		}
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
	}
}
