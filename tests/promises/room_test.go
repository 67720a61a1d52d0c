package promises_test

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// permanentlyBanned is banned in the ledger for the whole run.
	permanentlyBanned = "permanently-banned"
	// ledgerIdentityCount is small enough for a ban, its unban and a late retry to meet.
	ledgerIdentityCount = 60
	// maxRetryAge counts commands. A room remembers 1,000 keys.
	maxRetryAge = 100
)

// room drives the participants and the backend of one room.
type room struct {
	run  *run
	name string
	// participants begins with the tutor, who never leaves and is never moderated.
	participants []*participant
	// urgentTargets receives identities that the moderator silences at once.
	urgentTargets chan string
	// commands belongs to the moderator's goroutine.
	commands    []history.Command
	permissions *permissionLog
	// cellName is that of the final reads, or empty without cells.
	cellName string
}

func newRoom(run *run, name string, size int) *room {
	r := &room{run: run, urgentTargets: make(chan string, 1), name: name, permissions: newPermissionLog()}
	for index := range size {
		r.participants = append(r.participants, newParticipant(r, index))
	}
	return r
}

func (r *room) joinParticipants(calls context.Context) {
	const participantsPerJoin = 25
	var joins errgroup.Group
	joins.SetLimit(1 + len(r.participants)/participantsPerJoin)
	for _, p := range r.participants {
		joins.Go(func() error { p.joinRoom(calls, true); return nil })
	}
	_ = joins.Wait()
}

// startLate lets all first joins and a ban reach random nodes at once, and then runs the workload.
func (r *room) startLate(active, calls context.Context) {
	random := newGenerator(r.name + "/start")
	sleepFor(active, random.drawDuration(0, 0.8*duration.Seconds()))
	var requests sync.WaitGroup
	for _, p := range r.participants {
		requests.Go(func() { p.joinRoom(calls, true) })
	}
	r.sendCommand(calls, random, history.Ban, permanentlyBanned)
	requests.Wait()
	r.runWorkload(active, calls)
}

func (r *room) runWorkload(active, calls context.Context) {
	var actors sync.WaitGroup
	for _, p := range r.participants {
		actors.Go(func() { p.runWorkload(active, calls) })
		actors.Go(func() { p.sendMessages(active, calls) })
	}
	actors.Go(func() { r.pollState(active) })
	if *hasRecorders {
		actors.Go(func() { r.runRecorders(active, calls) })
	}
	r.moderateParticipants(active, calls)
	actors.Wait()
}

// moderateParticipants lifts each ban or withdrawn grant with its next routine command.
func (r *room) moderateParticipants(active, calls context.Context) {
	random := newGenerator(r.name + "/moderator")
	kinds := []history.CommandKind{history.Mute, history.Mute, history.Ban, history.Remove, history.WithdrawGrant}
	liftingKinds := map[history.CommandKind]history.CommandKind{history.Ban: history.Unban, history.WithdrawGrant: history.RestoreGrant}
	var unlifted []history.Command
	restrictIdentity := func(identity string) {
		isFinalized, usableKinds := r.run.isFinalized.Load(), kinds
		if !isFinalized {
			usableKinds = kinds[:len(kinds)-1] // The previous release refuses restoredGrants.
		}
		if *hasGroups && isFinalized && random.IntN(3) > 0 {
			r.assignGroups(calls, random)
		} else if command := r.sendCommand(calls, random, drawElement(random, usableKinds), identity); liftingKinds[command.Kind] != "" {
			unlifted = append(unlifted, command)
		}
	}
	for {
		select {
		case <-active.Done():
			return
		case identity := <-r.urgentTargets:
			restrictIdentity(identity)
		case <-time.After(random.drawDuration(2, 6)):
			switch {
			case len(unlifted) > 0:
				r.sendCommand(calls, random, liftingKinds[unlifted[0].Kind], unlifted[0].Identity)
				unlifted = unlifted[1:]
			case len(r.commands) > 0 && random.IntN(3) == 0:
				r.retryOldCommand(calls, random)
			default:
				restrictIdentity(drawElement(random, r.participants[1:]).identity)
			}
		}
	}
}

// requestModeration does nothing if another request is waiting.
func (r *room) requestModeration(target *participant) {
	select {
	case r.urgentTargets <- target.identity:
	default:
	}
}

// changeBans writes continuously, so that every store fault has confirmed changes to lose.
func (r *room) changeBans(active, calls context.Context) {
	random := newGenerator(r.name + "/moderator")
	r.sendCommand(calls, random, history.Ban, permanentlyBanned)
	for sleepFor(active, random.drawDuration(0.05, 0.2)) {
		kind := drawElement(random, []history.CommandKind{history.Ban, history.Unban})
		r.sendCommand(calls, random, kind, fmt.Sprintf("visitor-%d", random.IntN(ledgerIdentityCount)))
		if random.IntN(4) == 0 {
			r.retryOldCommand(calls, random)
		}
	}
}

func (r *room) retryOldCommand(calls context.Context, random generator) {
	old := drawElement(random, r.commands[max(0, len(r.commands)-maxRetryAge):])
	r.repeatCommand(calls, random, history.Command{Kind: old.Kind, Identity: old.Identity, Key: old.Key, Groups: old.Groups})
}

// waitForWebhooks publishes a last track and waits for its webhook. The checker reports what is missing.
func (r *room) waitForWebhooks(calls context.Context) {
	tutor := r.participants[0].session.Load()
	if tutor == nil {
		return
	}
	marker := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio, Muted: true})
	if _, err := tutor.Publish(marker).Wait(calls); err == nil {
		waitUntil(recoveryTimeout, func() bool { return r.run.receiver.hasAcceptedTrack(marker.ID()) })
	}
}
