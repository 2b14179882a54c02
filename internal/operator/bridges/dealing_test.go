package bridges

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

var (
	enroller = rostertest.NewKey(rand.Reader)
	noon     = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pool returns a ledger whose bridges take the gates in turn.
func pool(t testing.TB, gates, bridges, reserve int) *Ledger {
	l, err := FileIn(t.TempDir(), enroller).Read()
	check(t, err)
	for i := range bridges + reserve {
		g := Gate{fmt.Sprintf("gate%d.test:443", i%gates), gate.Secret{byte(i % gates)}}
		_, err := l.Add(fmt.Sprintf("site%03d.test", i), g, i >= bridges)
		check(t, err)
	}
	return l
}

func phone(name string) desk.Recipient {
	c := &card.Card{Name: name}
	rand.Read(c.Key[:])
	return desk.Recipient{Name: name, Card: c}
}

func staffOf(teams, size int) (wishes []Wish) {
	for i := range teams * size {
		wishes = append(wishes, Wish{Recipient: phone(fmt.Sprint("p", i)), Team: new(fmt.Sprint("team", i/size))})
	}
	return wishes
}

func dealTo(t testing.TB, l *Ledger, wishes ...Wish) int {
	t.Helper()
	changed, err := l.Deal(wishes, roster.KeyOf(enroller), noon)
	check(t, err)
	return changed
}

func TestADealIsTwoOfTheTeamsBridgesAndAPersonalOneAtThreeGates(t *testing.T) {
	for gates := 3; gates <= 5; gates++ {
		for size := gates; size <= 20; size++ {
			l, wishes := pool(t, gates, size, 2), append(staffOf(7, 5), Wish{Recipient: phone("alone")})
			dealTo(t, l, wishes...)
			for name, p := range l.People {
				var uses []Use
				for _, host := range p.Latest().Hosts {
					uses = append(uses, l.Bridges[host].Use)
				}
				shares := p.Team == "" || slices.Equal(p.Latest().Hosts[:2], l.Teams[p.Team])
				if !slices.Equal(uses, []Use{Team, Team, Personal}) || l.Gates(p.Latest()) != 3 || !shares {
					t.Fatalf("%d bridges at %d gates: %s has %v at %d gates", size, gates, name, uses, l.Gates(p.Latest()))
				}
			}
			if personal, reserve := len(l.Pool(Personal)), len(l.Pool(Reserve)); personal != size/3 || reserve != 2 {
				t.Fatalf("of %d bridges, %d are personal, and %d in reserve", size, personal, reserve)
			}
			if again := dealTo(t, l, wishes...); again != 0 {
				t.Fatalf("the same list changed %d deals", again)
			}
		}
	}
}

func TestASmallPoolGivesWhatItHas(t *testing.T) {
	if _, err := pool(t, 1, 0, 0).Deal(staffOf(1, 1), roster.KeyOf(enroller), noon); err == nil {
		t.Error("an empty pool was dealt")
	}
	for size := 1; size <= 4; size++ {
		l := pool(t, 1, size, 0)
		dealTo(t, l, append(staffOf(1, 1), Wish{Recipient: phone("alone")})...)
		if len(l.Knew("p0")) != min(size, 3) || len(l.Knew("alone")) != min(size, 3) {
			t.Errorf("of %d bridges they have %v and %v", size, l.Knew("p0"), l.Knew("alone"))
		}
	}
}

func TestARaidOnOneTeamCutsOffFewOthers(t *testing.T) {
	l, wishes := pool(t, 6, 60, 0), staffOf(200, 50)
	dealTo(t, l, wishes...)
	blocked, cutOff := make(map[string]bool), 0
	for _, w := range wishes[:40] {
		for _, host := range l.Knew(w.Name) {
			blocked[host] = true
		}
	}
	for _, w := range wishes[50:] {
		if !slices.ContainsFunc(l.Knew(w.Name), func(host string) bool { return !blocked[host] }) {
			cutOff++
		}
	}
	// Dealing at random would cut off two thirds. Here it takes a team that drew the very same pair, of over 600.
	if cutOff > len(wishes)/20 {
		t.Errorf("%d of %d are cut off", cutOff, len(wishes))
	}
}

func TestRetiringABridgeChangesOnlyThatBridge(t *testing.T) {
	l, wishes := pool(t, 3, 18, 3), staffOf(10, 10)
	dealTo(t, l, wishes...)
	retired := l.Knew("p0")
	l.Retire([]*Bridge{l.Bridges[retired[0]], l.Bridges[retired[1]], l.Bridges[retired[2]]})
	dealTo(t, l, wishes[1:]...)
	for _, w := range wishes[1:] {
		first, last := l.People[w.Name].Deals[0], l.People[w.Name].Latest()
		for _, host := range first.Hosts {
			if slices.Contains(last.Hosts, host) == slices.Contains(retired, host) {
				t.Fatalf("%s went from %v to %v, without %v", w.Name, first.Hosts, last.Hosts, retired)
			}
		}
		if l.Gates(last) != 3 || (first != last && last.Serial <= first.Serial) {
			t.Fatalf("%s has %+v at %d gates", w.Name, last, l.Gates(last))
		}
	}
	if len(l.Pool(Reserve)) != 0 || len(l.Pool(Personal)) != 6 {
		t.Error("the reserve did not fill the places")
	}
}

func TestChangingTeamsKeepsThreeGates(t *testing.T) {
	l, wishes := pool(t, 3, 18, 0), staffOf(10, 10)
	dealTo(t, l, wishes...)
	for i := range wishes {
		wishes[i].Team = new(fmt.Sprint("team", i%10))
	}
	dealTo(t, l, wishes...)
	for name, p := range l.People {
		if l.Gates(p.Latest()) != 3 {
			t.Fatalf("%s has %v", name, p.Latest().Hosts)
		}
	}
}

func TestWishesLastUntilTheyAreChanged(t *testing.T) {
	l, amina := pool(t, 3, 18, 3), phone("amina")
	dealTo(t, l, Wish{Recipient: amina, Team: new("north"), Only: new(true)})
	p := l.People["amina"]
	first := p.Latest()
	if dealTo(t, l, Wish{Recipient: amina}) != 0 {
		t.Fatal("a deal without a team or a mode changed hers")
	}
	amina = phone("amina")
	dealTo(t, l, Wish{Recipient: amina})
	second := p.Latest()
	if second.Key != amina.Key() || !second.Only || !slices.Equal(second.Hosts[:2], first.Hosts[:2]) || second.Hosts[2] == first.Hosts[2] {
		t.Fatalf("her new phone has %+v after %+v", second, first)
	}
	known := len(l.Knew("amina"))
	dealTo(t, l, Wish{Recipient: amina, Fresh: true})
	if len(l.Knew("amina")) != known+3 || l.Gates(p.Latest()) != 3 || dealTo(t, l, Wish{Recipient: amina, Team: new("north")}) != 0 {
		t.Errorf("she must get three new bridges and keep them, and has %v", p.Latest().Hosts)
	}
}

func TestANewEnrollerTakesOverTheLedger(t *testing.T) {
	old, wishes := pool(t, 3, 9, 0), staffOf(2, 3)
	dealTo(t, old, wishes...)
	l := pool(t, 1, 0, 0)
	for _, want := range []int{len(wishes), 0} {
		var copied Ledger
		data, _ := json.Marshal(old)
		check(t, json.Unmarshal(data, &copied))
		l.Merge(&copied)
		if changed, err := l.Deal(wishes, roster.Key{1}, noon); changed != want {
			t.Fatalf("%d deals were signed again: %v", changed, err)
		}
	}
	for name, p := range l.People {
		if len(p.Deals) != 2 || p.Deals[1].Serial <= p.Deals[0].Serial || !slices.Equal(l.Knew(name), old.Knew(name)) {
			t.Errorf("%s has %d deals, with %v", name, len(p.Deals), l.Knew(name))
		}
	}
}

func TestTheLedgerIsSecretAndNeverOverwrittenWhenDamaged(t *testing.T) {
	dir := t.TempDir()
	file := FileIn(dir, enroller)
	_, err := file.Update(func(l *Ledger) error {
		*l = *pool(t, 3, 3, 0)
		dealTo(t, l, Wish{Recipient: phone("amina")})
		return nil
	})
	check(t, err)
	stored, err := os.ReadFile(file.path())
	check(t, err)
	if bytes.Contains(stored, []byte("amina")) || bytes.Contains(stored, []byte(".test")) {
		t.Error("the file shows a name or a bridge")
	}
	if l, err := file.Read(); err != nil || len(l.Knew("amina")) != 3 {
		t.Errorf("it does not read back: %v", err)
	}
	if _, err := FileIn(dir, rostertest.NewKey(rand.Reader)).Read(); err == nil {
		t.Error("another key opens it")
	}
	for _, size := range []int{0, 10, len(stored) - 1} {
		check(t, os.WriteFile(file.path(), stored[:size], 0o600))
		if _, err := file.Update(func(*Ledger) error { return nil }); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("cut to %d bytes: %v", size, err)
		}
	}
}

