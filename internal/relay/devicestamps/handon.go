package devicestamps

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/stamp"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// Once on each link, a peer is sent the stamps of all the names that are at home in its cell. That
// fills a cellmate that is new or was away, and follows a mailbox that moves.

const (
	rowsAtOnce  = 128
	mostBacklog = 256 << 10
)

// FollowRoster hands stamps on anew if the roster has moved any mailbox.
func (t *Table) FollowRoster() {
	var cells []string
	for _, cell := range t.node.Roster().Cells {
		cells = append(cells, cell.Name)
	}
	if !slices.Equal(cells, t.cells) {
		t.cells, t.homes, t.told = cells, make([]bool, len(cells)), nil
		record.Each(t.node.Store, node.DeviceStampTable, func(name, _ []byte) { t.homes[t.node.Roster().Home(string(name))] = true })
	}
	told := t.told
	t.told = make(map[*mesh.Peer]*mesh.Contact)
	for _, p := range t.mesh.Peers() {
		t.told[p] = told[p]
		t.HandOn(p)
	}
}

// HandOn starts once a peer has this relay's roster, and so agrees on who is at home where.
func (t *Table) HandOn(p *mesh.Peer) {
	link, seated := t.told[p]
	if !seated || !p.Open() || link == p.Contact() || t.node.Keeper.PeerVersion(p.Contact().Link()) != t.node.Version() {
		return
	}
	t.told[p] = p.Contact()
	if t.homes[p.Cell()] {
		t.sendFrom(p, p.Contact(), []byte{node.DeviceStampTable})
	}
}

func (t *Table) sendFrom(p *mesh.Peer, link *mesh.Contact, from []byte) {
	if t.told[p] != link || link.Closed() {
		return
	}
	next := from
	if link.Link().Backlog() < mostBacklog {
		var items []wire.DeviceStamp
		items, next = t.batch(p.Cell(), from)
		if len(items) > 0 {
			link.Send(&wire.DeviceStamps{Items: items})
		}
	}
	if next != nil {
		t.node.Host.After(10*timers.Breather, func() { t.sendFrom(p, link, next) })
	}
}

// batch reads some rows, and returns the key to go on from, or nil at the end.
func (t *Table) batch(cell int, from []byte) (items []wire.DeviceStamp, next []byte) {
	rows := 0
	t.node.Store.Scan([]byte{node.DeviceStampTable}, from, func(key, value []byte) bool {
		rows++
		if rows > rowsAtOnce {
			next = key
			return false
		}
		if t.node.Roster().Home(string(key[1:])) == cell {
			var r row
			record.Read(value, &r)
			for _, e := range r {
				items = append(items, t.item(&e))
			}
		}
		return true
	})
	return items, next
}

// A claim is an item that would be news, if it is true.
type claim struct {
	card     *card.Card
	verified bool // the card
	stamp    wire.Stamp
}

// TakeHandedOn checks another relay's stamps off the loop, and keeps them.
func (t *Table) TakeHandedOn(from *mesh.Contact, f *wire.DeviceStamps) {
	if !from.MayHandIn() {
		return
	}
	const itemSize = 320
	t.mesh.Enqueue(from, len(f.Items)*itemSize, func(done func()) {
		var claims []claim
		for _, item := range f.Items {
			if c, verified := t.cards.Parse(item.Card); c != nil && t.isNews(c, item.Stamp) {
				claims = append(claims, claim{c, verified, item.Stamp})
			}
		}
		if len(claims) == 0 {
			done()
			return
		}
		held := t.node.Roster()
		t.node.Host.Background(func() {
			claims = slices.DeleteFunc(claims, func(c claim) bool {
				return !stamp.Verify(c.card.Key, c.stamp) || !c.verified && c.card.Verify(held) != nil
			})
		}, func() {
			for _, c := range claims {
				if t.isNews(c.card, c.stamp) {
					t.keep(c.card, c.stamp)
					t.changed(c.card.Name)
				}
			}
			done()
		})
	})
}
