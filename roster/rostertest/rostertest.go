// Package rostertest is a root and its successors in memory, for tests and simulations. It
// keeps no log and makes none of the signer's refusals, so it can also sign as a thief would.
// Its results depend on the given reader alone, and it panics on a mistake.
package rostertest

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"time"

	"tideline.example/driftwood/roster"
)

// Epoch is when a roster is issued unless it says otherwise. Tests on the real clock set Issued.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Life is how long a roster is valid unless it says otherwise, and MaxLife how long it may be.
const (
	Life    = 7 * 24 * time.Hour
	MaxLife = 30 * 24 * time.Hour
)

// An Authority holds every key of a network's chain. A copy of it keeps the keys of that
// moment, as a thief does.
type Authority struct {
	Records    []*roster.Record
	Root       ed25519.PrivateKey
	Successors []ed25519.PrivateKey // any two of the three may sign

	rand    io.Reader
	version uint64
}

// New starts a network.
func New(rand io.Reader, network string, recovery ...string) *Authority {
	a := &Authority{rand: rand}
	a.add(roster.Record{Network: network, Recovery: recovery, MaxLife: MaxLife})
	return a
}

// Succeed replaces the root and its successors. The next Sign starts the new root's versions.
func (a *Authority) Succeed() { a.SucceedAt(a.Head().Recovery...) }

// SucceedAt is Succeed with other recovery addresses.
func (a *Authority) SucceedAt(recovery ...string) {
	head := a.Head()
	a.add(roster.Record{
		Network: head.Network, Generation: head.Generation + 1, Previous: head.Sum(), Recovery: recovery, MaxLife: head.MaxLife,
	})
}

func (a *Authority) add(record roster.Record) {
	signers := a.Successors
	a.Root, a.Successors = NewKey(a.rand), nil
	record.Root, record.Threshold = roster.KeyOf(a.Root), 2
	for range 3 {
		key := NewKey(a.rand)
		a.Successors = append(a.Successors, key)
		record.Successors = append(record.Successors, roster.KeyOf(key).Commitment())
	}
	note := record.Draft()
	note.SignAsRoot(a.Root)
	for _, key := range signers[:min(len(signers), 2)] {
		note.SignAsSuccessor(key)
	}
	a.Records = must(roster.Extend(a.Records, note))
	a.version = record.Generation * roster.Window
}

// Head returns the newest key record.
func (a *Authority) Head() *roster.Record { return a.Records[len(a.Records)-1] }

// Sign signs a roster. A zero Network, Version, Issued or Expires is filled in with the
// network's name, the next version, Epoch, and Life after Issued.
func (a *Authority) Sign(r roster.Roster) *roster.Bundle {
	if r.Network == "" {
		r.Network = a.Head().Network
	}
	if r.Version == 0 {
		r.Version = a.version + 1
	}
	if r.Issued.IsZero() {
		r.Issued = Epoch
	}
	if r.Expires.IsZero() {
		r.Expires = r.Issued.Add(Life)
	}
	a.version = max(a.version, r.Version)
	return must(roster.Sign(a.Records, &r, a.Root))
}

// Next returns a copy of a bundle's roster for the caller to change and Sign. It is issued at
// the given time, and its Version and Expires are left for Sign to fill in.
func Next(b *roster.Bundle, issued time.Time) roster.Roster {
	r := b.Roster.Clone()
	r.Version, r.Issued, r.Expires = 0, issued, time.Time{}
	return r
}

// Burn gives a seat of an unsigned roster to another relay, and lists the old one as removed
// at the given version.
func Burn(r *roster.Roster, version uint64, cell, seat int, with roster.Relay) {
	c := &r.Cells[cell]
	r.Removed = append(r.Removed, roster.Removed{Relay: c.Relays[seat], Cell: c.Name, Version: version, At: r.Issued})
	r.Version, c.Relays[seat] = version, with
}

// Forge returns a file with a chain and a roster that any key has signed. Nothing is checked.
func Forge(chain []*roster.Record, r roster.Roster, key ed25519.PrivateKey) []byte {
	var file []byte
	for _, record := range chain {
		file = append(file, record.Bytes()...)
	}
	note := r.Draft(chain[len(chain)-1])
	note.SignAsRoot(key)
	return append(file, note.Bytes()...)
}

// NewKey makes a key from the next 32 bytes.
func NewKey(rand io.Reader) ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	must(io.ReadFull(rand, seed))
	return ed25519.NewKeyFromSeed(seed)
}

// NewRelay makes a relay whose address is NAME.test:7443.
func NewRelay(rand io.Reader, name string) (roster.Relay, ed25519.PrivateKey) {
	key := NewKey(rand)
	return roster.Relay{Name: name, Key: roster.KeyOf(key), Addresses: []string{name + ".test:7443"}}, key
}

// Cells makes the cells c01, c02 and so on, with the relays c01-a to c01-c in the first.
func Cells(rand io.Reader, n int) ([]roster.Cell, map[roster.Key]ed25519.PrivateKey) {
	cells := make([]roster.Cell, n)
	keys := make(map[roster.Key]ed25519.PrivateKey)
	for i := range cells {
		cells[i].Name = fmt.Sprintf("c%02d", i+1)
		for seat := range cells[i].Relays {
			relay, key := NewRelay(rand, fmt.Sprintf("%s-%c", cells[i].Name, 'a'+seat))
			cells[i].Relays[seat], keys[relay.Key] = relay, key
		}
	}
	return cells, keys
}

func must[T any](value T, err error) T {
	if err != nil {
		panic("rostertest: " + err.Error())
	}
	return value
}
