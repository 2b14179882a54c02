package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// savedUnderClocks has each of some phones, which are all restored from one backup, save two texts for a recipient that is away.
func savedUnderClocks(t *testing.T, skews ...time.Duration) (n *sim.Network, from, to *sim.Device, mail []*sim.Message) {
	n, from, to = sim.Script(t, sim.Config{Cells: 1, Life: day})
	n.ByCommand = true
	n.Run(2 * minute)
	mail = append(mail, from.Send(to, 100))
	sim.AwaitDelivered(n, mail[0])
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	for i, skew := range skews {
		n.Run(5 * second)
		from.Skew = skew
		if i > 0 {
			from.Restore(backup)
		}
		for range 2 {
			mail = append(mail, from.Send(to, 100))
			n.AwaitSaved(minute, mail...)
			sim.BackUpAndRestart(from)
		}
	}
	return n, from, to, mail
}

func TestSavedMailKeepsItsOrderWhateverARestoredSendersClocksSay(t *testing.T) {
	for _, skews := range [][]time.Duration{{minute, 0}, {time.Hour, 0}, {0, -minute}, {0, -time.Hour}, {time.Hour, minute, 0}, {0, time.Hour, 0}} {
		for name, meanwhile := range map[string]func(*sim.Network, *sim.Device){
			"":                       func(*sim.Network, *sim.Device) {},
			"and an owner is burned": func(n *sim.Network, to *sim.Device) { burnOwners(n, to, 1) },
			"and the owners restart": func(n *sim.Network, to *sim.Device) {
				for _, r := range to.Home() {
					r.Kill()
					r.Start()
				}
			},
		} {
			t.Run(fmt.Sprint(skews, name), func(t *testing.T) {
				n, _, to, mail := savedUnderClocks(t, skews...)
				meanwhile(n, to)
				n.Run(sim.Soon)
				to.Start()
				n.AwaitReceived(timers.LongestHold/2, mail...)
				sim.WantInbox(t, to, mail...)
			})
		}
	}
}

func TestMailThatIsStuckUnderAFastClockHoldsUpOnlyOneMessage(t *testing.T) {
	n, from, to, mail := savedUnderClocks(t, time.Hour, 0)
	garble(n, mail[1])
	to.Start()
	n.AwaitReceived(2*timers.LongestHold, mail[3:]...)
	for range 3 {
		sim.BackUpAndRestart(from)
		n.AwaitReceived(sim.Soon, from.Send(to, 100))
	}
}

// Relays hand mail on by index, and say nothing of when it came.
func TestKnownSavedMailKeepsItsOrderUnderTwoClocksWhenItsOwnersChange(t *testing.T) {
	known.Bug(t, "Wrong clocks can reorder a restored sender's mail", "the inbox of .* is")
	n, _, to, mail := savedUnderClocks(t, time.Hour, 0)
	sim.ReplaceHome(n, to)
	to.Start()
	n.AwaitReceived(3*minute, mail...)
	sim.WantInbox(t, to, mail...)
}
