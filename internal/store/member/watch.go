package member

import (
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

const (
	// watchMergeInterval is the longest time for which an event waits to share a message with later ones.
	watchMergeInterval = 20 * time.Millisecond
	// maxMergedEventCount keeps a merged message of owner and node records below 200 KiB.
	maxMergedEventCount = 256
)

// mergeWatchEvents is a stream interceptor. etcd sends each revision to each watcher in its own message, so the
// 126 claims that follow a crash would wake 60 nodes 7,560 times; see journal/decisions/peak.md.
func mergeWatchEvents(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName {
		return handle(service, stream)
	}
	merging := &mergingStream{ServerStream: stream}
	defer merging.endInterval()
	return handle(service, merging)
}

// mergingStream sends the first events after a quiet interval at once, and merges those that follow.
type mergingStream struct {
	grpc.ServerStream

	mutex     sync.Mutex
	isMerging bool
	pending   *etcdserverpb.WatchResponse
}

// SendMsg keeps the order of all responses, so a progress notification never overtakes an event.
func (s *mergingStream) SendMsg(message any) error {
	response := message.(*etcdserverpb.WatchResponse)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	canWait := s.isMerging && len(response.Events) > 0 && !response.Fragment && !response.Canceled
	switch pending := s.pending; {
	case canWait && pending == nil:
		s.pending = response
		return nil
	case canWait && pending.WatchId == response.WatchId && len(pending.Events)+len(response.Events) <= maxMergedEventCount:
		pending.Header, pending.Events = response.Header, append(pending.Events, response.Events...)
		return nil
	case !s.isMerging && len(response.Events) > 0:
		s.startInterval()
	}
	s.sendPending()
	return s.ServerStream.SendMsg(response)
}

// endInterval leaves nothing pending, so a timer that fires after the handler has returned does not use the stream.
func (s *mergingStream) endInterval() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isMerging = false; s.pending != nil {
		s.sendPending()
		s.startInterval()
	}
}

// The callers of startInterval and sendPending hold the mutex.

func (s *mergingStream) startInterval() {
	s.isMerging = true
	time.AfterFunc(watchMergeInterval, s.endInterval)
}

func (s *mergingStream) sendPending() {
	if s.pending != nil {
		_ = s.ServerStream.SendMsg(s.pending) // gRPC aborts the stream after an error, so no later event is sent.
		s.pending = nil
	}
}
