// Package report defines the result of a load run and prints it. docs/load-testing.md describes
// the JSON keys.
package report

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// ErrIncomplete accompanies a valid Verdict or Report that has Failures.
var ErrIncomplete = errors.New("the run is incomplete")

// Verdict is the part of a Report that derives from the history alone.
type Verdict struct {
	Scenario string `json:"scenario"`
	Seed     int64  `json:"seed"`
	// RunCount exceeds 1 in a pooled report, whose Seed is the first one.
	RunCount   int                       `json:"runs"`
	Violations []checker.Violation       `json:"violations"`
	Promises   []checker.PromiseResult   `json:"promises"`
	Checks     []checker.CheckResult     `json:"checks"`
	Exemptions map[checker.Exemption]int `json:"exemptions,omitempty"`
	// Failures are the steps that failed after the measured phase, and the checks that were not made.
	Failures []string `json:"failures,omitempty"`

	Participants            int `json:"participants"`
	UnrecoveredParticipants int `json:"unrecovered_participants"`

	// RestorePhases and ClientRestore have an entry for each node action and client action with samples.
	RestorePhases map[string][]Phase       `json:"restore_phases_ms"`
	ClientRestore map[string]ClientRestore `json:"client_restore_ms"`
	EventRestores []EventRestore           `json:"restore_by_event"`

	// Restore, RestoreAudio and RestoreChange have an entry for the action of every recorded fault.
	Restore       map[string]distribution.Summary `json:"restore_ms"`
	RestoreAudio  map[string]distribution.Summary `json:"restore_audio_ms"`
	RestoreChange map[string]distribution.Summary `json:"restore_change_ms"`
	// Interruptions has an entry for each action with samples.
	Interruptions map[string][]Interruption `json:"interruptions"`
	Playout

	Join                        distribution.Summary `json:"join_ms"`
	Publish                     distribution.Summary `json:"publish_ms"`
	Unmute                      distribution.Summary `json:"unmute_ms"`
	Ack                         distribution.Summary `json:"ack_ms"`
	CollisionSettle             distribution.Summary `json:"collision_settle_ms"`
	CollisionSettleAcrossOutage distribution.Summary `json:"collision_settle_across_outage_ms"`

	Resumes           int `json:"resumes"`
	Collisions        int `json:"collisions"`
	Rollbacks         int `json:"rollbacks"`
	TransportRebuilds int `json:"transport_rebuilds"`
	// Activations counts the standbys that activated, per room. NeedlessActivations followed no fault of a node.
	Activations         int `json:"activations"`
	NeedlessActivations int `json:"needless_activations"`
	// MovedTransports counts the transports that a standby has continued.
	MovedTransports int `json:"moved_transports,omitzero"`
	VideoPauses     int `json:"video_pauses"`

	PacketsDelivered uint64 `json:"packets_delivered"`
	PacketsLost      uint64 `json:"packets_lost"`
	PacketsPaused    uint64 `json:"packets_paused"`
	// PacketsDuplicated includes DuplicatesFiltered, which the SDK dropped and which are no violation.
	PacketsDuplicated  uint64 `json:"packets_duplicated"`
	DuplicatesFiltered uint64 `json:"duplicates_filtered"`

	Unaffected UnaffectedRooms  `json:"unaffected_rooms"`
	Groups     map[string]Group `json:"groups"`
	Periods    []Period         `json:"periods"`

	// label, if set, replaces the seed as the name of the run in a pooled report.
	label string
	// run and result are the arguments of NewVerdict.
	run    *history.Run
	result *checker.Result
}

// UnaffectedRooms summarizes checker.UnaffectedRooms.
type UnaffectedRooms struct {
	RoomCount   int                  `json:"rooms"`
	Ack         distribution.Summary `json:"ack_ms"`
	PacketsLost uint64               `json:"packets_lost"`
}

// Report is the result of one run.
type Report struct {
	Verdict
	Ownership
	Usage
	Coordination
	Samples Samples `json:"-"`
	// Generator is zero in a pooled or merged report.
	Generator Generator `json:"generator,omitzero"`
	*Merge

	AddedGap distribution.Summary `json:"added_gap_ms"`
	Delay    distribution.Summary `json:"delay_ms"`
	// PacingLag is how late the load generator produced its frames.
	PacingLag           distribution.Summary `json:"pacing_lag_ms"`
	GeneratorFellBehind bool                 `json:"generator_fell_behind"`

	// FaultsInjected counts the events that reached a target, except change bursts.
	FaultsInjected int            `json:"faults_injected"`
	FaultsByAction map[string]int `json:"faults_by_action"`
	// Warnings are conditions that limit what the run shows.
	Warnings []string `json:"warnings,omitempty"`

	// LoadImbalance is the busiest node's load divided by the mean, in the last element of Series. A pooled
	// report has the highest value, and the Series of the first run.
	LoadImbalance float64         `json:"load_imbalance"`
	Series        []ClusterSample `json:"series"`

	// firstRun is set in a pooled report.
	firstRun *Report
}

// Samples are the raw measurements of a live run.
type Samples struct {
	AddedGaps     []time.Duration
	PacingLag     distribution.Histogram
	PacketCounts  []PacketCount
	delaysByGroup map[string]distribution.Histogram
}

// MaxPacingLagMilliseconds is one audio frame. With a higher p99 of PacingLag, the generator has fallen behind.
const MaxPacingLagMilliseconds = 20

