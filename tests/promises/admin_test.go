package promises_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

// adminTimeout is shorter than a node's own retries, so that attempts with one key overlap.
const adminTimeout = 6 * time.Second

// adminRequest has a path below that of a room or a node.
type adminRequest struct {
	method, path, body, key string
	// precondition, if set, is sent and then replaced with that of the reply.
	precondition *string
}

// restoredGrants do not list the room's attributes, which the tokens' grants do.
const restoredGrants = `{"publish": ["audio", "video", "screen", "screen_audio"], "subscribe": true, "send": ["*"], "attributes": {"own": ["hand", "name"]}}`

// commandRequests have a format verb for the identity, if they concern one.
var commandRequests = map[history.CommandKind]adminRequest{
	history.Mute:          {method: http.MethodPost, path: "/participants/%s/mute", body: `{"kinds": ["audio"]}`},
	history.WithdrawGrant: {method: http.MethodPut, path: "/participants/%s/grants", body: `{"publish": ["video", "screen"], "subscribe": true}`},
	history.RestoreGrant:  {method: http.MethodPut, path: "/participants/%s/grants", body: restoredGrants},
	history.Remove:        {method: http.MethodDelete, path: "/participants/%s"},
	history.Ban:           {method: http.MethodPut, path: "/bans/%s"},
	history.AssignGroups:  {method: http.MethodPut, path: "/groups"},
	history.Unban:         {method: http.MethodDelete, path: "/bans/%s"},
}

// callAdminAPI decodes the reply's body into reply. It returns the status 0 if no complete reply arrives.
func (r *room) callAdminAPI(ctx context.Context, node *localcluster.Node, call adminRequest, reply any) (status int) {
	return r.run.callAdminResource(ctx, node, "/v1/rooms/"+r.name, call, reply)
}

// callAdminResource is callAdminAPI for a path below resourcePath.
func (r *run) callAdminResource(ctx context.Context, node *localcluster.Node, resourcePath string, call adminRequest, reply any) (status int) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, call.method, node.AdminURL+resourcePath+call.path, strings.NewReader(call.body))
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+r.adminToken)
	if call.key != "" {
		request.Header.Set("Idempotency-Key", call.key)
	}
	if call.precondition != nil {
		request.Header.Set("Rsfu-Precondition", *call.precondition)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if next := response.Header.Get("Rsfu-Precondition"); next != "" {
		*call.precondition = next
	}
	if json.NewDecoder(response.Body).Decode(reply) != nil {
		return 0
	}
	return response.StatusCode
}

// sendCommand tries random nodes until the reply is final.
func (r *room) sendCommand(ctx context.Context, random generator, kind history.CommandKind, identity string) history.Command {
	return r.repeatCommand(ctx, random, history.Command{Kind: kind, Identity: identity})
}

// repeatCommand is sendCommand for a command that has no result yet. An empty Key selects a new one.
func (r *room) repeatCommand(ctx context.Context, random generator, command history.Command) history.Command {
	if command.Key == "" {
		command.Key = fmt.Sprintf("key-%d", len(r.commands))
	}
	call := buildAdminRequest(command)
	for command.Start = r.run.readClock(); ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		var reply struct {
			Sequence     uint64
			SessionCount int `json:"session_count"`
		}
		status := r.callAdminAPI(ctx, r.run.drawAdminNode(random), call, &reply)
		if status == http.StatusOK || status >= http.StatusBadRequest && status <= http.StatusInternalServerError {
			command.Status, command.Sequence, command.SessionCount = status, reply.Sequence, reply.SessionCount
			break
		}
	}
	r.run.recorder.RecordCommand(r.name, command)
	r.permissions.addCommand(command, r.run.readClock())
	r.commands = append(r.commands, command)
	return command
}

// drawAdminNode prefers a node without a fault, so that most commands are confirmed during the fault.
func (r *run) drawAdminNode(random generator) *localcluster.Node {
	index, alternative := random.IntN(*nodeCount), random.IntN(*nodeCount)
	if !r.nodeLocks[index].TryRLock() {
		return r.cluster.Nodes[alternative]
	}
	r.nodeLocks[index].RUnlock()
	return r.cluster.Nodes[index]
}

// readState records the room as node reports it. A room that is not found counts as empty.
func (r *room) readState(ctx context.Context, node *localcluster.Node, isFinal bool) (succeeded bool) {
	read := history.Read{Start: r.run.readClock(), Node: node.Name, IsFinal: isFinal}
	var summary struct {
		Sequence uint64
		Cell     string
	}
	var participants struct{ Items []protocol.Participant }
	var restrictions struct {
		Items []struct {
			Identity string
			Banned   bool
		}
	}
	replies := map[string]any{"": &summary, "/restrictions?limit=1000": &restrictions}
	if isFinal {
		replies["/participants?limit=1000"] = &participants
	}
	for path, reply := range replies {
		status := r.callAdminAPI(ctx, node, adminRequest{method: http.MethodGet, path: path}, reply)
		if status == http.StatusInternalServerError {
			r.run.reportRecoveryError(fmt.Errorf("%s reports %s as unreadable", node.Name, r.name))
		}
		if status != http.StatusOK && status != http.StatusNotFound {
			return false
		}
	}
	if isFinal {
		r.cellName = cmp.Or(r.cellName, summary.Cell)
		assert.Equal(r.run.t, r.cellName, summary.Cell, "the cell of %s at %s", r.name, node.Name)
	}
	read.Sequence, read.Participants = summary.Sequence, participants.Items
	for _, restriction := range restrictions.Items {
		if restriction.Banned {
			read.Banned = append(read.Banned, restriction.Identity)
		}
	}
	r.run.recorder.RecordRead(r.name, read)
	return true
}

func (r *room) pollState(active context.Context) {
	random := newGenerator(r.name + "/reader")
	for sleepFor(active, random.drawDuration(0.2, 1.5)) {
		r.readState(active, drawElement(random, r.run.cluster.Nodes), false)
	}
}

// auditState reads the room through every node, takes each client's roster, and then lets an observer join.
func (r *room) auditState(calls context.Context) {
	for _, node := range r.run.cluster.Nodes {
		if !r.readState(r.run.t.Context(), node, true) {
			r.run.reportRecoveryError(fmt.Errorf("%s cannot read %s after the quiet period", node.Name, r.name))
		}
	}
	for _, p := range r.participants {
		p.recordFinalRoster()
	}
	if len(r.participants) > 0 {
		observer := newParticipant(r, len(r.participants))
		observer.isObserver, r.participants = true, append(r.participants, observer)
		observer.joinRoom(calls, true)
		observer.recordFinalRoster()
	}
	// The final reads stand for a read of the store.
	r.run.recorder.RecordAudit(r.name, history.Audit{Skipped: true})
}
