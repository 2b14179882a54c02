package roll

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func numberedKey(number int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", number))
}

// A run is one start of a relay on the rig's store.
type run struct {
	*envtest.Rig
	*witness
	caughtUp bool
}

func startRun(r *envtest.Rig, key ed25519.PrivateKey) *run {
	started := &run{Rig: r, caughtUp: true}
	started.witness = newWitness(node.New(node.Services{Host: r.Host, Store: r.Store, Keeper: r.Keeper}), key, func() bool { return started.caughtUp })
	return started
}

func (r *run) ask(cell int, call *wire.RollQuery) (answer *wire.RollAnswer) {
	r.answer(r.Roster().Cells[cell].Relays[0].Key, call, func(f *wire.RollAnswer) { answer = f })
	r.Run(time.Second)
	return answer
}

// derives calls the roll for some of a cell's devices, checks their tags, and counts the keys that had to be derived.
func (r *run) derives(cell, from, to int) int {
	call := &wire.RollQuery{Version: r.Roster().Version}
	for i := from; i < to; i++ {
		call.Askers = append(call.Askers, wire.Asker{Device: roster.KeyOf(numberedKey(i))})
	}
	began, caller := r.Now(), r.Roster().Cells[cell].Relays[0].Key
	delete(r.entries, caller)
	for i, tag := range r.ask(cell, call).Tags {
		r.Expect(tag == proof.NewPairs(numberedKey(from+i), 1).With(roster.KeyOf(r.key)).Roll([12]byte{}, call.Version), "a false tag")
	}
	return int((r.entries[caller].paidUntil - began) / workOneIn / (pairWork + tagWork))
}

func storedRows(r *envtest.Rig) (rows [][]byte) {
	r.Store.Scan([]byte{node.RollKeyTable}, nil, func(_, value []byte) bool { rows = append(rows, value); return true })
	return rows
}

func TestARelayThatRestartsDerivesOnlyTheKeysOfNewDevices(t *testing.T) {
	r := envtest.New(t, 2)
	r.Expect(startRun(r, numberedKey(-1)).derives(1, 0, 70) == 70, "it knew some already")
	derived := startRun(r, numberedKey(-1)).derives(1, 0, 80)
	r.Expect(derived <= 10+2, "it derived %d keys", derived)
	derived = startRun(r, numberedKey(-1)).derives(1, 0, 80)
	r.Expect(derived <= 2 && len(storedRows(r)) == 3, "it derived %d keys, and has %d rows", derived, len(storedRows(r)))
}

func TestTheRollLendsTheKeysThatItHasDerived(t *testing.T) {
	r := envtest.New(t, 2)
	first := startRun(r, numberedKey(-1))
	first.derives(0, 0, 1)
	first.derives(1, 1, 2)
	// These pairs have the wrong key, so only one that is lent makes a true tag.
	borrower := proof.NewPairs(numberedKey(-2), 4)
	borrower.BorrowFrom((&Caller{node: first.node, witness: first.witness}).KeyOf)
	for device, wasAsked := range []bool{true, true, false} {
		want := proof.NewPairs(numberedKey(device), 1).With(roster.KeyOf(first.key)).Roll([12]byte{}, 1)
		lent := borrower.With(roster.KeyOf(numberedKey(device))).Roll([12]byte{}, 1) == want
		r.Expect(lent == wasAsked, "device %d: lent is %v", device, lent)
	}
}

func TestStoredKeysAreOfNoUseWithoutTheRelaysOwn(t *testing.T) {
	r := envtest.New(t, 2)
	first := startRun(r, numberedKey(-1))
	first.derives(1, 0, 40)
	key, _ := first.cells[r.Roster().Cells[1].Name].signer().Known(roster.KeyOf(numberedKey(0)))
	all := bytes.Join(storedRows(r), nil)
	r.Expect(!bytes.Contains(all, key.Shared[:]) && !bytes.Contains(all, key.Device[:]), "they are in clear")
	r.Expect(startRun(r, numberedKey(-2)).derives(1, 0, 40) == 40, "another relay used them")
}

func TestMadeUpDevicesFillOnlyTheirOwnCellsRing(t *testing.T) {
	r := envtest.New(t, 2)
	first := startRun(r, numberedKey(-1))
	first.derives(0, 0, 1)
	first.derives(1, 1, 2)
	first.cells[r.Roster().Cells[1].Name].keep(make([]proof.RollKey, 3*rememberedDevices))
	r.Expect(len(storedRows(r)) == 1+ringSlots, "%d rows", len(storedRows(r)))
	r.Expect(startRun(r, numberedKey(-1)).derives(0, 0, 1) == 0, "the other cell's key is gone")
}

func TestTheKeysOfACellThatHasLeftAreDeleted(t *testing.T) {
	r := envtest.New(t, 4)
	first := startRun(r, numberedKey(-1))
	for cell := range 4 {
		first.derives(cell, 0, 40)
	}
	held := *r.Roster()
	held.Cells = []roster.Cell{held.Cells[0], held.Cells[2]}
	n := node.New(node.Services{Host: r.Host, Store: r.Store, Keeper: r.Keeper})
	*n.Roster() = held
	dropFormerCells(n)
	r.Run(time.Second)
	r.Expect(len(storedRows(r)) == 4, "%d rows are left", len(storedRows(r)))
}

// Rule 6, and P4.
func TestARelayCallsOnlyItsOwnUnexpiredRosterCurrentAndOnlyOnceItHasCaughtUp(t *testing.T) {
	device := numberedKey(1)
	for name, change := range map[string]func(*run, *wire.RollQuery){
		"":                    func(*run, *wire.RollQuery) {},
		"it is behind":        func(_ *run, call *wire.RollQuery) { call.Version++ },
		"it is catching up":   func(r *run, _ *wire.RollQuery) { r.caughtUp = false },
		"the roster is over":  func(r *run, _ *wire.RollQuery) { r.Run(r.Roster().Expires.Sub(r.Host.Clock().Wall)) },
		"the device is older": func(_ *run, call *wire.RollQuery) { call.Proving = 0 },
	} {
		r := startRun(envtest.New(t, 2), numberedKey(-1))
		asker := wire.Asker{Device: roster.KeyOf(device), Nonce: [12]byte{7}}
		call := &wire.RollQuery{Version: r.Roster().Version, Askers: []wire.Asker{asker, asker}, Proving: 1}
		change(r, call)
		answer, pair := r.ask(1, call), proof.NewPairs(device, 1).With(roster.KeyOf(r.key))
		plain, want := pair.Roll(asker.Nonce, call.Version), pair.Roll(asker.Nonce, call.Version)
		if name == "" {
			want = pair.Current(asker.Nonce, call.Version)
		}
		r.Expect(answer.Current == (name == "") && answer.Tags[0] == want && answer.Tags[1] == plain, "%s: it answered %+v", name, answer)
	}
}
