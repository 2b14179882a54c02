package relay_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// nameKeptAwayFrom finds a name whose first card a device's cell does not keep.
func nameKeptAwayFrom(d *sim.Device) string {
	for r, i := d.Net.Bundle.Roster, 0; ; i++ {
		if name := fmt.Sprint("far", i); !slices.Contains(r.Keepers(name), r.Home(d.Identity.Name)) {
			return name
		}
	}
}

func absentStaff(d *sim.Device, count int) (cards []*card.Card) {
	for i := range count {
		request := &card.Request{Name: fmt.Sprint("absent", i), Key: d.Card.Key, Suite: d.Card.Suite}
		cards = append(cards, card.Issue(sim.NetworkName, d.Net.Enroller, request, 1))
	}
	return cards
}

func TestAFirstCardIsStoredByThreeCells(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 8})
	n.PublishCards(absentStaff(from, 600)...)
	n.Run(minute)
	n.Burn(from.Home()[0])
	n.Publish()
	n.Run(minute)
	stored := 0
	for _, r := range n.Seated() {
		stored += int(r.Status().Cards)
	}
	if want := 3 * roster.KeepingCells * len(n.Published); stored != want {
		t.Errorf("the relays store %d cards, not %d", stored, want)
	}
}

// A new relay may be the one from which a new cell gets its own names.
func TestANewRelayVouchesOnlyWithEveryCardThatItsCellKeeps(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 4})
	n.PublishCards(absentStaff(from, 1200)...)
	n.Run(minute)

	old, vouched, rowOf := n.Seated(), 0, make(map[string][]byte)
	for _, r := range old {
		for key, value := range r.Disk.Table() {
			if key[0] == node.CardTable {
				rowOf[string(value)] = []byte(key)
			}
		}
	}
	sim.Tally(n, func(source, _ *world.Node, f wire.Frame) int {
		r := n.ByKey[source.Key]
		if offered, ok := f.(*wire.FirstCardsOffered); !ok || !offered.Complete || slices.Contains(old, r) {
			return 0
		}
		vouched++
		cell, _, _ := n.Bundle.Roster.Find(r.Key)
		its := slices.DeleteFunc(slices.Clone(n.Published), func(c *card.Card) bool {
			return !slices.Contains(n.Bundle.Roster.Keepers(c.Name), cell)
		})
		n.After(0, func() {
			if lacking := slices.DeleteFunc(its, func(c *card.Card) bool { return r.Row(rowOf[string(c.Bytes())]) != nil }); len(lacking) > 0 {
				n.Failf("%s vouches without %d cards", r, len(lacking))
			}
		})
		return 0
	})
	n.Burn(from.Home()[0])
	n.AddCell("")
	n.AddCell("")
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(minute) // each new relay then offers its cards to another
	if vouched == 0 {
		t.Error("no new relay vouched")
	}
}

func TestAReplacementDeliversBeforeItHasFirstCardsAndSaysSo(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 5})
	n.PublishCards(absentStaff(from, 50)...)
	n.Run(minute)
	fresh := n.Burn(from.Home()[0])
	fresh.Tap().Speak = func(l host.Link, f wire.Frame) {
		if lacking, asks := f.(*wire.CardsLacking); asks {
			*lacking = wire.CardsLacking{}
		}
		l.Send(f)
	}
	n.Publish()
	n.Await("the replacement to serve", minute, func() bool { return n.Serves(fresh, from.Card) })
	if !fresh.Status().LacksCards {
		t.Errorf("it speaks for its names with %d cards", fresh.Status().Cards)
	}
}

func TestMailGoesWhenANameThatOtherCellsKeepIsEnrolled(t *testing.T) {
	for _, ownersRestart := range []bool{false, true} {
		n, from, _ := sim.Script(t, sim.Config{Cells: 6})
		name := nameKeptAwayFrom(from)
		answer := errors.New("no answer")
		from.Do(func() { from.Endpoint.Lookup(name, func(err error) { answer = err }) })
		n.Await("the denial", minute, func() bool { return errors.Is(answer, report.ErrUnknownName) })
		late := n.NewDevice(name, 1)
		m := from.Send(late, 100)
		n.Run(10 * minute)
		for i := 0; ownersRestart && i < 3; i++ {
			late.Home()[i].Kill()
			late.Home()[i].Start()
		}
		n.PublishCards(late.Card)
		n.AwaitSaved(30*second, m)
	}
}

