package endpoint_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func awaitNoBlobs(n *sim.Network, limit time.Duration) {
	n.T.Helper()
	n.Await("the relays to give the space back", limit, func() bool {
		return !slices.ContainsFunc(n.Seated(), func(r *sim.Relay) bool { return r.Honest() && r.BlobBytes() > 0 })
	})
}

func TestAPhotoToManyGoesUpOnceAndIsStoredOnce(t *testing.T) {
	n, from, away := sim.Script(t, sim.Config{Cells: 3, Devices: 13})
	away.Kill()
	uploaded := sim.ChunkBytes(n, from)
	posts := from.SendFiles([]int{sim.PhotoSize}, n.Devices[1:]...)
	n.AwaitSaved(sim.Soon, posts...)
	n.Run(5 * second)
	for _, r := range n.Relays {
		if owner := slices.Contains(away.Home(), r); r.BlobBytes() > sim.PhotoSize*11/10 || owner != (r.BlobBytes() > 0) {
			t.Errorf("%s keeps %d bytes, and is an owner of the one who is away: %v", r, r.BlobBytes(), owner)
		}
	}
	away.Start()
	sim.AwaitFiles(n, sim.Soon, posts...)
	n.Settle()
	awaitNoBlobs(n, second)
	if *uploaded != sim.PhotoSize {
		t.Errorf("%d bytes went up", *uploaded)
	}
	n.AwaitRest()
}

func TestATextPassesAPhoto(t *testing.T) {
	sim.EachEnd(t, func(t *testing.T, end string) {
		n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, end)
		photo := from.SendFile(to, sim.PhotoSize)
		n.Run(3 * second)
		text := from.Send(to, 100)
		n.Await("the text to be delivered", 2*second, func() bool { return text.Delivered })
		shown := to.Attachments(photo)[0]
		if photo.Delivered || shown.State != report.Pending || shown.Bytes == 0 || end == "sender" && photo.Saved {
			t.Errorf("the photo is %+v, and at its sender %+v", shown, photo.Outgoing())
		}
		sim.AwaitFiles(n, 9*second, photo)
	})
}

func TestAPhotoResumesThroughAnotherRelay(t *testing.T) {
	faults := map[string]func(*sim.Network, *sim.Device, *sim.Relay){
		"paused":      func(_ *sim.Network, _ *sim.Device, r *sim.Relay) { r.Pause() },
		"power cut":   func(_ *sim.Network, _ *sim.Device, r *sim.Relay) { r.CutPower() },
		"burned":      func(n *sim.Network, _ *sim.Device, r *sim.Relay) { n.Burn(r); r.Destroy(); n.Publish() },
		"restart":     func(_ *sim.Network, d *sim.Device, _ *sim.Relay) { d.Kill(); d.Start() },
		"new address": func(_ *sim.Network, d *sim.Device, _ *sim.Relay) { d.ForgetFlows(); d.NetworkChanged() },
	}
	sim.EachEnd(t, func(t *testing.T, end string) {
		for name, fault := range faults {
			t.Run(name, func(t *testing.T) {
				n, from, to, slow := sim.StartOnRadio(t, sim.Config{Cells: 2}, end)
				var carrier *sim.Relay
				moved := sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
					chunks, ok := f.(*wire.Chunks)
					if !ok || a != slow.Node && b != slow.Node {
						return 0
					}
					carrier = n.ByKey[map[bool]*world.Node{true: b, false: a}[a == slow.Node].Key]
					return len(chunks.Data)
				})
				photo := from.SendFile(to, 4*sim.PhotoSize)
				n.Await("half of it to pass", minute, func() bool { return *moved > 2*sim.PhotoSize })
				fault(n, slow, carrier)
				sim.AwaitFiles(n, 30*second, photo)
				// A recipient that is killed loses its last few seconds.
				if most := map[bool]int{true: 115, false: 105}[name == "restart"]; *moved > 4*sim.PhotoSize*most/100 {
					t.Errorf("%d bytes crossed the link", *moved)
				}
			})
		}
	})
}

func TestALiarCannotSpoilOrStopAPhoto(t *testing.T) {
	var last *wire.Chunks
	lies := map[string]func(host.Link, *wire.Chunks){
		"corrupts": func(l host.Link, f *wire.Chunks) {
			spoilt := *f
			spoilt.Data = slices.Clone(f.Data)
			spoilt.Data[0]++
			l.Send(&spoilt)
		},
		"withholds":              func(host.Link, *wire.Chunks) {},
		"says that it has none":  func(l host.Link, f *wire.Chunks) { l.Send(&wire.Chunks{Handle: f.Handle}) },
		"says that it has a lot": func(l host.Link, f *wire.Chunks) { l.Send(&wire.Chunks{Handle: f.Handle, Have: 5000}) },
		"replays": func(l host.Link, f *wire.Chunks) {
			if f.First == 0 {
				last = f
			}
			l.Send(&wire.Chunks{Handle: f.Handle, First: f.First, Data: last.Data, Next: last.Next, Have: f.Have})
		},
	}
	sim.EachEnd(t, func(t *testing.T, end string) {
		for name, lie := range lies {
			for seat := range 3 {
				t.Run(name, func(t *testing.T) {
					n, from, to, slow := sim.StartOnRadio(t, sim.Config{Cells: 2}, end)
					sim.Meddle(slow.Home()[seat], func(l host.Link, f wire.Frame) {
						if chunks, ok := f.(*wire.Chunks); ok && len(chunks.Data) > 0 && (last != nil || chunks.First == 0) {
							last = cmp.Or(last, chunks)
							lie(l, chunks)
						} else {
							l.Send(f)
						}
					})
					n.Run(10 * second)
					moved := sim.ChunkBytes(n, slow)
					sim.AwaitFiles(n, 20*second, from.SendFile(to, sim.PhotoSize))
					if *moved > sim.PhotoSize*3/2 {
						t.Errorf("%d bytes crossed the link", *moved)
					}
				})
			}
		}
	})
}

