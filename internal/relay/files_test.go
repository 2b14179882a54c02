package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// savePhoto leaves a photo at all three owners, for a recipient that is cut off, from a sender that is gone.
func savePhoto(t *testing.T) (n *sim.Network, to *sim.Device, photo *sim.Message, away *sim.Cut) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	away, photo = n.Confine(to), from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	n.Run(sim.Soon)
	from.Destroy()
	return n, to, photo, away
}

func hasOneSoundFile(r *sim.Relay) bool { return len(r.Disk.Files().Synced()) == 1 }

func setUnreadable(relays []*sim.Relay, unreadable bool) {
	for _, r := range relays {
		r.Disk.FilesUnreadable = unreadable
	}
}

func TestASavedFileOutlastsReadsThatFailAtEveryOwner(t *testing.T) {
	for name, meanwhile := range map[string]func(*sim.Network, *sim.Device){
		"for seconds": func(n *sim.Network, _ *sim.Device) { n.Run(5 * second) },
		"for days": func(n *sim.Network, to *sim.Device) {
			for _, r := range to.Home() {
				r.Skew = 4 * day
			}
			n.Run(5 * minute)
		},
		"across a restart": func(n *sim.Network, to *sim.Device) {
			for _, r := range to.Home() {
				r.CutPower()
			}
			startAll(to.Home())
			n.Run(minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, to, photo, away := savePhoto(t)
			setUnreadable(to.Home(), true)
			away.Heal()
			n.Await("the cell to say that it may lack mail", minute, func() bool { return sim.SaysLost(to.Home()[0]) && !n.Settled() })
			meanwhile(n, to)
			setUnreadable(to.Home(), false)
			sim.AwaitFiles(n, 3*minute, photo)
			sim.AwaitSettled(n)
		})
	}
}

func TestAFileThatCannotBeReadDuringAHandOffIsHandedOffLater(t *testing.T) {
	n, to, photo, away := savePhoto(t)
	old := to.Home()
	setUnreadable(old, true)
	n.RetireCell(old[0].Cell)
	n.Publish()
	n.Never("an old owner was called safe to destroy", minute, func() bool {
		return slices.ContainsFunc(old, func(r *sim.Relay) bool { return n.Survey().Relay(r.Name).SafeToDestroy })
	})
	setUnreadable(old, false)
	n.Await("the old owners to hand over", 3*minute, n.Settled)
	sim.DestroyAll(old)
	away.Heal()
	to.Import(n.Bundle)
	sim.AwaitFiles(n, minute, photo)
}

// Nobody asks for the file, and no owner has all of it.
func TestOwnersFindDamageAndMendEachOthersFiles(t *testing.T) {
	n, to, photo, away := savePhoto(t)
	n.Lossy = true
	for i, r := range to.Home() {
		r.Disk.Files().Spoil(r.Disk.Files().Synced()[0], 50_000+2000*i)
	}
	n.Await("the files to be mended", 10*time.Minute, func() bool {
		return !slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return !hasOneSoundFile(r) })
	})
	sim.AwaitSettled(n)
	away.Heal()
	sim.AwaitFiles(n, minute, photo)
}

func TestAStatusSaysAtOnceThatFilesWereRemoved(t *testing.T) {
	n, to, _, _ := savePhoto(t)
	n.Lossy = true
	victim := to.Home()[0]
	asker, apart := sim.DialAs(n, roster.Key{1}, victim), n.Sever(victim, sim.Parties(n.Relays)...)
	n.Must(victim.Disk.Files().Remove(victim.Disk.Files().Synced()[0]))
	asker.Say(&wire.StatusRequest{})
	saidLost := func(f wire.Frame) bool { s, ok := f.(*wire.Status); return ok && !s.LostStore.IsZero() }
	n.Await("a status that says so", 2*second, func() bool { return slices.ContainsFunc(asker.Heard, saidLost) })
	victim.Kill()
	victim.Start()
	n.Never("the loss was forgotten", minute, func() bool { return !sim.SaysLost(victim) })
	apart.Heal()
	n.Await("the file to be fetched again", 2*minute, func() bool { return hasOneSoundFile(victim) && n.Settled() })
}

