package outbox

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A blob's key is in its message's letter. The recipient may be restored after she has acknowledged that, so the owners keep it as
// the cover of the message's claims, and give no receipt without it. The sender shows it to any owner that lacks it. She
// seals the message again if her disk has damaged the letter, or if the restored phone refuses it.

// coverOf returns a letter of an acknowledged message, or nil if none can be made.
func (o *Outbox) coverOf(m *message) *wire.Letter {
	l := new(wire.Letter)
	if _, sound := o.storedLetter(m, l); sound {
		return l
	}
	return o.sealCover(m)
}

// sealCover uses no key of a grant, since the store that is to open it may have none. The letter names no place in the
// order, which it says as after a break. It returns nil if the text is erased or damaged.
func (o *Outbox) sealCover(m *message) *wire.Letter {
	to := o.holderWith(m.row.Peer, m.toKey)
	if to == nil || m.hasOnlyItsLetter() {
		return nil
	}
	box, err := o.boxFor(to)
	if err != nil {
		return nil
	}
	l, timing := &wire.Letter{Again: true, Break: true, Date: m.ref.Date}, letter.Untimed
	if m.timedByRelays() {
		timing = letter.Timed
	}
	letter.SetWriting(l, m.writtenAt, timing, 0)
	box.SealUnder(letter.MessageKey{}, l, m.salt, m.label(m.text(o.env.Store)))
	if l.ID != m.ref.ID {
		return nil
	}
	ref := letter.Sign(o.env.Identity.Key, l)
	if data := wire.Marshal(nil, l); o.env.Store.Take(int64(len(data))) { // a full disk seals it again for each owner that asks
		m.ref = ref
		m.putLetter(o.env.Store, data)
		m.save(o.env.Store)
	}
	return l
}

// withCover finds the acknowledged message whose letter a refusal names, or nil.
func (o *Outbox) withCover(refusal *wire.Answer) *message {
	s := o.streams[refusal.To]
	if s == nil || refusal.Kind != wire.Refused || refusal.From != o.env.Identity.Name {
		return nil
	}
	return lists.Find(s.enclosed, func(m *message) bool {
		return m.ref == refusal.Ref && m.toKey == refusal.ToKey && m.stage == acknowledged
	})
}

// replaceCover follows such a refusal. If no letter that opens can be made, both ends are told that the files will not come.
// The owners show the refusal again at the next offer, so nothing is done while no letter may leave.
func (o *Outbox) replaceCover(p *links.Path, m *message) {
	if !o.transmitter.mayUpload() {
		return
	}
	var refused wire.Letter
	_, sound := o.storedLetter(m, &refused)
	lackedKey := !sound || letter.IsTicked(&refused)
	var cover *wire.Letter
	if lackedKey || !m.lastChance {
		m.lastChance = m.lastChance || !lackedKey
		o.boxes.Put(m.row.Peer, nil) // the fault may be in its secret
		cover = o.sealCover(m)
	}
	if cover == nil {
		o.env.Log.Warn("a restored recipient cannot open a message with files, which is given up", "to", m.row.Peer, "position", m.pos)
		o.endAsAbandoned(m)
		o.reportGivenUp(m)
		return
	}
	offer := o.claimer.frameFor(lists.Find(m.claims, (*claim).open), false)
	offer.Cover = cover
	o.transmitter.repeat(p, offer)
}
