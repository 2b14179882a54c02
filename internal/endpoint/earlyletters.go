package endpoint

import "tideline.example/driftwood/internal/endpoint/early"

func (e *Endpoint) assembleEarly() {
	e.early = early.New(e.env, early.Parts{Links: e.links, Outbox: e.outbox, Greeting: e.inbox.History().Greeting, Allowed: e.maySendEarly})
}

// maySendEarly is false after a reboot or a restore, when one relay's word is too little. It is false too for a device with
// bridges, to whose censor a datagram would show the relay.
func (e *Endpoint) maySendEarly() bool {
	_, dated := e.env.Keeper.Agreed()
	past := e.inbox.History()
	hides := e.ways.Status(nil).Bridges > 0 || e.ways.HasChoice() || e.ways.Indirect()
	return dated && e.fresh.MayUpload() && !past.BreakUndated() && !past.Restored() && !past.Copied() && !hides
}
