package main

import (
	"context"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
)

type demoCommand struct {
	Tables bool `help:"End with the full report instead of one line per fault and promise."`
}

func (c demoCommand) Run(ctx context.Context) error {
	format := (*report.Report).FormatBrief
	if c.Tables {
		format = (*report.Report).FormatSummary
	}
	return (&loadRunCommand{Runs: 1, Scenario: "demo"}).runAndPrint(ctx, format)
}
