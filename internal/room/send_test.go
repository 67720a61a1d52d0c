package room

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestLaterTokenKeepsOnlyTheTopicsThatTheModeratorAllowsToo(t *testing.T) {
	for _, test := range []struct{ moderated, token, expected []string }{
		{[]string{"*"}, []string{"chat"}, []string{"chat"}},
		{[]string{"chat", "hand"}, []string{"*"}, []string{"chat", "hand"}},
		{[]string{"chat", "hand"}, []string{"hand", "board"}, []string{"hand"}},
		{nil, []string{"*"}, nil},
		{[]string{"*"}, nil, nil},
	} {
		claims := newClaims("alice")
		claims.Grants.Send = test.token
		restriction := Restriction{Grants: &protocol.Grants{Send: test.moderated}}
		require.Equal(t, test.expected, restriction.resolveGrants(claims).Send, "%+v", test)
	}
}

func TestGrantedTopicsOfARoomAreLimitedAndCanAlwaysBeWithdrawn(t *testing.T) {
	builder := newRoom()
	setTopics := func(identity string, topics ...string) *protocol.Error {
		key := fmt.Sprint(len(builder.Batch.Records))
		return builder.Moderate(Moderation{IdempotencyKey: key, Action: ModerationSetGrants, Identity: identity, Grants: protocol.Grants{Send: topics}}).Error
	}
	topic := strings.Repeat("t", 64-topicFramingBytes)
	for index := range maxGrantedTopicBytes / 64 {
		require.Nil(t, setTopics(fmt.Sprint("student-", index), topic))
	}
	require.Equal(t, CodeTooManyRestrictions, setTopics("alice", "chat").Code)
	require.Nil(t, setTopics("alice"))
	require.Nil(t, setTopics("student-0", "chat"))
	require.Nil(t, setTopics("alice", "chat"))
}
