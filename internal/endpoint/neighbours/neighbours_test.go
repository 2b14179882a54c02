package neighbours

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

const address = "bilal.test:7444"

// start returns a device that has just dialled its one neighbour.
func start(t *testing.T) (*envtest.Rig, *Set) {
	r := envtest.New(t, 1)
	s := New(r.Env)
	r.Changed = s.FollowRoster
	s.Replace([]string{address})
	return r, s
}

func TestANeighbourThatIsNoLongerListedIsLeftAlone(t *testing.T) {
	r, s := start(t)
	r.Publish(nil)
	s.Replace(nil)
	r.Run(time.Minute)
	r.Expect(len(r.Dials) == 1 && r.Dials[0].Closed && len(r.Datagrams) == 1, "%d dials and %d datagrams", len(r.Dials), len(r.Datagrams))
}

func TestOfTwoDialsTheOneThatConnectsIsKept(t *testing.T) {
	r, _ := start(t)
	r.Run(9 * time.Second)
	r.Dials[0].Connected(func() {})
	r.Expect(!r.Dials[0].Closed && r.Dials[1].Closed, "both go on")
}

func TestTheFailureOfAnOldDialLeavesTheNewOneAlone(t *testing.T) {
	r, s := start(t)
	r.Run(9 * time.Second)
	s.Closed(r.Dials[0])
	s.Opened(r.Dials[1])
	s.Ping()
	r.Expect(len(envtest.Sent[*wire.Ping](r.Dials[1])) == 2, "it is not the neighbour's link")
}

func TestTheOldestOfTooManyVisitorsGoes(t *testing.T) {
	r, s := start(t)
	var visitors []*envtest.Link
	for range mostVisitors + 1 {
		visitors = append(visitors, new(envtest.Link))
		s.Opened(visitors[len(visitors)-1])
	}
	r.Expect(visitors[0].Closed && !visitors[1].Closed, "another went, or none")
}

func TestOffersEndWhenTheNeighbourHasTheRoster(t *testing.T) {
	for name, sign := range map[string]func(*envtest.Rig, *Set, *roster.Bundle){
		"by its answer": func(r *envtest.Rig, _ *Set, old *roster.Bundle) {
			_, answer := probe.OpenOffer(old.Sum(), r.Datagrams[0].Data, r.Host.Random)
			r.Datagrams[0].Answered(answer)
		},
		"by its link": func(r *envtest.Rig, s *Set, _ *roster.Bundle) {
			s.Opened(r.Dials[0])
			r.Keeper.Handle(r.Dials[0], &wire.Version{Version: r.Roster().Version})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, s := start(t)
			old := r.Keeper.Bundle()
			r.Publish(nil)
			sign(r, s, old)
			r.Run(time.Minute)
			r.Expect(len(r.Datagrams) == 1, "there were %d", len(r.Datagrams))
		})
	}
}

func TestAnOfferIsTakenAndItsRepeatConfirmed(t *testing.T) {
	r, _ := start(t)
	old, next := r.Keeper.Bundle(), r.Sign(nil)
	datagram, confirms := probe.Offer(old.Sum(), next.Difference(old.Base()), r.Host.Random)
	r.Expect(r.Answer(datagram[1:]) == nil, "a damaged one was answered")
	r.Expect(confirms(r.Answer(datagram)), "it was not confirmed")
	r.Run(time.Second)
	r.Expect(r.Roster().Version == next.Roster.Version && confirms(r.Answer(datagram)), "it was not taken, or its repeat not confirmed")
}

func TestAFloodOfOffersCostsFewChecks(t *testing.T) {
	r, _ := start(t)
	datagram, _ := probe.Offer(r.Keeper.Bundle().Sum(), []byte("no roster"), r.Host.Random)
	answered := 0
	for range 1000 {
		if r.Answer(datagram) != nil {
			answered++
		}
	}
	r.Expect(answered == offerBurst, "%d were checked", answered)
}

func TestEveryNeighbourThatIsNamedIsDialled(t *testing.T) {
	r := envtest.New(t, 1)
	var addresses []string
	for i := range 100 {
		addresses = append(addresses, fmt.Sprintf("laptop%d.test:7444", i))
	}
	New(r.Env).Replace(addresses)
	r.Expect(len(r.Dials) == len(addresses), "%d dials", len(r.Dials))
}

func TestACrowdOfVisitorsDoesNotThrowOutThoseWhoHaveAPlace(t *testing.T) {
	r, s := start(t)
	var visitors []*envtest.Link
	for range mostVisitors + 16 {
		visitors = append(visitors, new(envtest.Link))
		s.Opened(visitors[len(visitors)-1])
	}
	last := visitors[len(visitors)-1]
	r.Expect(!visitors[1].Closed && !last.Closed, "a second lost its place, or the last had no time to swap rosters")
	r.Run(time.Minute)
	r.Expect(!visitors[1].Closed && last.Closed, "the last has stayed")
}

func TestANeighbourThatKeepsHangingUpIsCalledLessOften(t *testing.T) {
	r, s := start(t)
	for answered := 0; r.Host.Now() < 5*time.Minute; r.Run(100 * time.Millisecond) {
		for ; answered < len(r.Dials); answered++ {
			s.Opened(r.Dials[answered])
			s.Closed(r.Dials[answered])
		}
	}
	r.Expect(len(r.Dials) >= 10 && len(r.Dials) <= 30, "%d dials", len(r.Dials))
}
