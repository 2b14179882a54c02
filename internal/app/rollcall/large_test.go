package rollcall_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestATableHoldsFourDevicesOfEachPerson(t *testing.T) { fillTable(t, 500) }

func BenchmarkLargestTable(b *testing.B) { fillTable(b, rollcall.MaxPeople) }

// fillTable has a real device with its store on the disk. No machine holds so many others, so their answers are put
// straight into the table, in random order. The times are those of the table alone, without letters or cards.
func fillTable(t testing.TB, people int) {
	dir, ctx, names := dt.New(t, 1).Folder("caller"), t.Context(), make([]string, people)
	for i := range names {
		names[i] = fmt.Sprint("person", i)
	}
	var loop *live.Host
	d := dt.Must(device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Layer: func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		loop = h.(*live.Host)
		return start(h)
	}}))
	defer func() { d.Close() }()
	set := (*rollcall.Set)(reflect.ValueOf(d).Elem().FieldByName("rollCalls").Addr().UnsafePointer())
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s: %v", what, time.Since(began))
	}
	var id string
	timed("starting", func() { id = dt.Must(d.RollCalls().Start(ctx, device.Question{Text: "Are you safe?", To: names})).ID })
	page := func() { dt.Must(d.RollCalls().People(id, device.Selection{Limit: 100})) }
	timed("the answers, with a commit and a page after each thousand", func() {
		for some := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(people*address.MostOfPerson), 1000) {
			stored := make(chan struct{})
			loop.Do(func() {
				for _, i := range some {
					person, slot := i/address.MostOfPerson, i%address.MostOfPerson+1
					set.TakeAnswer(id, names[person], slot, person%10 == 0 && slot == person/10%address.MostOfPerson+1)
				}
				set.Env.Store.Sync(func() { close(stored) })
			})
			<-stored
			page()
		}
	})
	check := func() {
		rows, counts := dt.Must(d.RollCalls().People(id, device.Selection{})), dt.Must(d.RollCalls().Find(id)).Counts
		isWrong := func(row rollcall.Person) bool {
			return len(row.Answers) != address.MostOfPerson || (row.State == rollcall.Help) != strings.HasSuffix(row.Name, "0")
		}
		if len(rows) != people || slices.ContainsFunc(rows, isWrong) || counts != [len(counts)]int{rollcall.Help: people / 10, rollcall.Safe: people - people/10} {
			t.Errorf("beside %d rows, the counts are %v", len(rows), counts)
		}
	}
	timed("a page", page)
	timed("the whole table", check)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	t.Logf("%d MB are in use", memory.HeapAlloc>>20)
	dt.Check(d.Close())
	timed("a restart, and the first page", func() {
		d = dt.Must(device.Open(dir, device.Options{Offline: true}))
		page()
	})
	check()
}

func TestASeatSendsNothingInReplyToAnswers(t *testing.T) {
	d := newDesk(t)
	d.her = d.Devices[3] // she has never looked the desk up
	laptop := d.withLaptop()
	d.Run(time.Minute)
	letters := sim.Tally(d.Network, func(from, _ *world.Node, f wire.Frame) int {
		if upload, ok := f.(*wire.Upload); ok && from == d.caller.Node && upload.Letter.To == laptop.Identity.Name {
			return 1
		}
		return 0
	})
	d.Must(d.answerOn(laptop, rollcall.Safe))
	d.awaitRows(rollcall.Safe, d.seats...)
	if d.Run(time.Minute); *letters > 0 || len(d.her.Endpoint.DevicesOf("security")) > 1 {
		t.Errorf("%d letters went to her laptop, and her phone knows of %q", *letters, d.her.Endpoint.DevicesOf("security"))
	}
}