// adopted is a first card again, as a desk signs it.
func adopted(d *sim.Device) *card.Card {
	return card.Reissue(sim.NetworkName, d.Net.Enroller, d.Card, 1)
}

func TestADeviceThatReachesOnlyAFarRelaySendsOnceItIsAdopted(t *testing.T) {
	for _, retire := range []bool{true, false} {
		n, _, to := sim.Script(t, sim.Config{Cells: 6})
		from := n.NewDevice(nameKeptAwayFrom(to), 1)
		n.PublishCards(from.Card)
		n.Confine(from, to.Home()[0])
		from.Start()
		n.AwaitReceived(5*minute, from.Send(to, 100))
		n.ChangeEnroller(retire)
		n.Publish()
		n.Run(2 * minute)
		m := from.Send(to, 100)
		n.PublishCards(adopted(from), adopted(to))
		n.AwaitReceived(10*minute, m)
	}
}

func TestSavedMailIsDeliveredOnceItsFarSenderIsAdopted(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 6})
	from := n.NewDevice(nameKeptAwayFrom(to), 1)
	n.PublishCards(from.Card)
	from.Start()
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(2*minute, m)
	from.Kill()
	n.ChangeEnroller(false)
	n.Publish()
	n.Run(minute)
	n.PublishCards(adopted(from), adopted(to))
	n.Run(second)
	to.Start()
	n.AwaitReceived(30*second, m)
}

func TestThreeLostCellsDenyNoNameUntilTheDeskRepublishes(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 6})
	name, r := nameKeptAwayFrom(from), n.Bundle.Roster
	n.PublishCards(n.NewDevice(name, 1).Card)
	n.Run(10 * second)
	n.Lossy = true
	for _, cell := range r.Keepers(name) {
		sim.DestroyAll(n.Cell(r.Cells[cell].Name))
		n.ReplaceCell(r.Cells[cell].Name)
	}
	n.Publish()
	n.Run(minute)
	answer := errors.New("no answer")
	from.Do(func() { from.Endpoint.Lookup(name, func(err error) { answer = err }) })
	n.Never("an enrolled name was denied", minute, func() bool { return errors.Is(answer, report.ErrUnknownName) })
	if n.Survey().LackingCards() == nil {
		t.Error("status does not say what to do")
	}
	n.Republish()
	n.Await("the card", 2*minute, func() bool { return answer == nil && n.Survey().LackingCards() == nil })
}

func TestOnlyTheEndsThatARelayLacksAreSentToIt(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	var ends []*card.Card
	for serial := range uint64(200) { // one name's records share a bucket
		ends = append(ends, card.Revoke(sim.NetworkName, n.Enroller, absentStaff(from, 1)[0], serial+2))
	}
	n.PublishCards(ends[1:]...)
	n.Run(minute)
	late := n.Relays[2]
	late.Kill()
	n.PublishCardsVia(n.Relays[:2], ends[0])
	n.Run(10 * second)
	sent := sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && to == late.Node {
			return len(cards.Cards)
		}
		return 0
	})
	late.Start()
	n.Run(minute)
	if *sent == 0 || *sent > 2 {
		t.Errorf("it was sent %d records", *sent)
	}
}

// A desk can list and revoke only what a name's owners have.
func TestACardThatIsShownOnlyFarFromHomeReachesItsOwners(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 6})
	unpublished := n.NewDevice(nameKeptAwayFrom(from), 1)
	owner := unpublished.Home()[0]
	before := owner.Status().Cards
	n.Serves(from.Home()[0], unpublished.Card)
	n.Await("its owner to have it", minute, func() bool { return owner.Status().Cards == before+1 })
}

