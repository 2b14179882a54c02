package load

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	library "tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var (
	kbit     = flag.Float64("kbit", 256, "the dispatcher's link, each way, with a round trip of 300 ms; 0 is loopback")
	cardless = flag.Bool("cardless", false, "the dispatcher has yet to fetch its recipients' cards")
	burned   = flag.Bool("burned", false, "a relay of the dispatcher's cell, the one that carried its questions, is lost before the answers")
	singly   = flag.Bool("singly", false, "the roster does not allow letters to many")
)

const (
	dispatcherCells = 4
	alertText       = "The river has broken its banks. Leave the valley by the north."
)

// BenchmarkDispatchersAlert sends a keyed line to -asked people who have connected once, and are now absent. It then sends another.
// It makes the call that the command and the local API make.
func BenchmarkDispatchersAlert(b *testing.B) {
	n := newNetwork(b, dispatcherCells, dispatcherCells)
	devices := *asked * *each
	identities, cards := make([]*card.Identity, devices), make([]*card.Card, devices)
	inParallel(devices, func(i int) {
		slot := i%*each + 1
		if identities[i], cards[i] = n.enrol(address.Name(personName(i / *each), slot)); slot > 1 {
			cards[i] = n.cardWith(identities[i].Public(), holder.Further(false))
		}
	})
	n.publish(cards)
	inParallel(devices, func(i int) { n.greetOnce(identities[i], cards[i]) })
	d := openDispatcher(n)
	for _, round := range []string{"first", "second"} {
		d.measure(round, func() {
			for result, err := range d.SendToList(b.Context(), d.names, []byte(alertText), library.Terms{Key: round}, true, library.Saved) {
				dt.Check(errors.Join(err, result.Err))
			}
		})
	}
	for _, sent := range dt.Must(d.Outbox(0, 3**asked)) {
		if sent.State != library.Saved || (!*cardless && sent.Post != "" && max(len(sent.Copies), 1) != *each) {
			b.Fatalf("the alert to %s is %v, with the copies %v", sent.To, sent.State, sent.Copies)
		}
	}
}

// BenchmarkDispatchersRollCall asks -asked real devices, which are all connected. Once all are reached, each answers within ten seconds.
func BenchmarkDispatchersRollCall(b *testing.B) {
	n := newNetwork(b, dispatcherCells, dispatcherCells)
	packs := startPacks(n, *asked, false)
	d := openDispatcher(n)
	calls, id := d.RollCalls(), ""
	count := func(states ...library.PersonState) (people int) {
		for _, state := range states {
			people += dt.Must(calls.Find(id)).Counts[state]
		}
		return people
	}
	began := time.Now()
	d.measure("reached", func() {
		id = dt.Must(calls.Start(b.Context(), library.Question{Text: alertText, To: d.names})).ID
		d.await(func() bool {
			status := dt.Must(d.Status())
			return status.OutboxPos >= uint64(*asked) && status.Unsaved == 0
		})
		b.ReportMetric(time.Since(began).Seconds(), "asked-s")
		d.await(func() bool { return count(library.Reached) == *asked })
	})
	if *burned {
		lead := dt.Must(d.Status()).Connected[0]
		for i, relay := range n.bundle.Roster.Cells[n.bundle.Roster.Home("desk")].Relays {
			if relay.Name == lead {
				n.relays[3*n.bundle.Roster.Home("desk")+i].Kill()
			}
		}
	}
	d.measure("answered", func() {
		for _, pack := range packs {
			dt.Check(json.NewEncoder(pack).Encode(id))
		}
		d.await(func() bool { return count(library.Safe, library.Help) == *asked })
	})
	b.ReportMetric(time.Since(began).Seconds(), "exact-s")
	checkTable(b, dt.Must(calls.People(id, library.Selection{})))
}

