package sim

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// These checks say when a phone may report a gap, leave one, or fill one.

// noteArrival notes each word of the time, each answer to a greeting, and each truly signed letter that does not open.
func (d *Device) noteArrival(link host.Link, f wire.Frame) {
	if _, tellsTime := f.(*wire.Welcome); tellsTime {
		d.noteWelcome(d.Net.ByKey[link.Peer()])
	}
	d.heardIn = d.boot
	if d.isGreetedBy(link, f) && !slices.Contains(d.greetedBy, link.Peer()) {
		d.greeters = append(d.greeters, link.Peer())
	}
	d.countGreetings()
	if notice, is := f.(*wire.ClaimNotice); is && notice.Cover != nil {
		d.noteKeyless(&notice.Cover.Letter)
	}
	deliver, ok := f.(*wire.Deliver)
	if !ok || deliver.Letter.Form == wire.KeyAsk || deliver.Letter.Form == wire.KeyGrant {
		return
	}
	l := &deliver.Letter
	d.noteKeyless(l)
	for _, known := range d.Net.byID[l.ID] {
		known.arrived = known.arrived || (known.To == d && known.Ref == letter.RefOf(l))
		if link != nil && len(d.greetedBy) < 2 && l.ToKey == d.Card.KeyID() { // a liar may bring it to anybody
			known.Message.cameUngreetedTo = d
		}
		if _, came := known.Message.garbledAt[d]; !came && known.garbled() && known.Ref == letter.RefOf(l) {
			d.gotGarbled[l.From], known.Message.garbledAt[d] = true, d.Net.Elapsed()
		}
	}
	for _, from := range d.Net.Devices {
		if from.stolen && from.Card.KeyID() == l.FromKey && l.ToKey == d.Card.KeyID() && letter.Signed(from.Key, l) && !d.opens(l, from) {
			d.gotGarbled[l.From] = true
		}
	}
}

// countGreetings counts a relay's answer once the device has a path to that relay. On a link that it has given up, it hears only of rosters.
func (d *Device) countGreetings() {
	d.greeters = slices.DeleteFunc(d.greeters, func(key roster.Key) bool {
		if !slices.Contains(d.greetedBy, key) && slices.Contains(d.Status().Connected, d.Net.ByKey[key].Name) {
			d.greetedBy = append(d.greetedBy, key)
		}
		return slices.Contains(d.greetedBy, key)
	})
	if len(d.greetedBy) >= 2 && d.firstGreetedAt == 0 {
		d.firstGreetedAt = d.Net.Elapsed()
	}
}

// isGreetedBy is false for the answers to the device's own letters, which any relay or neighbour shows in the same kind of frame.
// So it is for a liar of another cell, which has had no greeting.
func (d *Device) isGreetedBy(link host.Link, f wire.Frame) bool {
	shown, ok := f.(*wire.Shown)
	if !ok || link == nil {
		return false
	}
	held := d.Endpoint.Bundle().Roster
	return slices.ContainsFunc(held.Cells[held.Home(d.Identity.Name)].Relays[:], func(r roster.Relay) bool { return r.Key == link.Peer() }) &&
		!slices.ContainsFunc(shown.Answers, func(a wire.Answer) bool { return a.To != d.Identity.Name })
}

func (d *Device) opens(l *wire.Letter, from *Device) bool {
	box, err := letter.OpenBox(l, from.Card, d.Identity)
	if err == nil {
		_, _, err = d.Net.openWithAnyGrant(box, l)
	}
	return err == nil
}

// checkGap fails if a phone that was never restored reports a gap. It may suspect one if it replaces another, if
// a letter from that name did not open, or if a lost phone of that name has left one that it cannot take.
func (d *Device) checkGap(g report.Gap) {
	d.Net.Logf("%s reports a gap from %s", d, g.From)
	if !d.Restored && !(g.Unsure && (d.mayLackMailFrom(g.From) || d.gotGarbled[g.From] || d.isLeftMailFrom(g.From))) {
		d.Net.Failf("%s reports a gap from %s, and was never restored", d, g.From)
	}
}

// mayLackMailFrom reports whether a name, or its thief, has sealed mail to a phone that bore the device's name before.
func (d *Device) mayLackMailFrom(name string) bool {
	elsewhere := func(l *Letter) bool { return l.To != d }
	toFormer := func(r wire.Route) bool { return r.From == name && r.To == d.Identity.Name && r.ToKey != d.Card.KeyID() }
	return slices.ContainsFunc(d.Net.thievesRoutes, toFormer) || slices.ContainsFunc(d.Net.Messages, func(m *Message) bool {
		return m.To == d.Identity.Name && m.From.Identity.Name == name && slices.ContainsFunc(m.Letters, elsewhere)
	})
}

// isLeftMailFrom reports whether a letter to the device has not been received, and its sender no longer has the message or was robbed.
func (d *Device) isLeftMailFrom(name string) bool {
	return d.Net.robbed(name) || slices.ContainsFunc(d.Net.Messages, func(m *Message) bool {
		return m.From.Identity.Name == name && !m.isKept() && !slices.Contains(d.Inbox, m) && slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.To == d })
	})
}

