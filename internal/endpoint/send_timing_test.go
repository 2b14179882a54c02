package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Each of these tests holds one special case of the sender's timing in place.

var (
	short = link{30 * milli, 100_000} // too short for copies
	long  = link{700 * milli, 8000}
)

// sending plays a scenario in which only the sender's link takes time, once it has written to everyone.
func sending(t *testing.T, config sim.Config, l link, scenario func(*stage)) {
	t.Helper()
	play(t, config, func(s *stage) {
		s.quicken()
		s.put(l, s.from)
		s.AwaitReceived(5*minute, s.post(100)...)
		s.Run(10 * second)
		scenario(s)
	})
}

// post writes to all the other devices.
func (s *stage) post(size int) (messages []*sim.Message) {
	for _, d := range s.Devices[1:] {
		messages = append(messages, s.from.Send(d, size))
	}
	return messages
}

// answer lets a test decide what becomes of each receipt on its way from a relay to the sender.
func (s *stage) answer(decide func(r *sim.Relay, l host.Link, f *wire.Receipts)) {
	for _, r := range s.from.Home() {
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			_, delivered := f.(*wire.Delivered)
			if receipts, ok := f.(*wire.Receipts); ok {
				decide(r, l, receipts)
			} else if !delivered {
				l.Send(f)
			}
		}
	}
}

// linksTo returns the home relays' links to the sender, the lead's first.
func (s *stage) linksTo() []host.Link {
	byRelay := make(map[*sim.Relay]host.Link)
	for _, r := range s.from.Home() {
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			if l.Peer() == s.from.Card.Key {
				byRelay[r] = l
			}
			l.Send(f)
		}
	}
	s.Await("each relay to speak", minute, func() bool { return len(byRelay) == 3 })
	s.Run(5 * second)
	return []host.Link{byRelay[s.lead(s.from)], byRelay[s.ranked(s.from, 1)], byRelay[s.ranked(s.from, 2)]}
}

func (s *stage) withholdAll() {
	for _, r := range s.Relays {
		faults["withholding"](s, r)
	}
}

func (s *stage) silenceAll() {
	for _, r := range s.Relays {
		s.taps[r].Speak = func(host.Link, wire.Frame) {}
	}
}

// retries notes when each of the sender's retries arrives.
func (s *stage) retries() *[]time.Duration {
	times := new([]time.Duration)
	sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
		up, isUpload := f.(*wire.Upload)
		if _, isOffer := f.(*wire.Offer); from == s.from.Node && (isOffer || isUpload && up.All) {
			*times = append(*times, s.Elapsed())
		}
		return 0
	})
	return times
}

func (s *stage) timeoutsOver(limit time.Duration) *int {
	return count(s, s.from, func(f *wire.Prefer) bool { return f.RetryTimeout > limit })
}

// uploadsPast counts the sender's uploads, but not its copies, that take another way than through a relay.
func (s *stage) uploadsPast(r *sim.Relay) *int {
	return sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
		if up, ok := f.(*wire.Upload); ok && !up.Copy && from == s.from.Node && to != r.Node {
			return 1
		}
		return 0
	})
}

func TestATextWhoseCopyIsOnItsWayIsNotSentAgainWhenItsLinkEnds(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		lead := s.lead(s.from)
		originals := s.uploadsPast(lead)
		m := s.from.Send(s.to, 100)
		s.Run(100 * milli)
		lead.Kill()
		s.AwaitSaved(5*second, m)
		s.Run(2 * second)
		if *originals > 0 {
			t.Errorf("it went %d more times", *originals)
		}
	})
}

func TestALinkThatKeepsChangingDoesNotPollEachTime(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, lte, func(s *stage) {
		s.to.Kill()
		s.AwaitSaved(second, s.from.Send(s.to, 100))
		offers := count[*wire.Offer](s, s.from, nil)
		for range 15 {
			s.from.NetworkChanged()
			s.Run(3 * second)
		}
		if *offers > 6 {
			t.Errorf("15 changes took %d polls", *offers)
		}
	})
}

func TestOneRetryThatShowsAFailedLeadMovesAllThatWentThroughIt(t *testing.T) {
	sending(t, sim.Config{Cells: 1, Devices: 41}, short, func(s *stage) {
		faults["withholding"](s, s.lead(s.from))
		retries := s.retries()
		s.AwaitReceived(5*second, s.post(100)...)
		if spread := slices.Max(*retries) - slices.Min(*retries); spread > 150*milli {
			t.Errorf("%d retries took %v", len(*retries), spread)
		}
	})
}

