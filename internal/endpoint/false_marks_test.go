package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestASlowClockMakesNoBackupsCorrectionLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Life: day})
	n.ByCommand = true
	n.Skip(2 * time.Hour)
	n.Run(minute)
	sim.AwaitDelivered(n, from.Send(to, 100))
	next := breaks["replaced"](from, sim.Backup{})
	cut := n.Confine(next)
	boot(next, -time.Hour)
	correction := next.Send(to, 100)
	backup := sim.BackUpAndRestart(next)
	next.Skew = 0
	next.Restore(backup)
	cut.Heal()
	n.AwaitReceived(2*minute, correction)
	if in := to.Endpoint.Inbox(1, 1)[0]; in.Late || !in.OrderUnknown {
		t.Errorf("the correction came in order with no proof of that, and is marked %+v", in)
	}
}

// Until a second owner has answered, the phone cannot tell that it is no old copy. It shows the text all the same, and then marks no more.
func TestOnAThinLinkOnlyMailThatBeatsTheSecondOwnerIsMarked(t *testing.T) {
	for _, beaten := range []bool{false, true} {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			s.to.Kill()
			m := s.from.Send(s.to, 100)
			s.AwaitSaved(minute, m)
			slow := s.to.Home()[1:]
			if !beaten {
				slow = nil
			}
			for _, r := range slow {
				r.Pause()
			}
			s.start(thinnest, s.to)
			s.wait(m)
			if marked := s.to.Endpoint.Inbox(0, 1)[0].MayRepeat; marked != beaten {
				t.Errorf("with %d owners paused, the text is marked: %v", len(slow), marked)
			}
			for _, r := range slow {
				r.Resume()
			}
			s.awaitHome(s.to)
			s.Run(minute)
			s.wait(s.from.Send(s.to, 100))
			if in := s.to.Endpoint.Inbox(0, 2); in[0].MayRepeat || in[1].MayRepeat {
				t.Errorf("two owners have shown that it never went back, and it shows %+v", in)
			}
		})
	}
}

func TestAFolderThatWasPutBackKeepsTheMarksOfMailThatBeatTheSecondOwner(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		backup, lagging, others := sim.BackUpAndRestart(s.to), s.to.Home()[0], s.to.Home()[1:]
		s.to.Kill()
		m := s.from.Send(s.to, 100)
		s.AwaitSaved(minute, m)
		s.Run(minute)
		apart, severed := s.Confine(lagging, s.to), s.Sever(s.to, lagging)
		s.to.Start()
		sim.AwaitDelivered(s.Network, m)
		severed.Heal()
		for _, r := range others {
			r.Pause()
		}
		s.to.PutBack(backup)
		s.AwaitReceived(minute, m)
		apart.Heal() // not before, or the ack that waits on a cellmate's link might come first
		for _, r := range others {
			r.Resume()
		}
		s.awaitHome(s.to)
		s.Run(minute)
		if in := s.to.Endpoint.Inbox(0, 9); !s.to.Status().Restored || !in[0].MayRepeat {
			t.Errorf("it shows %+v", in)
		}
	})
}

// The phone's uplink fails as it shows the text, so no relay ever has that ack.
func TestATextWhoseAckWasLostWithItsStoreComesAgainMarked(t *testing.T) {
	for how, breakOff := range breaks {
		t.Run(how, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			n.ByCommand = true
			backup := sim.BackUpAndRestart(to)
			to.Kill()
			to.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
				if _, isAck := f.(*wire.Acknowledge); !isAck {
					l.Send(f)
				}
			}}).Layer
			to.Start()
			m := from.Send(to, 100)
			n.AwaitReceived(minute, m)
			n.Run(sim.Soon)
			to.Layer = nil
			next := breakOff(to, backup)
			n.AwaitReceived(minute, m)
			n.AwaitReceived(minute, from.Send(next, 100))
			if in := next.Endpoint.Inbox(0, 9); !in[0].MayRepeat || in[1].MayRepeat {
				t.Errorf("it shows %+v", in)
			}
		})
	}
}

func TestATextThatWasGivenUpStaysSoAtARestoredPhone(t *testing.T) {
	for _, backupHasRefusal := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.ByCommand = true
		backup := sim.BackUpAndRestart(to)
		giveUpOnALink(from, to, 1<<20)
		n.Run(5 * minute)
		if backupHasRefusal {
			backup = sim.BackUpAndRestart(to)
		}
		to.Restore(backup)
		n.Run(5 * minute)
		sim.AwaitDelivered(n, from.Send(to, 100))
		expectNothingQueued(t, to)
	}
}

func TestATextThatWasGivenUpStaysSoAtAPhoneThatIsRestoredInACamp(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	v.ByCommand = true
	backup := sim.BackUpAndRestart(v.member)
	giveUpOnALink(v.town, v.member, 1<<20)
	trips := func() {
		for range 6 {
			v.member.Swap(v.stick)
			v.town.Swap(v.stick)
		}
		expectNothingQueued(t, v.member)
	}
	trips()
	v.member.Restore(backup)
	trips()
}

func TestARestoredDevicesRepeatToItsOwnNameIsMarked(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 1, Life: 30 * day})
	n.ByCommand, d.Unwatched = true, true
	backup := sim.BackUpAndRestart(d)
	send := func(key string) {
		n.On(d, func() {
			d.Endpoint.SendWith(d.Identity.Name, []byte("Order fuel"), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
		})
		n.Run(2 * minute)
	}
	expectMarks := func(want ...bool) {
		t.Helper()
		var got []bool
		for _, m := range d.Endpoint.Inbox(0, 9) {
			got = append(got, m.MayRepeat)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the marks of possible repeats are %v, want %v", got, want)
		}
	}
	send("fuel")
	expectMarks(false)
	d.Restore(backup)
	send("fuel")
	send("")
	expectMarks(true, false)
	for range 2 {
		n.Skip(16 * day)
		n.Renew()
		n.Publish()
		n.Run(minute)
	}
	send("more fuel")
	expectMarks(true, false, false)
}

// One run reaches a single relay, and uses up the wait for a second. The next reaches all three, a moment apart.
func TestAWaitThatAnEarlierRunUsedUpMarksNoBacklog(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	to.Kill()
	first := from.Send(to, 100)
	n.AwaitSaved(minute, first)
	n.Run(minute)
	for _, r := range home[1:] {
		r.Pause()
	}
	to.Start()
	n.AwaitReceived(minute, first)
	to.Kill()
	for _, r := range home[1:] {
		r.Resume()
	}
	backlog := sim.SendSome(from, to, 5, 100)
	n.AwaitSaved(minute, backlog...)
	n.Run(minute)
	to.Delay, home[0].Delay, home[1].Delay, home[2].Delay = 50*time.Millisecond, time.Millisecond, 20*time.Millisecond, 20*time.Millisecond
	to.Start()
	n.AwaitReceived(minute, backlog...)
	for i, in := range to.Endpoint.Inbox(0, 9) {
		if in.MayRepeat != (i == 0) {
			t.Errorf("message %d is marked as a possible repeat: %v", i, in.MayRepeat)
		}
	}
}
