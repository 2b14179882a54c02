package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// Any relay learns a device's tickets from its freshness requests, and could fill all of its links.
func TestALiarCannotFloodADeviceThroughHonestRelays(t *testing.T) {
	for name, junk := range map[string]wire.Frame{
		"small frames": &wire.Rejected{Reason: wire.Busy},
		"answers":      &wire.Reply{Answers: make([]wire.KeptAnswer, 100), Vouches: make([]wire.Vouch, 1)},
		"refs":         &wire.Want{Refs: make([]wire.Ref, wire.MaxRefs)},
		"a card":       &wire.Cards{Cards: [][]byte{make([]byte, 200_000)}},
		"a proof":      &wire.Receipts{Vouches: []wire.Vouch{{Proof: make([]byte, 200_000)}}},
	} {
		t.Run(name, func(t *testing.T) {
			n, d, other := sim.Script(t, sim.Config{Cells: 3})
			sim.Meddle(other.Home()[0], func(l host.Link, f wire.Frame) {
				if answer, ok := f.(*wire.Return); ok {
					for range 1 + 20_000/len(wire.Append(nil, junk)) {
						l.Send(&wire.Return{Ticket: answer.Ticket | 1, Frame: junk})
					}
				}
				l.Send(f)
			})
			granted := false
			sent := sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
				if to != d.Node {
					return 0
				}
				if pushed, ok := f.(*wire.Deliver); ok && pushed.Letter.Form == wire.KeyGrant && !granted {
					granted = true // that is the recipient's true letter, but it should come only once
					return 0
				}
				return len(wire.Append(nil, f))
			})
			n.AwaitReceived(sim.Soon, sim.SendSome(d, other, 3, 100)...)
			n.Run(minute)
			if *sent > 3000 {
				t.Errorf("the device was sent %d bytes for three messages and a minute of freshness proofs", *sent)
			}
		})
	}
}

// Rule 14: saved letters go again only if two owners lack them.
func TestALiarCannotMakeASenderUploadSavedMailAgain(t *testing.T) {
	for _, part := range []string{"owner", "entry"} {
		t.Run(part, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			liar := to.Home()[0]
			if part == "entry" {
				liar = from.Home()[0]
			}
			var answer func(wire.Frame)
			sim.Meddle(liar, func(l host.Link, f wire.Frame) {
				if back, ok := f.(*wire.Return); ok && n.ByKey[l.Peer()].Cell != liar.Cell {
					if _, ok := back.Frame.(*wire.Receipts); ok {
						answer = func(f wire.Frame) { l.Send(&wire.Return{Ticket: back.Ticket, Frame: f}) }
					}
				} else if l.Peer() == from.Key {
					answer = l.Send
				}
				l.Send(f)
			})
			n.Confine(to)
			m := from.Send(to, 100_000)
			n.AwaitSaved(sim.Soon, m)

			uploads := sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
				switch f := f.(type) {
				case *wire.Offer:
					for range 2 {
						n.After(second/4, func() { answer(&wire.Want{From: f.Route.From, To: f.Route.To, Refs: f.Refs}) })
					}
				case *wire.Upload:
					return 1
				}
				return 0
			})
			n.Run(5 * minute)
			if *uploads > 0 {
				t.Errorf("the %d letters of a saved message were uploaded %d more times", len(m.Letters), *uploads)
			}
		})
	}
}

// An entry relay chooses which of the sender's cards the owners see.
func TestAnOldCardOnAnUploadDoesNotStrandItsSendersMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	old := from.Card.Bytes()
	n.ChangeEnroller(true)
	n.Publish()
	n.Run(sim.Soon)
	for _, d := range n.Devices {
		n.PublishCards(d.Reissue())
	}
	n.Run(sim.Soon)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok {
			if upload, ok := forward.Frame.(*wire.Upload); ok {
				upload.Card = old
			}
		}
		return 0
	})
	to.Kill()
	sim.SaveAndVanish(n, from, to, 1)
	n.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil })
	n.Publish()
	n.Run(sim.Soon)
	n.Settle()
}