// isKept reports whether the message's sender can still send it.
func (m *Message) isKept() bool {
	return !m.From.Destroyed && !m.From.Revoked && slices.Contains(m.From.outbox, m)
}

// checkSkipped allows a message to be missing only if the recipient had it, or had begun to take
// it, before it was restored or replaced. A restored one must say so.
func (d *Device) checkSkipped(missing, next *Message) {
	n := d.Net
	switch {
	case n.replaced(d) && (missing.Received || missing.lostToRestore() || missing.diedUnseen()):
	case (d.waitedForLostBody(missing) || d.mayTakeLate(missing)) && d.reportsGapAt(missing):
	case !d.Restored || !missing.Begun():
		n.Failf("P2: %s received %s without %s", d, next, missing)
	case !d.reportsGapAt(missing):
		n.Failf("P2: %s skipped %s and reports no gap in its place", d, missing)
	}
}

// waitedForLostBody reports whether a disaster has taken a large body from every honest relay, its sender no longer has it, and
// the phone has had time to wait for it. Its letter must then be passed over, or it would hold up that name's mail for good.
func (d *Device) waitedForLostBody(m *Message) bool {
	n := d.Net
	gone := slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool {
		return c.file < 0 && c.letter.To == d && !slices.ContainsFunc(c.on, (*Relay).Honest)
	})
	carriedPast := m.From.Camp != nil && !m.Saved // in a camp later letters leave before a body is saved
	return gone && (n.mayBeLost(m) || carriedPast) && !m.isKept() && n.Elapsed()-m.sentAt >= longestHold
}

// mayTakeLate reports whether the phone may pass over a message that can still come. If one owner that saved a body lies or has
// lost it, and the other cannot read it, a restored phone can't tell that from a liar's replay of one that its lost store
// has fetched. Relays slow their tries at a failing file, so half of the phone's wait is enough for that.
func (d *Device) mayTakeLate(m *Message) bool {
	unreadable := func(c *claim) bool { return c.file < 0 && c.letter.To == d && c.unreadable >= longestHold/2 }
	waited := d.Net.Elapsed()-m.sentAt >= longestHold
	return d.waitedForSealing(m) || (d.Restored && waited && slices.ContainsFunc(d.Net.claimsOf(m), unreadable))
}

// reportsGapAt reports whether the phone shows a gap in a message's place. One that was found before an earlier
// message came in order is not this one's.
func (d *Device) reportsGapAt(m *Message) bool {
	var since uint64
	for i, before := range d.Inbox {
		if m.follows(before) && !d.Endpoint.Inbox(d.Places[i]-1, 1)[0].Late {
			since = d.Places[i]
		}
	}
	return slices.ContainsFunc(d.Gaps(), func(g report.Gap) bool { return g.From == m.From.Identity.Name && g.After >= since })
}

// fillsUnprovenGap reports whether a message that the lost folder had comes again, marked late, after its gap was reported.
// A device must take it while it has no proof of its restore, or if its ack is lost: to drop it could lose it.
// If it has come in a letter that no relay timed, nothing can show that it is late, and it must be marked as of unknown order.
func (d *Device) fillsUnprovenGap(m, later *Message, in report.Incoming) bool {
	untimed := slices.ContainsFunc(m.Letters, func(l *Letter) bool {
		_, timing := letter.Writing(&l.Sent)
		return l.To == d && l.arrived && timing == letter.Untimed
	})
	return d.Restored && m.Begun() && (m.isMarkedBehind(later, in) || (untimed && in.OrderUnknown)) && (!d.Status().Restored || d.ackIsLost(m)) && d.reportsGapAt(m)
}

// ackIsLost reports whether the device's ack of a message reached no honest disk, or only disks that faults have since taken.
// A relay that deletes an ack, or fails to hand it on, excuses nothing. Nor does one owner that is down, but two are
// beyond the promises if no other has the ack. So is the burn of the only relay that has it, until that has handed over:
// nobody can wait for one burned relay.
func (d *Device) ackIsLost(m *Message) bool {
	ack := d.Net.ackOf(m.Letters[0].Ref.ID, d.Card.KeyID())
	if ack == nil {
		return true
	}
	holders := slices.DeleteFunc(slices.Clone(d.Net.Relays), func(r *Relay) bool { return !r.Honest() || !slices.Contains(ack.reached, r.Disk) })
	if len(holders) == 1 {
		return !holders[0].Seated() && !holders[0].hasHandedOver()
	}
	return !slices.ContainsFunc(holders, (*Relay).Up)
}

// hasHandedOver reports whether a relay says that it is settled under the newest roster.
func (r *Relay) hasHandedOver() bool {
	return r.Up() && r.Status().Settled && r.Status().Version == r.Net.Bundle.Roster.Version
}
