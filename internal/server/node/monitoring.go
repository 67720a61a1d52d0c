package node

import (
	"net/http"
	"net/http/pprof"

	"github.com/wovenleaf/rsfu/internal/platform/version"
	"github.com/wovenleaf/rsfu/internal/server/bearer"
	"github.com/wovenleaf/rsfu/internal/server/metrics"
)

// MetricsPurpose derives the bearer token of /metrics and /debug/pprof/ from the cluster's key.
const MetricsPurpose = "metrics"

// newMonitoringHandler serves metrics and profiles. Off loopback, it requires a bearer token.
func (n *node) newMonitoringHandler() (http.Handler, error) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", n.metrics.NewHandler())
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if n.config.AdminListenAddress.Addr().IsLoopback() {
		return mux, nil
	}
	tokens, err := n.config.Key.DeriveSecrets(MetricsPurpose)
	return bearer.RequireToken(tokens, mux), err
}

func (n *node) takeSnapshot() metrics.Snapshot {
	tcp, webSocket := n.signaling.AdmissionStats()
	return metrics.Snapshot{
		Mirror:  n.engine.GetMirrorCounts(),
		Version: version.Get(), Host: n.config.Host, Zone: n.config.Zone, Region: n.config.Region, RemoteRegions: n.regions.getRegions(),
		Cell: n.cells.GetState(), UnreachableCellCount: n.cells.CountUnreachableCells(),
		Status: *n.agentStatus.Load(), DroppedLogLineCount: n.config.GetDroppedLogLineCount(),
		Signaling: n.signaling.Stats(), TCPAdmission: tcp, WebSocketAdmission: webSocket, Media: n.engine.Stats(), Peer: n.peers.Stats(),
		FailedReloadCount: n.credentials.files.FailedCount(), CertificateExpiries: n.credentials.getCertificateExpiries(),
	}
}
