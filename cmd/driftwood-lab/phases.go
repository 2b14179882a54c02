package main

import (
	"fmt"

	"tideline.example/driftwood/internal/lab/check"
	"tideline.example/driftwood/internal/platform/cli"
)

type phasesCmd struct {
	Histories []string `arg:"" help:"The history, or its parts."`
}

func (phasesCmd) Help() string {
	return "It judges nothing: check does that.\n\n" + cli.Example("driftwood-lab phases result/history.jsonl")
}

func (c *phasesCmd) Run() error {
	r, err := check.Files(c.Histories...)
	if err != nil {
		return err
	}
	for _, phase := range r.Phases() {
		if _, err := fmt.Println(phase); err != nil {
			return err
		}
	}
	return nil
}
