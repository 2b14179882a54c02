package mailstore_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

func expectStreams(t *testing.T, l *relaytest.Lone, warm, cold int) {
	t.Helper()
	if got := l.Mail.Tally(); got.Warm != warm || got.Listed != warm || got.Streams != warm+cold || got.Cold != cold {
		t.Fatalf("the store has %+v; want %d warm streams and %d cold", got, warm, cold)
	}
}

func TestGoingColdChangesNothingThatACellmateSees(t *testing.T) {
	const pairs = 3 * mailstore.CooledATurn
	l := relaytest.New(t)
	for i := range pairs {
		l.Deliver(i/10, i%10, 1)
	}
	l.Machine.Do(func() {
		relaytest.Write(l.Mail, relaytest.Card(0, 1), relaytest.Card(0, 1), 2, relaytest.Ack(0, 0, 2, 0))
	})
	expectStreams(t, l, pairs, 0)
	want := relaytest.Digest(l.Mail)
	for _, step := range []func(){func() { l.World.Run(2 * timers.ColdAfter) }, l.Restart} {
		step()
		l.Mail.ForgetDigests()
		if relaytest.Digest(l.Mail) != want || want == (wire.Digest{}) {
			t.Error("the digest changed")
		}
		ack := relaytest.Ack(7, 3, 1, 1)
		l.Mail.CompareAck(ack.Segment, ack)
		if l.Holding(ack.Segment).Ack != ack || len(l.Mail.BoundFor(0)) != 0 {
			t.Errorf("the ack is %v", l.Holding(ack.Segment))
		}
		expectStreams(t, l, 1, pairs-1)
	}
}

func TestAStreamWakesForItsSegmentOrItsPair(t *testing.T) {
	l := relaytest.New(t)
	first := l.Deliver(1, 2, 1)
	l.World.Run(2 * timers.ColdAfter)
	l.Machine.Do(func() { l.Mail.CompareAck(first, relaytest.Ack(1, 2, 1, 2)) })
	expectStreams(t, l, 1, 0)
	l.World.Run(2 * timers.ColdAfter)
	expectStreams(t, l, 0, 1)
	l.Restart()
	if l.Holding(first).Ack != relaytest.Ack(1, 2, 1, 2) {
		t.Errorf("the ack is %v", l.Holding(first))
	}

	second := l.Deliver(1, 2, 2)
	l.World.Run(2 * timers.ColdAfter)
	l.Restart()
	expectStreams(t, l, 0, 1)
	if l.Mail.Segment(first) != nil || l.Mail.Segment(second).Index() != 2 || l.Mail.Segment(second).SenderSegments() != 1 {
		t.Error("the new segment did not take the old one's place")
	}
}

func TestColdStreamsGoWithTheirMailbox(t *testing.T) {
	l := relaytest.New(t)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(2, 1)) })
	l.Deliver(1, 3, 1)
	alone := relaytest.Digest(l.Mail)
	lost := l.Deliver(1, 2, 1)
	l.World.Run(2 * timers.ColdAfter)
	both := relaytest.Digest(l.Mail)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(2, 2)) })
	if relaytest.Digest(l.Mail) != alone || both == alone {
		t.Error("a lost phone's acks are still compared")
	}
	l.Mail.SetDiskReserve(2 * l.Machine.Disk.Capacity) // so that what is set aside is purged
	l.World.Run(timers.CardDoubt + 2*timers.Housekeeping)
	l.Mail.SetDiskReserve(0)
	expectStreams(t, l, 0, 1)

	next := l.Deliver(1, 4, 1) // its mailbox takes the free number
	l.World.Run(2 * timers.ColdAfter)
	if l.Mail.Segment(lost) != nil || l.Mail.Segment(next).Stream().Mailbox().Name() != "device4" || l.Mail.Tally().MailboxNumbers != 2 {
		t.Error("the mailbox was not forgotten")
	}
}
