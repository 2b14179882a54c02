package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// These checks hold relays to their receipts and verdicts, and senders to the word "saved".

// watchRelay checks that an honest relay promises only what it has synced.
func (n *Network) watchRelay(r *Relay, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Return:
		if shown, ok := f.Frame.(*wire.Delivered); ok {
			n.checkAckIsSynced(r, &shown.Answer)
		}
		n.watchRelay(r, f.Frame)
	case *wire.Acknowledge:
		n.noteWitness(r, &f.Answer)
	case *wire.Receipts:
		l := n.Letters[f.Ref]
		if l == nil {
			return
		}
		if synced := l.acknowledged() || slices.Contains(l.synced, r); !synced && r.gave(l, f.Vouches) {
			n.Failf("P2: %s gave a receipt for %s before it was on its disk", r, l)
		} else if !r.caughtUp && r.gave(l, f.Vouches) {
			n.Failf("P2: %s gave a receipt for %s before a cellmate had finished with it", r, l)
		}
	}
}

// checkAckIsSynced holds that no crash can undo an ack which an owner has shown to a sender.
func (n *Network) checkAckIsSynced(r *Relay, a *wire.Answer) {
	for _, l := range n.byID[a.Ref.ID] {
		ended := a.Kind == wire.Acked && l.Sent.ToKey == a.ToKey && l.acknowledged()
		if ended && slices.Contains(l.On, r) && !slices.Contains(l.Ack().reached, r.Disk) {
			n.Failf("P2: %s showed the ack of %s before that was on its disk", r, l)
		}
	}
}

// gave reports whether one of the receipts is the relay's own, and not one that it passes on.
func (r *Relay) gave(l *Letter, vouches []wire.Vouch) bool {
	_, seat, _ := r.Machine.Bundle().Roster.Find(r.Key)
	return r.owns(l, r.Machine.Bundle()) && slices.ContainsFunc(vouches, func(v wire.Vouch) bool {
		if v.Seat != seat {
			return false
		}
		_, own := proof.NewPairs(r.key, 1).With(l.Message.From.Key).CheckReceipt(l.Ref, v.Version, v.Proof)
		return own
	})
}

// current is a letter of the message for the phone that its sender is writing to, or nil.
func (m *Message) current() *Letter {
	for _, l := range slices.Backward(m.Letters) {
		if l.Sent.ToKey == m.From.writesTo[m.To] {
			return l
		}
	}
	return nil
}

// checkSaved is the rule for "saved", at the moment when a sender is told.
func (n *Network) checkSaved(m *Message, names []string) {
	if m.From.Status().CutOff {
		n.Failf("P2: %s is called saved without a good freshness proof", m)
	}
	if n.stolen[m.From.version] { // a thief's relays may vouch even for earlier letters that never left
		return
	}
	n.checkSearched(m)
	l := m.current()
	if l == nil {
		n.Failf("P2: %s is called saved, and never left its sender", m)
	}
	l.saved = true
	if slices.ContainsFunc(m.Letters, (*Letter).garbled) && !l.garbled() {
		l.mended, l.refused = l, false
	}
	if len(l.claims) > 0 {
		n.checkSavedWithBlobs(l, names)
		return
	}
	if !l.owed() {
		return
	}
	held, counted := m.From.Endpoint.Bundle().Roster, 0
	for _, r := range n.ownersAsHeld(m) {
		had := slices.Contains(l.ever, r) && l.since[r] <= held.Version
		if slices.Contains(names, r.Name) && (!r.Honest() || had) {
			counted++
		}
	}
	if counted < 2 {
		n.Failf("P2: %s is called saved by %v, of whom %d are owners that have had it under version %d (%v have had it)", m, names, counted, held.Version, l.ever)
	}
}

const auditEvery = 500 * time.Millisecond

// audit checks, from now on, that no saved letter is lost, and that every verdict is true.
func (n *Network) audit() {
	n.After(auditEvery, n.audit)
	n.runScripts()
	if n.asleep {
		return
	}
	n.notePaths()
	n.noteWaits()
	var safe func(cell int) bool
	var destroyable []*Relay
	for _, m := range n.Messages {
		if !m.Saved || m.Received || n.mayBeLost(m) {
			continue
		}
		if safe == nil {
			survey := n.Survey()
			safe = func(cell int) bool { return survey.Cells[cell].Safe }
			for _, state := range survey.RemovedRelays() {
				if state.SafeToDestroy {
					destroyable = append(destroyable, n.ByKey[state.Key])
				}
			}
		}
		for _, l := range m.Letters {
			if l.saved && l.owed() {
				n.auditLetter(l, safe)
				n.checkDestroyable(l, destroyable)
			}
		}
	}
}

func (r *Relay) owns(l *Letter, b *roster.Bundle) bool {
	cell, _, seated := b.Roster.Find(r.Key)
	return seated && cell == b.Roster.Home(l.Message.To)
}

// handedOff reports whether two owners, under some roster since the relay took a letter, have
// had it or lie.
func (n *Network) handedOff(l *Letter, from *Relay) bool {
	return slices.ContainsFunc(n.Bundles, func(b *roster.Bundle) bool {
		takers := 0
		for _, seat := range b.Roster.Cells[b.Roster.Home(l.Message.To)].Relays {
			if r := n.ByKey[seat.Key]; !r.Honest() || slices.Contains(l.ever, r) {
				takers++
			}
		}
		return takers >= 2 && b.Roster.Version >= l.taken[from] && !from.owns(l, b)
	})
}

func (n *Network) auditLetter(l *Letter, safe func(cell int) bool) {
	if !slices.ContainsFunc(l.On, (*Relay).Honest) {
		n.Failf("P2: %s is saved, and on no honest disk (%v have had it)", l, l.ever)
	}
	for _, r := range l.On {
		if r.Honest() && r.Up() && !r.owns(l, r.Machine.Bundle()) && r.Status().Settled && !n.handedOff(l, r) {
			n.Failf("custody: %s has ended its custody of %s, which only %v have had", r, l, l.ever)
		}
	}
	if !safe(n.Bundle.Roster.Home(l.Message.To)) {
		return
	}
	// A liar has spent the cell's one fault, so it may stand for the second copy.
	owners := slices.DeleteFunc(l.To.Home(), func(r *Relay) bool { return r.Honest() && !slices.Contains(l.On, r) })
	if len(owners) < 2 {
		n.Failf("the cell of %s is called safe to burn, and only %v of its relays hold it (it is on %v, and was on %v)\n%s", l, owners, l.On, l.ever, n.describe())
	}
}

// checkVouchers is the rule for "saved" as the user sees it, which is a sync after the sender's decision.
func (d *Device) checkVouchers(out report.Outgoing) {
	held := d.Endpoint.Bundle().Roster
	owners := held.Cells[held.Home(out.To)].Relays
	for _, name := range out.Relays {
		if !slices.ContainsFunc(owners[:], func(r roster.Relay) bool { return r.Name == name }) {
			d.Net.Failf("P2: %s shows a message saved by %s, which is no owner in its roster", d, name)
		}
	}
}
