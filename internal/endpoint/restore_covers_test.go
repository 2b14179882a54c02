package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// An owner cannot tell which of the letters with one id will open. It knows which came first.
func TestAThiefOfItsSenderCannotReplaceASavedFilesLetter(t *testing.T) {
	rivals := func(th sim.Thief, of *sim.Letter, later wire.Date) (some []*wire.Upload) {
		for len(some) < 3 {
			l := th.Rival(of).Letter
			l.Date += later
			if f := th.Sign(l); letter.RefOf(&f.Letter).Compare(of.Ref) > 0 {
				some = append(some, f)
			}
		}
		return some
	}
	for name, c := range map[string]struct {
		later                wire.Date
		both, burned, offers bool
	}{
		"with its date":                        {},
		"with its date, and the owners burned": {burned: true},
		"with a later date, and then its own":  {later: 1, both: true},
		"with a later date":                    {later: 1},
		"in an offer of the claim":             {later: 1, offers: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			var offer wire.OfferClaim
			sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
				if f, is := f.(*wire.OfferClaim); is && sender == from.Node {
					offer = *f
				}
				return 0
			})
			backup := sim.BackUpAndRestart(to)
			to.Kill()
			m := from.SendFile(to, sim.PhotoSize)
			n.AwaitSaved(minute, m)
			n.Run(minute) // The third owner has it too.
			th := sim.Steal(n, from)
			forged := rivals(th, m.Letters[0], c.later)
			if c.both {
				forged = append(forged, rivals(th, m.Letters[0], 0)...)
			}
			for _, f := range forged {
				if !c.offers {
					th.Say(f)
				}
			}
			n.Run(sim.Soon)
			for _, r := range to.Home() {
				if c.burned {
					n.Burn(r)
					n.Publish()
					n.Await("the cell to settle", 10*minute, n.Settled)
				}
			}
			to.Start()
			to.SetFetchLimit(5000)
			n.AwaitReceived(2*minute, m)
			n.Run(sim.Soon)
			if c.offers {
				offer.Card, offer.HasCover, offer.Cover = from.Card.Bytes(), true, &forged[0].Letter
				th.Say(&offer)
				n.Run(sim.Soon)
			}
			to.Restore(backup)
			n.Await("the saved file", 3*minute, func() bool { return to.HasFiles(m) })
		})
	}
}

// Her relays hold the letter and its claim back, and show both to the thief. The true letter is then saved as well.
func TestKnownAThiefWhoComesFirstCannotReplaceASavedFilesLetter(t *testing.T) {
	known.Bug(t, "A thief and a lying relay can cost a restored phone a saved file", "is saved, and the letter with its key is on no honest disk")
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		backup, holding := sim.BackUpAndRestart(s.to), true
		s.to.Kill()
		var offer *wire.OfferClaim
		sim.Tally(s.Network, func(sender, _ *world.Node, f wire.Frame) int {
			if f, is := f.(*wire.OfferClaim); is && sender == s.from.Node && offer == nil {
				offer = new(*f)
			}
			return 0
		})
		for _, r := range s.from.Home() {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				if _, forwards := f.(*wire.Forward); !forwards || !holding {
					l.Send(f)
				}
			}
		}
		m := s.from.SendFile(s.to, sim.PhotoSize)
		s.Await("her letter and its claim", minute, func() bool { return offer != nil && len(m.Letters) > 0 })
		s.from.Kill()
		s.Run(sim.Soon)
		holding = false
		th := sim.CopyKey(s.Network, s.from)
		offer.Card, offer.HasCover, offer.Cover = s.from.Card.Bytes(), true, &th.Rival(m.Letters[0]).Letter
		th.Say(offer)
		s.Run(sim.Soon)

		s.from.Start()
		s.AwaitSaved(2*minute, m)
		s.Run(minute)
		s.from.Destroy()
		s.to.Start()
		s.to.SetFetchLimit(5000)
		s.AwaitReceived(2*minute, m)
		s.Run(sim.Soon)
		s.to.Restore(backup)
		s.Await("the saved file", 10*minute, func() bool { return s.to.HasFiles(m) })
	})
}

// An owner that has the ack only from a cellmate is not told which date it was for.
func TestAnAckWithoutADateLeavesTheLetterThatTheClaimNames(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(to)
	to.Kill()
	m := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	n.Run(minute)
	th := sim.Steal(n, from)
	rival := th.Rival(m.Letters[0]).Letter
	rival.Date++
	th.Say(th.Sign(rival))
	n.Run(sim.Soon)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is {
			ack.Date = 0
		}
		return 0
	})
	to.Start()
	to.SetFetchLimit(5000)
	n.AwaitReceived(2*minute, m)
	n.Run(sim.Soon)
	to.Restore(backup)
	n.Await("the saved file", 3*minute, func() bool { return to.HasFiles(m) })
}

func TestASenderSealsAMessageAgainForARestoredPhoneThatLacksItsKey(t *testing.T) {
	for _, senderIsAway := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
		m, _ := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
		if !m.Protected() {
			t.Fatal("the letter has no key of its own")
		}
		if senderIsAway {
			from.Kill()
		}
		to.LoseKeys()
		if senderIsAway {
			n.Run(time.Hour)
			from.Start()
		}
		n.Await("the saved file", minute, func() bool { return to.HasFiles(m) })
		sim.AwaitDelivered(n, m)
	}
}

