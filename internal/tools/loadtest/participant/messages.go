package participant

import (
	"context"
	"sync"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/chat"
)

func (p *Participant) getChatSettings() chat.Settings {
	return chat.Settings(p.Plan.Group.Messages)
}

// RunWorkload makes the plan's random changes and sends its messages until ctx ends.
func (p *Participant) RunWorkload(ctx context.Context) {
	var messages sync.WaitGroup
	defer messages.Wait()
	if settings := p.getChatSettings(); settings != (chat.Settings{}) {
		user := chat.User{
			Settings: settings, Random: p.newRandom("messages"), WatchCall: p.watchCall,
			RunWithSession: func(action func(*client.Session)) { p.runIfJoined(func() { action(p.session.Load()) }) },
		}
		messages.Go(func() { user.Run(ctx) })
	}
	p.makeRandomChanges(ctx)
}
