package forward

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
)

// MirrorInterval is the time between two routine messages of a room. All rooms build theirs in their first batch after a
// multiple of it on the wall clock, so that one call can carry them while they are recent.
const MirrorInterval = 100 * time.Millisecond

// MirrorConfig describes the standby to which a room's moving transports are mirrored.
type MirrorConfig struct {
	Epoch int64
	// Send must not block, and must lead to one call of MirrorCall.Finish. It is also used after the next SetMirror, to ask
	// for the release of the standby's grants.
	Send func(MirrorCall)
}

// MirrorCall is one message for the standby's Room.ReceiveMirror.
type MirrorCall struct {
	// Message may have keys, and must never be logged or stored.
	Message []byte
	// IsUrgent tells that a takeover or a downlink would suffer from a delay.
	IsUrgent bool
	// Finish takes the reply, or nil if the call has failed. It does not block.
	Finish func(reply []byte)
}

// roomMirror is the active replica's end of the mirror. It exists from the room's first moving transport or standby on.
type roomMirror struct {
	router *router
	sender *mirror.Sender
	peers  []*peerMirror
	// standby is zero while there is none.
	standby MirrorConfig
	// redirectCount tells the replies of an earlier standby apart.
	redirectCount int
	isCalling     bool
	// failingSince is zero unless the last call had no reply. Its repetition needs no timer.
	failingSince time.Time
	// hasChanges makes the next routine message leave even if the room is idle. isUrgent makes it leave at once.
	hasChanges, isUrgent bool
	nextMessageAt        time.Time
	// changedAt is that of the last table.
	changedAt uint64

	formerStandbys []*formerStandby
	nextRequestAt  time.Time
	// held and reducing are the downlinks that wait for the end of a pin, without and with sending.
	held, reducing []*downlink
	// counts are added to the engine's at the next maintenance.
	counts mirror.Counts
}

// mirrorCounts are an engine's totals.
type mirrorCounts struct {
	mutex sync.Mutex
	mirror.Counts
}

// GetMirrorCounts returns the totals of all rooms since Start.
func (e *Engine) GetMirrorCounts() mirror.Counts {
	e.mirrorCounts.mutex.Lock()
	defer e.mirrorCounts.mutex.Unlock()
	return e.mirrorCounts.Counts
}

func (m *roomMirror) publishCounts() {
	if totals := &m.router.engine.mirrorCounts; m.counts != (mirror.Counts{}) {
		totals.mutex.Lock()
		defer totals.mutex.Unlock()
		totals.Add(m.counts)
		m.counts = mirror.Counts{}
	}
}

// SetMirror starts to mirror the room from the beginning, or stops if config is nil. Messages are sent only while the room
// is activated in config's epoch.
func (r *Room) SetMirror(config *MirrorConfig) {
	r.submitTask(func() {
		if config != nil {
			r.router.getMirror().redirect(*config)
		} else if m := r.router.mirror; m != nil {
			m.redirect(MirrorConfig{})
		}
	})
}

func (r *router) getMirror() *roomMirror {
	if r.mirror == nil {
		r.mirror = &roomMirror{router: r, sender: mirror.NewSender(securerand.New())}
	}
	return r.mirror
}

func (m *roomMirror) redirect(next MirrorConfig) {
	if token, found := m.sender.GetToken(); found {
		m.formerStandbys = append(m.formerStandbys, &formerStandby{MirrorConfig: m.standby, token: token, replacedAt: m.router.now})
	}
	m.standby, m.redirectCount, m.isCalling, m.failingSince, m.isUrgent = next, m.redirectCount+1, false, time.Time{}, true
	m.sender.Redirect(next.Epoch)
	m.requestReleases()
}

// isSending reports whether the room has a standby for its current epoch.
func (m *roomMirror) isSending() bool {
	return m.standby.Send != nil && m.standby.Epoch == m.router.activation.Epoch
}

// needsTimer is that of the router. m may be nil.
func (m *roomMirror) needsTimer() bool {
	return m != nil && (len(m.held) > 0 || m.hasChanges && m.failingSince.IsZero() && len(m.peers) > 0 && m.isSending())
}

// finishBatch runs after the batch's output has left. A failure ends only the mirror.
func (m *roomMirror) finishBatch() {
	if r := m.router; m.isSending() && !m.isCalling && (m.isUrgent || !r.now.Before(m.nextMessageAt)) && r.engine.callGuarded(m.sendMessage) {
		m.redirect(MirrorConfig{})
	}
}

func (m *roomMirror) sendMessage() {
	r, redirectCount, isUrgent := m.router, m.redirectCount, m.isUrgent
	m.nextMessageAt = r.now.Add(MirrorInterval - time.Duration(r.now.UnixNano())%MirrorInterval)
	message := m.sender.GetPendingMessage()
	if message == nil {
		isComplete := m.recordPeers()
		message, m.hasChanges, m.isUrgent = m.sender.BuildMessage(r.table.Sequence, r.table.ChangedAt, isComplete), !isComplete, !isComplete
	}
	if m.isCalling = message != nil; !m.isCalling {
		return
	}
	m.counts.Messages, m.counts.MessageBytes = m.counts.Messages+1, m.counts.MessageBytes+uint64(len(message))
	needsBatch := isUrgent || !m.failingSince.IsZero()
	m.standby.Send(MirrorCall{Message: message, IsUrgent: isUrgent, Finish: func(reply []byte) {
		// A routine reply waits for the room's next batch.
		if r.room.queueTask(func() { m.finishCall(redirectCount, reply) }); needsBatch || reply == nil {
			r.room.schedule()
		}
	}})
}

// recordPeers stops once the message is full. The next one starts with the remaining peers.
func (m *roomMirror) recordPeers() (isComplete bool) {
	for index, mirrored := range m.peers {
		if m.sender.IsMessageFull() {
			m.peers = slices.Concat(m.peers[index:], m.peers[:index])
			return false
		}
		if p := mirrored.peer; !p.isClosed && !p.entry.IsReplaced {
			mirrored.RecordState(m.router.now, mirrored)
		}
	}
	return true
}

func (m *roomMirror) finishCall(redirectCount int, reply []byte) {
	if redirectCount != m.redirectCount {
		return
	}
	if m.isCalling = false; reply == nil {
		m.failingSince, m.hasChanges, m.isUrgent = cmp.Or(m.failingSince, m.router.now), true, false
		return
	}
	_, hadToken := m.sender.GetToken()
	if m.failingSince = (time.Time{}); !m.sender.ReceiveReply(reply) {
		m.redirect(m.standby)
		m.isUrgent, m.hasChanges = false, true // A standby that refuses every message must not cause a loop.
	} else {
		m.isUrgent = m.isUrgent || !hadToken || slices.ContainsFunc(m.held, (*downlink).isBlockedByPin)
	}
}

// applyTable runs after the peers match the router's table.
func (m *roomMirror) applyTable() {
	// A takeover resends nothing while the checkpoint is older than such an event.
	m.hasChanges, m.isUrgent = true, m.isUrgent || m.router.table.ChangedAt != m.changedAt
	m.changedAt = m.router.table.ChangedAt
	m.peers = slices.DeleteFunc(m.peers, func(mirrored *peerMirror) bool {
		if mirrored.peer.isClosed {
			m.sender.CloseTransport(mirrored.Transport)
		} else if !mirrored.votesByChallenge() {
			mirrored.applyVote(mirrored.peer.entry.Vote)
		}
		return mirrored.peer.isClosed
	})
}
