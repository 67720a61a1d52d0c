package client

import (
	"slices"
	"sync"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/sdk/splice"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxPlannedMoveDuration covers the owner's wait for links, the keyframes, and the previous node's last retransmissions.
const maxPlannedMoveDuration = 8 * time.Second

// maxBacklogAge exceeds the age of any packet that a stalled replica forwards when it wakes, which its permit bounds.
const maxBacklogAge = 3 * time.Second

// remoteTracks decides which received packets reach the application, and with which headers. It outlives
// the transports, and is safe for concurrent use.
type remoteTracks struct {
	mutex  sync.Mutex
	tracks map[string]*remoteTrack
	// Until plannedMoveEndsAt, no late packet is dropped.
	plannedMoveEndsAt time.Time
	// isOwnerSuspected lasts from a standby's activation until the next planned move. No packet waits for such an owner.
	isOwnerSuspected bool
	preferences      protocol.Preferences
}

type remoteTrack struct {
	// splicer is nil until a transport has negotiated the track.
	splicer *splice.Splicer
	// merger precedes splicer for the audio packets that have an identity, as the last one did if isMerged.
	merger   hedge.Merger
	isMerged bool
	// unsubscribe is the last such call. It drops the packets until it has an outcome, which makes it
	// completedUnsubscribe too, and the roster has the subscription.
	unsubscribe, completedUnsubscribe *Call
	// Until awaitsOwnerUntil, only the owner's link may deliver the first audio packet of a new subscription.
	awaitsOwnerUntil time.Time
	// deferred are late packets of a previous node, which wait for the end of the current node's frame.
	deferred []deferredPacket
	// isMuted follows the roster. hasMuteGap lasts from a mute until the first packet after the unmute.
	isMuted, hasMuteGap bool
	// hasPauseGap lasts from an unsubscribe, or from hiding the video, until the first packet after that has ended.
	isVideo, hasPauseGap bool
	// isShed is true while the server has announced audio as paused, which also sets hasPauseGap.
	isShed   bool
	metadata trackMetadata

	// deliveryMutex keeps the OnPacket calls in the order of the splicer's output, and guards the following fields.
	// It is locked before remoteTracks.mutex.
	deliveryMutex sync.Mutex
	reorder       reorderBuffer
	// hasDiscardedPacket is set for a packet that its transport has received, and so does not repair.
	hasDiscardedPacket bool
	// deliveredCodec is that of splicer.
	deliveredCodec protocol.Codec
}

type deferredPacket struct {
	Packet
	transportID uint64
	arrivedAt   time.Time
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

func (r *remoteTracks) findTrack(trackID string) *remoteTrack {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tracks[trackID]
}

func (r *remoteTracks) addStreams(streams []table.Stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range streams {
		if track := r.getTrack(stream.TrackID); track.splicer == nil {
			track.splicer, track.isVideo, track.deliveredCodec = splice.New(stream.Codec), stream.IsVideo(), stream.Codec.GetName()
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
	track := r.getTrack(trackID)
	track.unsubscribe, track.hasPauseGap = call, true
}

func (r *remoteTracks) recordPreferences(preferences protocol.Preferences) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.preferences = preferences
	for trackID, track := range r.tracks {
		track.hasPauseGap = track.hasPauseGap || r.isHidden(trackID)
	}
}

// recordPauses takes the tracks that the server withholds.
func (r *remoteTracks) recordPauses(trackIDs []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for trackID, track := range r.tracks {
		track.isShed = !track.isVideo && slices.Contains(trackIDs, trackID)
		track.hasPauseGap = track.hasPauseGap || track.isShed
	}
}

// isHidden requires the mutex.
func (r *remoteTracks) isHidden(trackID string) bool {
	preference, found := r.preferences.Tracks[trackID]
	return r.tracks[trackID].isVideo && (preference.Hidden || !found && r.preferences.Default.Hidden)
}

// completeUnsubscribe leaves the track of call to the roster, unless call is not its last unsubscribe.
func (r *remoteTracks) completeUnsubscribe(call *Call, isSubscribed func(trackID string) bool) {
	r.mutex.Lock()
	track := r.tracks[call.request.TrackID]
	isLast := track != nil && track.unsubscribe == call
	if isLast {
		track.completedUnsubscribe = call
	}
	r.mutex.Unlock()
	if isLast {
		r.followRoster(isSubscribed)
	}
}

// followRoster delivers the tracks again that the room subscribes to after their last unsubscribe.
func (r *remoteTracks) followRoster(isSubscribed func(trackID string) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for trackID, track := range r.tracks {
		if track.unsubscribe != nil && track.unsubscribe == track.completedUnsubscribe && isSubscribed(trackID) {
			track.unsubscribe, track.awaitsOwnerUntil = nil, time.Now().Add(maxBacklogAge)
		}
	}
}

// acceptsLink applies the last unsubscribe of trackID. Another replica than the owner may have missed both it and the next
// subscribe, and deliver its backlog. The owner's first packet tells the merger where the subscription begins.
func (r *remoteTracks) acceptsLink(trackID string, isOwner bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	track := r.tracks[trackID]
	return track == nil || track.unsubscribe == nil && (isOwner || track.isVideo || !track.hasPauseGap || !time.Now().Before(track.awaitsOwnerUntil))
}

func (r *remoteTracks) recordMutes(current roster.Roster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, track := range r.tracks {
		track.isMuted = false
	}
	for publisher := range current.ParticipantsOfKind("") {
		for _, published := range publisher.Tracks {
			if track := r.tracks[published.ID]; track != nil {
				track.metadata.identity, track.metadata.kind = publisher.Identity, published.Kind
				track.isMuted, track.hasMuteGap = published.Muted, track.hasMuteGap || published.Muted
			}
		}
	}
}

func (r *remoteTracks) isMutedOrUnsubscribed(track *remoteTrack) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return track.isMuted || track.unsubscribe != nil
}

func (r *remoteTracks) recordPlannedMove() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.plannedMoveEndsAt, r.isOwnerSuspected = time.Now().Add(maxPlannedMoveDuration), false
}

func (r *remoteTracks) expectReturns(ownerTransportID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, track := range r.tracks {
		if track.splicer != nil && !track.isMerged {
			track.splicer.ExpectReturn(ownerTransportID)
		}
	}
}

func (r *remoteTracks) recordSuspectedOwner() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isOwnerSuspected = true
}

