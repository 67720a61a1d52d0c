package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// sentResponse is a watch response and the time at which it was sent.
type sentResponse struct {
	time              time.Duration
	watchID, revision int64
	eventCount        int
}

type recordingStream struct {
	grpc.ServerStream
	startTime time.Time
	sent      []sentResponse
}

func (s *recordingStream) SendMsg(message any) error {
	response := message.(*etcdserverpb.WatchResponse)
	s.sent = append(s.sent, sentResponse{time.Since(s.startTime), response.WatchId, response.Header.Revision, len(response.Events)})
	return nil
}

func TestWatchEventsAreMergedInOrder(t *testing.T) {
	const interval = watchMergeInterval
	for name, test := range map[string]struct{ responses, expected []sentResponse }{
		"a burst, and an event after a quiet interval": {
			[]sentResponse{{0, 0, 1, 1}, {1, 0, 2, 1}, {2, 0, 3, 2}, {interval + 1, 0, 4, 1}, {4 * interval, 0, 5, 1}},
			[]sentResponse{{0, 0, 1, 1}, {interval, 0, 3, 3}, {2 * interval, 0, 4, 1}, {4 * interval, 0, 5, 1}},
		},
		"a progress notification": {
			[]sentResponse{{0, 0, 1, 1}, {1, 0, 2, 1}, {2, 0, 9, 0}},
			[]sentResponse{{0, 0, 1, 1}, {2, 0, 2, 1}, {2, 0, 9, 0}},
		},
		"another watch": {
			[]sentResponse{{0, 0, 1, 1}, {1, 0, 2, 1}, {2, 7, 3, 1}},
			[]sentResponse{{0, 0, 1, 1}, {2, 0, 2, 1}, {2, 7, 3, 1}},
		},
		"too many events": {
			[]sentResponse{{0, 0, 1, 1}, {1, 0, 2, maxMergedEventCount}, {2, 0, 3, 1}},
			[]sentResponse{{0, 0, 1, 1}, {2, 0, 2, maxMergedEventCount}, {2, 0, 3, 1}},
		},
		"the end of the stream": {
			[]sentResponse{{0, 0, 1, 1}, {1, 0, 2, 1}, {2, 0, 3, 1}},
			[]sentResponse{{0, 0, 1, 1}, {2, 0, 3, 2}},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder := &recordingStream{startTime: time.Now()}
			info := &grpc.StreamServerInfo{FullMethod: etcdserverpb.Watch_Watch_FullMethodName}
			require.NoError(t, mergeWatchEvents(nil, recorder, info, func(_ any, stream grpc.ServerStream) error {
				for _, r := range test.responses {
					time.Sleep(r.time - time.Since(recorder.startTime))
					require.NoError(t, stream.SendMsg(&etcdserverpb.WatchResponse{
						WatchId: r.watchID, Header: &etcdserverpb.ResponseHeader{Revision: r.revision}, Events: make([]*mvccpb.Event, r.eventCount),
					}))
				}
				return nil
			}))
			require.Equal(t, test.expected, recorder.sent, name)
		})
	}
}
