package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComparisonRules(t *testing.T) {
	intact := databaseReport{databaseSummary: databaseSummary{HasRevision: true, Digest: 1}}
	different := databaseReport{databaseSummary: databaseSummary{HasRevision: true, Digest: 2}}
	damaged := databaseReport{databaseSummary: databaseSummary{HasRevision: true, Digest: 3, DamagedCount: 1}}
	var behind databaseReport
	markCopy := func(report databaseReport) databaseReport {
		report.IsCopy = true
		return report
	}
	for name, test := range map[string]struct {
		memberCount int
		reports     []databaseReport
		expected    []string
	}{
		"two independent votes":     {3, []databaseReport{intact, intact, different}, []string{"confirm", "confirm", "replace"}},
		"a copy is no second vote":  {3, []databaseReport{intact, different, markCopy(different)}, []string{"differ", "differ", "differ"}},
		"checksums decide":          {3, []databaseReport{intact, damaged, markCopy(damaged)}, []string{"serve", "replace", "differ"}},
		"damaged majority":          {3, []databaseReport{intact, damaged, damaged}, []string{"serve", "replace", "differ"}},
		"damage beside absent one":  {3, []databaseReport{intact, damaged}, []string{"serve", "differ"}},
		"diverged revision":         {3, []databaseReport{intact, behind, intact}, []string{"confirm", "replace", "confirm"}},
		"revision ahead":            {3, []databaseReport{behind, behind, different}, []string{"serve", "serve", "replace"}},
		"copy beside its source":    {3, []databaseReport{intact, markCopy(intact)}, []string{"serve", "serve"}},
		"all are copies of one":     {3, []databaseReport{intact, markCopy(intact), markCopy(intact)}, []string{"confirm", "confirm", "confirm"}},
		"two of five are copies":    {5, []databaseReport{intact, intact, different, markCopy(different), markCopy(different)}, []string{"confirm", "confirm", "replace", "differ", "differ"}},
		"two of five do not answer": {5, []databaseReport{intact, intact, different}, []string{"differ", "differ", "differ"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := comparison{reports: test.reports, memberCount: test.memberCount}
			for index := range c.reports {
				c.reports[index].Name = string(rune('a' + index))
			}
			var actions []string
			for _, own := range c.reports {
				switch {
				case c.canReplace(own):
					actions = append(actions, "replace")
				case c.checkAgreement(own) != nil:
					actions = append(actions, "differ")
				case c.isConfirmed(own):
					actions = append(actions, "confirm")
				default:
					actions = append(actions, "serve")
				}
			}
			require.Equal(t, test.expected, actions)
		})
	}
}
