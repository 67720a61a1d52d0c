package driver

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/scenarios"
)

func parseScenario(t *testing.T, keys string) *scenario.Scenario {
	parsed, err := scenario.Parse(strings.NewReader("{duration: 5s, " + keys + "}"))
	require.NoError(t, err)
	return parsed
}

func TestBuiltInComparisonScenariosAreSupported(t *testing.T) {
	for name, participantCount := range map[string]int{"steady": 269, "varied": 269, "crash": 269, "small-steady": 10, "small-crash": 10} {
		loaded, err := scenarios.Load("comparison-" + name)
		require.NoError(t, err)
		assert.NoError(t, CheckScenario(loaded), name)
		assert.Len(t, newParticipants(loaded, nil), participantCount, name)
	}
}

func TestUnsupportedScenariosAreRejected(t *testing.T) {
	const rooms, kill = "rooms: [{size: 2, node: 0}], ", "{at: 1s, action: kill_node, node: 0}"
	for keys, expected := range map[string]string{
		"rooms: [{size: 2}]": "needs node: 0",
		"rooms: [{size: 2, node: 0, network: {rtt: 80ms}}]":                "sets network",
		"rooms: [{size: 2, node: 0, video_subscriptions: 1}]":              "sets video_subscriptions",
		"rooms: [{size: 2, node: 0, publish: {screen: 1}}]":                "sets publish.screen",
		rooms + "events: [{at: 1s, action: kill_node, node: 1}]":           "has kill_node at 1s",
		rooms + "events: [{at: 1s, action: pause_node, node: 0, for: 1s}]": "has pause_node at 1s",
		rooms + "events: [" + kill + ", " + kill + "]":                     "nothing but one kill_node",
	} {
		assert.ErrorContains(t, CheckScenario(parseScenario(t, keys)), expected, keys)
	}
}

func TestParticipantsExpectUnmutedTracksOfTheirRoom(t *testing.T) {
	for mutedFraction, streamCount := range map[string]int{"0": 6, "1": 3} {
		loaded := parseScenario(t, "rooms: [{count: 2, size: 4, publish: {audio: 1, video: 1}, muted_audio: "+mutedFraction+"}]")
		p := newParticipants(loaded, nil)[0]
		assert.Equal(t, 3, p.subscriberCount)
		assert.Equal(t, streamCount, p.streamCount)
	}
}

func TestMeterCountsEachPacketOfItsPeriodOnce(t *testing.T) {
	var m meter
	m.startPeriod(0, time.Second)
	m.recordReceived("earlier", history.Packet{Number: 1}, 0)
	m.startPeriod(2*time.Second, 4*time.Second)
	for number := range uint64(6) {
		packet := history.Packet{Number: number, Sent: time.Duration(number) * time.Second}
		m.recordSent(packet, 5)
		m.recordReceived("audio", packet, packet.Sent+3*time.Millisecond)
		m.recordReceived("audio", packet, packet.Sent+time.Second)
		m.recordReceived("video", packet, packet.Sent+7*time.Millisecond)
	}
	var total samples
	m.addSamplesTo(&total)
	assert.EqualValues(t, 10, total.expectedCount)
	assert.EqualValues(t, 4, total.deliveredCount)
	assert.EqualValues(t, 7, total.delay.Summarize().Max)

	streamCount, lastStart := m.countStreams()
	assert.Equal(t, 2, streamCount)
	assert.Equal(t, 2007*time.Millisecond, lastStart)
}

func TestConfigurationSelectsCoresAndSettings(t *testing.T) {
	var configuration Configuration
	require.NoError(t, configuration.UnmarshalText([]byte("batch:8")))
	assert.Equal(t, "batch:8", configuration.String())
	commandLine := configuration.buildCommandLine("livekit", "127.0.0.1:2")
	assert.Equal(t, []string{"taskset", "--cpu-list", "0-7", "livekit", "--config-body"}, commandLine[:5])
	assert.Contains(t, commandLine[5], "batch_io")

	require.NoError(t, configuration.UnmarshalText([]byte("default")))
	assert.Equal(t, "default", configuration.String())
	commandLine = configuration.buildCommandLine("livekit", "127.0.0.1:2")
	assert.Equal(t, "livekit", commandLine[0])
	assert.NotContains(t, commandLine[2], "batch_io")

	for _, text := range []string{"", "fast", "batch:", "batch:0", "default:all"} {
		assert.ErrorContains(t, configuration.UnmarshalText([]byte(text)), `configuration "`+text+`"`)
	}
}
