package scenario

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	maxBurstChanges                  = 1000
	minMeanInterval                  = 100 * time.Millisecond
	minStarvedCores, maxStarvedCores = 0.001, 64
)

// basicActions are those that RandomFaults can draw.
var basicActions = []Action{
	KillNode, RestartNode, RollingRestart, PauseNode, PartitionNode,
	KillStoreMember, PauseStoreMember, SwitchNetwork, DisconnectClients, ChangeBurst,
}

var allSides = []Side{SideStore, SidePeers, SideClients}

// actionKeys lists the parameters of each action.
var actionKeys = map[Action]struct{ required, optional []string }{
	KillNode:          {[]string{"node"}, []string{"restart_after"}},
	RestartNode:       {[]string{"node"}, []string{"restart_after", "rollback"}},
	RollingRestart:    {[]string{"interval"}, []string{"rollback"}},
	PauseNode:         {[]string{"node", "for"}, []string{"cycle"}},
	PartitionNode:     {[]string{"node", "for", "from"}, []string{"direction"}},
	StarveNode:        {[]string{"node", "for", "cores"}, nil},
	LimitNodeLink:     {[]string{"node", "for", "down_kbps"}, nil},
	KillStoreMember:   {[]string{"member"}, []string{"restart_after", "wipe"}},
	PauseStoreMember:  {[]string{"member", "for"}, nil},
	SwitchNetwork:     {[]string{"fraction"}, []string{"rooms", "gap", "over", "notify", "udp_blocked"}},
	DisconnectClients: {[]string{"fraction", "for"}, []string{"rooms", "over", "cycle"}},
	ChangeBurst:       {[]string{"fraction", "changes"}, []string{"rooms", "over"}},
	LimitBandwidth:    {[]string{"fraction", "down_kbps", "for"}, []string{"rooms", "over", "switch"}},
	StarveClients:     {[]string{"rooms", "for", "cores"}, nil},
	BlockNode:         {[]string{"node", "fraction", "for"}, []string{"rooms", "over"}},
	KillRegion:        {[]string{"region"}, []string{"restart_after"}},
	PauseRegion:       {[]string{"region", "for"}, nil},
	PartitionRegion:   {[]string{"region", "for"}, nil},
	RandomFaults:      {[]string{"for", "mean_interval"}, []string{"actions"}},
}

func (s *Scenario) parseEvents(v value) {
	eventCount := 0
	for _, item := range v.parseList(0) {
		event := s.parseEvent(item)
		if *v.firstError != nil {
			return
		}
		s.validateEvent(item, event)
		eventCount++
		if event.Action == RandomFaults {
			eventCount += int(event.For / event.Interval)
		}
		if eventCount > MaxListItems {
			item.failf("the events up to this one expand to about %d, the limit is %d", eventCount, MaxListItems)
		}
		s.Events = append(s.Events, event)
	}
}

func (s *Scenario) parseEvent(v value) Event {
	action, found := v.parseMapping()["action"]
	if !found {
		v.failf("key action is required")
		return Event{}
	}
	event := Event{Action: parseChoice(action, slices.Concat(basicActions, []Action{StarveNode, LimitNodeLink, LimitBandwidth, StarveClients, BlockNode, RandomFaults}, regionActions))}
	event.Notify = event.Action == SwitchNetwork
	if event.Action == StarveClients {
		event.Fraction = 1
	}
	if event.Action == KillNode || event.Action == KillStoreMember || event.Action == KillRegion {
		event.RestartAfter = MaxDuration
	}
	parsers := s.newParameterParsers(&event)
	fields := []field{required("at", parsers["at"]), required("action", func(value) {})}
	for _, key := range actionKeys[event.Action].required {
		fields = append(fields, required(key, parsers[key]))
	}
	for _, key := range actionKeys[event.Action].optional {
		fields = append(fields, optional(key, parsers[key]))
	}
	v.parseFields(fields...)
	return event
}

