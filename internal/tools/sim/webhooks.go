package sim

import (
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/outbox"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

var errReceiverFailed = errors.New("receiver failed")

// sendWebhook models a receiver that, until the faults end, is slow and sometimes fails before or after it
// has processed a webhook.
func (r *runningRoom) sendWebhook(delivery replica.Delivery) {
	sim, maxLatency := r.node.simulation, 200*time.Millisecond
	if sim.quiet {
		maxLatency = 20 * time.Millisecond
	}
	sim.schedule(sim.drawDuration(time.Millisecond, maxLatency), func() {
		result := replica.DeliveryResult{Epoch: delivery.Epoch}
		if !sim.quiet && sim.random.IntN(20) == 0 {
			result.Err = errReceiverFailed
		}
		if result.Err == nil || sim.random.IntN(2) == 0 {
			sim.oracle.recordWebhook(delivery)
		}
		r.node.execute(func() { r.deliver(result) })
	})
}

// archiveWebhooks stands for a backlog that delivers at once. The simulated receiver refuses none, so none is postponed.
func (r *runningRoom) archiveWebhooks(archive replica.Archive) {
	for _, webhook := range archive.Waiting {
		r.node.simulation.oracle.recordWebhook(replica.Delivery{RoomInstance: archive.RoomInstance, Attempt: outbox.Attempt{Webhook: webhook}})
	}
	r.node.execute(func() { r.deliver(replica.ArchiveResult{Epoch: archive.Epoch}) })
}

// recordWebhook checks that a webhook is the next one of its room instance, or an identical repetition.
func (o *oracle) recordWebhook(delivery replica.Delivery) {
	received := o.webhooks[delivery.RoomInstance]
	switch count := uint64(len(received)); {
	case delivery.Number == count+1:
		o.webhooks[delivery.RoomInstance] = append(received, delivery)
	case delivery.Number > count:
		failf("webhook %+v followed number %d", delivery, count)
	case !reflect.DeepEqual(delivery.Webhook, received[delivery.Number-1].Webhook):
		failf("webhook %+v was repeated as %+v", received[delivery.Number-1], delivery)
	default:
		o.simulation.counts["webhook repeated"]++
	}
}

// findMissingWebhook returns nil once the receiver has every webhook that the room has saved.
func (o *oracle) findMissingWebhook(roomName string) error {
	state := o.getRoom(roomName).state
	if count := len(o.webhooks[state.Instance]); uint64(count) != state.LastWebhook {
		return fmt.Errorf("receiver has %d of the %d webhooks of %s", count, state.LastWebhook, roomName)
	}
	return nil
}
