package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// What a round sends, once it knows where the peer differs.

// An offered letter is one that a round has named to the peer. Its queue may have emptied since.
type offered struct {
	queue *mailbox.Queue
	mailbox.Entry
	follows  bool   // the letter that was offered just before it is its after
	removals uint64 // from the queue, by then
}

func (o *offered) place() mailbox.Place { return o.queue.Place(o.Ref) }

// waits reads the index again only if some letter has left the queue.
func (o *offered) waits() (waits bool) {
	if o.removals == o.queue.Removals() {
		return true
	}
	e, waits := o.queue.Find(o.Ref)
	if waits {
		o.Entry, o.follows, o.removals = e, false, o.queue.Removals()
	}
	return waits
}

// sendManifest takes letters off the front of the round's spans. It leaves out mail that is owed to nobody, or that no relay could check.
func (c *courier) sendManifest(rd *round) {
	var manifest wire.Manifest
	var letters []offered
	spans, rest, looked := rd.spans, []span(nil), 0
	c.mail.EachOf(spans, func(at int, e mailbox.Entry) bool {
		q := spans[at].Queue
		switch {
		case q.Mailbox().ForNobody():
			rest = spans[at+1:]
			return false
		case looked == wire.MaxBatch:
			rest, spans[at].First = spans[at:], e.Ref
			return false
		}
		if looked++; e.Unproven() {
			return true
		}
		o := offered{queue: q, Entry: e, removals: q.Removals()}
		if last := len(letters) - 1; last >= 0 && letters[last].queue == q {
			o.follows = letters[last].Ref == e.After
		} else {
			to := q.Mailbox().Address()
			manifest.Lists = append(manifest.Lists, wire.LetterList{From: q.From(), To: to.Name, ToKey: to.Key})
		}
		list := &manifest.Lists[len(manifest.Lists)-1]
		list.Refs, letters = append(list.Refs, e.Ref), append(letters, o)
		return true
	})
	rd.spans = rest
	if len(letters) > 0 {
		c.ask(rd, &manifest, func(answer wire.Frame) { rd.owed = append(rd.owed, c.stillOwed(rd, letters, answer)...) })
	}
}

// stillOwed reads a peer's answer against what it was offered. An answer that the peer shows confirms its letter
// even if it is false, since a liar could as well say that it holds the letter.
func (c *courier) stillOwed(rd *round, letters []offered, answer wire.Frame) (rest []offered) {
	theirs, ok := answer.(*wire.Holdings)
	if !ok || len(theirs.Items) != len(letters) {
		rd.behind = true
		return nil
	}
	rd.noteVersion(theirs.Version)
	var shown []shownAnswer
	for i, o := range letters {
		switch {
		case !o.waits(), theirs.Items[i].Purged && o.queue.Mailbox().Lost():
		case theirs.Items[i].Answer != nil:
			shown = append(shown, shownAnswer{o.place(), theirs.Items[i].Answer})
		case theirs.Items[i].Held:
			rd.onLostStore = rd.onLostStore || theirs.LostStore
		default:
			rest = append(rest, o)
		}
	}
	c.takeShown(shown)
	return rest
}

// A shownAnswer is a peer's reason for not taking a letter.
type shownAnswer struct {
	to mailbox.Place
	*wire.KeptAnswer
}

// takeShown deletes the letters whose answers this relay has missed.
func (c *courier) takeShown(shown []shownAnswer) {
	const answerSize = 256
	if len(shown) == 0 {
		return
	}
	r, relay := c.owner, c.peer.Key()
	r.mesh.Enqueue(c.peer.Contact(), len(shown)*answerSize, func(done func()) {
		signers, answers := keyring.New(r.cards, nil), make([]*wire.Answer, len(shown))
		for i, s := range shown {
			if route := (wire.Route{From: s.to.From, To: s.to.To.Name, ToKey: s.to.To.Key}); s.Answer.Ends(&route, s.to.Ref) {
				answers[i] = &s.Answer
				signers.AddSigner(&s.Answer)
			}
		}
		var signed []bool
		c.node.Host.Background(func() { signed = signers.AnswersSigned(answers) }, func() {
			for i, s := range shown {
				if signed[i] && c.node.Owns(s.Answer.To) {
					came := mailbox.HandedBy(s.KeptAnswer, relay)
					came.Date = s.to.Ref.Date
					c.mail.TakeAnswer(&s.Answer, came)
				}
			}
			done()
		})
	})
}

