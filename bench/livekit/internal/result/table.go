package result

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"
)

const missingValue = "n/a"

// FormatMarkdown returns for each scenario a table with a column per server, and the problems of its runs.
func FormatMarkdown(runs []Run) string {
	var sections []string
	for _, scenarioRuns := range groupRuns(runs, func(run Run) string { return run.Scenario }) {
		servers := groupRuns(scenarioRuns, func(run Run) string { return run.Server })
		sections = append(sections, "### "+scenarioRuns[0].Scenario+"\n", formatTable(servers))
		if problems := formatProblems(scenarioRuns); problems != "" {
			sections = append(sections, problems)
		}
	}
	return strings.Join(sections, "\n")
}

func formatTable(servers []series) string {
	header := []string{"Median (range)"}
	for _, server := range servers {
		title := fmt.Sprintf("%s, n=%d", server.getServer(), len(server))
		if !server.isHealthy() {
			title += ", unhealthy"
		}
		header = append(header, title)
	}
	header = append(header, "Best healthy other", "rsfu's advantage")

	var table strings.Builder
	table.WriteString(formatCells(header) + formatCells(slices.Repeat([]string{"---"}, len(header))))
	for _, r := range rows {
		table.WriteString(r.formatLine(servers))
	}
	return table.String()
}

// formatLine returns "" if no server has a value of the row's metric.
func (r row) formatLine(servers []series) string {
	cells, hasValue := []string{r.title}, false
	for _, server := range servers {
		cell := missingValue
		if values, found := server.computeSpread(r.metric); found {
			cell, hasValue = r.formatSpread(values), true
		}
		cells = append(cells, cell)
	}
	if !hasValue {
		return ""
	}
	bestServer, advantage := r.formatComparison(servers)
	return formatCells(append(cells, bestServer, advantage))
}

func (r row) formatComparison(servers []series) (bestServer, advantage string) {
	if r.ranking == unranked {
		return "", ""
	}
	isRSFU := func(server series) bool { return server.getServer() == RSFU }
	isOther := func(server series) bool { return !isRSFU(server) }
	other, otherMedian := r.findBest(slices.DeleteFunc(slices.Clone(servers), isRSFU))
	rsfu, rsfuMedian := r.findBest(slices.DeleteFunc(slices.Clone(servers), isOther))
	switch ratio := r.computeAdvantage(rsfuMedian, otherMedian); {
	case other == nil:
		return missingValue, missingValue
	case rsfu == nil:
		return other.getServer(), missingValue
	case math.IsInf(ratio, 1):
		return other.getServer(), "∞"
	default:
		return other.getServer(), fmt.Sprintf("%.2f×", ratio)
	}
}

func (r row) formatSpread(values spread) string {
	minimum, maximum := r.formatValue(values.minimum), r.formatValue(values.maximum)
	if minimum == maximum {
		return minimum
	}
	return fmt.Sprintf("%s (%s to %s)", r.formatValue(values.median), minimum, maximum)
}

func (r row) formatValue(value float64) string {
	return message.NewPrinter(language.English).Sprint(number.Decimal(value, number.Scale(r.decimalCount)))
}

func formatCells(cells []string) string {
	return "| " + strings.Join(cells, " | ") + " |\n"
}

func formatProblems(runs []Run) string {
	var list strings.Builder
	for _, run := range runs {
		if len(run.Problems) > 0 {
			fmt.Fprintf(&list, "- %s, round %d: %s\n", run.Server, run.Round, strings.Join(run.Problems, "; "))
		}
	}
	return list.String()
}
