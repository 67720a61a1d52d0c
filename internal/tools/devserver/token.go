package devserver

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

const tokenLifetime = time.Hour

type tokenRequest struct {
	Room     string `json:"room"`
	Identity string `json:"identity"`
	Name     string `json:"name"`
	// Role, if set, asks for the classroom's attributes and grants.
	Role string `json:"role"`
}

type tokenResponse struct {
	Token string   `json:"token"`
	URLs  []string `json:"urls"`
}

func (r tokenRequest) buildClaims() auth.Claims {
	claims := auth.Claims{Room: r.Room, Identity: r.Identity, Name: r.Name, Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(tokenLifetime)}
	if r.Role != "" {
		claims.Attributes, claims.Grants.Attributes.Own = protocol.Attributes{"role": r.Role}, []string{"hand", protocol.NameKey}
	}
	if r.Role == "tutor" {
		claims.Grants.Attributes.Others, claims.Grants.Attributes.Room = []string{"hand"}, []string{"board"}
		claims.Grants.Groups = []string{protocol.AllGroups}
	}
	return claims
}

// handleToken does what an application's backend would, for any identity.
func (s *Server) handleToken(response http.ResponseWriter, request *http.Request) {
	var body tokenRequest
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, auth.MaxTokenBytes)).Decode(&body); err != nil {
		http.Error(response, "request body: "+err.Error(), http.StatusBadRequest)
		return
	}
	claims := body.buildClaims()
	claims.Region = s.config.Region
	token, err := s.config.Key.Sign(claims)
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
