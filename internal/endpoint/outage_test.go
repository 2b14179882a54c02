package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

var edge = link{300 * milli, 256}

// takeDown cuts the power of the recipient's cell, and waits until both ends know.
func (s *stage) takeDown() *sim.Cut {
	cut := s.PowerDown(s.to.Home()...)
	s.awaitOutage()
	return cut
}

func (s *stage) awaitOutage() {
	s.Await("both ends to know", sim.OutageNotice, func() bool {
		return len(s.from.Status().CellsDown) > 0 && (!s.to.Up() || s.to.Status().Cause == report.HomeDownCause)
	})
}

func (s *stage) bringBack(cut *sim.Cut) {
	cut.Heal()
	for _, r := range s.to.Home() {
		r.Start()
	}
}

func (s *stage) standIns() []*sim.Relay {
	r := s.Bundle.Roster
	return s.Cell(r.Cells[r.Keepers(s.to.Identity.Name)[1]].Name)
}

func (s *stage) awaitDelivery(limit time.Duration, mail ...*sim.Message) {
	s.t.Helper()
	s.Await("the mail to be delivered", limit, func() bool {
		return !slices.ContainsFunc(mail, func(m *sim.Message) bool { return !m.Delivered })
	})
}

// passedLetters counts those that the sender puts into passages.
func (s *stage) passedLetters() *int {
	return sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) (letters int) {
		if passing, ok := f.(*wire.Passing); ok && from == s.from.Node {
			for _, inner := range sim.PassedFrames(passing) {
				if _, isLetter := inner.(*wire.Deliver); isLetter {
					letters++
				}
			}
		}
		return letters
	})
}

// passingIn finds the frame of a passage in one that a relay sends.
func passingIn(f wire.Frame) *wire.Passing {
	switch f := f.(type) {
	case *wire.Forward:
		return passingIn(f.Frame)
	case *wire.Return:
		return passingIn(f.Frame)
	case *wire.Passing:
		return f
	}
	return nil
}

func (s *stage) meddleWithPassages(r *sim.Relay, passes func(*wire.Passing) bool) {
	s.taps[r].Speak = func(l host.Link, f wire.Frame) {
		if passing := passingIn(f); passing == nil || passes(passing) {
			l.Send(f)
		}
	}
}

func TestMailPassesACellThatIsDown(t *testing.T) {
	for name, strike := range map[string]func(*stage) *sim.Cut{
		"all three": func(s *stage) *sim.Cut { return s.PowerDown(s.to.Home()...) },
		"two, and the third restarts": func(s *stage) *sim.Cut {
			defer s.to.Home()[0].Start()
			s.to.Home()[0].Kill()
			return s.PowerDown(s.to.Home()[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 5}, func(s *stage) {
				s.put(edge, s.to)
				s.to.Kill()
				mail := []*sim.Message{s.from.Send(s.to, 100)}
				s.AwaitSaved(minute, mail...)
				cut := strike(s)
				s.awaitOutage()
				if reason := mail[0].Outgoing().Reason; reason != report.CellDownReason {
					t.Errorf("the sender says %q", reason)
				}
				s.to.Start()
				s.awaitDelivery(20*second, mail...)

				vouched := count[*wire.Receipts](s, s.from, nil)
				stranger := sim.Bystander(s.Network, s.from, s.to)
				mail = append(mail, s.from.Send(s.to, 100), s.from.Send(s.to, 6000), s.from.SendFile(s.to, 50_000))
				s.AwaitReceived(2*second, mail[1], stranger.Send(s.to, 100), s.to.Send(s.from, 100))
				s.awaitDelivery(4*second, mail...)
				if in := s.to.Endpoint.Inbox(0, 9); *vouched > 0 || slices.ContainsFunc(in, func(m report.Incoming) bool { return m.Nearby || m.MayRepeat }) {
					t.Errorf("%d receipts came, and the inbox has %+v", *vouched, in)
				}

				s.bringBack(cut)
				s.Settle()
				s.AwaitRest()
				if status := s.to.Status(); len(s.to.Inbox) != len(mail)+1 || status.HomeDown || len(s.from.Status().CellsDown) > 0 {
					t.Errorf("afterwards she has %v, and says %q", s.to.Inbox, status.Cause)
				}
				s.Await("her to leave the stand-ins", minute, func() bool { return len(s.to.Status().Connected) == 3 })
			})
		})
	}
}