func TestFilesOutlastABootWithoutTheStore(t *testing.T) {
	n, to, photo, away := savePhoto(t)
	for _, r := range to.Home() {
		files := r.Disk.Files()
		name := files.Synced()[0]
		data := make([]byte, r.BlobBytes())
		n.Must(files.ReadAt(name, data, 0))
		n.Lossy = true
		r.Unmount()
		n.Must(r.Disk.Files().WriteAt(name, data, 0))
		n.Must(r.Disk.Files().Sync(name))
	}
	startAll(to.Home())
	n.Never("a relay removed a file that only its lost store names", 5*minute, func() bool { return !hasOneSoundFile(to.Home()[0]) })
	for _, r := range to.Home() {
		r.Remount()
	}
	startAll(to.Home())
	away.Heal()
	sim.AwaitFiles(n, minute, photo)
}

func TestAFileThatNothingNamesGoesOnceTheStoreIsKnownToBeWhole(t *testing.T) {
	n, to, photo, away := savePhoto(t)
	r := to.Home()[0]
	name, data := r.Disk.Files().Synced()[0], make([]byte, r.BlobBytes())
	n.Must(r.Disk.Files().ReadAt(name, data, 0))
	away.Heal()
	sim.AwaitFiles(n, minute, photo)
	n.Await("the file to go", minute, func() bool { return r.BlobBytes() == 0 })
	r.Kill()
	n.Must(r.Disk.Files().WriteAt(name, data, 0))
	r.Start()
	n.Await("the stray to go", minute, func() bool { return r.BlobBytes() == 0 })
}

func TestAStoreThatWentBackToTheMiddleOfAnUploadIsFoundOut(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
	n.Confine(to)
	r, film := to.Home()[0], from.SendFile(to, 3*sim.PhotoSize)
	n.Run(sim.Soon)
	snapshot := r.Folder()
	n.AwaitSaved(minute, film)
	n.Run(sim.Soon)
	r.PutBack(snapshot)
	r.Start()
	n.Await("the relay to find out", sim.Soon, func() bool { return sim.SaysLost(r) })
}

func TestAStandInThatHoldsOnlyAFileIsMissedWhenItGoes(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	n.Run(sim.Soon)
	home := to.Home()
	home[2].Kill()
	for _, r := range home[:2] {
		r.Unmount()
	}
	startAll(home[:2])
	to.SetFetchLimit(1)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(2*minute, photo)
	n.AwaitReceived(2*minute, photo)
	from.Destroy()
	n.Run(sim.Soon)
	n.Lossy = true
	for _, r := range home[:2] {
		r.SwapBack()
	}
	startAll(home)
	n.Never("the cell was called safe", minute, n.Settled)
}

// A write that fails on its way from the cache to the disk may be reported to nobody.
func TestNoReceiptRestsOnAFileThatDoesNotReadBack(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
	n.Confine(to)
	r, photo := to.Home()[0], from.SendFile(to, sim.PhotoSize)
	to.Home()[2].Kill()
	n.Await("part of the file to be written", minute, func() bool { return r.BlobBytes() > sim.PhotoSize/2 })
	r.Disk.Files().Spoil(blobstore.FileName(photo.Blobs()[0]), 10)
	n.AwaitSaved(minute, photo)
	if !hasOneSoundFile(r) {
		t.Error("the photo is saved on a false file")
	}
}