// A packing is a parcel on its way from the disk.
type packing struct {
	signers *keyring.Ring
	letters []offered
	places  []mailbox.Place
	befores []*wire.KeptAnswer
	orphans []bool

	// These are filled off the loop.
	read         []*wire.Letter // nil for one that has gone meanwhile, or is false
	falseLetters []offered
	falseAnswers []*wire.Answer
}

func (c *courier) sendParcel(rd *round) {
	p := c.pack(rd)
	suspect := slices.ContainsFunc(p.places, func(place mailbox.Place) bool { return rd.suspects[place.From] })
	rd.busy = true
	c.node.Host.Background(func() {
		p.read = c.mail.ReadAll(p.places)
		if suspect {
			p.audit()
		}
	}, func() {
		for _, a := range p.falseAnswers {
			c.mail.DropFalseAnswer(a)
		}
		for _, o := range p.falseLetters {
			rd.noteLacking(o) // until it has gone
			c.mail.DropFalse(o.place())
		}
		if c.round != rd {
			return
		}
		parcel, sent := p.parcel()
		c.node.Counters.HandedOn += uint64(len(sent))
		c.ask(rd, parcel, func(answer wire.Frame) {
			for _, o := range c.stillOwed(rd, sent, answer) {
				rd.noteLacking(o)
			}
		})
		// Without a pause, reading and its garbage would take both cores of a small relay from live mail.
		c.node.Host.After(timers.Breather, func() {
			rd.busy = false
			c.advance()
		})
	})
}

// noteLacking has a retry offer the whole queue, since a letter is refused for want of those before it.
func (rd *round) noteLacking(o offered) {
	if o.queue.Len() > 0 {
		rd.lacking.add(wholeOf(o.queue))
	}
	rd.suspects[o.queue.From()] = true
}

// pack takes a parcel's worth of what the peer is owed, with the answers that those letters name.
func (c *courier) pack(rd *round) *packing {
	p := &packing{signers: keyring.New(c.owner.cards, nil)}
	for size := 0; len(rd.owed) > 0 && size < parcelBytes && len(p.letters) < wire.MaxBatch/2; rd.owed = rd.owed[1:] {
		o := rd.owed[0]
		if !o.waits() || o.queue.Mailbox().ForNobody() {
			continue
		}
		before, isOrphan := c.answerBefore(&o)
		if before != nil {
			p.signers.AddSigner(&before.Answer)
		}
		p.signers.Add(o.Sender())
		p.letters, p.places, p.befores = append(p.letters, o), append(p.places, o.place()), append(p.befores, before)
		p.orphans = append(p.orphans, isOrphan)
		size += o.Size
	}
	return p
}

// answerBefore is nil unless the letter's after has ceased to wait.
func (c *courier) answerBefore(o *offered) (answer *wire.KeptAnswer, isOrphan bool) {
	if o.follows || o.After.IsZero() {
		return nil, false
	}
	if _, waits := o.queue.Find(o.After); waits {
		return nil, false
	}
	kept := c.mail.AnswerTo(o.queue.Place(o.After))
	return kept.Handed(), kept == nil
}

// audit checks the signatures of a sender whose mail a peer has refused. An owner takes letters and answers on their tags alone,
// so a device can have it store a false signature. That could never be handed on, and the relay would never be settled.
func (p *packing) audit() {
	answers := answersOf(p.befores)
	letters := make([]*letter.Hashed, len(p.read))
	for i, l := range p.read {
		letters[i] = letter.Hash(l)
	}
	letterSigned, answerSigned := p.signers.LettersSigned(letters), p.signers.AnswersSigned(answers)
	for i, a := range answers {
		if p.read[i] != nil && !letterSigned[i] {
			p.read[i], p.falseLetters = nil, append(p.falseLetters, p.letters[i])
		}
		if a != nil && !answerSigned[i] && p.signers.Card(a.To, a.ToKey) != nil {
			p.falseAnswers = append(p.falseAnswers, a)
		}
	}
}

// answersOf leaves nil for nil.
func answersOf(kept []*wire.KeptAnswer) []*wire.Answer {
	answers := make([]*wire.Answer, len(kept))
	for i, k := range kept {
		if k != nil {
			answers[i] = &k.Answer
		}
	}
	return answers
}

func (p *packing) parcel() (parcel *wire.Parcel, sent []offered) {
	parcel = &wire.Parcel{Cards: p.signers.Bytes()}
	for i, l := range p.read {
		if l != nil {
			parcel.Letters, sent = append(parcel.Letters, wire.HandedLetter{Letter: *l, Before: p.befores[i], Orphan: p.orphans[i]}), append(sent, p.letters[i])
		}
	}
	return parcel, sent
}
