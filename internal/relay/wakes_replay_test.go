package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (s *sleep) turnOff() {
	s.On(s.phone, func() { s.Must(s.phone.Endpoint.Waking().Set("", [32]byte{})) })
}

// replay has a relay of another cell hand a wish that she has truly signed to each of her owners, and returns how many answers it got.
func (s *sleep) replay(address string, made time.Time) (answers int) {
	me := s.phone.Identity
	handed := wire.HandedWake{Name: me.Name, Device: s.phone.Card.KeyID(), Wish: wire.Wake{Address: address, Made: made.Truncate(time.Second)}}
	handed.Wish.Sig = curve.Sign(me.Key, handed.Wish.SignedText(me.Name))
	liar := s.Cell(s.Bundle.Roster.Cells[1-s.Bundle.Roster.Home(me.Name)].Name)[0]
	told := make(map[host.Link]bool)
	liar.Layer = (&sim.Meddler{
		Speak: func(l host.Link, f wire.Frame) {
			l.Send(f)
			if !told[l] {
				told[l] = true
				l.Send(new(handed))
			}
		},
		Hear: func(_ host.Link, f wire.Frame) {
			if _, is := f.(*wire.HandedWake); is {
				answers++
			}
		},
	}).Layer
	s.connect(liar)
	s.Run(5 * time.Minute)
	return answers
}

func TestAReplayedSubscriptionUndoesNothing(t *testing.T) {
	const former = pushAddress + "-former"
	for name, c := range map[string]struct {
		before  func(*sleep)
		address string
		ahead   time.Duration
		posts   int
	}{
		"replaced":            {func(s *sleep) { s.subscribe(pushAddress + "2") }, former, 0, 3},
		"dated in the future": {func(*sleep) {}, former, 365 * 24 * time.Hour, 3},
		"unlisted":            {func(*sleep) {}, "https://other.example.org/farah", time.Minute, 3},
		"turned off":          {(*sleep).turnOff, former, 0, 0},
		"revoked":             {func(s *sleep) { s.PublishCards(s.phone.Revoke()) }, former, time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSleep(t)
			made := s.Time().Add(c.ahead)
			s.Run(time.Minute)
			c.before(s)
			s.Run(time.Minute)
			s.phone.Kill()
			for _, r := range s.phone.Home() {
				s.connect(r)
			}
			if answers := s.replay(c.address, made); answers < 3 {
				s.Failf("only %d owners have heard the replay", answers)
			}
			if kept := s.keepingAddress(c.address); kept > 0 {
				s.Failf("%d relays have taken it", kept)
			}
			s.from.Send(s.phone, 20)
			s.wantPosts(c.posts, time.Minute, "after a text")
		})
	}
}

func TestAFormerOwnerThatWasDownDoesNotTurnWakingOnAgain(t *testing.T) {
	s := newSleep(t)
	late := s.phone.Home()[0]
	late.Kill()
	s.addCellUntilSheMoves()
	sim.AwaitRoster(s.Network, 2*time.Minute, s.phone)
	s.turnOff()
	s.Run(5 * time.Minute)
	s.phone.Kill()
	late.Start()
	s.Run(10 * time.Minute)
	s.AwaitSaved(5*time.Minute, s.from.Send(s.phone, 20))
	s.wantPosts(0, time.Minute, "after a text")
	if kept := s.keepingAddress(pushAddress); kept > 0 {
		s.Failf("%d relays keep it", kept)
	}
}
