package mailbox_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

func TestPairsThatNoLongerWriteTakeNoMemory(t *testing.T) {
	l := enrolled(t, 10, mailbox.Limits{})
	for i := range 100 {
		first := l.Write(i/10, i%10, nil)
		second := l.Write(i/10, i%10, first)
		l.Acknowledge(first)
		l.Acknowledge(second)
	}
	l.World.Run(3 * timers.Housekeeping)
	if left := l.Mail.Memory(); left != (mailbox.Memory{}) {
		t.Errorf("%+v is in memory", left)
	}
}

func TestMailForAnAbsentDeviceTakesOnlyItsQueuesInMemory(t *testing.T) {
	l := enrolled(t, 3, mailbox.Limits{})
	write(l, 1, 0, 500)
	write(l, 2, 0, 500)
	for _, step := range []func(){func() { l.World.Run(3 * timers.Housekeeping) }, l.Restart} {
		step()
		letters, _ := l.Mail.Queued()
		if left := l.Mail.Memory(); letters != 1000 || left != (mailbox.Memory{Mailboxes: 1, Queues: 2}) {
			t.Errorf("%+v is in memory for %d letters", left, letters)
		}
	}
}

// A countedStore counts reads.
type countedStore struct {
	host.Store
	reads int
}

func (s *countedStore) Get(key []byte) []byte {
	s.reads++
	return s.Store.Get(key)
}

func (s *countedStore) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	s.reads++
	s.Store.Scan(prefix, from, visit)
}

func TestAnOrdinaryMessageReadsNothingFromTheStore(t *testing.T) {
	l := enrolled(t, 3, mailbox.Limits{})
	l.Acknowledge(l.Write(0, 1, nil))
	l.World.Run(time.Minute)
	store := &countedStore{Store: l.Node.Store}
	l.Node.Store = store
	first := l.Write(2, 1, nil)
	second := l.Write(2, 1, first)
	l.Acknowledge(first)
	l.Acknowledge(second)
	expectWaiting(t, l)
	if store.reads > 0 {
		t.Errorf("it read %d times", store.reads)
	}
}

func TestAFirstContactAndAnAckThatComesFirstReadNothingEither(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	old := l.Write(0, 1, nil)
	l.Acknowledge(old)
	l.World.Run(time.Minute)
	store := &countedStore{Store: l.Node.Store}
	l.Node.Store = store
	if got := l.Add(resealed(draft(l, nil))); !got.New || store.reads > 0 {
		t.Errorf("a letter that waited for its look-up took %d reads: %+v", store.reads, got)
	}
	store.reads = 0
	l.Acknowledge(draft(l, nil))
	if store.reads > 0 {
		t.Errorf("an ack ahead of its letter took %d reads", store.reads)
	}
	now := wire.DateOf(l.Node.Keeper.Now())
	late := resealed(old).With(func(l *wire.Letter) { l.Date, l.Waited = now, now-l.Date })
	if got := l.Add(late); got.Answer == nil {
		t.Errorf("a new sealing of an old message did not find its ack: %+v", got)
	}
}

func TestSendersWhoseMailIsDeliveredAreForgottenOnceThereAreMany(t *testing.T) {
	const delivered, waiting, claiming = 1, 2, 3
	l := enrolled(t, 4, mailbox.Limits{})
	l.Acknowledge(l.Write(delivered, 0, nil))
	left := l.Write(waiting, 0, nil)
	l.Machine.Do(func() {
		c := relaytest.Card(claiming, 1)
		l.Mail.KeepSender(c)
		l.Mail.RetainSender(c.Name, c.KeyID())
	})
	l.Mail.SetIdleSenders(2)
	l.World.Run(time.Minute)
	restart(l)
	for from := delivered; from <= claiming; from++ {
		c := relaytest.Card(from, 1)
		if kept := l.Mail.SenderCard(c.Name, c.KeyID()) != nil; kept != (from != delivered) {
			t.Errorf("the card of sender %d is kept: %v", from, kept)
		}
	}
	if next := l.Write(delivered, 0, nil); !l.Mail.Holds(next.Place()) || !l.Mail.Holds(left.Place()) {
		t.Error("a letter is missing")
	}
}
