package bridges

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A team shares this many bridges. However many of its phones are seized, they show only those and
// personal ones, so every other team keeps its own. The personal one keeps the victims' teammates in touch.
const teamBridges = 2

// A Wish asks for someone's deal. What is nil stays as it was.
type Wish struct {
	desk.Recipient
	Team    *string
	Only    *bool
	Fresh   bool // none of her bridges works for her
	Joining bool // the deal goes into a pass, so its serial need not trust the clock; her phone may have joined before all the same
}

// Deal logs a deal for each of those whose latest is not what they should have: it is for another phone or
// from another enroller, has a retired bridge or too few, is doubted or refused, or her team has changed. A stated mode always makes a new deal,
// since her phone may be in another mode than the ledger knows of. Everyone keeps the bridges that she can, since each
// new one is one more that her phone can betray.
func (l *Ledger) Deal(wishes []Wish, enroller roster.Key, now time.Time) (changed int, err error) {
	l.divide()
	d := newDealer(l)
	if len(d.pool) == 0 {
		return 0, errors.New("there is no bridge to deal: add some with driftwood-ops bridges add")
	}
	serial, highest := max(uint64(now.Unix()), l.missedSerial(now)+1), uint64(0)
	first := len(l.Editions) == 0
	if first {
		highest = l.adoptOldDeals()
	}
	for _, w := range wishes {
		p := l.People[w.Name]
		if p == nil {
			p = new(Person)
			l.People[w.Name] = p
		}
		if err := d.grant(p, w); err != nil {
			return 0, err
		}
		next := &Dealt{Serial: serial, At: now.UTC().Truncate(time.Second), Key: w.Key(), Invited: w.Card == nil,
			Signer: enroller.Start().String(), Only: p.Only, Direct: w.Only != nil && !p.Only && !w.Joining, Hosts: d.hand(w.Name, p), State: Logged}
		last := p.Latest()
		if last != nil && last.sameAs(next) && !last.State.isSpent() && (w.Only == nil || w.Joining) {
			continue
		}
		if last != nil {
			if w.Joining || next.Serial <= last.Serial {
				next.Serial = max(last.Serial, l.missedSerial(now)) + 1
			}
			next.Direct = next.Direct || w.Joining && last.Only && !p.Only
			// This deal may overtake one that ends --only. The caller has read the relays' note of any --only since.
			next.Direct = next.Direct || last.Direct && last.State != Delivered && last.Key == next.Key && !p.Only
			d.count(last, -1)
		}
		d.count(next, +1)
		p.Deals = append(p.Deals, next)
		changed, highest = changed+1, max(highest, next.Serial)
	}
	if changed > 0 || first {
		l.newEdition(highest)
	}
	return changed, nil
}

// beginEditions comes before a change other than a deal, after which a ledger of release 3.0.0 could not be told from a newer one.
func (l *Ledger) beginEditions() {
	if len(l.Editions) == 0 && len(l.People) > 0 {
		l.newEdition(l.adoptOldDeals())
	}
}

// adoptOldDeals is for a ledger of release 3.0.0. That made no editions, so the first must have its highest serial. Nor did it
// sign a Direct, so a deal that was to end --only and has not arrived is made again.
func (l *Ledger) adoptOldDeals() (highest uint64) {
	for _, name := range l.Names(func(*Dealt) bool { return true }) {
		p := l.People[name]
		last := p.Latest()
		highest = max(highest, last.Serial)
		for _, d := range slices.Backward(p.Deals) {
			if d.Only && d.Key == last.Key && !last.Only {
				last.Direct, last.State = true, Doubted
			}
			if d.Only || d.State == Delivered {
				break
			}
		}
	}
	return highest
}

func (d *Dealt) sameAs(other *Dealt) bool {
	return d.Key == other.Key && d.Signer == other.Signer && d.Only == other.Only && slices.Equal(d.Hosts, other.Hosts)
}

