package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// maxWithheldCPUShare is the highest Generator.WithheldCPUShare of a machine that does not count as starved.
const maxWithheldCPUShare = 0.15

// Generator describes the conditions under which one run made its measurements.
type Generator struct {
	// StartTime is the planned start of the measured phase, if there was one.
	StartTime time.Time `json:"start_time,omitzero"`
	// Schedule is a digest of the scenario's duration and of its node and store events.
	Schedule string `json:"schedule"`
	// NotReadyRooms had a participant that was not connected at StartTime. NotReadyParticipants counts all of theirs.
	NotReadyRooms        []string `json:"not_ready_rooms,omitempty"`
	NotReadyParticipants int      `json:"not_ready_participants"`
	// WithheldCPUShare is the fraction of the machine's CPU time that its hypervisor withheld in the measured phase.
	WithheldCPUShare float64 `json:"withheld_cpu_share"`
}

// IsStarved reports whether the generator's measurements are listed apart.
func (g *Generator) IsStarved() bool {
	return g.WithheldCPUShare > maxWithheldCPUShare
}

// GeneratorStatus is one file of a merged report.
type GeneratorStatus struct {
	File string `json:"file"`
	Generator
	Starved      bool                 `json:"starved"`
	Participants int                  `json:"participants"`
	PacingLag    distribution.Summary `json:"pacing_lag_ms"`
	CPUSeconds   float64              `json:"client_cpu_seconds"`
	Violations   int                  `json:"violations"`
}

// Merge is the part of a Report that only MergeShards sets.
type Merge struct {
	Generators []GeneratorStatus `json:"generators"`
	// MissingCount is the number of expected generators without a usable file.
	MissingCount int `json:"missing_generators"`
	// Healthy and Starved divide the rooms that were ready by Generator.IsStarved.
	Healthy Impact `json:"healthy_machines"`
	Starved Impact `json:"starved_machines"`
}

func summarizeMerge(paths []string, shards []Report) *Merge {
	var merge Merge
	var healthy, starved impactSamples
	for index := range shards {
		shard, samples := &shards[index], &healthy
		if shard.Generator.IsStarved() {
			samples = &starved
		}
		samples.addRooms(&shard.result.Measurements, shard.Generator.NotReadyRooms)
		merge.Generators = append(merge.Generators, GeneratorStatus{
			File: paths[index], Generator: shard.Generator, Starved: shard.Generator.IsStarved(), Participants: shard.Participants,
			PacingLag: shard.PacingLag, CPUSeconds: shard.ClientCPUSeconds, Violations: shard.CountViolations(),
		})
	}
	merge.Healthy, merge.Starved = healthy.summarize(), starved.summarize()
	return &merge
}

func (m *Merge) writeSummary(text *strings.Builder) {
	var lateCount, starvedCount, laggingCount, roomCount, participantCount int
	text.WriteString("\n")
	for _, g := range m.Generators {
		if len(g.NotReadyRooms) > 0 {
			lateCount, roomCount, participantCount = lateCount+1, roomCount+len(g.NotReadyRooms), participantCount+g.NotReadyParticipants
			fmt.Fprintf(text, "Late: %s had %d rooms that were not ready; %.0f%% of its CPU time was withheld\n", g.File, len(g.NotReadyRooms), 100*g.WithheldCPUShare)
		}
		if g.Starved {
			starvedCount++
		} else if g.PacingLag.P99 > MaxPacingLagMilliseconds {
			laggingCount++
		}
	}
	fmt.Fprintf(text, "%d generators, %d missing; %d late, whose %d rooms with %d participants were not ready and are not in the tables below\n",
		len(m.Generators), m.MissingCount, lateCount, roomCount, participantCount)
	fmt.Fprintf(text, "%d generators on starved machines (over %.0f%% of the CPU time withheld); %d others fell behind by over %d ms (p99)\n",
		starvedCount, 100*maxWithheldCPUShare, laggingCount, MaxPacingLagMilliseconds)
	m.Starved.writeTables(text, "Starved machines (ms)")
	m.Healthy.writeTables(text, "Healthy machines (ms)")
}
