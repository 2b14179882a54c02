package claims

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A file's key is in its message's letter, which the text's ack deletes. If that phone is then lost, only the letter and its
// backup can open the file. So the letter stays, as the cover of the message's claims, until the last of those ends.
// It is given only to a recovery, and to a restored phone that asks for it. If that phone refuses it, its sender is asked for another.

// coverTable has those letters, in the order in which a recovery lists them.
const coverTable = node.ClaimTable + 1

func coverRows(to mailbox.Address) []byte {
	return append(append(record.Key(coverTable, to.Key[:]), to.Name...), 0)
}

func coverKey(to mailbox.Address, at wire.Bookmark) []byte {
	return at.Ref.Append(append(append(coverRows(to), at.From...), 0))
}

func readCoverKey(key []byte) (s subject, ref wire.Ref) {
	names, last := key[1+len(wire.KeyID{}):len(key)-wire.RefSize-1], key[len(key)-wire.RefSize:]
	to, from, _ := bytes.Cut(names, []byte{0})
	record.Read(last, &ref)
	return subject{mailbox.Address{Name: string(to), Key: wire.KeyID(key[1:])}, string(from), ref.ID}, ref
}

// loadCovers follows the claims. A merge may have left two covers of one message, and a claim in lent room leaves no row beside its own.
func (t *Table) loadCovers() {
	var keys [][]byte
	for key := range record.Rows(t.Node.Store, []byte{coverTable}, nil) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		s, ref := readCoverKey(key)
		t.deleteCover(s)
		if t.covers[s] = ref; !t.hasFiles(s) {
			t.deleteCover(s)
		}
	}
}

// takesCover holds for a large body too, since only the entry relay says that a blob is one.
func (c *claim) takesCover() bool { return c.Form != wire.Converted }

func (t *Table) hasFiles(message subject) bool {
	return slices.ContainsFunc(t.bySubject.Of(message), (*claim).takesCover)
}

func (t *Table) deleteCover(message subject) {
	if ref, kept := t.covers[message]; kept {
		t.Node.Store.Delete(coverKey(message.to, wire.Bookmark{From: message.from, Ref: ref}))
		delete(t.covers, message)
	}
}

// The thief of a sender can sign any number of letters with a message's id, and an ack names only the date of the one that opened.
// So the letter that came first becomes the cover as soon as it has a rival, and gives way only on the recipient's word.

// lacksCover also holds if the recipient has refused the one that is kept.
func (t *Table) lacksCover(message subject) bool {
	if !t.hasFiles(message) {
		return false
	}
	_, kept := t.covers[message]
	return !kept || t.Mail.Refusal(t.coverPlace(message)) != nil
}

// hasCover is false while the recipient stands by a refusal of the one that is kept.
func (t *Table) hasCover(message subject) bool {
	_, kept := t.covers[message]
	return kept && t.coverRefusal(message) == nil
}

// coverRefusal returns that refusal, or nil.
func (t *Table) coverRefusal(message subject) *wire.Answer {
	if _, kept := t.covers[message]; !kept {
		return nil
	}
	return t.Mail.StandingRefusal(t.coverPlace(message))
}

// showRefusal lets a claim's sender seal the message again.
func (t *Table) showRefusal(c *claim) {
	if c.origin == nil || c.message != acknowledged {
		return
	}
	if refusal := t.coverRefusal(c.subject(c.Message)); refusal != nil {
		t.Reply(*c.origin, &wire.Delivered{Answer: *refusal})
	}
}

func (t *Table) coverPlace(message subject) mailbox.Place {
	return mailbox.Place{To: message.to, From: message.from, Ref: t.covers[message]}
}

func (t *Table) keepCover(message subject, ref wire.Ref, l *wire.Letter) {
	if l == nil {
		return
	}
	t.deleteCover(message)
	t.covers[message] = ref
	record.Put(t.Node.Store, coverKey(message.to, wire.Bookmark{From: message.from, Ref: ref}), l)
}

// followRival follows a new letter of a message, which may not be its first.
func (t *Table) followRival(message subject, q *mailbox.Queue, added wire.Ref) {
	if !t.lacksCover(message) {
		return
	}
	var tried wire.Date
	for _, c := range t.bySubject.Of(message) {
		if c.Date == tried {
			continue
		}
		tried = c.Date
		if first, found := q.SealingBesides(added, c.Date); found {
			t.keepCover(message, first, q.Read(first))
			return
		}
	}
}

// Acknowledged implements mailbox.Pins. A cover that still waits, with another date than the ack names, is that of a message which was
// sealed again. An ack with no date says nothing of which letter opened, so the claims' date decides.
func (t *Table) Acknowledged(q *mailbox.Queue, ref wire.Ref, dated bool) {
	message := subject{q.Mailbox().Address(), q.From(), ref.ID}
	kept, has := t.covers[message]
	if !t.lacksCover(message) && !(dated && has && kept.Date != ref.Date && t.Mail.Holds(t.coverPlace(message))) {
		return
	}
	if date := t.bySubject.Of(message)[0].Date; !dated && date != ref.Date {
		if claimed, found := q.SealingBesides(ref, date); found {
			ref = claimed
		}
	}
	t.keepCover(message, ref, q.Read(ref))
}

