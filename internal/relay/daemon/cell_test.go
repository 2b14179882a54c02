package daemon

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// retryTimeout only bounds a test that has gone wrong.
const retryTimeout = 5 * time.Minute

var must = kvtest.Must

// A cell is a network of three real relays, with one sender and one absent recipient.
type cell struct {
	t         testing.TB
	authority *rostertest.Authority
	bundle    *roster.Bundle
	enroller  ed25519.PrivateKey
	seats     [3]*seat
	sender    *card.Identity
	card      *card.Card

	recipient     *card.Identity
	recipientCard *card.Card
	box           *letter.Box
	letters       []wire.Letter // a chain, as far as it has been sealed
}

type seat struct {
	t testing.TB
	roster.Relay
	address *porch // outlives each run, so that nothing else takes a stopped relay's port
	config  Config
	stop    func()
}

func newCell(t testing.TB) *cell {
	c := &cell{t: t, authority: rostertest.New(rand.Reader, "test")}
	c.enroller = rostertest.NewKey(rand.Reader)
	plan := roster.Roster{Issued: time.Now(), Cells: []roster.Cell{{Name: "c01"}}, Enrollers: []roster.Key{roster.KeyOf(c.enroller)}}
	for i, name := range []string{"a", "b", "c"} {
		s := &seat{t: t, address: newPorch(listen(t)), config: Config{Dir: t.TempDir()}, stop: func() {}}
		var err error
		s.Relay, err = Init(s.config.Dir, name, []string{s.address.Addr().String()})
		must(t, err)
		c.seats[i], plan.Cells[0].Relays[i] = s, s.Relay
	}
	c.bundle = c.authority.Sign(plan)
	for _, s := range c.seats {
		s.config.Roster = c.bundle.Bytes()
		t.Cleanup(func() { s.stop(); s.address.Close() })
	}
	enrol := func(name string) (*card.Identity, *card.Card) {
		id, err := card.NewIdentity(name, rand.Reader)
		must(t, err)
		return id, card.Issue("test", c.enroller, id.Public(), 1)
	}
	c.sender, c.card = enrol("amina")
	c.recipient, c.recipientCard = enrol("bilal")
	var err error
	c.box, err = letter.NewBox(c.sender, c.recipientCard, [32]byte{1})
	must(t, err)
	return c
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// start runs the relay with its store on disk, or on the real one if that is nil. Only the first
// start is given a roster.
func (s *seat) start(disk vfs.FS) {
	config := s.config
	config.FS, config.Listener = disk, s.address.lend()
	s.config.Roster = nil
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := Run(ctx, config); err != nil {
			s.t.Errorf("relay %s: %v", s.Name, err)
		}
	}()
	s.stop = func() { cancel(); <-done }
}

func (s *seat) connect(key ed25519.PrivateKey) (*live.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), retryTimeout)
	s.t.Cleanup(cancel)
	return live.Connect(ctx, key, host.Route{Key: s.Key, Addresses: s.Addresses})
}

// await skips to the next frame of a type.
func await[F wire.Frame](conn *live.Conn) (F, error) {
	for {
		frame, err := conn.Receive()
		if f, ok := frame.(F); ok || err != nil {
			return f, err
		}
	}
}

func (s *seat) awaitStatus(what string, holds func(*wire.Status) bool) {
	s.t.Helper()
	eventually(s.t, s.Name+" "+what, func() bool {
		conn, err := s.connect(nil)
		if err != nil {
			return false
		}
		defer conn.Close()
		conn.Send(&wire.StatusRequest{})
		status, err := await[*wire.Status](conn)
		return err == nil && holds(status)
	})
}

func (s *seat) awaitLetters(n int) {
	s.t.Helper()
	s.awaitStatus("is ready with all letters", func(status *wire.Status) bool { return status.Ready && status.Queued == int64(n) })
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > retryTimeout {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// republish tells relays that have all lost their stores, as the last desk would, that nobody is revoked.
func (c *cell) republish() {
	for _, s := range c.seats {
		s.awaitStatus("is ready", func(status *wire.Status) bool { return status.Ready })
		conn, err := s.connect(c.enroller)
		must(c.t, err)
		must(c.t, conn.Send(&wire.RecordsOffered{Complete: true}))
	}
}

// join connects the sender to the first relay, once all three hold some letters and each other's links.
func (c *cell) join(letters int) *live.Conn {
	for _, s := range c.seats {
		s.awaitStatus("is settled", func(status *wire.Status) bool {
			return status.Ready && status.Settled && !status.LacksRecords && status.Queued == int64(letters)
		})
	}
	conn, err := c.seats[0].connect(c.sender.Key)
	must(c.t, err)
	must(c.t, conn.Send(&wire.Hello{Card: c.card.Bytes()}))
	_, err = await[*wire.Welcome](conn)
	must(c.t, err)
	return conn
}

// upload gives each letter its number as its date.
func (c *cell) upload(seq int) *wire.Upload {
	for len(c.letters) < seq {
		l := wire.Letter{Date: wire.Date(len(c.letters) + 1)}
		if len(c.letters) > 0 {
			l.After = letter.RefOf(&c.letters[len(c.letters)-1])
		}
		c.box.Seal(&l, letter.Salt{}, fmt.Appendf(nil, "%3000d", l.Date))
		letter.Sign(c.sender.Key, &l)
		c.letters = append(c.letters, l)
	}
	return &wire.Upload{Letter: c.letters[seq-1], All: true}
}

// save returns once all three relays have given receipts for the letters from first to last.
func (c *cell) save(conn *live.Conn, first, last int) {
	for seq := first; seq <= last; seq++ {
		must(c.t, conn.Send(c.upload(seq)))
		for range c.seats {
			_, err := await[*wire.Receipts](conn)
			must(c.t, err)
		}
	}
}
