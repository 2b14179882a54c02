package mesh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/roster"
)

// A roster waits its turn among the frames of a link, and an overloaded relay falls minutes behind with those. So a
// relay also asks by datagram, which passes that backlog, whenever it has no timely word from a peer (P3).

const (
	// mostAsked, in each round, bounds what that adds to an overload. Those who learn a roster are asked in their
	// turn, so three rounds reach the largest network.
	mostAsked = 16
	// lookoutRate is in bytes a second.
	lookoutRate = 20 << 10
)

func (m *Mesh) postLookout() {
	keeper := m.node.Keeper
	m.lookout.Config = probe.Config{
		Host:    m.node.Host,
		Rank:    keeper.NewestRank,
		Rate:    func() int { return lookoutRate },
		Removed: func(key roster.Key) bool { _, _, seated := keeper.Newest().Roster.Find(key); return !seated },
		Take:    func(update []byte) bool { return keeper.Take(update) == nil },
		Asked:   func(roster.Relay, int) {},
		Timed:   func(r roster.Relay, _ time.Duration) { m.noteAlive(r.Key) },
		Learnt:  func(roster.Relay, probe.Outcome, time.Duration) {},
	}
}

func (m *Mesh) askLaggards() {
	laggards := slices.DeleteFunc(slices.Clone(m.peers), func(p *Peer) bool { return p.timely() })
	for _, i := range m.node.Chance.Perm(len(laggards))[:min(len(laggards), mostAsked)] {
		listed := laggards[i].listed
		m.lookout.Ask(listed, m.node.Chance.IntN(len(listed.Addresses)))
	}
}
