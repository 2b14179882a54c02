package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// queueOffline has a sender write two texts with no link, and backs it up.
func queueOffline(n *sim.Network, from, to *sim.Device) (texts []*sim.Message, backup sim.Backup, cut *sim.Cut) {
	from.Kill()
	cut = n.Confine(from)
	from.Start()
	texts = sim.SendSome(from, to, 2, 100)
	return texts, sim.BackUpAndRestart(from), cut
}

// restoreForReplacement returns what the new phone gets, from a backup that hears of no cancel. The simulation's checks don't know that this undoes one.
func restoreForReplacement(t *testing.T, n *sim.Network, from, to *sim.Device, backup sim.Backup) (got []*sim.Message) {
	from.Kill()
	next := replace(n, to)
	from.Unwatched, next.Unwatched = true, true
	hideCancels(n)
	from.Restore(backup)
	n.Run(3 * minute)
	for _, m := range next.Endpoint.Inbox(0, 999) {
		got = append(got, n.Marked(m.Body))
	}
	if status := from.Status(); status.Unsaved != 0 || status.Undelivered != 0 {
		t.Errorf("the sender counts %d unsaved and %d undelivered", status.Unsaved, status.Undelivered)
	}
	return got
}

func TestMailBehindACancelledTextDoesNotComeAgain(t *testing.T) {
	for _, cancels := range [][]int{{0}, {2}, {0, 1}, {3, 1}, {0, 2}, {0, 4}, {0, 1, 2, 3}} {
		t.Run(fmt.Sprint(cancels), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			acquainted(n, from, to)
			texts, _, cut := queueOffline(n, from, to)
			texts = append(texts, sim.SendSome(from, to, 3, 100)...)
			backup := sim.BackUpAndRestart(from)
			var owed []*sim.Message
			for _, i := range cancels {
				n.Must(cancel(from, texts[i]))
				sim.BackUpAndRestart(from)
			}
			for i, m := range texts {
				if slices.Contains(cancels, i) {
					owed = append(owed, m)
				}
			}
			cut.Heal()
			n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
			if got := restoreForReplacement(t, n, from, to, backup); !slices.Equal(got, owed) {
				t.Errorf("the new phone has %v, want %v", got, owed)
			}
		})
	}
}

// Stores fork, cancel and deliver at random. Whatever the last backup holds must reach one phone or the other.
func TestCancelsAndRestoresLoseNoMail(t *testing.T) {
	type state struct {
		backup        sim.Backup
		held, offline []*sim.Message
	}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			chance := rand.New(rand.NewPCG(seed, 0))
			acquainted(n, from, to)
			from.Unwatched, to.Unwatched = true, true
			texts, backup, cut := queueOffline(n, from, to)
			states := []state{{backup, texts, texts}}
			held, offline := slices.Clone(texts), slices.Clone(texts)
			for range 10 + chance.IntN(30) {
				switch step := chance.IntN(12); {
				case step < 4:
					m := from.Send(to, []int{100, 100, 5000}[chance.IntN(3)])
					n.Run(second)
					held, offline = append(held, m), append(offline, m)
				case step < 8 && len(offline) > 0:
					at := chance.IntN(len(offline))
					if m := offline[at]; cancel(from, m) == nil {
						held = slices.DeleteFunc(held, func(other *sim.Message) bool { return other == m })
					}
					offline = slices.Delete(offline, at, at+1)
				case step < 10:
					states = append(states, state{sim.BackUpAndRestart(from), slices.Clone(held), slices.Clone(offline)})
				case step == 10:
					old := states[chance.IntN(len(states))]
					from.Restore(old.backup)
					held, offline = slices.Clone(old.held), slices.Clone(old.offline)
				default:
					cut.Heal()
					n.Run(minute)
					from.Kill()
					cut, offline = n.Confine(from), nil
					from.Start()
				}
			}
			cut.Heal()
			had := len(to.Endpoint.Inbox(0, 999)) + chance.IntN(6)
			n.Within(minute, func() bool { return len(to.Endpoint.Inbox(0, 999)) > had })
			n.Run(time.Duration(chance.IntN(2)) * second)
			var taken []*sim.Message
			for _, m := range to.Endpoint.Inbox(0, 999) {
				taken = append(taken, n.Marked(m.Body))
			}
			to.Kill()
			last := states[chance.IntN(len(states))]
			got := restoreForReplacement(t, n, from, to, last.backup)
			for _, m := range last.held {
				if !slices.Contains(taken, m) && !slices.Contains(got, m) {
					t.Errorf("%s is lost: the old phone has %v, and the new one %v", m, taken, got)
				}
			}
		})
	}
}

func TestMailBehindACancelledTextDoesNotComeAgainAMinuteLater(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	from.Kill()
	cut := n.Confine(from)
	from.Start()
	texts := sim.SendSome(from, to, 3, 100)
	backup := sim.BackUpAndRestart(from)
	n.Must(cancel(from, texts[1]))
	cut.Heal()
	n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
	n.Run(minute)
	if got := restoreForReplacement(t, n, from, to, backup); !slices.Equal(got, texts[1:2]) {
		t.Errorf("the new phone has %v, want %v", got, texts[1:2])
	}
}

