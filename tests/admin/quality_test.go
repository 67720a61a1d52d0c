package admin_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestQualityOfASessionOutlastsACrashOfItsNode(t *testing.T) {
	r := startReceiver(t)
	c := startCluster(t, "--webhook-url", r.url)
	student := c.joinParticipant("student")
	student.waitForAudioFrom(c.joinParticipant("tutor"))
	r.receiveUntil(c, 5, http.StatusOK)
	var before, after admin.ParticipantQuality
	waitUntil(t, "the standby has had time for a summary", func() bool {
		before = runJSONCommand[[]admin.ParticipantQuality](c, "room", "quality", roomName)[0]
		return before.Summary.MeasuredSeconds >= 8 && before.Current != nil
	})
	require.Equal(t, "udp", before.Current.Transport)
	require.Positive(t, before.Current.RoundTripMs)
	require.Regexp(t, `student +\S+ +\d+ms +\S+% +\S+% `, c.runCommand("room", "quality", roomName))

	c.findOwner().Kill()
	waitUntil(t, "the next node has continued the summary", func() bool {
		after = runJSONCommand[[]admin.ParticipantQuality](c, "room", "quality", roomName)[0]
		return after.Summary.MoveCount > before.Summary.MoveCount
	})
	require.NoError(t, student.Leave(newContext(t)))
	r.receiveUntil(c, 7, http.StatusOK)
	var left webhook.Message
	for _, body := range r.bodiesByID {
		if require.NoError(t, json.Unmarshal([]byte(body), &left)); left.Type == room.ParticipantLeft {
			break
		}
	}
	require.Equal(t, protocol.CodeSessionLeft, left.Data.Reason)
	require.GreaterOrEqual(t, left.Data.Quality.MeasuredSeconds, after.Summary.MeasuredSeconds)
	require.GreaterOrEqual(t, left.Data.Quality.DurationSeconds, before.Summary.DurationSeconds)
	require.Positive(t, left.Data.Quality.MoveCount)
}