func TestFirstRetriesAreRationedWhileNoRelayAnswers(t *testing.T) {
	sending(t, sim.Config{Cells: 1, Devices: 41}, short, func(s *stage) {
		s.withholdAll()
		retries := count(s, s.from, func(f *wire.Upload) bool { return f.All })
		s.post(100)
		s.Await("a retry", second, func() bool { return *retries > 0 })
		s.Run(10 * milli)
		if *retries > 20 {
			t.Errorf("%d of 40 letters went again at once", *retries)
		}
	})
}

func TestLettersThatLaterOnesHaveOvertakenNeedNoRation(t *testing.T) {
	sending(t, sim.Config{Cells: 1, Devices: 41}, short, func(s *stage) {
		for range 10 {
			s.AwaitSaved(second, s.post(100)...)
		}
		s.Run(minute)
		const lost = 24
		names, retried := make(map[string]bool), make(map[string]bool)
		for _, d := range s.Devices[1 : 1+lost] {
			names[d.Name] = true
		}
		for _, r := range s.Relays {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				if forward, ok := f.(*wire.Forward); !ok || !isFor(forward.Frame, names) {
					l.Send(f)
				}
			}
		}
		count(s, s.from, func(f *wire.Upload) bool {
			if f.All {
				retried[f.Letter.To] = true
			}
			return false
		})
		for _, d := range s.Devices[1 : 1+lost] {
			d.Kill()
			s.from.Send(d, 100)
		}
		s.Run(10 * milli)
		s.from.Send(s.Devices[1+lost], 100)
		s.Run(180 * milli)
		if len(retried) != lost {
			t.Errorf("%d of %d letters have gone again", len(retried), lost)
		}
	})
}

func isFor(f wire.Frame, names map[string]bool) bool {
	up, ok := f.(*wire.Upload)
	return ok && names[up.Letter.To]
}

func TestRetriesSlowDownOnlyOnceEachRelayHasBeenTried(t *testing.T) {
	sending(t, sim.Config{Cells: 1}, long, func(s *stage) {
		s.silenceAll()
		retries := s.retries()
		s.from.Send(s.to, 3000)
		s.Await("three retries", minute, func() bool { return len(*retries) >= 3 })
		if at := *retries; at[2]-at[1] > (at[1]-at[0])*3/2 {
			t.Errorf("they came at %v", at)
		}
	})
}

func TestALateLetterHasItsLinkCheckedThoughNoOtherAnswers(t *testing.T) {
	sending(t, sim.Config{Cells: 1}, lte, func(s *stage) {
		proofs := count[*wire.FreshnessProofs](s, s.from, nil)
		s.Await("a keep-alive, so that the next is far off", minute, func() bool { return *proofs > 0 })
		s.Run(2 * second)
		s.silenceAll()
		checks := count[*wire.Hello](s, s.from, nil)
		s.from.Send(s.to, 100)
		s.Await("a check", 3*second, func() bool { return *checks > 0 })
	})
}

func TestNewMailIsRetriedBrisklyBehindMailThatHasLongFailed(t *testing.T) {
	sending(t, sim.Config{Cells: 1}, lte, func(s *stage) {
		s.withholdAll()
		s.from.Send(s.to, 100)
		s.Run(10 * minute)
		retries := s.retries()
		s.Await("a retry", 2*minute, func() bool { return len(*retries) > 0 })
		s.from.Send(s.to, 100)
		s.Await("the next", 10*second, func() bool { return len(*retries) > 1 })
	})
}

func TestAFirstRetrySkipsTheRelayThatHadTheCopy(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		s.taps[s.ranked(s.from, 2)].Speak = func(l host.Link, f wire.Frame) { // it is too busy for copies
			if forward, ok := f.(*wire.Forward); ok {
				if up, ok := forward.Frame.(*wire.Upload); ok && up.Copy {
					return
				}
			}
			l.Send(f)
		}
		s.stall(s.from, 10*second, 0, 1)
		if took := s.wait(s.from.Send(s.to, 100)); took > 2500*milli {
			t.Errorf("the text took %v", took)
		}
	})
}

func TestAThinLinkOffersALateLetterAndDoesNotSendItAgain(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, thinnest, func(s *stage) {
		s.Run(minute)
		s.answer(func(*sim.Relay, host.Link, *wire.Receipts) {})
		retries, uploads := s.retries(), count[*wire.Upload](s, s.from, nil)
		s.from.Send(s.to, 1200)
		s.Await("a retry", 2*minute, func() bool { return len(*retries) > 0 })
		if *uploads != 1 {
			t.Errorf("the letter went %d times", *uploads)
		}
	})
}

