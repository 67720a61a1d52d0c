package replica

import (
	"hash/crc32"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
)

const (
	// qualityFeedInterval separates the summaries for the standby. With the feed's own delay it bounds what a move loses.
	qualityFeedInterval = 3 * quality.SampleInterval
	// An owner saves the summaries after 1 to 2 times minQualitySaveInterval, which bounds what the loss of both replicas
	// loses. 6,000 rooms then add 22 commits a second. The random part spreads the rooms of one failover.
	minQualitySaveInterval = 3 * time.Minute
)

// Measurements is the Input that has the engine's measurements of one quality.SampleInterval, by the id of their table.Transport.
type Measurements struct {
	ByTransportID map[uint64]quality.Measurement
}

// MeasuredQuality is what an active replica knows of its sessions at the time MeasuredAt. It is immutable.
type MeasuredQuality struct {
	MeasuredAt time.Time
	Summaries  room.QualitySummaries
	// Current omits the sessions that have no connected transport.
	Current map[room.SessionKey]quality.Measurement
}

// qualityLog accumulates the measurements of a replica's sessions. It outlives epochs, and continues from the owner's
// feed or from the store, whichever has more samples.
type qualityLog struct {
	// summaries is replaced, and never modified.
	summaries room.QualitySummaries
	// feed is the encoding of summaries at the uptime nextFeedAt - qualityFeedInterval.
	feed       []byte
	nextFeedAt time.Duration
	// nextSaveAt is 0 while every measurement of this replica is saved.
	nextSaveAt time.Duration
}

func (input Measurements) applyTo(r *Replica) {
	measured := &MeasuredQuality{MeasuredAt: r.now, Summaries: room.QualitySummaries{}, Current: map[room.SessionKey]quality.Measurement{}}
	nodeID := crc32.ChecksumIEEE([]byte(r.config.Node.Incarnation))
	for _, session := range r.sessions {
		if session.transport == nil {
			continue
		}
		if measurement, found := input.ByTransportID[uint64(session.transport.connection)]; found {
			measured.Current[session.hash.GetKey()] = measurement
		}
	}
	for _, stored := range r.state.Sessions() {
		key, summary := stored.SecretHash.GetKey(), stored.Quality.Summary
		summary.Adopt(r.qualityLog.summaries[key])
		if measurement, found := measured.Current[key]; found {
			summary.Add(measurement, nodeID)
		}
		measured.Summaries[key] = summary
	}
	r.qualityLog.replaceSummaries(r.uptime, measured.Summaries)
	if r.qualityLog.nextSaveAt == 0 {
		r.qualityLog.nextSaveAt = r.uptime + minQualitySaveInterval + time.Duration(r.config.Random.Int64N(int64(minQualitySaveInterval)))
	}
	r.effects.Quality = measured
}

func (l *qualityLog) replaceSummaries(uptime time.Duration, summaries room.QualitySummaries) {
	if l.summaries = summaries; uptime >= l.nextFeedAt {
		// Half a sample less keeps a sample that is slightly early from waiting for the next one.
		l.feed, l.nextFeedAt = summaries.Encode(), uptime+qualityFeedInterval-quality.SampleInterval/2
	}
}

// adoptFeed takes a Follow.Quality, which lists every session of the owner. It ignores one that it cannot decode,
// because no measurement is worth the room's standby.
func (l *qualityLog) adoptFeed(feed []byte) {
	fed, err := room.DecodeQualitySummaries(feed)
	if len(fed) == 0 || err != nil {
		return
	}
	for key, summary := range fed {
		summary.Adopt(l.summaries[key])
		fed[key] = summary
	}
	l.summaries, l.feed = fed, feed
}

func (l *qualityLog) getSummary(hash room.SecretHash) quality.Summary {
	return l.summaries[hash.GetKey()]
}

// saveIfDue adds the summaries to batch, which may have no other record.
func (l *qualityLog) saveIfDue(uptime time.Duration, batch *room.BatchBuilder) {
	if l.nextSaveAt != 0 && uptime >= l.nextSaveAt {
		l.nextSaveAt = 0
		batch.SaveQuality()
	}
}
