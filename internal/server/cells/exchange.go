package cells

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/server/admin"
)

const (
	// exchangeInterval separates the calls in which a node and one node of another cell send each other their status.
	exchangeInterval = 2 * time.Second
	// unreachableTimeout is how long a cell has not answered when it counts as unreachable.
	unreachableTimeout = 5 * exchangeInterval
	// callTimeout covers a dial, a handshake and a write between distant regions. listTimeout covers a scan of all logs.
	callTimeout = 2 * time.Second
	listTimeout = 2 * time.Minute
	// maxMessageBytes holds the largest admin request.
	maxMessageBytes = 1 << 20
)

// status describes a cell, from the memory of one of its nodes.
type status struct {
	Name        string   `json:"name"`
	StoreID     string   `json:"store_id"`
	Map         cell.Map `json:"map"`
	IsSettled   bool     `json:"settled"`
	IsFinalized bool     `json:"finalized"`
	// Nodes is omitted if the receiver has the list with NodesDigest.
	Nodes       []node `json:"nodes,omitempty"`
	NodesDigest string `json:"nodes_digest,omitempty"`
}

// omitKnownNodes returns s for a receiver that has the list with knownDigest.
func (s status) omitKnownNodes(knownDigest string) status {
	if knownDigest == s.NodesDigest {
		s.Nodes = nil
	}
	return s
}

// message is a call between cells, which is refused unless the receiver has Name and any StoreID. One without a Request, an Admin or a FindOwner gets a status.
type message struct {
	Name    string                  `json:"name"`
	StoreID string                  `json:"store_id,omitempty"`
	Status  *status                 `json:"status,omitempty"`
	Request *cell.Request           `json:"request,omitempty"`
	Admin   *admin.ForwardedRequest `json:"admin,omitempty"`
	// KnownDigest is that of the receiver's nodes as the sender knows them, here and in an answer.
	KnownDigest string `json:"known_digest,omitempty"`
	// FindOwner names a room.
	FindOwner string `json:"find_owner,omitempty"`
}

type answer struct {
	Error       string                  `json:"error,omitempty"`
	IsMismatch  bool                    `json:"mismatch,omitempty"`
	Status      status                  `json:"status,omitzero"`
	Reply       cell.Reply              `json:"reply,omitzero"`
	Admin       admin.ForwardedResponse `json:"admin,omitzero"`
	KnownDigest string                  `json:"known_digest,omitempty"`
	// Owner is an incarnation, or empty for a room without an owner.
	Owner string `json:"owner,omitempty"`
}

// mismatchError is a cell.ErrMismatch from another cell.
type mismatchError string

func (e mismatchError) Error() string { return string(e) }
func (mismatchError) Unwrap() error   { return cell.ErrMismatch }

// contact is what a node knows about another cell.
type contact struct {
	status status
	// peerURL is the node that gets the calls until one fails. failedURL is the last such node.
	peerURL, failedURL string
	heardAt            time.Time
	// confirmedDigest is the KnownDigest of its last answer.
	confirmedDigest string
	// err is that of the last exchange.
	err error
}

// getContact needs the mutex.
func (s *Service) getContact(storeID string) *contact {
	if s.contacts[storeID] == nil {
		s.contacts[storeID] = &contact{heardAt: time.Now()}
	}
	return s.contacts[storeID]
}

func (s *Service) copyContact(storeID string) contact {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.getContact(storeID)
}

func (s *Service) getStatus() status {
	state, nodes := s.GetState(), s.listNodes()
	return status{
		Name: s.config.Name, StoreID: s.config.Store.ID(), Map: state.GetMap(), IsSettled: state.IsSettled(),
		IsFinalized: s.config.Store.IsFinalized(), Nodes: nodes, NodesDigest: digestNodes(nodes),
	}
}

func digestNodes(nodes []node) string {
	digest := sha256.New()
	_ = json.NewEncoder(digest).Encode(nodes) // they have only strings and flags
	return fmt.Sprintf("%.12x", digest.Sum(nil))
}

// recordStatus fails if the map of other conflicts with this cell's.
func (s *Service) recordStatus(other status) error {
	if own := s.GetState().GetMap(); !own.Extends(other.Map) && !other.Map.Extends(own) {
		return fmt.Errorf("%w: cell %q has the map %q, and cell %q has %q", cell.ErrMismatch, s.config.Name, own.Changes, other.Name, other.Map.Changes)
	}
	s.requestSettlement(other.Map)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.getContact(other.StoreID)
	if other.Nodes == nil {
		other.Nodes, other.NodesDigest = known.status.Nodes, known.status.NodesDigest
	}
	known.status, known.heardAt = other, time.Now()
	return nil
}

func (s *Service) runExchanges(ctx context.Context) {
	for ctx.Err() == nil {
		s.exchangeWithAll(ctx)
		delay := exchangeInterval
		if slices.ContainsFunc(s.GetState().ListOtherCells(), func(other cell.Cell) bool { return len(s.copyContact(other.StoreID).status.Nodes) == 0 }) {
			delay /= 4
		}
		select {
		case <-ctx.Done():
		case <-s.exchangeWakeup:
		case <-time.After(delay):
		}
	}
}

func (s *Service) exchangeWithAll(ctx context.Context) {
	var exchanges sync.WaitGroup
	for _, other := range s.GetState().ListOtherCells() {
		exchanges.Go(func() { s.exchangeStatus(ctx, other) })
	}
	exchanges.Wait()
}

