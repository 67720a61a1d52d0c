// Package peer is the HTTP API between nodes: feeds, probes, handover requests, owner records, admin commands, the streams of relayed
// clients and a status document.
// Every request carries a bearer token that is derived from the cluster's key, and the id of the sender's store.
package peer

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/server/bearer"
)

const (
	probePath    = "/v1/probe"
	handoverPath = "/v1/handover"
	waitingPath  = "/v1/waiting"
	statusPath   = "/status"
	cellPath     = "/v1/cell"
	// tokenPurpose derives the bearer token from the cluster's key.
	tokenPurpose = "peer"
	// incarnationHeader names the incarnation that wrote a response.
	incarnationHeader = "Rsfu-Incarnation"
	// storeHeader has the id of the store that the sender of a request uses.
	storeHeader = "Rsfu-Store"
	// maxRequestBytes holds a probe with 30,000 waiting sessions.
	maxRequestBytes = 4 << 20
)

// Services are the parts of a node that serve its peers.
type Services struct {
	// ReceiveMirror may be nil.
	ReceiveMirror MirrorReceiver
	// Deliver passes a request to the agent. AnswerProbe does not wait for the agent, whose lateness must not look like a crash.
	// Neither may block.
	Deliver     func(cluster.Input)
	AnswerProbe func(cluster.Probe) reachability.Reply
	// GetStatus returns the status document.
	GetStatus func() any
	Execute   CommandExecutor
	// ServeTunnel and ServeMediaStream return when they have finished with their stream.
	ServeTunnel      func(stream net.Conn)
	ServeMediaStream func(stream net.Conn, relayURL string, client netip.AddrPort)
	// ServeCell gets the calls of other cells, which have other stores.
	ServeCell http.HandlerFunc
}

// NewHandler returns the peer API of incarnation, which uses the store storeID.
func NewHandler(key auth.Key, incarnation, storeID string, services Services) (http.Handler, error) {
	tokens, err := key.DeriveSecrets(tokenPurpose)
	if err != nil {
		return nil, err
	}
	messages, deliver := http.NewServeMux(), services.Deliver
	messages.HandleFunc(probePath, func(response http.ResponseWriter, request *http.Request) {
		if probe, valid := decodeRequest[cluster.Probe](response, request); valid {
			deliver(probe)
			writeJSON(response, services.AnswerProbe(probe))
		}
	})
	messages.HandleFunc(tunnelPath, func(response http.ResponseWriter, request *http.Request) {
		serveStream(response, request, services.ServeTunnel)
	})
	messages.Handle(mediaPath, newMediaHandler(services.ServeMediaStream))
	messages.Handle(handoverPath, newInputHandler[cluster.Handover](deliver))
	messages.Handle(waitingPath, newInputHandler[cluster.WaitingReport](deliver))
	messages.Handle(exchangePath, newCallHandler(deliver, addExchangeTag))
	messages.Handle(feedPath, newCallHandler(deliver, addFeedTag))
	messages.Handle(commandPath, services.Execute)
	messages.Handle(mirrorPath, services.ReceiveMirror)
	mux := http.NewServeMux()
	mux.Handle("POST /", requireStore(storeID, messages))
	if services.ServeCell != nil {
		mux.Handle("POST "+cellPath, services.ServeCell)
	}
	mux.HandleFunc("GET "+statusPath, func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, services.GetStatus())
	})
	return bearer.RequireToken(tokens, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(incarnationHeader, incarnation)
		mux.ServeHTTP(response, request)
	})), nil
}

// requireStore refuses the nodes of another store, whose epochs and revisions are not comparable. They call
// this address if it belonged to one of their peers, as after the store was lost and recreated.
func requireStore(storeID string, next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if senderStoreID := request.Header.Get(storeHeader); trimKeyHash(senderStoreID) != trimKeyHash(storeID) {
			http.Error(response, fmt.Sprintf("sender's store id %q differs from this node's, %q", senderStoreID, storeID), http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(response, request)
	}
}

// trimKeyHash returns the part of a signaling.StoreID that does not change when the cluster's key is replaced.
func trimKeyHash(storeID string) string {
	return storeID[strings.IndexByte(storeID, '.')+1:]
}

func newInputHandler[T cluster.Input](deliver func(cluster.Input)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if input, valid := decodeRequest[T](response, request); valid {
			deliver(input)
			response.WriteHeader(http.StatusNoContent)
		}
	}
}

// decodeRequest answers a request that is not valid.
func decodeRequest[T any](response http.ResponseWriter, request *http.Request) (input T, valid bool) {
	err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestBytes)).Decode(&input)
	if err != nil {
		http.Error(response, "decode request: "+err.Error(), http.StatusBadRequest)
	}
	return input, err == nil
}

func writeJSON(response http.ResponseWriter, body any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(body)
}