// The relay that is left may never have had a letter, and no one relay's word has saved mail uploaded again.
func TestMailThatOnlyTheTwoDeadRelaysHavePassesThoughTheThirdServes(t *testing.T) {
	for _, third := range []string{"honest", "lying"} {
		t.Run(third, func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				home := s.to.Home()
				s.to.Kill()
				away := s.Confine(home[0])
				m := s.from.Send(s.to, 100)
				s.AwaitSaved(minute, m)
				cut := s.PowerDown(home[1:]...)
				s.Run(minute)
				s.taps[home[0]].Speak = func(l host.Link, f wire.Frame) {
					if _, tells := f.(*wire.Outages); third == "honest" || !tells && !isMail(f) {
						l.Send(f)
					}
				}
				away.Heal()
				s.to.Start()
				s.awaitOutage()
				s.awaitDelivery(20*second, m, s.from.Send(s.to, 6000), s.from.SendFile(s.to, 50_000))
				s.taps[home[0]].Speak = nil
				cut.Heal()
				home[1].Start()
				home[2].Start()
				s.Await("her to leave the stand-ins", 5*minute, func() bool {
					status := s.to.Status()
					return !status.HomeDown && !slices.ContainsFunc(s.standIns(), func(r *sim.Relay) bool { return slices.Contains(status.Connected, r.Name) })
				})
			})
		})
	}
}

func TestMailPassesBetweenTwoDevicesOfTheCellThatIsDown(t *testing.T) {
	play(t, sim.Config{Cells: 3, Devices: 12}, func(s *stage) {
		s.from = s.Devices[slices.IndexFunc(s.Devices, func(d *sim.Device) bool { return d != s.to && d.Home()[0] == s.to.Home()[0] })]
		s.takeDown()
		s.from.CutPower()
		s.from.Start()
		s.awaitDelivery(25*second, s.from.Send(s.to, 100), s.to.SendFile(s.from, 20_000))
	})
}

func TestMailPassesThoughTheNextCellIsDownToo(t *testing.T) {
	play(t, sim.Config{Cells: 5}, func(s *stage) {
		s.PowerDown(s.standIns()...)
		s.takeDown()
		s.awaitDelivery(minute, s.from.Send(s.to, 100))
	})
}

// The sender's copy is all that there is, if the phone that acknowledged it turns out to be a thief's.
func TestPassedMailIsNeverSavedAndGoesAgainToTheNextPhone(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		cut := s.takeDown()
		m := s.from.Send(s.to, 100)
		s.awaitDelivery(5*second, m)
		if m.Vouchers != nil {
			t.Errorf("it was called saved by %v", m.Vouchers)
		}
		s.to.Destroy()
		next := s.to.Replace()
		s.PublishCards(next.Card)
		s.Never("the new phone took mail without its owners", 3*minute, func() bool { return len(next.Inbox) > 0 })
		s.bringBack(cut)
		s.AwaitReceived(5*minute, m)
	})
}

func TestARestoredPhoneWaitsForItsOwnersAndSaysSo(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.ByCommand = true
		backup := sim.BackUpAndRestart(s.to)
		cut := s.takeDown()
		s.to.Restore(backup)
		m := s.from.Send(s.to, 100)
		s.Never("it was taken", 10*minute, func() bool { return m.Received })
		if cause, place := s.to.Status().Cause, m.Outgoing().Where.Place; cause != report.HomeDownWaitCause || place != report.WithNeighbour {
			t.Errorf("she says %q, and the sender has the place %v", cause, place)
		}
		s.bringBack(cut)
		s.awaitDelivery(2*minute, m)
	})
}

// The lost store's ack reaches the owners only when its sender next does.
func TestAPhoneThatWasRestoredInAnOutageLearnsLaterWhatItHasLost(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.ByCommand = true
		backup := sim.BackUpAndRestart(s.to)
		cut := s.takeDown()
		s.awaitDelivery(5*second, s.from.Send(s.to, 100))
		s.Run(second)
		s.from.Kill()
		s.to.Restore(backup)
		s.Await("her to know", sim.OutageNotice, func() bool { return s.to.Status().HomeDown })
		s.bringBack(cut)
		s.Run(5 * minute)
		s.to.Kill()
		s.from.Start()
		s.Run(minute)
		s.to.Start()
		s.Await("the gap", 15*minute, func() bool { return len(s.to.Gaps()) == 1 })
	})
}

// Only the lost store knew of the outage.
func TestAPhoneThatIsRestoredAfterAnOutageLearnsWhatItHasLost(t *testing.T) {
	for _, isOff := range []bool{false, true} {
		play(t, sim.Config{Cells: 3}, func(s *stage) {
			s.ByCommand = true
			backup := sim.BackUpAndRestart(s.to)
			cut := s.takeDown()
			s.awaitDelivery(5*second, s.from.Send(s.to, 100))
			s.Run(second)
			s.from.Kill()
			s.to.Kill()
			s.bringBack(cut)
			s.Run(2 * minute)
			s.to.Restore(backup)
			s.Run(30 * minute)
			limit := minute
			if isOff {
				s.to.Kill()
				limit = 40 * minute
			}
			s.from.Start()
			if isOff {
				s.Run(minute)
				s.to.Start()
			}
			s.Await("the gap", limit, func() bool { return len(s.to.Gaps()) == 1 })
		})
	}
}

