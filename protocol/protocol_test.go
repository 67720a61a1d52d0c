package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
)

const (
	trackJSON   = `{"id":"a","kind":"audio"}`
	requestJSON = `{"id":1,"action":"leave"}`
	joinField   = `"join":{"token":"t"}`
)

func formatHello(secretBytes int, fields string) string {
	return fmt.Sprintf(`{"hello":{"secret":%q,"generation":1,%s}}`, strings.Repeat("s", secretBytes), fields)
}

func formatList(item string, count int) string {
	return "[" + strings.Join(slices.Repeat([]string{item}, count), ",") + "]"
}

func formatJoin(track string, count int) string {
	return formatHello(22, `"join":{"token":"t","tracks":`+formatList(track, count)+`}`)
}

func formatResume(room, request string, count int) string {
	return formatHello(22, fmt.Sprintf(`"resume":{"room":%q,"sequence":5,"requests":%s}`, room, formatList(request, count)))
}

func formatRequest(action, trackID string) string {
	return fmt.Sprintf(`{"request":{"id":7,"action":%q,"track_id":%q}}`, action, trackID)
}

func formatRejection(trackCount int) string {
	return `{"negotiation":{"reply":{"offer_id":1,"outcome":"rejected","track_ids":` + formatList(`"t"`, trackCount) + `}}}`
}

// The limits in both tables are literals, because docs/protocol.md specifies their values.
var validMessages = []string{
	`{"request":{"id":1,"action":"send","message":{"topic":"chat","data":"<b>\u0000é","to":["ada"]}}}`,
	`{"lossy":{"topic":"cursor","data":""}}`,
	`{"history":{"id":1,"topic":"chat","after":2,"before":9}}`,
	formatHello(128, joinField),
	formatHello(22, joinField+`,"epoch":9,"redirected":true,"suspects":`+formatList(`"i"`, 16)),
	formatJoin(trackJSON, 8),
	formatResume(strings.Repeat("é", 128), requestJSON, 32),
	formatRequest("mute", strings.Repeat("t", 64)),
	formatRequest("unmute", "Az09_.-"),
	formatRequest("unpublish", "t"),
	formatRequest("subscribe", "t"),
	formatRequest("unsubscribe", "t"),
	`{"request":{"id":1,"action":"publish","track":{"id":"t","kind":"screen","muted":true}}}`,
	`{"negotiation":{"offer":{"id":1,"sdp":"v=0","tracks":{"0":"t"}}}}`,
	`{"negotiation":{"reply":{"offer_id":1,"outcome":"answered","sdp":"v=0"}}}`,
	formatRejection(1024),
	`{"ping":{"sequence":0,"needs_owner":true,"activation":{"epoch":7,"number":1},"ready_url":"ws://127.0.0.1"}}`,
}

