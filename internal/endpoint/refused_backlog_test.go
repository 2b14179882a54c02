package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A restored sender seals the same messages again under later dates, so the owners have two chains of letters that do not open.
func TestABacklogThatItsPhoneCannotOpenComesSoonAndLeavesOneGap(t *testing.T) {
	for _, senderRestored := range []bool{false, true} {
		t.Run(fmt.Sprint(senderRestored), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.ByCommand = true
			n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
			to.Kill()
			from.Kill()
			offline := n.Confine(from)
			from.Start()
			backlog := sim.SendSome(from, to, 300, 100)
			backup := sim.BackUpAndRestart(from)
			offline.Heal()
			n.AwaitSaved(minute, backlog...)
			if senderRestored {
				from.Restore(backup)
				n.Run(sim.Soon)
			}
			if !backlog[0].Protected() {
				t.Fatal("the backlog has no keys of its own")
			}
			to.Delay = 100 * milli
			to.LoseTrees()
			began := n.Elapsed()
			n.AwaitReceived(10*minute, backlog...)
			// A round trip for every other message would take longer.
			if took := n.Elapsed() - began; took > 30*second || len(to.Gaps()) > 1 {
				t.Errorf("it took %v, and left %d gaps", took, len(to.Gaps()))
			}
		})
	}
}

// One owner has a letter, which is refused. The others get only the letters behind it, and their receipts for those must not cover it.
func TestARefusedLetterIsNotSavedByReceiptsForThoseBehindIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
			to.LoseTrees()
			n.Confine(from, sim.Parties(from.Home())...)
			lying, hidesReceipts := true, restart
			for _, r := range from.Home() {
				sim.Meddle(r, func(l host.Link, f wire.Frame) {
					_, isAnswer := f.(*wire.Delivered)
					_, isReceipt := f.(*wire.Receipts)
					var upload *wire.Upload
					if forward, ok := f.(*wire.Forward); ok {
						upload, _ = forward.Frame.(*wire.Upload)
					}
					switch {
					case lying && isAnswer, hidesReceipts && isReceipt:
					case !lying || upload == nil:
						l.Send(f)
					case !upload.Letter.After.IsZero():
						n.After(2*second, func() { l.Send(f) })
					case l.Peer() == to.Home()[0].Key:
						l.Send(f)
					}
				})
			}
			n.Run(minute)
			mail := sim.SendSome(from, to, 3, 100)
			n.Await("the refusal", second, func() bool { return len(to.Gaps()) > 0 })
			n.Run(second / 2)
			to.Kill()
			n.Run(sim.Soon)
			if restart {
				for _, r := range to.Home() {
					r.Kill()
					r.Start()
				}
				hidesReceipts = false
			}
			n.Never("a message that no relay has is called saved", 2*minute, func() bool { return mail[0].Saved })

			lying = false
			n.AwaitSaved(2*minute, mail...)
			from.Kill()
			to.Start()
			n.AwaitReceived(minute, mail...)
		})
	}
}

// Each new sealing names the letter before, whose refusal the owners then show. That alone would take a round trip for each.
func TestASenderThatMissesItsFirstRefusalsAsksForThem(t *testing.T) {
	const texts = 200
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
	from.Delay = 100 * milli
	var last wire.Ref
	heard := false // the sender has answered the refusal of its last letter
	for _, r := range from.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if forward, is := f.(*wire.Forward); is {
				if upload, is := forward.Frame.(*wire.Upload); is && upload.Letter.Form == wire.Ticked && upload.Letter.Date > last.Date {
					last = letter.RefOf(&upload.Letter)
				} else if is && upload.Letter.Form == wire.Boxed {
					heard = true
				}
			}
			if told, is := f.(*wire.Delivered); !is || heard || told.Answer.Ref == last {
				l.Send(f)
			}
		}
	}
	to.Kill()
	backlog := sim.SendSome(from, to, texts, 100)
	n.AwaitSaved(minute, backlog...)
	n.Run(60 * minute) // so that polls are rare
	to.LoseTrees()
	n.Await("the last refusal", 2*minute, func() bool { return heard })
	n.AwaitReceived(20*second, backlog...)
}
