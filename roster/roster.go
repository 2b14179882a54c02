// Package roster reads, verifies and signs the document that says which relays make up a
// network, and maps each name to its home cell. It does no I/O and reads no clock.
//
// A [Roster] travels in a [Bundle] with the chain of key records that leads to its root. A
// device calls [Parse] once, when it joins, and compares the bundle's fingerprint with one that
// it trusts. From then on it calls only [Bundle.Advance], which never goes back.
//
// docs/rosters.md specifies the formats, and testdata/vectors has cases for other clients.
package roster

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Relay is a server, as the roster and a .relay file name it.
type Relay struct {
	Name      string   `toml:"name" json:"name"`
	Key       Key      `toml:"key" json:"key"`
	Addresses []string `toml:"addresses" json:"addresses"`
}

// A Cell is three relays that hold the same mailboxes.
type Cell struct {
	Name   string    `json:"name"`
	Relays [3]Relay  `json:"relays"`
	Added  time.Time `json:"added,omitzero"` // when it joined a running network; zero for the first cells
}

// Removed is a relay that lately lost its seat, and may still hand in what it holds.
type Removed struct {
	Relay
	Cell    string    `json:"cell"`
	Version uint64    `json:"version"` // of the first roster without it
	At      time.Time `json:"at"`
	Awaited bool      `json:"awaited"` // false if its cell's other two stayed
}

// A Roster is one version of the network. One that is in a Bundle must not be changed; to sign
// the next, change a Clone.
type Roster struct {
	Network         string
	Version         uint64
	ClockEpoch      uint64    // raised to restart the devices' time floor, after a wrong date
	Issued, Expires time.Time // in whole seconds
	Cells           []Cell
	Removed         []Removed
	Mirrors         []string
	Web             Web
	// InnerDoor, unless it is zero, is how far above each of its ports a relay also listens for its own devices, its peers and
	// operators. Programs of 4.0.0 pass over it.
	InnerDoor uint16
	// LettersToMany says that every relay and spare knows the form of a letter to many, which those of 4.0.0 would drop.
	LettersToMany    bool
	Enrollers        []Key
	RetiredEnrollers []Key
	// Keys that earlier rosters listed and this one does not, oldest first. They keep an old plan
	// or a restored signer from bringing one back, and tell a new relay that it may have had a predecessor.
	FormerEnrollers, FormerRelays []KeyStart
	// Spares that were given up as gone or suspect, so that a later signer does not seat them either.
	FormerSpares []KeyStart
	// The latest changes that its signer knew of, oldest first. Releases before 2.1.0 wrote none.
	Lineage []Change

	index *index
}

// Clone returns a copy that shares nothing with r.
func (r *Roster) Clone() Roster {
	c := *r
	c.index = nil
	c.Cells, c.Removed, c.Mirrors = slices.Clone(r.Cells), slices.Clone(r.Removed), slices.Clone(r.Mirrors)
	c.Enrollers, c.RetiredEnrollers = slices.Clone(r.Enrollers), slices.Clone(r.RetiredEnrollers)
	c.FormerEnrollers, c.FormerRelays = slices.Clone(r.FormerEnrollers), slices.Clone(r.FormerRelays)
	c.FormerSpares, c.Lineage = slices.Clone(r.FormerSpares), slices.Clone(r.Lineage)
	for i := range c.Cells {
		for seat := range c.Cells[i].Relays {
			relay := &c.Cells[i].Relays[seat]
			relay.Addresses = slices.Clone(relay.Addresses)
		}
	}
	for i := range c.Removed {
		c.Removed[i].Addresses = slices.Clone(c.Removed[i].Addresses)
	}
	return c
}

// Draft returns the roster's text under a key record, unchecked and unsigned.
func (r *Roster) Draft(under *Record) *Note { return &Note{Text: r.text(under.sum)} }

