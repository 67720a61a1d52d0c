package report

import (
	"encoding/xml"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestPlotsAreStandaloneSVGWithScaledSamples(t *testing.T) {
	single := buildReport(1, 40*time.Millisecond, 80*time.Millisecond)
	single.Samples.PacketCounts = []PacketCount{{time.Second, 500}, {2 * time.Second, 600}, {3 * time.Second, 600}}
	single.run.Faults = []history.Fault{{Action: history.KillNode, Start: 2 * time.Second, End: time.Minute}}
	pooled := PoolReports([]Report{single, buildReport(2)})
	page, err := pooled.FormatHTML()
	require.NoError(t, err)

	plots := regexp.MustCompile(`(?s)<svg.*?</svg>`).FindAllString(string(page), -1)
	require.Len(t, plots, 2)
	for _, text := range plots {
		var root struct {
			XMLName xml.Name `xml:"http://www.w3.org/2000/svg svg"`
		}
		require.NoError(t, xml.Unmarshal([]byte(text), &root))
	}
	assert.Contains(t, plots[0], `points="450.0,50.0 830.0,260.0 "`)
	assert.Contains(t, plots[0], `<rect x="450" y="50" width="380"`)
	assert.Contains(t, plots[1], `points="450.0,260.0 450.0,155.0 830.0,155.0 830.0,50.0 "`)
}

func TestHTMLEscapesUserText(t *testing.T) {
	const markup = "<script>"
	result := &checker.Result{Violations: []checker.Violation{{Room: markup, Participant: markup, Detail: markup}}}
	built := Report{Verdict: NewVerdict(&history.Run{Settings: history.Settings{Scenario: markup}}, result), Warnings: []string{markup}}
	page, err := built.FormatHTML()
	require.NoError(t, err)

	assert.Contains(t, string(page), "<h1>&lt;script&gt;</h1>")
	assert.NotContains(t, string(page), markup)
}
