package duty

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A dispatcher mostly closes a call while her device is off, so she may call again before it has read that. What she said earlier
// must not then pass for news. Her device leaves it out until a seat has the new call, and for good once that close has come.

// A prior is the part of this device's call that came before her last press. It is zero if there is none.
type prior struct {
	version        // its last
	at      moment // of that
	story
	counts bool  // the call's own story includes it
	recent story // the rest
}

func (p *prior) Code(c *wire.Coder) {
	p.version.Code(c)
	p.story.Code(c)
	c.Flags(&p.counts)
	p.recent.Code(c)
	p.at.Code(c)
}

// setAside comes before a new press while the call is open.
func (s *Set) setAside(c *call) {
	isInDoubt := c.prior.version != version{} && !c.prior.counts
	if len(without(s.Addresses(), c.informed()...)) > 0 || len(c.desks) == 0 || len(c.owed) > 0 || isInDoubt && s.since(c.calledMs) < addsFor {
		return // some address has yet to be told, or she is only pressing again
	}
	c.includePrior()
	c.prior = prior{version: c.version, at: c.at, story: c.story, recent: story{sinceMs: s.nowMs()}}
	c.story = c.prior.recent
}

// includePrior follows a seat's ack of a later version. A close that was waiting for this device would have come before that.
func (v *call) includePrior() {
	if v.prior.version != (version{}) && !v.prior.counts {
		v.story, v.prior.counts, v.repeatedMs = v.prior.story, true, 0 // a new seat may lack it
		v.merge(v.prior.recent, mostOwnParts)
	}
}

// dropClosedPrior follows a new word.
func (v *call) dropClosedPrior() {
	closes := func(w word) bool {
		return w.closed && w.version == v.prior.version && slices.Contains(v.addresses(), w.of)
	}
	if !slices.ContainsFunc(v.words, closes) {
		return
	}
	v.story, v.over, v.repeatedMs, v.prior = v.prior.recent, v.prior.at, 0, prior{}
}
