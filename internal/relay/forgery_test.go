package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Whatever an entry relay changes in an upload, the owners either refuse it or can hand it on.
func TestNoChangeToAnUploadSpoilsSavedMail(t *testing.T) {
	for name, change := range map[string]func(*wire.OldUpload){
		"PrevDone":  func(f *wire.OldUpload) { f.Opening.Header.PrevDone = true },
		"PrevLast":  func(f *wire.OldUpload) { f.Opening.Header.PrevLast++ },
		"Runs":      func(f *wire.OldUpload) { f.Opening.Header.Runs = []wire.Run{{Letters: 9}} },
		"SameRun":   func(f *wire.OldUpload) { f.Opening.Header.SameRun = true },
		"Box":       func(f *wire.OldUpload) { f.Opening.Header.Box = []byte("box") },
		"Anchor":    func(f *wire.OldUpload) { f.Opening.Header.Anchor[0]++ },
		"Back":      func(f *wire.OldUpload) { f.Letter.Unconfirmed++ },
		"Link":      func(f *wire.OldUpload) { f.Letter.Link[0]++ },
		"signature": func(f *wire.OldUpload) { f.Letter.Sig[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.Confine(to)
			n.AwaitSaved(sim.Soon, from.Send(to, 100))
			n.Run(2 * second)
			from.Kill()
			from.Start()
			var changed *wire.OldUpload
			watch := n.Watch
			n.Watch = func(a, b *world.Node, f wire.Frame) {
				watch(a, b, f)
				if forward, ok := f.(*wire.Forward); ok && changed == nil {
					changed, _ = forward.Frame.(*wire.OldUpload)
					if changed != nil {
						change(changed)
					}
				}
			}
			sim.SaveAndVanish(n, from, to, 1)
			n.ReplaceCell(to.Home()[0].Cell)
			n.Publish()
			sim.AwaitSettled(n)
			n.Settle()
		})
	}
}

// Owners take an upload on its tag, so a sender can store what no relay can hand on.
func TestASenderThatTagsAFalseSignatureHarmsOnlyItself(t *testing.T) {
	// A segment's first signature is its header's too.
	for _, name := range []string{"letter", "header"} {
		t.Run(name, func(t *testing.T) {
			n, thief, to := sim.Script(t, sim.Config{Cells: 2})
			away := n.Confine(to)
			owed := append(sim.SendSome(thief, to, 2, 100), sim.Bystander(n, thief, to).Send(to, 100))
			n.AwaitSaved(sim.Soon, owed...)
			n.Run(2 * second)
			if name == "header" {
				thief.Kill()
				thief.Start()
			}

			spoiled, watch := false, n.Watch
			n.Watch = func(a, b *world.Node, f wire.Frame) {
				watch(a, b, f)
				if a != thief.Node || spoiled {
					return
				}
				if upload, ok := f.(*wire.OldUpload); ok {
					spoiled = true
					upload.Letter.Sig[0]++
					for seat, owner := range to.Home() {
						pair := proof.NewPairs(thief.Identity.Key, 1).With(owner.Key)
						upload.Tags[seat] = pair.OldUpload(proof.ContentOf(upload.Segment, &upload.Letter), upload)
					}
				}
			}
			n.Lossy = true
			sim.SaveAndVanish(n, thief, to, 70)

			n.Burn(to.Home()[0])
			n.Publish()
			sim.AwaitSettled(n)
			sim.ReplaceHome(n, to)
			away.Heal()
			n.AwaitReceived(minute, owed...)
		})
	}
}
