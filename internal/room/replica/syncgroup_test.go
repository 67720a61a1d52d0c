package replica_test

import (
	"maps"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

var sourcePattern = regexp.MustCompile(`a=msid:(\S+) (\S+)\r\na=ssrc:\d+ cname:(\S+)`)

// listSyncGroups returns the track ids of each msid stream in the offers that c has received.
func (c *connection) listSyncGroups(t *testing.T) [][]string {
	trackIDsByStream := map[string][]string{}
	for _, message := range c.messages {
		if message.Negotiation == nil || message.Negotiation.Offer == nil {
			continue
		}
		for _, match := range sourcePattern.FindAllStringSubmatch(message.Negotiation.Offer.SDP, -1) {
			streamID, trackID, cname := match[1], match[2], match[3]
			require.Equal(t, streamID, cname)
			trackIDsByStream[streamID] = append(trackIDsByStream[streamID], trackID)
		}
	}
	return slices.Collect(maps.Values(trackIDsByStream))
}

func TestOffersGroupTracksByPublisherAndScreenShare(t *testing.T) {
	f := newFixture(t)
	tutor := f.joinRoom("tutor")
	f.joinRoom("classmate")
	for index, kind := range []protocol.TrackKind{protocol.KindScreen, protocol.KindVideo, protocol.KindScreenAudio} {
		track := protocol.Track{ID: string(kind), Kind: kind}
		f.stepOwner(tutor.buildRequest(protocol.Request{ID: uint64(index + 1), Action: protocol.ActionPublish, Track: &track}))
	}
	expected := [][]string{{"tutor", "video"}, {"screen", "screen_audio"}, {"classmate"}}
	student := f.sendHello("student", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
	require.ElementsMatch(t, expected, student.listSyncGroups(t))

	f.startOwner(replica.Config{})
	student = f.resumeSession("student", 2, protocol.Resume{Sequence: student.welcome.Sequence})
	require.ElementsMatch(t, expected, student.listSyncGroups(t), "after a takeover")
}
