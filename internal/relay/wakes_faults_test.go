package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/relay/wakes"
)

func (s *sleep) restartOwners() {
	for _, r := range s.phone.Home() {
		r.Kill()
		r.Start()
		s.Run(time.Second)
	}
}

func TestAWakeThatIsOwedOutlastsRestartsAndOneThatWasTakenIsNotRepeated(t *testing.T) {
	s := newSleep(t)
	s.phone.Kill()
	s.outcome = wakes.Failed
	s.AwaitSaved(time.Minute, s.from.Send(s.phone, 20))
	s.wantPosts(3, time.Minute, "while the service is down")
	s.restartOwners()
	s.outcome = wakes.Taken
	s.wantPosts(3, 5*time.Minute, "after the restarts")
	s.restartOwners()
	s.wantPosts(0, 5*time.Minute, "after further restarts")

	s.AwaitSaved(time.Minute, s.from.Send(s.phone, 20))
	s.Run(3 * time.Second)
	s.restartOwners()
	s.wantPosts(3, 5*time.Minute, "for a text that came just before them")
}

func TestAFailedPostKeepsTheGapAndTheServicesPause(t *testing.T) {
	for pause, quiet := range map[time.Duration]time.Duration{0: 80 * time.Second, 10 * time.Minute: 9 * time.Minute} {
		s := newSleep(t)
		s.phone.Kill()
		s.outcome, s.pause = wakes.Failed, pause
		s.from.Send(s.phone, 20)
		s.wantPosts(3, 30*time.Second, "at first")
		s.from.Send(s.phone, 20)
		s.wantPosts(0, quiet, "during the pause")
		s.wantPosts(3, time.Minute, "after it")
	}
}

func TestAnAppLearnsThatTheServiceHasRejectedItsSubscription(t *testing.T) {
	for _, outcome := range []wakes.Outcome{wakes.Gone, wakes.Refused} {
		s := newSleep(t)
		s.phone.Kill()
		s.outcome = outcome
		s.from.Send(s.phone, 20)
		s.wantPosts(3, time.Minute, "at first")
		if kept := s.keepingAddress(pushAddress); outcome == wakes.Gone && kept > 0 {
			s.Failf("%d relays keep the ended address", kept)
		}
		s.restartOwners()
		s.phone.Start()
		wish := s.phone.Endpoint.Waking()
		s.On(s.phone, func() { s.Must(wish.Set(pushAddress, wish.Key())) })
		s.Never("word that it is on", time.Minute, func() bool { return wish.Relays() > 0 })
		if !wish.Rejected() {
			s.Failf("the app is not told")
		}
		s.subscribe(pushAddress + "2")
		s.phone.Kill()
		s.outcome, s.posts = wakes.Taken, nil
		s.from.Send(s.phone, 20)
		s.wantPosts(3, 30*time.Second, "to the new subscription")
	}
}
