package client

import (
	"sync"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

// remoteTracks decides which received packets reach the application, and with which headers. It outlives
// the transports, and is safe for concurrent use.
type remoteTracks struct {
	mutex  sync.Mutex
	tracks map[string]*remoteTrack
}

type remoteTrack struct {
	// splicer is nil until a transport has negotiated the track.
	splicer *splice.Splicer
	// unsubscribe is the last SetSubscribed call if that unsubscribes and has not been rejected.
	unsubscribe *Call
}

// getTrack requires the mutex.
func (r *remoteTracks) getTrack(trackID string) *remoteTrack {
	if r.tracks == nil {
		r.tracks = map[string]*remoteTrack{}
	}
	if r.tracks[trackID] == nil {
		r.tracks[trackID] = &remoteTrack{}
	}
	return r.tracks[trackID]
}

func (r *remoteTracks) addStreams(streams []table.Stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range streams {
		if track := r.getTrack(stream.TrackID); track.splicer == nil {
			track.splicer = splice.New(stream.Video)
		}
	}
}

// retainTracks forgets the tracks that are not in trackIDs.
func (r *remoteTracks) retainTracks(trackIDs map[string]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for trackID := range r.tracks {
		if !trackIDs[trackID] {
			delete(r.tracks, trackID)
		}
	}
}

// setUnsubscribe drops the packets of trackID because of call, or delivers them again if call is nil.
func (r *remoteTracks) setUnsubscribe(trackID string, call *Call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getTrack(trackID).unsubscribe = call
}

// revertUnsubscribe undoes rejected, unless a later call has superseded it.
func (r *remoteTracks) revertUnsubscribe(rejected *Call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if track := r.tracks[rejected.request.TrackID]; track != nil && track.unsubscribe == rejected {
		track.unsubscribe = nil
	}
}

// admitPacket rewrites header, and reports whether the application receives its packet.
func (r *remoteTracks) admitPacket(transportID uint64, trackID string, header *rtp.Header) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	track := r.tracks[trackID]
	// A packet that is dropped must not move the timeline: it may be an old one from a stale replica.
	if track == nil || track.splicer == nil || track.unsubscribe != nil {
		return false
	}
	return track.splicer.RewriteHeader(time.Now(), transportID, header)
}

// allowsMedia checks a packet from a replica other than the owner against the roster, which that replica may lag.
func (s *Session) allowsMedia(source *mediaTransport, trackID string) bool {
	if s.route.Load().primary == source {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.roster.AllowsMedia(s.identity, trackID)
}