func TestHostsAsPeopleTypeThem(t *testing.T) {
	for typed, want := range map[string]string{
		" Recipes.Example.org ": "recipes.example.org", "https://a.test/": "a.test", "a.test.:443": "a.test", "a.test:8443": "a.test:8443",
		"2001:db8::1": "[2001:db8::1]", "[2001:db8::1]:444": "[2001:db8::1]:444",
		"": "", "http://a.test": "", "a.test/path": "", "me@a.test": "", "a.test;root /": "", "a.test:0": "", "bücher.test": "",
	} {
		if got, err := ParseHost(typed); got != want || (err == nil) == (want == "") {
			t.Errorf("%q: %q, %v", typed, got, err)
		}
	}
}

func BenchmarkDealingToFortyThousand(b *testing.B) {
	wishes := staffOf(800, 50)
	for b.Loop() {
		_, err := FileIn(b.TempDir(), enroller).Update(func(l *Ledger) error {
			*l = *pool(b, 30, 300, 0)
			dealTo(b, l, wishes...)
			return nil
		})
		check(b, err)
	}
}

func TestOnlyAStatedModeIsDealtAsDirectAndItIsDealtEachTime(t *testing.T) {
	l, amina := pool(t, 3, 9, 0), phone("amina")
	dealTo(t, l, Wish{Recipient: amina})
	for range 2 {
		if dealTo(t, l, Wish{Recipient: amina, Only: new(false)}) != 1 || !l.People["amina"].Latest().Direct {
			t.Error("--direct made no deal that says so")
		}
	}
	laterIsDirect := func() bool {
		l.Retire([]*Bridge{l.Bridges[l.People["amina"].Latest().Hosts[0]]})
		if dealTo(t, l, Wish{Recipient: amina}) != 1 {
			t.Fatal("a retirement made no deal")
		}
		return l.People["amina"].Latest().Direct
	}
	if !laterIsDirect() {
		t.Error("a deal that may overtake it leaves the phone on its bridges")
	}
	l.People["amina"].Latest().State = Delivered
	if laterIsDirect() {
		t.Error("a later deal says so again, though the ledger may be a backup")
	}
}

func TestAReserveThatIsDownIsPassedOver(t *testing.T) {
	l := pool(t, 3, 3, 2)
	dealTo(t, l, Wish{Recipient: phone("amina")})
	l.Retire([]*Bridge{l.Bridges["site000.test"]}, "site003.test")
	if left := hostsOf(l.Pool(Reserve)); !slices.Equal(left, []string{"site003.test"}) {
		t.Errorf("the reserve has %v left", left)
	}
}

func TestABridgeThatIsAddedAgainStaysInTheReserve(t *testing.T) {
	l := pool(t, 3, 3, 1)
	b := l.Pool(Reserve)[0]
	_, err := l.Add(b.Host, b.Gate, false)
	check(t, err)
	if dealTo(t, l, Wish{Recipient: phone("amina")}); b.Use != Reserve {
		t.Errorf("it is %s", b.Use)
	}
}
