package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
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

// Letters that the phone cannot use stand for one whose key its backup lacks.
func TestBothEndsAreToldOfAFileWhoseLetterIsOfNoUseToARestoredPhone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
	to.Unwatched = true
	for _, r := range to.Home() {
		alterNotices(n, r, func(f *wire.ClaimNotice) {
			if f.Cover != nil {
				f.Cover.Letter.Sig[0]++
			}
		})
	}
	to.Restore(backup)
	n.Await("the sender to be told", minute, func() bool { return m.Delivered })
	if shown := m.Outgoing().Attachments[0]; shown.State != report.Lost || len(to.Gaps()) == 0 {
		t.Errorf("the sender shows %+v, and the recipient's gaps are %v", shown, to.Gaps())
	}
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
