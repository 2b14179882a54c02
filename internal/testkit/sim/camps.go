package sim

import (
	"slices"
	"testing/cryptotest"
	"time"

	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A Camp is some devices that share a code, and hear each other's adverts.
type Camp struct {
	Code    camp.Code
	Devices []*Device

	net     *Network
	adverts map[*Device]camp.Member

	onJourney bool // a storm's courier or stick is
}

// NewCamp has the devices join a new camp.
func (n *Network) NewCamp(devices ...*Device) *Camp {
	c := &Camp{Code: camp.NewCode(func(p []byte) { _, _ = n.Read(p) }), net: n, adverts: make(map[*Device]camp.Member)}
	for _, d := range devices {
		c.Add(d)
	}
	return c
}

// Add has a device join, now and after each start.
func (c *Camp) Add(d *Device) {
	c.net.Logf("%s joins a camp", d)
	if d.Camp != nil {
		d.Camp.Devices = lists.Without(d.Camp.Devices, d)
	}
	d.Camp, c.Devices = c, append(c.Devices, d)
	d.Do(func() { c.Advertise(d) })
}

// Advertise does what discovery does when a device starts or changes its roles. It runs on the device's loop.
func (c *Camp) Advertise(d *Device) {
	var nonce camp.Nonce
	_, _ = c.net.Read(nonce[:])
	if d.Endpoint.Camp() != c.Code {
		d.Endpoint.SetCamp(c.Code, func(error) {})
	}
	address, roles := d.Name+".test:7444", d.Endpoint.Roles()
	c.adverts[d] = camp.Member{Address: address, Advert: c.Code.Advertise(nonce, d.Identity.Name, roles, address), Roles: roles}
	c.net.After(c.net.Between(0, 200*time.Millisecond), func() {
		for _, hearer := range c.Devices {
			hearer.Do(func() { hearer.Endpoint.SetMembers(c.heardBy(hearer)) })
		}
	})
}

func (c *Camp) heardBy(d *Device) (heard []camp.Member) {
	for _, other := range c.Devices {
		if advert, made := c.adverts[other]; made && other != d {
			heard = append(heard, advert)
		}
	}
	return heard
}

// Isolate cuts the uplink of some members or, with none named, of all. They still reach the whole camp.
func (c *Camp) Isolate(some ...*Device) *Cut {
	c.net.Logf("a camp loses its uplink %v", some)
	inCamp := func(node *world.Node) bool { d, ok := node.Role.(*Device); return ok && d.Camp == c }
	cutOff := func(node *world.Node) bool {
		return inCamp(node) && (some == nil || slices.Contains(some, node.Role.(*Device)))
	}
	return c.net.Block(func(from, to *world.Node) bool { return (cutOff(from) && !inCamp(to)) || (cutOff(to) && !inCamp(from)) })
}

// watchMembers checks what one device sends another, and enters it in the ledger.
func (n *Network) watchMembers(from, to *Device, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Introduction:
		if len(f.Card) > 0 && from.Endpoint.Camp() != to.Endpoint.Camp() && from.Camp != to.Camp {
			n.Failf("%s shows its card to %s, which is not in its camp", from, to)
		}
	case *wire.Clock:
		if !f.Asks && !f.Behind && n.Time().Sub(f.Time.Time()) > time.Second {
			to.heardSlowClock = true
		}
	case *wire.Deliver:
		from.CheckMayCarry()
		from.noteRoute(f.Letter.Route)
		n.enter(from, &f.Letter)
	case *wire.Chunks:
		if len(f.Data) > 0 {
			from.CheckMayCarry()
		}
	case *wire.PouchPiece:
		n.watchPouches(from, to, f)
	case *wire.Delivered:
		n.enterNearbyAnswer(from, f.Answer)
	}
}

func (n *Network) enterNearbyAnswer(from *Device, a wire.Answer) {
	n.enterAnswer(from, a)
	if ack := n.ackOf(a.Ref.ID, a.ToKey); ack != nil {
		ack.nearby = true
	}
}

// nearbyAcks lists the acks of a letter and of its claims that its recipient has given straight to the sender.
func (l *Letter) nearbyAcks() (acks []*Ack) {
	acks = append(acks, l.Ack())
	for _, b := range l.Label.Fields.Blobs() {
		acks = append(acks, l.To.Net.ackOf(letter.ClaimID(l.Message.From.Key, l.Ref.ID, b), l.Sent.ToKey))
	}
	return slices.DeleteFunc(acks, func(ack *Ack) bool { return ack == nil || !ack.nearby })
}

