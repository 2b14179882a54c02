package load

import (
	"bufio"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	library "tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

var (
	asked = flag.Int("asked", 4000, "the people of BenchmarkRollCall")
	each  = flag.Int("each", 1, "the devices that each of them has; she answers on one")
	seats = flag.Int("seats", 1, "the devices of the caller's duty address, which share its table")
)

const (
	packSize  = 2000 // devices in one process, which has only so many descriptors
	asPack    = "DRIFTWOOD_BENCH_AS_PACK"
	answering = 10 * time.Second
)

// BenchmarkRollCall has one device, with its real store, call the roll of many that are all connected and have never met it.
// A relay of its cell is burned as the questions leave. Once all are reached, each sees the question, and answers within ten
// seconds. Meanwhile the first page of the table is read five times a second, as the chat page would.
func BenchmarkRollCall(b *testing.B) {
	if os.Getenv(asPack) != "" {
		runPack(b)
	}
	cores := dt.Must(proc.Cores())
	cells := max(2, *asked**each/10_000)
	n := newNetwork(b, cells, cells)
	forCaller := max(len(cores)/8, 1) // the other devices share the rest with the relays
	dt.Check(proc.Confine(cores[forCaller:]))
	packs := startPacks(n, *asked, true)
	dt.Check(proc.Confine(cores[:forCaller]))
	callers := openCallers(n)
	caller := callers[0]
	calls, names := caller.RollCalls(), make([]string, *asked)
	for i := range names {
		names[i] = personName(i)
	}

	began := time.Now()
	id := dt.Must(calls.Start(b.Context(), library.Question{Text: "Flooding. Are you safe?", To: names})).ID
	b.ReportMetric(time.Since(began).Seconds(), "stored-s")
	n.burn()
	var pages []time.Duration
	await := func(figure string, done func(library.RollCall) bool) {
		for call := dt.Must(calls.Find(id)); !done(call); call = dt.Must(calls.Find(id)) {
			if time.Since(began) > 5*time.Minute {
				b.Fatalf("waiting for %s, the counts are %v", figure, call.Counts)
			}
			opened := time.Now()
			dt.Must(calls.People(id, library.Selection{Limit: 100}))
			pages = append(pages, time.Since(opened))
			if testing.Verbose() && len(pages)%5 == 0 {
				status := dt.Must(caller.Status())
				fmt.Printf("%.1f s: %v; %d of %d unsaved through %v; relays have used %.0f s\n",
					time.Since(began).Seconds(), call.Counts, status.Unsaved, status.OutboxPos, status.Connected, n.cpu().Seconds())
			}
			time.Sleep(200 * time.Millisecond)
		}
		b.ReportMetric(time.Since(began).Seconds(), figure)
	}
	await("reached-s", func(call library.RollCall) bool { return call.Counts[library.Reached] == *asked })

	started := began
	began = time.Now().Add(answering)
	for _, pack := range packs {
		dt.Check(json.NewEncoder(pack).Encode(id))
	}
	await("exact-s-later", func(call library.RollCall) bool { return call.Counts[library.Safe]+call.Counts[library.Help] == *asked })

	b.ReportMetric(time.Since(started).Seconds(), "exact-s")
	for _, seat := range callers[1:] {
		for copied, _ := seat.RollCalls().Find(id); copied.Counts != dt.Must(calls.Find(id)).Counts; copied, _ = seat.RollCalls().Find(id) {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(time.Since(started).Seconds(), "shared-s")
	}
	for _, seat := range callers[1:] {
		checkTable(b, dt.Must(seat.RollCalls().People(id, library.Selection{})))
	}

	began = time.Now()
	table := dt.Must(calls.People(id, library.Selection{}))
	b.ReportMetric(time.Since(began).Seconds(), "whole-table-s")
	checkTable(b, table)
	slices.Sort(pages)
	b.ReportMetric(pages[len(pages)/2].Seconds()*1000, "page-p50-ms")
	b.ReportMetric(slices.Max(pages).Seconds()*1000, "page-worst-ms")
	b.ReportMetric(0, "ns/op")
}

func checkTable(b *testing.B, table []library.Person) {
	wrong := slices.IndexFunc(table, func(p library.Person) bool {
		return p.State != answerOf(p.Name).State || len(p.Answers) != 1 || p.Answer.Text != answerOf(p.Name).Text
	})
	if len(table) != *asked || wrong >= 0 {
		b.Fatalf("the table has %d rows, and the first wrong one is %d", len(table), wrong)
	}
}

// answerOf has one person in ten call for help.
func answerOf(name string) library.Answer {
	if crc32.ChecksumIEEE([]byte(name))%10 == 0 {
		return library.Answer{State: library.Help, Text: "this is " + name, Location: &library.Location{Latitude: 33.5, Longitude: 36.3}}
	}
	return library.Answer{State: library.Safe}
}

// openCallers gives the first a name whose home is the cell that burn strikes.
func openCallers(n *network) (callers []*library.Device) {
	of := "desk"
	for i := 0; n.bundle.Roster.Home(of) != 0; i++ {
		of = fmt.Sprint("desk", i)
	}
	for slot := 1; slot <= *seats; slot++ {
		name, role := address.Name(of, slot), card.Role{Duty: *seats > 1}
		if slot > 1 {
			role = holder.Further(true)
		}
		dir := filepath.Join(n.dir, name)
		pass := card.Pass{Card: n.cardWith(dt.Must(card.ParseRequest(dt.Must(library.Init(dir, name)))), role), Bundle: n.bundle}
		n.publish([]*card.Card{pass.Card})
		dt.Check(library.Join(dir, pass.Bytes(), n.bundle.Fingerprint()))
		callers = append(callers, dt.Open(n.b, dir, library.Options{}))
		awaitConnections(n.b, callers[slot-1])
	}
	return callers
}

func (n *network) cardWith(request *card.Request, role card.Role) *card.Card {
	r := n.bundle.Roster
	drafts := dt.Must(holder.Read(request.Name, nil, r).Enrol(request, holder.Leave{Role: role}, time.Now()))
	return card.Reissue(r.Network, n.enroller, drafts[0], drafts[0].Serial)
}

func awaitConnections(b testing.TB, d *library.Device) {
	dt.Must(d.WaitStatus(dt.Context(b), func(s library.Status) bool { return len(s.Connected) >= 3 }))
}

// A packOrder tells a process which devices to run.
type packOrder struct {
	Roster       []byte
	Enroller     ed25519.PrivateKey
	First, Count int
	Each         int  // devices of a person
	Sees         bool // each tells the caller that its user has seen the question, before it answers
}

// startPacks returns each process's input, once all their devices are connected.
func startPacks(n *network, people int, sees bool) (inputs []io.Writer) {
	var ready sync.WaitGroup
	for first := 0; first < people; first += packSize / *each {
		pack := exec.CommandContext(n.b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkRollCall$", "-test.benchtime=1x")
		pack.Env, pack.Stderr = append(os.Environ(), asPack+"=1", "GOMAXPROCS=2"), os.Stderr
		input, output := dt.Must(pack.StdinPipe()), dt.Must(pack.StdoutPipe())
		dt.Check(pack.Start())
		n.b.Cleanup(func() { pack.Wait() })
		dt.Check(json.NewEncoder(input).Encode(packOrder{n.bundle.Bytes(), n.enroller, first, min(packSize / *each, people-first), *each, sees}))
		inputs = append(inputs, input)
		ready.Go(func() {
			for lines := bufio.NewReader(output); dt.Must(lines.ReadString('\n')) != "ready\n"; {
			}
		})
	}
	ready.Wait()
	return inputs
}

// runPack runs devices in memory, answers the roll call whose id it reads, and ends with its input.
func runPack(b *testing.B) {
	var order packOrder
	input := json.NewDecoder(os.Stdin)
	dt.Check(input.Decode(&order))
	n := &network{b: b, enroller: order.Enroller, bundle: dt.Must(roster.Parse(order.Roster))}
	n.relays = make([]*proc.Process, 3*len(n.bundle.Roster.Cells))
	count := order.Count * order.Each
	identities, cards, devices := make([]*card.Identity, count), make([]*card.Card, count), make([]*library.Device, count)
	inParallel(count, func(i int) {
		slot := i%order.Each + 1
		if identities[i], cards[i] = n.enrol(address.Name(personName(order.First+i/order.Each), slot)); slot > 1 {
			cards[i] = n.cardWith(identities[i].Public(), holder.Further(false))
		}
	})
	n.publish(cards)
	sockets := new(net.Dialer).DialContext // or each would watch the machine's routes, which jams the kernel
	inParallel(count, func(i int) {
		parts := dt.Must(diskless.Parts(identities[i], &card.Pass{Card: cards[i], Bundle: n.bundle}, live.SystemClock()))
		devices[i] = dt.Must(library.OpenWith("", library.Options{}, seam.Seams{Parts: parts, Sockets: sockets}))
		awaitConnections(b, devices[i])
	})
	fmt.Println("ready")
	for id := ""; input.Decode(&id) == nil; {
		for i := range order.Count {
			calls, wait := devices[i*order.Each+rand.N(order.Each)].RollCalls(), rand.N(answering)
			time.AfterFunc(wait/2, func() {
				for _, err := calls.Find(id); err != nil; _, err = calls.Find(id) { // only one of her devices need have it yet
					time.Sleep(time.Second)
				}
				if order.Sees {
					dt.Must(calls.See(b.Context(), id))
				}
				time.Sleep(wait / 2)
				dt.Must(calls.Answer(b.Context(), id, answerOf(personName(order.First+i))))
			})
		}
	}
	os.Exit(0)
}
