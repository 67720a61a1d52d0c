package promises_test

import (
	"context"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/chat"
)

var chatSettings = chat.Settings{DurablePerMinute: 30, LossyPerMinute: 60, AttributeChangesPerMinute: 20, PrivateShare: 0.3, DataBytes: 400}

// getChatSettings lets the participants change their own groups if the backend assigns groups too.
func getChatSettings() chat.Settings {
	settings := chatSettings
	if *hasGroups {
		settings.GroupChangesPerMinute = 2
	}
	for _, rate := range []*float64{&settings.DurablePerMinute, &settings.LossyPerMinute, &settings.AttributeChangesPerMinute, &settings.GroupChangesPerMinute} {
		*rate /= *changeDelayFactor
	}
	return settings
}

// sendMessages runs beside runWorkload, through whichever session the participant has, so messages and attribute
// changes meet its bans and reloads.
func (p *participant) sendMessages(active, calls context.Context) {
	if !p.room.run.waitForFinalization(active) {
		return
	}
	var lastCall *client.Call
	chat.User{
		Settings: getChatSettings(),
		Random:   newGenerator(p.room.name + "/" + p.identity + "/messages").Rand,
		RunWithSession: func(action func(*client.Session)) {
			if session := p.session.Load(); session != nil {
				action(session)
			}
		},
		WatchCall: func(call *client.Call) { lastCall = call },
	}.Run(active)
	if lastCall != nil {
		_, _ = lastCall.Wait(calls) // The history has the outcome.
	}
}
