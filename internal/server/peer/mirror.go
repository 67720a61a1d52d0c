package peer

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	mirrorPath = "/v1/mirror"
	// Routine calls leave mirrorDelay after each multiple of forward.MirrorInterval, when every room with audio has had a batch.
	mirrorDelay = 25 * time.Millisecond
	// minMirrorInterval separates urgent calls.
	minMirrorInterval = 5 * time.Millisecond
	// mirrorRetryInterval follows a failed call.
	mirrorRetryInterval = 500 * time.Millisecond
	// maxMirrorBytes leaves further rooms to the next call.
	maxMirrorBytes = 256 << 10
)

// MirrorReceiver applies a message to this node's replica of roomName, and returns the reply or nil.
type MirrorReceiver func(roomName string, message []byte) (reply []byte)

// ServeHTTP takes the name and the message of each room. The response has a reply for each, which is empty if the room has none.
func (receive MirrorReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if receive == nil {
		http.NotFound(response, request)
		return
	}
	fields, err := readBinaryFields(request.Body)
	if err != nil || len(fields)%2 != 0 {
		http.Error(response, "the request is not a list of room names and messages", http.StatusBadRequest)
		return
	}
	var replies binaryFields
	for room := range slices.Chunk(fields, 2) {
		replies = append(replies, receive(string(room[0]), room[1]))
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	_, _ = response.Write(replies.encode())
}

// MirrorSender merges the mirror messages of a node's rooms into one call at a time per standby. A room has at most one
// message in flight, which bounds the queues. It is safe for concurrent use.
type MirrorSender struct {
	ctx    context.Context
	client *Client
	mutex  sync.Mutex
	// queues has the targets whose goroutine runs.
	queues map[store.Node]*mirrorQueue
}

type mirrorQueue struct {
	calls []queuedMirror
	// urgent has a value after an urgent call was queued.
	urgent chan struct{}
}

type queuedMirror struct {
	roomName string
	forward.MirrorCall
}

// NewMirrorSender returns a sender whose calls fail once ctx has ended.
func NewMirrorSender(ctx context.Context, client *Client) *MirrorSender {
	return &MirrorSender{ctx: ctx, client: client, queues: map[store.Node]*mirrorQueue{}}
}

// CanSendKeys reports whether a call to target is encrypted, or stays on this machine.
func CanSendKeys(target store.Node) bool {
	parsed, err := url.Parse(target.PeerURL)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(parsed.Hostname())
	return parsed.Scheme == "https" || ip.IsLoopback()
}

// QueueCall does not block.
func (s *MirrorSender) QueueCall(target store.Node, roomName string, call forward.MirrorCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[target]
	if queue == nil {
		queue = &mirrorQueue{urgent: make(chan struct{}, 1)}
		s.queues[target] = queue
		go s.runQueue(target, queue)
	}
	if queue.calls = append(queue.calls, queuedMirror{roomName, call}); call.IsUrgent && len(queue.urgent) == 0 {
		queue.urgent <- struct{}{}
	}
}

func (s *MirrorSender) runQueue(target store.Node, queue *mirrorQueue) {
	for {
		select {
		case <-queue.urgent:
		case <-time.After(forward.MirrorInterval - (time.Duration(time.Now().UnixNano())-mirrorDelay)%forward.MirrorInterval):
		}
		calls := s.takeCalls(target, queue)
		if len(calls) == 0 {
			return
		}
		replies, err := s.sendCalls(target, calls)
		if err != nil {
			replies = make([][]byte, len(calls))
			time.Sleep(mirrorRetryInterval)
		}
		for i, call := range calls {
			call.Finish(replies[i])
		}
		if len(queue.urgent) > 0 || slices.ContainsFunc(calls, func(call queuedMirror) bool { return call.IsUrgent }) {
			time.Sleep(minMirrorInterval)
		}
	}
}

// takeCalls removes queue if that is empty.
func (s *MirrorSender) takeCalls(target store.Node, queue *mirrorQueue) []queuedMirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for byteCount := 0; count < len(queue.calls) && byteCount < maxMirrorBytes; count++ {
		byteCount += len(queue.calls[count].Message)
	}
	if count == 0 {
		delete(s.queues, target)
	}
	calls := slices.Clone(queue.calls[:count])
	if queue.calls = slices.Delete(queue.calls, 0, count); len(queue.calls) > 0 && len(queue.urgent) == 0 {
		queue.urgent <- struct{}{}
	}
	return calls
}

func (s *MirrorSender) sendCalls(target store.Node, calls []queuedMirror) (replies binaryFields, err error) {
	if !CanSendKeys(target) {
		return nil, fmt.Errorf("%s is neither https nor on loopback", target.PeerURL)
	}
	rooms := make(binaryFields, 0, 2*len(calls))
	for _, call := range calls {
		rooms = append(rooms, []byte(call.roomName), call.Message)
	}
	incarnation, err := s.client.call(s.ctx, s.client.timeout, http.MethodPost, target.PeerURL, mirrorPath, rooms, &replies)
	if err == nil && (incarnation != target.Incarnation || len(replies) != len(calls)) {
		err = fmt.Errorf("incarnation %q sent %d replies, expected %d from %q", incarnation, len(replies), len(calls), target.Incarnation)
	}
	return replies, err
}
