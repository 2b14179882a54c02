package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// Some mail was only on the lost store and one other relay, whose word is all that there is for it.
func TestAReplacedCellWithALostStoreIsNotSafeUntilThatIsWrittenOff(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	n.Run(sim.Soon)
	from.Destroy()
	lost := to.Home()[0]
	lost.Unmount()
	n.ReplaceCell(lost.Cell)
	n.Publish()
	n.Run(minute)
	lost.Start()
	n.Run(2 * minute)
	if survey := n.Survey(); survey.Settled() || survey.Relay(lost.Name).SafeToDestroy {
		t.Fatalf("the cell is safe to burn: %v. The relay is %s", survey.Settled(), survey.Relay(lost.Name).Fate())
	}
	n.WriteOff(lost)
	sim.AwaitSettled(n)
}

// Only the relays that are burned last know that the first burn was mended, and its relay will never hand over.
func TestALostStoreIsMadeGoodThoughAllWhoSawAnEarlierBurnMendedHaveLeft(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	n.Relays[0].Destroy()
	n.Burn(n.Relays[0])
	n.Publish()
	sim.AwaitSettled(n)
	seated := n.Seated()
	for _, r := range seated {
		r.Kill()
	}
	seated[0].LoseDisk()
	n.Burn(seated[1])
	n.Burn(seated[2])
	seated[0].Start()
	n.Publish(n.Seated()...)
	n.Run(sim.Soon)
	seated[1].Start()
	seated[2].Start()
	sim.AwaitSettled(n)
}

// Of the two that know that the first burn was mended, one is still seated and the other is burned.
func TestALostStoreIsMadeGoodOnTheWordOfACellmateAndOfARelayThatHasHandedOver(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	n.Relays[0].Destroy()
	n.Burn(n.Relays[0])
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(sim.Soon)
	seated := n.Seated()
	seated[1].Kill()
	seated[0].LoseDisk()
	n.Burn(seated[1])
	seated[0].Start()
	n.Publish(n.Seated()...)
	n.Never("the loss was called made good before the hand-over", minute, n.Settled)
	seated[1].Start()
	sim.AwaitSettled(n)
}

// The lost store misses the second burn's hand-over. Its cellmate hears both, and so knows only that the later burns were mended.
func TestALostStoreIsMadeGoodThoughItMissedOneOfTwoHandOvers(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	n.Relays[0].Destroy()
	n.Burn(n.Relays[0])
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(sim.Soon)
	lost, second, third := n.Seated()[0], n.Seated()[1], n.Seated()[2]
	lost.LoseDisk()
	n.Burn(second)
	n.Publish()
	n.Await("the second hand-over", minute, func() bool { return second.Status().Version == 3 && second.Status().Settled })
	second.Destroy()
	third.Kill()
	n.Burn(third)
	lost.Start()
	n.Publish(n.Seated()...)
	n.Never("the loss was called made good before the hand-over", minute, func() bool { return !sim.SaysLost(lost) })
	third.Start()
	sim.AwaitSettled(n)
}

// saveFileOnTwo leaves a photo on the first two owners of a device that is away, and the third switched off.
func saveFileOnTwo(n *sim.Network, from, to *sim.Device) *sim.Message {
	to.Kill()
	to.Home()[2].Kill()
	photo := from.SendFile(to, sim.PhotoSize)
	from.DestroyWhenSaved()
	n.AwaitSaved(minute, photo)
	return photo
}

func TestANewCellIsNotSafeWhileItsFileCannotBeReadInTheOldOne(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	photo, former := saveFileOnTwo(n, from, to), to.Home()
	former[0].Disk.FilesUnreadable, former[1].Disk.FilesUnreadable = true, true
	former[2].Start()
	added := sim.AddHomeFor(n, to)
	n.Publish()
	n.Never("the new cell was called safe", minute, func() bool { return n.Survey().Cell(added).Safe })
	former[0].Disk.FilesUnreadable, former[1].Disk.FilesUnreadable = false, false
	n.Await("every cell to be safe", 3*minute, n.Settled)
	sim.DestroyAll(former)
	to.Start()
	sim.AwaitFiles(n, 2*minute, photo)
}

func TestNeitherCellOfAMoveIsSafeWhileALostDiskLeavesAFileWithOneCopyInEach(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	photo, former := saveFileOnTwo(n, from, to), to.Home()
	added := sim.AddHomeFor(n, to)
	to.Home()[1].Rate, to.Home()[2].Rate = 2000, 2000
	n.Publish()
	n.Run(second)
	former[1].LoseDisk()
	former[1].Start()
	former[2].Start()
	n.Never("a cell was called safe", 45*second, func() bool {
		survey := n.Survey()
		return survey.Cell(added).Safe || survey.Cell(former[0].Cell).Safe
	})
	for _, r := range to.Home() {
		r.Unthrottle()
	}
	sim.AwaitSettled(n)
	to.Start()
	sim.AwaitFiles(n, minute, photo)
}