func TestHonestRelaysPassNothingToOrFromAnEndedKey(t *testing.T) {
	for _, end := range []string{"sender", "recipient"} {
		t.Run(end, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				s.takeDown()
				s.awaitDelivery(5*second, s.from.Send(s.to, 100)) // so that a passage is open
				// The relays that the ended phone is linked to never hear of the end, and nor does the other device.
				ended, deaf := s.from, s.from.Home()
				if end == "recipient" {
					ended, deaf = s.to, s.standIns()
				}
				if s.standIns()[0] == s.from.Home()[0] {
					deaf = nil
				}
				s.Lossy = true
				for _, r := range s.Seated() {
					s.taps[r].Speak = func(l host.Link, f wire.Frame) {
						if _, isRecord := f.(*wire.Cards); !isRecord {
							l.Send(f)
						}
					}
				}
				s.PublishCardsVia(slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return slices.Contains(deaf, r) || !r.Up() }), ended.Revoke())
				s.Run(second)
				m := s.from.Send(s.to, 100)
				s.Never("it was passed", 2*minute, func() bool { return m.Received })
			})
		})
	}
}

func TestALyingStandInAndALyingEntryRelayOnlyDelayMail(t *testing.T) {
	lies := map[string]func(*wire.Passing) bool{
		"drop all":     func(*wire.Passing) bool { return false },
		"drop letters": func(f *wire.Passing) bool { return f.Kind != wire.Data },
		"drop answers": func(f *wire.Passing) bool { return f.Kind != wire.Data || !f.Back },
		"hang up": func(f *wire.Passing) bool {
			if f.Kind == wire.Data {
				f.Kind = wire.HangUp
			}
			return true
		},
		"forge": func(f *wire.Passing) bool { f.Seen, f.Window = f.Seen+1, 7; return true },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			for seat := range 3 {
				play(t, sim.Config{Cells: 4}, func(s *stage) {
					s.takeDown()
					s.standIns()[seat].Delay = 0 // so that its answers come first
					s.meddleWithPassages(s.standIns()[seat], lie)
					if s.standIns()[0] != s.from.Home()[0] {
						s.meddleWithPassages(s.lead(s.from), lie)
					}
					s.awaitDelivery(2*minute, s.from.Send(s.to, 100), s.from.SendFile(s.to, 20_000))
				})
			}
		})
	}
}

// Relays can say that a cell is down, and can replay all that was ever passed. Only the recipient can ask for a letter.
func TestNoRelayCanHaveSavedMailPassedAgain(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.takeDown()
		var recorded []wire.Passing
		var toSender []host.Link
		for _, r := range s.from.Home() {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				passing, _ := f.(*wire.Passing)
				if l.Peer() == s.from.Key && passing != nil {
					recorded, toSender = append(recorded, *passing), append(toSender, l)
				}
				l.Send(f)
			}
		}
		s.awaitDelivery(5*second, s.from.Send(s.to, 100))
		s.to.Kill()
		s.Run(minute)
		var latest wire.PassageNonce
		sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
			if call, ok := f.(*wire.Passing); ok && from == s.from.Node && call.Kind == wire.Call {
				latest = call.Call
			}
			return 0
		})
		passed := s.passedLetters()
		s.from.Send(s.to, 100)
		for range 20 {
			s.Run(second)
			for i, f := range recorded {
				toSender[i].Send(&f)
				f.Call = latest
				toSender[i].Send(&f)
			}
		}
		if *passed > 0 || len(recorded) == 0 {
			t.Errorf("%d letters left for %d replayed frames", *passed, len(recorded))
		}
	})
}

func TestRelaysThatDropEveryLetterHaveItSentEverMoreSeldom(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.takeDown()
		for _, r := range s.standIns() {
			s.meddleWithPassages(r, func(f *wire.Passing) bool { return f.Kind != wire.Data })
		}
		passed := s.passedLetters()
		s.from.Send(s.to, 100)
		if s.Run(30 * minute); *passed == 0 || *passed > 16 {
			t.Errorf("it left %d times in half an hour", *passed)
		}
	})
}

