package main

import "context"

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context) error {
	return (&loadRunCommand{Runs: 1, Scenario: "demo"}).Run(ctx)
}
