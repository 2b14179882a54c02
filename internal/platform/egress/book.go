package egress

import (
	"encoding/json"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

const maxEntries = 4096

// A book is what a dialer has learnt about addresses. All of it is a hint, so a file that is lost
// or damaged costs nothing but that.
type book struct {
	mu      sync.Mutex
	file    string
	cipher  Cipher
	entries map[string]entry
	changed bool // since the file was written
}

type entry struct {
	IP     netip.AddrPort `json:"ip,omitzero"`     // where the name last proved good
	Prefix netip.Prefix   `json:"prefix,omitzero"` // under ipv4OnlyName: the last that a router gave
	Ticket []byte         `json:"ticket,omitempty"`

	stalls    int // see Stalled
	stalledAt time.Time
	unchecked int       // see DialAny
	met       []meeting // see stillLeadsTo
}

// A meeting is an address at which the name's peer has proved itself, and the last time that the name led there.
type meeting struct {
	ip netip.AddrPort
	at time.Time
}

// metLife is how long a name may lead elsewhere before an earlier address counts as new again. Another server may have it by then.
const metLife = 10 * time.Minute

// noteMet keeps the latest few.
func (e *entry) noteMet(ip netip.AddrPort) {
	others := slices.DeleteFunc(slices.Clone(e.met), func(m meeting) bool { return m.ip == ip })
	e.met = append(others[max(len(others)+1-maxLookedUp, 0):], meeting{ip, time.Now()})
}

// stillLeadsTo reports whether a name's present addresses include one at which its peer has been met: the last,
// or another of those between which a balancer takes turns.
func (b *book) stillLeadsTo(address string, found []target) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entries[address]
	for _, t := range found {
		if t.ip == e.IP || slices.ContainsFunc(e.met, func(m meeting) bool { return m.ip == t.ip && time.Since(m.at) < metLife }) {
			e.noteMet(t.ip)
			b.entries[address] = e
			return true
		}
	}
	return false
}

// A Cipher encrypts a file. Unseal returns nil for what Seal did not make.
type Cipher interface {
	Seal([]byte) []byte
	Unseal([]byte) []byte
}

func (b *book) load(file string, cipher Cipher) {
	b.file, b.cipher, b.entries = file, cipher, make(map[string]entry)
	var stored map[string]entry
	data, _ := os.ReadFile(file)
	if cipher != nil {
		data = cipher.Unseal(data)
	}
	if json.Unmarshal(data, &stored) == nil && stored != nil {
		b.entries = stored
	}
}

func (b *book) save() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == "" || !b.changed {
		return
	}
	data, _ := json.Marshal(b.entries) // its types always encode
	if b.cipher != nil {
		data = b.cipher.Seal(data)
	}
	b.changed = os.WriteFile(b.file+".new", data, 0o600) != nil || os.Rename(b.file+".new", b.file) != nil
}

func (b *book) entry(address string) entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.entries[address]
}

func (b *book) update(address string, change func(*entry)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e, known := b.entries[address]
	for other := range b.entries {
		if known || len(b.entries) < maxEntries {
			break
		}
		delete(b.entries, other)
	}
	change(&e)
	b.entries[address], b.changed = e, true
}

// found records where a peer has proved itself.
func (b *book) found(t target) {
	_, notAnIP := netip.ParseAddrPort(t.address)
	if !t.ip.IsValid() || notAnIP == nil || b.entry(t.address).IP == t.ip {
		return
	}
	b.update(t.address, func(e *entry) { e.IP = t.ip; e.noteMet(t.ip) })
	b.save()
}

func (b *book) isLookupsTurn(address string) (is bool) {
	b.update(address, func(e *entry) { e.unchecked++; is = e.unchecked%2 == 0 })
	return is
}

// TakeTicket returns what was last given to KeepTicket for an address. It does so only once, since
// a ticket that was shown twice would let a watcher follow the machine.
func (d *Dialer) TakeTicket(address string) (ticket []byte) {
	if d.book.entry(address).Ticket != nil {
		d.book.update(address, func(e *entry) { ticket, e.Ticket = e.Ticket, nil })
	}
	return ticket
}

// KeepTicket remembers something that the peer at an address wants to see at the next connection.
func (d *Dialer) KeepTicket(address string, ticket []byte) {
	d.book.update(address, func(e *entry) { e.Ticket = ticket })
}
