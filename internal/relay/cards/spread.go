package cards

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// urgentCards is the most records of a frame that are passed on unasked. A larger batch spreads by comparison.
const urgentCards = 8

// Take verifies a link's cards off the loop, and learns them. Cards prove themselves, so anyone
// may bring them. Void ones come only from relays and desks: a thief can sign those for ever.
func (d *Directory) Take(from *mesh.Contact, f *wire.Cards) {
	size := 0
	for _, data := range f.Cards {
		size += len(data)
	}
	d.mesh.Enqueue(from, size, func(done func()) {
		c := &check{from: from, done: done}
		for _, data := range f.Cards {
			if d.table.has(data) {
				continue
			}
			if news, err := card.Parse(data); err == nil && (d.counts(news) || d.Provable(news) && bringsVoid(from)) {
				c.news = append(c.news, news)
			}
		}
		if len(c.news) == 0 {
			done()
			return
		}
		d.checks.waiting = append(d.checks.waiting, c)
		d.checkWaiting()
	})
}

// spread learns verified records. It passes an end to every relay, and a first card to its keepers.
func (d *Directory) spread(from *mesh.Contact, news []*card.Card) {
	inCustody := from.Role() == mesh.Operator || d.sharesCellWith(from.Link().Peer())
	news = slices.DeleteFunc(news, func(c *card.Card) bool { return !d.learn(c, inCustody) || !d.counts(c) })
	if isRefill := !d.Complete() || !d.stock.stocked; len(news) > 0 && (from.Role() == mesh.Operator || !isRefill) {
		d.observer.RecordsPublished()
	}
	if from.Role() == mesh.SeatedRelay {
		return
	}
	var ends wire.Cards
	var firsts []*card.Card
	for _, c := range news {
		switch rows := rowsIn(&d.table.ends, c.Name); {
		case !holder.Plain(c):
			ends.Cards = append(ends.Cards, c.Bytes())
		case rows != nil && !isNotice(c):
			var all wire.Cards
			for _, row := range rows { // alone, a rival would pass for the name's only card
				all.Cards = append(all.Cards, []byte(row.data))
			}
			if d.hasOnlyRivals(c.Name) {
				d.passOn(&all)
			} else {
				ends.Cards = append(ends.Cards, all.Cards...)
			}
		case from.Role() == mesh.Operator:
			firsts = append(firsts, c)
		}
	}
	d.passOn(&ends)
	if len(firsts) > urgentCards {
		d.observer.FirstCardsChanged()
		return
	}
	for _, c := range firsts {
		frame := &wire.Cards{Cards: [][]byte{c.Bytes()}}
		for _, cell := range d.node.Roster().Keepers(c.Name) {
			for _, p := range d.mesh.Cell(cell) {
				if p != nil {
					p.Send(frame)
				}
			}
		}
	}
}

// hasOnlyRivals reports whether first cards alone make a name other than plain. A desk gives those only to their keepers,
// and an end to every relay, so they must be passed on however large their batch is.
func (d *Directory) hasOnlyRivals(name string) bool {
	return !slices.ContainsFunc(d.View(name).Records(), func(c *card.Card) bool { return !holder.Plain(c) })
}

func (d *Directory) passOn(ends *wire.Cards) {
	if len(ends.Cards) > 0 && len(ends.Cards) <= urgentCards {
		for _, p := range d.mesh.Peers() {
			p.Send(ends)
		}
	}
}

// AnswerList says which of the listed records this relay lacks. A stranger is answered under no version.
func (d *Directory) AnswerList(from *mesh.Contact, f *wire.CardList, reply func(*wire.CardsLacking)) {
	d.mesh.Enqueue(from, len(f.IDs)*len(wire.Digest{}), func(done func()) {
		answer := new(wire.CardsLacking)
		if from.MayHandIn() {
			answer.Version = d.node.Version()
			for place, id := range f.IDs {
				if !d.table.hasID(id) {
					answer.Places = append(answer.Places, place)
				}
			}
		}
		reply(answer)
		done()
	})
}

// mostUnreported is far more than a relay meets between two reports. Past it, cards are stored instead.
const mostUnreported = 1 << 16

// reportCached shows owners the cards that this relay has cached. Otherwise an enroller's thief could use a
// first card away from its home, where no desk would ever list it.
func (d *Directory) reportCached() {
	byHome := make([][][]byte, len(d.placed.cells))
	for _, data := range d.unreported {
		home := d.node.Roster().Home(string(card.NameIn(data)))
		byHome[home] = append(byHome[home], data)
	}
	d.unreported = nil
	for home, records := range byHome {
		for batch := range slices.Chunk(records, recordsAPage) {
			told := 0
			for _, p := range d.mesh.Cell(home) {
				if p != nil && p.Send(&wire.Cards{Cards: batch}) {
					told++
				}
			}
			if told < 2 {
				d.unreported = append(d.unreported, batch...)
			}
		}
	}
}
