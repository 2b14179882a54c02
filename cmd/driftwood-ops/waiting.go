package main

import (
	"context"
	"slices"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
)

// remarkWaiting says what the devices that are about to be cut off have not fetched. That mail is
// sealed to their keys, so only its senders can give it to another phone.
func (e *enroller) remarkWaiting(ctx context.Context, names []string) (some bool) {
	const named = 20
	survey := e.client.Survey(ctx, e.bundle)
	live := survey.Bundle.Roster
	mayMissMail := func(name string) bool { return !survey.HoldsAllMailOf(live.Cells[live.Home(name)].Name) }
	mailboxes, missed := e.client.Mailboxes(ctx, survey.Bundle, names)
	waiting := 0
	for _, name := range names {
		if m := mailboxes[name]; m.Letters > 0 {
			waiting++
			if waiting <= named {
				cli.Remarkf("%s has mail waiting: %s, %s.", name, count(int(m.Letters), "letter"), ops.Size(m.Bytes))
			}
		}
	}
	if waiting > named {
		cli.Remarkf("So have %d more.", waiting-named)
	}
	if waiting > 0 {
		cli.Remarkf("Its senders seal it again for the next phone. What came from a sender that never returns can be opened only by the old one.")
	}
	if missed != nil {
		cli.Remarkf("How much mail waits is not known for all: %v.", missed)
	} else if slices.ContainsFunc(names, mayMissMail) {
		cli.Remarkf("How much mail waits is not known for all: more may be on relays that have not handed over.")
	}
	return waiting > 0
}