// mayBeRecalled reports whether a phone that is now revoked has acknowledged some of a message nearby.
func (m *Message) mayBeRecalled() bool {
	return slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.To.Revoked && len(l.nearbyAcks()) > 0 })
}

// isOwedToReplacement reports whether no relay has had any of those acks, and no other phone has acknowledged the message.
func (m *Message) isOwedToReplacement() bool {
	return m.mayBeRecalled() && !slices.ContainsFunc(m.Letters, func(l *Letter) bool {
		return l.acknowledged() && (!l.To.Revoked || l.relaysHadAck())
	})
}

// relaysHadAck reports whether any has had an acknowledged letter's ack, or a later one whose sum covers it.
// No sum covers a letter with claims.
func (l *Letter) relaysHadAck() bool {
	if ack := l.Ack(); ack.toRelay || len(ack.reached) > 0 {
		return true
	}
	if len(l.claims) > 0 {
		return false
	}
	for _, next := range l.To.Net.Letters {
		if next.To == l.To && next.Sent.After == l.Ref && next.acknowledged() && next.Ack().Sent[0].RunSum != (wire.ID{}) && next.relaysHadAck() {
			return true
		}
	}
	return false
}

// hasUnreportedAck reports whether an owner lacks an ack that the device gave nearby. The message's delivery then says nothing of what the owners know.
func (d *Device) hasUnreportedAck(m *Message, owners []*Relay) bool {
	lacked := func(ack *Ack) bool {
		return slices.ContainsFunc(owners, func(r *Relay) bool { return !slices.Contains(ack.On, r) })
	}
	return slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.To == d && slices.ContainsFunc(l.nearbyAcks(), lacked) })
}

// hadGivenUpOn reports whether a member had already waited in vain for a saved message, and let one pass it that a later one follows.
// That wait may have begun before the saving only if a replaced phone went on writing.
func (d *Device) hadGivenUpOn(saved, later *Message) bool {
	return d.Camp != nil && slices.ContainsFunc(d.Inbox, func(first *Message) bool {
		waitedInVain := first.receivedAt-first.sentAt >= longestHold
		return later.follows(first) && waitedInVain && (first.sentAt > saved.savedIn.at || saved.From.Revoked)
	})
}

// CheckMayCarry is P4 for mail that a device gives another. It may leave after the expiry only if two clocks are slow.
func (d *Device) CheckMayCarry() {
	expired := !d.Net.Time().Before(d.Endpoint.Bundle().Roster.Expires)
	if d.pastExpiry() || (expired && !d.heardSlowClock && !d.Net.slowRelays) {
		d.Net.Failf("P4: %s gave a neighbour mail under an expired roster", d)
	}
}

// campFaults are drawn in the storms that have a camp.
var campFaults = []func(*storm){
	(*storm).cutUplink, (*storm).cutUplink, (*storm).flickerUplink, (*storm).flatBatteries, (*storm).splitCamp,
	(*storm).sendCourier, (*storm).sendCourier, (*storm).sendStick,
}

// pitchCamp leaves at most one device outside. A replacement joins its predecessor's camp.
func (s *storm) pitchCamp() {
	cryptotest.SetGlobalRandom(s.T, s.Config.Seed) // the library's HPKE, which seals pouches, takes no other source
	s.NewCamp(s.Devices[min(s.IntN(2), len(s.Devices)-2):]...)
	s.planJourney()
}

func (s *storm) camp() *Camp { return s.Devices[1].Camp }

func (s *storm) talkInCamp() {
	s.burst(pick(s, s.camp().Devices), s.Bearers[pick(s, s.camp().Devices).Identity.Name])
}

func (s *storm) cutUplink() {
	var some []*Device
	if s.OneIn(3) {
		some = append(some, pick(s, s.camp().Devices))
	}
	length := s.Between(s.span/4, 2*s.span)
	s.after(length, s.camp().Isolate(some...).Heal)
	for range 1 + s.IntN(4) {
		s.after(s.Between(0, length), s.talkInCamp)
	}
}

// flickerUplink has the relays return in mid-exchange.
func (s *storm) flickerUplink() {
	cut := s.camp().Isolate()
	s.talkInCamp()
	s.talkInCamp()
	s.after(s.Between(0, 500*time.Millisecond), cut.Heal)
}

func (s *storm) flatBatteries() {
	s.cutUplink()
	for _, d := range s.camp().Devices {
		d.CutPower()
		s.later(d.Start)
	}
}

func (s *storm) splitCamp() {
	s.talkInCamp()
	s.after(s.Between(0, 300*time.Millisecond), func() { s.later(s.Sever(pick(s, s.camp().Devices), Parties(s.camp().Devices)...).Heal) })
}