func TestADiskThatHasTurnedReadOnlyStillServesItsFiles(t *testing.T) {
	n, to, photo, away := savePhoto(t)
	for _, r := range to.Home() {
		r.Disk.FilesUnwritable, r.Disk.FilesUnreadable = true, true
		r.Kill()
		r.Start()
	}
	n.Run(sim.Soon)
	setUnreadable(to.Home(), false)
	n.Run(5 * minute)
	sim.Radio(to, 64, 200*time.Millisecond)
	away.Heal()
	sim.AwaitFiles(n, 2*minute, photo)
}

func TestARestoredPhoneWaitsForABodyThatItsOwnersCannotRead(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	backup := sim.BackUpAndRestart(to)
	to.Kill()
	long, short := from.Send(to, sim.PhotoSize), from.Send(to, 100)
	n.AwaitSaved(sim.Soon, long, short)
	from.Destroy()
	setUnreadable(n.Relays, true)
	to.Restore(backup)
	n.Run(5 * minute)
	setUnreadable(n.Relays, false)
	n.AwaitReceived(3*minute, long, short)
	sim.WantInbox(t, to, long, short)
}

func TestAFormerOwnerSettlesThoughTheLetterOfItsFileHasBeenRefused(t *testing.T) {
	for _, senderLives := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
		away, photo := n.Confine(to), from.SendFile(to, 20_000)
		n.Run(sim.Soon)
		from.Kill()
		former := to.Home()
		former[0].Kill()
		n.ReplaceCell(former[0].Cell)
		n.Publish()
		n.Run(sim.Soon)
		away.Heal()
		to.LoseTrees()
		n.Await("the refusal", 2*minute, func() bool { return len(to.Gaps()) > 0 })
		n.Run(sim.Soon)
		former[0].Start()
		sim.AwaitSettled(n)
		sim.DestroyAll(former)
		if senderLives {
			from.Start()
			sim.AwaitFiles(n, 2*minute, photo)
		}
	}
}

func TestAFileThatIsLostHoldsUpItsCellOnlyWhileItsMessageCanCome(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
	to.Kill()
	photo := from.SendFile(to, 20_000)
	n.AwaitSaved(minute, photo)
	n.Run(sim.Soon)
	from.Kill()
	n.Lossy = true
	for _, r := range to.Home() {
		r.Disk.Files().Spoil(blobstore.FileName(photo.Blobs()[0]), 10)
		r.Disk.FilesUnwritable = true
	}
	allSayLost := func() bool {
		return sim.SaysLost(to.Home()[0]) && sim.SaysLost(to.Home()[1]) && sim.SaysLost(to.Home()[2])
	}
	n.Await("the owners to find the damage", 2*timers.ScrubRest, allSayLost)
	to.LoseTrees()
	n.Await("the refusal", 2*minute, func() bool { return len(to.Gaps()) > 0 })
	sim.AwaitSettled(n)

	from.Start()
	n.Await("a new letter to make the loss count again", sim.Soon, allSayLost)
	for _, r := range to.Home() {
		r.Disk.FilesUnwritable = false
	}
	sim.AwaitFiles(n, 5*minute, photo)
	sim.AwaitSettled(n)
}

func TestASenderGivesABodyAgainUntilItsLetterIsAcknowledged(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Lossy = true
	backup, deaf := sim.BackUpAndRestart(to), true
	for _, r := range from.Home() {
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			if news, ok := f.(*wire.Delivered); !ok || news.Answer.Kind != wire.Acked || !deaf {
				l.Send(f)
			}
		})
	}
	sim.AwaitSettled(n)
	long := from.Send(to, sim.PhotoSize)
	n.AwaitReceived(minute, long)
	n.Run(sim.Soon)
	to.Kill()
	for _, r := range to.Home() {
		r.LoseDisk()
	}
	startAll(to.Home())
	n.Republish()
	to.Restore(backup)
	if long.Delivered {
		t.Fatal("its sender has heard the letter's ack")
	}
	for _, r := range from.Home() { // which may remember it
		r.Kill()
	}
	startAll(from.Home())
	deaf = false
	n.Await("it to be delivered", 2*minute, func() bool { return long.Delivered })
}
