package endpoint_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestARecipientThatHasLostItsStoreKnowsAStandbysRepeat(t *testing.T) {
	for how, want := range map[string][]string{
		"restored": {"Go south", "Hold"},
		"put back": {"Go south", "Hold"},
		"replaced": {"One truck?", "A report. ?", "Go south?", "Hold"},
	} {
		for _, idle := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(how, " ", idle), func(t *testing.T) {
				n, hq, her := sim.Script(t, sim.Config{Cells: 2})
				hq.Unwatched, her.Unwatched, n.ByCommand = true, true, how == "restored"
				send := func(key, text string) {
					n.On(hq, func() {
						hq.Endpoint.SendWith(her.Identity.Name, []byte(text), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
					})
					n.Run(second)
					n.Await("its delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
				}
				script := func(reused string) {
					send("order", "One truck")
					send("report", strings.Repeat("A report. ", 2000))
					send("reused", reused)
				}
				standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
				if idle > 0 { // these use up the marks that leave at once
					for i := range 8 {
						send(fmt.Sprint(i), "Earlier")
					}
				}
				script("Go north")
				n.Run(min(idle, minute))
				if how == "replaced" {
					her.Destroy()
					her = her.Replace()
					her.Unwatched = true
					n.PublishCards(her.Card)
				} else {
					her.Restore(hers)
				}
				hq.Restore(standby)
				n.Run(idle)
				script("Go south")
				send("new", "Hold")
				var got []string
				for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
					got = append(got, fmt.Sprintf("%.10s", m.Body)+map[bool]string{true: "?"}[m.MayRepeat])
				}
				if !slices.Equal(got, want) {
					t.Errorf("she has %q, where ? marks a possible repeat", got)
				}
			})
		}
	}
}

// tallyKeyMarks leaves out the marks of arrears, whose sums are 0, 1 and 2.
func tallyKeyMarks(n *sim.Network) map[wire.ID]bool {
	marks := make(map[wire.ID]bool)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is && ack.Answer.Ref.ID.IsMark() && !slices.Contains([]wire.ID{{0}, {1}, {2}}, ack.Answer.RunSum) {
			marks[ack.Answer.Ref.ID] = true
		}
		return 0
	})
	return marks
}

func TestKeyMarksDoNotKeepThePaceOfALinkThatIsNoLongerThin(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	marks := tallyKeyMarks(n)
	her.Kill()
	const count = 240
	mail := sim.SendSome(hq, her, count, 20)
	n.AwaitSaved(minute, mail...)
	her.Rate = 1500
	her.Start()
	n.AwaitReceived(10*minute, mail...)
	her.Unthrottle()
	n.Await("the marks", minute, func() bool { return len(marks) == count })
}

func TestABusyRecipientLeavesAMarkForEveryKey(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	marks := tallyKeyMarks(n)
	const burst = 1000
	n.AwaitReceived(minute, sim.SendSome(hq, her, burst, 20)...)
	for range 90 {
		hq.Send(her, 20)
		n.Run(second)
	}
	if len(marks) < burst+50 {
		t.Errorf("while mail kept coming, %d marks left", len(marks))
	}
	n.Await("the rest", minute, func() bool { return len(marks) == burst+90 })
}

func TestAKeyMarkThatFullRelaysRefusedIsGivenAgain(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
	send := func() {
		n.On(hq, func() {
			hq.Endpoint.SendWith(her.Identity.Name, []byte("One truck"), report.Terms{Key: "order"}, func(_ report.Outgoing, err error) { n.Must(err) })
		})
		n.Run(5 * second)
	}
	delivered := func() bool { return hq.Status().Undelivered == 0 }
	standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
	her.Kill()
	send()
	for _, r := range her.Home() {
		r.Disk.Capacity = r.Disk.Used() + 1<<20
	}
	her.Start()
	n.Await("its delivery", 10*second, delivered)
	n.Run(second)
	for _, r := range her.Home() {
		r.Disk.Capacity = world.NewDisk().Capacity
	}
	n.Run(2 * minute)
	her.Restore(hers)
	hq.Restore(standby)
	send()
	n.Await("the repeat's delivery", 2*minute, delivered)
	if got := her.Endpoint.Inbox(0, math.MaxInt); len(got) > 0 {
		t.Errorf("she is shown %q again", got[0].Body)
	}
}