func TestBothEndsAreToldOfAFileWhoseErasedMessageARestoredPhoneCannotOpen(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
	from.Unwatched, to.Unwatched, n.Garbling = true, true, true
	to.SetFetchLimit(1)
	pos := sendFileWith(n, from, to, report.Terms{})
	n.Run(minute)
	n.On(from, func() { from.Endpoint.DeleteSent(pos, n.Must) })
	to.LoseKeys()
	n.Await("the sender to be told", minute, func() bool { return outgoing(from, pos).State == report.Abandoned })
	n.Await("the owners to let the claim go", 10*minute, func() bool {
		return !slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return r.HoldsClaims() })
	})
	if len(to.Gaps()) == 0 {
		t.Error("the recipient reports no gap")
	}
}

// The text's ack comes before the owners have a claim, so only the sender can give them the letter.
func TestAFileIsSavedOnlyWithItsKeyThoughItsSendersDiskHasLostTheLetter(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		backup, withheld := sim.BackUpAndRestart(to), true
		to.SetFetchLimit(1)
		sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
			if offer, is := f.(*wire.OfferClaim); is && withheld {
				offer.Claim.Sig[0]++
			}
			return 0
		})
		m := from.SendFile(to, sim.PhotoSize)
		n.AwaitReceived(minute, m)
		n.Run(sim.Soon)
		if from.Unwatched = isErased; isErased {
			n.On(from, func() { from.Endpoint.DeleteSent(1, n.Must) })
		}
		from.Kill()
		delete(from.Disk.Table(), string(rows.PositionKey(rows.SealedTable, 1)))
		withheld = false
		from.Start()
		if isErased {
			n.Never("it is called saved", 10*minute, func() bool { return outgoing(from, 1).State == report.Saved })
			to.SetFetchLimit(0)
			n.Await("the file", minute, func() bool { return to.HasFiles(m) })
			continue
		}
		n.AwaitSaved(minute, m)
		from.Destroy()
		to.Restore(backup)
		n.Await("the saved file", 2*minute, func() bool { return to.HasFiles(m) })
	}
}

func TestASavedFileThatGoesUpAgainToNewOwnersTakesItsKeyAlong(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
	n.Lossy = true
	old := to.Home()
	sim.DestroyAll(old)
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	n.PublishCards(to.Card)
	to.Import(n.Bundle)
	n.Await("the new owners to have the file", 10*minute, func() bool {
		return !slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return r.BlobBytes() < sim.PhotoSize })
	})
	n.Run(minute)
	from.Destroy()
	to.Restore(backup)
	to.Import(n.Bundle)
	n.Await("the saved file", 5*minute, func() bool { return to.HasFiles(m) })
}

// One owner misses the claim, and has the text's ack while its cellmates still have the letter.
func TestACellmateThatIsHandedAClaimGetsItsKeyThoughItHasDeletedTheLetter(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.to.Kill()
		late := s.to.Home()[2]
		late.Kill()
		m := s.from.SendFile(s.to, sim.PhotoSize)
		s.AwaitSaved(2*minute, m)
		s.from.Destroy()
		var manifests []func()
		holding := true
		for _, r := range s.to.Home()[:2] {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				if _, hands := f.(*wire.ClaimManifest); hands && l.Peer() == late.Key && holding {
					manifests = append(manifests, func() { l.Send(f) })
				} else if !hands || l.Peer() != late.Key {
					l.Send(f)
				}
			}
		}
		late.Start()
		s.Await("its letter", minute, func() bool { return late.Holds(m) && len(manifests) > 1 })
		holding = false
		s.to.Start()
		s.to.SetFetchLimit(1)
		s.Await("the ack to delete that", 5*second, func() bool { return !late.Holds(m) })
		for _, send := range manifests {
			send()
		}
		s.Await("the claim and its letter", sim.Soon, func() bool { return late.BlobBytes() >= sim.PhotoSize && late.Holds(m) })
	})
}

// A former owner that lies, or runs release 4.0.0, hands a claim on without its letter. It may be the first to reach all three new owners.
func TestARestoredPhoneKeepsAFileWhoseLetterIsStillAtItsFormerHome(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.ByCommand = true
		m, backup := takeTextOnly(s.Network, s.to, func() *sim.Message { return s.from.SendFile(s.to, sim.PhotoSize) })
		s.from.Kill()
		s.to.Kill()
		slowUntil := s.Elapsed() + 3*minute
		for i, r := range s.to.Home() {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				manifest, hands := f.(*wire.ClaimManifest)
				if hands && i == 0 {
					for at := range manifest.Items {
						manifest.Items[at].Cover = nil
					}
				}
				if !hands || i == 0 || s.Elapsed() > slowUntil {
					l.Send(f)
				}
			}
		}
		s.RetireCell(s.to.Home()[0].Cell)
		s.Publish()
		s.to.Restore(backup)
		s.Await("the saved file", 15*minute, func() bool { return s.to.HasFiles(m) })
	})
}