func TestNothingIsRetriedWhileHandshakesFillAThinLink(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, lte, func(s *stage) {
		s.to.Kill()
		s.start(thinnest, s.from)
		s.Await("a link", minute, func() bool { return len(s.from.Status().Connected) > 0 })
		s.answer(func(*sim.Relay, host.Link, *wire.Receipts) {})
		retries := s.retries()
		s.from.Send(s.to, 100)
		s.Await("a second link", 2*minute, func() bool { return len(s.from.Status().Connected) > 1 })
		if len(*retries) > 0 {
			t.Errorf("there were retries at %v", *retries)
		}
	})
}

func TestMailThatARestartInterruptedGoesAsAFirstTry(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, link{2 * milli, 100_000}, func(s *stage) {
		cut := s.Confine(s.from)
		m := s.from.Send(s.to, 100)
		s.Run(10 * milli)
		s.from.Kill()
		s.Run(minute)
		cut.Heal()
		firstTries := count(s, s.from, func(f *wire.Upload) bool { return !f.All })
		s.from.NoDatagrams = true // or the letter would need no upload
		s.from.Start()
		s.AwaitReceived(minute, m)
		if *firstTries == 0 {
			t.Error("it asked for every receipt, as a retry does")
		}
	})
}

func TestAFullMailboxIsRefilledOneLetterAtATimeAsItDrains(t *testing.T) {
	// In about one run of 25, an owner's refusal of one try comes just after the next has left.
	for run := range uint64(40) {
		refillAFullMailbox(t, 3*run)
	}
}

func refillAFullMailbox(t *testing.T, skippedSeeds uint64) {
	const letters = 30
	sending(t, sim.Config{Seed: skippedSeeds, Cells: 2, Limits: relay.Limits{MailboxBytes: 3000}}, lte, func(s *stage) {
		s.to.Kill()
		messages := sim.SendSome(s.from, s.to, letters, 1100)
		s.Run(30 * second)
		uploads := count[*wire.Upload](s, s.from, nil)
		s.start(link{400 * milli, 8000}, s.to)
		s.AwaitReceived(2*minute, messages...)
		if *uploads > 2*letters {
			t.Errorf("%d letters took %d uploads", letters, *uploads)
		}
	})
}

func TestADeliverySendsARefusedLetterWithNoOffer(t *testing.T) {
	sending(t, sim.Config{Cells: 2, Limits: relay.Limits{MailboxBytes: 3000}}, lte, func(s *stage) {
		s.to.Kill()
		messages := sim.SendSome(s.from, s.to, 4, 1100)
		s.Run(2 * minute)
		refusals := count[*wire.Rejected](s, s.from, nil)
		s.Await("a refusal, so that the next try is far off", minute, func() bool { return *refusals > 0 })
		s.Run(second)
		offers, uploads := count[*wire.Offer](s, s.from, nil), count[*wire.Upload](s, s.from, nil)
		s.to.Start()
		s.Await("the letter", 5*second, func() bool { return *uploads > 0 })
		if *offers > 0 {
			t.Error("it was offered first")
		}
		s.AwaitReceived(minute, messages...)
	})
}

// Their loss could be what keeps the mailbox full.
func TestAnOfferToAFullMailboxNamesTheSavedLettersToo(t *testing.T) {
	sending(t, sim.Config{Cells: 2, Limits: relay.Limits{MailboxBytes: 3000}}, lte, func(s *stage) {
		s.to.Kill()
		s.AwaitSaved(second, sim.SendSome(s.from, s.to, 2, 1100)...)
		savedToo := count(s, s.from, func(f *wire.Offer) bool { return f.Unsaved && f.Nonce != 0 })
		s.from.Send(s.to, 1100)
		s.Run(second)
		s.from.Send(s.to, 1100)
		s.Await("such an offer", 30*second, func() bool { return *savedToo > 0 })
	})
}

func TestOneRefusalOfAFirstTryHoldsUpNoText(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		refused := false
		s.answer(func(_ *sim.Relay, l host.Link, f *wire.Receipts) {
			refused = true
			l.Send(&wire.Rejected{Ref: f.Ref, Reason: wire.MailboxFull})
		})
		s.from.Send(s.to, 1500)
		s.Await("a refusal", second, func() bool { return refused })
		s.Run(450 * milli)
		if took := s.wait(s.from.Send(s.to, 100)); took > 600*milli {
			t.Errorf("the next text took %v", took)
		}
	})
}

func TestABacklogDoesNotPassAFullWindow(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		originals := count(s, s.from, func(f *wire.Upload) bool { return !f.Copy })
		sim.SendSome(s.from, s.to, 100, 300)
		s.Run(500 * milli)
		if *originals > 22 {
			t.Errorf("%d texts left before any was answered", *originals)
		}
	})
}

