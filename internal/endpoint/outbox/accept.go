package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Send queues a message, and calls done once it is on disk or refused. It keeps body. Messages that are
// given the same post, unless that is zero, must have the same body.
func (o *Outbox) Send(post proof.MessageID, to string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	listed := post != proof.MessageID{}
	if use, found := o.useFor(terms.Key, to, listed); found {
		o.repeat(use, to, body, terms, done)
		return
	}
	route := o.parts.People.Route(to)
	devices := route.all(to)
	keys, err := o.keysFor(to, listed, body, terms)
	if err == nil {
		err = o.mayAccept(to, body, terms, len(devices))
	}
	if err == nil {
		err = roster.CheckName(to)
	}
	if err == nil {
		err = o.makeWay(devices...)
	}
	if err != nil {
		done(report.Outgoing{}, err)
		return
	}
	m := o.enterLead(route, to, parcel{body: body, fields: slices.Concat(o.fieldsIn(to, terms), o.onceField(to, terms), route.Fields), post: post})
	if terms.Key != "" {
		o.remember(m.pos, &m.row, to, body, terms, keys...)
	}
	o.enterCopies(route, m)
	o.parts.Index.EndDraft(to, terms)
	o.env.Store.Sync(func() {
		if listed { // it may have no conversation to tell of it
			o.announce(m, report.Progressed)
		}
		done(o.describeSend(m), nil)
	})
}

func (o *Outbox) mayAccept(conversation string, body []byte, terms report.Terms, recipients int) error {
	_, badID := rows.ParseShownID(terms.ReplyTo)
	switch {
	case len(body) > report.MaxBody:
		return report.ErrTooLarge
	case len(terms.Key) > report.MaxKey:
		return report.ErrLongKey
	case terms.ExpiresIn != 0 && (terms.ExpiresIn < time.Second || terms.ExpiresIn > label.LongestLife):
		return report.ErrBadLife
	case terms.ReplyTo != "" && badID != nil:
		return badID
	case terms.Location != nil && terms.Location.Check() != nil:
		return label.ErrBadLocation
	}
	if err := o.bodies.mayAttach(terms.Attachments, append(o.fieldsIn(conversation, terms), o.onceField("", terms)...)); err != nil {
		return err
	}
	if o.bodies.isSealed(body) {
		return o.MayAccept(0, recipients)
	}
	return o.MayAccept(len(body), recipients)
}

func (o *Outbox) makeWay(names ...string) (err error) {
	for _, name := range names {
		if err == nil && o.parts.MakeWay != nil {
			err = o.parts.MakeWay(name)
		}
	}
	return err
}

// MayAccept says why the device can take no message of a size now.
func (o *Outbox) MayAccept(size, recipients int) error {
	if !o.env.Keeper.Gate().Accept {
		return report.ErrExpired
	}
	return o.MayKeep(size, recipients)
}

// MayKeep is MayAccept for a message that may wait for an expired roster to be renewed.
func (o *Outbox) MayKeep(size, recipients int) error {
	// A write that the disk refuses holds up every later one. Letters are stored twice, and have a copy.
	const rowsOfOne = 1024
	text := 3 * int64(size) * int64(recipients)
	if size > wire.MaxPart {
		text = shelf.RoomToMake(size) // for all of them
	}
	room := text + 3*rowsOfOne*int64(recipients-1) + 1

	switch {
	case o.parts.Cards.Revoked():
		return report.ErrRevoked
	case o.env.Store.Failing() != nil:
		return fmt.Errorf("%w (it takes no writes: %w)", report.ErrNoRoom, o.env.Store.Failing())
	case !o.env.Store.Take(room):
		return report.ErrNoRoom
	}
	return nil
}

// A parcel is what is to become a message.
type parcel struct {
	body   []byte
	fields label.Fields
	post   proof.MessageID // zero unless it goes to a list or a team
	postID label.PostID    // for a team
	salt   letter.Salt     // for a team; otherwise each message draws its own

	shared   rows.Shared
	original *rows.Message // that it is a copy of
	blank    bool          // that one is erased; see missed.go
}

// fieldsOf is for terms that have passed mayAccept.
func fieldsOf(terms report.Terms) (fields label.Fields) {
	if terms.ExpiresIn > 0 {
		fields = append(fields, label.ExpiresIn(terms.ExpiresIn))
	}
	if id, err := rows.ParseShownID(terms.ReplyTo); err == nil {
		fields = append(fields, label.Field{Kind: label.Reply, Value: id})
	}
	if terms.Location != nil {
		fields = append(fields, terms.Location.Field())
	}
	return append(fields, attach(terms.Attachments)...)
}

// enter stores a message. If it can leave now its letter is in the same transaction, and so costs no sync of its own.
func (o *Outbox) enter(to string, p parcel) *message {
	s := o.streamTo(to)
	crowd := o.crowdFor(s, p)
	text, fields, release := o.bodies.split(p.body, p.fields, crowd != nil && s.mayShareText(len(p.body)))
	fields = fields.CarryingPostID(p.postID)
	o.parts.Cards.ShowNameplate(to, func(plate []byte) bool {
		named := append(slices.Clip(fields), label.Field{Kind: label.Nameplate, Value: plate})
		if named.FitWith(len(text)) {
			fields = named
		}
		return len(fields) == len(named)
	})
	m := &message{pos: o.parts.Counts.NextOutbox(), row: rows.Message{
		Peer: to, SentMs: o.nowMs(), Size: len(p.body), Fields: fields, Post: p.post, PostID: p.postID,
	}}
	if m.row.Shared, m.row.Salt = p.shared, p.saltStart(); p.original != nil {
		m.row.SentMs, m.row.Size = p.original.SentMs, p.original.Size
	}
	m.row.Erased, m.row.Blank = p.blank, p.blank
	m.salt = cmp.Or(p.salt, o.newSalt())
	if crowd != nil {
		m.inCrowd, m.salt, m.row.SentMs = true, cmp.Or(p.salt, crowd.salt), crowd.sentMs
	}
	labelSize := m.name(o.key(), text)
	m.row.ID, m.row.LongID = proof.MessageID(m.ref.ID[:]), m.ref.ID
	for _, blob := range fields.Blobs() {
		o.parts.Shelf.HoldToSend(blob)
	}
	release()
	o.track(m)
	o.noteWriting(m)
	o.parts.Index.Add(rows.OutboxTable, m.pos, &m.row)
	m.insert(o.env.Store, text, labelSize)
	o.env.Store.Sync(func() { o.synced = m.pos })
	if m.priority() == calling { // its letter may not be sealed for long
		o.env.Store.Sync(func() { o.transmitter.reviewAlarms(s) })
	}

	if s.standing == unaddressed {
		o.address(s)
	}
	_, timed := o.env.Keeper.Agreed()
	if card := o.parts.Cards.Usable(to); card != nil && timed {
		m.newFor = card.KeyID()
	}
	o.sealNext(s)
	if s.turn.Waits() { // the letters before this one may now have an earlier turn
		o.transmitter.giveTurn(s)
	}
	o.hurryMarks(s)
	o.parts.Moved(to)
	return m
}

func (o *Outbox) newSalt() (salt letter.Salt) {
	o.env.Host.Random(salt[:])
	return salt
}

func (o *Outbox) key() roster.Key { return roster.KeyOf(o.env.Identity.Key) }
