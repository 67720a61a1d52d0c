package recording_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestRecorderOfALargeRoomSavesMoreMicrophonesThanAClientHears(t *testing.T) {
	const room, speakerCount = "lecture", protocol.MaxSelectedAudio + 1
	c := startCluster(t, 1)
	for index := range protocol.MaxSmallRoomSize {
		token, err := c.Key.Sign(auth.Claims{Room: room, Identity: fmt.Sprint("listener", index), ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		session, err := client.Join(waiter.NewContext(t), client.Config{URLs: c.URLs(), Token: token, ManualSubscribe: true})
		require.NoError(t, err)
		t.Cleanup(session.Close)
	}
	c.startRecorder("--room=" + room)
	var speaker *publisher
	for index := range speakerCount {
		speaker = c.joinPublisher(auth.Claims{Room: room, Identity: fmt.Sprint("speaker", index)}, protocol.CodecVP8, 72)
	}
	c.waitForRecording(c.getLessonPath(room, speaker), 2*speakerCount, 0)
}