func TestASavedPhotoOutlivesItsSenderAndEveryOwner(t *testing.T) {
	changes := map[string]func(*sim.Network, *sim.Device){
		"burns": func(n *sim.Network, to *sim.Device) {
			for _, r := range to.Home() {
				n.Burn(r)
				r.Destroy()
				n.Publish()
				sim.AwaitSettled(n)
			}
		},
		"lost disks": func(n *sim.Network, to *sim.Device) {
			for _, r := range to.Home() {
				r.LoseDisk()
				r.Start()
				n.Run(second)
				sim.AwaitSettled(n)
			}
		},
		"a new cell": sim.ReplaceHome,
		"a move": func(n *sim.Network, to *sim.Device) {
			old := to.Home()
			n.RetireCell(old[0].Cell)
			n.Publish()
			sim.AwaitSettled(n)
			sim.DestroyAll(old)
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			to.SetFetchLimit(1)
			photo := from.SendFile(to, 3<<20)
			// Later mail leaves the owners nothing of the photo's letter but what its claim keeps.
			for range 3 {
				sim.AwaitDelivered(n, from.Send(to, 100))
				from.Kill()
				from.Start()
			}
			n.AwaitSaved(minute, photo)
			from.Destroy()
			n.Run(minute)
			change(n, to)
			to.SetFetchLimit(0)
			sim.AwaitFiles(n, minute, photo)
			awaitNoBlobs(n, 11*minute)
		})
	}
}

func TestAMailboxMovesInTheMiddleOfAPhoto(t *testing.T) {
	sim.EachEnd(t, func(t *testing.T, end string) {
		n, from, to, slow := sim.StartOnRadio(t, sim.Config{Cells: 2}, end)
		moved := sim.ChunkBytes(n, slow)
		photo := from.SendFile(to, 2*sim.PhotoSize)
		n.Run(10 * second)
		sim.AddHomeFor(n, to)
		n.Publish()
		sim.AwaitFiles(n, 30*second, photo)
		n.Settle()
		if *moved > 2*sim.PhotoSize*16/10 {
			t.Errorf("%d bytes crossed the link", *moved)
		}
	})
}

func TestAnUploadThatNeverEndsHoldsUpNothingAndExpires(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2, Life: 20 * day}, "sender")
	photo := from.SendFile(to, sim.PhotoSize)
	n.Run(4 * second)
	from.Destroy()
	sim.AwaitFiles(n, sim.Soon, sim.Bystander(n, from, to).SendFile(to, sim.PhotoSize))
	n.Run(minute)
	if shown := to.Attachments(photo)[0]; photo.Saved || shown.State != report.Pending {
		t.Fatalf("it is saved: %v, and shown as %+v", photo.Saved, shown)
	}
	n.Skip(4 * day)
	for _, r := range n.Relays {
		r.Start()
	}
	to.Start()
	awaitNoBlobs(n, minute)
	n.Await("the photo to be shown as lost", minute, func() bool { return to.Attachments(photo)[0].State == report.Lost })
}

func TestDecliningOrPuttingOffHoldsUpNothing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.SetFetchLimit(10_000)
	fetched := sim.ChunkBytes(n, to)
	declined, putOff, small := from.SendFile(to, sim.PhotoSize), from.SendFile(to, sim.PhotoSize), from.SendFile(to, 5000)
	sim.AwaitDelivered(n, small)
	n.AwaitSaved(sim.Soon, declined, putOff)
	to.Decline(declined, 0)
	sim.AwaitDelivered(n, declined)
	n.Run(minute)
	if shown := to.Attachments(putOff)[0]; *fetched != 5000 || putOff.Delivered || shown.Reason == "" || to.Attachments(declined)[0].State != report.Declined {
		t.Fatalf("%d bytes came, and what was put off is %+v", *fetched, shown)
	}
	to.SetFetchLimit(0)
	sim.AwaitDelivered(n, putOff)
	awaitNoBlobs(n, second)
}

