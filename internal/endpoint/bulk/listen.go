package bulk

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A parked download listens: it has a transfer open at each relay, which says when it has more. But a relay keeps only
// wire.MaxFetches transfers for a device. So past mostOpen the download that has listened longest hangs up, and
// the parked ones take turns. Large bodies hang up last, since a text waits for each of them.

const (
	mostOpen = wire.MaxFetches * 3 / 4
	// turnSize is how many downloads begin to listen at each turn, if the link can afford it.
	turnSize = mostOpen / 6
	// listenBytes is what it costs a link to open a transfer at three relays, hear their answers and close it.
	listenBytes = 3 * 80
	// Turns come after firstTurn, and ever more slowly while they bring nothing.
	firstTurn, slowestTurn = time.Second, 5 * time.Minute
)

// A rota has the parked downloads that have hung up, and times their turns.
type rota struct {
	bodies, files list.List
	alarm         host.Alarm
	place         budget.Place
	quiet         int // downloads that have had a turn since any chunk came
}

func (r *rota) len() int { return r.bodies.Len() + r.files.Len() }

// next needs a rota that is not empty.
func (r *rota) next() *download {
	return cmp.Or(r.bodies.Front(), r.files.Front()).Value.(*download)
}

// follow puts a download at the end if it is parked and has hung up, and otherwise takes it out.
func (r *rota) follow(d *download) {
	r.remove(d)
	switch {
	case !d.parked || d.isOpen():
	case d.urgent:
		d.turn = r.bodies.PushBack(d)
	default:
		d.turn = r.files.PushBack(d)
	}
}

func (r *rota) remove(d *download) {
	if d.turn != nil {
		r.bodies.Remove(d.turn) // a list ignores another's element
		r.files.Remove(d.turn)
		d.turn = nil
	}
}

func (d *download) isOpen() bool { return len(d.ports) > 0 }

func (x *Downloader) listen(d *download) {
	for _, path := range x.owners() {
		x.open(d, path, 0)
	}
	x.rota.follow(d)
}

// hangUp closes a download's transfers.
func (x *Downloader) hangUp(d *download) {
	d.Save()
	for _, p := range d.ports {
		p.path.Send(&wire.Fetch{Handle: p.handle, Stop: true})
	}
	d.ports, d.source, d.former, d.flights = nil, nil, nil, nil
	x.opened = lists.Without(x.opened, d)
}

// admit comes before a download opens its first transfer. One that is running and has no grant may hang up too:
// it opens another at its turn.
func (x *Downloader) admit(d *download) {
	if len(x.opened) >= mostOpen {
		at := slices.IndexFunc(x.opened, func(other *download) bool { return other.parked && !other.urgent })
		if at < 0 {
			at = max(slices.IndexFunc(x.opened, func(other *download) bool { return len(other.flights) == 0 }), 0)
		}
		leaving := x.opened[at]
		x.hangUp(leaving)
		if leaving.parked {
			x.rota.follow(leaving)
			x.planTurn()
		}
	}
	x.rota.remove(d)
	x.opened = append(x.opened, d)
}

// fillPlaces lets downloads listen in the places that are free.
func (x *Downloader) fillPlaces() {
	for x.rota.len() > 0 && len(x.opened) < mostOpen-mostAtOnce && len(x.owners()) > 0 {
		x.listen(x.rota.next())
	}
	x.planTurn()
}

func (x *Downloader) planTurn() {
	if x.rota.len() == 0 {
		return
	}
	laps := x.rota.quiet / (len(x.downloads) - len(x.running) - len(x.line))
	x.rota.alarm.NoLater(x.env.Host, x.env.Now()+pace.Backoff(firstTurn, laps, slowestTurn), x.giveTurn)
}

func (x *Downloader) giveTurn() {
	link := x.links.Budget()
	if x.rota.len() == 0 || len(x.owners()) == 0 {
		return
	}
	wait := link.WaitInLine(&x.rota.place)
	if wait > 0 {
		x.env.After(&x.rota.alarm, wait, x.giveTurn)
		return
	}
	x.rota.place.Leave()
	for range min(x.rota.len(), turnSize) {
		x.listen(x.rota.next())
		x.rota.quiet++
		link.Charge(budget.Background, listenBytes)
		if !link.Affords(budget.Background, listenBytes) {
			break
		}
	}
	x.planTurn()
}
