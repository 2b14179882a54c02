package sim

import (
	"bytes"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// This check holds a sender to rule 7 by what it could have found, and not by its own word that it has searched.

// An honestPath is a relay or a mirror from which a device could get a newer roster than the version that it holds.
type honestPath struct {
	device  *Device
	version uint64
	source  *world.Node
}

// notePaths keeps since when each has been open without a break, whether or not its device was running. Paths that a
// script has slowed or filtered are left out, since P3 needs enough of a link.
func (n *Network) notePaths() {
	const longestDelay, leastRate = time.Second / 2, 100_000 / 8
	open := make(map[honestPath]time.Duration)
	for _, d := range n.Devices {
		slowed := d.Delay > longestDelay || d.Rate != 0 || (d.Radio != nil && (d.Radio.Rate < leastRate || d.Radio.Loss > 0))
		if d.version >= n.Bundle.Roster.Version || slowed || d.Hold.On() || d.Layer != nil {
			continue
		}
		note := func(source *world.Node) {
			path := honestPath{d, d.version, source}
			since, wasOpen := n.pathsSince[path]
			if !wasOpen {
				since = n.Elapsed()
			}
			if (!n.blocked(d.Node, source) && !n.blocked(source, d.Node)) || n.bridged(d, source) {
				open[path] = since
			}
		}
		for _, r := range n.Relays {
			if r.Honest() && r.Up() && !r.Paused() && r.Delay <= longestDelay && r.Machine.Bundle().Roster.Version > d.version {
				note(r.Node)
			}
		}
		if bytes.Equal(n.Mirror.Page, n.Bundle.Bytes()) {
			note(n.Mirror)
		}
	}
	n.pathsSince = open
}

// addWitness begins a letter's wait for the search, if the relay is the first or the second to speak for it.
func (l *Letter) addWitness(r *Relay) {
	if slices.Contains(l.witnesses, r) {
		return
	}
	if l.witnesses = append(l.witnesses, r); len(l.witnesses) <= 2 {
		l.senderHadRun = l.Message.From.Ran()
	}
}

// noteLiarsReceipt counts one that may come long before the letter is on that disk, since no sender can tell.
func (n *Network) noteLiarsReceipt(r *Relay, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Return:
		n.noteLiarsReceipt(r, f.Frame)
	case *wire.Receipts:
		if l := n.Letters[f.Ref]; l != nil && r.gave(l, f.Vouches) {
			l.addWitness(r)
		}
	}
}

// noteWaits counts the time for which each message that two relays have has been waiting, at a sender that is awake
// and has a link. A new roster begins that again.
func (n *Network) noteWaits() {
	linked := make(map[*Device]bool)
	for _, m := range n.Messages {
		d := m.From
		if m.Saved || m.Delivered || !d.Up() || d.Paused() {
			continue
		}
		l := m.current()
		if l == nil || len(l.witnesses) < 2 {
			continue
		}
		if _, known := linked[d]; !known {
			linked[d] = len(d.Status().Connected) > 0
		}
		if l.waitedUnder != d.version {
			l.waitedUnder, l.senderHadRun = d.version, max(l.senderHadRun, d.Ran()-auditEvery)
		} else if !linked[d] && l.unlinked { // for all the time since the last look
			l.senderHadRun += auditEvery
		}
		l.unlinked = !linked[d]
	}
}

// hasWaitedForTheSilent reports whether that makes a silent mirror's whole time, and its sender's present wake has had time for a search.
func (m *Message) hasWaitedForTheSilent() bool {
	const wholeTime, leastSearch = 40 * time.Second, 3 * time.Second
	l := m.current()
	return l != nil && m.From.Ran() >= l.senderHadRun+wholeTime && m.From.Awake() >= leastSearch
}

// checkSearched fails if a message is called saved after its sender has had an honest path for P3's minute.
func (n *Network) checkSearched(m *Message) {
	d, sources := m.From, []*world.Node{n.Mirror}
	for _, r := range n.Relays {
		if _, _, seated := d.Endpoint.Bundle().Roster.Find(r.Key); seated {
			sources = append(sources, r.Node)
		}
	}
	for _, source := range sources {
		if since, open := n.pathsSince[honestPath{d, d.version, source}]; open && n.Elapsed() > since+RosterBound {
			n.Failf("P2: %s is called saved, though %s has had a newer roster for %v", m, source, n.Elapsed()-since)
		}
	}
}
