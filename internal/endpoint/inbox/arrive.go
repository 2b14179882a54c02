package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// arrivals is what the inbox remembers, in this run, of the frames that have come.
type arrivals struct {
	keyID   wire.KeyID // the device's own
	senders *recent.Map[wire.Route, sender]
	boxes   *recent.Map[boxKey, *letter.Box]
	// A relay cannot know what the device has had from another. So each way may bring each letter once, and once
	// more for each Want. This counts how often it has, less those.
	brought     *recent.Map[item, int]
	arrivedAt   time.Duration // when a new letter last came
	repeatBytes uint64
}

// A sender is a card that has been checked.
type sender struct {
	card  *card.Card
	under *roster.Roster
}

type boxKey struct {
	route wire.Route
	box   [32]byte
}

// An item is a letter, or a notice of one, on one way.
type item struct {
	way    Way
	id     wire.ID
	notice bool
	digest [16]byte // of a second sealing
}

func newArrivals(env *env.Env) arrivals {
	return arrivals{
		keyID:   env.Identity.KeyID(),
		senders: recent.New[wire.Route, sender](2048),
		boxes:   recent.New[boxKey, *letter.Box](1024),
		brought: recent.New[item, int](16384),
	}
}

// allows notes an item, and reports whether its way has not brought it too often. Notices come again, ever more slowly.
func (a *arrivals) allows(it item) bool {
	const mostNotices = 6
	times, _ := a.brought.Get(it)
	a.brought.Put(it, min(times+1, mostNotices))
	return times < 1 || (it.notice && times < mostNotices)
}

// RepeatBytes is what notices and repeated letters have cost the link.
func (in *Inbox) RepeatBytes() uint64 { return in.repeatBytes }

// takeLetter takes a letter from any way. It is answered, or held until it can be.
func (in *Inbox) takeLetter(way Way, f *wire.Deliver) {
	l := &f.Letter
	if l.To != in.env.Identity.Name || l.ToKey != in.keyID {
		return
	}
	times, _ := in.brought.Get(item{way: way, id: l.ID})
	wanted := times < 0
	first := in.allows(item{way: way, id: l.ID}) || in.isAnotherSealing(way, f)
	if in.ledger.knows(l.From, l.ID) {
		in.accountRepeat(way, f, first, wanted || in.answers.isFresh(l.From, l.ID))
		in.eraseKeyOfRepeat(f)
		in.answers.ack(l.From, wire.Ref{Date: l.Date, ID: l.ID}, way)
		return
	}
	in.learnEnds(f)
	ref := letter.RefOf(l)
	if h := in.queues[l.From].find(ref); h != nil {
		in.accountRepeat(way, f, first, true)
		h.behind = h.behind || f.Behind
		in.noteAcked(h, f)
		in.heardAgain(h, way, true)
		return
	}
	from := in.senderOf(l.Route, f.Card)
	switch _, isOwner := way.Owner(); {
	case from == nil:
		in.lackCard(way, f, ref, first)
	case !isOwner && in.cards.View(l.From).Ended(l.FromKey):
		// Only an owner can have taken the letter before its key ended.
	case !letter.Signed(from.Key, l):
		// Any liar can make a false signature, so it causes no refusal, gap or wait.
		way.Send(&wire.Dispute{From: l.From, To: l.To, ToKey: l.ToKey, Ref: ref})
		if first {
			way.Account(f, links.Unchecked)
		}
	case in.stillRefuses(l.From, ref):
		in.accountRepeat(way, f, first, false)
		in.answers.refuse(l.From, ref, way)
	case l.Form == wire.KeyAsk || l.Form == wire.KeyGrant:
		in.takeKeyLetter(way, f, ref, from)
	default:
		h := &held{letter: l, ref: ref, from: from, behind: f.Behind, ways: []carrier{{Way: way}}, since: in.env.Now()}
		h.followsUnknown = l.Follows != wire.ShortID{} && !in.ledger.knowsStart(l.From, l.Follows)
		in.noteAcked(h, f)
		in.open(h)
		if h.contents != unknownForm { // or a thief's could prolong the wait for earlier mail
			in.arrivedAt = in.env.Now()
		}
		in.owners.noteLetter(way)
		in.enqueue(h)
		if first {
			way.Account(f, links.NewLetter)
		} else {
			way.Account(f, links.Needed)
		}
	}
}

// noteAcked takes the word that a former phone has had a letter's message. That needs no proof, since it only adds a mark.
func (in *Inbox) noteAcked(h *held, f *wire.Deliver) {
	h.formerAcked = h.formerAcked || (f.Acked && h.letter.Again && in.history.breaks > 0)
}

// learnEnds takes the records by which a letter's sender has been revoked or replaced. What it has saved still
// arrives, but no longer adds anybody to a team.
func (in *Inbox) learnEnds(f *wire.Deliver) {
	for _, data := range f.Ends {
		c, err := card.Parse(data)
		if err != nil || c.Name != f.Letter.From || in.cards.Check(c) == nil {
			return
		}
	}
}

// isAnotherSealing reports whether a letter whose id a way has brought before is a true one that is new to that way.
func (in *Inbox) isAnotherSealing(way Way, f *wire.Deliver) bool {
	l := &f.Letter
	from := in.senderOf(l.Route, f.Card)
	return from != nil && in.allows(item{way: way, id: l.ID, digest: letter.RefOf(l).Digest}) && letter.Signed(from.Key, l)
}

