package admin

import (
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// CodeOldNodes refuses to finalize an upgrade while a node of the previous release may be running.
const CodeOldNodes protocol.ErrorCode = "old_nodes"

// finalizationDelay is three lease renewals, by which the other nodes learn of the finalization before its caller does.
const finalizationDelay = 300 * time.Millisecond

// Upgrade is the state of the upgrade from the previous release.
type Upgrade struct {
	Finalized bool     `json:"finalized"`
	OldNodes  []string `json:"old_nodes"`
}

func newUpgrade(upgrade store.Upgrade) Upgrade {
	return Upgrade{Finalized: upgrade.Finalized, OldNodes: append([]string{}, upgrade.OldNodes...)}
}

func (s *Server) getUpgrade(request *http.Request) (any, error) {
	upgrade, err := s.store.ReadUpgrade(request.Context())
	return newUpgrade(upgrade), err
}

func (s *Server) finalizeUpgrade(request *http.Request) (any, error) {
	upgrade, err := s.store.FinalizeUpgrade(request.Context())
	if err == nil && !upgrade.Finalized {
		return nil, protocol.Errorf(CodeOldNodes, "nodes %q run the previous release; upgrade or stop them first, and run `rsfu node remove` for one that has crashed", upgrade.OldNodes)
	}
	if err == nil {
		time.Sleep(finalizationDelay)
	}
	return newUpgrade(upgrade), err
}
