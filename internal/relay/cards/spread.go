package cards

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// urgentCards is the most replacements and revocations that are passed to every relay at
// once. A larger batch spreads by comparison.
const urgentCards = 8

// Take verifies a link's cards off the loop, and learns them. Cards prove themselves, so anyone
// may bring them. Void ones come only from relays and desks: a thief can sign those for ever.
func (d *Directory) Take(links *mesh.Mesh, from *mesh.Contact, f *wire.Cards) {
	size := 0
	for _, data := range f.Cards {
		size += len(data)
	}
	links.Enqueue(from, size, func(done func()) {
		var news []*card.Card
		for _, data := range f.Cards {
			if d.table.has(data) {
				continue
			}
			if c, err := card.Parse(data); err == nil && (d.counts(c) || d.Provable(c) && bringsVoid(from)) {
				news = append(news, c)
			}
		}
		if len(news) == 0 {
			done()
			return
		}
		wide := d.wide
		d.node.Host.InLane(host.TrustLane, func() { news = card.Good(news, wide) }, func() {
			d.spread(links, from, news)
			done()
		})
	})
}

func (d *Directory) spread(links *mesh.Mesh, from *mesh.Contact, news []*card.Card) {
	var urgent wire.Cards
	for _, c := range news {
		if d.Learn(c) && d.counts(c) && (c.Serial > 1 || c.Revoked) {
			urgent.Cards = append(urgent.Cards, c.Bytes())
		}
	}
	if from.Role() != mesh.SeatedRelay && len(urgent.Cards) > 0 && len(urgent.Cards) <= urgentCards {
		for _, p := range links.Peers() {
			p.Send(&urgent)
		}
	}
}