func (s *Scenario) newParameterParsers(e *Event) map[string]func(value) {
	memberKeywords := map[string]int{"leader": LeaderMember}
	if e.Action == PauseStoreMember {
		memberKeywords["all"] = AllMembers
	}
	return map[string]func(value){
		"at":     func(v value) { e.At = v.parseDuration(0, s.Duration) },
		"node":   func(v value) { e.Node, e.Room = s.parseNodeSelector(v) },
		"member": func(v value) { e.Member = v.parseIndex(s.Cluster.StoreMemberCount, memberKeywords) },
		"region": func(v value) {
			s.Cluster.requireRegions(v)
			e.Region = v.parseIndex(s.Cluster.Regions.Count, memberKeywords)
		},
		"restart_after": func(v value) { e.RestartAfter = v.parseDuration(0, MaxDuration) },
		"for":           func(v value) { e.For = v.parseDuration(0, MaxDuration) },
		"cycle":         e.Cycle.parse,
		"interval":      func(v value) { e.Interval = v.parseDuration(0, MaxDuration) },
		"mean_interval": func(v value) { e.Interval = v.parseDuration(minMeanInterval, MaxDuration) },
		"from":          func(v value) { e.From = parseChoices(v, allSides) },
		"direction":     func(v value) { e.Direction = parseChoice(v, []Direction{Outgoing, Incoming}) },
		"cores":         func(v value) { e.Cores = v.parseNumber(minStarvedCores, maxStarvedCores) },
		"wipe":          func(v value) { e.Wipe = v.parseBool() },
		"fraction":      func(v value) { e.Fraction = v.parseFraction() },
		"rooms":         func(v value) { e.Group = parseChoice(v, s.listGroupNames()) },
		"gap":           func(v value) { e.Gap = v.parseDuration(0, MaxDuration) },
		"over":          func(v value) { e.Over = v.parseDuration(0, MaxDuration) },
		"notify":        func(v value) { e.Notify = v.parseBool() },
		"udp_blocked":   func(v value) { e.UDPBlocked = new(v.parseBool()) },
		"down_kbps":     func(v value) { e.DownKbps = float64(v.parseInteger(1, maxLinkKbps)) },
		"switch":        func(v value) { e.IsSwitch = v.parseBool() },
		"rollback":      func(v value) { e.IsRollback = v.parseBool() },
		"changes":       func(v value) { e.ChangeCount = v.parseInteger(1, maxBurstChanges) },
		"actions":       func(v value) { e.Actions = parseChoices(v, s.Cluster.listRecoverableActions()) },
	}
}

// parseNodeSelector returns the values of Event.Node and Event.Room.
func (s *Scenario) parseNodeSelector(v value) (node int, room string) {
	if v.node.Kind != yaml.MappingNode {
		return v.parseIndex(s.Cluster.NodeCount, map[string]int{"busiest": BusiestNode}), ""
	}
	if keyCount := len(v.parseMapping()); keyCount != 1 {
		v.failf("got %d keys, expected either owner_of or standby_of", keyCount)
	}
	v.parseFields(
		optional("owner_of", func(v value) { node, room = OwnerNode, s.parseRoomName(v) }),
		optional("standby_of", func(v value) { node, room = StandbyNode, s.parseRoomName(v) }),
	)
	return node, room
}

func (s *Scenario) parseRoomName(v value) string {
	for _, group := range s.Groups {
		suffix, hasPrefix := strings.CutPrefix(v.node.Value, group.Name+"-")
		index, err := strconv.Atoi(suffix)
		if hasPrefix && err == nil && suffix == strconv.Itoa(index) && index >= 0 && index < group.RoomCount*s.countWaves(&group) {
			return v.node.Value
		}
	}
	v.reject("a room of the scenario, such as %s-0", s.Groups[0].Name)
	return ""
}

func (c *PauseCycle) parse(v value) {
	v.parseFields(
		required("stop", func(v value) { c.Stop = v.parseDuration(time.Millisecond, MaxDuration) }),
		required("run", func(v value) { c.Run = v.parseDuration(time.Millisecond, MaxDuration) }),
	)
}

func (s *Scenario) validateEvent(v value, event Event) {
	if event.Wipe && !s.Cluster.toleratesMemberLoss() {
		v.failf("wipe needs a quorum of other members, but store_members is %d", s.Cluster.StoreMemberCount)
	}
	if event.Action == BlockNode && event.Node < 0 {
		v.failf("block_node needs the index of a node")
	}
	if event.Direction == Incoming && slices.Contains(event.From, SideStore) {
		v.failf("direction is incoming and from lists store, but the store opens no connection to a node")
	}
}

func (s *Scenario) listGroupNames() (names []string) {
	for _, group := range s.Groups {
		names = append(names, group.Name)
	}
	return names
}
