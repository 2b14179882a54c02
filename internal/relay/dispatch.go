package relay

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/legacy"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// Opened implements host.Machine.
func (r *Relay) Opened(link host.Link) { r.mesh.Opened(link) }

// Closed implements host.Machine.
func (r *Relay) Closed(link host.Link, _ error) {
	if c := r.mesh.Contact(link); c != nil {
		r.mesh.Forget(c)
	}
}

// Received implements host.Machine.
func (r *Relay) Received(link host.Link, frame wire.Frame) {
	c := r.mesh.Heard(link, frame)
	switch {
	case c == nil:
	case r.node.Keeper.Handle(link, frame):
		if c.Peer() != nil {
			r.mesh.ReviewVersion(c.Peer())
			r.adoptions.Share()
		}
		r.noteAdoption(c)
		r.ingress.FollowDevice(c)
	case r.pouches.Takes(c, frame), r.fromAnyone(c, frame), r.aboutBlobs(c, frame):
	case c.Session() != nil:
		c.Session().Receive(frame)
	case c.Peer() != nil:
		r.fromAnswerer(c.Peer(), frame)
	default:
		r.fromRelay(c, frame)
	}
}

// fromAnyone reports whether the frame is one that any link may send.
func (r *Relay) fromAnyone(c *mesh.Contact, frame wire.Frame) bool {
	switch f := frame.(type) {
	case *wire.Hello:
		r.ingress.Hello(c, f)
		r.noteAdoption(c)
	case *wire.Incarnation:
		r.mesh.TakeIncarnation(c, f)
		r.spares.note(c, f.Release)
		r.adoptions.Share()
	case *wire.KeptStamp:
		r.stamps.Judge(c, f.Stamp)
	case *wire.MailboxesRequest:
		r.answerMailboxes(c, f)
	case *wire.Tunnel:
		if c.MayHandIn() {
			r.mesh.Carry(c, f)
		} else {
			r.ingress.Tunnel(c, f)
		}
	case *wire.Echo:
		r.mesh.TakeEcho(c)
	case *wire.Lookup:
		r.ingress.Lookup(c, f)
	case *wire.Cards:
		r.cards.Take(c, f)
	case *wire.PastRoster:
		r.cards.TakePastRoster(c, f)
	case *wire.RecordsRequest:
		r.cards.AnswerRequest(c, f, r.replicator.Ready)
	case *wire.StatusRequest:
		r.answerStatus(c)
	case *wire.DevicesRequest:
		r.ingress.ListDevices(c, f)
	case *wire.CensusRequest:
		r.answerCensus(c, f)
	case *wire.Courier:
		r.pouches.Greet(c, f)
	case *wire.Desk:
		r.desks.pass(c, f, r.node.Host.Now())
	default:
		return false
	}
	return true
}

// fromRelay takes a request on a link that the other side dialled.
func (r *Relay) fromRelay(c *mesh.Contact, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Forward:
		if c.Role() == mesh.SeatedRelay {
			r.serve(node.Origin{Entry: c.Link(), Ticket: f.Ticket}, f)
		}
	case *wire.Acknowledge:
		if c.Role() == mesh.SeatedRelay {
			r.ingress.TakeSpread(c, f)
		}
	case *wire.SlowDown:
		if c.Role() == mesh.SeatedRelay {
			r.gate.TakeSlowDown(c.Link())
			r.owner.TakeSlowDown(c.Link())
		}
	case *wire.RollQuery:
		if c.Role() == mesh.SeatedRelay {
			r.roll.Answer(c.Link(), f)
		}
	case *wire.Compare:
		r.replicator.AnswerCompare(c, f)
	case *wire.Manifest:
		r.replicator.AnswerManifest(c, f)
	case *wire.Parcel:
		r.replicator.TakeParcel(c, f)
	case *wire.Owing:
		r.replicator.TakeOwing(c, f)
	case *wire.StrandedNotes:
		r.mail.TakeNotes(c.Link().Peer(), f.Items)
	case *wire.AnswerDigests:
		r.replicator.Answers().TakeDigests(c, f)
	case *wire.AnswersPage:
		r.replicator.Answers().TakePage(c, f)
	case *wire.RecordsOffered:
		r.cards.TakeOffered(c, f)
		r.replicator.EndsOffered()
	case *wire.CardList:
		r.replicator.AnswerCardList(c, f)
	case *wire.FirstCardsOffered:
		r.cards.TakeFirstCardsOffered(c, f)
	case *wire.WantCards:
		r.cards.TakeWants(c, f)
	case *wire.OwnStamp:
		r.stamps.Keep(c, f.Stamp)
	case *wire.LegacyAcks:
		c.Send(legacy.Decline(f))
	case *wire.Adoptions:
		r.adoptions.Take(c, f)
	case *wire.SignedHandOvers:
		r.replicator.TakeSignedHandOvers(c, f)
	case *wire.Finished:
		r.replicator.TakeFinished(c, f)
	case *wire.HandedWake:
		r.wakes.TakeHanded(c, f)
	}
}

// serve takes what a device has sent through another relay.
func (r *Relay) serve(from node.Origin, f *wire.Forward) {
	switch inner := f.Frame.(type) {
	case *wire.Passing:
		r.ingress.TakePassing(from, inner)
	case *wire.Receipts:
		r.ingress.TakeShare(inner)
	default:
		r.owner.Serve(from, f.Device, f.Frame)
	}
}

// fromAnswerer takes an answer on a link that this relay dialled.
func (r *Relay) fromAnswerer(p *mesh.Peer, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Return:
		r.ingress.PassBack(p, f.Ticket, f.Frame)
	case *wire.SlowDown:
		r.gate.TakeRest(p, f.Wait)
	case *wire.Syncing:
		r.ingress.PassBack(p, f.Ticket, f)
	case *wire.RollAnswer:
		r.roll.TakeAnswer(p, f)
	case *wire.AnswersRequest:
		r.replicator.Answers().Serve(p, f)
	case *wire.AnswersCopied:
		r.replicator.TakeCopied(p, f)
	case *wire.HandedWake:
		r.wakes.TakeAnswer(p, f)
	case *wire.Compared, *wire.Holdings, *wire.CardsLacking:
		r.replicator.Answered(p, frame)
	}
}