func (r *Roster) text(record [32]byte) []byte {
	var l lines
	l.add(rosterKind, format)
	l.add("network", r.Network)
	l.add("record", hex.EncodeToString(record[:]))
	l.add("version", formatNumber(r.Version))
	l.add("clock-epoch", formatNumber(r.ClockEpoch))
	l.add("issued", formatTime(r.Issued))
	l.add("expires", formatTime(r.Expires))
	for _, mirror := range r.Mirrors {
		l.add("mirror", mirror)
	}
	for keyword, url := range r.Web.lines() {
		l.add(keyword, url)
	}
	if r.InnerDoor != 0 {
		l.add(innerDoorLine, formatNumber(uint64(r.InnerDoor)))
	}
	if r.LettersToMany {
		l.add(lettersToManyLine, "yes")
	}
	for _, key := range r.Enrollers {
		l.add("enroller", key.String())
	}
	for _, key := range r.RetiredEnrollers {
		l.add("retired-enroller", key.String())
	}
	for _, cell := range r.Cells {
		if cell.Added.IsZero() {
			l.add("cell", cell.Name)
		} else {
			l.add("cell", cell.Name, formatTime(cell.Added))
		}
		for _, relay := range cell.Relays {
			l.add("relay", relay.values())
		}
	}
	for _, gone := range r.Removed {
		l.add("removed", gone.Cell, formatNumber(gone.Version), formatTime(gone.At), awaitedWords[gone.Awaited], gone.values())
	}
	for _, start := range r.FormerEnrollers {
		l.add("former-enroller", start.String())
	}
	for _, start := range r.FormerRelays {
		l.add("former-relay", start.String())
	}
	for _, start := range r.FormerSpares {
		l.add("former-spare", start.String())
	}
	for _, change := range r.Lineage {
		l.add("change", formatNumber(change.Version), change.Hash.String())
	}
	return l
}

const lettersToManyLine = "letters-to-many"

var awaitedWords = map[bool]string{true: "awaited", false: "covered"}

func (r Relay) values() string {
	return r.Name + "," + r.Key.String() + "," + strings.Join(r.Addresses, ",")
}

func (v *values) relay() Relay {
	return Relay{Name: v.word(), Key: v.checked("key"), Addresses: v.list()}
}

// readRoster reads a roster's fields and the Sum of the record that it names. It verifies nothing.
func readRoster(text []byte) (r *Roster, record [32]byte, err error) {
	r = new(Roster)
	seat := 3
	take := func(keyword string, v *values) bool {
		switch keyword {
		case "network":
			r.Network = v.rest
		case "record":
			copy(record[:], read(v, hex.DecodeString))
		case "version":
			r.Version = v.number()
		case "clock-epoch":
			r.ClockEpoch = v.number()
		case "issued":
			r.Issued = v.time()
		case "expires":
			r.Expires = v.time()
		case "mirror":
			r.Mirrors = append(r.Mirrors, v.rest)
		case "certificate-authority":
			r.Web.Authority = v.rest
		case "site":
			r.Web.Site = v.rest
		case firstPushLine, furtherPushLine:
			r.Web.Push = strings.TrimSpace(r.Web.Push + " " + v.rest)
			v.err = checkCount("push services", len(r.Web.PushHosts()), MaxPushServices)
		case innerDoorLine:
			r.InnerDoor = uint16(v.number())
		case lettersToManyLine:
			r.LettersToMany = true
		case "enroller":
			r.Enrollers = append(r.Enrollers, v.checked("key"))
		case "retired-enroller":
			r.RetiredEnrollers = append(r.RetiredEnrollers, v.checked("key"))
		case "cell":
			if seat < 3 {
				v.err = errSeats
			}
			cell := Cell{Name: v.word()}
			if v.rest != "" {
				cell.Added = v.time()
			}
			r.Cells, seat = append(r.Cells, cell), 0
		case "relay":
			if seat == 3 {
				v.err = errSeats
				break
			}
			r.Cells[len(r.Cells)-1].Relays[seat] = v.relay()
			seat++
		case "removed":
			r.Removed = append(r.Removed, Removed{
				Cell: v.word(), Version: v.number(), At: v.time(), Awaited: v.word() == awaitedWords[true], Relay: v.relay(),
			})
		case "former-enroller":
			r.FormerEnrollers = append(r.FormerEnrollers, read(v, parseKeyStart))
		case "former-relay":
			r.FormerRelays = append(r.FormerRelays, read(v, parseKeyStart))
		case "former-spare":
			r.FormerSpares = append(r.FormerSpares, read(v, parseKeyStart))
		case "change":
			r.Lineage = append(r.Lineage, Change{v.number(), read(v, parseKeyStart)})
		default:
			return false
		}
		return true
	}
	if err := readLines(text, rosterKind, maxRosterText, take, func() []byte { return r.text(record) }); err != nil {
		return nil, record, fmt.Errorf("the roster cannot be read: %w", err)
	}
	return r, record, nil
}

var errSeats = errors.New("a cell has three relays")

// SameEnrollers reports whether both rosters list the same active and retired enrollers, and so
// give every card the same standing.
func (r *Roster) SameEnrollers(other *Roster) bool {
	return slices.Equal(r.Enrollers, other.Enrollers) && slices.Equal(r.RetiredEnrollers, other.RetiredEnrollers)
}
