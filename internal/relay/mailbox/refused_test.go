package mailbox_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func recall(l *relaytest.Lone, through wire.Serial) {
	l.Machine.Do(func() { l.Mail.Recall(draft(l, nil).Place().To, through, func() {}) })
}

func TestARefusalThatIsRecalledSetsNothingAsideAndALaterOneDoes(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	first, second := l.Write(0, 1, nil), l.Write(0, 1, nil)
	old := refusalOf(l, first)
	l.Take(old, mailbox.Arrival{})
	l.Take(refusalOf(l, second), mailbox.Arrival{})
	restart(l)
	expectWaiting(t, l)
	recall(l, old.Serial)
	l.Take(old, mailbox.Arrival{})
	expectWaiting(t, l, first)
	l.Take(refusalOf(l, first), mailbox.Arrival{})
	expectWaiting(t, l)
}

func TestALetterThatItsRefusalHasOvertakenIsStillKept(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	late := draft(l, nil)
	l.Take(refusalOf(l, late), mailbox.Arrival{})
	if got := l.Mail.Holding(late.Place()); got != (wire.LetterHolding{}) {
		t.Errorf("a cellmate that offers it is told %+v", got)
	}
	if got := l.Add(late); got.Refusal == nil || !l.Mail.Holding(late.Place()).Held {
		t.Errorf("%+v", got)
	}
	expectWaiting(t, l)
	l.Acknowledge(late)
	if rows := rowsIn(l, node.RefusedTable) + rowsIn(l, node.LetterBodyTable); rows > 0 || !l.Mail.Empty() {
		t.Errorf("%d rows have outlasted its ack", rows)
	}
}

func TestTwoPhonesCannotFillADiskByRefusing(t *testing.T) {
	const quota = 100
	l := enrolled(t, 2, mailbox.Limits{SenderBytes: quota * mailbox.LetterOverhead})
	for range 10 * quota {
		made := draft(l, nil)
		l.Add(made)
		l.Take(refusalOf(l, made), mailbox.Arrival{})
	}
	if kept := rowsIn(l, node.LetterBodyTable); kept < quota || kept > 2*quota {
		t.Errorf("%d letters are kept under a quota of %d", kept, quota)
	}
}

func TestAQuotaFullOfRefusedLettersLetsThemBeSealedAgain(t *testing.T) {
	const quota = 100
	l := enrolled(t, 2, mailbox.Limits{SenderBytes: quota * mailbox.LetterOverhead})
	var refused []*relaytest.Letter
	for range quota {
		made := l.Write(0, 1, nil)
		l.Take(refusalOf(l, made), mailbox.Arrival{})
		refused = append(refused, made)
	}
	for _, made := range refused {
		if got := l.Add(resealed(made)); !got.New {
			t.Fatalf("%+v", got)
		}
		l.Acknowledge(made)
	}
}

func TestAMergeKeepsOnceALetterThatOnlyOneStoreHadSeenRefused(t *testing.T) {
	for _, intoRefused := range []bool{false, true} {
		l := enrolled(t, 2, mailbox.Limits{})
		made := l.Write(0, 1, nil)
		restart(l)
		into := l.Machine.Disk.Clone()
		l.Take(refusalOf(l, made), mailbox.Arrival{})
		restart(l)
		from := l.Machine.Disk.Clone()
		if intoRefused {
			into, from = from, into
		}
		into.Edit(func(into *world.Store) {
			from.Edit(func(from *world.Store) {
				for _, table := range mailbox.Tables {
					from.Scan([]byte{table}, nil, func(key, value []byte) bool { mailbox.MergeRow(into, from, key, value); return true })
				}
			})
		})
		l.Machine.Kill()
		l.Machine.Disk = into
		l.Restart()
		l.World.Run(time.Second)
		expectWaiting(t, l)
		recall(l, l.LastSerial)
		expectWaiting(t, l, made)
	}
}