func (in *Inbox) accountRepeat(way Way, f *wire.Deliver, first, fresh bool) {
	in.repeatBytes += uint64(links.Cost(f))
	switch {
	case !first:
	case fresh:
		way.Account(f, links.Copy)
	default:
		way.Account(f, links.Stale)
	}
}

// lackCard asks once for a letter that came without its card. A card that this roster cannot check leaves the letter with the relay.
func (in *Inbox) lackCard(way Way, f *wire.Deliver, ref wire.Ref, first bool) {
	l := &f.Letter
	if first {
		way.Account(f, links.Unchecked)
	}
	if len(f.Card) == 0 && first {
		way.Send(&wire.Want{From: l.From, To: l.To, Refs: []wire.Ref{ref}})
	} else {
		way.Send(&wire.Postpone{From: l.From, Refs: []wire.Ref{ref}})
	}
}

// senderOf returns the card of a route's sender, checked under the present roster, or nil.
func (in *Inbox) senderOf(route wire.Route, shown []byte) *card.Card {
	known, _ := in.senders.Get(route)
	if known.under == in.env.Roster() && len(shown) == 0 {
		return known.card
	}
	candidates := []*card.Card{known.card}
	if c, err := card.Parse(shown); err == nil {
		candidates = []*card.Card{c, known.card}
	} else if known.card == nil {
		candidates = in.cards.View(route.From).Records()
	}
	for _, c := range candidates {
		if c == nil || c.Name != route.From || c.KeyID() != route.FromKey {
			continue
		}
		if good := in.cards.Check(c); good != nil {
			in.senders.Put(route, sender{good, in.env.Roster()})
			return good
		}
	}
	return nil
}

// open fills in what a truly signed letter holds.
func (in *Inbox) open(h *held) {
	l := h.letter
	var err error
	switch {
	case l.Form == wire.Boxed || l.Form == wire.Ticked || l.Form == wire.Shared:
		h.message, err = in.openBoxed(l, h.from)
	case l.Form == wire.Converted && in.legacy != nil:
		h.message, err = in.legacy.Open(l, h.from)
	default:
		h.contents = unknownForm
	}
	h.ids, h.message.Peer = []wire.ID{l.ID}, l.From
	if err != nil {
		h.contents = falseSeal
	}
	if h.contents != opened {
		return
	}
	if l.Again {
		for _, b := range h.message.Fields.Blobs() {
			h.ids = append(h.ids, letter.ClaimID(h.from.Key, l.ID, b))
		}
	}
	h.readKeyMark()
	in.readNotice(h)
	in.consultLegacy(h)
}

func (in *Inbox) openBoxed(l *wire.Letter, from *card.Card) (m rows.Message, err error) {
	key := boxKey{l.Route, l.Box}
	box, cached := in.boxes.Get(key)
	if !cached {
		box, err = letter.OpenBox(l, from, in.env.Identity)
		if err != nil {
			return m, err
		}
		in.boxes.Put(key, box)
	}
	salt, text, err := box.OpenUnder(in.grants.KeyOf(from.Key, l), l)
	if err != nil {
		return m, err
	}
	return in.messageOf(l, salt, text), nil
}

func (in *Inbox) messageOf(l *wire.Letter, salt letter.Salt, text []byte) (m rows.Message) {
	m.LongID = l.ID
	copy(m.ID[:], l.ID[:])
	copy(m.Salt[:], salt[:])
	said, err := label.Parse(text)
	if err != nil {
		m.SentMs, m.Body, m.Unparsed = min(l.Date, in.now()).Time().UnixMilli(), text, true
		return m
	}
	m.SentMs, m.Body, m.Fields = said.Sent, said.Data, said.Fields
	return m
}

// takeNotice answers an owner that lists letters which it has not pushed, or which the device has postponed.
func (in *Inbox) takeNotice(way Way, f *wire.Offer) {
	from := f.Route.From
	if f.Route.To != in.env.Identity.Name || f.Route.ToKey != in.keyID {
		return
	}
	in.repeatBytes += uint64(links.Cost(f))
	var lacked []wire.Ref
	borneOut := false
	for _, ref := range f.Refs {
		switch h := in.queues[from].find(ref); {
		case in.ledger.knows(from, ref.ID):
			in.answers.ack(from, ref, way)
		case h != nil:
			in.heardAgain(h, way, false)
		case in.stillRefuses(from, ref):
			in.answers.refuse(from, ref, way)
		default:
			lacked = append(lacked, ref)
			continue
		}
		borneOut = in.allows(item{way: way, id: ref.ID, notice: true}) || borneOut
	}
	if borneOut {
		way.Account(f, links.Copy)
	}
	in.want(way, from, lacked)
}

// want asks for letters, which the way may then bring once more.
func (in *Inbox) want(way Way, from string, refs []wire.Ref) {
	if len(refs) == 0 {
		return
	}
	for _, ref := range refs {
		const mostOpen = 4
		times, _ := in.brought.Get(item{way: way, id: ref.ID})
		in.brought.Put(item{way: way, id: ref.ID}, max(min(times, 0)-1, -mostOpen))
	}
	way.Send(&wire.Want{From: from, To: in.env.Identity.Name, Refs: refs})
}
