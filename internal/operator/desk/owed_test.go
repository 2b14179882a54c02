package desk_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestNothingIsRevokedOrWithdrawnOnTheWordOfANewCell(t *testing.T) {
	s := newScene(t, 1)
	s.replaced(s.there)
	lost := s.replaced(s.there)
	cut := s.moveApart()
	s.want(s.withdraw(s.here), desk.ErrNoOwners)
	s.want(s.revoke(s.here, sim.Online, false), desk.ErrNoted)
	cut.Heal()
	s.Await("the new cell to catch up", 2*time.Minute, s.Settled)
	for range 2 {
		s.want(s.republish(s.here), desk.ErrNewDevice)
		if !strings.Contains(s.owes(s.here), "NOT be revoked") {
			t.Fatal("the desk has forgotten what it owes")
		}
	}
	s.Must(s.revoke(s.here, sim.Online, false))
	s.wantServed(lost, false)
	if owed := s.owes(s.here); owed != "" {
		t.Error(owed)
	}
}

func TestARevocationThatHasSinceSpreadIsNotSaidToHaveFailed(t *testing.T) {
	s := newScene(t, 1)
	home := s.home()
	home[1].Kill()
	home[2].Kill()
	s.want(s.revoke(s.here, sim.Online, false), desk.ErrNoted)
	if owed := s.owes(s.here); !strings.Contains(owed, "NOT be revoked") {
		t.Errorf("while one relay has it, the desk says: %s", owed)
	}
	home[1].Start()
	home[2].Start()
	s.wantServed(s.first, false)
	if owed := s.owes(s.here); strings.Contains(owed, "NOT be revoked") || !strings.Contains(owed, "republish") {
		t.Errorf("once all have it, the desk says: %s", owed)
	}
}

func TestRevokeFailsWhileAnOwnerThatMayBeRunningLacksIt(t *testing.T) {
	s := newScene(t, 1)
	apart := s.home()[0]
	cut := s.Sever(apart, s.home()[1], s.home()[2])
	if s.revoke(s.here, func(j *sim.Job) { j.Reaches = func(r *sim.Relay) bool { return r != apart } }, false) == nil {
		t.Error("revoke succeeded")
	}
	s.wantServed(s.first, true)
	cut.Heal()
	s.Run(2 * time.Minute)
	s.wantServed(s.first, false)
	if owed := s.owes(s.here); owed != "" {
		t.Error(owed)
	}
}

func TestARevocationThatTheRelaysHaveLostIsOwedAgain(t *testing.T) {
	s := newScene(t, 1)
	s.Must(s.revoke(s.there, sim.Online, false))
	for _, r := range s.Seated() {
		r.Destroy()
	}
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Run(sim.Soon)
	s.Must(s.republishLast(s.here)) // in error
	if endings := s.register(s.there).Endings; len(endings) > 0 || !strings.Contains(s.owes(s.there), "republish") {
		t.Fatalf("the desk that revoked lists %v, and warns %q", endings, s.owes(s.there))
	}
	s.Must(s.republish(s.there))
	s.wantServed(s.first, false)
}

func TestADeskDoesNotStandInForACellThatIsOnlyOutOfReach(t *testing.T) {
	s := newScene(t, 2)
	s.Must(s.revoke(s.there, sim.Online, false))
	for _, r := range s.Seated() {
		if r.Cell == s.home()[0].Cell {
			r.Destroy()
		} else {
			r.Kill()
		}
	}
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Run(sim.Soon)
	if s.republish(s.here) == nil {
		t.Error("republish succeeded")
	}
	s.wantServed(s.first, false)
}

func TestAMistypedNameThatWasNotedIsNotCalledRevoked(t *testing.T) {
	s := newScene(t, 1)
	s.name = "amnia"
	s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
	s.want(s.republish(s.here), desk.ErrUnknown)
}