// invalidMessages is keyed by a substring of the expected error.
var invalidMessages = map[string]string{
	"decode JSON":                         `{"ping":{}} {}`,
	"more than 1024 elements":             formatRejection(1025),
	`duplicate object member name "ping"`: `{"ping":{},"ping":{}}`,
	"invalid UTF-8":                       "{\"ping\":{},\"unknown\":\"\xff\"}",
	"invalid surrogate pair":              `{"ping":{"ready_url":"\ud800......"}}`,
	"negotiation, ping, preferences":      `{"Ping":{}}`,
	"number -1":                           `{"ping":{"sequence":-1}}`,
	"message must have exactly one":       `null`,
	"exactly one of hello":                `{"ping":{},"request":` + requestJSON + `}`,
	"neither reply nor offer":             `{"negotiation":{}}`,
	"request id must be at least 1":       `{"request":{"action":"leave"}}`,
	"publish request 7 has no track":      formatRequest("publish", "t"),
	`track kind "data"`:                   `{"request":{"id":1,"action":"publish","track":{"id":"t","kind":"data"}}}`,
	`unknown action "kick"`:               formatRequest("kick", "t"),
	`track id ""`:                         formatRequest("mute", ""),
	`track id "t\n"`:                      formatRequest("mute", "t\n"),
	`track id "ttt`:                       formatRequest("mute", strings.Repeat("t", 65)),
	"send request has no message":         formatRequest("send", "t"),
	`topic "a b"`:                         `{"request":{"id":1,"action":"send","message":{"topic":"a b"}}}`,
	`topic "*"`:                           `{"history":{"topic":"*"}}`,
	"to has 0 identities":                 `{"lossy":{"topic":"t","to":[]}}`,
	"to has 251 identities":               `{"lossy":{"topic":"t","to":` + formatList(`"i"`, 251) + `}}`,
	"recipient has 0 bytes":               `{"lossy":{"topic":"t","to":[""]}}`,
	"have 2049 bytes together":            `{"lossy":{"topic":"t","data":"` + strings.Repeat("x", 2048) + `"}}`,
	"have 16385 bytes together":           `{"request":{"id":1,"action":"send","message":{"topic":"t","data":"` + strings.Repeat("x", 16384) + `"}}}`,
	"secret has 21 bytes":                 formatHello(21, joinField),
	"secret has 129 bytes":                formatHello(129, joinField),
	"generation must be at least 1":       strings.Replace(formatHello(22, joinField), ":1,", ":0,", 1),
	"17 suspects":                         formatHello(22, joinField+`,"suspects":`+formatList(`"i"`, 17)),
	"hello must have exactly one":         formatHello(22, `"epoch":1`),
	"exactly one of join and resume":      formatHello(22, joinField+`,"resume":{"room":"r"}`),
	"9 tracks":                            formatJoin(trackJSON, 9),
	`track id "a b"`:                      formatJoin(`{"id":"a b","kind":"video"}`, 1),
	"33 requests":                         formatResume("r", requestJSON, 33),
	`unknown action ""`:                   formatResume("r", `{"id":1}`, 1),
	"room has 0 bytes":                    formatResume("", requestJSON, 1),
	"room has 257 bytes":                  formatResume("r"+strings.Repeat("é", 128), requestJSON, 1),
	"without control characters":          formatResume("r\n", requestJSON, 1),
}

func TestValidMessagesKeepEveryField(t *testing.T) {
	for _, text := range validMessages {
		message, err := ParseClientMessage([]byte(text))
		require.NoError(t, err, text)
		encoded, err := json.Marshal(message)
		require.NoError(t, err)
		require.JSONEq(t, text, string(encoded))
	}
}

func TestInvalidMessagesAreRejected(t *testing.T) {
	for expected, text := range invalidMessages {
		_, err := ParseClientMessage([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestUnknownFieldsAreIgnored(t *testing.T) {
	message, err := ParseClientMessage([]byte(`{"ping":{"sequence":3,"unknown":1},"unknown":{}}`))
	require.NoError(t, err)
	require.Equal(t, ClientMessage{Ping: &Ping{Sequence: 3}}, message)
}

func TestErrorsTruncateLongValues(t *testing.T) {
	value := strings.Repeat("x", 10_000)
	for _, err := range []error{ValidateTrackID(value), TrackKind(value).Validate(), Request{Action: Action(value)}.ValidateChange()} {
		require.Error(t, err)
		require.Less(t, len(err.Error()), 200)
	}
}

func TestDecodeErrorTruncatesADuplicateName(t *testing.T) {
	_, err := ParseClientMessage(fmt.Appendf(nil, `{%[1]q:1,%[1]q:1}`, strings.Repeat("x", 10_000)))
	require.ErrorContains(t, err, "duplicate")
	require.Less(t, len(err.Error()), 300)
}

func TestValidateNameRejectsInvalidUTF8(t *testing.T) {
	require.ErrorContains(t, ValidateName("identity", "\xff"), `identity "\xff" must be UTF-8`)
}

func TestIsFinalExcludesRetryableCodes(t *testing.T) {
	for code, expected := range map[ErrorCode]bool{"retry": false, "transport_failed": false, "room_full": true, "unknown": true} {
		require.Equal(t, expected, (&Error{Code: code}).IsFinal(), code)
	}
}

// FuzzParseClientMessage checks that an accepted message encodes to one field and is accepted again.
func FuzzParseClientMessage(f *testing.F) {
	for _, text := range validMessages {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := ParseClientMessage(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(message)
		require.NoError(t, err)
		var fields map[string]any
		require.NoError(t, json.Unmarshal(encoded, &fields))
		require.Len(t, fields, 1)
		_, err = ParseClientMessage(encoded)
		require.NoError(t, err)
	})
}
