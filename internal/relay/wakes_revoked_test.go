package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/relay/wakes"
)

func TestARevokedPhoneIsNotWokenByARetryNorByARelayThatWasDown(t *testing.T) {
	s := newSleep(t)
	s.phone.Kill()
	s.outcome = wakes.Failed
	s.AwaitSaved(time.Minute, s.from.Send(s.phone, 20))
	if s.Run(time.Minute); len(s.posts) == 0 {
		s.Failf("no relay has tried to wake it")
	}
	down := s.phone.Home()[1]
	down.Kill()
	s.PublishCards(s.phone.Revoke())
	s.Run(time.Minute)
	s.posts = nil
	down.Start()
	s.from.Send(s.phone, 20)
	if s.wantPosts(0, time.Hour, "after its revocation"); s.keeping() != 0 {
		s.Failf("%d relays still keep its address", s.keeping())
	}
}
