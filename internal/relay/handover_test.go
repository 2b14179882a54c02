package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestOnlyLettersThatWaitAreLinked(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	linked := sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if upload, ok := f.(*wire.OldUpload); ok && sender == from.Node && upload.Letter.Link != (wire.Link{}) {
			return 1
		}
		return 0
	})
	for range 3 {
		sim.AwaitDelivered(n, from.Send(to, 100))
	}
	if *linked != 0 {
		t.Errorf("%d letters were linked to one that was delivered", *linked)
	}
	n.Confine(to)
	n.AwaitSaved(sim.Soon, sim.SendSome(from, to, 5, 100)...)
	if *linked < 4 {
		t.Errorf("only %d letters of a waiting run of 5 were linked", *linked)
	}
}

// A replacement does not check the signatures inside a run, nor its header's, but must be able to hand each on.
func TestALiarCannotSpoilALetterInsideARun(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Packet){
		"body":      func(p *wire.Packet) { p.Letters[1].Body = append([]byte{0}, p.Letters[1].Body...) },
		"Back":      func(p *wire.Packet) { p.Letters[1].Unconfirmed++ },
		"signature": func(p *wire.Packet) { p.Letters[1].Sig[0]++ },
		"header":    func(p *wire.Packet) { p.Opening.Header.Index++ },
		"witness":   func(p *wire.Packet) { p.Opening.Header.HeaderSignature.Sig[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			burned, liar, honest := to.Home()[0], to.Home()[1], to.Home()[2]
			n.Confine(to)
			messages := sim.SaveAndVanish(n, from, to, 5)
			spoiled := 0
			sim.Meddle(liar, func(l host.Link, f wire.Frame) {
				if parcel, ok := f.(*wire.Parcel); ok && len(parcel.Packets[0].Letters) > 2 {
					spoil(&parcel.Packets[0])
					spoiled++
				}
				l.Send(f)
			})
			burned.Destroy()
			honest.Pause()
			replacement := n.Burn(burned)
			n.Publish()
			n.Run(sim.Soon)
			honest.Resume()
			n.Await("the replacement to be filled", minute, func() bool { return replacement.Holds(messages[4]) })
			if spoiled == 0 {
				t.Fatal("the liar handed on no run")
			}
			sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
				if parcel, ok := f.(*wire.Parcel); ok && sender == replacement.Node {
					for _, p := range parcel.Packets {
						if !proof.CheckHeader(p.Ack.Segment, &p.Opening.Header, from.Card) {
							t.Error("the replacement took a spoiled header")
						}
						for _, l := range p.Letters {
							if !proof.CheckLetter(from.Key, p.Ack.Segment, proof.ContentOf(p.Ack.Segment, &l), &l) {
								t.Errorf("the replacement took a spoiled letter %d", l.Seq)
							}
						}
					}
				}
				return 0
			})
			n.Lossy = true
			liar.Destroy() // or its copy might come first
			honest.LoseDisk()
			honest.Start()
			n.Await("the replacement to hand the mail on", minute, func() bool { return honest.Holds(messages[1]) && honest.Holds(messages[4]) })
		})
	}
}