// splicePacket appends what the application receives because packet has arrived. hasLatePacket tells that
// one of those precedes a packet that has a lower number.
func (r *remoteTracks) splicePacket(output []Packet, transportID uint64, packet Packet) (_ []Packet, hasLatePacket bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	track, now := r.tracks[packet.TrackID], time.Now()
	if track == nil || track.splicer == nil {
		return output, false
	}
	mayWait := now.Before(r.plannedMoveEndsAt) && !r.isOwnerSuspected && !track.hasPauseGap
	track.hasPauseGap = track.hasPauseGap && (track.isShed || r.isHidden(packet.TrackID))
	var hasLateHeldPacket bool
	if track.followsHeldPackets(transportID, packet) {
		track.reorder.deadline = now
		output, hasLateHeldPacket = r.appendDuePackets(output, now, track)
	}
	if !track.holdPacket(now, transportID, packet, mayWait) {
		output, hasLatePacket = r.appendPacket(output, now, transportID, packet)
	}
	output, hasLateDuePacket := r.appendDuePackets(output, now, track)
	return output, hasLateHeldPacket || hasLatePacket || hasLateDuePacket
}

// appendPacket is splicePacket for a packet that arrived at now and is not held any longer. It requires the mutex.
func (r *remoteTracks) appendPacket(output []Packet, now time.Time, transportID uint64, packet Packet) (_ []Packet, hasLatePacket bool) {
	track := r.tracks[packet.TrackID]
	switch isLate := track.splicer.IsLate(now, transportID, &packet.RTP.Header); {
	case isLate && now.After(r.plannedMoveEndsAt) && track.splicer.DropIfStale(transportID, &packet.RTP.Header):
	case track.splicer.DropIfSuperseded(now, transportID, packet.RTP):
		// If the publisher does send to that node, the keyframe returns the track to it.
		track.hasDiscardedPacket = track.hasDiscardedPacket || len(packet.RTP.Payload) > 0
	case isLate && track.splicer.IsInFrame():
		packet.RTP = packet.RTP.Clone()
		track.deferred = append(track.deferred, deferredPacket{packet, transportID, now})
	case r.admitPacket(now, transportID, packet.TrackID, packet.RTP):
		output, hasLatePacket = append(output, track.metadata.annotatePacket(packet)), isLate
	}
	if track.splicer.IsInFrame() {
		return output, hasLatePacket
	}
	for _, late := range track.deferred {
		if track.splicer.IsLate(now, late.transportID, &late.RTP.Header) && r.admitPacket(now, late.transportID, late.TrackID, late.RTP) {
			output, hasLatePacket = append(output, track.metadata.annotatePacket(late.Packet)), true
		}
	}
	track.deferred = nil
	return output, hasLatePacket
}

