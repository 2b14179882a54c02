package roster_test

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

type network struct {
	*rostertest.Authority
	rand *rand.ChaCha8
	base roster.Roster
}

func newNetwork(seed byte, cells int) *network {
	n := &network{rand: rand.NewChaCha8([32]byte{seed})}
	n.Authority = rostertest.New(n.rand, "tideline", "https://recovery.test/tideline.roster")
	n.base = roster.Roster{
		Network: "tideline", Issued: rostertest.Epoch, Expires: rostertest.Epoch.Add(rostertest.Life),
		Mirrors: []string{"https://mirror.test/tideline.roster"}, Enrollers: []roster.Key{n.key()},
	}
	n.base.Cells, _ = rostertest.Cells(n.rand, cells)
	return n
}

func (n *network) key() roster.Key { return roster.KeyOf(rostertest.NewKey(n.rand)) }

func (n *network) draft(version uint64) roster.Roster {
	r := n.base.Clone()
	r.Version = version
	return r
}

func (n *network) sign(version uint64) *roster.Bundle { return n.Sign(n.draft(version)) }

// fork returns a network with the same keys, and a future of its own.
func (n *network) fork() *network {
	authority := *n.Authority
	return &network{&authority, n.rand, n.base}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got the error %v, want one with %q", err, words)
	}
}

func cellNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("c%02d", i+1))
	}
	return names
}

func withCells(names ...string) *roster.Roster {
	r := new(roster.Roster)
	for _, name := range names {
		r.Cells = append(r.Cells, roster.Cell{Name: name})
	}
	return r
}

// bomb is a small update that expands far beyond the limit.
func bomb() []byte {
	out := bytes.NewBuffer([]byte{1})
	w := must(flate.NewWriter(out, flate.BestCompression))
	w.Write(make([]byte, 4*roster.MaxSize))
	w.Close()
	return out.Bytes()
}

func TestEveryFieldSurvivesSigning(t *testing.T) {
	n := newNetwork(1, 2)
	r := n.draft(7)
	spare, _ := rostertest.NewRelay(n.rand, "spare")
	rostertest.Burn(&r, 7, 1, 2, spare)
	r.Removed[0].Awaited, r.Cells[1].Added, r.ClockEpoch, r.RetiredEnrollers = true, r.Issued, 2, []roster.Key{n.key()}
	if got := n.Sign(r).Roster.Clone(); !reflect.DeepEqual(got, r) {
		t.Errorf("got %+v\nwant %+v", got, r)
	}
}

func TestNotesOpenWithTheReferenceLibrary(t *testing.T) {
	n := newNetwork(1, 1)
	old := n.Successors
	n.Succeed()
	var verifiers []note.Verifier
	for name, key := range map[string]roster.Key{"root": n.Head().Root, roster.KeyOf(old[0]).String(): roster.KeyOf(old[0])} {
		verifiers = append(verifiers, must(note.NewVerifier(must(note.NewEd25519VerifierKey(name, key[:])))))
	}
	notes := must(roster.ReadNotes(n.sign(roster.Window + 1).Bytes()))
	for i, signatures := range map[int]int{1: 2, 2: 1} {
		opened, err := note.Open(notes[i].Bytes(), note.VerifierList(verifiers...))
		if err != nil || len(opened.Sigs) != signatures || opened.Text != string(notes[i].Text) {
			t.Errorf("note %d: %+v, %v", i, opened, err)
		}
	}
}

func TestOnlySignaturesThatCountAreKept(t *testing.T) {
	held := must(roster.Parse(readVector(t, "held.roster")))
	if got := must(held.Advance(readVector(t, "extra-signatures.roster"))); !bytes.Equal(got.Bytes(), readVector(t, "next.roster")) {
		t.Errorf("the padding was kept:\n%s", got.Bytes())
	}
}

func TestNoTruncationOrChangedByteYieldsAnotherRoster(t *testing.T) {
	n := newNetwork(1, 1)
	held, next := n.sign(1), n.sign(2)
	file := next.Bytes()
	for i := range file {
		if _, err := held.Advance(file[:i]); err == nil && i < len(file)-1 {
			t.Fatalf("the first %d bytes were accepted", i)
		}
		changed := bytes.Clone(file)
		changed[i] ^= 1 << (i % 8)
		if got, err := held.Advance(changed); err == nil && !bytes.Equal(got.Bytes(), file) {
			t.Fatalf("a change to byte %d was accepted", i)
		}
	}
}

func TestForkEvidenceVerifiesByItself(t *testing.T) {
	held := must(roster.Parse(readVector(t, "held.roster")))
	_, err := held.Advance(readVector(t, "roster-fork.roster"))
	fork, _ := errors.AsType[*roster.ForkError](err)
	a := must(roster.Parse(append(held.Head().Bytes(), fork.Held...)))
	b := must(roster.Parse(append(held.Head().Bytes(), fork.Offered...)))
	if a.Roster.Version != b.Roster.Version || a.Sum() == b.Sum() {
		t.Error("the evidence shows no fork")
	}
}

