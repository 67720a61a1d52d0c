package clientstate_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// traceDirectory has the traces that the TypeScript client passes too. Its README defines the format.
const traceDirectory = "../../../protocol/testdata/traces"

type jsonObject = map[string]any

type protocolTrace struct {
	Continues, Token    string
	IncludesNegotiation bool `json:"includes_negotiation"`
	Steps               []traceStep
}

type traceStep struct {
	Opened, Closed, Received uint64
	Message                  protocol.ServerMessage
	Submit                   *protocol.Request
	Preferences              *protocol.Preferences
	SendLossy                *protocol.MessageContent `json:"send_lossy"`
	ReadHistory              *protocol.HistoryQuery   `json:"read_history"`
	PathConnected            uint64                   `json:"path_connected"`
	PathDisconnected         uint64                   `json:"path_disconnected"`
	NetworkChanged           bool                     `json:"network_changed"`
	HasMedia                 bool                     `json:"has_media"`
	ForMilliseconds          int                      `json:"for_ms"`
	Expect, Roster           any
}

// smallValueSource keeps every jitter above 0 and far below a tick. Its high 32 bits differ, as SSRCs must.
type smallValueSource struct{ count uint64 }

func (s *smallValueSource) Uint64() uint64 {
	s.count++
	return s.count << 42
}

type traceRunner struct {
	*fixture
	// server writes the SDP of the first transport.
	server    *negotiation.Negotiator
	lastOffer *protocol.Offer
}

func TestProtocolTraces(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(traceDirectory, "*.json"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			newTraceRunner(t, readTrace(t, filepath.Base(path)).Token).runTrace(filepath.Base(path))
		})
	}
}

func newTraceRunner(t *testing.T, token string) *traceRunner {
	client := clientstate.New(clientstate.Config{
		URLs: []string{ownerURL}, Join: protocol.Join{Token: token, Tracks: []protocol.Track{microphone}},
		Fingerprint: fingerprint, Random: rand.New(&smallValueSource{}),
	})
	server := negotiation.New(negotiation.Config{Role: negotiation.Impolite, Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1))})
	return &traceRunner{fixture: &fixture{t: t, now: time.Unix(1_800_000_000, 0), client: client}, server: server}
}

func readTrace(t *testing.T, fileName string) (trace protocolTrace) {
	data, err := os.ReadFile(filepath.Join(traceDirectory, fileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &trace))
	return trace
}

func (r *traceRunner) runTrace(fileName string) {
	trace := readTrace(r.t, fileName)
	if trace.Continues != "" {
		r.runTrace(trace.Continues)
	}
	for index, step := range trace.Steps {
		require.Equal(r.t, step.Expect, r.normalizeValue(r.runStep(step, trace.IncludesNegotiation)), "%s, step %d", fileName, index)
		if step.Roster != nil {
			require.Equal(r.t, step.Roster, r.normalizeValue(r.client.Roster().Participants()), "%s, step %d", fileName, index)
		}
	}
}

