package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newStatus(name string, phase Phase, lastIndex uint64) Status {
	return Status{
		Name: name, Phase: phase, Nonce: "nonce-" + name, LastEntry: LogPosition{Term: 2, Index: lastIndex},
		Members: map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"},
	}
}

func TestFindInitialNonces(t *testing.T) {
	a, b, c := newStatus("a", PhaseEmpty, 0), newStatus("b", PhaseEmpty, 0), newStatus("c", PhaseEmpty, 0)
	initialNonces, err := view{a, []Status{b, c}, 3}.findInitialNonces()
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": a.Nonce, "b": b.Nonce, "c": c.Nonce}, initialNonces)

	_, err = view{a, []Status{b}, 3}.findInitialNonces()
	require.ErrorContains(t, err, "needs all 3 members")

	misconfigured := newStatus("c", PhaseEmpty, 0)
	misconfigured.Members["d"] = "d:1"
	_, err = view{a, []Status{b, misconfigured}, 3}.findInitialNonces()
	require.ErrorContains(t, err, `"c" lists the members`)

	c.Phase, c.InitialNonces = PhaseVoter, initialNonces
	adopted, err := view{a, []Status{c}, 3}.findInitialNonces()
	require.NoError(t, err)
	require.Equal(t, initialNonces, adopted)

	a.Nonce = "nonce after a restart"
	_, err = view{a, []Status{b, c}, 3}.findInitialNonces()
	require.ErrorContains(t, err, `"c" has data`)
}

func TestFindRequiredEntry(t *testing.T) {
	self, behind, ahead := newStatus("b", PhaseWaiting, 10), newStatus("a", PhaseWaiting, 9), newStatus("c", PhaseVoter, 11)
	laterTerm, forced, unknown := behind, behind, behind
	laterTerm.LastEntry.Term++
	forced.Forced, unknown.isLastEntryUnknown = true, true
	empty, replaced, fourth := newStatus("a", PhaseEmpty, 0), newStatus("a", PhaseWaiting, 1), newStatus("d", PhaseVoter, 12)
	replaced.Members["a"] = "old:1"

	for name, test := range map[string]struct {
		view          view
		expectedIndex uint64
		expectedError string
	}{
		"longest log":            {view{self, []Status{behind, ahead}, 3}, 11, ""},
		"later term":             {view{self, []Status{laterTerm, ahead}, 3}, 9, ""},
		"own log":                {view{ahead, []Status{behind, self}, 3}, 11, ""},
		"empty member answers":   {view{self, []Status{empty, ahead}, 3}, 11, ""},
		"absent member":          {view{self, []Status{ahead}, 3}, 0, "force-start"},
		"unknown log":            {view{self, []Status{unknown, ahead}, 3}, 0, "force-start"},
		"replaced machine":       {view{self, []Status{replaced, ahead}, 3}, 0, "force-start"},
		"forced through a peer":  {view{self, []Status{forced}, 3}, 10, ""},
		"forced without a peer":  {view{forced, nil, 3}, 0, "needs 2 members with data"},
		"only member":            {view{self, nil, 1}, 10, ""},
		"one of five is absent":  {view{self, []Status{behind, ahead, fourth}, 5}, 12, ""},
		"two of five are absent": {view{self, []Status{behind, ahead}, 5}, 0, "needs 3 other members"},
	} {
		t.Run(name, func(t *testing.T) {
			requiredEntry, err := test.view.findRequiredEntry()
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.expectedIndex, requiredEntry.Index)
		})
	}
}

func TestLinkIsSafeIfEitherEndHasTheRequiredEntry(t *testing.T) {
	a, b, c := newStatus("a", PhaseVoter, 9), newStatus("b", PhaseVoter, 10), newStatus("c", PhaseVoter, 11)
	a.MemberID, b.MemberID, c.MemberID = 1, 2, 3
	require.Equal(t, []Status{c}, view{a, []Status{b, c}, 3}.selectSafePeers(c.LastEntry))
	require.Equal(t, []Status{a, b}, view{c, []Status{a, b}, 3}.selectSafePeers(c.LastEntry))
}

func TestForcedStartExcludesOnlyTheImagesWithAbandonedEntries(t *testing.T) {
	self, image := newStatus("a", PhaseWaiting, 10), newStatus("b", PhaseWaiting, 5)
	self.Exclusions = view{self, []Status{image}, 3}.excludeAbsentMembers(self.Members, 100)
	for lastEntry, isAbandoned := range map[LogPosition]bool{{2, 5}: false, {2, 10}: false, {1, 12}: false, {101, 11}: false, {2, 11}: true, {3, 8}: true} {
		image.LastEntry = lastEntry
		self.LastEntry = LogPosition{2, 10}
		require.False(t, view{self, []Status{image}, 3}.isExcluded(image), "%v before the first new entry", lastEntry)
		self.LastEntry = LogPosition{101, 11}
		require.Equal(t, isAbandoned, view{self, []Status{image}, 3}.isExcluded(image), lastEntry)
	}
}

// The forced log ends with an uncommitted entry of term 2. The leader of term 3 committed other entries of term 1 instead.
func TestForcedStartExcludesTheImageThatFollowedALaterLeader(t *testing.T) {
	self, image := newStatus("a", PhaseWaiting, 10), newStatus("b", PhaseWaiting, 5)
	self.Exclusions = view{self, []Status{image}, 3}.excludeAbsentMembers(self.Members, 100)
	self.LastEntry, image.LastEntry = LogPosition{101, 11}, LogPosition{1, 12}
	for term, isAbandoned := range map[uint64]bool{1: false, 2: false, 3: true, 99: true, 101: false} {
		image.Term = term
		require.Equal(t, isAbandoned, view{self, []Status{image}, 3}.isExcluded(image), "term %d", term)
	}
	image.LastEntry, image.Term = LogPosition{2, 9}, 3
	require.False(t, view{self, []Status{image}, 3}.isExcluded(image), "a prefix of the forced log")
}