func TestATextBesideBulkHasOneCopyAtMost(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		copies := count(s, s.from, func(f *wire.Upload) bool { return f.Copy })
		other := s.Devices[slices.IndexFunc(s.Devices, func(d *sim.Device) bool { return d != s.from && d != s.to })]
		s.AwaitSaved(5*second, s.from.Send(other, 1500), s.from.Send(s.to, 100))
		if *copies != 1 {
			t.Errorf("%d copies went", *copies)
		}
	})
}

// By the new lead they could overtake those on their way, and be refused for the gap.
func TestLettersFollowThoseInFlightWhenTheLeadChanges(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		links, first := s.linksTo(), s.lead(s.from)
		elsewhere := s.uploadsPast(first)
		links[0].Send(&wire.Welcome{Clock: s.Time()}) // it serves no mailbox now, and so goes last
		s.Run(100 * milli)
		texts := []*sim.Message{s.from.Send(s.to, 1500)}
		s.Await("the lead to change", 500*milli, func() bool { return s.lead(s.from) != first })
		s.AwaitReceived(second, append(texts, s.from.Send(s.to, 1500))...)
		if *elsewhere > 0 {
			t.Error("the second letter took another way")
		}
	})
}

func TestAfterAFalseReceiptUploadsAskForAllThree(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		forged := false
		s.answer(func(_ *sim.Relay, l host.Link, f *wire.Receipts) {
			if !forged {
				forged = true
				l.Send(&wire.Receipts{Ref: f.Ref, Vouches: []wire.Vouch{{Version: 1, Proof: make([]byte, len(f.Vouches[0].Proof))}}})
			}
			l.Send(f)
		})
		s.AwaitSaved(5*second, s.from.Send(s.to, 1500))
		s.Run(2 * second)
		all := count(s, s.from, func(f *wire.Upload) bool { return f.All })
		s.wait(s.from.Send(s.to, 100))
		if *all == 0 {
			t.Error("the next asked for two")
		}
	})
}

func TestSlowOwnersAreLearntFromWhicheverWayAnswersFirst(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, link{200 * milli, 8000}, func(s *stage) {
		s.to.Kill()
		var lead *sim.Relay
		s.answer(func(r *sim.Relay, l host.Link, f *wire.Receipts) {
			if r != lead {
				s.After(second, func() { l.Send(f) })
			}
		})
		learnt := s.timeoutsOver(second)
		for range 3 {
			lead = s.lead(s.from)
			s.AwaitSaved(minute, s.from.Send(s.to, 100))
			s.Run(second)
		}
		if *learnt == 0 {
			t.Error("the timeout stayed under a second")
		}
	})
}

func TestRelaysAreToldOfARateThatOnlyUploadsHaveShown(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, long, func(s *stage) {
		fast := count(s, s.from, func(f *wire.Prefer) bool { return f.Rate > 150_000 })
		s.AwaitSaved(minute, sim.SendSome(s.from, s.to, 600, 3000)...)
		s.Run(minute)
		if *fast == 0 {
			t.Error("they still believe the handshakes' rate")
		}
	})
}

func TestAnOverloadThatTwoRelaysReportCostsNoRetryAndNoLead(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, short, func(s *stage) {
		links, lead := s.linksTo(), s.lead(s.from)
		links[0].Send(&wire.SlowDown{Wait: 2 * second})
		links[1].Send(&wire.SlowDown{Wait: 2 * second})
		s.answer(func(_ *sim.Relay, l host.Link, f *wire.Receipts) { s.After(1905*milli, func() { l.Send(f) }) })
		retries := s.retries()
		s.Run(100 * milli)
		m := s.from.Send(s.to, 100)
		s.AwaitSaved(10*second, m)
		if len(*retries) > 0 || s.lead(s.from) != lead {
			t.Errorf("there were %d retries, and the lead went from %v to %v", len(*retries), lead, s.lead(s.from))
		}
	})
}

// reportOverload has all the sender's home relays say, from now on, that they are overloaded.
func (s *stage) reportOverload() {
	links := s.linksTo()
	var warn func()
	warn = func() {
		for _, l := range links {
			l.Send(&wire.SlowDown{Wait: wire.MaxSlowDown})
		}
		s.After(second, warn)
	}
	warn()
	s.Run(100 * milli)
}