func TestAStoreThatHasEveryCardSuppliesNewCells(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 5})
	n.PublishCardsVia(n.Seated(), absentStaff(from, 200)...)
	n.Run(minute)
	old := n.Seated()
	for _, r := range old {
		r.Kill()
		r.Disk.Edit(func(s *world.Store) { s.Delete([]byte{node.FillingTable, 's'}) }) // as releases before 3.0.0 left it
	}
	startAll(old)
	for range 4 {
		n.AddCell("")
	}
	n.Publish()
	n.Await("every relay to have its cards", minute, func() bool {
		return !slices.ContainsFunc(n.Seated(), func(r *sim.Relay) bool { return r.Status().LacksCards })
	})
	for _, r := range n.Seated() {
		cell, _, _ := n.Bundle.Roster.Find(r.Key)
		its := slices.DeleteFunc(absentStaff(from, 200), func(c *card.Card) bool {
			return !slices.Contains(old, r) && !slices.Contains(n.Bundle.Roster.Keepers(c.Name), cell)
		})
		if has := r.Status().Cards; has < int64(len(its)) {
			t.Errorf("%s has %d of %d cards", r, has, len(its))
		}
	}
}

// Only the newer cells keep the name. None of the relays that have its card, and would give it, is heard.
func TestAnEmptyStoreDoesNotSpeakForWhatItsCellWasGiven(t *testing.T) {
	empty := func(r *sim.Relay) { r.LoseDisk(); r.Start() }
	burn := func(r *sim.Relay) { r.Destroy(); r.Net.Burn(r) }
	type cells struct{ own, next []*sim.Relay }
	for name, upset := range map[string]func(*sim.Network, cells) (liar *sim.Relay, slow []*sim.Relay){
		"a replacement": func(_ *sim.Network, c cells) (*sim.Relay, []*sim.Relay) {
			burn(c.next[0])
			return c.next[1], slices.Concat(c.next[2:], c.own[1:])
		},
		"a lost disk": func(_ *sim.Network, c cells) (*sim.Relay, []*sim.Relay) {
			empty(c.next[0])
			return c.next[1], slices.Concat(c.next[2:], c.own[1:])
		},
		"a replacement whose burn is no longer listed": func(n *sim.Network, c cells) (*sim.Relay, []*sim.Relay) {
			burn(c.next[0])
			n.Sign(func(r *roster.Roster) { r.Removed, r.FormerRelays = nil, []roster.KeyStart{c.next[0].Key.Start()} })
			return c.next[1], slices.Concat(c.next[2:], c.own[1:])
		},
		"an empty cellmate": func(_ *sim.Network, c cells) (*sim.Relay, []*sim.Relay) {
			empty(c.own[1])
			return c.own[2], c.next
		},
		"a cell that was replaced": func(n *sim.Network, c cells) (*sim.Relay, []*sim.Relay) {
			n.ReplaceCell(c.next[0].Cell)
			return nil, slices.Concat(c.next, c.own[1:])
		},
		"a cell that was retired": func(n *sim.Network, c cells) (*sim.Relay, []*sim.Relay) {
			n.RetireCell(c.next[0].Cell)
			return nil, slices.Concat(c.next, c.own[1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, _ := sim.Script(t, sim.Config{Cells: 3})
			n.Run(minute)
			for range 3 {
				n.AddCell("")
			}
			n.Publish()
			sim.AwaitSettled(n)
			r, staff := n.Bundle.Roster, absentStaff(from, 200)
			n.PublishCards(staff[slices.IndexFunc(staff, func(c *card.Card) bool { return slices.Min(r.Keepers(c.Name)) == 3 })])
			n.Run(minute)

			own, away := n.Cell(r.Cells[3].Name), n.Cell(r.Cells[5].Name)
			want := own[0].Status().Cards
			liar, slow := upset(n, cells{own, n.Cell(r.Cells[4].Name)})
			sim.Tally(n, func(source, _ *world.Node, f wire.Frame) int {
				if cards, ok := f.(*wire.Cards); ok && liar != nil && source == liar.Node {
					cards.Cards = nil
				}
				return 0
			})
			for _, r := range slices.Concat(slow, away) {
				r.Pause()
			}
			own[0].Destroy()
			fresh := n.Burn(own[0])
			n.Publish()
			n.Run(minute)
			if status := fresh.Status(); !status.LacksCards {
				t.Fatalf("it vouches with %d of %d cards", status.Cards, want)
			}
			back := away
			if liar != nil && liar.Cell == slow[0].Cell { // then one relay is enough
				back = slow[:1]
			}
			for _, r := range back {
				r.Resume()
			}
			n.Await("it to vouch, once an honest keeper is heard", 2*minute, func() bool { return !fresh.Status().LacksCards })
			if has := fresh.Status().Cards; has != want {
				t.Errorf("it ends with %d of %d cards", has, want)
			}
		})
	}
}

// A desk gives first cards only to their keepers, and gossip takes its time.
func TestRivalCardsInALargeBatchReachEveryRelayAtOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 8})
	n.Run(minute)
	rivals := slices.Concat(absentStaff(from, 12), absentStaff(to, 12))
	var leavers []*card.Card
	for i := range 10 {
		request := &card.Request{Name: fmt.Sprint("leaver", i), Key: to.Card.Key, Suite: to.Card.Suite}
		leavers = append(leavers, card.Revoke(sim.NetworkName, n.Enroller, card.Issue(sim.NetworkName, n.Enroller, request, 1), 2))
	}
	n.PublishCards(slices.Concat(leavers, rivals)...)
	n.Run(2 * second)
	for _, r := range n.Seated() {
		stored := make(map[string]bool)
		for _, value := range r.Disk.Table() {
			stored[string(value)] = true
		}
		if at := slices.IndexFunc(rivals, func(c *card.Card) bool { return !stored[string(c.Bytes())] }); at >= 0 {
			t.Fatalf("%s lacks a card of %s", r, rivals[at].Name)
		}
	}
}

