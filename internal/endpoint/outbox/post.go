package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/team"
)

// A text to many is a message to each recipient, so every promise holds for each pair. The messages share the sender's
// copy of the text, under the id of their post.

var noPost proof.MessageID

func (o *Outbox) newPost() (id proof.MessageID) {
	o.env.Host.Random(id[:])
	return id
}

// Post queues one message, under one id, for each of a team's members, all in one transaction. It calls
// done with the first once they are on disk.
func (o *Outbox) Post(ref team.Ref, to []string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	if use, found := o.useFor(terms.Key, ref.String(), false); found {
		o.repeat(use, ref.String(), body, terms, done)
		return
	}
	route := o.parts.People.Route(to...)
	devices := route.all(to...)
	keys, err := o.keysFor(ref.String(), false, body, terms)
	if err == nil {
		err = o.mayAccept(ref.ID.String(), body, terms, len(devices))
	}
	if err == nil {
		err = o.makeWay(devices...)
	}
	if err != nil {
		done(report.Outgoing{}, err)
		return
	}
	// The letters share a salt, from which each member works out the same id for the post.
	p := parcel{body: body, fields: append(o.fieldsIn(ref.ID.String(), terms), label.TeamField(label.Post, ref)), salt: o.newSalt()}
	p.fields = slices.Concat(p.fields, o.onceField(ref.ID.String(), terms), route.Fields)
	p.postID = label.NamePost(o.env.Identity.Name, proof.MessageID(p.salt[:]), p.fields, body)
	p.post = p.postID.Short()
	first := o.parts.Counts.Outbox() + 1
	leads := make([]*message, len(to))
	o.asCrowd(len(to), func() {
		for i, name := range to {
			leads[i] = o.enterLead(route, name, p)
		}
	})
	if terms.Key != "" {
		row, _ := o.rowAt(first)
		o.remember(first, &row, ref.String(), body, terms, keys...)
	}
	o.enterCopies(route, leads...)
	o.parts.Index.EndDraft(ref.String(), terms)
	o.env.Store.Sync(func() {
		sent, _ := o.Find(first)
		done(sent, nil)
	})
}

// SendAutomatic queues a message from this program to others. It leaves the outbox when it is delivered.
func (o *Outbox) SendAutomatic(to []string, body []byte, fields ...label.Field) {
	if o.MayAccept(len(body), len(to)) != nil {
		return
	}
	o.asCrowd(len(to), func() {
		for _, name := range to {
			o.enter(name, parcel{body: body, fields: fields})
		}
	})
}

// SendFields queues a message that MayKeep has allowed, and returns its position. The post is as in Send.
func (o *Outbox) SendFields(post proof.MessageID, to string, body []byte, fields label.Fields) (pos uint64) {
	p := parcel{body: body, fields: fields, post: post}
	if of := o.parts.Cards.AddressOf(to); of != to {
		p.shared.Address = of
	}
	return o.enter(to, p).pos
}
