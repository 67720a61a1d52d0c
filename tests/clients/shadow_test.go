package clients_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

// countPredictions adds the counters of nodes.
func countPredictions(t *testing.T, nodes []*localcluster.Node, kind, result string) (count int) {
	pattern := regexp.MustCompile(fmt.Sprintf(`rsfu_shadow_predictions_total\{kind=%q,result=%q\} (\d+)`, kind, result))
	for _, node := range nodes {
		response, err := http.Get(node.AdminURL + "/metrics")
		require.NoError(t, err)
		page, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		value, err := strconv.Atoi(string(pattern.FindSubmatch(page)[1]))
		require.NoError(t, err)
		count += value
	}
	return count
}

func TestSuccessiveStandbysPredictTheirOwnersPackets(t *testing.T) {
	c := startCluster(t, "--shadow-checkpoints", "--shadow-sample-interval=1")
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	waitForMatches := func(nodes []*localcluster.Node) {
		student.waitForMediaFrom(tutor)
		for _, kind := range []string{"audio", "video"} {
			expected := countPredictions(t, nodes, kind, "matched") + 50
			waitUntil(t, "a standby predicts "+kind, func() bool { return countPredictions(t, nodes, kind, "matched") >= expected })
			require.Zero(t, countPredictions(t, nodes, kind, "wrong"))
		}
	}
	waitForMatches(c.Nodes)
	c.Nodes[0].Kill()
	student.waitForMove(c.Nodes[0])
	waitForMatches(c.Nodes[1:])
}
