package sim

import (
	"math"
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
)

// repeatsOfResealedMail has a sender seal a text for a phone under 2.1.0, and anew for its replacement, which takes it. The sender
// hears of no ack. It counts what a third phone is shown after the upgrade.
func repeatsOfResealedMail(t *testing.T, backupIsOlder bool) int {
	n, _, _ := Script(t, Config{Cells: 1})
	writer, now := n.outsider("writer", 1), uint64(n.Time().Unix())
	first := newOldSegment(writer, n.outsider("reader", 1), now-9000, nil)
	first.add()
	replacement := n.outsider("reader", 2)
	anew := newOldSegment(writer, replacement, now-5000, nil)
	anew.add()
	anew.texts, anew.acked = first.texts, 1 // the relays keep only its ack

	for _, r := range replacement.Home() {
		r.convertFrom([]*oldSegment{anew})
	}
	stored := anew
	if backupIsOlder {
		stored = first
	}
	writer.convert(stored.putInOutbox)
	AwaitSettled(n)

	third := n.outsider("reader", 3)
	third.Start()
	writer.Start()
	n.Await("the sender to finish", settleBound, func() bool { return writer.Status().Undelivered == 0 })
	return len(third.Endpoint.Inbox(0, math.MaxInt))
}

func TestKnownOldMailThatALostStoreSealedAnewIsNotRepeated(t *testing.T) {
	known.Bug(t, "An old backup can repeat mail to a phone that was replaced twice", "the backup repeats a text")
	if repeatsOfResealedMail(t, false) > 0 {
		t.Fatal("even the store that sealed it anew has it shown again")
	}
	if repeatsOfResealedMail(t, true) > 0 {
		t.Error("the backup repeats a text that the second phone had taken")
	}
}
