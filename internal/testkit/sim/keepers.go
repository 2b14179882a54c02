package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// Keepers reshapes a network that has more cells than keep a card, and in which most devices never connect. It checks
// rule 23 for first cards:
//
//   - an honest relay that would answer a desk has every card of its own names;
//   - one that says that it lacks no card has all that its cell keeps, and one that would deliver has every end;
//   - every honest relay gets there with no desk's help, unless three cells are lost together;
//   - destroying what is called safe to destroy loses no card.
func Keepers(t *testing.T, config Config) *Network {
	config.Cells, config.Devices = 2+int(config.Seed%6), 2
	k := &keepers{Network: New(t, config), hiders: make(map[*Relay]bool)}
	k.Lossy = true
	Tally(k.Network, k.hide)
	Tally(k.Network, k.checkAnswerToDesk)
	for range 2 + k.IntN(3) {
		k.enrolSome()
		k.Await("the new records to spread", time.Minute, func() bool { return k.allHave(k.Published) })
		k.spread = slices.Clone(k.Published)
		k.reshape()
		k.Await("every relay to lack no card", 3*time.Minute, k.check)
		k.Run(k.Between(0, 2*time.Second))
		k.check()
	}
	return k.Network
}

type keepers struct {
	*Network
	spread []*card.Card    // the records that had reached all who should have them
	hiders map[*Relay]bool // relays that give other relays no card, and say that they have given all
}

func (k *keepers) hide(from, to *world.Node, frame wire.Frame) int {
	if k.hiders[k.ByKey[from.Key]] && k.ByKey[to.Key] != nil {
		switch f := frame.(type) {
		case *wire.Cards:
			f.Cards = nil
		case *wire.FirstCardsOffered:
			f.Complete, f.Retired = true, nil
		}
	}
	return 0
}

func (k *keepers) enrolSome() {
	var records []*card.Card
	for i := range 1 + k.IntN(60) {
		request := &card.Request{Name: fmt.Sprint("absent", len(k.Published), "-", i), Key: k.Devices[0].Card.Key, Suite: card.Suite}
		first := card.Issue(NetworkName, k.Enroller, request, 1)
		records = append(records, first)
		switch k.IntN(12) {
		case 0:
			records = append(records, card.Revoke(NetworkName, k.Enroller, first, 2))
		case 1:
			request.Key = k.Devices[1].Card.Key
			records = append(records, card.Issue(NetworkName, k.Enroller, request, 1))
		}
	}
	k.PublishCards(records...)
}

func (k *keepers) someCells(most int) (names []string) {
	for _, cell := range k.Bundle.Roster.Cells {
		names = slices.Insert(names, k.IntN(len(names)+1), cell.Name)
	}
	return names[:min(1+k.IntN(most), len(names))]
}

// reshape makes one change, and holds up some relays meanwhile.
func (k *keepers) reshape() {
	before := k.Seated()
	switch k.IntN(6) {
	case 0:
		for _, cell := range k.someCells(roster.KeepingCells - 1) {
			for _, r := range k.Cell(cell) {
				r.Destroy()
				k.WriteOff(r)
			}
			k.ReplaceCell(cell)
			if len(k.Bundle.Roster.Cells) <= 2 {
				break
			}
		}
	case 1:
		for _, cell := range k.someCells(8) {
			k.ReplaceCell(cell)
		}
	case 2:
		for _, cell := range k.someCells(8) {
			k.spendFault(k.Cell(cell))
		}
	default:
		k.changeCells()
	}
	for _, r := range before {
		if !r.Destroyed && k.OneIn(4) {
			r.Pause()
			k.After(k.Between(0, 8*time.Second), r.Resume)
		}
	}
	k.Publish()
}

// spendFault burns a relay of a cell, empties it, or has it hide cards.
func (k *keepers) spendFault(cell []*Relay) {
	r := cell[k.IntN(len(cell))]
	switch {
	case !slices.ContainsFunc(cell, func(r *Relay) bool { return k.hiders[r] }) && k.OneIn(2):
		k.hiders[r] = true
	case k.OneIn(2):
		r.LoseDisk()
		r.Start()
	default:
		r.Destroy()
		k.Burn(r)
	}
}