// cancelAroundABackup backs up three queued texts, queues more, and cancels some of them all. It returns what a
// replacement gets from that backup once the old phone has had the rest, and the one that it is owed.
func cancelAroundABackup(t *testing.T, more int, cancels ...int) (got, owed []*sim.Message) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	texts, _, cut := queueOffline(n, from, to)
	texts = append(texts, from.Send(to, 100))
	backup := sim.BackUpAndRestart(from)
	texts = append(texts, sim.SendSome(from, to, more, 100)...)
	n.Run(second)
	for _, i := range cancels {
		n.Must(cancel(from, texts[i]))
	}
	cut.Heal()
	n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
	return restoreForReplacement(t, n, from, to, backup), texts[cancels[0]:][:1]
}

func TestCancelsOfLaterTextsDoNotRepeatTheBackupsOwn(t *testing.T) {
	for _, cancels := range [][]int{{1, 4}, {0, 4, 3}} {
		if got, owed := cancelAroundABackup(t, 2, cancels...); !slices.Equal(got, owed) {
			t.Errorf("after the cancels %v the new phone has %v, want %v", cancels, got, owed)
		}
	}
}

// The old phone takes the first text behind a cancelled one, and none after it.
func TestAReplacementGetsExactlyTheTextsThatTheOldPhoneLacked(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	texts, _, cut := queueOffline(n, from, to)
	texts = append(texts, from.Send(to, 100))
	backup := sim.BackUpAndRestart(from)
	from.Send(to, 100)
	n.Run(second)
	n.Must(cancel(from, texts[0]))
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if letter, ok := f.(*wire.Deliver); ok && !to.Revoked && letter.Letter.ID != texts[1].Letters[0].Ref.ID {
			letter.Letter.Seal = make([]byte, len(letter.Letter.Seal))
		}
		return 0
	})
	cut.Heal()
	n.AwaitReceived(2*minute, texts[1])
	n.Run(minute)
	to.Kill()
	if got, want := restoreForReplacement(t, n, from, to, backup), []*sim.Message{texts[0], texts[2]}; !slices.Equal(got, want) {
		t.Errorf("the new phone has %v, want %v", got, want)
	}
}

func TestFirstTextsBehindACancelledOneDoNotComeAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	awaitAllDelivered(n, texts[1:])
	if got := restoreForReplacement(t, n, from, to, backup); len(got) != 1 {
		t.Errorf("the new phone has %v", got)
	}
}

func TestTextsDoNotComeAgainAfterCancelsOfLaterOnes(t *testing.T) {
	if got, owed := cancelAroundABackup(t, 3, 1, 3, 5); len(got) != len(owed) {
		t.Errorf("the new phone has %v, want %v", got, owed)
	}
}

func TestTextsDoNotComeAgainAfterTwoSalvages(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	_, backup, cut := queueOffline(n, from, to)
	from.Unwatched, to.Unwatched = true, true
	for range 2 {
		damaged := sim.BackUpAndRestart(from)
		damaged.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1}
		from.Restore(damaged)
	}
	cut.Heal()
	n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
	if got := restoreForReplacement(t, n, from, to, backup); len(got) != 0 {
		t.Errorf("the new phone has %v", got)
	}
}

func TestARestoredRecipientTakesNoTextFromItsGapAfterACancel(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	had, older := len(to.Inbox), sim.BackUpAndRestart(to)
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	awaitAllDelivered(n, texts[1:])
	from.Unwatched, to.Unwatched = true, true
	to.Restore(older)
	n.Run(minute)
	from.Restore(backup)
	n.Run(3 * minute)
	for _, m := range to.Endpoint.Inbox(0, 9)[had:] {
		if n.Marked(m.Body) == texts[1] {
			t.Errorf("the restored phone has %s again", texts[1])
		}
	}
}

func TestACancelledTextOfABackupGoesToOnlyOneReplacement(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	awaitAllDelivered(n, texts[1:])
	if got := restoreForReplacement(t, n, from, to, backup); len(got) != 1 {
		t.Fatalf("the second phone has %v", got)
	}
	if got := restoreForReplacement(t, n, from, n.Bearers[to.Identity.Name], backup); len(got) != 0 {
		t.Errorf("the third phone has %v", got)
	}
}

func cancel(d *sim.Device, m *sim.Message) (err error) {
	answered := false
	d.Do(func() {
		d.Endpoint.Cancel(m.Outgoing().Pos, func(_ report.Outgoing, refusal error) { answered, err = true, refusal })
	})
	d.Net.Await("an answer to the cancellation", sim.Soon, func() bool { return answered })
	return err
}

func TestAMessageThatHasNotLeftCanBeCancelled(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	left := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, left)
	from.Kill()
	away := n.Confine(from)
	from.Start()
	before, photo, after, last := from.Send(to, 100), from.Send(to, 300_000), from.Send(to, 9000), from.Send(to, 100)
	n.Run(second)
	backup := from.Backup()
	for m, want := range map[*sim.Message]error{left: report.ErrLeft, photo: nil, last: nil} {
		if err := cancel(from, m); err != want {
			t.Errorf("cancelling %s: %v", m, err)
		}
	}
	from.CutPower()
	from.Start()
	next := from.Send(to, 100)
	away.Heal()
	to.Start()
	n.AwaitReceived(minute, next)
	sim.WantInbox(t, to, left, before, after, next)
	if s := from.Status(); n.Within(sim.Soon, func() bool { s = from.Status(); return s.Undelivered == 0 }) && s.Unsaved != 0 {
		t.Errorf("its status is %+v", s)
	}

	to.Unwatched = true
	hideCancels(n)
	from.Restore(backup)
	n.Run(sim.Soon)
	if err := cancel(from, last); err != report.ErrLeft {
		t.Errorf("cancelling what may have left before a restore: %v", err)
	}
}
