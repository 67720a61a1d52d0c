package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newStatus(name string, phase Phase, lastIndex uint64) Status {
	return Status{
		Name: name, Phase: phase, Nonce: "nonce-" + name, LastEntry: LogPosition{Term: 2, Index: lastIndex},
		Members: map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"},
	}
}

func TestFindFounders(t *testing.T) {
	a, b, c := newStatus("a", PhaseEmpty, 0), newStatus("b", PhaseEmpty, 0), newStatus("c", PhaseEmpty, 0)
	founders, err := view{a, []Status{b, c}}.findFounders()
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": a.Nonce, "b": b.Nonce, "c": c.Nonce}, founders)

	_, err = view{a, []Status{b}}.findFounders()
	require.ErrorContains(t, err, "needs all 3 members")

	misconfigured := newStatus("c", PhaseEmpty, 0)
	misconfigured.Members["d"] = "d:1"
	_, err = view{a, []Status{b, misconfigured}}.findFounders()
	require.ErrorContains(t, err, `"c" lists the members`)

	c.Phase, c.Founders = PhaseVoter, founders
	adopted, err := view{a, []Status{c}}.findFounders()
	require.NoError(t, err)
	require.Equal(t, founders, adopted)

	a.Nonce = "nonce after a restart"
	_, err = view{a, []Status{b, c}}.findFounders()
	require.ErrorContains(t, err, `"c" has data`)
}

func TestCheckLeaderlessRestart(t *testing.T) {
	original := newStatus("b", PhaseWaiting, 10)
	copied := original
	copied.Copied = true
	behind, voter := newStatus("a", PhaseWaiting, 9), newStatus("c", PhaseVoter, 0)
	laterTerm, follower := behind, voter
	laterTerm.LastEntry.Term++
	follower.LeaderID = 1

	for name, test := range map[string]struct {
		view          view
		waited        time.Duration
		expectedError string
	}{
		"most advanced log starts":      {view{copied, []Status{behind, voter}}, 0, ""},
		"longer log starts first":       {view{original, []Status{behind, newStatus("c", PhaseWaiting, 11)}}, time.Hour, `"c" starts first`},
		"later term starts first":       {view{original, []Status{laterTerm, voter}}, time.Hour, `"a" starts first`},
		"name breaks a tie":             {view{original, []Status{newStatus("a", PhaseWaiting, 10), voter}}, 0, `"a" starts first`},
		"running majority elects":       {view{original, []Status{newStatus("a", PhaseVoter, 0), voter}}, time.Hour, "a majority is running"},
		"unreachable leader":            {view{original, []Status{follower}}, time.Hour, "has a leader"},
		"absent member within grace":    {view{original, []Status{voter}}, 0, "needs 2 other members"},
		"absent member after grace":     {view{original, []Status{voter}}, absenceGrace, ""},
		"no majority":                   {view{original, nil}, time.Hour, "needs 1 other members"},
		"copy waits for absent member":  {view{copied, []Status{voter}}, time.Hour, "needs 2 other members"},
		"copy ignores the empty member": {view{copied, []Status{newStatus("a", PhaseEmpty, 0), voter}}, time.Hour, "needs 2 other members"},
	} {
		t.Run(name, func(t *testing.T) {
			err := test.view.checkLeaderlessRestart(test.waited)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
