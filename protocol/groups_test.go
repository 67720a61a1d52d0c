package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestInvalidGroupMembersNameTheirFault(t *testing.T) {
	var longIdentities []string
	for index := range protocol.MaxAssignmentBytes / 200 {
		longIdentities = append(longIdentities, strings.Repeat("a", index)+strings.Repeat("b", 200-index))
	}
	for expected, members := range map[string]protocol.GroupMembers{
		"invalid_message: groups are null":                           nil,
		`invalid_message: group "room 1"`:                            {"room 1": {"ada"}},
		`invalid_message: group ""`:                                  {"": {"ada"}},
		"invalid_message: identity has 0 bytes":                      {"red": {""}},
		`"ada" is listed in group blue and again in group red`:       {"red": {"ada"}, "blue": {"ada"}},
		"assignment_too_large: groups would have 163 identities and": {"red": longIdentities},
	} {
		require.ErrorContains(t, members.Validate(), expected)
	}
	require.Nil(t, protocol.GroupMembers{"*": {"tutor"}, "main": {"ada"}, "empty": {}}.Validate())
}

func TestMessageHasAtMostOneKindOfAudience(t *testing.T) {
	content := protocol.MessageContent{Topic: "chat", Group: "red", To: []string{"ada"}}
	require.ErrorContains(t, content.Validate(protocol.MaxContentBytes), "both to and group")
}
