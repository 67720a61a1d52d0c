package compose

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/protocol"
)

// endOfTime ends an interval that lasts beyond the video.
const endOfTime = time.Duration(math.MaxInt64)

// groupPeriod is a time in which the breakout groups do not change.
type groupPeriod struct {
	interval
	groups protocol.Groups
	// shownGroup is the group whose members' view the video has.
	shownGroup string
}

// audience tells what the video may show at each time. Its periods are in order, and cover the whole video.
type audience []groupPeriod

// newAudience follows config.Follow or config.Group through timeline. It returns an error if the lesson has neither.
func newAudience(config Config, timeline []TimelineEntry) (periods audience, _ error) {
	var groups protocol.Groups
	for _, entry := range timeline {
		switch {
		case entry.Type == archive.EntryStarted:
			groups = entry.Groups
		case entry.Event != nil && entry.Event.Type == protocol.EventGroups:
			groups = groups.Apply(entry.Event.GroupChanges)
		default:
			continue
		}
		start := time.Duration(0)
		if last := len(periods) - 1; last >= 0 {
			start = time.Duration(entry.Offset * float64(time.Second))
			periods[last].end = start
		}
		periods = append(periods, groupPeriod{interval{start, endOfTime}, groups, selectShownGroup(config, groups)})
	}
	if names := periods.listGroups(); config.Group != "" && config.Group != protocol.MainGroup && !slices.Contains(names, config.Group) {
		return nil, fmt.Errorf("the lesson has no group %.80q; its groups are %q", config.Group, names)
	}
	return periods, nil
}

// selectShownGroup returns the main group while config.Group has no member.
func selectShownGroup(config Config, groups protocol.Groups) string {
	if config.Follow != "" {
		return protocol.GetReceivedGroup(groups.GetGroup(config.Follow))
	}
	if len(groups.ListMembers()[config.Group]) > 0 {
		return config.Group
	}
	return protocol.MainGroup
}

// listGroups returns the sorted names of the groups that ever had a member, without the reserved ones.
func (a audience) listGroups() []string {
	names := map[string]bool{}
	for _, period := range a {
		for _, group := range period.groups {
			names[group] = true
		}
	}
	delete(names, protocol.AllGroups)
	return slices.Sorted(maps.Keys(names))
}

// listExcludedTimes returns the times at which the shown group does not receive identity.
func (a audience) listExcludedTimes(identity string) (times []interval) {
	for _, period := range a {
		if group := period.groups.GetGroup(identity); group == protocol.AllGroups || group == period.shownGroup {
			continue
		}
		if last := len(times) - 1; last >= 0 && times[last].end == period.start {
			times[last].end = period.end
		} else {
			times = append(times, period.interval)
		}
	}
	return times
}

// excludesEntry reports whether entry is a message for another group than the shown one.
func (a audience) excludesEntry(entry TimelineEntry) bool {
	if entry.Event == nil || entry.Event.Message == nil {
		return false
	}
	now := time.Duration(entry.Offset * float64(time.Second))
	shownGroup := a[slices.IndexFunc(a, func(period groupPeriod) bool { return now < period.end })].shownGroup
	return cmp.Or(entry.Event.Message.Group, shownGroup) != shownGroup
}
