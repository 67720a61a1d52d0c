package member

import (
	"errors"
	"fmt"
	"slices"
)

var errDatabasesDiffer = errors.New("store databases differ")

// databaseReport is one member's part of a comparison.
type databaseReport struct {
	databaseSummary
	Name     string `json:"name"`
	MemberID uint64 `json:"member_id,string"`
	// IsCopy tells that the database came from a leader's snapshot, and has not been confirmed since. It then
	// shares any damage of that leader.
	IsCopy bool `json:"is_copy"`
	// IsRepaired tells that the database, or one that it descends from, has had damaged records, which may have changed the results of transactions.
	IsRepaired bool `json:"is_repaired,omitempty"`
}

// comparison holds the reports for one revision, that of this member included. Its methods are the rules for
// replacing a database; journal/bugs/store-copied-damage.md says why they are safe.
type comparison struct {
	reports     []databaseReport
	memberCount int
}

// countVotes returns the number of reports with summary, and how many of those are no copies.
func (c comparison) countVotes(summary databaseSummary) (totalCount, independentCount int) {
	for _, report := range c.reports {
		if report.databaseSummary == summary {
			totalCount++
			if !report.IsCopy {
				independentCount++
			}
		}
	}
	return totalCount, independentCount
}

// hasIndependentMajority reports whether summary has two or more votes, and a majority of the members that are not known to be copies.
func (c comparison) hasIndependentMajority(summary databaseSummary) bool {
	voterCount := c.memberCount
	for _, report := range c.reports {
		if report.IsCopy {
			voterCount--
		}
	}
	_, independentCount := c.countVotes(summary)
	return independentCount > max(1, voterCount/2)
}

// listSources returns the members whose databases are to replace that of target.
func (c comparison) listSources(target databaseReport) []databaseReport {
	return slices.DeleteFunc(slices.Clone(c.reports), func(source databaseReport) bool {
		if source.databaseSummary == target.databaseSummary || source.DamagedCount > target.DamagedCount {
			return true
		}
		return !c.repairsDamage(source, target) && !c.hasIndependentMajority(source.databaseSummary)
	})
}

// repairsDamage reports whether the checksums alone decide for source. A repaired copy ranks between a damaged database and an intact one.
func (c comparison) repairsDamage(source, target databaseReport) bool {
	switch {
	case source.DamagedCount > 0 || !source.HasRevision:
		return false
	case source.IsRepaired:
		return target.DamagedCount > 0 && !c.isCorrupt(source)
	}
	return target.DamagedCount > 0 || target.IsRepaired
}

func (c comparison) isCorrupt(report databaseReport) bool {
	return len(c.listSources(report)) > 0
}

// checkAgreement fails if own is corrupt, or differs from a database that is not known to be corrupt.
func (c comparison) checkAgreement(own databaseReport) error {
	if c.isCorrupt(own) {
		return fmt.Errorf("%w: that of this member is corrupt, and is replaced once a majority runs without it: %+v", errDatabasesDiffer, c.reports)
	}
	for _, other := range c.reports {
		if other.databaseSummary != own.databaseSummary && !c.isCorrupt(other) {
			return fmt.Errorf("%w, and no majority of independent databases agrees: %+v", errDatabasesDiffer, c.reports)
		}
	}
	return nil
}

// canReplace reports whether own is corrupt and its member may stop now. Corrupt members stop in the order of their
// names, because each needs a running majority to rejoin.
func (c comparison) canReplace(own databaseReport) bool {
	return c.isCorrupt(own) && len(c.reports)-1 > c.memberCount/2 &&
		!slices.ContainsFunc(c.reports, func(other databaseReport) bool { return other.Name < own.Name && c.isCorrupt(other) })
}

// isConfirmed reports whether own equals two independent databases, so that it has the damage of neither, or those of all members.
func (c comparison) isConfirmed(own databaseReport) bool {
	totalCount, independentCount := c.countVotes(own.databaseSummary)
	return own.HasRevision && c.checkAgreement(own) == nil && (independentCount >= 2 || totalCount == c.memberCount)
}