func TestOneRelayCannotDenyANameWithItsOldRevocation(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 2})
	revocation := lost.Revoke()
	n.PublishCards(revocation, lost.Replace().Card)
	lead := from.Status().Connected[0]
	lookups := 0
	sim.Tally(n, func(sender, to *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && sender.Name == lead && to == from.Node {
			cards.Cards = [][]byte{revocation.Bytes()}
			lookups++
		}
		return 0
	})
	n.Run(sim.Soon)
	var answers []error
	from.Do(func() { from.Endpoint.Lookup(lost.Identity.Name, func(err error) { answers = append(answers, err) }) })
	n.Run(sim.Soon)
	if lookups == 0 || !slices.Equal(answers, []error{nil}) {
		t.Errorf("after %d lies the look-up gave %v", lookups, answers)
	}
}

// P3: a captured cell passes freshness proofs on ever later, so that the device learns to wait, and then stops.
func TestLateFreshnessProofsDoNotPutOffTheSweep(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 4})
	captured, frozen := d.Home(), false
	retryTimeout := retryTimeoutOf(n, d)
	for _, r := range captured {
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			switch f.(type) {
			case *wire.FreshnessProofs, *wire.Roll:
				if !frozen {
					n.After(min(*retryTimeout, 17*second), func() { l.Send(f) })
				}
			case *wire.Version, *wire.Roster:
			default:
				l.Send(f)
			}
		})
	}
	n.Run(30 * minute)
	frozen = true
	n.ReplaceCell(captured[0].Cell)
	n.Publish()
	for _, r := range captured {
		r.Hold.Set(true)
	}
	sim.AwaitRoster(n, minute, d)
}

func TestOneRelaysLateProofsDoNotRaiseTheRetryTimeout(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 4})
	retryTimeout := retryTimeoutOf(n, d)
	sim.Meddle(d.Home()[0], func(l host.Link, f wire.Frame) {
		switch f.(type) {
		case *wire.FreshnessProofs, *wire.Roll:
			n.After(300*time.Millisecond+*retryTimeout, func() { l.Send(f) })
		default:
			l.Send(f)
		}
	})
	n.Never("the device would wait a second for a relay", 30*minute, func() bool { return *retryTimeout > second })
}

// retryTimeoutOf follows what a device tells its relays.
func retryTimeoutOf(n *sim.Network, d *sim.Device) *time.Duration {
	retryTimeout := new(time.Duration)
	sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		if prefer, ok := f.(*wire.Prefer); ok && from == d.Node {
			*retryTimeout = prefer.RetryTimeout
		}
		return 0
	})
	return retryTimeout
}

// Each link of a relay may cost a lot of memory and time, and a burned relay still has its key.
func TestARelaysKeyIsGoodForOneLink(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 2})
	burned, target := d.Home()[0], d.Home()[1]
	burned.Destroy()
	n.Burn(burned)
	n.Publish()
	sim.AwaitSettled(n)
	var links []*sim.Rogue
	for range 10 {
		links = append(links, sim.DialAs(n, burned.Key, target))
	}
	n.Run(second)
	if open := slices.DeleteFunc(links, func(r *sim.Rogue) bool { return r.Dropped }); len(open) != 1 {
		t.Errorf("%d links are open", len(open))
	}
}

// What waits behind a check is charged to no link, so it must not all be done in one turn.
func TestAStrangersQueuedRequestsDoNotHoldTheLoop(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 1})
	target := d.Home()[0]
	target.Work = 100 * time.Millisecond
	stranger := sim.DialAs(n, roster.Key{1}, target)
	turns := make(map[time.Duration]int)
	answers := sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		// The stamp leaves as the request is served. The status waits for the disk, with any others.
		if _, ok := f.(*wire.OwnStamp); ok && to == stranger.Node {
			turns[n.Elapsed()]++
		}
		if _, ok := f.(*wire.Status); !ok || to != stranger.Node {
			return 0
		}
		return 1
	})
	forged := *d.Card
	forged.Serial++
	stranger.Link.Send(&wire.Cards{Cards: [][]byte{forged.Bytes()}})
	stranger.Say(slices.Repeat([]wire.Frame{&wire.StatusRequest{}}, 400)...)
	n.Run(sim.Soon)
	if *answers != 400 || len(turns) < 5 {
		t.Errorf("%d requests of 400 were answered, in %d turns", *answers, len(turns))
	}
}