func TestAnAttachmentThatDoesNotFitWaitsAndSaysSo(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Disk.Capacity = to.Disk.Used() + 1<<20
	large, small := from.SendFile(to, 2<<20), from.SendFile(to, sim.PhotoSize)
	sim.AwaitDelivered(n, small)
	sim.AwaitDelivered(n, from.Send(to, 100))
	if shown := to.Attachments(large)[0]; shown.State != report.Pending || !strings.Contains(shown.Reason, "no room") {
		t.Fatalf("it is shown as %+v", shown)
	}
	to.Disk.Capacity += 2 << 20
	sim.AwaitFiles(n, minute, large)
}

func TestARestoredSenderFinishesItsPhoto(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
	photo := from.SendFile(to, sim.PhotoSize)
	n.Run(2 * second)
	backup := from.Snapshot()
	n.Await("its delivery", minute, func() bool { return photo.Delivered })
	uploaded := sim.ChunkBytes(n, from)
	from.Restore(backup)
	n.Await("the sender to know again", sim.Soon, func() bool { return photo.Outgoing().State == report.Delivered })
	if *uploaded > sim.PhotoSize/5 {
		t.Errorf("%d bytes went up again", *uploaded)
	}
}

func TestAReplacementPhoneGetsTheWholeMessageInOrder(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.SetFetchLimit(1)
	photo, read := from.SendFile(to, sim.PhotoSize), from.Send(to, 100)
	sim.AwaitDelivered(n, read)
	to.Destroy()
	unread := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, photo, unread)
	next := to.Replace()
	n.PublishCards(next.Card)
	sim.AwaitFiles(n, minute, photo, unread)
	sim.WantInbox(t, next, photo, unread)
	n.Settle()
	n.AwaitRest()
}

func TestADamagedFileIsFetchedAgainFromACellmate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	photo := from.SendFile(to, sim.PhotoSize)
	from.DestroyWhenSaved()
	n.Run(sim.Soon)
	n.Lossy = true // two disks rot
	for _, r := range to.Home()[:2] {
		r.Disk.Files().Spoil(r.Disk.Files().Synced()[0], sim.PhotoSize/2)
	}
	n.Sever(to, to.Home()[2])
	to.Start()
	sim.AwaitFiles(n, sim.Soon, photo)
}

func TestAStolenPhoneCannotFillTheRelaysDisks(t *testing.T) {
	const quota, size = 1 << 20, 300_000
	n, thief, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{SenderBytes: quota, MailboxBytes: 2 * quota}})
	other := sim.Bystander(n, thief, to)
	to.Kill()
	var flood []*sim.Message
	for range 40 {
		flood = append(flood, thief.SendFile(to, size))
	}
	n.Run(12 * minute) // what was staged and then refused has expired
	for _, r := range n.Relays {
		if r.BlobBytes() > quota/2+size*11/10 {
			t.Errorf("%s keeps %d bytes", r, r.BlobBytes())
		}
	}
	if last := flood[len(flood)-1].Outgoing(); last.State != report.Queued || last.Reason != wire.MailboxFull.String() {
		t.Errorf("the last one is %+v", last)
	}
	n.AwaitSaved(sim.Soon, other.SendFile(to, size), thief.Send(to, 100))
}

func TestRoomIsLentWhileTheRecipientAsks(t *testing.T) {
	n, from, away := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{SenderBytes: sim.PhotoSize}})
	present := sim.Bystander(n, from, away)
	away.Kill()
	n.AwaitSaved(sim.Soon, from.SendFile(away, sim.PhotoSize))
	photos := []*sim.Message{from.SendFile(present, sim.PhotoSize), from.SendFile(present, sim.PhotoSize)}
	sim.AwaitFiles(n, minute, photos...)
	n.Await("the sender to be told", minute, func() bool { return photos[0].Delivered && photos[1].Delivered })
	present.Kill()
	late := from.SendFile(present, sim.PhotoSize)
	n.Never("a photo is saved past the quota", minute, func() bool { return late.Saved })
}

func TestALargeBodyKeepsItsPlaceAndHoldsBackWhatFollows(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
	large, text := from.Send(to, sim.PhotoSize), from.Send(to, 100)
	n.Never("the text leaves before the body is saved", 8*second, func() bool { return len(text.Letters) > 0 || large.Received })
	n.AwaitReceived(sim.Soon, large, text)
	awaitNoBlobs(n, sim.Soon)
}

func TestAPhotoThatWasFetchedAfterTheBackupIsShownAsLost(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "recipient")
	photo := from.SendFile(to, sim.PhotoSize)
	n.Run(3 * second)
	backup := to.Backup()
	n.Await("its delivery", minute, func() bool { return photo.Delivered })
	if shown := photo.Outgoing().Attachments[0]; shown.State != report.Complete || shown.Bytes != sim.PhotoSize {
		t.Errorf("its sender shows %+v", shown)
	}
	to.Restore(backup)
	n.Await("it to be shown as lost", 5*second, func() bool { return to.Attachments(photo)[0].State == report.Lost })
	if reason := to.Attachments(photo)[0].Reason; !strings.Contains(reason, "before it was restored") {
		t.Errorf("its reason is %q", reason)
	}
}
