package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/protocol"
)

// CodeCellConflict refuses a change of the map of cells.
const CodeCellConflict protocol.ErrorCode = "cell_conflict"

// Cells is implemented by cells.Service. The methods that change the map return its cells afterward.
type Cells interface {
	// GetName is empty in a node that belongs to no cell. Such a node forwards nothing.
	GetName() string
	ListCellNames() []string
	// FindRoomCell returns the cell to which a request for room goes next. isRedirected tells that another node has sent it here.
	FindRoomCell(ctx context.Context, room string, isRedirected bool) (string, error)
	FindNodeCells(name string) []string
	Forward(ctx context.Context, cellName string, request ForwardedRequest) (ForwardedResponse, error)

	ListCells(ctx context.Context) []Cell
	InitializeCell(ctx context.Context, name string) ([]Cell, error)
	SetCell(ctx context.Context, name string, request CellRequest) ([]Cell, error)
	RemoveCell(ctx context.Context, name string, isForced bool) ([]Cell, error)
	RestoreCell(ctx context.Context, name, peerURL string) ([]Cell, error)
}

// Cell is one of the clusters that form the service.
type Cell struct {
	Name string `json:"name"`
	// Weight sets its share of the new rooms.
	Weight     int `json:"weight"`
	NodeCount  int `json:"node_count"`
	MapVersion int `json:"map_version"`
	// IsSettled tells that it can create all of the rooms that this version gives it.
	IsSettled bool `json:"settled"`
	// Error tells why it has not answered. The three fields above are then from its last answer.
	Error string `json:"error,omitempty"`
}

// CellRequest is the body that adds or changes a cell.
type CellRequest struct {
	// PeerURL is the advertise-peer-url of any of its nodes.
	PeerURL string `json:"peer_url,omitempty"`
	Weight  *int   `json:"weight,omitempty"`
}

// RestoreCellRequest is the body that gives a cell a restored or an empty store.
type RestoreCellRequest struct {
	// PeerURL is the advertise-peer-url of any node that uses that store.
	PeerURL string `json:"peer_url"`
}

// cellRouter serves the paths below /v1/cells, and passes other requests to the cell that they concern.
type cellRouter struct {
	cells Cells
	// cellName is empty in a node that belongs to no cell.
	cellName string
}

// SetCells must precede the first request.
func (s *Server) SetCells(cells Cells) {
	s.cellRouter = cellRouter{cells: cells, cellName: cells.GetName()}
}

func (r *cellRouter) listCells(request *http.Request) (any, error) {
	return Page[Cell]{Items: r.cells.ListCells(request.Context())}, nil
}

func (r *cellRouter) initializeCell(request *http.Request) (any, error) {
	return describeMapChange(r.cells.InitializeCell(request.Context(), request.PathValue("cell")))
}

func (r *cellRouter) setCell(request *http.Request) (any, error) {
	var body CellRequest
	if err := decodeBody(request, &body); err != nil {
		return nil, err
	}
	if body.Weight != nil && (*body.Weight < 0 || *body.Weight > cell.MaxWeight) {
		return nil, protocol.Errorf(CodeInvalidRequest, "weight is %d, expected 0 to %d", *body.Weight, cell.MaxWeight)
	}
	return describeMapChange(r.cells.SetCell(request.Context(), request.PathValue("cell"), body))
}

func (r *cellRouter) restoreCell(request *http.Request) (any, error) {
	var body RestoreCellRequest
	if err := decodeBody(request, &body); err != nil {
		return nil, err
	}
	return describeMapChange(r.cells.RestoreCell(request.Context(), request.PathValue("cell"), body.PeerURL))
}

func (r *cellRouter) newCellRemovalHandler(isForced bool) handler {
	return func(request *http.Request) (any, error) {
		return describeMapChange(r.cells.RemoveCell(request.Context(), request.PathValue("cell"), isForced))
	}
}

func describeMapChange(cells []Cell, err error) (any, error) {
	if errors.Is(err, cell.ErrRefused) || errors.Is(err, cell.ErrMismatch) {
		return nil, protocol.Errorf(CodeCellConflict, "%v", err)
	}
	return Page[Cell]{Items: cells}, err
}