// A dealer draws bridges for one run of Deal.
type dealer struct {
	*Ledger
	pool          []*Bridge
	holders       map[*Bridge]int
	personalGates map[gate.Secret]bool
}

func newDealer(l *Ledger) *dealer {
	d := &dealer{Ledger: l, pool: l.Pool(Team, Personal), holders: make(map[*Bridge]int), personalGates: make(map[gate.Secret]bool)}
	for _, p := range l.People {
		d.count(p.Latest(), +1)
	}
	for _, b := range l.Pool(Personal) {
		d.personalGates[b.Gate.Secret] = true
	}
	return d
}

func (d *dealer) count(dealt *Dealt, by int) {
	for _, host := range dealt.Hosts {
		d.holders[d.Bridges[host]] += by
	}
}

// grant notes a wish in the person's record.
func (d *dealer) grant(p *Person, w Wish) error {
	if w.Team != nil {
		p.Team = *w.Team
	}
	if w.Only != nil {
		p.Only = *w.Only
	}
	last := p.Latest()
	if last == nil {
		return nil
	}
	// Her old phone may be in other hands.
	if last.Key != w.Key() && !last.Invited {
		p.Own = nil
	}
	if w.Fresh {
		known := d.Knew(w.Name)
		others := slices.DeleteFunc(d.Pool(Team, Personal, Reserve), func(b *Bridge) bool { return slices.Contains(known, b.Host) })
		if len(others) == 0 {
			return fmt.Errorf("%s has had every bridge that there is: add more with driftwood-ops bridges add", w.Name)
		}
		hand := d.fill(nil, deal.MaxBridges, Personal, others, nil)
		for _, b := range hand {
			if b.Use == Reserve {
				b.Use = Personal
			}
		}
		p.Apart, p.Own = true, hostsOf(hand)
	}
	return nil
}

// hand returns the bridges that someone should have. One who is in no team is a team of her own.
func (d *dealer) hand(name string, p *Person) []string {
	var shared []*Bridge
	if p.Team != "" && !p.Apart {
		shared = d.ofTeam(p.Team)
	}
	own := slices.DeleteFunc(d.usable(p.Own), func(b *Bridge) bool { return slices.Contains(shared, b) })
	hand := slices.Concat(shared, own[max(len(shared)+len(own)-deal.MaxBridges, 0):])
	// Hers may now be at a gate that she has anyway, as after a change of team.
	if last := len(hand) - 1; last >= len(shared) && atGateOf(hand[last], hand[:last]) > 0 && d.hasOtherGate(hand) && !p.Apart {
		hand = hand[:last]
	}
	known := d.Knew(name)
	if shared == nil && !p.Apart {
		lacking := teamBridges - len(slices.DeleteFunc(slices.Clone(hand), func(b *Bridge) bool { return b.Use != Team }))
		hand = d.fill(hand, min(len(hand)+lacking, deal.MaxBridges), Team, d.pool, known)
	}
	hand = d.fill(hand, deal.MaxBridges, Personal, d.pool, known)
	p.Own = hostsOf(hand[len(shared):])
	return hostsOf(hand)
}

// ofTeam returns a team's bridges. One that is retired is replaced at its own gate if it can be, since the members' personal ones are at the others.
func (d *dealer) ofTeam(team string) []*Bridge {
	shared := d.usable(d.Teams[team])
	for _, host := range d.Teams[team] {
		if old := d.Bridges[host]; old.Use == Retired && atGateOf(old, shared) == 0 {
			beside := slices.DeleteFunc(slices.Clone(d.pool), func(b *Bridge) bool { return b.Use != Team || b.Gate.Secret != old.Gate.Secret })
			shared = d.fill(shared, len(shared)+1, Team, beside, nil)
		}
	}
	shared = d.fill(shared, teamBridges, Team, d.pool, nil)
	d.Teams[team] = hostsOf(shared)
	return shared
}