func TestARepeatIsHiddenOrMarkedThoughItsKeyMarkWasLostWithTheStore(t *testing.T) {
	for _, how := range []string{"restored", "put back", "replaced"} {
		for _, awake := range []time.Duration{second, 2 * minute} {
			t.Run(fmt.Sprint(how, " ", awake), func(t *testing.T) {
				n, hq, her := sim.Script(t, sim.Config{Cells: 1})
				hq.Unwatched, her.Unwatched, n.ByCommand = true, true, how == "restored"
				send := func(what string) {
					for i := range 12 {
						key := fmt.Sprint(what, i)
						n.On(hq, func() {
							hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
						})
						n.Run(second / 10)
					}
					n.Await("their delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
				}
				standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
				send("earlier")
				n.Run(2 * minute)
				send("order")
				n.Run(awake)
				if how == "replaced" {
					her.Destroy()
					her = her.Replace()
					her.Unwatched = true
					n.PublishCards(her.Card)
				} else {
					her.Restore(hers)
				}
				n.Run(minute)
				send("between") // her own arrears must not hide the lost store's
				n.Run(2 * minute)
				hq.Restore(standby)
				send("order")
				send("new")
				for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
					isRepeat := strings.HasPrefix(string(m.Body), "order")
					if isRepeat && !m.MayRepeat || !isRepeat && m.MayRepeat && awake > minute {
						t.Errorf("%q is marked as a possible repeat: %v", m.Body, m.MayRepeat)
					}
				}
			})
		}
	}
}

// The second store is lost either before or after it has learned that it may put marks off. The third must not pay its arrears.
func TestARepeatIsHiddenOrMarkedThoughItsRecipientWasRestoredTwice(t *testing.T) {
	for _, settled := range []bool{false, true} {
		for _, awake := range []time.Duration{0, 2 * minute} {
			for _, byStick := range []bool{false, true} {
				t.Run(fmt.Sprint(settled, awake, byStick), func(t *testing.T) {
					n, hq, her := sim.Script(t, sim.Config{Cells: 1})
					hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
					send := func(what string, carry func()) {
						for i := range 12 {
							key := fmt.Sprint(what, i)
							n.On(hq, func() {
								hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
							})
							n.Run(second / 10)
						}
						carry()
						n.Await("their delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
					}
					byLink := func() {}
					standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
					her.Restore(hers)
					n.Run(minute)
					if settled {
						send("earlier", byLink)
						n.Run(2 * minute)
					}
					send("order", byLink)
					n.Run(awake)
					her.Restore(hers)
					n.Run(minute)
					if byStick {
						away, stick := n.Confine(her), new(sim.Stick)
						send("between", func() {
							for range 3 {
								n.Run(minute)
								her.Swap(stick)
								sim.Bystander(n, hq, her).Swap(stick)
								her.Swap(stick)
							}
						})
						away.Heal()
					} else {
						send("between", byLink)
					}
					n.Run(2 * minute)
					send("more", byLink)
					n.Run(2 * minute)
					hq.Restore(standby)
					for _, what := range []string{"order", "between", "more", "new"} {
						send(what, byLink)
					}
					shown := make(map[string]bool)
					for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
						text := string(m.Body)
						isRepeat := strings.HasPrefix(text, "order") || shown[text]
						if isRepeat && !m.MayRepeat || !isRepeat && m.MayRepeat && awake > minute {
							t.Errorf("%q is marked as a possible repeat: %v", text, m.MayRepeat)
						}
						shown[text] = true
					}
					if !shown["new11"] {
						t.Error("new mail is not shown")
					}
				})
			}
		}
	}
}

func TestARestoredDevicePutsOffKeyMarksOnceItHasSeenNoArrears(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	marks := tallyKeyMarks(n)
	her.Restore(sim.BackUpAndRestart(her))
	n.AwaitReceived(minute, hq.Send(her, 20))
	n.Run(2 * minute)
	n.AwaitReceived(minute, sim.SendSome(hq, her, 50, 20)...)
	n.Run(second)
	if len(marks) > 10 {
		t.Errorf("%d marks left with their acks", len(marks))
	}
}

