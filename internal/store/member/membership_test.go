package member_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

func (f *fixture) postJSON(m *localcluster.Member, path, body string) (status int, reply string) {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, "http://"+m.PeerAddress+path, strings.NewReader(body))
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(text)
}

func TestNameThatIsAddedToTheFlagIsNoMember(t *testing.T) {
	f := newFixture(t)
	extra := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"name": "extra", "phase": "empty"}`)
	}))
	defer extra.Close()
	extraAddress := extra.Listener.Addr().String()
	for _, m := range f.Members {
		m.Kill()
		f.appendArguments(m, "--members extra="+extraAddress)
	}
	// The answer of extra does not replace that of the absent member.
	f.launchUntilWaiting(f.Members[:2]...)
	f.startMembers(f.Members[2])
	f.requireRecovery(f.Members...)

	leader, follower, _ := f.listByRole()
	_, reply := f.postJSON(leader, "/rsfu/join", fmt.Sprintf(`{"name": "extra", "peer_address": %q}`, extraAddress))
	require.Contains(t, reply, `"extra" is not among the members`)
	require.NoError(t, follower.Wipe())
	f.launchUntilLogged(follower, "is not among the members")
}