func TestARevocationThatIsNotPublishedIsNotInTheRegister(t *testing.T) {
	s := newScene(t, 1)
	s.want(s.revoke(s.here, dropping, false), desk.ErrNotStored)
	if register := s.register(s.here); !slices.Contains(register.Holders, s.name) || len(register.Endings) > 0 {
		t.Errorf("the register has %+v", register)
	}
}

func TestANotedRevocationKillsAnotherDesksInvitation(t *testing.T) {
	s := newScene(t, 1)
	s.Must(s.revoke(s.there, sim.Online, false))
	made := s.invite(s.there, time.Hour)
	s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
	s.Must(s.republish(s.here))
	if r := s.redeem(s.there, sim.Online, made, s.newPhone()); r.Refusal != invite.Withdrawn {
		t.Errorf("the invitation came to %+v", r)
	}
}

func TestADesksOwnReplacementSettlesItsNote(t *testing.T) {
	s := newScene(t, 1)
	s.want(s.revoke(s.here, offline, true), desk.ErrNoted)
	next := s.replaced(s.here)
	if owed := s.owes(s.here); owed != "" {
		t.Error(owed)
	}
	s.Must(s.republish(s.here))
	s.wantServed(next, true)
	if !slices.ContainsFunc(s.register(s.there).Endings, func(e desk.Ending) bool { return e.Wipe }) {
		t.Error("the order to wipe is lost")
	}
}

func TestANotedRevocationOutlastsItsEnroller(t *testing.T) {
	for _, retire := range []bool{false, true} {
		s := newScene(t, 1)
		s.want(s.revoke(s.there, offline, true), desk.ErrNoted)
		next := s.changeEnroller(retire)
		for _, from := range []*sim.Desk{s.here, s.there} {
			_, err := s.adopt(next, from)
			s.Must(err)
		}
		s.wantServed(s.first, false)
		if !slices.ContainsFunc(s.register(next).Endings, func(e desk.Ending) bool { return e.Wipe && !e.Void }) {
			t.Errorf("retired: %v, and the order to wipe is lost", retire)
		}
	}
}

func TestAdoptTakesOverANoteThatDoesNotKnowThePhone(t *testing.T) {
	s := newScene(t, 1)
	s.replaced(s.here)
	s.want(s.revoke(s.there, offline, false), desk.ErrNoted)
	next := s.changeEnroller(true)
	_, err := s.adopt(next, s.there)
	s.want(err, desk.ErrNewDevice)
	if s.owes(next) == "" {
		t.Error("the new desk owes nothing")
	}
}

func TestARevocationBeatsACardOfTheFirstReleaseThatNoRelayHasSeen(t *testing.T) {
	for _, noted := range []bool{false, true} {
		s := newScene(t, 1)
		s.PublishCards(s.dated(0).Card)
		s.Run(sim.Soon)
		stolen := s.dated(100)
		if noted {
			s.Must(s.republish(s.here)) // so that it knows the phone
			s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
			s.Must(s.republish(s.here))
		} else {
			s.Must(s.revoke(s.here, sim.Online, false))
		}
		s.Must(s.republish(s.firstRelease(stolen.Card)))
		s.wantServed(stolen, false)
	}
}

func TestALateRevocationOfTheFirstReleaseSparesTheNextPhone(t *testing.T) {
	for _, byEarlierRelease := range []bool{false, true} {
		s := newScene(t, 1)
		lost, next := s.dated(0), s.newPhone()
		s.PublishCards(lost.Card)
		s.Run(sim.Soon)
		if byEarlierRelease {
			next.Card.SetTerms(card.Terms{Signed: s.Time()})
			next.Card = card.Reissue(sim.NetworkName, s.Enroller, next.Card, lost.Card.Serial+1)
			s.PublishCards(next.Card)
			s.Run(sim.Soon)
		} else {
			next = s.replaced(s.here)
		}
		err := s.republish(s.firstRelease(card.Revoke(sim.NetworkName, s.Enroller, lost.Card, lost.Card.Serial+100)))
		if byEarlierRelease {
			s.want(err, desk.ErrNewDevice)
		}
		s.wantServed(next, true)
	}
}

