package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
)

// Impact describes how the node faults affected a selection of rooms.
type Impact struct {
	RoomCount    int           `json:"rooms"`
	Participants int           `json:"participants"`
	Faults       []FaultImpact `json:"faults"`
	// Untouched covers the rooms whose owners had no fault, by class of link.
	Untouched []UntouchedRooms `json:"untouched_rooms"`
}

// FaultImpact covers one class of link and the node faults that have the same action and scheduled time.
type FaultImpact struct {
	Action    string  `json:"action"`
	AtSeconds float64 `json:"at_seconds"`
	// Participants were on a failing node. Those that were not restored are missing in Interruption.
	Participants int `json:"participants"`
	Interruption
}

// UntouchedRooms has the totals of the measured phase for one class of link.
type UntouchedRooms struct {
	Link         string `json:"link"`
	RoomCount    int    `json:"rooms"`
	Participants int    `json:"participants"`
	MoveCount    int    `json:"moves"`
	checker.PacketCounts
}

type faultKey struct {
	scheduledAt time.Duration
	action      string
}

type faultSamples struct {
	exposures     []checker.Exposure
	interruptions []checker.Interruption
}

// impactSamples collects the arguments of an Impact from one or more generators.
type impactSamples struct {
	rooms  []checker.RoomSummary
	faults map[faultKey]faultSamples
}

// addRooms adds the samples of all rooms except excludedRooms.
func (s *impactSamples) addRooms(measured *checker.Measurements, excludedRooms []string) {
	isIncluded := map[string]bool{}
	for _, room := range measured.Rooms {
		if !slices.Contains(excludedRooms, room.Name) {
			isIncluded[room.Name], s.rooms = true, append(s.rooms, room)
		}
	}
	if s.faults == nil {
		s.faults = map[faultKey]faultSamples{}
	}
	for action, exposures := range measured.Exposures {
		for _, exposure := range exposures {
			if key := (faultKey{exposure.ScheduledAt, action}); isIncluded[exposure.Room] {
				s.faults[key] = faultSamples{append(s.faults[key].exposures, exposure), s.faults[key].interruptions}
			}
		}
		for _, sample := range measured.Interruptions[action] {
			if key := (faultKey{sample.ScheduledAt, action}); isIncluded[sample.Room] {
				s.faults[key] = faultSamples{s.faults[key].exposures, append(s.faults[key].interruptions, sample)}
			}
		}
	}
}

// summarize orders the faults by time, and omits the classes of link without participants.
func (s *impactSamples) summarize() Impact {
	impact := Impact{RoomCount: len(s.rooms), Faults: []FaultImpact{}, Untouched: []UntouchedRooms{}}
	for _, room := range s.rooms {
		impact.Participants += room.Participants
	}
	keys := slices.SortedFunc(maps.Keys(s.faults), func(a, b faultKey) int {
		return cmp.Or(cmp.Compare(a.scheduledAt, b.scheduledAt), cmp.Compare(a.action, b.action))
	})
	for _, key := range keys {
		for _, class := range linkClasses {
			if fault := s.summarizeFault(key, class); fault.Participants > 0 {
				impact.Faults = append(impact.Faults, fault)
			}
		}
	}
	for _, class := range linkClasses {
		if untouched := s.summarizeUntouched(class); untouched.RoomCount > 0 {
			impact.Untouched = append(impact.Untouched, untouched)
		}
	}
	return impact
}

func (s *impactSamples) summarizeFault(key faultKey, class linkClass) FaultImpact {
	samples := s.faults[key]
	fault := FaultImpact{
		Action: key.action, AtSeconds: key.scheduledAt.Seconds(),
		Interruption: summarizeLinkClass(class.name, class.selectSamples(samples.interruptions)),
	}
	for _, exposure := range samples.exposures {
		if class.contains(exposure.RTT) {
			fault.Participants++
		}
	}
	return fault
}

func (s *impactSamples) summarizeUntouched(class linkClass) UntouchedRooms {
	total := UntouchedRooms{Link: class.name}
	for _, room := range s.rooms {
		if !room.HasOwnerFault && class.contains(room.RTT) {
			total.RoomCount++
			total.Participants += room.Participants
			total.MoveCount += room.MoveCount
			total.AddPackets(room.PacketCounts)
		}
	}
	return total
}

// writeTables prints nothing without rooms.
func (i *Impact) writeTables(text *strings.Builder, title string) {
	if i.RoomCount == 0 {
		return
	}
	fmt.Fprintf(text, "\n%s: %d participants in %d rooms\n", title, i.Participants, i.RoomCount)
	const faultFormat = "%-22s %-17s %7v %8v %23s %23s %10s %16s\n"
	fmt.Fprintf(text, faultFormat, "Fault", "Link", "clients", "restored", "restore p50/p99/max", "audio gap p50/p99/max", "audio lost", "keyframes/videos")
	for _, f := range i.Faults {
		fmt.Fprintf(text, faultFormat, fmt.Sprintf("%s at %.4gs", f.Action, f.AtSeconds), f.Link, f.Participants, f.Restore.Count,
			fmt.Sprintf("%.0f/%.0f/%.0f", f.Restore.P50, f.Restore.P99, f.Restore.Max), fmt.Sprintf("%.0f/%.0f/%.0f", f.AudioGap.P50, f.AudioGap.P99, f.AudioGap.Max),
			formatPercentage(f.AudioPacketsLost, f.AudioPacketsDue), fmt.Sprintf("%d/%d", f.Keyframes, f.Videos))
	}
	const untouchedFormat = "%-22s %-17s %7v %8v %7v %12s %10s\n"
	fmt.Fprintf(text, untouchedFormat, "No fault of the owner", "Link", "clients", "rooms", "moves", "packets lost", "audio lost")
	for _, u := range i.Untouched {
		fmt.Fprintf(text, untouchedFormat, "", u.Link, u.Participants, u.RoomCount, u.MoveCount,
			formatPercentage(u.PacketsLost, u.PacketsLost+u.PacketsDelivered), formatPercentage(u.AudioPacketsLost, u.AudioPacketsLost+u.AudioPacketsDelivered))
	}
}

func formatPercentage(part, total uint64) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", 100*float64(part)/float64(total))
}