// personName has the length of a real one, and as little in common with the next.
func personName(i int) string {
	syllables := func(number int) (text []byte) {
		const consonants, vowels = "bdfghjklmnprstvz", "aeiou"
		for range 3 {
			text, number = append(text, consonants[number%16], vowels[number/16%5]), number/80
		}
		return text
	}
	return fmt.Sprintf("%s.%s", syllables(int(crc32.ChecksumIEEE(fmt.Append(nil, i)))), syllables(i))
}

// greetOnce says to each home relay what a device says when it connects.
func (n *network) greetOnce(identity *card.Identity, own *card.Card) {
	r := n.bundle.Roster
	for _, relay := range r.Cells[r.Home(own.Name)].Relays {
		conn := n.connect(identity.Key, relay)
		dt.Check(conn.Send(trust.VersionOf(n.bundle), &wire.Hello{Card: own.Bytes(), Greeting: &wire.Greeting{Start: wire.StartID{1}}, ReadsShared: true}))
		next[*wire.Welcome](conn)
		conn.Close()
	}
}

// A dispatcher is a real device, with its store on the disk, behind a slow link.
type dispatcher struct {
	*library.Device
	b     testing.TB
	link  shape.Link
	names []string
	came  frameCount
}

func openDispatcher(n *network) *dispatcher {
	d := &dispatcher{b: n.b, names: make([]string, *asked)}
	for i := range d.names {
		d.names[i] = personName(i)
	}
	first := openReal(n, "desk", new(meter))
	if !*cardless {
		var lookups sync.WaitGroup
		for some := range slices.Chunk(d.names, 100) {
			lookups.Go(func() {
				for _, name := range some {
					for slot := 1; slot <= *each; slot++ {
						dt.Check(first.Lookup(n.b.Context(), address.Name(name, slot)))
					}
				}
			})
		}
		lookups.Wait()
		for dt.Must(first.Saving()) { // it tells each person's first device of her others
			time.Sleep(time.Second)
		}
	}
	dt.Check(first.Close())
	if d.link.Meter = new(shape.Meter); *kbit > 0 { // a full packet has 52 bytes of headers in 1,500
		d.link.Set(shape.Conditions{RTT: 300 * time.Millisecond, Rate: *kbit * 1000 / 8 * (1500 - shape.HeaderBytes) / 1500})
	}
	d.Device = dt.Must(library.OpenWith(filepath.Join(n.dir, "desk"), library.Options{}, seam.Seams{Sockets: d.link.Dial, Layer: d.came.layer}))
	n.b.Cleanup(func() { d.Close() })
	awaitConnections(n.b, d.Device)
	time.Sleep(5 * time.Second) // it searches for a newer roster
	return d
}

// measure reports a step's time, and its bytes above TCP for each person.
func (d *dispatcher) measure(step string, do func()) {
	b, m := d.b.(*testing.B), d.link.Meter
	d.link.CountPackets()
	began, up, down, packets := time.Now(), m.Up.Load(), m.Down.Load(), m.Packets.Load()
	do()
	d.link.CountPackets()
	b.ReportMetric(float64(m.Packets.Load()-packets)/float64(*asked), step+"-packets")
	b.ReportMetric(time.Since(began).Seconds(), step+"-s")
	b.ReportMetric(float64(m.Up.Load()-up)/float64(*asked), step+"-B-up")
	b.ReportMetric(float64(m.Down.Load()-down)/float64(*asked), step+"-B-down")
	b.ReportMetric(0, "ns/op")
}

func (d *dispatcher) await(done func() bool) {
	for began, looks := time.Now(), 1; !done(); looks++ {
		if time.Since(began) > time.Hour {
			d.b.Fatal("waited for an hour")
		}
		if status := dt.Must(d.Status()); testing.Verbose() && looks%50 == 0 {
			fmt.Fprintf(os.Stderr, "%.0f s: %d unsaved and %d undelivered of %d, %d received; %d kB up and %d down:%s\n", time.Since(began).Seconds(),
				status.Unsaved, status.Undelivered, status.OutboxPos, status.InboxPos, d.link.Meter.Up.Load()/1000, d.link.Meter.Down.Load()/1000, d.came.take())
		}
		time.Sleep(100 * time.Millisecond)
	}
}
