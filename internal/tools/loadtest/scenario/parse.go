package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxNameBytes leaves space for the suffixes of room names and identities.
	maxNameBytes        = 128
	maxKbps             = 20_000
	maxKeyframeKB       = 1000
	maxLinkKbps         = 100_000_000
	minFramesPerSecond  = 0.1
	maxFramesPerSecond  = 1000
	maxAudioPacketBytes = 1200
	maxChangesPerMinute = 6000
	maxChangeSkew       = 10
	maxNodeCores        = 1024
	minRepeatInterval   = time.Second
	maxLinkDelay        = 5 * time.Second
	maxFsyncDelay       = 5 * time.Second
	defaultJoinOver     = 2 * time.Second
)

var defaultMedia = Media{
	Audio:         Rate{Kbps: 32, FramesPerSecond: 50},
	Video:         Rate{Kbps: 300, FramesPerSecond: 15},
	Screen:        Rate{Kbps: 600, FramesPerSecond: 5},
	SizeVariation: 0.4,
}

// Parse reads and validates one scenario. An error names the line, the key and the value.
func Parse(reader io.Reader) (*Scenario, error) {
	root, err := decodeDocument(reader)
	if err != nil {
		return nil, err
	}
	s := &Scenario{Name: "unnamed", Seed: 1, Cluster: Cluster{NodeCount: 3, StoreMemberCount: 3}}
	media := defaultMedia
	value{node: root, firstError: &err}.parseFields(
		optional("name", func(v value) { s.Name = parseName(v) }),
		optional("seed", func(v value) { s.Seed = int64(v.parseInteger(math.MinInt, math.MaxInt)) }),
		required("duration", func(v value) { s.Duration = v.parseDuration(time.Millisecond, MaxDuration) }),
		optional("cluster", s.Cluster.parse),
		optional("media", media.parse),
		required("rooms", func(v value) { s.parseGroups(v, media) }),
		optional("events", s.parseEvents),
	)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// addFirstLineNumber names line 1, which the YAML library omits, if that line of data alone causes err.
func addFirstLineNumber(err error, data []byte) error {
	firstLine, _, _ := bytes.Cut(data, []byte("\n"))
	if lineErr := yaml.Unmarshal(firstLine, new(yaml.Node)); lineErr != nil && lineErr.Error() == err.Error() && !strings.Contains(err.Error(), "line ") {
		return fmt.Errorf("line 1: %w", err)
	}
	return err
}

func decodeDocument(reader io.Reader) (*yaml.Node, error) {
	data, err := io.ReadAll(io.LimitReader(reader, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes", MaxFileBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document, extra yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("file is empty, expected at least the keys duration and rooms")
	} else if err != nil {
		return nil, addFirstLineNumber(err, data)
	}
	if err := decoder.Decode(&extra); err == nil {
		return nil, fmt.Errorf("line %d: got a second YAML document, expected one", extra.Line)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return document.Content[0], nil
}

func parseName(v value) string {
	if len(v.node.Value) > maxNameBytes || protocol.ValidateName("name", v.node.Value) != nil {
		v.reject("1 to %d bytes without control characters", maxNameBytes)
	}
	return v.node.Value
}

func (c *Cluster) parse(v value) {
	v.parseFields(
		optional("nodes", func(v value) { c.NodeCount = v.parseInteger(1, MaxNodes) }),
		optional("zones", func(v value) { c.ZoneCount = v.parseInteger(1, MaxNodes) }),
		optional("regions", c.parseRegionCount),
		optional("cells", func(v value) { c.Cells = layout.Cells(v.parseInteger(1, MaxStoreMembers)) }),
		optional("region_rtt", c.parseRegionRTT),
		optional("store_members", func(v value) { c.StoreMemberCount = v.parseInteger(1, MaxStoreMembers) }),
		optional("node_cores", func(v value) { c.NodeCoreCount = v.parseInteger(1, maxNodeCores) }),
		optional("node_capacity", func(v value) { c.NodeCapacity = v.parseInteger(1, math.MaxInt32) }),
		optional("fsync_delay", c.FsyncDelay.parse),
		optional("moving_transport", func(v value) { c.MovesTransports = v.parseBool() }),
	)
	if err := c.Cells.Validate(c.NodeCount, c.StoreMemberCount); err != nil {
		v.failf("%v", err)
	}
}

func (d *FsyncDelay) parse(v value) {
	d.CallInterval = 1
	v.parseFields(
		required("duration", func(v value) { d.Duration = v.parseDuration(time.Millisecond, maxFsyncDelay) }),
		optional("every", func(v value) { d.CallInterval = v.parseInteger(1, math.MaxUint16) }),
	)
}

// parse overrides only the settings that v contains.
func (m *Media) parse(v value) {
	v.parseFields(
		optional("audio", func(v value) { m.Audio.parse(v, "packets_per_second") }),
		optional("video", m.Video.parseVideo),
		optional("screen", m.Screen.parseVideo),
		optional("size_variation", func(v value) { m.SizeVariation = v.parseFraction() }),
		optional("adaptive", func(v value) { m.IsAdaptive = v.parseBool() }),
		optional("encoder", func(v value) { m.Encoder = parseChoice(v, []string{"ideal", "immediate", "browser"}) }),
	)
	if size := m.Audio.Kbps * 1000 / 8 / m.Audio.FramesPerSecond; size > maxAudioPacketBytes {
		v.failf("audio with kbps %g and packets_per_second %g has packets of %.0f bytes, the limit is %d",
			m.Audio.Kbps, m.Audio.FramesPerSecond, size, maxAudioPacketBytes)
	}
}

func (r *Rate) parseVideo(v value) {
	r.parse(v, "fps",
		optional("keyframe_kb", func(v value) { r.KeyframeBytes = 1000 * v.parseInteger(1, maxKeyframeKB) }),
		optional("layers", func(v value) { r.LayerCount = v.parseInteger(1, protocol.MaxLayers) }),
	)
}

func (r *Rate) parse(v value, frameRateKey string, otherFields ...field) {
	v.parseFields(append(otherFields,
		optional("kbps", func(v value) { r.Kbps = v.parseNumber(1, maxKbps) }),
		optional(frameRateKey, func(v value) { r.FramesPerSecond = v.parseNumber(minFramesPerSecond, maxFramesPerSecond) }),
	)...)
}

func (s *Scenario) parseGroups(v value, media Media) {
	participantCount := 0
	for index, item := range v.parseList(1) {
		group := Group{
			Name: fmt.Sprintf("group%d", index), RoomCount: 1, Node: AnyNode, JoinOver: defaultJoinOver,
			VideoSubscriptions: Unlimited, Media: media, Standby: true,
		}
		group.parse(item, s)
		if slices.ContainsFunc(s.Groups, func(other Group) bool { return other.Name == group.Name }) {
			item.failf("name %q is used by an earlier group", group.Name)
		}
		if participantCount += s.countMaxParticipants(&group); participantCount > MaxParticipants {
			item.failf("the groups up to this one have %d participants, the limit is %d", participantCount, MaxParticipants)
		}
		s.Groups = append(s.Groups, group)
	}
}

func (g *Group) parse(v value, s *Scenario) {
	var startAt time.Duration
	v.parseFields(
		optional("name", func(v value) { g.Name = parseName(v) }),
		optional("count", func(v value) { g.RoomCount = v.parseInteger(1, MaxParticipants) }),
		required("size", g.parseSize),
		optional("node", func(v value) { g.Node = v.parseInteger(0, s.Cluster.NodeCount-1) }),
		optional("region", func(v value) { g.parseRegion(v, s.Cluster) }),
		optional("cell", func(v value) { g.parseCell(v, s.Cluster) }),
		optional("added_rtts", func(v value) { g.parseAddedRTTs(v, s.Cluster) }),
		optional("start_at", func(v value) { startAt, g.StartAt = v.parseDuration(0, s.Duration), &startAt }),
		optional("join_over", func(v value) { g.JoinOver = v.parseDuration(0, MaxDuration) }),
		optional("end_at", func(v value) { g.EndAt = new(v.parseDuration(startAt, s.Duration)) }),
		optional("publish_at", func(v value) { g.PublishAt = new(v.parseDuration(startAt, *cmp.Or(g.EndAt, &s.Duration))) }),
		optional("repeat_every", g.parseRepeatInterval),
		optional("publish", g.Publish.parse),
		optional("exceeds_node", func(v value) { g.ExceedsNode = v.parseBool() }),
		optional("muted_audio", func(v value) { g.MutedAudio = v.parseFraction() }),
		optional("silent", func(v value) { g.Silent = v.parseFraction() }),
		optional("video_subscriptions", func(v value) { g.VideoSubscriptions = v.parseInteger(0, protocol.MaxParticipants) }),
		optional("max_height", func(v value) { g.MaxHeight = v.parseInteger(1, math.MaxUint16) }),
		optional("pin_first", func(v value) { g.IsFirstPinned = v.parseBool() }),
		optional("changes_per_minute", func(v value) { g.ChangesPerMinute = v.parseNumber(0, maxChangesPerMinute) }),
		optional("messages", g.Messages.parse),
		optional("change_skew", func(v value) { g.ChangeSkew = v.parseNumber(0, maxChangeSkew) }),
		optional("undo_changes_after", func(v value) { g.UndoChangesAfter = v.parseDuration(time.Millisecond, MaxDuration) }),
		optional("media", g.Media.parse),
		optional("network", g.Network.parse),
		optional("networks", g.parseNetworks),
		optional("standby", func(v value) { g.Standby = v.parseBool() }),
	)
}

// parseNetworks starts each element from the group's network.
func (g *Group) parseNetworks(v value) {
	for _, item := range v.parseList(1) {
		network := g.Network
		network.parse(item)
		g.Networks = append(g.Networks, network)
	}
}

func (g *Group) parseRepeatInterval(v value) {
	g.RepeatEvery = v.parseDuration(minRepeatInterval, MaxDuration)
	if g.StartAt == nil {
		v.failf("key start_at is required with it")
	}
}

func (g *Group) parseSize(v value) {
	// The run's final observer is one more participant.
	const maxSize = protocol.MaxParticipants - 1
	if v.node.Kind != yaml.MappingNode {
		g.MinSize = v.parseInteger(1, maxSize)
		g.MaxSize = g.MinSize
		return
	}
	v.parseFields(
		required("min", func(v value) { g.MinSize = v.parseInteger(1, maxSize) }),
		required("max", func(v value) { g.MaxSize = v.parseInteger(g.MinSize, maxSize) }),
	)
}

func (p *Publish) parse(v value) {
	v.parseFields(
		optional("audio", func(v value) { p.Audio = v.parseFraction() }),
		optional("video", func(v value) { p.Video = v.parseFraction() }),
		optional("screen", func(v value) { p.Screen = v.parseFraction() }),
	)
}

func (n *Network) parse(v value) {
	v.parseFields(
		optional("rtt", func(v value) { n.RTT = v.parseDuration(0, maxLinkDelay) }),
		optional("jitter", func(v value) { n.Jitter = v.parseDuration(0, maxLinkDelay) }),
		optional("loss", func(v value) { n.Loss = v.parseFraction() }),
		optional("down_kbps", func(v value) { n.DownKbps = float64(v.parseInteger(0, maxLinkKbps)) }),
		optional("up_kbps", func(v value) { n.UpKbps = float64(v.parseInteger(0, maxLinkKbps)) }),
		optional("udp_blocked", func(v value) { n.UDPBlocked = v.parseBool() }),
	)
}