func TestEndlessDataIsRefused(t *testing.T) {
	held := newNetwork(1, 1).sign(1)
	_, err := held.Advance(append(held.Bytes(), bytes.Repeat([]byte{' '}, roster.MaxSize)...))
	wantError(t, err, "at most")
	_, err = held.Advance(bytes.Repeat(held.Head().Bytes(), roster.MaxRecords+2))
	wantError(t, err, "more than 64 key records")
}

// TestFullestBundleFits fills every list and every field, in every record and in the roster.
func TestFullestBundleFits(t *testing.T) {
	n := newNetwork(1, 0)
	serial := 0
	name := func() string { serial++; return fmt.Sprintf("%0*d", roster.MaxName, serial) }
	urls := func(count int) (list []string) {
		for range count {
			list = append(list, "https://"+strings.Repeat("u", roster.MaxAddressBytes-8))
		}
		return list
	}
	relay := func() roster.Relay {
		return roster.Relay{Name: name(), Key: n.key(), Addresses: []string{strings.Repeat("h", roster.MaxAddressBytes-2) + ":1"}}
	}
	r := n.draft(roster.MaxRecords*roster.Window - 1)
	r.Network, r.ClockEpoch, r.Mirrors, r.Enrollers = name(), math.MaxUint64, urls(roster.MaxMirrors), nil
	r.Web = roster.Web{Authority: urls(1)[0], Site: urls(1)[0]}
	r.Web.Push = strings.Repeat("p ", roster.MaxPushServices-1)
	r.Web.Push += strings.Repeat("p", roster.MaxAddressBytes-len(r.Web.Push))
	r.InnerDoor, r.LettersToMany = math.MaxUint16, true

	var chain []*roster.Record
	root, signers := n.Root, n.Successors[:0]
	for g := range uint64(roster.MaxRecords) {
		root = rostertest.NewKey(n.rand)
		record := roster.Record{Network: r.Network, Generation: g, Root: roster.KeyOf(root), Threshold: roster.MaxSuccessors,
			Recovery: urls(roster.MaxRecovery), MaxLife: math.MaxInt32 * time.Second}
		if g > 0 {
			record.Previous = chain[g-1].Sum()
		}
		old := signers
		signers = nil
		for i := range roster.MaxSuccessors {
			signers = append(signers, rostertest.NewKey(n.rand))
			record.Successors = append(record.Successors, roster.KeyOf(signers[i]).Commitment())
		}
		draft := record.Draft()
		draft.SignAsRoot(root)
		for _, key := range old {
			draft.SignAsSuccessor(key)
		}
		chain = must(roster.Extend(chain, draft))
	}
	for range roster.MaxCells {
		r.Cells = append(r.Cells, roster.Cell{Name: name(), Added: r.Issued, Relays: [3]roster.Relay{relay(), relay(), relay()}})
	}
	for range 300 {
		r.Removed = append(r.Removed, roster.Removed{Relay: relay(), Cell: name(), Version: r.Version, At: r.Issued})
	}
	for range roster.MaxEnrollers {
		r.Enrollers = append(r.Enrollers, n.key())
	}
	for range roster.MaxRetiredEnrollers {
		r.RetiredEnrollers = append(r.RetiredEnrollers, n.key())
	}
	r.FormerEnrollers, r.FormerRelays = make([]roster.KeyStart, roster.MaxFormerEnrollers), make([]roster.KeyStart, roster.MaxFormerRelays)
	r.FormerSpares = make([]roster.KeyStart, roster.MaxFormerSpares)
	r.Lineage = slices.Repeat([]roster.Change{{Version: r.Version}}, roster.MaxLineage)
	b, err := roster.Sign(chain, &r, root)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := roster.Parse(b.Update(0)); err != nil {
		t.Error(err)
	}
	for r.Cells = r.Cells[:100]; !r.Overfull(); {
		r.Removed = append(r.Removed, roster.Removed{Relay: relay(), Cell: name(), Version: r.Version, At: r.Issued})
	}
	r.Removed = r.Removed[1:]
	if _, err := roster.Parse(must(roster.Sign(chain, &r, root)).Update(0)); err != nil || !r.Crowded() {
		t.Errorf("with %d removed relays: %v", len(r.Removed), err)
	}
	r.Mirrors = urls(roster.MaxMirrors + 1)
	_, err = roster.Sign(chain, &r, root)
	wantError(t, err, "the limit is 16")
}

