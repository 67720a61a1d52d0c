package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// Phase describes one phase of the restores after a node fault.
type Phase struct {
	Name string `json:"phase"`
	distribution.Summary
	// SlowestMean is its mean, in milliseconds, over the slowest 1% of the restores, rounded up.
	SlowestMean float64 `json:"slowest_1_percent_mean"`
}

// ClientRestore describes the two concurrent parts of the restores after a client fault.
type ClientRestore struct {
	Signaling distribution.Summary `json:"signaling"`
	Media     distribution.Summary `json:"media"`
}

// summarizePhases needs at least one element in restores.
func summarizePhases(restores []checker.NodeRestore) (phases []Phase) {
	slowestFirst := slices.SortedStableFunc(slices.Values(restores), func(a, b checker.NodeRestore) int {
		return cmp.Compare(b.Phases.Sum(), a.Phases.Sum())
	})
	slowestCount := (len(restores) + 99) / 100
	for index, name := range checker.PhaseNames {
		var samples []time.Duration
		var slowestSum time.Duration
		for rank, restore := range slowestFirst {
			samples = append(samples, restore.Phases[index])
			if rank < slowestCount {
				slowestSum += restore.Phases[index]
			}
		}
		slowestMean := distribution.ConvertToMilliseconds(slowestSum / time.Duration(slowestCount))
		phases = append(phases, Phase{Name: name, Summary: distribution.Summarize(samples), SlowestMean: slowestMean})
	}
	return phases
}

func summarizeNodeRestores(measured *checker.Measurements) map[string][]Phase {
	summaries := map[string][]Phase{}
	for action, restores := range measured.NodeRestores {
		summaries[action] = summarizePhases(restores)
	}
	return summaries
}

func summarizeClientRestores(measured *checker.Measurements) map[string]ClientRestore {
	summaries := map[string]ClientRestore{}
	for action, samples := range measured.RestoreSignaling {
		summaries[action] = ClientRestore{Signaling: distribution.Summarize(samples), Media: distribution.Summarize(measured.RestoreMedia[action])}
	}
	return summaries
}
