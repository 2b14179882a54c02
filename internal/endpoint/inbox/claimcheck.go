package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A device that went back may wait for a file that its lost store has fetched, and that the relays have therefore deleted.
// So it asks each owner about all its awaited files, a step at a time. Any device keeps asking about those that the owners
// lack. An answer that was given in a camp reaches them only when its sender does, and may be the first sign of a rollback.

// A claimCheck is that work on one owner's way.
type claimCheck struct {
	way    Way
	passes int
	alarm  host.Alarm
}

// checkAgain follows a rollback.
func (f *Files) checkAgain() {
	for _, c := range f.checks {
		c.alarm.Stop()
	}
	clear(f.checks)
	for _, way := range f.in.owners.ways() {
		f.check(way)
	}
}

// check begins the work, unless it has begun on that way.
func (f *Files) check(way Way) {
	if owner, _ := way.Owner(); isLink(way) && (f.checks[owner] == nil || f.checks[owner].way != way) {
		f.checks[owner] = &claimCheck{way: way}
		f.giveLostAnswers()
		f.checkFrom(f.checks[owner], nil)
	}
}

func (f *Files) checkFrom(c *claimCheck, from fetch.Cursor) {
	in := f.in
	if c.way.Closed() {
		return
	}
	claims, next := f.Claims(from, c.passes > 0 || in.history.rollbacks == 0 || !in.history.wary())
	owner, _ := c.way.Owner()
	wait := timers.BetweenSteps
	for _, ask := range f.asksAbout(claims) {
		in.owners.noteAsked(owner, ask.Question, in.env.Now())
		c.way.Send(ask)
		wait += pace.Transfer(links.Cost(ask), in.links.Budget().Rate()/8)
	}
	if next == nil {
		wait += pace.Backoff(timers.FirstClaimCheck, c.passes, timers.SlowestClaimCheck)
		c.passes++
	}
	in.env.After(&c.alarm, wait, func() { f.checkFrom(c, next) })
}

// askWhatFormerHad is for a recovered letter that a former phone has acknowledged. That phone may have been lost before the files
// were uploaded, so the owners are asked for its answers to their claims. The check above asks again, should a reply be lost.
func (f *Files) askWhatFormerHad(h *held) {
	var claims []fetch.Claim
	for _, b := range h.message.Fields.Blobs() {
		claims = append(claims, f.Recovered(b)...)
	}
	for _, way := range f.in.owners.ways() {
		owner, _ := way.Owner()
		for _, ask := range f.asksAbout(claims) {
			f.in.owners.noteAsked(owner, ask.Question, f.in.env.Now())
			way.Send(ask)
		}
	}
}

// takeFormersAnswers takes those answers from anyone, since they are signed.
func (f *Files) takeFormersAnswers(reply *wire.Reply) {
	name := f.in.env.Identity.Name
	for _, kept := range reply.Answers {
		a := &kept.Answer
		isSigner := func(data []byte) bool {
			c, err := card.Parse(data)
			return err == nil && c.HasKey() && c.KeyID() == a.ToKey && f.in.cards.Had(name, c) && letter.AnswerSigned(c.Key, a)
		}
		if a.Kind != wire.Refused && a.To == name && a.ToKey != f.in.keyID && f.AwaitsFormersAnswer(a.From, a.Ref.ID) && slices.ContainsFunc(reply.Cards, isSigner) {
			f.TakeFormersAnswer(a.Ref.ID)
		}
	}
}

func (f *Files) asksAbout(claims []fetch.Claim) (asks []*wire.Ask) {
	open := make(map[string]*wire.Ask)
	for _, c := range claims {
		if ask := open[c.From]; ask == nil || len(ask.IDs) == wire.MaxRefs {
			open[c.From] = &wire.Ask{Question: f.in.env.Chance.Uint64(), From: c.From, To: f.in.env.Identity.Name}
			asks = append(asks, open[c.From])
		}
		open[c.From].IDs = append(open[c.From].IDs, c.ID)
	}
	return asks
}