// changeCells adds and retires several in one roster.
func (k *keepers) changeCells() {
	var retired []string
	if k.OneIn(2) || len(k.Bundle.Roster.Cells) > 6 {
		retired = k.someCells(5)
	}
	added := max(k.IntN(5), 2-len(k.Bundle.Roster.Cells)+len(retired))
	k.Logf("%v are retired, and %d cells are added", retired, added)
	k.Sign(func(r *roster.Roster) {
		if added > 0 { // as the signer does
			r.Issued = r.DateForNewCells(r.Issued)
		}
		for _, name := range retired {
			i := Unseat(r, name)
			r.Cells = slices.Delete(r.Cells, i, i+1)
		}
		for range added {
			cell := k.NewCell(k.nextCellName())
			cell.Added = r.Issued
			r.Cells = append(r.Cells, cell)
		}
	})
}

// check holds each honest relay to its word, destroys what is safe to destroy, and reports whether no relay lacks anything.
func (k *keepers) check() (done bool) {
	done = true
	for _, r := range k.Seated() {
		status := r.Status()
		if k.hiders[r] {
			continue
		}
		if status.Version != k.Bundle.Roster.Version {
			done = false
			continue
		}
		k.Operator.Run(Errand{To: r, Frames: []wire.Frame{&wire.RecordsRequest{WholeCell: true}}})
		end, kept := k.lacks(r, k.spread)
		switch {
		case end != nil && !status.LacksRecords:
			k.Failf("rule 23: %s would deliver without a record of %s", r, end.Name)
		case kept != nil && !status.LacksCards:
			k.Failf("rule 23: %s vouches without the card of %s", r, kept.Name)
		}
		done = done && !status.LacksRecords && !status.LacksCards
	}
	for _, state := range k.Survey().RemovedRelays() {
		if r := k.ByKey[state.Key]; state.SafeToDestroy && !r.Destroyed {
			r.Destroy()
		}
	}
	return done
}

func (k *keepers) checkAnswerToDesk(from, _ *world.Node, frame wire.Frame) int {
	f, ok := frame.(*wire.Records)
	if !ok || !f.Complete || f.LacksCards || f.More || f.Version != k.Bundle.Roster.Version {
		return 0
	}
	cell, _, _ := k.Bundle.Roster.Find(from.Key)
	for _, c := range k.spread {
		shown := func(data []byte) bool { return bytes.HasSuffix(data, c.Sig[:]) }
		if k.Bundle.Roster.Home(c.Name) == cell && !slices.ContainsFunc(f.Cards, shown) {
			k.Failf("rule 23: %s hides a record of %s from a desk", from.Name, c.Name)
		}
	}
	return 1
}

func (k *keepers) allHave(records []*card.Card) bool {
	return !slices.ContainsFunc(k.Seated(), func(r *Relay) bool {
		end, kept := k.lacks(r, records)
		return end != nil || kept != nil
	})
}

// lacks finds records that are not on a relay's disk: one of a name that is not plain, and a first card that its cell keeps.
func (k *keepers) lacks(r *Relay, records []*card.Card) (end, kept *card.Card) {
	stored, byName, current := make(map[string]bool), make(map[string][]*card.Card), k.Bundle.Roster
	for key, value := range r.Disk.Table() {
		if strings.HasPrefix(key, string(rune(node.CardTable))) {
			stored[string(value)] = true
		}
	}
	for _, c := range records {
		byName[c.Name] = append(byName[c.Name], c)
	}
	cell, _, _ := current.Find(r.Key)
	for _, c := range records {
		switch {
		case stored[string(c.Bytes())]:
		case !holder.Plain(byName[c.Name]...):
			end = c
		case slices.Contains(current.Keepers(c.Name), cell):
			kept = c
		}
	}
	return end, kept
}
