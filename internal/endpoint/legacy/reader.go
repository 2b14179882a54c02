// Package legacy has all that a device knows of the mail of releases 1.0.0 to 2.1.0.
//
// Convert brings one of their stores to today's format. Each message that was not delivered becomes an ordinary
// one, with a field that says how it was sent before. Its old letter may still wait at the owners, as a converted
// one. So a message can come in two ways, to a phone that may have taken it before the upgrade, or whose lost copy
// or predecessor has. The Reader opens converted letters, and hides a message that this store has taken in either form.
// No relay keeps the acks that were made before the upgrade, and any converted store may be a copy that was put back. So
// nothing can show that an old message is new, and each that is shown is marked as a possible repeat.
package legacy

import (
	"errors"
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Hooks connect a Reader to the rest of the endpoint.
type Hooks struct {
	Owners func() []inbox.Way // those that serve the device now
	Gap    func(from string)  // some of a name's mail is missing from the inbox
	Add    func(m *rows.Message) (pos uint64)
	Remove func(pos uint64)
}

// A Reader is an inbox.Legacy.
type Reader struct {
	env   *env.Env
	hooks Hooks

	secrets *recent.Map[old.Segment, secret]
	stalls  host.Alarm
}

// NewReader reads nothing yet.
func NewReader(env *env.Env, hooks Hooks) *Reader {
	return &Reader{env: env, hooks: hooks, secrets: recent.New[old.Segment, secret](256)}
}

// Start follows the loading of a device that will connect.
func (r *Reader) Start() {
	deleteAll(r.env.Store, []byte{outSegmentTable}) // releases 3.0.0 and 4.0.0 left the secrets of drafts there
	r.noteOldPartials()
	r.watchStalls(firstStallLook)
}

// An opened is what a converted letter holds.
type opened struct {
	header old.Header
	place  old.Place
	inside
	label   oldLabel
	message rows.Message // as far as this letter gives it
}

var errFalseSeal = errors.New("the old letter's seal does not open")

func (r *Reader) open(l *wire.Letter, sender *card.Card) (*opened, error) {
	from := old.SenderOn(sender)
	envelope, exact := old.Unwrap(l, from)
	if !exact {
		return nil, errFalseSeal
	}
	o := &opened{header: envelope.Header, place: envelope.Place(from)}
	secret, known := r.secrets.Get(o.place.Segment)
	if !known {
		var err error
		if secret, err = openBox(&o.header, from, r.env.Identity); err != nil {
			return nil, err
		}
		r.secrets.Put(o.place.Segment, secret)
	}
	form, ok := formOf(o.header.Box), false
	if o.inside, ok = secret.open(form, &envelope.Letter); !ok {
		return nil, errFalseSeal
	}
	m := &o.message
	if wire.Unmarshal(o.inside.label, &o.label) != nil {
		o.label, m.Unparsed = oldLabel{named: o.label.named && o.label.id != messageID{}, id: o.label.id, data: o.inside.label}, true
	}
	// An unguarded letter is a message of its own, as any thief's is. But it must not spoil one of several parts.
	if o.unguarded && o.label.parts > 1 {
		return nil, errFalseSeal
	}
	m.ID, m.Peer, m.SentMs, m.Body, m.Fields = o.label.id, sender.Name, o.label.sentMs(o.header.Index), o.label.data, o.label.fields
	if !o.label.named {
		m.ID = secret.key().messageID(form, o.place.Number, o.salt)
	}
	return o, nil
}

// Open reads a converted letter whose signature is true.
func (r *Reader) Open(l *wire.Letter, sender *card.Card) (rows.Message, error) {
	o, err := r.open(l, sender)
	if err != nil {
		return rows.Message{}, err
	}
	return o.message, nil
}

// ClaimedAs is the id that the old claims of a converted letter's message bear.
func (r *Reader) ClaimedAs(l *wire.Letter, sender *card.Card) wire.ID {
	o, err := r.open(l, sender)
	if err != nil {
		return l.ID
	}
	return o.place.ID()
}

// before is the place of the letter before, if there is one.
func (o *opened) before() (p old.Place, exists bool) {
	if o.place.Number > 1 {
		return old.Place{Segment: o.place.Segment, Number: o.place.Number - 1}, true
	}
	return old.Place{Segment: o.header.Prev, Number: o.header.PrevLast}, o.header.PrevLast > 0
}

// AskAbout lists the ids whose acks could show that a letter's message has come before, or its predecessor has.
// It is nil for a message that was written since the upgrade.
func (r *Reader) AskAbout(l *wire.Letter, sender *card.Card, m *rows.Message) (ids []wire.ID) {
	if l.Form == wire.Converted {
		o, err := r.open(l, sender)
		if err != nil {
			return nil
		}
		ids = append(ids, o.place.ID())
		if before, exists := o.before(); exists {
			ids = append(ids, before.ID())
		}
		if whole, ok := r.whole(o, sender.Key, m); ok {
			ids = append(ids, fingerprintOf(sender.Key, whole))
		}
		return slices.Compact(ids)
	}
	f, resent := formerIn(m.Fields)
	if !resent {
		return nil
	}
	ids = append(ids, f.fingerprint)
	for _, blob := range f.asWritten(m).Fields.Blobs() {
		ids = append(ids, f.claimIDs(l, sender.Key, blob)...)
	}
	return ids
}

// claimIDs lists those that the claims on one of a resent message's blobs have had. Each conversion may give the message another
// id, so a phone that shows it also answers for its files under its fingerprint.
func (f *former) claimIDs(l *wire.Letter, sender roster.Key, blob wire.Blob) []wire.ID {
	ids := []wire.ID{letter.ClaimID(sender, l.ID, blob), letter.ClaimID(sender, f.fingerprint, blob)}
	for _, s := range f.sealings {
		ids = append(ids, letter.ClaimID(sender, s.place.ID(), blob))
	}
	return ids
}

// Take decides on a letter for which AskAbout gave ids, in its turn and once the owners have replied. It gives the
// message its old id.
func (r *Reader) Take(l *wire.Letter, sender *card.Card, m *rows.Message, ev inbox.Evidence) (v inbox.Verdict, alsoAck []wire.ID) {
	m.MayRepeat = true
	if l.Form == wire.Converted {
		return r.takeConverted(l, sender, m, ev)
	}
	// A repeat's fingerprint is not noted, or a thief could suppress the old letter by naming a place that was taken.
	f, _ := formerIn(m.Fields)
	written := f.asWritten(m)
	if r.predecessorHad(l, sender.Key, written, &f, ev) {
		return inbox.PredecessorHad, nil
	}
	if r.IsRepeat(l, sender, m, ev) {
		return inbox.Hide, nil
	}
	m.OrderUnknown = true // its sender may be a backup, whose lost store's later mail has been shown
	m.ID, m.LongID, m.Fields = f.id, wire.ID{}, without(m.Fields, label.Former)
	r.dropPartsOf(sender.Key, written)
	return inbox.Show, []wire.ID{fingerprintOf(sender.Key, written)}
}

// IsRepeat reports whether the message of such a letter has come before, in either form. If its large body is not
// in m yet, a no is not final.
func (r *Reader) IsRepeat(l *wire.Letter, sender *card.Card, m *rows.Message, ev inbox.Evidence) bool {
	if l.Form != wire.Converted {
		f, _ := formerIn(m.Fields)
		written := f.asWritten(m)
		return ev.Mine(f.fingerprint) || hasTrace(r.env.Store, sender.Key, written, f.salt) ||
			r.wasTakenHere(sender, written, &f) || r.predecessorHad(l, sender.Key, written, &f, ev)
	}
	o, err := r.open(l, sender)
	if err != nil {
		return false
	}
	whole, complete := r.whole(o, sender.Key, m)
	if complete && (ev.Mine(fingerprintOf(sender.Key, whole)) || hasTrace(r.env.Store, sender.Key, whole, o.salt)) {
		return true
	}
	if o.label.parts > 1 { // a part leaves no trace, so only its place tells
		return r.placeTaken(sender.Name, o.place, ev)
	}
	taken, sure := r.counted(sender, whole, o.place)
	return taken && sure
}

// wasTakenHere reports whether this store took one of a resent message's old letters and
// left no trace of it. A thief can forge runs, so they never hide an old letter itself.
func (r *Reader) wasTakenHere(sender *card.Card, written *rows.Message, f *former) bool {
	return slices.ContainsFunc(f.sealings, func(s sealing) bool {
		if taken, sure := r.counted(sender, written, s.place); sure {
			return taken
		}
		var passed countRow
		record.Get(r.env.Store, slices.Concat([]byte{passedTable}, sender.Key[:], s.run.ID[:]), &passed)
		return passed.count >= s.run.Letters
	})
}

// predecessorHad reports whether a former phone of this name had all of a resent message, its files included.
func (r *Reader) predecessorHad(l *wire.Letter, sender roster.Key, written *rows.Message, f *former, ev inbox.Evidence) bool {
	for _, blob := range written.Fields.Blobs() {
		if !slices.ContainsFunc(f.claimIDs(l, sender, blob), ev.Formers) {
			return false
		}
	}
	return ev.Formers(f.fingerprint)
}

func (r *Reader) takeConverted(l *wire.Letter, sender *card.Card, m *rows.Message, ev inbox.Evidence) (v inbox.Verdict, alsoAck []wire.ID) {
	o, err := r.open(l, sender)
	if err != nil {
		return inbox.Wait, nil // Open has passed it
	}
	// The place's ack tells a restored phone that the next letter's turn has come. An old claim bears it too.
	alsoAck = []wire.ID{o.place.ID()}
	if o.unguarded {
		alsoAck = []wire.ID{unguardedAt(o.place)}
	}
	whole, complete := r.whole(o, sender.Key, m)
	if r.IsRepeat(l, sender, m, ev) {
		if complete {
			r.dropPartsOf(sender.Key, whole)
		}
		return inbox.Hide, alsoAck
	}
	if !r.hasTurn(o, sender.Name, ev) {
		return inbox.Wait, nil
	}
	m.OrderUnknown = r.noteOrder(l, o)
	if !o.label.isLast() {
		r.keepPart(o, sender)
		return inbox.Hide, alsoAck
	}
	if o.label.parts > 1 {
		r.endParts(o, sender.Key)
	}
	if !complete {
		r.hooks.Gap(sender.Name)
		return inbox.Hide, alsoAck
	}
	r.dropPartsOf(sender.Key, whole)
	m.Body = whole.Body
	return inbox.Show, append(alsoAck, fingerprintOf(sender.Key, whole))
}

// hasTurn reports whether the letter before has been taken, or can never come. A saved letter's predecessor is on
// an honest owner until it is acknowledged, so one that all three owners lack is gone. A lost copy of the store may have
// taken it, so an owner that is away is waited for only so long.
func (r *Reader) hasTurn(o *opened, from string, ev inbox.Evidence) bool {
	before, exists := o.before()
	if !exists || r.placeTaken(from, before, ev) {
		return true
	}
	gone := ev.AllReplied || ev.Overruled || (o.place.Number == 1 && o.header.PrevDone)
	if ev.Mine(unguardedAt(before)) { // a thief may have made that one, and then the true one can still come
		return gone || o.unguarded
	}
	if gone {
		r.hooks.Gap(from)
	}
	return gone
}

// unguardedAt is known in place of a place's own id, if the letter that was taken there had no guard.
func unguardedAt(p old.Place) wire.ID {
	p.Number += old.MaxNumber
	return p.ID()
}

// placeTaken reports whether this phone, or a lost copy of it, has taken some letter in a place.
func (r *Reader) placeTaken(from string, p old.Place, ev inbox.Evidence) bool {
	return ev.Mine(p.ID()) || r.countOf(from, p.Segment.ID()) >= p.Number
}

// counted is for a message without a trace. It is sure if the store had passed that place before its conversion.
// If the store still has a trace of every letter that it took there, this message was not among them. Another
// copy of its sender had then used the same place.
func (r *Reader) counted(sender *card.Card, m *rows.Message, p old.Place) (taken, sure bool) {
	const day = 24 * 60 * 60
	row := r.segmentRow(p.Segment.ID())
	if row.fromKey != sender.Key {
		return false, false
	}
	// A message's trace covers its body, which the relays may no longer have. But its blob left a trace too.
	if body, large := m.Fields.LargeBody(); large && r.env.Store.Get(rows.BlobKey(sender.Key, body.Blob)) != nil {
		return true, row.count >= p.Number
	}
	traced := row.summed >= p.Number && row.index+traceDays*day > uint64(max(r.env.Keeper.Now().Unix(), 0))
	return !traced, row.count >= p.Number
}

// segmentRow is zero unless the store had begun the segment.
func (r *Reader) segmentRow(segment wire.ID) (row inSegmentRow) {
	r.env.Store.Scan(record.Key(inSegmentTable, segment[:len(segment)-1]), nil, func(_, value []byte) bool {
		record.Read(value, &row)
		return false
	})
	return row
}

// countOf is how many of a segment's letters the store had passed, if the segment is that name's.
func (r *Reader) countOf(from string, segment wire.ID) int {
	if row := r.segmentRow(segment); row.from == from {
		return row.count
	}
	return 0
}

// Knows reports whether an id is that of a place which was taken before the upgrade. An old claim bears such an
// id.
func (r *Reader) Knows(from string, id wire.ID) bool {
	segment, number, isPlace := old.SplitPlace(id)
	return isPlace && r.countOf(from, segment) >= number
}
