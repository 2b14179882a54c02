package main

import (
	"context"
	"slices"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/roster"
)

// remarkWaiting says what the devices that are about to be cut off have not fetched. That mail is
// sealed to their keys, so only its senders can give it to another phone.
func (e *enroller) remarkWaiting(ctx context.Context, names []string) (some bool) {
	const named = 20
	mailboxes, missed := e.client.Mailboxes(ctx, e.bundle, names)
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
	} else if e.mayMissMail(ctx, names) {
		cli.Remarkf("How much mail waits is not known for all: some may be on removed relays that have not handed over.")
	}
	return waiting > 0
}

// mayMissMail reports whether the cell of some name has yet to get its mail from relays that it replaced. It asks
// the relays only if the roster awaits one, since a revocation is urgent.
func (e *enroller) mayMissMail(ctx context.Context, names []string) bool {
	r := e.bundle.Roster
	if !slices.ContainsFunc(r.Removed, func(gone roster.Removed) bool { return gone.Awaited }) {
		return false
	}
	s := e.client.Survey(ctx, e.bundle)
	return slices.ContainsFunc(names, func(name string) bool { return !s.HoldsAllMailOf(r.Cells[r.Home(name)].Name) })
}
