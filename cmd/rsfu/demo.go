package main

import "context"

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context) error {
	return (&loadRunCommand{Scenario: "demo"}).Run(ctx)
}
