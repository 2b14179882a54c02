package relay

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A liveRelay has a real store, and real links on this machine.
type liveRelay struct {
	seat      roster.Relay
	key       ed25519.PrivateKey
	listener  net.Listener
	dir       string
	vault     host.Vault
	loop      *live.Host
	store     *kv.Store
	machine   *Relay
	isRunning bool
}

func newLiveRelay(b *testing.B, random *rand.ChaCha8, name string) *liveRelay {
	r := &liveRelay{dir: b.TempDir()}
	r.seat, r.key = rostertest.NewRelay(random, name)
	r.listen(b, "127.0.0.1:0")
	r.seat.Addresses = []string{r.listener.Addr().String()}
	r.vault = world.New(1).Add(name, r.seat.Key).Disk
	b.Cleanup(func() { r.stop(b) })
	return r
}

func (r *liveRelay) listen(b *testing.B, address string) {
	var err error
	r.listener, err = net.Listen("tcp", address)
	must(b, err)
}

func (r *liveRelay) start(b *testing.B) {
	backend, err := pebblekv.Open(r.dir, pebblekv.Options{})
	must(b, err)
	r.loop = live.New(live.Config{Key: r.key})
	r.store, r.isRunning = kv.NewPaced(r.loop, backend, kv.Pace{Gap: 8 * time.Millisecond}), true
	must(b, r.loop.Start(func(h host.Host) (_ host.Machine, err error) {
		r.machine, err = New(Config{Host: h, Store: r.store, Files: blobdir.Dir{FS: vfs.Default, Path: b.TempDir()}, Vault: r.vault, Key: r.key})
		return r.machine, err
	}))
	r.loop.Serve(r.listener)
}

func (r *liveRelay) stop(b *testing.B) {
	r.listener.Close()
	if r.isRunning {
		r.isRunning = false
		r.loop.Close()
		must(b, r.store.Close())
	}
}

func (r *liveRelay) status() (s wire.Status) {
	r.loop.Do(func() { s = r.machine.Status() })
	return s
}

func (r *liveRelay) countAnswers() (count int) {
	r.loop.Do(func() {
		for _, day := range r.machine.mail.Days() {
			r.machine.mail.EachAnswer(day, nil, func(_ mailbox.Cursor, k *mailbox.Kept) bool {
				if k.Counts {
					count++
				}
				return true
			})
		}
	})
	return count
}

// awaitAll returns when something holds of every relay's status, and says how long the slowest status took meanwhile.
func awaitAll(b *testing.B, limit time.Duration, relays []*liveRelay, holds func(wire.Status) bool) (longestTurn time.Duration) {
	for began, done := time.Now(), false; !done; time.Sleep(5 * time.Millisecond) {
		done = true
		for _, r := range relays {
			asked := time.Now()
			status := r.status()
			done = done && holds(status)
			if !holds(status) && time.Since(began) > limit {
				b.Fatalf("after %v %s says %+v", limit, r.seat.Name, status)
			}
			longestTurn = max(longestTurn, time.Since(asked))
		}
	}
	return longestTurn
}

// BenchmarkBurn burns one relay of a cell that has 30 days of acks, one for each iteration. Their recipients are drawn
// by Zipf's law from 2,000 devices. It reports when the cell is safe to burn again, and when the replacement has
// every ack. Run it with -benchtime 4500000x, which is 150,000 a day.
//
// "cold" has the two cellmates start just before the burn, so that they have hashed nothing. In "alone" one of them
// has lost its acks, so the replacement must check every signature.
func BenchmarkBurn(b *testing.B) {
	for _, kind := range []string{"warm", "cold", "alone"} {
		b.Run(kind, func(b *testing.B) { benchmarkBurn(b, kind) })
	}
}

