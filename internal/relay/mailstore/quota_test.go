package mailstore_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// enrolled starts a relay that knows the devices below a number.
func enrolled(t *testing.T, devices int, limits mailstore.Limits) *relaytest.Lone {
	l := relaytest.New(t)
	l.Limits = limits
	l.Restart()
	l.Machine.Do(func() {
		for device := range devices {
			l.Cards.Learn(relaytest.Card(device, 1))
		}
	})
	return l
}

// write stores a run of segments that each follow the last, and counts those that were taken.
func write(l *relaytest.Lone, from, to, segments int) (taken int) {
	l.Machine.Do(func() {
		header := wire.Header{To: relaytest.Card(to, 1).Name, ToKey: relaytest.Card(to, 1).KeyID()}
		for ; taken < segments; taken++ {
			anchor := relaytest.Ack(from, to, uint64(taken), 0)
			header.Index, header.Anchor = uint64(taken), anchor.Token
			seg := l.Mail.Draft(anchor.Segment, &header, relaytest.Card(from, 1))
			reason := seg.Add(&wire.Opening{Header: header}, &wire.OldLetter{Seq: 1, Body: make([]byte, 72)})
			seg.Release()
			if reason != wire.None {
				return
			}
			header.Prev, header.PrevLast = anchor.Segment, 1
		}
	})
	l.World.Run(20 * time.Millisecond) // for the disk
	return taken
}

func TestAbsentRecipientsNeverLockASenderOut(t *testing.T) {
	const absent, alerts, colleague = 20, 100, 21
	for name, limits := range map[string]mailstore.Limits{"segments": mailstore.SegmentLimit(1000), "bytes": {SenderBytes: 200_000}} {
		l := enrolled(t, absent+2, limits)
		total := 0
		for to := 1; to <= absent; to++ {
			total += write(l, 0, to, alerts)
		}
		if total == absent*alerts {
			t.Fatalf("%s: the quota was not reached", name)
		}
		if limits.SenderBytes > 0 && int64(total)*200 > 2*limits.SenderBytes {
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

func TestRevokingRecipientsFreesTheirSendersQuota(t *testing.T) {
	const absent = 10
	l := enrolled(t, absent+2, mailstore.SegmentLimit(1000))
	for to := 1; to <= absent; to++ {
		write(l, 0, to, 1000/absent)
	}
	l.Machine.Do(func() {
		for to := 1; to <= absent; to++ {
			l.Cards.Learn(relaytest.Card(to, 2))
		}
	})
	l.World.Run(time.Second)
	for i, step := range []func(){func() {}, l.Restart} {
		step()
		if taken := write(l, 0, absent+2+i, 40); taken != 40 {
			t.Errorf("step %d: %d of 40 were taken", i, taken)
		}
	}
}

func TestAFewSendersCannotShutAMailbox(t *testing.T) {
	l := enrolled(t, 10, mailstore.Limits{MailboxBytes: 100_000})
	if taken := write(l, 1, 0, 1000); taken != 500 {
		t.Errorf("the mailbox took %d letters of 200 bytes", taken)
	}
	if taken := write(l, 2, 0, 1000); taken != 50 {
		t.Errorf("another sender's share was %d letters", taken)
	}
}

// handIn stores a segment as a parcel would once it is checked.
func handIn(l *relaytest.Lone, to *card.Card, anchor wire.Ack, sizes ...int) (seg *mailstore.Segment) {
	packet := &wire.Packet{Ack: anchor, Opening: wire.Opening{Header: wire.Header{To: to.Name, ToKey: to.KeyID(), Anchor: anchor.Token}}}
	for i, size := range sizes {
		packet.Letters = append(packet.Letters, wire.OldLetter{Seq: i + 1, Body: make([]byte, size-mailstore.LetterOverhead)})
	}
	l.Machine.Do(func() {
		seg = l.Mail.Draft(anchor.Segment, &packet.Opening.Header, relaytest.Card(0, 1))
		seg.AddPacket(packet, 1)
		seg.Release()
	})
	return seg
}

// A stolen phone writes to keys that nobody has, and a lying relay hands the mail in.
func TestMailThatIsSetAsideStaysCharged(t *testing.T) {
	const quota = 10_000
	l := enrolled(t, 3, mailstore.Limits{SenderBytes: quota})
	held := 0
	for made := range 100 {
		held += handIn(l, relaytest.Card(1, uint64(2+made)), relaytest.Ack(0, 1, uint64(made), 0), 4000, 4000).Bytes()
		if made%10 == 9 {
			l.World.Run(timers.CardDoubt + time.Minute)
		}
		if made == 49 {
			l.Restart()
		}
	}
	if held > 9*quota {
		t.Errorf("the relay holds %d bytes against a quota of %d", held, quota)
	}
	if taken := write(l, 0, 2, 40); taken != 40 {
		t.Errorf("what is set aside let only %d of 40 other letters in", taken)
	}
}

func TestAnAckRefundsOnlyTheLettersThatItCovers(t *testing.T) {
	l := enrolled(t, 2, mailstore.Limits{})
	seg := handIn(l, relaytest.Card(1, 1), relaytest.Ack(0, 1, 1, 0), 200, 300, 400, 4000)
	for acked, want := range []int{4900, 4700, 4400, 4000, 0} {
		l.Machine.Do(func() { seg.Acknowledge(relaytest.Ack(0, 1, 1, acked)) })
		if got := seg.Stream().Mailbox().Bytes(); got != int64(want) {
			t.Errorf("after %d letters %d bytes are charged, not %d", acked, got, want)
		}
	}
}

func TestARestartMakesNoRefundInexact(t *testing.T) {
	l := enrolled(t, 2, mailstore.Limits{})
	id := relaytest.Ack(0, 1, 1, 0).Segment
	handIn(l, relaytest.Card(1, 1), relaytest.Ack(0, 1, 1, 0), 200, 300, 400, 4000)
	l.World.Run(2 * time.Second)
	l.Restart()
	seg := l.Mail.Segment(id)
	l.Machine.Do(func() { seg.Acknowledge(relaytest.Ack(0, 1, 1, 3)) })
	if got := seg.Stream().Mailbox().Bytes(); got != 4000 {
		t.Errorf("%d bytes are charged for a letter of 4000", got)
	}
}