func (s *Service) exchangeStatus(ctx context.Context, target cell.Cell) {
	previous := s.copyContact(target.StoreID)
	sent := message{Status: new(s.getStatus().omitKnownNodes(previous.confirmedDigest)), KnownDigest: previous.status.NodesDigest}
	answered, err := s.sendToCell(ctx, callTimeout, target, sent)
	if err == nil {
		err = s.recordStatus(answered.Status)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.getContact(target.StoreID)
	if err != nil && known.err == nil && ctx.Err() == nil {
		s.config.Logger.Warn("call of another cell failed", "cell", target.Name, "error", err)
	}
	known.err, known.confirmedDigest = err, answered.KnownDigest
	// The first contact is any node in the map, and one after a failure any at all.
	isNear := func(n node) bool { return n.Region == s.config.Region && !n.IsSwept && n.PeerURL != known.failedURL }
	if err == nil && slices.ContainsFunc(known.status.Nodes, isNear) &&
		!slices.ContainsFunc(known.status.Nodes, func(n node) bool { return n.PeerURL == known.peerURL && isNear(n) }) {
		known.peerURL = ""
	}
}

// selectPeerURL prefers this node's region, because joins wait for some calls. It returns "" if no node of target is known.
func (s *Service) selectPeerURL(target cell.Cell) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.getContact(target.StoreID)
	if known.peerURL == "" {
		urls := listPeerURLs(slices.DeleteFunc(slices.Clone(known.status.Nodes), func(n node) bool { return n.Region != s.config.Region }))
		if len(urls) == 0 || known.err != nil {
			urls = append(listPeerURLs(known.status.Nodes), target.PeerURLs...)
		}
		known.peerURL = known.failedURL
		if urls = slices.DeleteFunc(urls, func(url string) bool { return url == known.failedURL }); len(urls) > 0 {
			known.peerURL = urls[rand.IntN(len(urls))]
		}
	}
	return known.peerURL
}

func listPeerURLs(nodes []node) (urls []string) {
	for _, n := range nodes {
		if !n.IsSwept {
			urls = append(urls, n.PeerURL)
		}
	}
	return urls
}

// sendToCell makes one attempt. After a failure, the next one goes to another node.
func (s *Service) sendToCell(ctx context.Context, timeout time.Duration, target cell.Cell, sent message) (answer, error) {
	sent.Name, sent.StoreID = target.Name, target.StoreID
	peerURL := s.selectPeerURL(target)
	answered, err := s.sendToNode(ctx, timeout, peerURL, sent)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if known := s.getContact(target.StoreID); known.peerURL == peerURL {
			known.peerURL, known.failedURL = "", peerURL
		}
	}
	return answered, err
}

func (s *Service) sendToNode(ctx context.Context, timeout time.Duration, peerURL string, sent message) (answered answer, _ error) {
	switch err := s.config.CallPeer(ctx, timeout, peerURL, sent, &answered); {
	case err != nil:
		return answer{}, err
	case answered.IsMismatch:
		return answer{}, mismatchError(peerURL + ": " + answered.Error)
	case answered.Error != "":
		return answer{}, errors.New(peerURL + ": " + answered.Error)
	}
	return answered, nil
}

func (s *Service) callCell(ctx context.Context, target cell.Cell, request cell.Request) (cell.Reply, error) {
	timeout := callTimeout
	if request.ListsRooms {
		timeout = listTimeout
	}
	answered, err := s.sendToCell(ctx, timeout, target, message{Request: &request})
	return answered.Reply, err
}

// ServeHTTP answers a call from another cell. The caller of ServeHTTP has authenticated it.
func (s *Service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var received message
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxMessageBytes)).Decode(&received); err != nil {
		http.Error(response, "decode request: "+err.Error(), http.StatusBadRequest)
		return
	}
	answered, err := s.answerMessage(request.Context(), received)
	if err != nil {
		answered = answer{Error: err.Error(), IsMismatch: errors.Is(err, cell.ErrMismatch)}
	}
	_ = json.NewEncoder(response).Encode(answered)
}

func (s *Service) answerMessage(ctx context.Context, received message) (answered answer, err error) {
	switch storeID := s.config.Store.ID(); {
	case s.config.Name == "" || received.Name != s.config.Name:
		err = fmt.Errorf("%w: setting cell of node %q is %q, expected %q", cell.ErrMismatch, s.config.Self.Name, s.config.Name, received.Name)
	case cmp.Or(received.StoreID, storeID) != storeID:
		s.mutex.Lock()
		s.mismatchTime = time.Now()
		s.mutex.Unlock()
		err = fmt.Errorf("%w: cell %q has the store %q, but the map has %q", cell.ErrMismatch, s.config.Name, storeID, received.StoreID)
	case received.Admin != nil:
		answered.Admin, err = received.Admin.Execute(ctx, s.adminHandler)
	case received.FindOwner != "":
		answered.Owner = s.owners.findOwner(received.FindOwner)
	case received.Request != nil:
		if answered.Reply, err = s.coordinator.Answer(ctx, *received.Request); err == nil {
			s.requestSettlement(answered.Reply.Map)
		}
	case received.Status != nil:
		err = s.recordStatus(*received.Status)
		answered.KnownDigest = s.copyContact(received.Status.StoreID).status.NodesDigest
		fallthrough
	default:
		answered.Status = s.getStatus().omitKnownNodes(received.KnownDigest)
	}
	return answered, err
}

// CountUnreachableCells returns the number of other cells that have not answered for unreachableTimeout, or whose map conflicts.
func (s *Service) CountUnreachableCells() (count int) {
	for _, other := range s.GetState().ListOtherCells() {
		if time.Since(s.copyContact(other.StoreID).heardAt) > unreachableTimeout {
			count++
		}
	}
	return count
}
