package endpoint_test

import (
	"bytes"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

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
				from.Endpoint.Send(to.Identity.Name, body, "", func(_ endpoint.Outgoing, err error) { n.Must(err) })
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
