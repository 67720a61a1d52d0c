package member

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Paths of the API that members serve on their peer port, beside etcd's.
const (
	statusPath        = "/rsfu/status"
	verifyPath        = "/rsfu/verify"
	joinPath          = "/rsfu/join"
	barrierPath       = "/rsfu/barrier"
	lastEntryPath     = "/rsfu/last-entry"
	progressPath      = "/rsfu/database-progress"
	reportPath        = "/rsfu/database-report"
	snapshotCheckPath = "/rsfu/snapshot-check"
	reelectionPath    = "/rsfu/reelection"
	fencePath         = "/rsfu/fence"
	forceStartPath    = "/rsfu/force-start"
)

const (
	statusTimeout = time.Second
	// leaderTimeout bounds a request that the leader answers after up to three Raft commits.
	leaderTimeout = 5 * time.Second
	maxBodySize   = 64 << 10
)

// Phase is how far a member has come in joining the cluster.
type Phase string

// The phases of a member. etcd runs only in the last two.
const (
	// PhaseEmpty has no Raft state.
	PhaseEmpty Phase = "empty"
	// PhaseWaiting has Raft state on disk that it may not use yet.
	PhaseWaiting Phase = "waiting"
	PhaseLearner Phase = "learner"
	PhaseVoter   Phase = "voter"
)

// Status is what a member reports about itself.
type Status struct {
	Name  string `json:"name"`
	Phase Phase  `json:"phase"`
	// Ready tells that the member is a voter that can serve reads and writes now. Otherwise Reason says why not.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"`
	// WaitsForAbsentMembers tells that only the answer of an absent member, or ForceStart, lets this one vote.
	WaitsForAbsentMembers bool `json:"waits_for_absent_members,omitempty"`
	// ForceRequested is true from ForceStart until the member has excluded the absent ones, and Forced from then until the store has a leader.
	ForceRequested bool `json:"force_requested,omitempty"`
	Forced         bool `json:"forced,omitempty"`
	// WithholdsSnapshot tells that the member's last snapshot was not to be installed, and that nothing has committed since.
	WithholdsSnapshot bool `json:"withholds_snapshot,omitempty"`
	// Exclusions are those that the member has saved.
	Exclusions Exclusions `json:"exclusions,omitempty"`
	// ClusterID is etcd's. It is 0 for an empty disk.
	ClusterID uint64 `json:"cluster_id,string"`
	// MemberID, LeaderID and Term are Raft's. The ids are 0 while etcd is not running.
	MemberID uint64 `json:"member_id,string"`
	LeaderID uint64 `json:"leader_id,string"`
	Term     uint64 `json:"term"`
	// Members maps member names to peer addresses.
	Members map[string]string `json:"members"`

	// Nonce is random, and is replaced before each start of etcd but the first. A member that
	// finds its Nonce in another's InitialNonces therefore knows that it has never voted in that cluster.
	Nonce string `json:"nonce"`
	// InitialNonces maps member names to the nonces with which the cluster was created.
	InitialNonces map[string]string `json:"founders,omitempty"`

	// LastEntry is the end of the log before etcd started. addLastEntries updates it for a running member.
	LastEntry LogPosition `json:"last_entry"`

	// isForcedStartUnrecorded tells that Forced has ended, and that forcedTermKey is still to be written.
	isForcedStartUnrecorded bool
	// waitsForLog tells that Reason is errLogUnavailable.
	waitsForLog bool
	// isLastEntryUnknown tells that the update of LastEntry failed, so LastEntry is only a lower bound.
	isLastEntryUnknown bool
	// isLastEntryCurrent tells that it succeeded. savedTerm is then the term in the member's write-ahead log.
	isLastEntryCurrent bool
	savedTerm          uint64
	// polledAddress is the address at which the member answered pollPeers.
	polledAddress string
}

// getPeerAddress returns the address that the member advertises. A new learner does not list itself yet.
func (s Status) getPeerAddress() string {
	return cmp.Or(s.Members[s.Name], s.polledAddress)
}

// IsLeader reports whether the member believes that it leads.
func (s Status) IsLeader() bool {
	return s.LeaderID != 0 && s.LeaderID == s.MemberID
}

// LogPosition identifies a Raft log entry.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// compare orders the last entries of two logs by Raft's "more up to date" relation.
func (p LogPosition) compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// FetchStatus is Security.FetchStatus for a member without TLS.
func FetchStatus(ctx context.Context, peerAddress string) (Status, error) {
	return Security{}.FetchStatus(ctx, peerAddress)
}

// FetchStatus asks the member at peerAddress for its status.
func (s Security) FetchStatus(ctx context.Context, peerAddress string) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return callPeer[Status](ctx, s, http.MethodGet, peerAddress, statusPath, nil)
}

// callLeader posts self to path on the leader's peer port.
func callLeader[T any](ctx context.Context, s Security, leaderAddress, path string, self startRequest) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	return postToPeer[T](ctx, s, leaderAddress, path, self)
}

func postToPeer[T any](ctx context.Context, s Security, peerAddress, path string, request any) (T, error) {
	body, err := json.Marshal(request)
	if err != nil {
		var none T
		return none, err
	}
	return callPeer[T](ctx, s, http.MethodPost, peerAddress, path, body)
}

func callPeer[T any](ctx context.Context, s Security, method, peerAddress, path string, body []byte) (result T, err error) {
	request, err := http.NewRequestWithContext(ctx, method, s.toURL(peerAddress).String()+path, bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	// This client ignores proxy settings and leaves no idle connection.
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: s.client}}
	response, err := client.Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxBodySize))
	if err != nil {
		return result, err
	}
	if response.StatusCode != http.StatusOK {
		return result, fmt.Errorf("%s returned %s: %s", request.URL, response.Status, bytes.TrimSpace(content))
	}
	err = json.Unmarshal(content, &result)
	return result, err
}
