package promises_test

import (
	"context"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// runRecorders starts one hidden recorder after another, each of which fails, leaves or vanishes. The history does not
// have their sessions, so the checks judge them by what the others and the backend see.
func (r *room) runRecorders(active, calls context.Context) {
	random := newGenerator(r.name + "/recorders")
	for r.run.waitForFinalization(active) && sleepFor(active, random.drawDuration(0, 3)) {
		token, err := r.run.cluster.Key.Sign(auth.Claims{
			Room: r.name, Identity: drawElement(random, []string{"recorder-a", "recorder-b"}), Kind: protocol.ParticipantRecorder,
			Grants: auth.Grants{Subscribe: true}, ExpiresAt: time.Now().Add(time.Minute),
		})
		assert.NoError(r.run.t, err)
		session, err := client.Join(active, client.Config{URLs: r.run.cluster.URLs(), Token: token})
		if err != nil {
			continue // The previous one may still count as connected.
		}
		r.run.t.Cleanup(session.Close)
		if !sleepFor(active, random.drawDuration(1, 10)) {
			return
		}
		// The webhooks have the outcomes.
		switch random.IntN(3) {
		case 0:
			_ = session.FailRecording(calls, protocol.RecordingFailure{Cause: "disk_full"})
		case 1:
			_ = session.Leave(calls)
		default:
			session.Close()
		}
	}
}
