package devserver

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/auth"
)

const tokenLifetime = time.Hour

type tokenRequest struct {
	Room     string `json:"room"`
	Identity string `json:"identity"`
	Name     string `json:"name"`
}

type tokenResponse struct {
	Token string   `json:"token"`
	URLs  []string `json:"urls"`
}

// handleToken does what an application's backend would, for any identity.
func (s *Server) handleToken(response http.ResponseWriter, request *http.Request) {
	var body tokenRequest
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, auth.MaxTokenBytes)).Decode(&body); err != nil {
		http.Error(response, "request body: "+err.Error(), http.StatusBadRequest)
		return
	}
	token, err := s.config.Key.Sign(auth.Claims{
		Room: body.Room, Identity: body.Identity, Name: body.Name, Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(tokenLifetime),
	})
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	document := tokenResponse{Token: token}
	for _, node := range s.config.Nodes {
		document.URLs = append(document.URLs, node.URL)
	}
	writeJSON(response, document)
}
