package mailbox_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// handOffFirstMailbox makes that of device 0 spare, and leaves that of device 1 where it is.
func handOffFirstMailbox(l *relaytest.Lone) {
	l.Publish(func(r *roster.Roster) {
		var added roster.Cell
		for seat := range added.Relays {
			added.Relays[seat], _ = rostertest.NewRelay(l.World, fmt.Sprint("added-", seat))
		}
		r.Cells = append(r.Cells, added)
		last := len(r.Cells) - 1
		for i := 0; i == 0 || r.Home(relaytest.Card(0, 1).Name) != last || r.Home(relaytest.Card(1, 1).Name) == last; i++ {
			r.Cells[last].Name = fmt.Sprint("added", i)
		}
	})
	l.Machine.Do(func() { l.Mail.HandedOff(len(l.Node.Roster().Cells) - 1) })
}

// A purge goes in many steps. They must not use up the ten minutes for which another mailbox's
// card is doubted, or a relay that is short of room would delete a new phone's mail with the rest.
func TestALongPurgeShortensNoDoubt(t *testing.T) {
	l := enrolled(t, 1, mailbox.Limits{})
	for from := range mailbox.CardDoubts {
		write(l, from, 0, mailbox.PurgedATurn)
	}
	forNewPhone := l.NewLetter(relaytest.Card(2, 1), relaytest.Card(1, 2), nil, 0)
	l.Add(forNewPhone)
	handOffFirstMailbox(l)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(1, 1)) })
	l.Mail.SetDiskReserve(2 * l.Machine.Disk.Capacity)
	l.World.Run(time.Minute)
	if left := l.Mail.Memory().Mailboxes; left != 1 || !l.Mail.Holds(forNewPhone.Place()) {
		t.Errorf("%d mailboxes are left, and the new phone's has its letter: %v", left, l.Mail.Holds(forNewPhone.Place()))
	}
}

// No peer would take mail whose enroller is in no roster that it can be shown, so a relay that
// offered it would never be settled.
func TestASenderThatNoRosterProvesIsNotCompared(t *testing.T) {
	l := relaytest.New(t)
	disowned := relaytest.Card(1, 1)
	disowned.Enroller[0]++
	made := l.NewLetter(disowned, relaytest.Card(2, 1), nil, 0)
	l.Add(made)
	expectWaiting(t, l, made)
	if relaytest.Digest(l.Mail) != (wire.Digest{}) {
		t.Error("it is compared")
	}
}

func TestAReplacementIsToldOnlyOfMailThatNobodyWillSendAgain(t *testing.T) {
	const absent, revoked, resent, delivered = 1, 2, 3, 4
	l := enrolled(t, 5, mailbox.Limits{})
	old := make(map[int]*relaytest.Letter)
	for from := absent; from <= delivered; from++ {
		old[from] = l.Write(from, 0, nil)
	}
	next := relaytest.Card(0, 2)
	l.Machine.Do(func() {
		l.Cards.Learn(next)
		l.Cards.Learn(relaytest.Card(revoked, 2))
	})
	forNext := func(l *wire.Letter) { l.Again, l.ToKey = true, next.KeyID() }
	l.Add(old[resent].With(forNext))
	l.Acknowledge(old[delivered].With(forNext))

	expect := func(after string, want ...int) {
		t.Helper()
		got := l.Mail.Stranded(mailbox.Address{Name: next.Name, Key: next.KeyID()}, after, 10)
		if !slices.EqualFunc(got, want, func(s wire.Sender, from int) bool { return s.From == old[from].From }) {
			t.Errorf("%d senders are listed after %q, and not %v", len(got), after, want)
		}
	}
	expect("", revoked)
	l.World.Run(timers.SenderAway + time.Minute)
	expect("", absent, revoked)
	expect(old[absent].From, revoked)
}

// The mailbox may yet come back, and nobody would take the letters behind a gap.
func TestAPurgeThatStopsHalfwayLeavesNoGap(t *testing.T) {
	const letters = 3*mailbox.PurgedATurn + 10
	l := enrolled(t, 1, mailbox.Limits{})
	write(l, 1, 0, letters)
	old := relaytest.Card(0, 1)
	q := l.Mail.Queue(mailbox.Address{Name: old.Name, Key: old.KeyID()}, relaytest.Card(1, 1).Name)
	handOffFirstMailbox(l)
	for left := letters; left > 0; left = q.Len() {
		l.Mail.SetDiskReserve(2 * l.Machine.Disk.Capacity)
		for waited := time.Duration(0); q.Len() == left; waited += time.Millisecond {
			if waited > time.Minute {
				t.Fatalf("%d letters are not purged", left)
			}
			l.World.Run(time.Millisecond)
		}
		l.Mail.SetDiskReserve(0)
		l.World.Run(time.Minute)
		q.Each(wire.Ref{}, func(e mailbox.Entry) bool {
			if !e.After.IsZero() && !l.Mail.Holds(q.Place(e.After)) {
				t.Fatalf("%d letters are left behind a gap", q.Len())
			}
			return true
		})
	}
}

// Owners purge at different times, and would otherwise give each other the mail back for ever.
func TestALostPhonesMailIsNotWantedAgainOnceItIsPurged(t *testing.T) {
	l := enrolled(t, 1, mailbox.Limits{})
	left := l.Write(1, 0, nil)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(0, 2)) })
	l.World.Run(rostertest.MaxLife + time.Hour)
	l.Publish(nil)
	l.World.Run(time.Minute)
	if holding := l.Mail.Holding(left.Place()); holding != (wire.LetterHolding{Purged: true}) {
		t.Errorf("it replies %+v", holding)
	}
}
