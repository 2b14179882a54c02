package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Whatever an entry relay changes in an upload, the owners either refuse it or can hand it on.
func TestNoChangeToAnUploadSpoilsSavedMail(t *testing.T) {
	for name, change := range map[string]func(*wire.Upload){
		"Again":     func(f *wire.Upload) { f.Letter.Again = !f.Letter.Again },
		"Break":     func(f *wire.Upload) { f.Letter.Break = true },
		"FromKey":   func(f *wire.Upload) { f.Letter.FromKey[0]++ },
		"ToKey":     func(f *wire.Upload) { f.Letter.ToKey[0]++ },
		"Box":       func(f *wire.Upload) { f.Letter.Box[0]++ },
		"Date":      func(f *wire.Upload) { f.Letter.Date++ },
		"ID":        func(f *wire.Upload) { f.Letter.ID[0]++ },
		"After":     func(f *wire.Upload) { f.Letter.After = wire.Ref{} },
		"Seal":      func(f *wire.Upload) { f.Letter.Seal = append([]byte{0}, f.Letter.Seal...) },
		"signature": func(f *wire.Upload) { f.Letter.Sig[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.Confine(to)
			n.AwaitSaved(sim.Soon, from.Send(to, 100))
			n.Run(2 * second)
			from.Kill()
			from.Start()
			var changed *wire.Upload
			watch := n.Watch
			n.Watch = func(a, b *world.Node, f wire.Frame) {
				watch(a, b, f)
				if forward, ok := f.(*wire.Forward); ok && changed == nil {
					changed, _ = forward.Frame.(*wire.Upload)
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
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	away := n.Confine(to)
	owed := append(sim.SendSome(from, to, 2, 100), sim.Bystander(n, from, to).Send(to, 100))
	n.AwaitSaved(sim.Soon, owed...)
	thief := sim.Steal(n, from)
	spoiled := thief.Write(to, owed[1].Letters[0].Ref, []byte("spoiled"))
	spoiled.Letter.Sig[0]++
	thief.Tag(spoiled)
	thief.Say(spoiled)
	for last := spoiled; to.Home()[1].Status().Queued < 73; {
		last = thief.Write(to, letter.RefOf(&last.Letter), []byte("behind it"))
		thief.Say(last)
	}

	replacement := n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if queued := replacement.Status().Queued; queued != int64(len(owed)) {
		t.Errorf("the replacement has %d letters", queued)
	}
	sim.ReplaceHome(n, to)
	away.Heal()
	n.AwaitReceived(minute, owed...)
}

// A replacement checks several parcels in one batch, and each letter must get its own verdict.
func TestOneFalseSignatureInALongRefillSpoilsNoOtherLetter(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	const good = 900
	thief, last := sim.Steal(n, from), wire.Ref{}
	for i := range good + 1 {
		next := thief.Write(to, last, make([]byte, 2000))
		if i == good {
			next.Letter.Sig[0]++
			thief.Tag(next)
		}
		last = letter.RefOf(&next.Letter)
		thief.Say(next)
	}
	if queued := to.Home()[1].Status().Queued; queued != good+1 {
		t.Fatalf("%d letters wait", queued)
	}
	replacement := n.Burn(to.Home()[0])
	replacement.Work = 50 * time.Millisecond // so that parcels pile up
	n.Publish()
	sim.AwaitSettled(n)
	if queued := replacement.Status().Queued; queued != good {
		t.Errorf("the replacement has %d letters", queued)
	}
}

// falseAck is a thief's ack with a false signature, and with the tags by which its owners take it all the same.
func falseAck(thief sim.Thief, phone *sim.Device, from string, ref wire.Ref) *wire.Acknowledge {
	f := thief.Ack(from, ref)
	f.Answer.Sig[0]++
	for seat, owner := range phone.Home() {
		f.Tags[seat] = proof.NewPairs(phone.Identity.Key, 1).With(owner.Key).AnswerTag(&f.Answer)
	}
	return f
}

// What waits behind such an ack can't be handed on with it.
func TestARecipientThatTagsAFalseAckKeepsNoCellFromSettling(t *testing.T) {
	for _, behind := range []string{"a letter", "a file"} {
		t.Run(behind, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			var waiting []*sim.Message
			if behind == "a file" {
				waiting = append(waiting, from.SendFile(to, sim.PhotoSize))
			} else {
				waiting = sim.SendSome(from, to, 2, 100)
			}
			n.AwaitSaved(sim.Soon, waiting...)
			from.Destroy()
			n.Lossy = true
			thief := sim.Steal(n, to)
			thief.Say(falseAck(thief, to, from.Card.Name, waiting[0].Letters[0].Ref))
			if queued := to.Home()[1].Status().Queued; queued != int64(len(waiting)-1) {
				t.Fatalf("%d letters wait", queued)
			}
			// With one cellmate silent on them, the replacement copies no answer unchecked.
			withhold[*wire.AnswerDigests](to.Home()[1], nil)
			n.Burn(to.Home()[0])
			n.Publish()
			sim.AwaitSettled(n)
		})
	}
}

func TestALiarCannotSpoilALetterThatItHandsOn(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Parcel){
		"seal":      func(p *wire.Parcel) { p.Letters[1].Letter.Seal = append([]byte{0}, p.Letters[1].Letter.Seal...) },
		"after":     func(p *wire.Parcel) { p.Letters[1].Letter.After = wire.Ref{} },
		"signature": func(p *wire.Parcel) { p.Letters[1].Letter.Sig[0]++ },
		"card":      func(p *wire.Parcel) { p.Cards[0] = append(slices.Clone(p.Cards[0][:len(p.Cards[0])-1]), 0) },
		"false ack of the first": func(p *wire.Parcel) {
			first := &p.Letters[0].Letter
			ack := wire.Answer{From: first.From, To: first.To, ToKey: first.ToKey, Ref: wire.Ref{ID: first.ID}, Day: wire.DayOf(first.Date.Time())}
			p.Letters[1].Before = &wire.KeptAnswer{Answer: ack, Counts: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			burned, liar, honest := to.Home()[0], to.Home()[1], to.Home()[2]
			n.Confine(to)
			messages := sim.SaveAndVanish(n, from, to, 5)
			spoiled := 0
			sim.Meddle(liar, func(l host.Link, f wire.Frame) {
				if parcel, ok := f.(*wire.Parcel); ok && len(parcel.Letters) > 2 {
					spoil(parcel)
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
			holdsAll := func(r *sim.Relay) bool {
				return !slices.ContainsFunc(messages, func(m *sim.Message) bool { return !r.Holds(m) })
			}
			n.Await("the replacement to be filled", minute, func() bool { return holdsAll(replacement) })
			if queued := replacement.Status().Queued; spoiled == 0 || queued != int64(len(messages)) {
				t.Fatalf("the liar spoiled %d parcels, and the replacement has %d letters", spoiled, queued)
			}
			n.Lossy = true
			liar.Destroy() // or its copy might come first
			honest.LoseDisk()
			honest.Start()
			n.Await("the replacement to hand the mail on", minute, func() bool { return holdsAll(honest) })
		})
	}
}

// The liar answers each manifest with an ack, and offers the same ack among its answers.
func TestALiarsForgedAckDeletesNoLetter(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	liar, honest := to.Home()[0], to.Home()[1]
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(to)
	m := sim.SaveAndVanish(n, from, to, 1)[0]
	forged := wire.KeptAnswer{Answer: n.Messages[0].Letters[0].Ack().Sent[0], Counts: true}
	forged.Answer.Ref.ID = m.Letters[0].Ref.ID
	shown := make(map[string]bool)
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		switch f := f.(type) {
		case *wire.Compared:
			f.Buckets = make([]wire.Digest, wire.Fanout)
		case *wire.Holdings:
			for i := range f.Items {
				f.Items[i], shown["in holdings"] = wire.LetterHolding{Answer: &forged}, true
			}
		case *wire.AnswerDigests:
			for i := range f.Shards {
				f.Shards[i].Digest[0]++
			}
		case *wire.AnswersPage:
			f.Same, f.Answers, f.Cards = false, []wire.KeptAnswer{forged}, [][]byte{to.Card.Bytes()}
			shown["in a page"] = true
		}
		l.Send(f)
	})
	n.Never("an honest owner dropped the letter", minute, func() bool { return !honest.Holds(m) || honest.Status().Queued != 1 })
	if len(shown) != 2 {
		t.Errorf("the liar showed the ack only %v", shown)
	}
}

// A page of answers is copied unchecked on the word of two relays. It must not be just any two.
func TestNoTwoRelaysButItsOwnersCanDeleteALetterWithAForgedAck(t *testing.T) {
	for name, choose := range map[string]func(n *sim.Network, to *sim.Device) []*sim.Relay{
		"two of another cell": func(n *sim.Network, to *sim.Device) []*sim.Relay {
			return slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return slices.Contains(to.Home(), r) })[:2]
		},
		"an owner and one of the cell that it replaced": func(n *sim.Network, to *sim.Device) []*sim.Relay {
			former := to.Home()[0]
			n.ReplaceCell(former.Cell)
			n.Publish()
			sim.AwaitSettled(n)
			return []*sim.Relay{former, to.Home()[0]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			sim.AwaitDelivered(n, from.Send(to, 100))
			n.Confine(to)
			liars := choose(n, to)
			m, honest := sim.SaveAndVanish(n, from, to, 1)[0], to.Home()[1]
			forged := wire.KeptAnswer{Answer: n.Messages[0].Letters[0].Ack().Sent[0], Counts: true}
			forged.Answer.Ref.ID = m.Letters[0].Ref.ID
			offer := &wire.AnswerDigests{Version: n.Bundle.Roster.Version, Shards: []wire.ShardDigest{{Shard: wire.Shard{Day: forged.Answer.Day}, Digest: wire.Digest{9}}}}
			var links []*sim.Rogue
			for _, liar := range liars {
				liar.Kill()
				links = append(links, sim.DialAs(n, liar.Key, honest))
			}
			for _, link := range links {
				link.Link.Send(offer)
			}
			pages := 0
			n.Never("an honest owner dropped the letter", sim.Soon, func() bool {
				for _, link := range links {
					for _, frame := range link.Heard {
						if f, ok := frame.(*wire.AnswersRequest); ok && f.OnlyCompare {
							link.Link.Send(&wire.AnswersPage{Number: f.Number, Same: true})
						} else if ok {
							link.Link.Send(&wire.AnswersPage{Number: f.Number, Answers: []wire.KeptAnswer{forged}})
							pages++
						}
					}
					link.Heard = nil
				}
				return honest.Status().Queued != 1
			})
			if pages < 2 {
				t.Errorf("the liars gave %d pages", pages)
			}
		})
	}
}