func (d *dealer) hasOtherGate(hand []*Bridge) bool {
	return slices.ContainsFunc(d.pool, func(b *Bridge) bool { return atGateOf(b, hand) == 0 })
}

func (d *dealer) usable(hosts []string) (bridges []*Bridge) {
	for _, host := range hosts {
		if b := d.Bridges[host]; b.Use != Retired {
			bridges = append(bridges, b)
		}
	}
	return bridges
}

func hostsOf(bridges []*Bridge) (hosts []string) {
	for _, b := range bridges {
		hosts = append(hosts, b.Host)
	}
	return hosts
}

// fill draws until the hand has so many bridges, or there are no more. It avoids those that her earlier phones knew.
func (d *dealer) fill(hand []*Bridge, size int, use Use, from []*Bridge, known []string) []*Bridge {
	for len(hand) < size {
		var best []*Bridge
		var least drawbacks
		for _, b := range from {
			if slices.Contains(hand, b) {
				continue
			}
			against := d.against(b, hand, use, known)
			if best == nil || slices.Compare(against[:], least[:]) < 0 {
				best, least = append(best[:0], b), against
			} else if against == least {
				best = append(best, b)
			}
		}
		if best == nil {
			break
		}
		hand = append(hand, best[rand.IntN(len(best))])
	}
	return hand
}

// drawbacks are what speaks against a bridge, the gravest first. A small pool cannot avoid them all.
type drawbacks [5]int

func (d *dealer) against(b *Bridge, hand []*Bridge, use Use, known []string) drawbacks {
	crowdsOut := use == Team && !d.leavesPersonal(b, hand)
	return drawbacks{atGateOf(b, hand), misfit(b.Use, use), oneIf(crowdsOut), oneIf(slices.Contains(known, b.Host)), d.holders[b]}
}

// misfit prefers the reserve to the wrong part of the pool.
func misfit(has, wanted Use) int {
	switch has {
	case wanted:
		return 0
	case Reserve:
		return 1
	}
	return 2
}

// leavesPersonal reports whether a hand that takes b still has a personal bridge, or can get one at another gate.
func (d *dealer) leavesPersonal(b *Bridge, hand []*Bridge) bool {
	free := len(d.personalGates) - oneIf(d.personalGates[b.Gate.Secret])
	for _, held := range hand {
		free -= oneIf(held.Use != Personal && d.personalGates[held.Gate.Secret])
	}
	return free > 0
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Gates counts the gates that a deal leads to.
func (l *Ledger) Gates(d *Dealt) int {
	gates := make(map[gate.Secret]bool)
	for _, host := range d.Hosts {
		gates[l.Bridges[host].Gate.Secret] = true
	}
	return len(gates)
}

// Link seals someone's latest deal. The same deal always gives the same link, so a device that is given it twice sends it once.
func (l *Ledger) Link(network string, enroller ed25519.PrivateKey, to desk.Recipient) (string, error) {
	logged := l.People[to.Name].Latest()
	if logged == nil || logged.Key != to.Key() {
		return "", fmt.Errorf("no deal is logged for the present phone of %s", to.Name)
	}
	d := deal.Deal{Serial: logged.Serial, Only: logged.Only, Direct: logged.Direct}
	for _, host := range logged.Hosts {
		d.Bridges = append(d.Bridges, l.Bridges[host].URL())
	}
	// This follows from the recipient and all that is sealed, so it never seals two different things.
	ephemeral := box.Derive(enroller.Seed(), fmt.Sprintf("deal %s %s %s %x", network, to.Name, to.Key(), wire.Marshal(nil, &d)))
	var sealed *deal.Sealed
	var err error
	if to.Card != nil {
		sealed, err = d.Seal(network, enroller, to.Card, ephemeral)
	} else {
		sealed, err = d.SealToInvitation(network, enroller, to.Name, to.Invitation[:], ephemeral)
	}
	if err != nil {
		return "", err
	}
	return sealed.Link(), nil
}