func TestARevocationThatFailedTwiceSparesTheNextPhone(t *testing.T) {
	s := newScene(t, 1)
	for range 2 {
		s.want(s.revoke(s.here, dropping, true), desk.ErrNotStored)
	}
	next := s.replaced(s.there)
	s.want(s.republish(s.here), desk.ErrNewDevice)
	s.wantServed(next, true)
}

func TestWithdrawTakesBackACardThatReachedNobody(t *testing.T) {
	s := newScene(t, 1)
	s.want(s.redeem(s.here, dropping, s.invite(s.here, time.Hour), s.newPhone()).Err, desk.ErrNotStored)
	s.Must(s.withdraw(s.here))
	s.wantServed(s.first, true)
}

func TestTheLoserOfARaceGivesWayWhenItIsRunAgain(t *testing.T) {
	s := newScene(t, 1)
	loser := s.newPhone()
	var signed []*card.Card
	s.want(s.replace(s.here, func(j *sim.Job) {
		dropping(j)
		j.Gave = func(c *card.Card) { signed = append(signed, c) }
	}, loser), desk.ErrNotStored)
	winner := s.replaced(s.there)
	s.PublishCards(signed...)
	s.wantServed(winner, false)
	_, _ = s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Enrol(t.Context(), s.Bundle, []*card.Request{loser.Identity.Public()}, desk.Leave{})
	})
	s.wantServed(winner, true)
}

func TestAdoptNamesAnEnrolmentThatWasUnderWayInTheBackup(t *testing.T) {
	s := newScene(t, 1)
	next := s.newPhone()
	s.want(s.replace(s.here, dropping, next), desk.ErrNotStored)
	backup := s.here.Copy("backup")
	s.Must(s.replace(s.here, sim.Online, next))
	conflicts, err := s.adopt(s.changeEnroller(false), backup)
	if err != nil || len(conflicts) != 1 || conflicts[0].Records[0].Key != next.Key {
		t.Errorf("adopt came to %+v, %v", conflicts, err)
	}
}

func TestAKeyDoesNotReplaceItself(t *testing.T) {
	s := newScene(t, 1)
	if s.replace(s.here, sim.Online, s.first) == nil {
		t.Error("the first phone replaced itself")
	}
	again := func(request *card.Request) error {
		_, err := s.do(s.here, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
			return d.Enrol(t.Context(), s.Bundle, []*card.Request{request}, desk.Leave{Replace: true, Again: true})
		})
		return err
	}
	if !errors.Is(again(s.first.Identity.Public()), desk.ErrSameKeys) {
		t.Error("a replacement that never was has been repeated")
	}
	made, next := s.invite(s.here, time.Hour), s.newPhone()
	if r := s.redeem(s.here, sim.Online, made, s.first); r.Refusal != invite.OldKeys {
		t.Errorf("the first phone's call came to %+v", r)
	}
	if r := s.redeem(s.here, sim.Online, made, next); r.Card == nil {
		t.Errorf("the invitation is spent: %+v", r)
	}
	last := s.replaced(s.here)
	if !errors.Is(s.replace(s.here, sim.Online, last), desk.ErrSameKeys) {
		t.Error("a replacement that has its pass replaced itself")
	}
	s.Must(again(last.Identity.Public()))
}

func TestInvitingAgainDoesNotShortenAnInvitation(t *testing.T) {
	s := newScene(t, 1)
	if long, again := s.invite(s.here, 48*time.Hour), s.invite(s.here, time.Hour); !again.Expires.Equal(long.Expires) {
		t.Errorf("it was to last until %v, and now ends at %v", long.Expires, again.Expires)
	}
}

