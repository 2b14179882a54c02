package wire

import (
	"tideline.example/driftwood/roster"
)

// The roll has every relay of the roster tell one device that it holds no newer roster (rule 6).
// The entry relay gathers the answers for all its devices together, and adds up each device's.

const (
	// RollWait is the longest that an entry relay takes to send a device its first Roll.
	RollWait = 2 * FreshnessWait
	// MaxRolls is how many may answer one request. The later ones add the relays that were slow.
	MaxRolls = 3
	// ShortTag is the size of each relay's tag in an itemised Roll. A guess wins only one keep-alive.
	ShortTag = 4
)

// RollRequest asks an entry relay which relays hold nothing newer than Version.
type RollRequest struct {
	Version uint64
	Nonce   [12]byte
	// Itemised asks for the tags one by one, since one false tag spoils their sum.
	Itemised bool
	// Hurried says that somebody waits, so the entry relay should not first gather other requests.
	Hurried bool
}

func (f *RollRequest) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Fixed(f.Nonce[:])
	c.Flags(&f.Itemised, &f.Hurried)
}

// Roll answers the RollRequest whose nonce starts with Request.
type Roll struct {
	Request [2]byte
	// Absent has a bit for each relay, by cell and seat, the lowest bit first. Zeros at its end are left out.
	Absent []byte
	// Tags is the XOR of the other relays' tags or, if itemised, the start of each in turn.
	Tags []byte
}

func (f *Roll) Code(c *Coder) { c.Fixed(f.Request[:]); c.Bytes(&f.Absent); c.Bytes(&f.Tags) }

// Lacks reports whether the relay in that place is marked absent.
func (f *Roll) Lacks(place int) bool {
	return place/8 < len(f.Absent) && f.Absent[place/8]&(1<<(place%8)) != 0
}

// MarkAbsent marks the relay in that place.
func (f *Roll) MarkAbsent(place int) {
	for len(f.Absent) <= place/8 {
		f.Absent = append(f.Absent, 0)
	}
	f.Absent[place/8] |= 1 << (place % 8)
}

// RollQuery takes the requests of an entry relay's devices to another relay.
type RollQuery struct {
	Number  uint64
	Version uint64
	Askers  []Asker
}

func (f *RollQuery) Code(c *Coder) {
	c.Uint(&f.Number)
	c.Uint(&f.Version)
	List(c, &f.Askers, MaxBatch, (*Asker).Code)
}

// An Asker is one device's part of a RollQuery.
type Asker struct {
	Device roster.Key
	Nonce  [12]byte
}

func (a *Asker) Code(c *Coder) { c.Fixed(a.Device[:]); c.Fixed(a.Nonce[:]) }

// RollAnswer has a tag for each Asker of a RollQuery, or none if the relay holds a newer roster.
type RollAnswer struct {
	Number uint64
	Tags   []Tag
}

func (f *RollAnswer) Code(c *Coder) {
	c.Uint(&f.Number)
	List(c, &f.Tags, MaxBatch, func(t *Tag, c *Coder) { c.Fixed(t[:]) })
}