func TestALiarCannotHideInAnOverloadAndKeepTheLead(t *testing.T) {
	for _, delay := range []time.Duration{6 * second, 30 * second, time.Hour} {
		for _, gap := range []time.Duration{3 * second, 40 * second} {
			t.Run(fmt.Sprint(delay, gap), func(t *testing.T) {
				sending(t, sim.Config{Cells: 2}, short, func(s *stage) {
					s.reportOverload()
					liar := s.lead(s.from)
					s.taps[liar].Speak = func(l host.Link, f wire.Frame) {
						if forward, ok := f.(*wire.Forward); ok && isFor(forward.Frame, map[string]bool{s.to.Identity.Name: true}) {
							s.After(delay, func() { l.Send(f) })
						} else {
							l.Send(f)
						}
					}
					var mail []*sim.Message
					for i := range 8 {
						limit, m := second, s.from.Send(s.to, 100)
						if time.Duration(i)*gap < 5*second {
							limit = 5 * second
						}
						s.After(limit, func() {
							if !m.Saved {
								t.Errorf("text %d is not saved after %v", i, limit)
							}
						})
						mail = append(mail, m)
						s.Run(gap)
					}
					s.AwaitReceived(minute, mail...)
					if s.lead(s.from) == liar {
						t.Error("the liar still leads")
					}
				})
			})
		}
	}
}

func TestAnOverloadThatSlowsEveryRelayAlikeCostsFewRetriesAndNoLead(t *testing.T) {
	for _, delay := range []time.Duration{5 * second, 10 * second, 25 * second} {
		for _, gap := range []time.Duration{200 * milli, 10 * second} {
			t.Run(fmt.Sprint(delay, gap), func(t *testing.T) {
				sending(t, sim.Config{Cells: 2}, short, func(s *stage) {
					s.reportOverload()
					s.answer(func(_ *sim.Relay, l host.Link, f *wire.Receipts) { s.After(delay, func() { l.Send(f) }) })
					lead, retries := s.lead(s.from), s.retries()
					var mail []*sim.Message
					for range 4 * minute / gap {
						mail = append(mail, s.from.Send(s.to, 100))
						s.Run(gap)
					}
					if len(*retries) > 3 || s.lead(s.from) != lead { // two, and a new text that leaves between them
						t.Errorf("there were %d retries, and the lead went from %v to %v", len(*retries), lead, s.lead(s.from))
					}
					s.AwaitSaved(minute, mail[:20]...)
				})
			})
		}
	}
}

func TestALetterThatAnOwnerHasRefusedWaitsInNoOverloadedRelaysLine(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, short, func(s *stage) {
		for _, l := range s.linksTo() {
			l.Send(&wire.SlowDown{Wait: 4 * second})
		}
		s.answer(func(_ *sim.Relay, l host.Link, f *wire.Receipts) {
			l.Send(&wire.Rejected{Ref: f.Ref, Reason: wire.Gap})
		})
		retries := s.retries()
		s.Run(100 * milli)
		s.from.Send(s.to, 100)
		s.Await("a retry", second, func() bool { return len(*retries) > 0 })
	})
}

// An overload can make any link seem this thin, and the letter would then hold the window for half a minute.
func TestALetterThatAnOwnerHasRefusedGetsNoMoreTimeForItsBytes(t *testing.T) {
	sending(t, sim.Config{Cells: 2}, thinnest, func(s *stage) {
		s.Run(minute)
		refused := false
		s.answer(func(_ *sim.Relay, l host.Link, f *wire.Receipts) {
			refused = true
			l.Send(&wire.Rejected{Ref: f.Ref, Reason: wire.Gap})
		})
		retries := s.retries()
		s.from.Send(s.to, 3900)
		s.Await("a refusal", minute, func() bool { return refused })
		s.Await("a retry", 12*second, func() bool { return len(*retries) > 0 })
	})
}

func TestAWaitInARelaysLineTeachesNothingOfTheLink(t *testing.T) {
	for name, step := range map[string]time.Duration{"just in time": milli, "late": 300 * milli} {
		t.Run(name, func(t *testing.T) {
			sending(t, sim.Config{Cells: 2}, short, func(s *stage) {
				lead, queue := s.lead(s.from), time.Duration(0)
				s.answer(func(r *sim.Relay, l host.Link, f *wire.Receipts) {
					if r == lead {
						l.Send(&wire.SlowDown{Wait: 4 * second})
						s.After(queue, func() { l.Send(f) })
					}
				})
				misled := s.timeoutsOver(150 * milli)
				for ; queue <= 300*milli; queue += step {
					s.AwaitSaved(minute, s.from.Send(s.to, 100))
				}
				s.Run(second)
				if *misled > 0 {
					t.Error("the timeout grew")
				}
			})
		})
	}
}
