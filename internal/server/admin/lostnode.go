package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// RemovedNode is the result of a node's removal.
type RemovedNode struct {
	Name string `json:"name"`
}

// removeNode deletes the swept records of a name. The operator thereby states that those processes have ended.
func (s *Server) removeNode(request *http.Request) (any, error) {
	ctx, name := request.Context(), request.PathValue("node")
	records, err := retryUntilFinal(ctx, func() (store.Update, error) { return s.readRecords(ctx) })
	if err != nil {
		return nil, err
	}
	lostRecords := slices.DeleteFunc(slices.Clone(records.Nodes), func(record store.NodeRecord) bool { return record.Name != name || !record.Swept })
	if len(lostRecords) == 0 {
		return nil, protocol.Errorf(CodeNotFound, "no node %q is lost: it is listed, is known to have stopped, or never ran with this store", name)
	}
	for _, record := range lostRecords {
		if precondition := getPrecondition(ctx); precondition != 0 && (precondition < record.SweepRevision || precondition > records.Revision) {
			return nil, errOutdatedPrecondition
		}
		// The process may have renewed its lease after the sweep, and then ended.
		lapse := store.Lapse{Incarnation: record.Incarnation, Revision: records.Revision + 1}
		if _, err := retryUntilFinal(ctx, func() (any, error) { return nil, s.removeIncarnation(ctx, lapse) }); err != nil {
			return nil, err
		}
	}
	return RemovedNode{Name: name}, nil
}

// removeIncarnation fails if lapse does not hold, which Store.RemoveNode does not report.
func (s *Server) removeIncarnation(ctx context.Context, lapse store.Lapse) error {
	if err := s.store.RemoveNode(ctx, lapse); err != nil {
		return err
	}
	records, err := s.readRecords(ctx)
	if slices.ContainsFunc(records.Nodes, func(record store.NodeRecord) bool { return record.Incarnation == lapse.Incarnation }) {
		return protocol.Errorf(CodeNotFound, "incarnation %q is not lost: it has renewed its lease", lapse.Incarnation)
	}
	return err
}
