package admin

import (
	"net/http"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// RemovedNode is the result of a node's removal.
type RemovedNode struct {
	Name string `json:"name"`
}

// removeNode deletes the swept records of a name. The operator thereby states that those processes have ended.
func (s *Server) removeNode(request *http.Request) (any, error) {
	ctx, name, wasFound := request.Context(), request.PathValue("node"), false
	return retryUntilFinal(ctx, func() (RemovedNode, error) {
		records, err := s.readRecords(ctx)
		for _, record := range records.Nodes {
			if record.Name == name && record.Swept && err == nil {
				if precondition := getPrecondition(ctx); precondition != 0 && (precondition < record.SweepRevision || precondition > records.Revision) {
					return RemovedNode{}, errOutdatedPrecondition
				}
				wasFound, err = true, s.store.RemoveNode(ctx, store.Lapse{Incarnation: record.Incarnation, Revision: record.SweepRevision})
			}
		}
		if err == nil && !wasFound {
			err = protocol.Errorf(CodeNotFound, "no node %q is lost: it is listed, or is known to have stopped", name)
		}
		return RemovedNode{Name: name}, err
	})
}
