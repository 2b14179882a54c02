package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/relay/wakes"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

const pushAddress = "https://push.example.org/farah"

// A sleep is a network whose relays post to a scripted push service, and a phone that has subscribed.
type sleep struct {
	*sim.Network
	from, phone *sim.Device
	outcome     wakes.Outcome
	pause       time.Duration
	posts       []wire.Wake
}

func newSleep(t *testing.T) *sleep {
	s := new(sleep)
	s.Network, s.from, s.phone = sim.Script(t, sim.Config{Cells: 2})
	for _, r := range s.Relays {
		s.connect(r)
	}
	s.list("push.example.org")
	s.subscribe(pushAddress)
	return s
}

func (s *sleep) connect(r *sim.Relay) {
	r.Wake = func(address string, key [32]byte, _ string, done func(wakes.Outcome, time.Duration)) {
		s.posts = append(s.posts, wire.Wake{Address: address, Key: key})
		done(s.outcome, s.pause)
	}
	r.Kill()
	r.Start()
}

func (s *sleep) list(services string) {
	s.Sign(func(r *roster.Roster) { r.Web = roster.Web{Site: "https://app.example.org", Push: services} })
	s.Publish()
	sim.AwaitRoster(s.Network, 2*time.Minute, s.from)
}

func (s *sleep) subscribe(address string) {
	sim.AwaitRoster(s.Network, 2*time.Minute, s.phone)
	wish := s.phone.Endpoint.Waking()
	s.On(s.phone, func() { s.Must(wish.Set(address, wish.Key())) })
	s.Await("three relays to store it", 2*time.Minute, func() bool { return wish.Relays() == 3 })
}

// wantPosts lets time pass, and counts the posts since the last call.
func (s *sleep) wantPosts(want int, during time.Duration, when string) {
	s.T.Helper()
	if s.Run(during); len(s.posts) != want {
		s.Failf("%s there are %d posts, not %d", when, len(s.posts), want)
	}
	s.posts = nil
}

func (s *sleep) keeping() int { return s.keepingAddress("") }

func (s *sleep) keepingAddress(address string) (relays int) {
	for _, r := range s.Relays {
		if row := r.Disk.Table()[string(rune(node.WakeTable))+s.phone.Identity.Name]; row != nil && bytes.Contains(row, []byte(address)) {
			relays++
		}
	}
	return relays
}

func TestOnlyMailThatGoesUnansweredWakesAPhone(t *testing.T) {
	s := newSleep(t)
	for range 30 {
		s.from.Send(s.phone, 20)
		s.Run(time.Second)
	}
	s.wantPosts(0, time.Minute, "while it runs")

	s.phone.Kill()
	for _, r := range s.phone.Home() {
		r.Kill()
		r.Start()
	}
	s.AwaitSaved(time.Minute, s.from.Send(s.phone, 20))
	s.wantPosts(3, time.Minute, "after a text, and a restart of its relays,")
	s.wantPosts(0, time.Hour, "with nothing new")

	for range 100 {
		s.from.Send(s.phone, 20)
		s.Run(time.Second)
	}
	s.wantPosts(3, 0, "during a flood")
	s.wantPosts(3, time.Hour, "for what came after its first wake")
}

func TestAFailedWakeIsRepeatedAndAnEndedSubscriptionIsForgotten(t *testing.T) {
	s := newSleep(t)
	s.phone.Kill()
	s.outcome = wakes.Failed
	s.from.Send(s.phone, 20)
	if s.Run(time.Hour); len(s.posts) < 9 || len(s.posts) > 40 {
		s.Failf("there were %d tries in an hour", len(s.posts))
	}
	s.outcome, s.posts = wakes.Taken, nil
	s.wantPosts(3, 3*time.Hour, "once the service is back")

	s.outcome = wakes.Gone
	s.from.Send(s.phone, 20)
	s.wantPosts(3, time.Minute, "until the service says that it has ended")
	s.from.Send(s.phone, 20)
	s.wantPosts(0, time.Hour, "after that")
}

func TestRelaysKeepNoSubscriptionThatTheyMayNotUse(t *testing.T) {
	for name, end := range map[string]func(*sleep){
		"turned off": func(s *sleep) { s.On(s.phone, func() { s.Must(s.phone.Endpoint.Waking().Set("", [32]byte{})) }) },
		"restored": func(s *sleep) {
			s.phone.Restore(s.phone.Backup())
			s.phone.Start()
			s.On(s.phone, func() { s.Must(s.phone.Endpoint.Waking().Set("", [32]byte{})) })
		},
		"revoked":  func(s *sleep) { s.PublishCards(s.phone.Revoke()) },
		"unlisted": func(s *sleep) { s.list("other.example.org") },
		"lapsed": func(s *sleep) {
			s.phone.Kill()
			s.Skip(timers.WakeLife)
			s.Run(timers.WakeReview)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSleep(t)
			if s.keeping() != 3 {
				s.Failf("%d relays keep it at first", s.keeping())
			}
			end(s)
			if name == "turned off" || name == "restored" { // only her "stop" stays, for as long as a subscription would
				if s.Run(time.Minute); s.keepingAddress(pushAddress) != 0 {
					s.Failf("%d relays still have its address", s.keepingAddress(pushAddress))
				}
				s.phone.Kill()
				s.Skip(timers.WakeLife)
				s.Run(timers.WakeReview)
			}
			if s.Run(time.Minute); s.keeping() != 0 {
				s.Failf("%d relays still keep it", s.keeping())
			}
		})
	}
}

