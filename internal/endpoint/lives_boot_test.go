package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/testkit/sim"
)

func boot(d *sim.Device, skew time.Duration) {
	d.CutPower()
	d.Skew = skew
	d.Start()
}

// storedMessages counts those on the devices' disks, whether or not they are shown.
func storedMessages(devices ...*sim.Device) (count int) {
	for _, d := range devices {
		for key := range d.Disk.Table() {
			if key[0] == rows.InboxTable || key[0] == rows.OutboxTable {
				count++
			}
		}
	}
	return count
}

func TestAFastClockAtBootCostsALifeNothingOnceRelaysHaveSaidTheTime(t *testing.T) {
	for name, c := range map[string]struct{ fast, offline time.Duration }{
		"past the life": {2 * day, 0}, "past it, and briefly offline": {2 * day, 40 * second}, "within it, and long offline": {20 * time.Hour, 5 * minute},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := timed(t, day)
			deliverTimed(n, from, to)
			end := n.Elapsed() + day
			for _, d := range []*sim.Device{from, to} {
				n.After(c.offline, n.Confine(d).Heal)
				boot(d, c.fast)
			}
			if c.fast > day && copiesLeft(from, to) > 0 {
				t.Error("a message is shown that may have expired")
			}
			n.Run(c.offline + 2*minute)
			boot(to, 0)
			if n.Run(sim.Soon); copiesLeft(from, to) != 2 {
				t.Fatalf("%d copies are left", copiesLeft(from, to))
			}
			if left := to.Endpoint.Inbox(0, 1)[0].Expires.Sub(to.Wall()); left < end-n.Elapsed()-10*second || left > end-n.Elapsed()+timers.ExpiryLook {
				t.Errorf("it shows %v left, and has %v", left, end-n.Elapsed())
			}
		})
	}
}

func TestWhatExpiredWhileThePhoneWasOffIsNeverShownAndSoonErased(t *testing.T) {
	for name, c := range map[string]struct {
		offline    bool
		runs       int
		eachRunFor time.Duration
	}{"online": {false, 1, 5 * second}, "offline": {true, 1, 63 * second}, "offline, in short runs": {true, 13, 5 * second}} {
		t.Run(name, func(t *testing.T) {
			n, from, to := timed(t, time.Hour)
			deliverTimed(n, from, to)
			to.CutPower()
			n.Skip(2 * time.Hour)
			n.Run(minute)
			if c.offline {
				n.Confine(to)
			}
			for range c.runs {
				to.Kill()
				to.Start()
				n.Never("it is shown", c.eachRunFor, func() bool { return len(to.Endpoint.Inbox(0, 9)) > 0 })
			}
			if storedMessages(to) > 0 {
				t.Error("it is still on the disk")
			}
		})
	}
}

// The phone reaches one relay, which brings mail and cannot tell it the time.
func TestALifeIsNotChargedTheTimeThatThePhoneWasOffBeforeIt(t *testing.T) {
	n, from, to := timed(t, time.Hour)
	deliverTimed(n, from, to)
	to.CutPower()
	n.Skip(2 * time.Hour)
	n.Run(minute)
	cut := n.Confine(to, to.Home()[0])
	apart := n.Sever(to.Home()[0], to.Home()[1], to.Home()[2])
	to.Start()
	from.Send(to, 100)
	n.Run(2 * minute)
	cut.Heal()
	apart.Heal()
	n.Run(3 * minute)
	inbox := to.Endpoint.Inbox(0, 9)
	if len(inbox) != 1 || (inbox[0].Expires.Sub(to.Wall())-55*minute).Abs() > minute {
		t.Errorf("at %v the inbox has %+v", to.Wall(), inbox)
	}
}

func TestNoReaderGoesPastAHiddenMessageWhileItMayComeBack(t *testing.T) {
	n, from, to := timed(t, day)
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Life = nil
	deliverTimed(n, from, to)
	boot(to, 2*day)
	n.Await("the inbox", sim.Soon, func() bool { return len(to.Endpoint.Inbox(0, 9)) > 0 })
	if got := len(to.Endpoint.Inbox(0, 9)); got != 2 {
		t.Errorf("the first page has %d messages", got)
	}
}

func TestTimeOffCountsThoughTheRelaysHadBeenFast(t *testing.T) {
	n, from, to := timed(t, time.Hour)
	setClocks := func(skew time.Duration) {
		for _, r := range to.Home() {
			r.Skew = skew
		}
	}
	setClocks(3 * time.Hour)
	boot(to, 0)
	deliverTimed(n, from, to)
	to.CutPower()
	setClocks(0)
	n.Skip(2 * time.Hour)
	n.Run(minute)
	to.Start()
	n.Never("it is shown", minute, func() bool { return len(to.Endpoint.Inbox(0, 9)) > 0 })
}

func TestRelaysSaveALifeFromAFastClockThatIsThenReset(t *testing.T) {
	rebootAfterAFastClock(t, -60*day)
}

func TestRelaysSaveALifeFromAFastClockThatIsThenRight(t *testing.T) { rebootAfterAFastClock(t, 0) }

// rebootAfterAFastClock boots a device offline with a fast clock, and then online with the given skew.
func rebootAfterAFastClock(t *testing.T, skew time.Duration) {
	n, from, to := timed(t, day)
	deliverTimed(n, from, to)
	cut := n.Confine(to)
	boot(to, 2*day)
	n.Run(10 * second)
	cut.Heal()
	boot(to, skew)
	n.Run(5 * minute)
	reached := len(to.Status().Connected)
	// With a right clock, a message that was only hidden is shown again.
	boot(to, 0)
	if n.Run(minute); copiesLeft(from, to) != 2 {
		t.Fatalf("a message with most of its life left is erased, though the device reached %d relays", reached)
	}
}

func TestTheTimeOffStillCountsAfterAFastClockAndAResetOne(t *testing.T) {
	n, from, to := timed(t, time.Hour)
	deliverTimed(n, from, to)
	cut := n.Confine(to)
	boot(to, 2*day)
	n.Run(10 * second)
	to.CutPower()
	cut.Heal()
	n.Skip(2 * time.Hour)
	boot(to, -60*day)
	n.Run(5 * minute)
	to.Skew = 0
	n.Await("the message to go", 3*minute, func() bool { return storedMessages(to) == 0 })
}

// While the clock is reset, the device takes its error from a time that is itself a little behind.
func TestACorrectionOfTheClockTakesNoSecondsFromALife(t *testing.T) {
	for off := second; off < 5*second; off += second {
		n, from, to := timed(t, time.Hour)
		boot(to, -50*365*day)
		began := n.Elapsed()
		deliverTimed(n, from, to)
		shown := to.Endpoint.Inbox(0, 1)[0].Expires.Sub(to.Wall()) + n.Elapsed() - began
		cut := n.Confine(to)
		to.CutPower()
		n.Run(off)
		to.Start()
		n.Run(second)
		cut.Heal()
		boot(to, 0)
		n.Run(sim.Soon)
		if early := shown - (to.Endpoint.Inbox(0, 1)[0].Expires.Sub(to.Wall()) + n.Elapsed() - began); early > second {
			t.Errorf("after %v off, the life ends %v early", off, early)
		}
	}
}
