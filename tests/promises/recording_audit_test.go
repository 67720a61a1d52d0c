package promises_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxUnnamedLoss is the 1 s from which a timeline names a gap, plus the time that a packet takes to the recorder.
	maxUnnamedLoss = time.Second + transitDuration
	// maxCrashLoss is what docs/recording.md promises for a killed recorder.
	maxCrashLoss = 2 * time.Second
)

// timelineEntry is a line of timeline.jsonl, as docs/recording.md describes it.
type timelineEntry struct {
	Time, End                          time.Time
	Type, Room, File, Identity, Reason string
	TrackID                            string `json:"track_id"`
	Event                              *protocol.Event
}

// savedPart is what one recorder has saved without an interruption.
type savedPart struct {
	directory string
	entries   []timelineEntry
	end       time.Time
	// sendTimes has, by track id, those of the saved packets in ascending order.
	sendTimes map[string][]time.Duration
}

func (p *savedPart) String() string { return p.directory }

// recordingAudit finds the run's payloads in the recorders' files. It shares no code with the recorder.
type recordingAudit struct {
	*recordings
	findings
	partsByRoom map[string][]*savedPart
}

func (r *run) assertValidRecordings() {
	a := &recordingAudit{r.recordings, newFindings(), map[string][]*savedPart{}}
	paths, err := filepath.Glob(filepath.Join(a.directory, "*", "*", "*", "timeline.jsonl"))
	require.NoError(r.t, err)
	for _, path := range paths {
		a.checkPart(filepath.Dir(path))
	}
	for trackID, deliveries := range a.deliveries {
		a.checkCompleteness(trackID, deliveries)
	}
	a.assertNoViolation(r.t, "recordings")
	assert.NotZero(r.t, a.counts["saved packets"], "no recorder has saved a packet")
}

func (a *recordingAudit) checkPart(directory string) {
	part := &savedPart{directory: directory, sendTimes: map[string][]time.Duration{}}
	content, err := os.ReadFile(filepath.Join(directory, "timeline.jsonl"))
	require.NoError(a.run.t, err)
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var entry timelineEntry
		require.NoError(a.run.t, json.Unmarshal(line, &entry), directory)
		part.entries = append(part.entries, entry)
	}
	if len(part.entries) == 0 {
		return // The recorder was killed before its first flush.
	}
	a.counts["parts"]++
	room := a.run.rooms[slices.IndexFunc(a.run.rooms, func(r *room) bool { return r.name == part.entries[0].Room })]
	a.partsByRoom[room.name] = append(a.partsByRoom[room.name], part)
	a.checkEnd(part)
	a.checkEvents(part, room.permissions)
	for _, entry := range part.entries {
		if entry.Type == "file_started" {
			a.checkFile(part, entry, room.permissions)
		}
	}
}

// checkEnd sets part.end. A part without the line stopped must end within maxCrashLoss before a kill.
func (a *recordingAudit) checkEnd(part *savedPart) {
	if last := part.entries[len(part.entries)-1]; last.Type == "stopped" {
		part.end = last.Time
		return
	}
	content, _ := os.ReadFile(filepath.Join(part.directory, "saved-until.txt"))
	if part.end.UnmarshalText(bytes.TrimSpace(content)) != nil {
		part.end = part.entries[0].Time
	}
	a.counts["parts of a killed recorder"]++
	if !slices.ContainsFunc(a.killTimes, func(kill time.Time) bool { return kill.Sub(part.end).Abs() <= maxCrashLoss }) {
		a.reportViolation("a part ends early", part, "at %v, and the kills were at %v", part.end, a.killTimes)
	}
}

// checkEvents compares the timeline with the events that the participants have applied.
func (a *recordingAudit) checkEvents(part *savedPart, log *permissionLog) {
	var previous uint64
	for _, entry := range part.entries {
		event := entry.Event
		if event == nil {
			continue
		}
		a.counts["saved events"]++
		if event.Sequence <= previous {
			a.reportViolation("events are out of order", part, "%d follows %d", event.Sequence, previous)
		}
		for sequence := previous + 1; previous > 0 && sequence < event.Sequence; sequence++ {
			if omitted, isKnown := log.events[sequence]; isKnown && belongsInTimeline(omitted.Event) {
				a.reportViolation("an event is missing", part, "%+v", omitted.Event)
			}
		}
		previous = event.Sequence
		if event.Message != nil && len(event.Message.To) > 0 {
			a.reportViolation("a private message is saved", part, "%+v", *event.Message)
		}
		if applied, isKnown := log.events[event.Sequence]; isKnown && applied.Type != protocol.EventSkipped && !assert.ObjectsAreEqual(applied.Event, *event) {
			a.reportViolation("an event differs", part, "%+v, expected %+v", *event, applied.Event)
		}
	}
}

