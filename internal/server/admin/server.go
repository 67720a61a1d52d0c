// Package admin is the HTTP API for the application's backend, and its Go client. openapi.yaml specifies it.
//
// A Server keeps no state. It answers reads from the store, and sends each write to the node that has
// to carry it out, again and again until that succeeds or requestTimeout passes.
package admin

import (
	"context"
	_ "embed" // for openAPIDocument
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/bearer"
	"github.com/wovenleaf/rsfu/internal/store"
)

// TokenPurpose derives the bearer token from the cluster's key.
const TokenPurpose = "admin"

// requestTimeout outlasts the slowest failover: the orphan claim of a room that no client asks for.
const requestTimeout = 15 * time.Second

//go:embed openapi.yaml
var openAPIDocument []byte

// Store is the part of store.Store that the API uses.
type Store interface {
	GetOwnership(ctx context.Context, room string) (store.Ownership, error)
	ReadLog(ctx context.Context, room string) (store.Log, error)
	ReadSegments(ctx context.Context, selection store.SegmentRange) ([]store.Segment, error)
	ListPendingRecordings(ctx context.Context, afterRoom string, limit int) ([]store.PendingRecording, error)
	IsFinalized() bool
	ForceDeleteRoom(ctx context.Context, room string, receipt store.Receipt) error
	PutReceipt(ctx context.Context, receipt store.Receipt) error
	GetReceipt(ctx context.Context, id string) (string, error)
	RemoveNode(ctx context.Context, lapse store.Lapse) error
	ReadUpgrade(ctx context.Context) (store.Upgrade, error)
	FinalizeUpgrade(ctx context.Context) (store.Upgrade, error)
	Watch(ctx context.Context, handle func(store.Update)) error
}

// Peers delivers a Command to a node, which may be this one. An error means that the outcome is unknown.
type Peers interface {
	SendCommand(ctx context.Context, target store.Node, command Command) (CommandResult, error)
}

// Server serves the paths below /v1/.
type Server struct {
	store    Store
	peers    Peers
	openRoom func(roomName string)
	mux      *http.ServeMux
	records  *sharedRead
	// listReads limits the logs that all pages of rooms read at a time.
	listReads  *semaphore.Weighted
	receipts   receiptLog
	cellRouter cellRouter
}

// handler returns the body of a 200 response, or an error for writeError.
type handler func(*http.Request) (any, error)

// DeriveToken returns the bearer token of the cluster that has key.
func DeriveToken(key auth.Key) (string, error) {
	return key.DeriveSecret(TokenPurpose)
}

// NewServer returns a server that accepts the DeriveToken of each of key.ListKeys. openRoom asks, without
// waiting, that some node claim a room that has no owner.
func NewServer(key auth.Key, roomStore Store, peers Peers, openRoom func(roomName string)) (*Server, error) {
	tokens, err := key.DeriveSecrets(TokenPurpose)
	if err != nil {
		return nil, err
	}
	s := &Server{store: roomStore, peers: peers, openRoom: openRoom, receipts: receiptLog{roomStore}, mux: http.NewServeMux()}
	s.records, s.listReads = newSharedRead(), semaphore.NewWeighted(maxConcurrentReads)
	for pattern, handle := range s.listRoutes() {
		s.mux.Handle(pattern, bearer.RequireToken(tokens, s.cellRouter.forwardToCell(s.applyPrecondition(handle))))
	}
	s.mux.HandleFunc("GET /v1/openapi.yaml", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/yaml")
		_, _ = response.Write(openAPIDocument)
	})
	return s, nil
}

func (s *Server) listRoutes() map[string]handler {
	return map[string]handler{
		"GET /v1/rooms":                                       mergeCells(&s.cellRouter, s.listRooms, listTimeout, func(r Room) string { return r.Name }),
		"GET /v1/rooms/{room}":                                s.getRoom,
		"POST /v1/rooms/{room}/close":                         s.newModerationHandler(room.ModerationClose),
		"POST /v1/rooms/{room}/force-delete":                  s.forceDeleteRoom,
		"POST /v1/rooms/{room}/move":                          s.moveRoom,
		"GET /v1/rooms/{room}/participants":                   s.listParticipants,
		"GET /v1/rooms/{room}/participants/{identity}":        s.getParticipant,
		"DELETE /v1/rooms/{room}/participants/{identity}":     s.newModerationHandler(room.ModerationRemove),
		"POST /v1/rooms/{room}/participants/{identity}/mute":  s.newModerationHandler(room.ModerationMute),
		"PUT /v1/rooms/{room}/participants/{identity}/grants": s.newModerationHandler(room.ModerationSetGrants),
		"GET /v1/rooms/{room}/quality":                        s.listQuality,
		"GET /v1/rooms/{room}/restrictions":                   s.listRestrictions,
		"PUT /v1/rooms/{room}/bans/{identity}":                s.newModerationHandler(room.ModerationBan),
		"DELETE /v1/rooms/{room}/bans/{identity}":             s.newModerationHandler(room.ModerationUnban),
		"GET /v1/rooms/{room}/messages":                       s.listMessages,
		"POST /v1/rooms/{room}/messages":                      s.sendMessage,
		"POST /v1/rooms/{room}/delete-messages":               s.deleteMessages,
		"PATCH /v1/rooms/{room}/attributes":                   s.setAttributes,
		"GET /v1/rooms/{room}/groups":                         s.getGroups,
		"PUT /v1/rooms/{room}/groups":                         s.newGroupsHandler(room.ModerationReplaceGroups),
		"PATCH /v1/rooms/{room}/groups":                       s.newGroupsHandler(room.ModerationUpdateGroups),
		"PUT /v1/rooms/{room}/recording":                      s.newRecordingHandler(room.ModerationStartRecording),
		"DELETE /v1/rooms/{room}/recording":                   s.newRecordingHandler(room.ModerationStopRecording),
		"GET /v1/pending-recordings":                          mergeCells(&s.cellRouter, s.listPendingRecordings, recordingListTimeout, func(p PendingRecording) string { return p.Room }),
		"GET /v1/nodes":                                       mergeCells(&s.cellRouter, s.listNodes, listTimeout, func(n Node) string { return getNodeKey(n.Node) }),
		"GET /v1/nodes/{node}":                                s.getNode,
		"DELETE /v1/nodes/{node}":                             s.removeNode,
		"PUT /v1/nodes/{node}/drain":                          s.newDrainHandler(true),
		"DELETE /v1/nodes/{node}/drain":                       s.newDrainHandler(false),
		"GET /v1/upgrade":                                     s.getUpgrade,
		"POST /v1/upgrade/finalize":                           s.finalizeUpgrade,
		"GET /v1/cells":                                       s.cellRouter.listCells,
		"PUT /v1/cells/{cell}":                                s.cellRouter.setCell,
		"DELETE /v1/cells/{cell}":                             s.cellRouter.newCellRemovalHandler(false),
		"POST /v1/cells/{cell}/init":                          s.cellRouter.initializeCell,
		"POST /v1/cells/{cell}/force-remove":                  s.cellRouter.newCellRemovalHandler(true),
		"POST /v1/cells/{cell}/restore":                       s.cellRouter.restoreCell,
	}
}

func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.mux.ServeHTTP(response, request)
}

func (handle handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	request.Body = http.MaxBytesReader(response, request.Body, maxBodyBytes)
	if err := validateRequest(request); err != nil {
		writeError(response, err)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	body, err := handle(request.WithContext(ctx))
	if err != nil {
		writeError(response, err)
		return
	}
	writeJSON(response, http.StatusOK, body)
}
