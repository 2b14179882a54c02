package send

import (
	"cmp"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/team"
)

// A text to many is a message in each recipient's stream, so every promise holds for each pair. The
// messages share the sender's copy of the text, under the id of their post.

// A parcel is what is to enter a stream.
type parcel struct {
	body   []byte
	fields label.Fields
	id     proof.MessageID // or zero, for the one that follows from the letter's number
	post   proof.MessageID // or zero
	postID label.PostID    // for a team
}

// parcelOf is for terms that have passed mayAccept.
func parcelOf(body []byte, terms report.Terms) parcel {
	p := parcel{body: body}
	if terms.ExpiresIn > 0 {
		p.fields = append(p.fields, label.ExpiresIn(terms.ExpiresIn))
	}
	if id, err := rows.ParseShownID(terms.ReplyTo); err == nil {
		p.fields = append(p.fields, label.Field{Kind: label.Reply, Value: id})
	}
	if terms.Location != nil {
		p.fields = append(p.fields, terms.Location.Field())
	}
	p.fields = append(p.fields, attach(terms.Attachments)...)
	return p
}

func (o *Outbox) newPost() (id proof.MessageID) {
	o.env.Host.Random(id[:])
	return id
}

// keepCopy stores the text of a message that the user has written. A large one stays in its blob.
func (o *Outbox) keepCopy(id proof.MessageID, body []byte) {
	if len(body) > 0 {
		o.env.Store.Put(rows.CopyKey(id), body)
	}
}

// Post queues one message, under one id, for each of a team's members, all in one transaction. It calls
// done with the first once they are on disk.
func (o *Outbox) Post(ref team.Ref, to []string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	if use, found := o.useFor(terms.Key, ref.String(), false); found {
		o.repeat(use, ref.String(), body, terms, done)
		return
	}
	keys, err := o.keysFor(ref.String(), false, body, terms)
	if err := cmp.Or(err, o.mayAccept(body, terms, len(to))); err != nil {
		done(report.Outgoing{}, err)
		return
	}
	p := parcelOf(body, terms)
	p.id = o.newPost()
	p.fields = append(o.marks.date(p.fields), label.TeamField(label.Post, ref))
	p.postID = label.NamePost(o.env.Identity.Name, p.id, p.fields, body)
	p.post = p.postID.Short()
	first := o.counts.Outbox() + 1
	o.enterAll(to, p)
	if p.fields.FitWith(len(body)) {
		o.keepCopy(p.post, body)
	}
	if terms.Key != "" {
		m, _ := o.blobs.message(first)
		o.remember(&m, ref.String(), body, terms, keys...)
	}
	o.index.EndDraft(ref.String(), terms)
	o.env.Store.Sync(func() {
		sent, _ := o.Find(first)
		done(sent, nil)
	})
}

// SendAutomatic queues a message from this program to others. It leaves the outbox when it is delivered.
func (o *Outbox) SendAutomatic(to []string, body []byte, field label.Field) {
	if o.MayAccept(len(body), len(to)) == nil {
		o.enterAll(to, parcel{body: body, fields: label.Fields{field}})
	}
}

func (o *Outbox) enterAll(to []string, p parcel) {
	for _, name := range to {
		s := o.streamTo(name)
		pos := o.enter(s, p).pos
		o.releases.release(s, func() { o.synced = pos })
	}
}