// takeCover takes a letter that has come with a claim. It may be nil, or false.
func (t *Table) takeCover(c *claim, l *wire.Letter) {
	if l == nil || !t.has(c) || l.Route != c.Route || l.ID != c.Message {
		return
	}
	message, ref := c.subject(c.Message), letter.RefOf(l)
	if !t.lacksCover(message) || t.covers[message] == ref || (c.hasLetter() && !t.isContested(c, ref)) || !letter.Signed(c.sender, l) {
		return
	}
	t.keepCover(message, ref, l)
	if c.message == acknowledged { // a restored phone may have been told that there is none
		t.noticeLater(c)
	}
}

// isContested reports whether a letter is here, and its message has another or a refused one. One that waits alone is kept when its ack comes.
func (t *Table) isContested(c *claim, ref wire.Ref) bool {
	waiting := t.Mail.Mailbox(c.to()).Pair(c.Route.From)[0]
	return t.Mail.Holds(mailbox.PlaceOf(&c.Route, ref)) && (c.message == unopened || waiting.HoldsOtherSealing(ref))
}

// coverOf returns nil if the relay has none.
func (t *Table) coverOf(message subject) *wire.Letter {
	ref, kept := t.covers[message]
	l := new(wire.Letter)
	if !kept || !record.Get(t.Node.Store, coverKey(message.to, wire.Bookmark{From: message.from, Ref: ref}), l) {
		return nil
	}
	return l
}

// coverToHand is the letter itself, if that still waits. The peer may have had its ack already, and so deleted it before it had the claim.
// One that has admitted the claim keeps a waiting letter by itself.
func (t *Table) coverToHand(d *debt) *wire.Letter {
	if d.hasKey {
		return nil
	}
	c := d.claim
	l := t.coverOf(c.subject(c.Message))
	if l == nil && c.takesCover() && c.message == waiting && (!d.routine || d.lacksLetter) {
		l = t.Mail.Mailbox(c.to()).Pair(c.Route.From)[0].ReadSealing(c.place().Ref)
	}
	return l
}

// shareCovers gives each of a manifest's claims the letter that came with the one before, if they are of one message. Between
// cellmates a waiting letter goes only once for all its files.
func shareCovers(items []wire.HandedClaim) {
	for i := 1; i < len(items); i++ {
		if items[i].Cover == nil && sameMessage(&items[i].Claim, &items[i-1].Claim) {
			items[i].Cover = items[i-1].Cover
		}
	}
}

func sameMessage(a, b *wire.Claim) bool { return a.Route == b.Route && a.Message == b.Message }

// noteCover follows an offer. An entry relay can pass a sender off as one of release 4.0.0, which shows no letter. So that takes the word of two.
func (c *claim) noteCover(from node.Origin, hasCover bool) {
	switch {
	case hasCover:
		c.uncovered = false
	case from.Entry == nil, c.deniedVia != roster.Key{} && c.deniedVia != from.Entry.Peer():
		c.uncovered = true
	default:
		c.deniedVia = from.Entry.Peer()
	}
}

// awaitsCover reports whether a claim gets no receipt yet, since its text was acknowledged before it came and its sender can show the letter.
func (t *Table) awaitsCover(c *claim) bool {
	return !c.uncovered && c.takesCover() && c.message == acknowledged && !t.hasCover(c.subject(c.Message))
}

// mayYetGetCover reports whether a notice would deny a letter that a former owner may still bring. Two such have a restored phone of release 5.0.0 give the file up.
func (t *Table) mayYetGetCover(c *claim) bool {
	_, kept := t.covers[c.subject(c.Message)]
	return !kept && c.takesCover() && t.AwaitsFiles()
}

// CoverAfter implements mailbox.Pins.
func (t *Table) CoverAfter(lost mailbox.Address, after wire.Bookmark) (at wire.Bookmark, found bool) {
	t.Node.Store.Scan(coverRows(lost), coverKey(lost, after), func(key, _ []byte) bool {
		s, ref := readCoverKey(key)
		at = wire.Bookmark{From: s.from, Ref: ref}
		found = at != after
		return !found
	})
	return at, found
}

// StrandedCover implements mailbox.Pins.
func (t *Table) StrandedCover(lost mailbox.Address, at wire.Bookmark) *wire.Letter {
	message := subject{lost, at.From, at.Ref.ID}
	if !slices.ContainsFunc(t.bySubject.Of(message), func(c *claim) bool { return c.takesCover() && !c.hasLetter() && t.isStranded(c) }) {
		return nil
	}
	return t.coverOf(message)
}

// AwaitsFile implements mailbox.Pins.
func (t *Table) AwaitsFile(lost mailbox.Address, at wire.Bookmark) bool {
	return slices.ContainsFunc(t.bySubject.Of(subject{lost, at.From, at.Ref.ID}), func(c *claim) bool { return c.takesCover() && t.isLeft(c) })
}

// SendCover implements mailbox.Pins.
func (t *Table) SendCover(to mailbox.Address, f *wire.WantCover) {
	message := subject{to, f.From, f.Message}
	claims := t.bySubject.Of(message)
	if len(claims) == 0 || t.linkTo(claims[0]) == nil {
		return
	}
	notice := t.noticeOf(claims[0])
	if notice.Cover = t.Mail.AsCover(t.coverOf(message)); notice.Cover != nil {
		t.linkTo(claims[0]).Send(notice)
	} else {
		t.deleteCover(message) // if it cannot be read, the next notice must not promise it
	}
}
