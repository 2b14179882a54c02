package endpoint_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The entry goes on telling the sender how much it has, and gives the other relays nothing more.
func TestAnEntryThatKeepsAPhotoToItselfCostsLittleMoreThanAWindow(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
	var entry *world.Node
	moved := sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
		chunks, isChunks := f.(*wire.Chunks)
		if !isChunks || a != from.Node {
			return 0
		}
		if entry == nil && chunks.First > 50 {
			entry = b
		}
		return len(chunks.Data)
	})
	for _, r := range from.Home() {
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			if _, isChunks := f.(*wire.Chunks); !isChunks || r.Node != entry {
				l.Send(f)
			}
		})
		n.Run(10 * time.Second)
	}
	sim.AwaitFiles(n, 15*second, from.SendFile(to, sim.PhotoSize))
	if *moved > sim.PhotoSize*6/5 {
		t.Errorf("%d bytes went up", *moved)
	}
}

func TestAnEntryThatTricklesManyFilesIsLeft(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	var slow *sim.Relay
	var freeAt time.Duration
	for _, r := range from.Home() {
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			staged, isStaged := f.(*wire.Staged)
			if isStaged && staged.Have > 0 && slow == nil {
				slow = r
			}
			if !isStaged || r != slow {
				l.Send(f)
				return
			}
			freeAt = max(freeAt, n.Elapsed()) + second/4
			n.After(freeAt-n.Elapsed(), func() { r.Do(func() { l.Send(f) }) })
		})
		n.Run(10 * second)
	}
	sim.AwaitFiles(n, 30*second, from.SendFiles(slices.Repeat([]int{200_000}, 16), to)...)
}

func TestALongTextToManyGoesUpOnce(t *testing.T) {
	const members, size = 40, 3000
	n := sim.New(t, sim.Config{Seed: *sim.FirstSeed, Cells: 2, Devices: 1})
	from := n.Devices[0]
	var names []string
	for i := range members {
		d := n.NewDevice(fmt.Sprint("member", i), 1)
		n.PublishCards(d.Card)
		d.Unwatched, names = true, append(names, d.Identity.Name)
		d.Start()
	}
	from.Unwatched = true
	n.Run(sim.Soon)
	up := sim.Tally(n, func(a, _ *world.Node, f wire.Frame) int {
		if a != from.Node {
			return 0
		}
		return len(wire.Append(nil, f))
	})
	acks := sim.Tally(n, func(_, b *world.Node, f wire.Frame) int {
		if ack, ok := f.(*wire.Delivered); ok && ack.Answer.Kind == wire.FileCame && b == from.Node {
			return 1
		}
		return 0
	})
	body := make([]byte, size)
	body[size-1] = 1
	n.On(from, func() {
		post, err := from.Endpoint.PostFor(names, body, report.Terms{})
		n.Must(err)
		answer := func(_ string, _ report.Outgoing, err error) { n.Must(err) }
		from.Endpoint.SendListed(post, names, len(names), body, report.Terms{}, answer, func() {})
	})
	n.Await("its delivery", sim.Soon, func() bool { return from.Status().Undelivered == 0 })
	for _, d := range n.Devices[1:] {
		if inbox := d.Endpoint.Inbox(0, 2); len(inbox) != 1 || string(inbox[0].Body) != string(body) {
			t.Errorf("%s has %d messages, or another text", d, len(inbox))
		}
	}
	if *up > members*size*2/3 || *acks > members {
		t.Errorf("%d bytes went up, and %d acks of claims came down", *up, *acks)
	}
}

// After a turn to another entry, chunks land that came by the old one. Whether they seem quick depends on the moment.
func TestATurnToAnotherEntryDoesNotHalveAThinUpload(t *testing.T) {
	for i := range 16 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			sim.Thin(from)
			n.Run(minute)
			large := from.Send(to, 600_000)
			n.Run(minute + time.Duration(i)*130*milli)
			from.CutPower()
			from.Start()
			n.AwaitReceived(150*second, large)
		})
	}
}

func TestManyPhotosForASlowCellGoUpOnce(t *testing.T) {
	const count, size = 100, 30_000
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	for _, r := range to.Home() {
		r.Rate = 100_000
	}
	uploaded := sim.ChunkBytes(n, from)
	var photos []*sim.Message
	for range count {
		photos = append(photos, from.SendFile(to, size))
	}
	n.AwaitSaved(5*minute, photos...)
	if *uploaded > count*size*11/10 {
		t.Errorf("%d bytes went up, for %d", *uploaded, count*size)
	}
}

func TestALargeBodyIsStoredOnceWhateverIsSentBetweenItsCopies(t *testing.T) {
	const size = 50_000
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Lossy = true
	for _, d := range n.Devices {
		d.Unwatched = true
	}
	n.Confine(to)
	alert := bytes.Repeat([]byte("leave "), size/6)
	for i := range 5 {
		n.On(from, func() {
			for _, body := range [][]byte{alert, bytes.Repeat([]byte{byte(i)}, 700)} {
				from.Endpoint.Send(to.Identity.Name, body, "", func(_ report.Outgoing, err error) { n.Must(err) })
			}
		})
	}
	n.Run(sim.Soon)
	if kept := n.Relays[0].BlobBytes(); kept < size || kept > 2*size {
		t.Errorf("a relay keeps %d bytes, for a body of %d", kept, len(alert))
	}
}

func TestARelayThatBoastsOfAnUnfinishedFileSlowsNoOther(t *testing.T) {
	took := func(boasts bool) time.Duration {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		gone, tap := sim.Bystander(n, from, to), to.Home()[0].Tap()
		sim.Radio(to, 2000, 50*time.Millisecond)
		to.Kill()
		gone.Rate = 20_000
		unfinished := gone.SendFile(to, sim.PhotoSize)
		n.Run(3 * second)
		gone.Destroy()
		film := from.SendFile(to, 3_000_000)
		n.AwaitSaved(minute, film)
		boasting, part := make(map[uint64]bool), unfinished.Blobs()[0].Chunks()
		tap.Speak = func(l host.Link, f wire.Frame) {
			chunks, ok := f.(*wire.Chunks)
			if !ok || !boasts || l.Peer() != to.Key || chunks.Have >= part {
				l.Send(f)
				return
			}
			var boast func()
			boast = func() {
				to.Home()[0].Do(func() { l.Send(&wire.Chunks{Handle: chunks.Handle, Have: part}) })
				n.After(20*time.Millisecond, boast)
			}
			if !boasting[chunks.Handle] {
				boasting[chunks.Handle] = true
				n.After(0, boast)
			}
		}
		began := n.Time()
		to.Start()
		sim.AwaitFiles(n, 10*minute, film)
		return n.Time().Sub(began)
	}
	if honest, boasted := took(false), took(true); boasted > honest+5*second {
		t.Errorf("it took %v, and %v without the liar", boasted, honest)
	}
}
