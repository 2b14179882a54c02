package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A relay of release 3.0.0 offers its ends only behind all the mail that it hands off, and a new store saves nothing without
// them. But it offers them at once to a peer that is behind on the roster, and hands that one no mail. So a new store
// claims an older roster to such a relay until it has its ends. That claim confirms nothing, so no custody can end by it.

// A deferral is a link whose mail has been put off in that way.
type deferral struct {
	link *mesh.Contact
	over bool
	// patience ends it if no comparison of ends begins, since not every relay that hands off mail supplies them.
	patience host.Alarm
}

// askForEndsFirst follows an offer of mail. It puts that off at most once on a link.
func (r *Replicator) askForEndsFirst(c *mesh.Contact) {
	if r.isMate(c) || !c.MayHandIn() || !r.cards.AwaitsOffer(c) || r.deferralOn(c) != nil {
		return
	}
	d := &deferral{link: c}
	r.deferrals = append(slices.DeleteFunc(r.deferrals, func(old *deferral) bool { return old.link.Closed() }), d)
	r.node.After(&d.patience, timers.SilentPeer, func() { r.endDeferral(d) })
	c.Send(&wire.Version{Version: r.node.Version() - 1})
}

func (r *Replicator) deferralOn(c *mesh.Contact) *deferral {
	return lists.Find(r.deferrals, func(d *deferral) bool { return d.link == c })
}

func (r *Replicator) endDeferral(d *deferral) {
	if !d.over {
		d.over = true
		d.link.Send(trust.VersionOf(r.node.Keeper.Bundle()))
	}
}

// ResumeMail lets mail come again from the relays whose ends are no longer awaited.
func (r *Replicator) ResumeMail() {
	for _, d := range r.deferrals {
		if !r.cards.AwaitsOffer(d.link) {
			r.endDeferral(d)
		}
	}
}
