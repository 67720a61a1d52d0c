package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// payload holds the encoded records of a room of one size.
type payload struct {
	participantCount int
	// batches has a join, a publish, a mute and an unpublish of each participant.
	batches  [][]byte
	snapshot []byte
}

// buildPayloads returns the payloads of 100 rooms with 750 participants.
func buildPayloads() []*payload {
	var payloads []*payload
	for _, class := range []struct{ roomCount, participantCount int }{{45, 2}, {28, 5}, {20, 12}, {7, 40}} {
		payloads = append(payloads, slices.Repeat([]*payload{buildPayload(class.participantCount)}, class.roomCount)...)
	}
	return payloads
}

func buildPayload(participantCount int) *payload {
	p := &payload{participantCount: participantCount}
	var state room.State
	appendBatch := func(decide func(*room.BatchBuilder)) {
		builder := state.BeginBatch(1, time.Now())
		decide(builder)
		state, p.batches = builder.State, append(p.batches, builder.Batch.Encode())
	}
	for i := range participantCount {
		identity := fmt.Sprintf("participant-%012d", i)
		hash := room.HashSecret(identity)
		claims := auth.Claims{Identity: identity, Name: identity, Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(time.Hour)}
		audio := protocol.Track{ID: identity + "-audio", Kind: protocol.KindAudio}
		video := protocol.Track{ID: identity + "-video", Kind: protocol.KindVideo}
		screen := protocol.Track{ID: identity + "-screen", Kind: protocol.KindScreen}
		appendBatch(func(b *room.BatchBuilder) {
			b.Join(hash, claims, protocol.Join{AutoSubscribe: true, Tracks: []protocol.Track{audio, video}})
		})
		for _, request := range []protocol.Request{
			{ID: 1, Action: protocol.ActionPublish, Track: &screen},
			{ID: 2, Action: protocol.ActionMute, TrackID: audio.ID},
			{ID: 3, Action: protocol.ActionUnpublish, TrackID: screen.ID},
		} {
			appendBatch(func(b *room.BatchBuilder) { b.Request(hash, request) })
		}
	}
	p.snapshot = state.EncodeSnapshot()
	return p
}
