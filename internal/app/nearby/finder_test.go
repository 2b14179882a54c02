package nearby

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/protocol/camp"
)

var ourCamp = camp.Code{1}

// A wifi carries finders' packets, in virtual time.
type wifi struct {
	now     time.Time
	phones  []*phone
	packets map[int64]int // in each second
}

type phone struct {
	*finder
	ip           netip.Addr
	due          time.Time
	asleep, deaf bool
	sent         [][]byte
}

func newWifi() *wifi { return &wifi{now: time.Unix(1e9, 0), packets: make(map[int64]int)} }

func ipOf(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}) }

func (w *wifi) add(count int, code camp.Code) (last *phone) {
	for range count {
		p := &phone{ip: ipOf(len(w.phones) + 1)}
		p.finder = &finder{
			port: 7445, self: Self{Name: fmt.Sprint("member", len(w.phones)), Camp: code, Roster: "1"},
			networks: func() []network { return []network{{prefix: netip.PrefixFrom(p.ip, 16)}} },
			send: func(_ network, packet []byte) {
				p.sent = append(p.sent, packet)
				w.packets[w.now.Unix()]++
				w.carry(packet, p.ip)
			},
			report: func(Found) {}, extras: rate.NewLimiter(1, maxNeighbours),
		}
		w.phones, last = append(w.phones, p), p
	}
	return last
}

func (w *wifi) carry(packet []byte, from netip.Addr) {
	message, _ := unpack(bytes.Clone(packet))
	for _, p := range w.phones {
		if !p.asleep && !p.deaf {
			p.handle(&message, from, w.now)
			p.due = w.now
		}
	}
}

func (w *wifi) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(50 * time.Millisecond) {
		for _, p := range w.phones {
			if !p.asleep && !w.now.Before(p.due) {
				p.due = p.step(w.now)
			}
		}
	}
}

func (p *phone) advertOf(other *phone) (advert camp.Advert, found bool) {
	for _, m := range p.reported.Members {
		if ourCamp.Names(m.Advert, other.self.Name) {
			return m.Advert, m.Address == other.on[0].address.String()
		}
	}
	return advert, false
}

func TestACampOf200IsQuietAndFindsANewcomerInSeconds(t *testing.T) {
	w := newWifi()
	w.add(200, ourCamp) // all in one moment, as when the Wi-Fi returns
	w.run(round)
	for range 4 {
		newcomer := w.add(1, ourCamp)
		w.run(5 * time.Second)
		for _, p := range w.phones {
			if len(p.reported.Members) != len(w.phones)-1 || len(p.reported.Neighbours) > 0 {
				t.Fatalf("after %s came, %s knows %d members and dials %q", newcomer.self.Name, p.self.Name, len(p.reported.Members), p.reported.Neighbours)
			}
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(w.packets))); most >= 100 {
		t.Errorf("%d packets in one second", most)
	}
	w.run(round)
	clear(w.packets)
	w.run(time.Minute)
	total := 0
	for _, count := range w.packets {
		total += count
	}
	if total > 20*60 {
		t.Errorf("%d packets in an idle minute", total)
	}
}

func TestAMemberThatWakesIsNewsAndOneThatStaysAwayIsForgotten(t *testing.T) {
	w := newWifi()
	amina, bilal := w.add(1, ourCamp), w.add(1, ourCamp)
	w.run(round)
	before, _ := amina.advertOf(bilal)
	bilal.asleep = true
	w.run(2 * round)
	bilal.asleep = false
	w.run(2 * time.Second)
	if after, found := amina.advertOf(bilal); !found || after == before {
		t.Error("nothing says that he is back")
	}
	bilal.asleep = true
	w.run(forgetAfter + round)
	if len(amina.reported.Members) > 0 {
		t.Error("he is still listed")
	}
}

