package neighbours

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/roster"
)

// A new roster goes to each neighbour by datagram at once. The link follows, for a neighbour that
// takes no datagrams, or is more than one roster behind.

const (
	offerTries = 8
	// Anyone nearby who has the roster can send offers, and each costs a signature's check.
	offerEvery = 100 * time.Millisecond
	offerBurst = 32
)

// offering is an offer to one neighbour.
type offering struct {
	sent      []host.Timer
	repeating host.Alarm
}

func (o *offering) stopOffering() {
	o.repeating.Stop()
	for _, datagram := range o.sent {
		datagram.Stop()
	}
	o.sent = nil
}

// FollowRoster offers the neighbours the roster that has replaced old.
func (s *Set) FollowRoster(old *roster.Bundle) {
	s.formerSum = old.Sum()
	if len(s.neighbours) == 0 { // a difference takes a megabyte to make
		return
	}
	update := s.env.Keeper.Bundle().Difference(old.Base())
	for _, n := range s.neighbours {
		n.stopOffering()
		if len(update) <= probe.MaxOffer {
			s.offer(n, update)
		}
	}
}

func (s *Set) offer(n *neighbour, update []byte) {
	if len(n.sent) == offerTries || n.open && s.env.Keeper.PeerVersion(n.link) >= s.env.Keeper.Bundle().Rank() {
		n.stopOffering()
		return
	}
	datagram, confirms := probe.Offer(s.formerSum, update, s.env.Host.Random)
	n.sent = append(n.sent, s.env.Host.Probe(n.address, datagram, func(answer []byte) {
		if confirms(answer) {
			n.stopOffering()
		}
	}))
	s.env.After(&n.repeating, s.env.Chance.Jitter(timers.NeighbourOffer), func() { s.offer(n, update) })
}

// takeOffer also confirms an offer of the roster that has just come, or its sender would go on repeating it.
func (s *Set) takeOffer(datagram []byte) (answer []byte) {
	update, answer := probe.OpenOffer(s.env.Keeper.Bundle().Sum(), datagram, s.env.Host.Random)
	if update == nil && s.formerSum != [32]byte{} {
		_, answer = probe.OpenOffer(s.formerSum, datagram, s.env.Host.Random)
		return answer
	}
	if update == nil || !s.offers.Take(s.env.Now(), offerEvery, offerBurst) {
		return nil
	}
	s.env.Keeper.Offer(update, nil)
	return answer
}
