package inbox

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A store may be lost while key marks wait in it, so a missing mark does not show that a key is new. Before a device puts off
// a sender's marks, it tells its owners that it is in arrears with them. That too is a mark. It signs it again, as paid, once the owners
// have them all. If a lost store was in arrears, its successor takes each of that sender's resends for a possible repeat.

// These are the sums of a mark of arrears. With one, it waits for its confirmation like a keyMark, and as paid behind all of those.
var paid, unpaid = wire.ID{1}, wire.ID{2}

var paidRows = []byte{rows.UnreportedTable, keyMarkRows, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// arrearsID differs for a store that has lately gone back, whose mark must not take the place of the lost one's.
func arrearsID(from string, wentBack bool) wire.ID {
	prefix := "driftwood/3 marks owed\x00"
	if wentBack {
		prefix = "driftwood/3 marks owed anew\x00"
	}
	sum := sha256.Sum256([]byte(prefix + from))
	return wire.MarkOf(wire.StartID(sum[:]))
}

func arrearsIDs(from string) []wire.ID {
	return []wire.ID{arrearsID(from, false), arrearsID(from, true)}
}

func (s subject) isOfArrears() bool {
	return s.ref.ID.IsMark() && slices.Contains(arrearsIDs(s.from), s.ref.ID)
}

// mayFallBehind is false while the mark could take the place of an unpaid one, since all stores that have gone back share its id.
func (u *unreported) mayFallBehind(from string) bool {
	return !u.in.mayInheritArrears(from) || !u.in.history.wary()
}

func (in *Inbox) mayInheritArrears(from string) bool {
	return in.history.rollbacks > 0 && in.ledger.correspondent(from).arrearsAfter != in.history.rollbacks
}

// checksArrears reports whether the question about an answer also asks for the mark of arrears.
func (in *Inbox) checksArrears(ack *wire.Acknowledge) bool {
	return subjectOf(ack).isKeyMark() && in.mayInheritArrears(ack.Answer.From)
}

// checkArrears takes an answer that two owners have shown, and all the replies to its batch. One that was signed before the last
// rollback proves nothing, since the replies may be as old.
func (in *Inbox) checkArrears(ack *wire.Acknowledge, replies []*wire.Reply) {
	if !in.checksArrears(ack) || ack.Answer.Serial <= in.serials.noted {
		return
	}
	name := ack.Answer.From
	id := arrearsID(name, true)
	isUnpaid := func(k wire.KeptAnswer) bool {
		return k.Answer.Ref.ID == id && k.Answer.RunSum != paid && in.isOwn(&k.Answer)
	}
	if slices.ContainsFunc(replies, func(f *wire.Reply) bool { return f.Unsure || slices.ContainsFunc(f.Answers, isUnpaid) }) {
		return
	}
	from := in.ledger.correspondent(name)
	from.arrearsAfter = in.history.rollbacks
	in.ledger.putCorrespondent(name, from)
}

// fallBehind comes before one of a sender's marks is put off.
func (u *unreported) fallBehind(from string, links []Way) {
	history := u.in.history
	mark := subject{kind: wire.Acked, from: from, ref: wire.Ref{ID: arrearsID(from, history.rollbacks > 0 && history.wary())}}
	if u.isInArrears(mark.ref.ID) {
		u.tellOfArrears(mark, links)
		return
	}
	if len(u.inArrears) == 0 { // or steady mail would have it fall behind and pay for each message
		u.restingUntil = u.in.env.Now() + keyMarkDelay
	}
	u.inArrears[mark.ref.ID] = nil
	for _, sum := range []wire.ID{{}, unpaid, paid} { // each is signed afresh, since owners keep the answer with the higher serial
		u.in.answers.made.Delete(mark.withSum(sum))
	}
	if len(links) > 0 {
		u.tellOfArrears(mark, links)
		u.store(mark.withSum(unpaid))
	} else {
		u.add(mark, 0) // so that it goes by pouch
	}
	u.store(mark.withSum(paid))
}

func (s subject) withSum(sum wire.ID) subject {
	s.sum = sum
	return s
}

func (u *unreported) store(mark subject) {
	record.Put(u.in.env.Store, mark.unreportedKey(), &unreportedRow{subject: mark})
}

// tellOfArrears puts the unpaid mark ahead of an ack on each link that has not had it. Any one link may be lost, and the ack's may be the only one left.
func (u *unreported) tellOfArrears(mark subject, links []Way) {
	told := slices.DeleteFunc(u.inArrears[mark.ref.ID], Way.Closed)
	untold := slices.DeleteFunc(slices.Clone(links), func(link Way) bool { return slices.Contains(told, link) })
	u.inArrears[mark.ref.ID] = append(told, untold...)
	if len(untold) > 0 {
		u.in.answers.give(mark.withSum(unpaid), 0, untold)
	}
}

func (u *unreported) isInArrears(id wire.ID) bool {
	_, is := u.inArrears[id]
	return is
}

// disownArrears follows a rollback. The lost store may have fallen behind again, and this one cannot pay for it.
func (u *unreported) disownArrears() {
	var keys [][]byte
	u.in.env.Store.Scan(paidRows, nil, func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return true
	})
	for _, key := range keys {
		u.in.env.Store.Delete(key)
	}
	clear(u.inArrears)
}

// isOfLostArrears reports whether an answer is a mark of arrears that an earlier store of this device gave.
func (in *Inbox) isOfLostArrears(from string, a *wire.Answer) bool {
	at := slices.Index(arrearsIDs(from), a.Ref.ID)
	return at >= 0 && in.history.rollbacks > 0 && (at == 0 || a.Serial <= in.serials.noted || in.mayInheritArrears(from)) && in.isOwn(a)
}

// wasInArrears goes by the latest signing of each mark that the owners have shown, of a lost store or of a former phone.
func (in *Inbox) wasInArrears(h *held) bool {
	marks := slices.Clone(h.keyMark.lostArrears)
	for _, id := range arrearsIDs(h.letter.From) {
		for _, owner := range in.env.Home().Relays {
			marks = append(marks, h.formers[ownerAndID{owner.Key, id}]...)
		}
	}
	return slices.ContainsFunc(marks, func(a wire.Answer) bool {
		pays := func(b wire.Answer) bool {
			return b.RunSum == paid && shownAs(&b) == shownAs(&a) && b.Serial >= a.Serial
		}
		return !slices.ContainsFunc(marks, pays)
	})
}