func benchmarkBurn(b *testing.B, kind string) {
	random := rand.NewChaCha8([32]byte{})
	signer, enroller, cell := rostertest.New(random, "test"), rostertest.NewKey(random), roster.Cell{Name: "c01"}
	var relays []*liveRelay
	for seat := range 4 {
		relays = append(relays, newLiveRelay(b, random, fmt.Sprint("relay", seat)))
	}
	for seat := range cell.Relays {
		cell.Relays[seat] = relays[seat].seat
	}
	first := signer.Sign(roster.Roster{Issued: time.Now().Truncate(time.Second), Cells: []roster.Cell{cell}, Enrollers: []roster.Key{roster.KeyOf(enroller)}})
	for _, r := range relays {
		must(b, trust.Pin(r.vault, first, live.SystemClock()))
		r.start(b)
	}
	burned, mates, stayers := relays[0], relays[1:3], relays[1:]
	copied := func(s wire.Status) bool { return s.Settled && !s.LacksRecords && len(s.CopyingAnswers) == 0 }
	awaitAll(b, 10*time.Second, relays[:3], func(s wire.Status) bool { return s.Settled })
	burned.stop(b)

	keepers := mates
	if kind == "alone" {
		keepers = mates[:1]
	}
	fillWithAcks(b, random, enroller, keepers)
	for _, r := range mates {
		if kind == "cold" {
			r.stop(b)
			r.listen(b, r.seat.Addresses[0])
			r.start(b)
			continue
		}
		hashed := make(chan struct{})
		r.loop.Do(func() { r.machine.replicator.Answers().Survey(0, false, func(*wire.AnswerDigests) { close(hashed) }) })
		<-hashed
	}
	runtime.GC()

	next := rostertest.Next(first, time.Now().Truncate(time.Second))
	rostertest.Burn(&next, 2, 0, 0, relays[3].seat)
	burn, began := signer.Sign(next).Bytes(), time.Now()
	for _, r := range stayers {
		r.loop.Do(func() {
			r.machine.Offer(burn, func(err error) {
				if err != nil {
					b.Error(err)
				}
			})
		})
	}
	longest := awaitAll(b, 10*time.Second, stayers, func(s wire.Status) bool { return s.Version == 2 && s.Settled })
	b.ReportMetric(time.Since(began).Seconds(), "s-to-safe")
	longest = max(longest, awaitAll(b, 20*time.Minute, stayers, copied))
	b.ReportMetric(time.Since(began).Seconds(), "s-to-copied")
	b.ReportMetric(float64(longest.Milliseconds()), "ms-longest-wait")
	b.ReportMetric(0, "ns/op")
	if count := relays[3].countAnswers(); count != b.N {
		b.Errorf("the replacement counts %d of %d acks", count, b.N)
	}
}

// fillWithAcks gives some relays the same acks.
func fillWithAcks(b *testing.B, random *rand.ChaCha8, enroller ed25519.PrivateKey, relays []*liveRelay) {
	const devices, days, batch = 2000, 30, 16384
	identities, cards := make([]*card.Identity, devices), make([]*card.Card, devices)
	for i := range cards {
		var err error
		identities[i], err = card.NewIdentity(fmt.Sprint("device", i), random)
		must(b, err)
		cards[i] = card.Issue("test", enroller, identities[i].Public(), 1)
		for _, r := range relays {
			r.loop.Do(func() { r.machine.cards.Learn(cards[i]) })
		}
	}
	draw, firstDay := rand.NewZipf(rand.New(random), 1.001, 10, devices-1), wire.DayOf(time.Now())-days+1
	seats := relays[0].machine.Bundle().Roster.Cells[0].Relays
	witnesses := mailbox.Arrival{CountedBy: []roster.Key{seats[1].Key, seats[2].Key}}
	for start := 0; start < b.N; start += batch {
		acks := make([]wire.Answer, min(batch, b.N-start))
		var signing errgroup.Group
		for i := range acks {
			to, number := draw.Uint64(), uint64(start+i)
			sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, number))
			acks[i] = wire.Answer{
				From: cards[draw.Uint64()].Name, To: cards[to].Name, ToKey: cards[to].KeyID(), Ref: wire.Ref{ID: wire.ID(sum[:])},
				Serial: wire.Serial(number/devices + 1), Day: firstDay + wire.Day(number*days/uint64(b.N)),
			}
			signing.Go(func() error { letter.SignAnswer(identities[to].Key, &acks[i]); return nil })
		}
		signing.Wait()
		synced := make(chan struct{}, len(relays))
		for _, r := range relays {
			r.loop.Later(func() {
				for i := range acks {
					r.machine.mail.TakeAnswer(&acks[i], witnesses)
				}
				r.store.Sync(func() { synced <- struct{}{} })
			})
		}
		for range relays {
			<-synced
		}
	}
}
