package forward

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// InheritanceHandler takes the complete list of the transports that the room could continue, whenever it changes. It must
// not block or modify the list.
type InheritanceHandler func([]table.Inheritable)

// standbyMirror holds what the room's active replica has mirrored, keys included, until the room closes or is activated.
type standbyMirror struct {
	grantHandler atomic.Pointer[GrantHandler]

	mutex sync.Mutex
	// receiver is nil until the first message.
	receiver *mirror.Receiver
	handle   InheritanceHandler
	isClosed bool
}

// SetInheritanceHandler must precede the first ReceiveMirror.
func (r *Room) SetInheritanceHandler(handle InheritanceHandler) {
	r.standbyMirror.mutex.Lock()
	defer r.standbyMirror.mutex.Unlock()
	r.standbyMirror.handle = handle
}

// ReceiveMirror applies a MirrorCall's message on the caller's goroutine, and returns the reply. After Close it is Engine.ReceiveMirror.
func (r *Room) ReceiveMirror(message []byte) (reply []byte, err error) {
	return r.receiveMirrorAt(time.Now(), message)
}

func (r *Room) receiveMirrorAt(now time.Time, message []byte) (reply []byte, err error) {
	s := &r.standbyMirror
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return r.engine.ReceiveMirror(message), nil
	}
	if s.receiver == nil {
		s.receiver = mirror.NewReceiver(securerand.New(), &r.engine.mirrorRegistry)
	}
	defer s.announceList()
	return s.receiver.ReceiveMessage(now, message)
}

// ReceiveMirror takes a MirrorCall's message for a room that is not open. It can still release that room's grants, and
// otherwise returns nil.
func (e *Engine) ReceiveMirror(message []byte) (reply []byte) {
	return mirror.AnswerRelease(&e.mirrorRegistry, message)
}

func (s *standbyMirror) announceList() {
	if list, hasChanged := s.receiver.TakeNewList(); hasChanged && s.handle != nil && !s.isClosed {
		s.handle(list)
	}
}

// takeCheckpoint returns the state that the active replica has sent, with the right to use it.
func (s *standbyMirror) takeCheckpoint(now time.Time) mirror.Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.receiver == nil {
		return mirror.Checkpoint{}
	}
	defer s.announceList()
	return s.receiver.Activate(now)
}

// releaseGrants drops that state.
func (s *standbyMirror) releaseGrants(now time.Time, isClosing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = s.isClosed || isClosing; s.receiver != nil {
		s.receiver.Release(now)
		s.announceList()
	}
}