// admitPacket rewrites packet, and reports whether the application receives it. It requires the mutex.
func (r *remoteTracks) admitPacket(now time.Time, transportID uint64, trackID string, packet *rtp.Packet) bool {
	track := r.tracks[trackID]
	// A packet that is dropped must not move the timeline: it may be an old one from a stale replica.
	if track.unsubscribe != nil {
		return false
	}
	if transportID != mergedTransportID {
		track.splicer.OmitSkippedNumbers(transportID, packet)
	}
	hasNumber := track.splicer.RewritePacket(now, transportID, packet)
	track.hasDiscardedPacket = track.hasDiscardedPacket || !hasNumber
	return hasNumber
}

func (s *Session) receivePacket(source *mediaTransport, transportID uint64, packet Packet) {
	isIdentified, isActive := transport.ReadPacketID(packet.RTP).IsValid(), source == s.route.Load().active
	if isIdentified && isActive {
		s.silenceReporter.recordActiveAudio(s)
	}
	if !source.FilterPacket(packet.RTP.SSRC, s.acceptsTrack(source, packet.TrackID) && s.hasCurrentCodec(packet)) {
		return
	}
	if isIdentified {
		s.declineOfferedCopies(source, packet)
	}
	isNew := s.acceptPacket(transportID, packet)
	if isNew && isIdentified && !isActive {
		s.silenceReporter.recordStandbyAudio()
	}
}

func (s *Session) acceptsTrack(source *mediaTransport, trackID string) bool {
	return s.allowsMedia(source, trackID) && s.remoteTracks.acceptsLink(trackID, source == s.route.Load().primary)
}

// requestFilteredKeyframes restarts the videos that are accepted again. A static one has no next packet that would.
func (s *Session) requestFilteredKeyframes() {
	active := s.route.Load().active
	if active == nil {
		return
	}
	for _, trackID := range active.ListFilteredTracks() {
		if s.acceptsTrack(active, trackID) {
			active.ReportPictureLoss(trackID)
		}
	}
}

// acceptPacket returns false for a duplicate, and for a packet of an unknown track.
func (s *Session) acceptPacket(transportID uint64, packet Packet) (isNew bool) {
	track := s.remoteTracks.findTrack(packet.TrackID)
	if track == nil {
		return false
	}
	track.deliveryMutex.Lock()
	defer track.deliveryMutex.Unlock()
	s.remoteTracks.followCodec(track, packet.Codec)
	transportID, isNew = s.remoteTracks.mergePacket(track, transportID, packet.RTP)
	if !isNew {
		s.config.Trace.reportDuplicate(packet.TrackID)
		return false
	}
	var buffer [1]Packet
	output, hasLatePacket := s.remoteTracks.splicePacket(buffer[:0], transportID, packet)
	s.deliverPackets(packet.TrackID, track, output, hasLatePacket)
	return true
}

// deliverPackets requires track.deliveryMutex.
func (s *Session) deliverPackets(trackID string, track *remoteTrack, output []Packet, hasLatePacket bool) {
	for index, spliced := range output {
		if index == 0 || !s.remoteTracks.isMutedOrUnsubscribed(track) {
			s.runMediaCallback(func() { callIfSet(s.config.OnPacket, spliced) })
		} else {
			track.hasDiscardedPacket = true
		}
	}
	// After a late packet, a decoder that ignores timestamps has a wrong reference.
	if active := s.route.Load().active; (hasLatePacket || track.hasDiscardedPacket) && active != nil {
		active.ReportPictureLoss(trackID)
	}
	track.hasDiscardedPacket = false
	s.scheduleRelease(trackID, track)
}

func (s *Session) setRoster(next roster.Roster) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasChanged := next.Sequence != s.roster.Sequence
	if s.roster = next; hasChanged {
		s.remoteTracks.followRoster(s.isSubscribed)
		s.remoteTracks.recordMutes(next)
	}
}

// isSubscribed requires s.mutex.
func (s *Session) isSubscribed(trackID string) bool {
	return s.roster.IsSubscribed(s.identity, trackID)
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
