package sim

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/relay"
)

// Moving is [Random] during slow moves of mailboxes. Backlogs and files wait for devices that are away, often on just two
// relays and with their senders gone. No cell that a move touches is safe to burn, so [Random] would spare them all. Here relays
// are switched off and burned at any time, and a disk is lost as soon as the last loss is called made good. The operator
// destroys each relay the moment that it is called safe.
func Moving(t *testing.T, config Config) *Network {
	m := &mover{storm: newStorm(t, config), ended: make(map[*Device]time.Duration)}
	m.absent = m.anyDevice()
	m.auditEnds()
	m.auditCopies()
	m.destroyEagerly()
	m.endPhonesEarlier()
	m.leaveMail()
	chosen := m.some([]func(*storm){
		(*storm).crashRelay, (*storm).cutCellPower, (*storm).pause, (*storm).partition, (*storm).badDisk, (*storm).crashDevice,
		(*storm).destroySender, (*storm).loseDevice, (*storm).revoke, (*storm).renew, (*storm).hold,
	})
	m.after(0, m.moveSlowly)
	m.duringMove(m.meddle)
	m.rage(chosen)
	for _, mend := range m.mends {
		mend()
	}
	m.writeOffIfForgotten()
	m.calm()
	return m.Network
}

type mover struct {
	*storm
	absent  *Device                   // for whom mail waits
	touched []string                  // the cells that have had their mailboxes
	lost    *Relay                    // the last to lose its disk
	ended   map[*Device]time.Duration // since when every relay has had its end
}

func (m *mover) destroyEagerly() {
	m.After(LookEvery, m.destroyEagerly)
	m.destroyWhatIsSafe()
}

// writeOffIfForgotten gives a lost store up once the relays that heard of some hand-over have been burned, or have lost their
// disks. The relays that are left can never tell that its loss is made good.
func (m *mover) writeOffIfForgotten() {
	m.After(time.Minute, func() {
		known := m.Survey().RemovedRelays()
		for i, told := range ops.Judge(m.Bundle, m.Statuses(), m.Time()).RemovedRelays() {
			if known[i].SafeToDestroy && !told.SafeToDestroy {
				m.WriteOffLosses()
			}
		}
	})
}

// meddle strikes every few seconds, so that several faults meet one move.
func (m *mover) meddle() {
	pick(m.storm, []func(){m.burnAtOnce, m.burnAtOnce, m.loseAnyDisk, m.loseAnyDisk, m.loseAnyDisk, m.changePace, m.changePace, m.moveSlowly})()
	m.after(m.Between(0, 8*time.Second), m.meddle)
}

// endPhonesEarlier replaces a phone while it and a sender are off. Both write during the move, having heard nothing.
func (m *mover) endPhonesEarlier() {
	sender, old := m.anyDevice(), m.absent
	if sender == old || m.OneIn(3) {
		return
	}
	m.AwaitReceived(time.Minute, sender.Send(old, 100), old.Send(sender, 100))
	sender.Kill()
	old.Kill()
	m.PublishCards(old.Replace().Card)
	m.Run(time.Second)
	m.absent = m.Bearers[old.Identity.Name]
	m.duringMove(func() {
		for _, d := range []*Device{sender, old} {
			d.Start()
			d.Import(m.Bundle)
		}
		m.burst(sender, old)
		m.burst(old, sender)
	})
}

// duringMove runs f soon after the first roster that moves mailboxes.
func (m *mover) duringMove(f func()) {
	if m.touched == nil {
		m.After(LookEvery, func() { m.duringMove(f) })
	} else {
		m.after(m.Between(0, 3*time.Second), f)
	}
}

// leaveMail has a backlog and files saved for a device that stays away until the storm is over.
func (m *mover) leaveMail() {
	from, to := m.NewDevice("doomed", 1), m.absent
	m.PublishCards(from.Card)
	from.Start()
	m.Confine(to)
	if third := pick(m.storm, to.Home()); !m.OneIn(4) {
		third.Kill()
		m.duringMove(third.Start)
	}
	sent := from.SendFiles([]int{20_000 + m.IntN(600_000)}, to)
	if m.Config.Limits == (relay.Limits{}) { // a tiny quota passes one letter in each round trip
		sent = append(sent, SendSome(from, to, m.IntN(100), 3000)...)
	}
	from.DestroyWhenSaved()
	m.Within(Soon, func() bool { return sent[0].Saved && sent[len(sent)-1].Saved })
}

// moveSlowly gives the absent device's mailbox to relays with thin links.
func (m *mover) moveSlowly() {
	if len(m.Relays) >= mostRelays {
		return
	}
	d := m.absent
	home := d.Home()[0].Cell
	switch kind := m.IntN(4); {
	case kind == 0:
		m.ReplaceCell(home)
	case kind == 1 && len(m.Bundle.Roster.Cells) > 1:
		m.RetireCell(home)
	default:
		AddHomeFor(m.Network, d)
	}
	m.touched = append(m.touched, home, d.Home()[0].Cell)
	for _, r := range d.Home()[m.IntN(2):] {
		m.throttle(r)
	}
	m.publish()
}

// throttle leaves a relay's links just enough for a parcel to be answered in time.
func (m *mover) throttle(r *Relay) {
	r.Rate = 4000 << m.IntN(3)
	m.Logf("the links of %s carry %d bytes a second", r, r.Rate)
}

func (m *mover) changePace() {
	if r := m.involved(); r.Rate == 0 {
		m.throttle(r)
	} else {
		m.Logf("the links of %s are fast", r)
		r.Unthrottle()
	}
}

// involved draws a relay at either end of a move.
func (m *mover) involved() *Relay {
	relays := slices.DeleteFunc(slices.Clone(m.Relays), func(r *Relay) bool { return r.Destroyed || !slices.Contains(m.touched, r.Cell) })
	return pick(m.storm, append(relays, m.absent.Home()...))
}

// hasLiars reports whether the cells have spent their one fault on those.
func (n *Network) hasLiars() bool {
	return slices.ContainsFunc(n.Relays, func(r *Relay) bool { return !r.Honest() })
}

// burnAtOnce loses nothing by itself, since the relay keeps its disk until it is called safe to destroy.
func (m *mover) burnAtOnce() {
	r := m.involved()
	if !r.Seated() || m.hasLiars() || len(m.Relays) >= mostRelays {
		return
	}
	r.Kill()
	m.throttle(m.Burn(r))
	m.publish()
	if m.OneIn(3) {
		m.later(r.Start)
	}
}

// loseAnyDisk empties a disk, puts an older copy in its place, or takes it out for a while.
func (m *mover) loseAnyDisk() {
	r := m.involved()
	older := r.Disk.Clone()
	m.later(func() {
		if r.Destroyed || m.hasLiars() || !m.lastLossIsOver() {
			return
		}
		m.lost = r
		m.crash(r.Node)
		switch m.IntN(4) {
		case 0:
			r.Restore(older)
		case 1:
			r.Unmount()
			m.mend(func() { r.Remount(); r.Start() })
		default:
			r.LoseDisk()
		}
		if m.OneIn(2) {
			m.throttle(r)
		}
		m.later(r.Start)
	})
}

func (m *mover) lastLossIsOver() bool {
	r := m.lost
	return r == nil || r.Destroyed || (r.volume == nil && r.Status().Settled && !SaysLost(r))
}