func (r *traceRunner) runStep(step traceStep, includesNegotiation bool) (descriptions []jsonObject) {
	r.effects = nil
	inputs := r.buildInputs(step)
	if step.HasMedia {
		inputs = append(inputs, clientstate.MediaReceived{})
	}
	if step.ForMilliseconds == 0 {
		r.stepClient(inputs...)
	} else {
		r.advanceTime(time.Duration(step.ForMilliseconds)*time.Millisecond, inputs...)
	}
	for _, effect := range r.effects {
		description := describeEffect(effect)
		if send, isSend := effect.(clientstate.Send); isSend && isTraced(send.Message, includesNegotiation) {
			description = jsonObject{"send": send.Generation, "message": r.extractSDP(send.Message)}
		}
		if description != nil {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions
}

func (r *traceRunner) buildInputs(step traceStep) []clientstate.Input {
	switch {
	case step.Opened != 0:
		return []clientstate.Input{clientstate.Opened{Generation: step.Opened}}
	case step.Closed != 0:
		return []clientstate.Input{clientstate.Closed{Generation: step.Closed}}
	case step.Received != 0:
		return []clientstate.Input{clientstate.Received{Generation: step.Received, Message: r.insertSDP(step.Message)}}
	case step.Submit != nil:
		submit := clientstate.Submit{Request: *step.Submit}
		if track := step.Submit.Track; track != nil && track.Kind == protocol.KindVideo {
			submit.LayerCount = protocol.MaxLayers
		}
		return []clientstate.Input{submit}
	case step.Preferences != nil:
		return []clientstate.Input{clientstate.SetPreferences{Preferences: step.Preferences}}
	case step.SendLossy != nil:
		return []clientstate.Input{clientstate.SendLossy{Message: *step.SendLossy}}
	case step.ReadHistory != nil:
		return []clientstate.Input{clientstate.ReadHistory{Query: *step.ReadHistory}}
	case step.PathConnected != 0:
		return []clientstate.Input{clientstate.PathChanged{TransportID: step.PathConnected, State: clientstate.PathConnected}}
	case step.PathDisconnected != 0:
		return []clientstate.Input{clientstate.PathChanged{TransportID: step.PathDisconnected, State: clientstate.PathDisconnected}}
	case step.NetworkChanged:
		return []clientstate.Input{clientstate.NetworkChanged{}}
	default:
		return nil
	}
}

// insertSDP completes the answer to the client's last offer, or an offer of audio tracks.
func (r *traceRunner) insertSDP(message protocol.ServerMessage) protocol.ServerMessage {
	switch exchange := message.Negotiation; {
	case exchange != nil && exchange.Offer != nil:
		var intent []negotiation.Track
		for _, trackID := range exchange.Offer.Tracks {
			intent = append(intent, negotiation.Track{ID: trackID})
		}
		r.server.SetIntent(intent)
		exchange.Offer.SDP = r.server.Negotiate().Message.Offer.SDP
	case exchange != nil && exchange.Reply.Outcome == protocol.OfferAnswered:
		exchange.Reply.SDP = r.sendToServer(protocol.Negotiation{Offer: r.lastOffer}).Reply.SDP
	}
	return message
}

// extractSDP returns message without its SDP, which it keeps for insertSDP.
func (r *traceRunner) extractSDP(message protocol.ClientMessage) protocol.ClientMessage {
	if message.Hello != nil {
		r.lastOffer, message.Hello.Offer = message.Hello.Offer, nil
	}
	if exchange := message.Negotiation; exchange != nil {
		message.Negotiation = &protocol.Negotiation{}
		if exchange.Reply != nil {
			r.sendToServer(protocol.Negotiation{Reply: exchange.Reply})
			message.Negotiation.Reply = &protocol.OfferReply{OfferID: exchange.Reply.OfferID, Outcome: exchange.Reply.Outcome}
		}
		if exchange.Offer != nil {
			r.lastOffer, message.Negotiation.Offer = exchange.Offer, &protocol.Offer{ID: exchange.Offer.ID}
		}
	}
	return message
}

func (r *traceRunner) sendToServer(message protocol.Negotiation) *protocol.Negotiation {
	output, err := r.server.Receive(message)
	require.NoError(r.t, err)
	return output.Message
}

func isTraced(message protocol.ClientMessage, includesNegotiation bool) bool {
	if message.Ping != nil {
		return *message.Ping != protocol.Ping{Sequence: message.Ping.Sequence}
	}
	return message.Negotiation == nil || includesNegotiation
}

func describeEffect(effect clientstate.Effect) jsonObject {
	switch effect := effect.(type) {
	case clientstate.Dial:
		return jsonObject{"dial": effect.Generation, "url": effect.URL}
	case clientstate.Close:
		return jsonObject{"close": effect.Generation}
	case clientstate.CloseTransport:
		return jsonObject{"close_transport": effect.TransportID}
	case clientstate.SelectTransports:
		return jsonObject{"select": jsonObject{"send": effect.SendID, "primary": effect.PrimaryID}}
	case clientstate.Applied:
		return jsonObject{"applied": effect.Event.Sequence}
	case clientstate.Completed:
		return jsonObject{"completed": effect.Outcome}
	case clientstate.ModeratorMuteChanged:
		return jsonObject{"moderator_mute": effect.TrackID, "muted": effect.Muted}
	case clientstate.SpeakersChanged:
		return jsonObject{"speakers": "[" + strings.Join(effect.Identities, " ") + "]"}
	case clientstate.PacketTimeChanged:
		return jsonObject{"packet_time": fmt.Sprint(effect.Duration.Milliseconds(), " ms")}
	case clientstate.LayerDemandChanged:
		return jsonObject{"layer_demand": effect.TrackID, "count": effect.LayerCount}
	case clientstate.TrackRejected:
		return jsonObject{"track_removed": effect.TrackID}
	case clientstate.MessagesEnabled:
		return jsonObject{"messages_enabled": true}
	case clientstate.LossyReceived:
		return jsonObject{"lossy": effect.Message}
	case clientstate.HistoryRead:
		return jsonObject{"history": effect.Page}
	case clientstate.StateChanged:
		return jsonObject{"state": effect.State}
	case clientstate.Ended:
		return jsonObject{"ended": effect.Err}
	default:
		return nil
	}
}

// normalizeValue returns the JSON form of value, without the fields that have a zero value.
func (r *traceRunner) normalizeValue(value any) (normalized any) {
	data, err := json.Marshal(value)
	require.NoError(r.t, err)
	require.NoError(r.t, json.Unmarshal(data, &normalized))
	removeZeroValues(normalized)
	return normalized
}

func removeZeroValues(value any) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			removeZeroValues(element)
		}
	case jsonObject:
		maps.DeleteFunc(value, func(_ string, field any) bool {
			removeZeroValues(field)
			return field == nil || reflect.ValueOf(field).IsZero()
		})
	}
}
