package negotiation

import (
	"bytes"
	"encoding/gob"
	"errors"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// ErrMalformedSnapshot never includes the data, which has ICE passwords.
var ErrMalformedSnapshot = errors.New("the snapshot of the negotiation is malformed")

// snapshot is a server's stable state. It has no intent, which the next replica derives from its own copy of the room.
type snapshot struct {
	Sections            []sectionSnapshot
	BundleTag           string
	Local, Remote       sdp.Endpoint
	PreviousCredentials []table.Credentials
	ExtensionIDs        table.Extensions
	// RemoteSSRCs is the peer's part of the registry. The next replica allocates from another block, so it needs no other.
	RemoteSSRCs map[uint32]string
	// LastReply has no SDP, because only a peer that has applied Version continues.
	LastReply                                *protocol.OfferReply
	SessionID, Version, LastOfferID, NextMid uint64
}

type sectionSnapshot struct {
	Mid, Protocol                                       string
	Kind                                                sdp.Kind
	Codec                                               codec.Codec
	Owned, Rejected, RemoteSends                        bool
	LocalPayloadType, RemotePayloadType, RTXPayloadType uint8
	Extensions                                          table.Extensions
	RIDs                                                sdp.RIDList
	Local, Remote                                       sourceSnapshot
}

type sourceSnapshot struct {
	TrackID                     string
	SSRC, SyncGroup, SpareGroup uint32
	UpperSSRCs                  sdp.UpperSSRCs
	RTXSSRCs                    sdp.RTXSSRCs
	RIDs                        sdp.RIDList
	IsStereo                    bool
}

// GetServerVersion returns the session version of the server's last description that this side has sent or applied.
func (n *Negotiator) GetServerVersion() uint64 {
	if n.config.Role == Impolite {
		return n.version
	}
	return n.remoteVersion
}

// SetPaused withholds new offers, which would outdate the last snapshot. After a pause, Negotiate makes the one that is due.
func (n *Negotiator) SetPaused(isPaused bool) { n.isPaused = isPaused }

// IsPaused returns the last argument of SetPaused.
func (n *Negotiator) IsPaused() bool { return n.isPaused }

// EncodeSnapshot returns what Restore needs, or nil while an offer is outstanding. It must never be logged or stored.
func (n *Negotiator) EncodeSnapshot() []byte {
	if n.pending != nil {
		return nil
	}
	saved := snapshot{
		Sections: make([]sectionSnapshot, len(n.sections)), BundleTag: n.bundleTag, Local: n.local, Remote: n.remote,
		PreviousCredentials: n.previousCredentials, ExtensionIDs: n.extensionIDs, RemoteSSRCs: map[uint32]string{},
		SessionID: n.sessionID, Version: n.version, LastOfferID: n.lastOfferID, NextMid: n.nextMid,
	}
	for index, s := range n.sections {
		saved.Sections[index] = s.takeSnapshot()
	}
	for ssrc, mid := range n.ssrcs {
		if mid != localOwner {
			saved.RemoteSSRCs[ssrc] = mid
		}
	}
	if n.lastReply != nil {
		saved.LastReply = new(*n.lastReply)
		saved.LastReply.SDP = ""
	}
	var encoded bytes.Buffer
	if gob.NewEncoder(&encoded).Encode(saved) != nil {
		return nil
	}
	return encoded.Bytes()
}

// Restore returns a Negotiator that continues the one whose EncodeSnapshot has returned data. It keeps that one's
// credentials and fingerprint, and takes its candidates and SSRCs from config. Its intent is what it sends.
func Restore(config Config, data []byte) (*Negotiator, error) {
	var saved snapshot
	if gob.NewDecoder(bytes.NewReader(data)).Decode(&saved) != nil {
		return nil, ErrMalformedSnapshot
	}
	n := &Negotiator{
		config: config, intent: intent{rejected: map[string]bool{}}, ssrcs: ssrcRegistry{}, bundleTag: saved.BundleTag,
		local: saved.Local, remote: saved.Remote, previousCredentials: saved.PreviousCredentials, extensionIDs: saved.ExtensionIDs,
		lastReply: saved.LastReply, sessionID: saved.SessionID, version: saved.Version, lastOfferID: saved.LastOfferID, nextMid: saved.NextMid,
	}
	n.local.Candidates = config.Candidates
	maps.Copy(n.ssrcs, saved.RemoteSSRCs)
	sections := make([]section, len(saved.Sections))
	for index, s := range saved.Sections {
		if sections[index] = s.restoreSection(); s.Local.SSRC != 0 {
			n.ssrcs[s.Local.SSRC] = localOwner
		}
	}
	n.setStableSections(sections, &Output{})
	n.SetIntent(n.ListSentTracks())
	return n, nil
}

// ListSentTracks returns the tracks of Sending.
func (n *Negotiator) ListSentTracks() (tracks []Track) {
	for index := range n.sections {
		if s := &n.sections[index]; s.local.trackID != "" {
			tracks = append(tracks, s.getLocalTrack())
		}
	}
	return tracks
}

// RenewSSRCs makes the next offer give new SSRCs to the tracks that it sends on any of ssrcs. It reports whether there is one.
func (n *Negotiator) RenewSSRCs(ssrcs []uint32) (needsOffer bool) {
	n.expiredSSRCs = ssrcs
	needsOffer = slices.ContainsFunc(n.sending, func(stream table.Stream) bool { return slices.Contains(ssrcs, stream.SSRC) })
	n.intent.dirty = n.intent.dirty || needsOffer
	return needsOffer
}

func (s section) takeSnapshot() sectionSnapshot {
	return sectionSnapshot{
		Mid: s.mid, Protocol: s.protocol, Kind: s.kind, Codec: s.codec, Owned: s.owned, Rejected: s.rejected, RemoteSends: s.remoteSends,
		LocalPayloadType: s.localPayloadType, RemotePayloadType: s.remotePayloadType, RTXPayloadType: s.rtxPayloadType,
		Extensions: s.extensions, RIDs: s.rids, Local: s.local.takeSnapshot(), Remote: s.remote.takeSnapshot(),
	}
}

func (s sectionSnapshot) restoreSection() section {
	return section{
		mid: s.Mid, protocol: s.Protocol, kind: s.Kind, codec: s.Codec, owned: s.Owned, rejected: s.Rejected, remoteSends: s.RemoteSends,
		localPayloadType: s.LocalPayloadType, remotePayloadType: s.RemotePayloadType, rtxPayloadType: s.RTXPayloadType,
		extensions: s.Extensions, rids: s.RIDs, local: s.Local.restoreSource(), remote: s.Remote.restoreSource(),
	}
}

func (s source) takeSnapshot() sourceSnapshot {
	return sourceSnapshot{
		TrackID: s.trackID, SSRC: s.ssrc, SyncGroup: s.syncGroup, SpareGroup: s.spareGroup,
		UpperSSRCs: s.upperSSRCs, RTXSSRCs: s.rtxSSRCs, RIDs: s.rids, IsStereo: s.isStereo,
	}
}

func (s sourceSnapshot) restoreSource() source {
	return source{
		trackID: s.TrackID, ssrc: s.SSRC, syncGroup: s.SyncGroup, spareGroup: s.SpareGroup,
		upperSSRCs: s.UpperSSRCs, rtxSSRCs: s.RTXSSRCs, rids: s.RIDs, isStereo: s.IsStereo,
	}
}