func belongsInTimeline(event protocol.Event) bool {
	isPrivate := event.Message != nil && len(event.Message.To) > 0
	return !isPrivate && !slices.Contains([]protocol.EventType{protocol.EventSubscribed, protocol.EventUnsubscribed, protocol.EventSkipped}, event.Type)
}

// checkFile relies on the container storing each payload unchanged.
func (a *recordingAudit) checkFile(part *savedPart, started timelineEntry, log *permissionLog) {
	content, err := os.ReadFile(filepath.Join(part.directory, started.File))
	require.NoError(a.run.t, err)
	a.counts["files"]++
	publishers := a.run.capture.publishers
	if publishers[started.TrackID] != started.Identity {
		a.reportViolation("a file has another identity", part, "%+v, expected %s", started, publishers[started.TrackID])
	}
	var previous payloadSuffix
	previousLayer := -1
	for offset := range max(len(content)-trackIDBytes, 0) {
		trackID := content[offset : offset+trackIDBytes]
		var packet payloadSuffix
		if publishers[string(trackID)] == "" {
			continue
		}
		if _, err := binary.Decode(content[offset+trackIDBytes:], binary.BigEndian, &packet); err != nil {
			break // A kill has interrupted the write.
		}
		a.counts["saved packets"]++
		// A node that switches layers at a keyframe sends that picture in both. The container omits the first byte of a header.
		layer := slices.IndexFunc([][]byte{vp8KeyframeHeader, largeKeyframeHeader}, func(header []byte) bool { return bytes.HasSuffix(content[:offset], header[1:]) })
		isOtherLayer := packet == previous && min(layer, previousLayer) == 0 && layer != previousLayer
		previousLayer = layer
		switch reason := log.findProhibition(delivery{started.TrackID, started.Identity, hiddenReceiver}, packet.Sent); {
		case string(trackID) != started.TrackID:
			a.reportViolation("a file has two tracks", part, "%s has a packet of %s", started.File, trackID)
		case reason != "":
			a.reportViolation("forbidden media is saved", part, "%s has %+v: %s", started.File, packet, reason)
		case previous.Sent != 0 && packet.Number <= previous.Number && !isOtherLayer:
			a.reportViolation("a packet is repeated or out of order", part, "in %s, %+v follows %+v", started.File, packet, previous)
		}
		previous, part.sendTimes[started.TrackID] = packet, append(part.sendTimes[started.TrackID], packet.Sent)
	}
	slices.Sort(part.sendTimes[started.TrackID])
}

// checkCompleteness requires that a part which was running has each delivered packet, or one near it, or names a gap.
func (a *recordingAudit) checkCompleteness(trackID string, deliveries *trackDeliveries) {
	for _, part := range a.partsByRoom[deliveries.room.name] {
		var missing []time.Duration
		for _, sent := range slices.Sorted(maps.Values(deliveries.sendTimes)) {
			wallTime := a.clockOrigin.Add(sent)
			if wallTime.Sub(part.entries[0].Time) < maxUnnamedLoss || part.end.Sub(wallTime) < maxUnnamedLoss {
				continue
			}
			a.counts["delivered packets in the time of a part"]++
			saved := part.sendTimes[trackID]
			if index, _ := slices.BinarySearch(saved, sent-maxUnnamedLoss); (index == len(saved) || saved[index] > sent+maxUnnamedLoss) && !part.hasGap(trackID, wallTime) {
				missing = append(missing, sent)
			}
		}
		if len(missing) > 0 {
			a.reportViolation("media is missing without a gap", part, "%d packets of %s by %s, sent from %v to %v (%v)",
				len(missing), trackID, a.run.capture.publishers[trackID], missing[0], missing[len(missing)-1], a.clockOrigin.Add(missing[0]).UTC())
		}
	}
}

func (p *savedPart) hasGap(trackID string, wallTime time.Time) bool {
	return slices.ContainsFunc(p.entries, func(gap timelineEntry) bool {
		return gap.Type == "gap" && cmp.Or(gap.TrackID, trackID) == trackID && gap.Time.Sub(wallTime) <= maxUnnamedLoss && wallTime.Sub(gap.End) <= maxUnnamedLoss
	})
}
