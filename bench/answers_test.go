package bench

import (
	"crypto/rand"
	"flag"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var answering = flag.Int("answering", 40_000, "the devices of BenchmarkTheWholeFleetAnswers")

// BenchmarkTheWholeFleetAnswers has one device, with its real store, write to every other. They all answer while it is away.
// It then learns of each delivery, and takes a first letter from each.
func BenchmarkTheWholeFleetAnswers(b *testing.B) {
	n, ctx, staff := dt.Start(b, 2), b.Context(), strings.Fields(names(*answering))
	identities := make(map[string]*card.Identity)
	var requests []*card.Request
	for _, name := range staff {
		identities[name] = dt.Must(card.NewIdentity(name, rand.Reader))
		requests = append(requests, identities[name].Public())
	}
	passes, dir := n.Enrol(requests...), n.Folder("amina")

	began, amina := time.Now(), dt.Open(b, dir, device.Options{})
	await := func(figure string, done func(device.Status) bool) {
		for !done(dt.Must(amina.Status())) {
			time.Sleep(50 * time.Millisecond)
		}
		b.ReportMetric(time.Since(began).Seconds(), figure)
	}
	for _, err := range amina.SendToList(ctx, staff, []byte("Are you safe?"), device.Terms{}, false, device.Queued) {
		dt.Check(err)
	}
	await("saved-s", func(s device.Status) bool { return s.Unsaved == 0 })
	dt.Check(amina.Close())

	var answered sync.WaitGroup
	for some := range slices.Chunk(passes, len(passes)/256+1) {
		answered.Go(func() {
			for _, pass := range some {
				parts := dt.Must(diskless.Parts(identities[pass.Card.Name], pass, live.SystemClock()))
				d := dt.Must(device.OpenWith("", device.Options{}, seam.Seams{Parts: parts}))
				dt.Next(b, d, 0)
				dt.Must(d.Wait(ctx, dt.Must(d.Send(ctx, "amina", []byte("Safe"), "")).Pos, device.Saved))
				dt.Check(d.Close())
			}
		})
	}
	answered.Wait()

	began, amina = time.Now(), dt.Open(b, dir, device.Options{})
	await("taken-s", func(s device.Status) bool { return s.InboxPos == uint64(len(staff)) })
	await("delivered-s", func(s device.Status) bool { return s.Undelivered == 0 })
}
