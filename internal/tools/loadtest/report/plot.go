package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// The layout of a plot in pixels. plot.svg.tmpl uses the same frame.
const (
	frameLeft, frameRight, frameTop, frameBottom = 70, 830, 50, 260
	legendTop, legendRowHeight                   = 325, 22
	legendColumnCount, legendColumnWidth         = 4, 190
	minBandWidth                                 = 2
)

const (
	maxTickIntervals = 8
	// maxCDFSteps exceeds the height of the frame in pixels.
	maxCDFSteps = 500
	rateColor   = "#1f4e79"
)

var colorsByAction = map[string]string{
	history.KillNode: "#d1242f", history.RestartNode: "#1a7f37", history.RollingRestart: "#0f9fa8",
	history.PauseNode: "#e07b00", history.PartitionNode: "#d6409f", history.KillStoreMember: "#8c564b",
	history.PauseStoreMember: "#6e7781", history.SwitchNetwork: "#8250df", history.DisconnectClients: "#218bff",
	history.StarveNode: "#9a6700", history.LimitNodeLink: "#bc4c00", history.StarveClients: "#4d8fac", history.BlockNode: "#1b7c83",
}

// plot is the input of plot.svg.tmpl.
type plot struct {
	Title, XLabel string
	X, Y          axis
	Curves        []curve
	Bands         []band
	Legend        []legendEntry
	Height        int
}

type curve struct{ Color, Points string }

// band marks the period of a fault.
type band struct {
	Color    string
	X, Width int
}

type legendEntry struct {
	Color, Label string
	X, Y         int
}

// axis maps the values from 0 to limit onto the pixels from start to end.
type axis struct {
	limit, start, end float64
	Ticks             []tick
}

type tick struct{ Position, Label string }

// newAxis covers maximum, and at least 1, with ticks at 1, 2 or 5 times a power of ten.
func newAxis(maximum, start, end float64) axis {
	maximum = max(maximum, 1)
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/maxTickIntervals)))
	var step float64
	for _, factor := range []float64{1, 2, 5, 10} {
		if step = factor * magnitude; step*maxTickIntervals >= maximum {
			break
		}
	}
	intervalCount := math.Ceil(maximum / step)
	a := axis{limit: intervalCount * step, start: start, end: end}
	for i := range int(intervalCount) + 1 {
		value := float64(i) * step
		a.Ticks = append(a.Ticks, tick{fmt.Sprintf("%.1f", a.getPosition(value)), fmt.Sprintf("%.10g", value)})
	}
	return a
}

func (a axis) getPosition(value float64) float64 {
	return a.start + min(value/a.limit, 1)*(a.end-a.start)
}

func newPlot(title, xLabel string, maxX, maxY float64) *plot {
	return &plot{Title: title, XLabel: xLabel, Height: legendTop, X: newAxis(maxX, frameLeft, frameRight), Y: newAxis(maxY, frameBottom, frameTop)}
}

func (p *plot) addCurve(color string, xValues, yValues []float64) {
	var points strings.Builder
	for i, x := range xValues {
		fmt.Fprintf(&points, "%.1f,%.1f ", p.X.getPosition(x), p.Y.getPosition(yValues[i]))
	}
	p.Curves = append(p.Curves, curve{color, points.String()})
}

// addLegendEntry does nothing if action already has one.
func (p *plot) addLegendEntry(action string) {
	label := formatAction(action)
	if slices.ContainsFunc(p.Legend, func(entry legendEntry) bool { return entry.Label == label }) {
		return
	}
	row, column := len(p.Legend)/legendColumnCount, len(p.Legend)%legendColumnCount
	p.Legend = append(p.Legend, legendEntry{colorsByAction[action], label, frameLeft + column*legendColumnWidth, legendTop + row*legendRowHeight})
	p.Height = legendTop + (row+1)*legendRowHeight
}

// plotDeliveries shows the first run of a pooled report. It returns nil with fewer than two counts.
func (r *Report) plotDeliveries() *plot {
	title := "Packets delivered per second"
	if r.firstRun != nil {
		r, title = r.firstRun, title+", "+r.firstRun.FormatSeeds()
	}
	counts := r.Samples.PacketCounts
	if len(counts) < 2 {
		return nil
	}
	var seconds, rates []float64
	for i, current := range counts[1:] {
		seconds = append(seconds, (current.Time - counts[0].Time).Seconds())
		rates = append(rates, float64(current.Count-counts[i].Count)/(current.Time-counts[i].Time).Seconds())
	}
	p := newPlot(title, fmt.Sprintf("seconds, sampled every %v", PacketCountInterval), slices.Max(seconds), slices.Max(rates))
	p.addCurve(rateColor, seconds, rates)
	for _, fault := range r.run.Faults {
		p.markFault(fault, counts[0].Time)
	}
	return p
}

// markFault extends the previous band if that has the same action and overlaps fault.
func (p *plot) markFault(fault history.Fault, origin history.Time) {
	p.addLegendEntry(fault.Action)
	left, right := int(p.X.getPosition((fault.Start - origin).Seconds())), int(p.X.getPosition((fault.End - origin).Seconds()))
	added := band{colorsByAction[fault.Action], left, max(right-left, minBandWidth)}
	if len(p.Bands) > 0 {
		if last := &p.Bands[len(p.Bands)-1]; last.Color == added.Color && left <= last.X+last.Width {
			last.Width = max(last.Width, right-last.X)
			return
		}
	}
	p.Bands = append(p.Bands, added)
}

// plotRestoreTimes returns one cumulative distribution per action, or nil without samples.
func (v *Verdict) plotRestoreTimes() *plot {
	samplesByAction := v.result.Measurements.Restore
	if len(samplesByAction) == 0 {
		return nil
	}
	var maximum float64
	for _, summary := range v.Restore {
		maximum = max(maximum, summary.Max)
	}
	p := newPlot("Participants restored or moved (%)", "milliseconds", maximum, 100)
	for _, action := range slices.Sorted(maps.Keys(samplesByAction)) {
		sorted := slices.Sorted(slices.Values(samplesByAction[action]))
		stepCount := min(len(sorted), maxCDFSteps)
		var times, percentages []float64
		for step := range stepCount {
			sample := distribution.ConvertToMilliseconds(sorted[(step+1)*len(sorted)/stepCount-1])
			times = append(times, sample, sample)
			percentages = append(percentages, 100*float64(step)/float64(stepCount), 100*float64(step+1)/float64(stepCount))
		}
		p.addCurve(colorsByAction[action], times, percentages)
		p.addLegendEntry(action)
	}
	return p
}
