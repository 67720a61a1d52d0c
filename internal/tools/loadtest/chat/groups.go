package chat

import (
	"hash/crc32"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// GroupNames are the breakout groups of the workload.
var GroupNames = []string{protocol.MainGroup, "red", "blue", protocol.AllGroups}

// GetGroupGrants returns those of the token of identity. Some identities may enter every group, some two, and some none.
func (s Settings) GetGroupGrants(identity string) []string {
	if s.GroupChangesPerMinute == 0 {
		return nil
	}
	return [][]string{{protocol.AllGroups}, GroupNames[:2], {protocol.AllGroups}, nil}[crc32.ChecksumIEEE([]byte(identity))%4]
}

// enterGroup asks for any group, so those without a grant must be rejected.
func (u User) enterGroup(session *client.Session) *client.Call {
	return session.EnterGroup(GroupNames[u.Random.IntN(len(GroupNames))])
}

// drawMessageGroup usually leaves the audience to the SDK.
func (u User) drawMessageGroup() string {
	if u.GroupChangesPerMinute == 0 || u.Random.IntN(5) > 0 {
		return ""
	}
	return GroupNames[u.Random.IntN(len(GroupNames))]
}