func TestPlacementIsEvenAndMovesOnlyOneCellsShare(t *testing.T) {
	const names, cells = 40_000, 20
	n := newNetwork(1, cells+1)
	more := n.sign(2).Roster
	n.base.Cells = n.base.Cells[1:]
	fewer := n.sign(1).Roster
	counts := make(map[string]int)
	for i := range names {
		name := fmt.Sprint("d", i)
		before, after := fewer.Cells[fewer.Home(name)].Name, more.Cells[more.Home(name)].Name
		counts[before]++
		if after != before && after != "c01" {
			t.Fatalf("adding c01 moved %s from %s to %s", name, before, after)
		}
	}
	for _, cell := range fewer.Cells {
		// Chance alone gives a standard deviation of 44.
		if got := counts[cell.Name]; got < 1800 || got > 2200 {
			t.Errorf("%s has %d names, want about %d", cell.Name, got, names/cells)
		}
	}
	key := more.Cells[7].Relays[2].Key
	if cell, seat, ok := more.Find(key); cell != 7 || seat != 2 || !ok {
		t.Errorf("Find gave %d, %d, %v", cell, seat, ok)
	}
	if _, _, ok := more.Find(n.key()); ok {
		t.Error("a stranger has a seat")
	}
	if allocations := testing.AllocsPerRun(10, func() { more.Home("amina"); more.Find(key) }); allocations > 0 {
		t.Errorf("%v allocations on the hot path", allocations)
	}
}

func TestMistypedKeysAreRefused(t *testing.T) {
	key := newNetwork(1, 0).key()
	text := key.String()
	if got, err := roster.ParseKey(" " + strings.ToUpper(text) + "\r\n"); err != nil || got != key {
		t.Errorf("got %v, %v", got, err)
	}
	for i := range text {
		for _, c := range "abcdefghijklmnopqrstuvwxyz234567018\n" {
			if typed := text[:i] + string(c) + text[i+1:]; typed != text {
				if _, err := roster.ParseKey(typed); err == nil {
					t.Fatalf("%q passes for %s", typed, text)
				}
			}
		}
	}
	unreduced := roster.Key(bytes.Repeat([]byte{0xff}, 32))
	unreduced[0], unreduced[31] = 0xed+3, 0x7f // the prime plus 3
	if (roster.Key{3}).Check() != nil {
		t.Error("the point with y = 3 is refused")
	}
	for _, bad := range []string{"", unreduced.String(), key.Commitment().String(), roster.Key{}.String(), roster.Key{1}.String(), roster.Key{2}.String()} {
		if _, err := roster.ParseKey(bad); err == nil {
			t.Errorf("%q passes for a key", bad)
		}
	}
}

func TestNamesAndAddresses(t *testing.T) {
	for _, c := range []struct {
		check     func(string) error
		good, bad []string
	}{
		{roster.CheckName, []string{"a", "c01-a", "team_7.north", "console", strings.Repeat("a", 64)},
			[]string{"", "Amina", ".", "..", "a/b", "-a", "a.", "a b", "a,b", "nul", "com1.x", "é", strings.Repeat("a", 65)}},
		{roster.CheckAddress, []string{"relay.test:443", "127.0.0.1:1", "[::1]:7443"},
			[]string{"", "relay.test", ":443", "a:0", "a:65536", "a b:1", "a,b:1", "::1:443", "https://a:1", "[fe80::1%a,b]:1"}},
		{roster.CheckURL, []string{"https://m.test/a,b?c", "http://127.0.0.1:8080"},
			[]string{"", "m.test", "ftp://m.test", "https://", "https://m.test/a b", "https://u:p@m.test"}},
	} {
		for _, s := range c.good {
			if err := c.check(s); err != nil {
				t.Error(err)
			}
		}
		for _, s := range c.bad {
			if c.check(s) == nil {
				t.Errorf("%q is accepted", s)
			}
		}
	}
}

func BenchmarkHome(b *testing.B) {
	r := newNetwork(1, 20).sign(1).Roster
	for b.Loop() {
		r.Home("amina.haddad")
	}
}

func BenchmarkAdvance(b *testing.B) {
	n := newNetwork(1, 20)
	held, update := n.sign(1), n.sign(2).Update(1)
	for b.Loop() {
		must(held.Advance(update))
	}
}

func TestARosterSurvivesPasting(t *testing.T) {
	b := newNetwork(1, 1).sign(1)
	file := string(b.Bytes())
	for how, pasted := range map[string]string{
		"in quotes":             "“" + strings.TrimSpace(file) + "”\n",
		"in right-to-left mail": "\u200e" + strings.ReplaceAll(file, "\n", "\u200f\r\n\u200e"),
	} {
		if got, err := roster.Parse([]byte(pasted)); err != nil || got.Sum() != b.Sum() {
			t.Errorf("%s: %v", how, err)
		}
	}
}
