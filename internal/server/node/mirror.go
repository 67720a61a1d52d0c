package node

import (
	"cmp"
	"sync"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/store"
)

// Moving holds the settings of the moving transport. Its tags define their flags.
type Moving struct {
	// MovingTransport lets a standby continue its owner's transports, so that a takeover costs no keyframe and loses no
	// media. It is off because each lost standby costs a claim, and a lost zone was worse (journal/decisions/moving-transport.md).
	// Turn it on, on all nodes, where they have much spare capacity and keyframes are expensive.
	MovingTransport bool `help:"Experimental: let a room's standby continue the clients' transports at a takeover, without a keyframe. The standby gets their SRTP keys."`
}

// mirrorTarget is the standby to which a roomDriver's media is mirrored.
type mirrorTarget struct {
	mutex sync.Mutex
	// node is zero while there is none. epoch and number name the newest standby that has been fed.
	node   store.Node
	epoch  int64
	number uint64
}

// sendFeed also directs the mirror of each fed room to its standby, if that accepts one.
func (n *node) sendFeed(send cluster.SendFeed) cluster.FeedResult {
	result := n.peers.SendFeed(n.ctx, send)
	// The agent may repeat a feed that timed out. A new start of each mirror would add to the load that has delayed it.
	if !n.config.MovingTransport || result.Outcome == cluster.ProbeSilent {
		return result
	}
	isAccepted := result.Reply.AcceptsMirrors && len(result.Reply.Rooms) == len(send.Feed.Rooms) && peer.CanSendKeys(send.Target)
	for i, fed := range send.Feed.Rooms {
		if driver := n.findRoomDriver(fed.Room); driver != nil && !fed.IsCandidate {
			driver.directMirror(send.Target, fed, isAccepted && fed.Number != 0 && result.Reply.Rooms[i].HasReplica)
		}
	}
	return result
}

func (d *roomDriver) directMirror(target store.Node, fed cluster.FeedRoom, isFollowing bool) {
	current, epoch := &d.mirrorTarget, fed.Follow.Position.Epoch
	current.mutex.Lock()
	defer current.mutex.Unlock()
	switch order := cmp.Or(cmp.Compare(epoch, current.epoch), cmp.Compare(fed.Number, current.number)); {
	case !isFollowing && current.node == target:
		current.node = store.Node{}
		d.media.SetMirror(nil)
	case isFollowing && (order > 0 || order == 0 && current.node != target):
		current.node, current.epoch, current.number = target, epoch, fed.Number
		d.media.SetMirror(&forward.MirrorConfig{
			Epoch: epoch,
			Send:  func(call forward.MirrorCall) { d.node.mirrors.QueueCall(target, d.id.Room, call) },
		})
	}
}

// getMirrorReceiver returns nil unless this node advertises that it accepts mirrors.
func (n *node) getMirrorReceiver() peer.MirrorReceiver {
	if !n.config.MovingTransport {
		return nil
	}
	return func(roomName string, message []byte) []byte {
		driver := n.findRoomDriver(roomName)
		if driver == nil {
			return n.engine.ReceiveMirror(message)
		}
		reply, err := driver.media.ReceiveMirror(message)
		if err != nil {
			n.logger.Debug("mirror message refused", "room", roomName, "error", err)
		}
		return reply
	}
}
