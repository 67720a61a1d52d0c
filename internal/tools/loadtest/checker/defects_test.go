package checker

import (
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// defectHistories are what clients would record of a system with the named defect.
var defectHistories = map[string]invalidHistory{
	"no fence": {checks: []int{13, 14}, detail: "the epoch falls from 2 to 1", build: func(b *builder) {
		staleNode := b.node
		b.bob.isConnected = false
		b.changeOwner()
		b.alice.resume()
		b.alice.makeChange(protocol.ActionMute, "camera")
		b.alice.isConnected, b.node, b.epoch = false, staleNode, 1
		b.bob.saveChange(protocol.ActionMute, "voice")
		b.changeOwner()
		b.resumeAll()
	}},
	"acknowledge before commit": {checks: []int{9, 11}, detail: "request 1 was acknowledged at sequence 3", build: func(b *builder) {
		b.bob.makeChange(protocol.ActionUnmute, "voice")
		b.killOwner()
		b.dropLastEvent()
		b.resumeAll()
		b.alice.appliedSequence, b.bob.appliedSequence = 3, 3
		b.bob.setPresence(protocol.PresenceConnected)
		b.bob.receive(protocol.ServerMessage{Events: b.events[2:]})
	}},
	"the store loses its tail": {checks: []int{9, 10, 11, 12, 13, 19}, detail: "event 4 is lost", build: func(b *builder) {
		b.bob.makeChange(protocol.ActionUnmute, "voice")
		b.bob.makeChange(protocol.ActionUnmute, "voice")
		b.killOwner()
		b.dropLastEvent()
		b.dropLastEvent()
		b.resumeAll()
	}},
	"no request deduplication": {checks: []int{7, 9}, detail: "request 1 took effect at sequences 3 and 4", build: func(b *builder) {
		request := b.bob.sendRequest(protocol.ActionMute, "voice")
		b.bob.closeConnection()
		b.bob.commitRequest(request)
		b.bob.resume()
		b.bob.completeRequest(b.bob.commitRequest(request))
	}},
	"skip a rollback": {checks: []int{15, 17, 19}, detail: "the collision of offer 2 was unsettled", build: func(b *builder) {
		b.crossOffers()
		b.alice.receiveCollided()
		b.alice.updateSections(clientSide)
	}},
	"answer without a rollback": {checks: []int{16}, detail: "illegal in state have-local-offer", build: func(b *builder) {
		b.crossOffers()
		b.alice.receiveCollided()
		b.alice.sendAnswer()
		b.alice.receiveAnswer()
	}},
	"drop the intent after a rollback": {checks: []int{17, 19}, detail: "track music of the discarded offer 2", build: func(b *builder) {
		b.crossOffers()
		b.alice.receiveCollided()
		b.alice.recordTransition("have-local-offer", "rollback", "stable")
		b.alice.sendAnswerWithoutOffer()
		b.alice.updateSections(clientSide)
	}},
	"replay with a gap": {checks: []int{6}, detail: "received sequence 4 directly after 2", build: func(b *builder) {
		b.bob.stayOffline(time.Second)
		b.bob.sendResume()
		b.bob.attach(nil)
		b.bob.appliedSequence++
		b.bob.setPresence(protocol.PresenceConnected)
	}},
	"expire within the resume window": {checks: []int{1, 4}, detail: "ended a session that was absent for only 25s", build: func(b *builder) {
		b.bob.expire(20*time.Second, 25*time.Second)
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
	"keep the expiry timer across a resume": {checks: []int{1, 4}, detail: "absent for only 20s", build: func(b *builder) {
		b.bob.stayOffline(20 * time.Second)
		b.bob.resume()
		b.bob.expire(13*time.Second, 20*time.Second)
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
}

func TestDefectsAreDetected(t *testing.T) {
	for name, h := range defectHistories {
		t.Run(name, h.runTest)
	}
}
