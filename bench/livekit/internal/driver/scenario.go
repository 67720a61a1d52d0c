package driver

import (
	"fmt"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// CheckScenario returns an error if the driver would not give another server the load and the fault that
// s gives rsfu.
func CheckScenario(s *scenario.Scenario) error {
	for _, group := range s.Groups {
		if group.Node != 0 {
			return fmt.Errorf("group %q needs node: 0, because the other server runs as one node", group.Name)
		}
		if key := findUnsupportedKey(group); key != "" {
			return fmt.Errorf("group %q sets %s, which the LiveKit driver does not support", group.Name, key)
		}
	}
	for index, event := range s.Events {
		if index > 0 || event.Action != scenario.KillNode || event.Node != 0 {
			return fmt.Errorf("events has %s at %s, expected nothing but one kill_node with node: 0", event.Action, event.At)
		}
	}
	return nil
}

func findUnsupportedKey(group scenario.Group) string {
	switch {
	case group.StartAt != nil:
		return "start_at"
	case group.EndAt != nil:
		return "end_at"
	case group.RepeatEvery > 0:
		return "repeat_every"
	case group.Silent > 0:
		return "silent"
	case group.Publish.Screen > 0:
		return "publish.screen"
	case group.VideoSubscriptions != scenario.Unlimited:
		return "video_subscriptions"
	case group.ChangesPerMinute > 0:
		return "changes_per_minute"
	case group.Network != scenario.Network{}:
		return "network"
	case len(group.Networks) > 0:
		return "networks"
	case group.Media.Video.LayerCount > 1:
		return "media.video.layers"
	case group.MaxHeight > 0:
		return "max_height"
	case group.IsFirstPinned:
		return "pin_first"
	case group.Media.Encoder == "browser" || group.Media.Encoder == "immediate":
		return "media.encoder"
	case group.Media.Video.KeyframeBytes > 0:
		return "media.video.keyframe_kb"
	default:
		return ""
	}
}