// The roster gives only the date at which a cell came. Under one date, the newest cells would look for the cards among those that were retired.
func TestCellsThatAreAddedTwiceByOneClockReadingGetTheirCards(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 4})
	n.Run(minute)
	date, old := n.Time().Truncate(second), n.Seated()
	change := func(retired, added int) {
		n.Sign(func(r *roster.Roster) {
			r.Issued = r.DateForNewCells(date)
			for range retired {
				r.Cells = slices.Delete(r.Cells, sim.Unseat(r, r.Cells[0].Name), 1)
			}
			for range added {
				cell := n.NewCell(fmt.Sprint("new", len(r.Cells)))
				cell.Added = r.Issued
				r.Cells = append(r.Cells, cell)
			}
		})
		n.Publish()
	}
	change(4, 2)
	sim.AwaitSettled(n)
	sim.DestroyAll(old)
	change(0, 4)
	n.Await("every relay to have its cards", 3*minute, func() bool {
		return !slices.ContainsFunc(n.Seated(), func(r *sim.Relay) bool { return r.Status().Version != 3 || r.Status().LacksCards })
	})
}

func TestAFurtherDevicesCardIsStoredByEveryRelay(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 8})
	laptop := n.AddDevice(from.Address())
	n.Run(minute)
	n.Burn(from.Home()[0])
	n.Publish()
	n.Run(minute)
	for _, r := range n.Seated() {
		if !slices.ContainsFunc(slices.Collect(maps.Values(r.Disk.Table())), func(row []byte) bool { return slices.Equal(row, laptop.Card.Bytes()) }) {
			t.Errorf("%s lacks it", r.Name)
		}
	}
}

// Release 5.0.0 wrote no flag for slots in the row that says that a store is complete.
func TestUpgradedRelaysSpeakOfSlotsOnceEachCellHasTwo(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 4})
	n.Run(minute)
	isShown := false
	watch := n.Watch
	n.Watch = func(a, b *world.Node, f wire.Frame) {
		watch(a, b, f)
		if welcome, is := f.(*wire.Welcome); is && b == from.Node {
			isShown = welcome.ShowsSlots
		}
	}
	var late []*sim.Relay
	for _, r := range n.Seated() {
		r.Kill()
		r.Disk.Table()[string([]byte{node.FillingTable})][0] &= 1
		if r.Cell != from.Home()[0].Cell && (late == nil || r.Cell == late[0].Cell) {
			late = append(late, r)
		}
	}
	for _, r := range n.Seated() {
		if !slices.Contains(late[1:], r) {
			r.Start()
		}
	}
	if n.Run(2 * minute); isShown {
		t.Error("they speak of slots without one cell's cards")
	}
	late[1].Start()
	n.Await("them to speak of slots", minute, func() bool { return isShown })
}
