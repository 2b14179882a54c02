package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestALongTextKeepsItsPlaceOverShortWakesOnAThinLink(t *testing.T) {
	fetchOverWakes(t, 6*second, 8*second, 10*second)
}

func fetchOverWakes(t *testing.T, lengths ...time.Duration) {
	for how, lose := range breaks {
		for _, wake := range lengths {
			t.Run(fmt.Sprint(how, wake), func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				n.ByCommand = true
				backup := sim.BackUpAndRestart(from)
				to.Kill()
				long := from.Send(to, 400_000)
				n.AwaitSaved(2*minute, long)
				short := lose(from, backup).Send(to, 100)
				n.AwaitSaved(2*minute, short)
				sim.Radio(to, 30, 800*milli)
				for wakes := 0; len(to.Inbox) < 2 && wakes < 400; wakes++ {
					to.Start()
					n.Run(wake)
					to.Kill()
					n.Run(20 * second)
				}
				sim.WantInbox(t, to, long, short)
			})
		}
	}
}

// The saved letters are put off behind the thief's, and their link then breaks.
func TestSavedMailBehindAThiefsLettersComesTogetherAfterARestart(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	saved := append([]*sim.Message{from.Send(to, sim.PhotoSize)}, sim.SendSome(from, to, 20, 100)...)
	n.AwaitSaved(2*minute, saved...)
	thief, last := sim.Steal(n, from), wire.Ref{}
	for i := range 3000 {
		up := thief.Seal(to, wire.Letter{Date: wire.DateOf(n.Time().Add(-time.Hour)) + wire.Date(i), After: last}, fmt.Append(nil, i))
		up.Letter.Form = 7
		up = thief.Sign(up.Letter)
		last = letter.RefOf(&up.Letter)
		thief.Say(up)
	}
	n.Run(sim.Soon)
	for _, r := range to.Home() {
		r.Disk.FilesUnreadable = true
	}
	to.Start()
	n.Run(3 * minute)
	to.Kill()
	for _, r := range to.Home() {
		r.Disk.FilesUnreadable = false
	}
	n.Run(2 * minute)
	to.Start()
	n.AwaitReceived(minute+sim.Soon, saved...)
}

func TestARestoredPhoneWaitsForTheLastHolderOfABody(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	backup, home := sim.BackUpAndRestart(to), to.Home()
	to.Kill()
	home[2].Kill()
	long, short := from.Send(to, sim.PhotoSize), from.Send(to, 100)
	n.AwaitSaved(2*minute, long, short)
	from.Destroy()
	n.Run(15 * minute)
	home[1].Disk.FilesUnreadable = true
	home[0].LoseDisk()
	home[0].Start()
	home[2].Start()
	to.Restore(backup)
	n.Run(5 * minute)
	home[1].Disk.FilesUnreadable = false
	n.AwaitReceived(5*minute, long, short)
	sim.WantInbox(t, to, long, short)
}