func TestANotedOrderToWipeGoesNoFurtherThanItsOwnKeys(t *testing.T) {
	s := newScene(t, 1)
	s.want(s.revoke(s.here, offline, true), desk.ErrNoted)
	next := s.replaced(s.there)
	s.Must(s.revoke(s.here, sim.Online, false))
	var wiped []wire.KeyID
	for _, end := range s.register(s.there).Endings {
		if end.Wipe {
			wiped = append(wiped, end.Keys...)
		}
	}
	if !slices.Contains(wiped, s.first.Identity.KeyID()) || slices.Contains(wiped, next.Identity.KeyID()) {
		t.Errorf("the keys %x are wiped", wiped)
	}
}

// The relays are refilled from a ledger whose card is older than any that the other desk has seen.
func TestADeskKeepsItsNewerRecordsWhenRelaysShowAPhoneFromLongAgo(t *testing.T) {
	s := newScene(t, 1)
	oldest, stolen := s.dated(0), s.dated(100)
	s.PublishCards(stolen.Card)
	s.Run(sim.Soon)
	current := s.replaced(s.here)
	for _, r := range s.Seated() {
		r.Destroy()
	}
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Run(sim.Soon)
	s.Must(s.republishLast(s.firstRelease(oldest.Card)))
	s.Must(s.republish(s.here))
	s.wantServed(stolen, false)
	s.wantServed(current, true)
}

func TestRevokeFailsForASilentOwnerThoughAnotherCommandHasClosedItsNote(t *testing.T) {
	s := newScene(t, 1)
	apart := s.home()[0]
	s.Sever(apart, s.home()[1], s.home()[2])
	avoid := func(r *sim.Relay) bool { return r != apart }
	var err error
	signed, closed := false, false
	revoking := s.here.Job(func(j *sim.Job) {
		j.Reaches, j.Gave = avoid, func(*card.Card) {
			for signed = true; !closed; {
				j.Sleep(time.Millisecond)
			}
		}
		_, err = sim.Only(j.Desk.Revoke(t.Context(), s.Bundle, []string{s.name}, false))
	})
	s.Finish(revoking, s.here.Job(func(j *sim.Job) {
		for j.Reaches = avoid; !signed; {
			j.Sleep(time.Millisecond)
		}
		_, _ = j.Desk.Republish(t.Context(), s.Bundle)
		closed = true
	}))
	s.want(err, desk.ErrServed)
}

func TestRepublishDoesNotCloseTheNoteOfARevocationThatItHasNotPublished(t *testing.T) {
	s := newScene(t, 1)
	lost := s.replaced(s.here)
	for pauseAt := 1; pauseAt <= 4; pauseAt++ {
		d, uses, paused, failed := s.here.Copy("copy"), 0, false, false
		var outcomes []desk.Outcome
		republishing := d.Job(func(j *sim.Job) {
			j.Using = func() {
				for uses++; uses == pauseAt && !failed; j.Sleep(time.Millisecond) {
					paused = true
				}
			}
			j.Intercept = func(_ *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
				if slices.ContainsFunc(sim.RecordsIn(give...), func(c *card.Card) bool { return c.Revoked }) {
					return new(wire.Records) // the revocation never arrives
				}
				return nil
			}
			outcomes, _ = j.Desk.Republish(t.Context(), s.Bundle)
			paused = true
		})
		s.Finish(republishing, d.Job(func(j *sim.Job) {
			for dropping(j); !paused; {
				j.Sleep(time.Millisecond)
			}
			_, _ = j.Desk.Revoke(t.Context(), s.Bundle, []string{s.name}, false)
			failed = true
		}))
		if slices.ContainsFunc(outcomes, func(o desk.Outcome) bool { return o.Revoked && o.Err == nil }) && s.Serves(s.home()[0], lost.Card) {
			t.Errorf("paused at use %d of the ledger, it calls a working phone revoked", pauseAt)
		}
	}
}