func TestOneRelayCannotSayThatACellIsDown(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.to.Kill()
		m := s.from.Send(s.to, 100)
		calls, lie := count[*wire.Passing](s, s.from, nil), new(wire.Outages)
		for _, cell := range s.Bundle.Roster.Cells {
			lie.Cells = append(lie.Cells, wire.Outage{Cell: cell.Name})
		}
		s.taps[s.lead(s.from)].Speak = func(l host.Link, f wire.Frame) {
			if l.Send(f); l.Peer() == s.from.Key {
				l.Send(lie)
			}
		}
		s.Run(2 * minute)
		if status := s.from.Status(); *calls > 0 || status.CellsDown != nil || status.HomeDown || m.Outgoing().Reason != "" {
			t.Errorf("it sent %d frames, and says %+v", *calls, status)
		}
	})
}

// P3 and rule 20, at either end of a passage.
func TestAPassedFileHoldsUpNeitherATextNorARosterOnAThinLink(t *testing.T) {
	sim.EachEnd(t, func(t *testing.T, end string) {
		play(t, sim.Config{Cells: 3}, func(s *stage) {
			slow := map[string]*sim.Device{"sender": s.from, "recipient": s.to}[end]
			s.put(link{2 * second, 8}, slow)
			s.PowerDown(s.to.Home()...)
			s.Run(3 * minute)
			file := s.from.SendFile(s.to, 100_000)
			s.Run(minute)
			s.AwaitReceived(30*second, s.from.Send(s.to, 100))
			s.Renew()
			s.Publish()
			sim.AwaitRoster(s.Network, sim.RosterBound, slow)
			s.awaitDelivery(15*minute, file)
		})
	})
}

func TestADeviceWithOnlyBridgesIsReachedWhileItsCellIsDown(t *testing.T) {
	for name, l := range map[string]link{"lte": lte, "edge": edge, "satellite": satellite} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				s.put(l, s.to)
				s.PowerDown(s.to.Home()...)
				s.Run(8 * second)
				s.Deal(s.to, true, s.AddBridges(3)...)
				s.Run(minute)
				s.awaitDelivery(2*minute, s.from.Send(s.to, 100))
			})
		})
	}
}

// A passage that fails does not say which of its two relays is to blame.
func TestALiarThatIsBothEntryRelayAndStandInCostsFewTries(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.takeDown()
		passed := s.passedLetters()
		for round := range 30 {
			for seat, r := range s.standIns() {
				s.meddleWithPassages(r, func(f *wire.Passing) bool { return seat != round%3 || f.Kind != wire.Data })
			}
			*passed = 0
			if s.awaitDelivery(10*minute, s.from.Send(s.to, 100)); *passed > 4 {
				t.Errorf("round %d took %d tries", round, *passed)
			}
			s.Run(30 * second)
		}
	})
}

func TestAFileComesOnceWhileOneRelayIsLeftAndThatCannotDoleItOut(t *testing.T) {
	const size = 200_000
	for _, third := range []string{"honest", "dripping"} {
		t.Run(third, func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				s.put(edge, s.to)
				s.PowerDown(s.to.Home()[1:]...)
				s.awaitOutage()
				s.Run(minute)
				var held time.Duration
				s.taps[s.to.Home()[0]].Speak = func(l host.Link, f wire.Frame) {
					if _, isBulk := f.(*wire.Chunks); isBulk && third == "dripping" && l.Peer() == s.to.Key {
						held += second
						s.After(held, func() { l.Send(f) })
					} else {
						l.Send(f)
					}
				}
				came := sim.Tally(s.Network, func(_, to *world.Node, f wire.Frame) int {
					if to != s.to.Node {
						return 0
					}
					return cost(f)
				})
				s.awaitDelivery(20*second, s.from.SendFile(s.to, size))
				if third == "honest" && *came > size*5/4 {
					t.Errorf("%d bytes came for a file of %d", *came, size)
				}
			})
		})
	}
}

func TestADeviceWhoseCellIsDownCallsItSeldomAndIsSoonBack(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.put(edge, s.to)
		cut := s.takeDown()
		s.Run(minute)
		calls := s.calls(s.to, sim.Parties(s.to.Home())...)
		// Each relay gets a dial and two datagrams a minute from the search.
		if s.Run(3 * minute); *calls > 3*3*4 {
			t.Errorf("it has called its cell %d times in three minutes", *calls)
		}
		s.bringBack(cut)
		s.Await("the device to be at home", 30*second, func() bool { return s.to.Status().Cause == "" })
	})
}

func TestAPhoneReachesItsStandInByATunnel(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.Sever(s.to, sim.Parties(s.standIns())...)
		s.PowerDown(s.to.Home()...)
		s.Await("both ends to be connected, and to know", 5*minute, func() bool {
			return len(s.from.Status().CellsDown) > 0 && len(s.to.Status().CellsDown) > 0 && len(s.to.Status().Connected) > 0
		})
		s.awaitDelivery(minute, s.from.Send(s.to, 100))
	})
}