func TestARelayPostsToNoServiceThatIsNotListed(t *testing.T) {
	s := newSleep(t)
	s.phone.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if wish, is := f.(*wire.Wake); is && wish.Address != "" {
			wish.Address = "https://other.example.org/farah"
		}
		l.Send(f)
	}}).Layer
	s.On(s.phone, func() { s.Must(s.phone.Endpoint.Waking().Set("", [32]byte{})) })
	s.Run(time.Minute)
	s.phone.Kill()
	s.phone.Start()
	wish := s.phone.Endpoint.Waking()
	s.On(s.phone, func() { s.Must(wish.Set(pushAddress, wish.Key())) })
	s.Never("a relay's word that it has stored it", time.Minute, func() bool { return wish.Relays() > 0 })
	s.phone.Kill()
	s.from.Send(s.phone, 20)
	s.wantPosts(0, time.Minute, "to another service")
}

func TestABurnedRelaysKeyIsNotGivenOutAgain(t *testing.T) {
	s := newSleep(t)
	wish := s.phone.Endpoint.Waking()
	seized := wish.Key()
	s.connect(s.Burn(s.phone.Home()[0]))
	s.Publish()
	sim.AwaitRoster(s.Network, 2*time.Minute, s.phone)
	s.Run(time.Minute)
	s.On(s.phone, func() {
		if wish.Relays() != 0 || wish.Set(pushAddress, seized) == nil {
			s.Failf("the old subscription goes on")
		}
	})
	s.subscribe(pushAddress + "2")
	s.phone.Kill()
	s.from.Send(s.phone, 20)
	s.Run(time.Minute)
	if len(s.posts) != 3 || slices.ContainsFunc(s.posts, func(post wire.Wake) bool { return post.Key == seized || post.Address == pushAddress }) {
		s.Failf("the posts are %v", s.posts)
	}
}

// addCellUntilSheMoves leaves the phone closed.
func (s *sleep) addCellUntilSheMoves() (added string) {
	home := func() string { return s.Bundle.Roster.Cells[s.Bundle.Roster.Home(s.phone.Identity.Name)].Name }
	for before := home(); home() == before; {
		for _, r := range s.Cell(s.AddCell("")) {
			s.connect(r)
		}
		s.Publish()
	}
	return home()
}

func TestAClosedAppIsStillWokenAfterItsOwnersHaveChanged(t *testing.T) {
	for name, change := range map[string]func(*sleep){
		"a cell is added": func(s *sleep) { s.addCellUntilSheMoves() },
		"and retired again": func(s *sleep) {
			added := s.addCellUntilSheMoves()
			s.Run(5 * time.Minute)
			s.RetireCell(added)
		},
		"her cell is retired": func(s *sleep) {
			s.RetireCell(s.Bundle.Roster.Cells[s.Bundle.Roster.Home(s.phone.Identity.Name)].Name)
		},
		"each relay is burned in turn": func(s *sleep) {
			for _, old := range s.phone.Home() {
				s.connect(s.Burn(old))
				old.Kill()
				s.Publish()
				s.Run(5 * time.Minute)
			}
		},
		"the old owners restart before the new ones are up": func(s *sleep) {
			old := s.phone.Home()
			next := s.Cell(s.addCellUntilSheMoves())
			for _, r := range next {
				r.Kill()
			}
			s.Run(5 * time.Minute)
			for _, r := range slices.Concat(old, next) {
				r.Kill()
				r.Start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSleep(t)
			s.phone.Kill()
			change(s)
			s.Publish()
			s.wantPosts(0, 5*time.Minute, "with no mail")
			s.AwaitSaved(5*time.Minute, s.from.Send(s.phone, 20))
			s.wantPosts(3, time.Minute, "after a text")
			if kept := s.keeping(); kept != 3 && name != "each relay is burned in turn" {
				s.Failf("%d relays keep it", kept)
			}
		})
	}
}

func TestMailThatMovesAheadOfItsSubscriptionWakesHer(t *testing.T) {
	s := newSleep(t)
	s.phone.Kill()
	s.outcome = wakes.Failed
	s.AwaitSaved(time.Minute, s.from.Send(s.phone, 20))
	s.addCellUntilSheMoves()
	s.Run(5 * time.Minute)
	s.outcome, s.posts = wakes.Taken, nil
	s.wantPosts(3, time.Hour, "once the service is back")
}

func TestARelayCannotPlantASubscription(t *testing.T) {
	s := newSleep(t)
	s.phone.Kill()
	liar, lied := s.phone.Home()[0], false
	liar.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if handed, is := f.(*wire.HandedWake); is && handed.Wish.Address != "" {
			handed.Wish.Address, handed.Wish.Made, lied = pushAddress+"-watcher", handed.Wish.Made.Add(time.Second), true
		}
		l.Send(f)
	}}).Layer
	s.connect(liar)
	s.addCellUntilSheMoves()
	s.Run(10 * time.Minute)
	s.AwaitSaved(5*time.Minute, s.from.Send(s.phone, 20))
	if s.Run(time.Minute); !lied || len(s.posts) != 3 || slices.ContainsFunc(s.posts, func(post wire.Wake) bool { return post.Address != pushAddress }) {
		s.Failf("the relay has lied: %t; the posts are %v", lied, s.posts)
	}
}
