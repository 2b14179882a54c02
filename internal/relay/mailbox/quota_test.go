package mailbox_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

const letterSize = 400

// write stores a chain of letters, and counts those that were taken.
func write(l *relaytest.Lone, from, to, letters int) (taken int) {
	var after *relaytest.Letter
	for ; taken < letters; taken++ {
		after = l.NewLetter(relaytest.Card(from, 1), relaytest.Card(to, 1), after, letterSize)
		if !l.Add(after).New {
			break
		}
	}
	l.World.Run(20 * time.Millisecond) // for the disk
	return taken
}

func TestAbsentRecipientsNeverLockASenderOut(t *testing.T) {
	const absent, alerts, colleague = 20, 100, 21
	for name, limits := range map[string]mailbox.Limits{"queues": mailbox.QueueLimit(10), "bytes": {SenderBytes: 400_000}} {
		l := enrolled(t, absent+2, limits)
		total := 0
		for to := 1; to <= absent; to++ {
			total += write(l, 0, to, alerts)
		}
		if limits.SenderBytes > 0 && (total == absent*alerts || int64(total)*letterSize > 2*limits.SenderBytes) {
			t.Errorf("%s: the sender holds %d letters", name, total)
		}
		if taken := write(l, 0, colleague, 40); taken != 40 {
			t.Errorf("%s: %d of 40 notes to a colleague were taken", name, taken)
		}
		if taken := write(l, 0, colleague+1, 40); taken != 0 {
			t.Errorf("%s: %d notes to a name without a card were taken", name, taken)
		}
	}
}

func TestALetterWithTheDateOfAConvertedOneCountsLikeAnyOther(t *testing.T) {
	const fit = 20
	l := enrolled(t, 2, mailbox.Limits{SenderBytes: fit * letterSize})
	var after *relaytest.Letter
	var taken int64
	for ; taken < 10*fit; taken++ {
		after = l.NewLetter(relaytest.Card(0, 1), relaytest.Card(1, 1), after, letterSize).With(func(l *wire.Letter) { l.Date = wire.Date(1 + taken) })
		if !l.Add(after).New {
			break
		}
		restart(l)
	}
	if queued, _ := l.Mail.Queued(); taken < fit || taken > 2*fit || queued != taken {
		t.Errorf("%d letters fit, %d were taken, and %d are counted", fit, taken, queued)
	}
}

func TestRevokingRecipientsFreesTheirSendersQuota(t *testing.T) {
	const absent = 10
	l := enrolled(t, absent+2, mailbox.Limits{SenderBytes: 1000 * letterSize})
	for to := 1; to <= absent; to++ {
		write(l, 0, to, 1000/absent)
	}
	l.Machine.Do(func() {
		for to := 1; to <= absent; to++ {
			l.Cards.Learn(relaytest.Card(to, 2))
		}
	})
	for i, step := range []func(*relaytest.Lone){func(*relaytest.Lone) {}, restart} {
		step(l)
		if taken := write(l, 0, absent+2+i, 40); taken != 40 {
			t.Errorf("step %d: %d of 40 were taken", i, taken)
		}
	}
}

func TestAFewSendersCannotShutAMailbox(t *testing.T) {
	l := enrolled(t, 10, mailbox.Limits{MailboxBytes: 500 * letterSize})
	if taken := write(l, 1, 0, 1000); taken != 500 {
		t.Errorf("the mailbox took %d letters", taken)
	}
	if taken := write(l, 2, 0, 1000); taken != 50 {
		t.Errorf("another sender's share was %d letters", taken)
	}
}

func TestAFullQueueHasRoomForAFewLettersThatCanBeTakenAtOnce(t *testing.T) {
	l := enrolled(t, 2, mailbox.LetterLimit(10))
	taken := write(l, 0, 1, 20)
	for range 10 {
		taken += write(l, 0, 1, 20)
	}
	if taken != 10+4 {
		t.Errorf("%d letters were taken", taken)
	}
}

// A stolen phone writes to keys that nobody has, and a lying relay hands the mail in.
func TestMailThatIsSetAsideStaysCharged(t *testing.T) {
	const quota = 10_000
	l := enrolled(t, 3, mailbox.Limits{SenderBytes: quota})
	held := 0
	for made := range 100 {
		handed := l.NewLetter(relaytest.Card(0, 1), relaytest.Card(1, uint64(2+made)), nil, 4000)
		l.Machine.Do(func() {
			if l.Mail.Add(&handed.Letter, handed.Ref, handed.Sender, mailbox.ForHandOffs(1)).New {
				held += 4000
			}
		})
		if made%10 == 9 {
			l.World.Run(timers.CardDoubt + time.Minute)
		}
		if made == 49 {
			l.Restart()
		}
	}
	if held < 8*quota || held > 9*quota {
		t.Errorf("the relay holds %d bytes against a quota of %d", held, quota)
	}
	if taken := write(l, 0, 2, 20); taken != 20 {
		t.Errorf("what is set aside let only %d of 20 other letters in", taken)
	}
}

func TestAnAckRefundsExactlyItsLetterEvenAfterARestart(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	var chain []*relaytest.Letter
	var after *relaytest.Letter
	for _, size := range []int{300, 400, 500, 4000} {
		after = l.NewLetter(relaytest.Card(0, 1), relaytest.Card(1, 1), after, size)
		l.Add(after)
		chain = append(chain, after)
	}
	for i, want := range []int64{4900, 4500, 4000, 0} {
		l.Acknowledge(chain[i])
		if got := l.Mail.Waiting(after.To)[0].Bytes; got != want {
			t.Errorf("after %d acks %d bytes are charged, not %d", i+1, got, want)
		}
		restart(l)
	}
}

func TestAFormerPhonesMailCountsAsWaitingUntilItIsSentAgain(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	first := l.Write(0, 1, nil)
	l.Write(0, 1, first)
	expect := func(when string, want int64) {
		t.Helper()
		if got := l.Mail.Waiting(first.To)[0].Letters; got != want {
			t.Errorf("%s, %d letters wait, not %d", when, got, want)
		}
	}
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(1, 2)) })
	expect("once the phone is replaced", 2)
	again := first.With(func(l *wire.Letter) { l.ToKey = relaytest.Card(1, 2).KeyID() })
	l.Add(again)
	expect("once one is sent again", 2)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(1, 3)) })
	expect("once that phone is replaced too", 2)
	again = first.With(func(l *wire.Letter) { l.ToKey = relaytest.Card(1, 3).KeyID() })
	l.Add(again)
	l.Acknowledge(again)
	expect("once one is taken", 1)
}