func TestAStandbysRepeatIsMarkedInACampWhereNoOwnerIsAsked(t *testing.T) {
	for _, how := range []string{"restored", "replaced"} {
		for _, way := range []string{"stick", "nearby"} {
			t.Run(how+" "+way, func(t *testing.T) {
				n, hq, her := sim.Script(t, sim.Config{Cells: 1})
				poster := sim.Bystander(n, hq, her)
				hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
				send := func(key string) {
					n.On(hq, func() {
						hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
					})
					n.Run(minute)
				}
				send("hello")
				standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
				send("order")
				if how == "replaced" {
					her.Destroy()
					her = her.Replace()
					her.Unwatched = true
					n.PublishCards(her.Card)
				} else {
					her.Restore(hers)
				}
				n.Run(5 * minute)
				hq.Restore(standby)
				send("after")
				if way == "nearby" {
					n.NewCamp(hq, her).Isolate(her)
				} else {
					n.Confine(her)
				}
				n.Run(2 * minute)
				send("order")
				send("last")
				for stick, trips := new(sim.Stick), 0; way == "stick" && trips < 4; trips++ {
					her.Swap(stick)
					poster.Swap(stick)
				}
				n.Run(2 * minute)
				inbox := her.Endpoint.Inbox(0, math.MaxInt)
				if last := inbox[len(inbox)-1]; string(last.Body) != "last" {
					t.Fatalf("her last message is %q", last.Body)
				}
				for _, m := range inbox {
					if text := string(m.Body); m.MayRepeat && text == "after" || !m.MayRepeat && text == "order" {
						t.Errorf("%q is marked as a possible repeat: %v", text, m.MayRepeat)
					}
				}
			})
		}
	}
}

func TestARebootInACampDoesNotBringAnEndedWarinessBack(t *testing.T) {
	for days, marked := range map[int]bool{20: true, 40: false} {
		n, hq, her := sim.Script(t, sim.Config{Cells: 1})
		hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
		send := func(key string) {
			n.On(hq, func() {
				hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
			})
			n.Run(minute)
		}
		send("hello")
		standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
		send("order")
		her.Restore(hers)
		hq.Restore(standby)
		n.Run(5 * minute)
		passDays(n, days)
		send("after")
		n.NewCamp(hq, her).Isolate(her)
		her.CutPower()
		her.Start()
		n.Run(2 * minute)
		send("new")
		n.Run(2 * minute)
		inbox := her.Endpoint.Inbox(0, math.MaxInt)
		if last := inbox[len(inbox)-1]; string(last.Body) != "new" || last.MayRepeat != marked {
			t.Errorf("%d days after her restore, her last message is %q, marked as a possible repeat: %v", days, last.Body, last.MayRepeat)
		}
	}
}

func TestARepeatIsHiddenOrMarkedThoughWordOfArrearsWasLostWithALink(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
	send := func(what string) {
		for i := range 8 {
			key := fmt.Sprint(what, i)
			n.On(hq, func() {
				hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
			})
			n.Run(second / 10)
		}
	}
	delivered := func() bool { return hq.Status().Undelivered == 0 }
	standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
	n.Run(minute)
	deaf := n.Block(func(from, _ *world.Node) bool { return from == her.Node })
	send("earlier")
	n.Run(second)
	for _, r := range her.Home() {
		r.Kill()
		r.Start()
	}
	deaf.Heal()
	n.On(her, func() { her.Endpoint.NetworkChanged() })
	send("order")
	n.Await("their delivery", 25*second, delivered)
	her.Restore(hers)
	hq.Restore(standby)
	n.Run(minute)
	send("order")
	n.Await("the repeats' delivery", 2*minute, delivered)
	for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
		if !m.MayRepeat {
			t.Errorf("%q is shown again, unmarked", m.Body)
		}
	}
}

// One of her relays passes her acks on, and none of her marks. She is lost before she gives those again.
func TestARepeatIsHiddenOrMarkedThoughARelayDropsMarks(t *testing.T) {
	for seat := range 3 {
		n, hq, her := sim.Script(t, sim.Config{Cells: 1})
		hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
		send := func() {
			for i := range 8 {
				key := fmt.Sprint("order", i)
				n.On(hq, func() {
					hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
				})
				n.Run(second / 2)
			}
			n.Await("their delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
		}
		standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
		n.Run(minute)
		sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
			if ack, is := f.(*wire.Acknowledge); is && from == her.Node && to == her.Home()[seat].Node && ack.Answer.Ref.ID.IsMark() {
				ack.Answer.To = "nobody"
			}
			return 0
		})
		send()
		her.Restore(hers)
		hq.Restore(standby)
		n.Run(minute)
		send()
		for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
			if !m.MayRepeat {
				t.Errorf("with a liar in seat %d, %q is shown again, unmarked", seat, m.Body)
			}
		}
	}
}
