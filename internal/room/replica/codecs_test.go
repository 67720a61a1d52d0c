package replica_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

var h264Camera = protocol.Track{ID: "camera", Kind: protocol.KindVideo, Codec: protocol.CodecH264}

func newFinalizedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.stepOwner(replica.StoreStatus{IsFinalized: true})
	return f
}

// joinPublisher publishes track, and offers it with the codec offered.
func (f *fixture) joinPublisher(track protocol.Track, offered codec.Codec) *connection {
	negotiator := negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1))})
	negotiator.SetIntent([]negotiation.Track{{ID: track.ID, Codec: offered}})
	join := &protocol.Join{Tracks: []protocol.Track{track}}
	return f.openConnection("publisher", protocol.Hello{Join: join, Generation: 1, Offer: negotiator.Negotiate().Message.Offer})
}

func (f *fixture) joinSubscriber(identity string, codecs ...protocol.Codec) *connection {
	c := f.openConnection(identity, protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1, Codecs: codecs})
	f.advanceTime(time.Second)
	return c
}

func (f *fixture) readStoredCamera() protocol.Track {
	track, _, _ := f.readStoredRoom().State.FindTrack(h264Camera.ID)
	return track
}

// readOfferedEncoding returns the encoding of the first section of the first offer on c.
func (c *connection) readOfferedEncoding() string {
	for _, message := range c.messages {
		if message.Negotiation != nil && message.Negotiation.Offer != nil {
			_, rtpmap, _ := strings.Cut(message.Negotiation.Offer.SDP, "a=rtpmap:")
			return strings.Fields(rtpmap)[1]
		}
	}
	return ""
}

func TestOnlyASubscriberThatDecodesH264IsOfferedIt(t *testing.T) {
	f := newFinalizedFixture(t)
	f.joinPublisher(h264Camera, codec.H264)
	require.Equal(t, "H264/90000", f.joinSubscriber("capable", "av1", protocol.CodecH264).readOfferedEncoding())
	// The idle section lets its transport connect.
	require.Equal(t, "opus/48000/2", f.joinSubscriber("incapable").readOfferedEncoding())
	require.Equal(t, h264Camera, f.readStoredCamera())

	f.startOwner(replica.Config{})
	resumed := f.openConnection("capable", protocol.Hello{Resume: &protocol.Resume{}, Generation: 2, Codecs: []protocol.Codec{protocol.CodecH264}})
	f.advanceTime(time.Second)
	require.Equal(t, "H264/90000", resumed.readOfferedEncoding(), "the next owner knows the codec before the publisher resumes")
}

func TestTrackFallsBackOnlyForASubscriberThatLacksItsCodec(t *testing.T) {
	f, track := newFinalizedFixture(t), h264Camera
	track.CanFallBack = true
	publisher := f.joinPublisher(track, codec.H264)
	f.joinSubscriber("capable", protocol.CodecH264)
	f.openConnection("not subscribed", protocol.Hello{Join: &protocol.Join{}, Generation: 1})
	require.Equal(t, track, f.readStoredCamera())

	publisher.silent = true
	f.advanceTime(time.Second)
	require.Equal(t, "VP8/90000", f.joinSubscriber("incapable").readOfferedEncoding())
	require.Contains(t, listEventTypes(publisher), protocol.EventCodecFallback)
	f.advanceTime(20 * time.Second)
	require.Equal(t, protocol.Track{ID: track.ID, Kind: track.Kind}, f.readStoredCamera(), "a publisher that is away keeps its track")
}

func listEventTypes(c *connection) (types []protocol.EventType) {
	for _, event := range c.events {
		types = append(types, event.Type)
	}
	return types
}

func TestCodecIsNotStoredBeforeTheFinalization(t *testing.T) {
	f, track := newFixture(t), h264Camera
	track.CanFallBack = true
	publisher := f.joinPublisher(track, codec.VP8)
	track.ID = "second"
	f.stepOwner(publisher.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionPublish, Track: &track}))
	require.False(t, publisher.welcome.HasCapability(protocol.CapabilityCodecs))
	stored, _ := f.readStoredRoom().State.FindParticipant("publisher")
	require.Equal(t, []protocol.Track{{ID: "camera", Kind: track.Kind}, {ID: "second", Kind: track.Kind}}, stored.Tracks)
}

func TestTrackWhoseOfferHasAnotherCodecIsUnpublished(t *testing.T) {
	for _, offered := range []codec.Codec{codec.H264, codec.VP8} {
		f := newFinalizedFixture(t)
		f.joinPublisher(h264Camera, offered)
		f.advanceTime(14 * time.Second)
		require.Equal(t, h264Camera, f.readStoredCamera())
		f.advanceTime(2 * time.Second)
		require.Equal(t, offered == codec.H264, f.readStoredCamera() == h264Camera)
	}
}