// PacketCountInterval is the time between the elements of Samples.PacketCounts.
const PacketCountInterval = 50 * time.Millisecond

// PacketCount is the number of packets that all participants had received until Time.
type PacketCount struct {
	Time  history.Time
	Count uint64
}

// SummarizeSamples sets the fields that derive from Samples, Series, Verdict and Usage.
func (r *Report) SummarizeSamples() {
	r.AddedGap = distribution.Summarize(r.Samples.AddedGaps)
	r.PacingLag = r.Samples.PacingLag.Summarize()
	r.summarizeDelays()
	if len(r.Series) > 0 {
		r.LoadImbalance = max(r.LoadImbalance, r.Series[len(r.Series)-1].computeImbalance())
	}
	if r.NodeCPUSeconds > 0 {
		r.PacketsPerNodeCPUSecond = float64(r.PacketsDelivered) / r.NodeCPUSeconds
	}
}

// Ownership is what the nodes logged about the owners of rooms.
type Ownership struct {
	Takeovers          int `json:"takeovers"`
	Handovers          int `json:"handovers"`
	Rebalances         int `json:"rebalances"`
	StaleWritesRefused int `json:"stale_writes_refused"`
}

// Usage is the resources that the measured phase took.
type Usage struct {
	MeasuredSeconds         float64     `json:"measured_seconds"`
	NodeCPUSeconds          float64     `json:"node_cpu_seconds"`
	StoreCPUSeconds         float64     `json:"store_cpu_seconds"`
	ClientCPUSeconds        float64     `json:"client_cpu_seconds"`
	NodePeakRSSBytes        int64       `json:"node_peak_rss_bytes"`
	ClientRSSBytes          int64       `json:"client_rss_bytes"`
	PacketsPerNodeCPUSecond float64     `json:"packets_per_node_cpu_second"`
	Nodes                   []NodeUsage `json:"nodes"`
}

// NodeUsage is one node's share of Usage.
type NodeUsage struct {
	Name         string  `json:"name"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
}

// NewVerdict summarizes the checker's result for run.
func NewVerdict(run *history.Run, result *checker.Result) Verdict {
	measured := result.Measurements
	return Verdict{
		run:    run,
		result: result,

		Scenario:   run.Settings.Scenario,
		Seed:       run.Settings.Seed,
		RunCount:   1,
		Violations: append([]checker.Violation{}, result.Violations...), // [] in JSON, never null
		Promises:   result.SummarizePromises(),
		Checks:     result.Checks[:],
		Exemptions: result.Exemptions,

		Participants:            measured.Participants,
		UnrecoveredParticipants: measured.UnrecoveredParticipants,

		RestorePhases: summarizeNodeRestores(&measured),
		ClientRestore: summarizeClientRestores(&measured),
		EventRestores: summarizeEventRestores(&measured),

		Restore:       summarizeByAction(run, measured.Restore),
		RestoreAudio:  summarizeByAction(run, measured.RestoreAudio),
		RestoreChange: summarizeByAction(run, measured.RestoreChange),
		Interruptions: summarizeInterruptions(measured.Interruptions),
		Playout:       summarizePlayout(measured.Playout),

		Join:                        distribution.Summarize(measured.Join),
		Publish:                     distribution.Summarize(measured.Publish),
		Unmute:                      distribution.Summarize(measured.Unmute),
		Ack:                         distribution.Summarize(measured.Ack),
		CollisionSettle:             distribution.Summarize(measured.CollisionSettle),
		CollisionSettleAcrossOutage: distribution.Summarize(measured.CollisionSettleAcrossOutage),

		Resumes:             measured.Resumes,
		Collisions:          measured.Collisions,
		Rollbacks:           measured.Rollbacks,
		TransportRebuilds:   measured.TransportRebuilds,
		Activations:         measured.Activations,
		MovedTransports:     measured.MovedTransports,
		NeedlessActivations: measured.NeedlessActivations,
		VideoPauses:         measured.VideoPauses,

		PacketsDelivered:   measured.PacketsDelivered,
		PacketsLost:        measured.PacketsLost,
		PacketsPaused:      measured.PacketsPaused,
		PacketsDuplicated:  measured.PacketsDuplicated + run.FilteredDuplicateCount,
		DuplicatesFiltered: run.FilteredDuplicateCount,

		Groups:  summarizeGroups(measured.Groups),
		Periods: summarizePeriods(measured.Periods),
		Unaffected: UnaffectedRooms{
			RoomCount:   measured.Unaffected.RoomCount,
			Ack:         distribution.Summarize(measured.Unaffected.Ack),
			PacketsLost: measured.Unaffected.PacketsLost,
		},
	}
}

func summarizeByAction(run *history.Run, samples checker.SamplesByAction[time.Duration]) map[string]distribution.Summary {
	summaries := map[string]distribution.Summary{}
	for _, fault := range run.Faults {
		summaries[fault.Action] = distribution.Summary{}
	}
	for action := range samples {
		summaries[action] = distribution.Summarize(samples[action])
	}
	return summaries
}

// GetFailure returns Failures as one error, or nil for a complete run.
func (v *Verdict) GetFailure() error {
	if len(v.Failures) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrIncomplete, strings.Join(v.Failures, "; "))
}

// CountViolations includes those that Violations omits.
func (v *Verdict) CountViolations() (count int) {
	for _, check := range v.Checks {
		count += check.ViolationCount
	}
	return count
}