func TestANewcomerAsksAgainInCaseTheAnswersWereLost(t *testing.T) {
	w := newWifi()
	w.add(20, ourCamp)
	w.run(2 * round)
	newcomer := w.add(1, ourCamp)
	newcomer.deaf = true
	w.run(askAgain)
	newcomer.deaf = false
	w.run(3 * time.Second)
	if got := len(newcomer.reported.Members); got != 20 {
		t.Errorf("it knows %d members", got)
	}
}

func TestOnlyADeviceWithAnotherRosterIsDialled(t *testing.T) {
	for _, code := range []camp.Code{{}, ourCamp} {
		w := newWifi()
		amina, bilal := w.add(1, code), w.add(1, code)
		w.run(round)
		for i, p := range w.phones {
			self := p.self
			self.Roster = "2"
			p.become(self, w.now)
			p.due = w.now
			w.run(2 * time.Second)
			if len(amina.reported.Neighbours) != 1-i || len(bilal.reported.Neighbours) != 1-i {
				t.Errorf("when %d have the new roster, they dial %q and %q", i+1, amina.reported.Neighbours, bilal.reported.Neighbours)
			}
		}
	}
}

func TestJunkAndCopiedAdvertsDisplaceNoMember(t *testing.T) {
	w := newWifi()
	amina := w.add(1, ourCamp)
	w.run(time.Second)
	announce := func(name string, at netip.AddrPort) { w.carry(advert{name, at}.announcement(recordLife), at.Addr()) }
	for n := range maxMembers {
		at := netip.AddrPortFrom(ipOf(n+2), 7445)
		name := Self{Name: "bilal", Camp: ourCamp}.NewInstance(at.String())
		announce(name, at)
		announce("junk", at)
		announce(name, netip.AddrPortFrom(ipOf(n+1000), 7445))
		announce(Self{Camp: camp.Code{2}}.NewInstance(at.String()), at)
	}
	w.run(time.Second)
	copied := func(m camp.Member) bool { return !netip.MustParseAddrPort(m.Address).Addr().Less(ipOf(1000)) }
	if got := amina.reported.Members; len(got) != maxMembers || slices.ContainsFunc(got, copied) || len(amina.crowd.line) > maxMembers+maxStrangers {
		t.Errorf("it lists %d members, of %d devices", len(got), len(amina.crowd.line))
	}
}

func TestNothingButTheAddressOutlivesAName(t *testing.T) {
	w := newWifi()
	amina := w.add(1, ourCamp)
	w.run(time.Second)
	for _, change := range []func(){
		func() { w.run(NameLife) },
		func() { amina.ip = ipOf(9); w.run(round) },
	} {
		old := amina.on[0].name
		change()
		amina.sent = nil
		w.carry(ask(record(old+"."+service, 0, 0, nil).Header.Name, 255), ipOf(77))
		if len(amina.sent) > 0 {
			t.Error("it answers to its old name")
		}
		w.run(round)
		said := slices.Concat(amina.sent...)
		for at := range len(old) - 8 {
			if len(said) == 0 || bytes.Contains(said, []byte(old[at:at+8])) || bytes.Contains(said, []byte(amina.self.Name)) {
				t.Fatalf("after %s it says %q", old, said)
			}
		}
	}
}

func TestEveryoneInACrowdHasATurnWithinTheMinute(t *testing.T) {
	for _, size := range []int{9, 25, maxStrangers, 3 * maxStrangers} {
		var known crowd
		for i := range size {
			known.hear(Self{}, "phone", fmt.Sprint("10.0.0.1:", i), time.Time{})
		}
		reported := make(map[string]bool)
		for passed := time.Duration(0); passed <= time.Minute-round; passed += known.endTurn(time.Time{}) {
			turn := known.found().Neighbours
			if len(turn) > maxNeighbours {
				t.Errorf("reported %q", turn)
			}
			for _, address := range turn {
				reported[address] = true
			}
		}
		if len(reported) != min(size, maxStrangers) || !reported[fmt.Sprint("10.0.0.1:", size-1)] {
			t.Errorf("%d of %d had a turn", len(reported), size)
		}
	}
}
