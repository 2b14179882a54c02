package trust

import (
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A link may bring a few rosters that turn out useless, and then one for each pause.
const (
	wasteBurst = 8
	wastePause = 10 * time.Second
)

// gossip is the keeper's view of its links.
type gossip struct {
	peers   map[host.Link]*peer
	order   []*peer // the same peers, in an order that a simulation can replay
	untold  []*peer // that may not have been sent the version held
	telling host.Alarm
	bases   []roster.Base          // the last few bundles before the one held
	updates map[start]*wire.Roster // to the one held

	place, tellers int // see TellAs

	forRelays, forOthers time.Duration // see HoldBack
	newAt                time.Duration // when the wait for that began
	reticent             host.Alarm
}

const maxBases = 16

// A start is what an update builds on.
type start struct {
	rank       uint64
	difference bool
}

type peer struct {
	link  host.Link
	place int           // in order
	said  *wire.Version // nil until it has spoken
	owed  bool          // the version held

	// Each of these happens at most once for each rank of ours, which they hold.
	sent, sentWhole, offered, late uint64

	patient bool // this end has told it to send no long roster unasked
	asks    bool // it has asked for the next roster, however long

	wastedUntil time.Duration
	claims      int    // of its, in line
	lastClaim   *claim // the newest of those
	turnedAway  host.Alarm
}

// VersionOf returns the frame that announces a bundle.
func VersionOf(b *roster.Bundle) *wire.Version {
	sum := b.Sum()
	if b.Superseded() {
		sum = b.Head().Sum()
	}
	return &wire.Version{Version: b.Rank(), Sum: [8]byte(sum[:])}
}

func (k *Keeper) versionFor(p *peer) *wire.Version {
	v := VersionOf(k.held.bundle)
	v.Crowd, v.Patient = uint64(scale.Factor*len(k.order)/100), p.patient
	return v
}

// Greet starts the exchange on a link that has just opened. Forget must follow its end.
func (k *Keeper) Greet(l host.Link) { k.greet(&peer{link: l}, false) }

func (k *Keeper) greet(p *peer, asks bool) {
	if k.peers == nil {
		k.peers = make(map[host.Link]*peer)
	}
	if k.peers[p.link] == nil {
		p.place = len(k.order)
		k.peers[p.link], k.order = p, append(k.order, p)
		k.sendVersion(p, asks)
	}
}

func (k *Keeper) sendVersion(p *peer, asks bool) {
	v := k.versionFor(p)
	v.Asks = asks
	p.link.Send(v)
}

// Forget drops a link, whoever closed it.
func (k *Keeper) Forget(l host.Link) {
	p := k.peers[l]
	if p == nil {
		return
	}
	last := len(k.order) - 1
	k.order[last].place = p.place
	k.order[p.place], k.order[last] = k.order[last], nil
	k.order = k.order[:last]
	delete(k.peers, l)
	p.owed = false
}

// PeerVersion returns the rank that a link's peer last claimed, or zero.
func (k *Keeper) PeerVersion(l host.Link) uint64 {
	if p := k.peers[l]; p != nil && p.said != nil {
		return p.said.Version
	}
	return 0
}

// Crowd returns about how many links a link's peer last claimed to have.
func (k *Keeper) Crowd(l host.Link) int {
	if p := k.peers[l]; p != nil && p.said != nil {
		return int(min(p.said.Crowd, 1<<20)) * 100
	}
	return 0
}

// Handle takes a Version or a Roster, and reports whether the frame was one.
func (k *Keeper) Handle(l host.Link, f wire.Frame) bool {
	switch f := f.(type) {
	case *wire.Version:
		if p := k.peers[l]; p != nil {
			p.said, p.asks = f, (p.asks || f.Asks) && f.Version < k.newest.Rank()
			k.tell(p)
			k.supply(p)
		}
	case *wire.Roster:
		if p := k.peers[l]; p != nil {
			k.receive(p, f.Data)
		}
	default:
		// The answer to this frame may name the new version.
		if (len(k.untold) > 0 || k.reticent.IsSet()) && k.peers[l] != nil {
			k.tell(k.peers[l])
		}
		return false
	}
	return true
}

// receive checks a roster at once only if its sender has a place in ours, and has wasted little.
func (k *Keeper) receive(p *peer, data []byte) {
	listed := k.isRelay(p) || slices.Contains(k.Roster().Enrollers, p.link.Peer())
	if listed && p.claims == 0 && p.pausedUntil() <= k.host.Now() {
		k.judge(p, k.take(data))
		return
	}
	k.check(&claim{from: p, data: data, done: func(err error) { k.judge(p, err) }})
}

func (p *peer) pausedUntil() time.Duration { return p.wastedUntil - (wasteBurst-1)*wastePause }

// judge follows up the check of a peer's roster.
func (k *Keeper) judge(p *peer, err error) {
	if err == nil || k.peers[p.link] != p {
		return
	}
	if errors.Is(err, roster.ErrStale) && p.late != k.newest.Rank() {
		p.late = k.newest.Rank() // another link was quicker
		return
	}
	p.wastedUntil = max(p.wastedUntil, k.host.Now()) + wastePause
	if _, fork := errors.AsType[*roster.ForkError](err); fork {
		k.sendWhole(p) // so that both ends have the evidence
	} else if errors.Is(err, roster.ErrMissingBase) {
		k.askForWhole(p)
	} else if errors.Is(err, errNoRoom) {
		k.askWhenThereIsRoom(p)
	}
}

func (k *Keeper) askForWhole(p *peer) {
	again := k.versionFor(p)
	again.Whole = true
	p.link.Send(again)
}

// askWhenThereIsRoom waits for that, because an honest peer sends a roster again only once.
func (k *Keeper) askWhenThereIsRoom(p *peer) {
	p.turnedAway.NoLater(k.host, k.host.Now()+time.Second, func() {
		switch {
		case k.peers[p.link] != p:
		case k.claims.bytes > maxClaimBytes/2:
			k.askWhenThereIsRoom(p)
		default:
			k.askForWhole(p)
		}
	})
}

// supply sends a peer what it lacks.
func (k *Keeper) supply(p *peer) {
	if p.said == nil || k.holdsBack(p, k.waitFor(p)) {
		return
	}
	switch ours := VersionOf(k.held.bundle); {
	case p.said.Version > ours.Version:
	case p.said.Version == ours.Version:
		if p.said.Sum != ours.Sum {
			k.sendWhole(p)
		}
	case p.said.Whole:
		k.sendWhole(p)
	case p.sent != ours.Version:
		k.sendOrOffer(p, k.updateFor(p))
	}
}

func (k *Keeper) sendWhole(p *peer) {
	if rank := k.held.bundle.Rank(); p.sentWhole != rank {
		p.sent, p.sentWhole = rank, rank
		p.link.Send(k.update(start{}, func() []byte { return k.held.bundle.Update(0) }))
	}
}

// updateFor returns the least that brings a peer up to date.
func (k *Keeper) updateFor(p *peer) *wire.Roster {
	// What we last sent will have arrived first, even if the peer has not said so yet.
	rank := max(p.said.Version, p.sent)
	return k.leastUpdate(p.said.Version, func(base roster.Base) bool {
		return base.Rank == rank && (rank > p.said.Version || [8]byte(base.Sum[:]) == p.said.Sum)
	})
}

// UpdateFrom returns the least that brings a holder of the rank up to date, or nil if it is not behind.
func (k *Keeper) UpdateFrom(rank uint64) []byte {
	if rank >= k.held.bundle.Rank() {
		return nil
	}
	return k.leastUpdate(rank, func(base roster.Base) bool { return base.Rank == rank }).Data
}

// leastUpdate is a difference, if the peer holds one of the bases.
func (k *Keeper) leastUpdate(rank uint64, holds func(roster.Base) bool) *wire.Roster {
	for _, base := range k.bases {
		if holds(base) {
			return k.update(start{base.Rank, true}, func() []byte { return k.held.bundle.Difference(base) })
		}
	}
	// Only the peer's generation matters, which bounds how many updates there can be.
	rank = min(rank, rank/roster.Window*roster.Window+1)
	return k.update(start{rank: rank}, func() []byte { return k.held.bundle.Update(rank) })
}

// update compresses once for all the peers that lack the same.
func (k *Keeper) update(from start, encode func() []byte) *wire.Roster {
	if k.updates == nil {
		k.updates = make(map[start]*wire.Roster)
	}
	if k.updates[from] == nil {
		k.updates[from] = &wire.Roster{Data: encode()}
	}
	return k.updates[from]
}
