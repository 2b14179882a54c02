package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// mishaps is what goes wrong around an office. One relay may lie, and others may be burned or put back
// from images.
type mishaps struct {
	liar   *Relay
	images map[*Relay]*world.Disk
	apart  []*Cut
}

func (o *office) anyRelay() *Relay {
	r := o.Bundle.Roster
	return choose(o, o.Cell(r.Cells[r.Home(choose(o, o.names...))].Name)...)
}

// corrupt makes one owner a liar. It gives other relays no record, and says that it has.
func (o *office) corrupt() {
	o.liar = o.anyRelay()
	o.Logf("%s lies", o.liar)
	watch := o.Watch
	o.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		if cards, ok := f.(*wire.Cards); ok && from == o.liar.Node && o.ByKey[to.Key] != nil {
			cards.Cards = nil
		}
	}
}

// lieTo has the liar confirm whatever a desk gives it, and show nothing else, or all that was ever signed.
func (o *office) lieTo(j *Job) {
	if o.liar == nil {
		return
	}
	var given []*card.Card
	showsAll := o.OneIn(3)
	j.Intercept = func(r *Relay, give []wire.Frame, request *wire.RecordsRequest) *wire.Records {
		if r != o.liar {
			return nil
		}
		given = append(given, RecordsIn(give...)...)
		if showsAll {
			given = append(given, o.shown...)
		}
		answer := &wire.Records{Version: o.Bundle.Roster.Version, Complete: true}
		for _, c := range given {
			if (request.WholeCell || slices.Contains(request.Names, c.Name)) && len(answer.Cards) < wire.MaxBatch {
				answer.Cards = append(answer.Cards, c.Bytes())
			}
		}
		return answer
	}
}

// hamper may give a command a bad line, or a machine that dies on the way. One that races with
// another may stall at any request.
func (o *office) hamper(j *Job, racing bool) {
	requests, turn, shunned := 0, o.IntN(22), o.anyRelay()
	line := o.draw("line", 10, 1, 2, 1, 1, 1, 1, 2)
	stalls := racing && o.OneIn(2)
	j.Reaches = func(r *Relay) bool {
		requests++
		if stalls && requests == turn {
			j.Sleep(time.Second)
		}
		early := requests <= turn
		j.Crashed = j.Crashed || line == 6 && !early
		return [...]bool{true, false, r != shunned, early, r != shunned || !early, r == shunned || early, true, true}[line]
	}
	uses := o.IntN(6)
	j.Using = func() {
		uses--
		j.Crashed = j.Crashed || line == 7 && uses < 0
	}
}

func (o *office) fault() {
	switch r := o.anyRelay(); o.draw("fault", 2, 1, 2, 2, 1, 1, 2, 1, 1) {
	case 0:
		if !slices.ContainsFunc(o.Seated(), func(r *Relay) bool { return !r.Up() }) {
			r.Kill()
		}
	case 1:
		for _, r := range o.Seated() {
			r.Start()
		}
		o.Run(o.Between(0, 200*time.Millisecond))
	case 2:
		other := o.anyRelay()
		o.Logf("%s is cut from %s", r, other)
		o.apart = append(o.apart, o.Sever(r, other))
	case 3:
		o.Logf("%s is cut from every relay", r)
		o.apart = append(o.apart, o.Block(func(from, to *world.Node) bool {
			return from == r.Node && o.ByKey[to.Key] != nil || to == r.Node && o.ByKey[from.Key] != nil
		}))
	case 4:
		o.replay(r)
	case 5:
		o.images[r] = r.Disk.Clone()
	case 6:
		o.loseRecords(r)
	case 7:
		o.move()
	default:
		o.mend()
	}
}

// replay brings relays every record that has ever left a desk, as anyone who saw it could.
func (o *office) replay(relays ...*Relay) {
	o.Logf("%v are given every record", relays)
	for _, r := range relays {
		o.Operator.Run(Errand{To: r, Frames: []wire.Frame{CardsFrame(o.shown...)}})
	}
}

// loseRecords burns a relay of a cell that is whole, or puts it back from an image. It then finds
// one cellmate out of reach, so that it hears first from the other.
func (o *office) loseRecords(r *Relay) {
	o.mend()
	switch image := o.images[r]; {
	case r == o.liar:
		return
	case image != nil:
		r.Restore(image)
		r.Start()
	default:
		old := r
		r = o.burn(old)
		if o.OneIn(2) {
			old.Destroy()
		}
	}
	mates := slices.DeleteFunc(o.Cell(r.Cell), func(mate *Relay) bool { return mate == r || mate == o.liar })
	if o.OneIn(2) {
		o.apart = append(o.apart, o.Sever(r, choose(o, mates...)))
	}
	o.Run(o.Between(0, time.Second))
}

// move gives the names' mailboxes to relays that are all new.
func (o *office) move() {
	if o.liar != nil || len(o.Relays) > 12 {
		return
	}
	o.mend()
	o.seatNewRelays()
	for range 4 {
		o.Run(o.Between(0, 100*time.Millisecond))
		o.checkEnds()
	}
	o.mend()
}

func (o *office) seatNewRelays() {
	if o.OneIn(2) {
		o.addCell()
	} else {
		o.burn(o.Cell(o.anyRelay().Cell)...)
	}
}

// mend ends every fault but the liar, and waits until the relays have compared their records.
func (o *office) mend() {
	o.Logf("the network is mended")
	for _, cut := range o.apart {
		cut.Heal()
	}
	o.apart = nil
	for _, r := range o.Seated() {
		r.Start()
	}
	o.mustChange("renew", func(*signer.Plan) {}) // every relay then offers all that it has, and says when that is confirmed
	o.Await("the relays to settle", 2*time.Minute, o.Settled)
	o.Run(200 * time.Millisecond)
}
