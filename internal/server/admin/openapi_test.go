package admin

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

type apiDocument struct {
	Paths map[string]map[string]any
	// Components are indexed by section and name.
	Components map[string]map[string]struct{ Properties map[string]any }
}

func fetchDocument(t *testing.T) (server *Server, document apiDocument) {
	server, err := NewServer(auth.GenerateKey(), nil, nil, nil)
	require.NoError(t, err)
	response := httptest.NewRecorder()
	server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/v1/openapi.yaml", nil))
	require.NoError(t, yaml.Unmarshal(response.Body.Bytes(), &document))
	return server, document
}

func TestDocumentHasExactlyTheRoutes(t *testing.T) {
	server, document := fetchDocument(t)
	var patterns []string
	for path, operations := range document.Paths {
		for method := range operations {
			patterns = append(patterns, strings.ToUpper(method)+" "+path)
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(server.listRoutes())), patterns)
}

func TestDocumentReferencesResolve(t *testing.T) {
	_, document := fetchDocument(t)
	for _, match := range regexp.MustCompile(`#/components/(\w+)/(\w+)`).FindAllStringSubmatch(string(openAPIDocument), -1) {
		require.Contains(t, document.Components[match[1]], match[2])
	}
}

func TestDocumentSchemasHaveTheFieldsOfTheirTypes(t *testing.T) {
	_, document := fetchDocument(t)
	for _, value := range []any{
		Cell{}, CellRequest{}, RestoreCellRequest{}, Room{}, Participant{}, Restriction{}, Node{}, Upgrade{}, MuteRequest{}, MoveRequest{}, protocol.Grants{}, protocol.Track{}, protocol.Error{},
		PendingRecording{}, protocol.AttributeChange{}, protocol.AttributeGrants{}, ParticipantQuality{}, quality.CurrentReport{}, room.QualityReport{},
	} {
		var names []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous {
				names = append(names, name)
			}
		}
		require.ElementsMatch(t, names, slices.Collect(maps.Keys(document.Components["schemas"][reflect.TypeOf(value).Name()].Properties)))
	}
}

func TestEveryRouteNeedsTheAdminSecret(t *testing.T) {
	const keyText = "0123456789abcdef0123456789abcdef"
	key, err := auth.ParseKey(keyText)
	require.NoError(t, err)
	server, err := NewServer(key, nil, nil, nil)
	require.NoError(t, err)
	for pattern := range server.listRoutes() {
		for _, authorization := range []string{"", "Bearer ", "Bearer " + keyText} {
			method, path, _ := strings.Cut(pattern, " ")
			request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", authorization)
			server.ServeHTTP(response, request)
			require.Equal(t, http.StatusUnauthorized, response.Code, pattern)
		}
	}
}
