package room

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/room/roompb"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

// A session's quality has two sources. Its outages follow from the presence events, so they are exact. Its measurements
// are taken by the active replica, which passes them to the standby and only rarely saves them.

// SessionKey is the start of a SecretHash. It names a session among those of one room.
type SessionKey uint64

// GetKey returns the SessionKey of h.
func (h SecretHash) GetKey() SessionKey {
	return SessionKey(binary.BigEndian.Uint64(h[:]))
}

// QualitySummaries has the measurements of a room's sessions.
type QualitySummaries map[SessionKey]quality.Summary

// SessionQuality is the record of one session so far.
type SessionQuality struct {
	Summary quality.Summary
	// ReconnectCount is the number of times that its presence became protocol.PresenceReconnecting.
	ReconnectCount uint64
	// ReconnectingDuration omits the time after ReconnectingSince, which is zero while the session is connected.
	ReconnectingDuration time.Duration
	ReconnectingSince    time.Time
	// Duration is set only in the result of Session.CompleteQuality.
	Duration time.Duration
}

// QualityReport is the public form of a SessionQuality. docs/quality.md describes its fields.
type QualityReport struct {
	DurationSeconds     float64 `json:"duration_s"`
	ReconnectCount      uint64  `json:"reconnect_count"`
	ReconnectingSeconds float64 `json:"reconnecting_s"`
	quality.SummaryReport
}

// Describe returns the public form of a result of Session.CompleteQuality.
func (q SessionQuality) Describe() QualityReport {
	toSeconds := func(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
	return QualityReport{
		DurationSeconds: toSeconds(q.Duration), ReconnectCount: q.ReconnectCount, ReconnectingSeconds: toSeconds(q.ReconnectingDuration),
		SummaryReport: q.Summary.Describe(),
	}
}

// CompleteQuality returns the record of s as if it ended at the time now. measured may be newer than the saved summary.
func (s *Session) CompleteQuality(measured quality.Summary, now time.Time) SessionQuality {
	completed := s.Quality
	completed.Summary.Adopt(measured)
	completed.recordPresence(protocol.PresenceConnected, now)
	if !s.JoinedAt.IsZero() {
		completed.Duration = max(now.Sub(s.JoinedAt), 0)
	}
	return completed
}

// recordPresence follows a protocol.EventPresence at the time now. That may precede the last one, which another node's clock gave.
func (q *SessionQuality) recordPresence(presence protocol.Presence, now time.Time) {
	if !q.ReconnectingSince.IsZero() {
		q.ReconnectingDuration += max(now.Sub(q.ReconnectingSince), 0)
	}
	if q.ReconnectingSince = (time.Time{}); presence == protocol.PresenceReconnecting {
		q.ReconnectCount, q.ReconnectingSince = q.ReconnectCount+1, now
	}
}

// SaveQuality records the summaries that have more samples than those of the state. It needs the finalization.
func (b *BatchBuilder) SaveQuality() {
	newer := QualitySummaries{}
	for _, session := range b.State.sessions {
		if measured := b.getMeasuredQuality(session); measured.SampleCount > session.Quality.Summary.SampleCount {
			newer[session.SecretHash.GetKey()] = measured
		}
	}
	if len(newer) > 0 && b.State.IsFinalized {
		b.appendRecord(Record{Quality: newer})
	}
}

func (b *BatchBuilder) getMeasuredQuality(session *Session) quality.Summary {
	if b.GetMeasuredQuality == nil {
		return quality.Summary{}
	}
	return b.GetMeasuredQuality(session.SecretHash)
}

// completeQuality returns the record of the session that event ends, or nil.
func (b *BatchBuilder) completeQuality(event protocol.Event) *SessionQuality {
	index, isLive := b.State.SearchIdentity(event.Identity)
	if !isLive || event.Type != protocol.EventLeft && event.Type != protocol.EventReplaced {
		return nil
	}
	session := b.State.sessions[index]
	return new(session.CompleteQuality(b.getMeasuredQuality(session), b.Batch.Time))
}

func (s *State) storeQuality(summaries QualitySummaries) {
	for index, session := range s.sessions {
		if summary, found := summaries[session.SecretHash.GetKey()]; found {
			s.copySession(index).Quality.Summary = summary
		}
	}
}

// Encode returns the form of q for another node.
func (q QualitySummaries) Encode() []byte {
	return marshalMessage(encodeQualitySummaries(q))
}

// DecodeQualitySummaries is the inverse of QualitySummaries.Encode.
func DecodeQualitySummaries(data []byte) (QualitySummaries, error) {
	var stored roompb.QualitySummaries
	err := proto.Unmarshal(data, &stored)
	return decodeQualitySummaries(&stored), err
}

func encodeQualitySummaries(summaries QualitySummaries) *roompb.QualitySummaries {
	if summaries == nil {
		return nil
	}
	return &roompb.QualitySummaries{Entries: convertAll(slices.Sorted(maps.Keys(summaries)), func(key SessionKey) *roompb.QualityEntry {
		return &roompb.QualityEntry{SessionKey: uint64(key), Summary: encodeSummary(summaries[key])}
	})}
}

func decodeQualitySummaries(stored *roompb.QualitySummaries) QualitySummaries {
	if stored == nil {
		return nil
	}
	summaries := QualitySummaries{}
	for _, entry := range stored.Entries {
		summaries[SessionKey(entry.SessionKey)] = decodeSummary(entry.Summary)
	}
	return summaries
}

func encodeSummary(summary quality.Summary) []uint64 {
	if summary.SampleCount == 0 {
		return nil
	}
	return convertAll(summary.ListFields(), func(field *uint64) uint64 { return *field })
}

func decodeSummary(values []uint64) (summary quality.Summary) {
	for index, field := range summary.ListFields() {
		if index < len(values) {
			*field = values[index]
		}
	}
	return summary
}

func encodeSessionQuality(q *SessionQuality) *roompb.SessionQuality {
	return &roompb.SessionQuality{
		Summary: encodeSummary(q.Summary), ReconnectCount: q.ReconnectCount, ReconnectingMs: q.ReconnectingDuration.Milliseconds(),
		ReconnectingSinceUnixMs: encodeTime(q.ReconnectingSince), DurationMs: q.Duration.Milliseconds(),
	}
}

func decodeSessionQuality(stored *roompb.SessionQuality) *SessionQuality {
	return &SessionQuality{
		Summary: decodeSummary(stored.GetSummary()), ReconnectCount: stored.GetReconnectCount(),
		ReconnectingDuration: time.Duration(stored.GetReconnectingMs()) * time.Millisecond,
		ReconnectingSince:    decodeTime(stored.GetReconnectingSinceUnixMs()), Duration: time.Duration(stored.GetDurationMs()) * time.Millisecond,
	}
}
