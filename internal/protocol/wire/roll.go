package wire

import (
	"time"

	"tideline.example/driftwood/roster"
)

// The roll has every relay of the roster tell one device that it holds no newer roster (rule 6).
// The entry relay gathers the answers for all its devices together, and adds up each device's.

const (
	// RollWait is the longest that an entry relay takes to send a device its first Roll.
	RollWait = 2 * FreshnessWait
	// MaxRolls is how many may answer one request. The later ones add the relays that were slow.
	MaxRolls = 3
	// LastRoll is how long after the call the last of those leaves, among more than VastRelays. It then comes before the device
	// must visit the absent.
	LastRoll, VastRelays = 8 * time.Second, 160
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
	// Proving asks each relay that can to say more: that it holds exactly Version, which has not expired.
	Proving bool
}

func (f *RollRequest) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Fixed(f.Nonce[:])
	c.Flags(&f.Itemised, &f.Hurried, &f.Proving)
}

// Roll answers the RollRequest whose nonce starts with Request.
type Roll struct {
	Request [2]byte
	Absent  Places
	// Tags is the XOR of the other relays' tags or, if itemised, the start of each in turn.
	Tags []byte
	// Proving is nil unless the request asked for it, and the entry relay knows of it.
	Proving *RollProving
}

// RollProving is the part of a Roll by which it can be a freshness proof.
type RollProving struct {
	// Plain are the relays whose tags say only that they hold nothing newer. The others' call the roster current.
	Plain Places
	// Held is by how much the answer is later than that of a usual relay alone would be, so that it can time the link.
	Held time.Duration
}

// LongestHeld is more than an entry relay keeps a call open.
const LongestHeld = 16 * time.Second

func (f *Roll) Code(c *Coder) {
	c.Fixed(f.Request[:])
	c.Bytes((*[]byte)(&f.Absent))
	c.Bytes(&f.Tags)
	if c.reading && c.More() {
		f.Proving = new(RollProving)
	}
	if p := f.Proving; p != nil {
		millis := p.Held.Milliseconds()
		c.Bytes((*[]byte)(&p.Plain))
		Int(c, &millis, LongestHeld.Milliseconds())
		if c.reading {
			p.Held = time.Duration(millis) * time.Millisecond
		}
	}
}

// Places has a bit for each relay, by cell and seat, the lowest bit first. Zeros at its end are left out.
type Places []byte

// Has reports whether the relay in that place is marked.
func (p Places) Has(place int) bool { return place/8 < len(p) && p[place/8]&(1<<(place%8)) != 0 }

// Add marks the relay in that place.
func (p *Places) Add(place int) {
	for len(*p) <= place/8 {
		*p = append(*p, 0)
	}
	(*p)[place/8] |= 1 << (place % 8)
}

// RollQuery takes the requests of an entry relay's devices to another relay.
type RollQuery struct {
	Number  uint64
	Version uint64
	Askers  []Asker
	Proving int // so many of the first askers are
}

func (f *RollQuery) Code(c *Coder) {
	c.Uint(&f.Number)
	c.Uint(&f.Version)
	List(c, &f.Askers, MaxBatch, (*Asker).Code)
	if c.More() && (c.reading || f.Proving > 0) {
		Int(c, &f.Proving, MaxBatch)
	}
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
	// Current says that the tags of the proving askers call the roster current.
	Current bool
}

func (f *RollAnswer) Code(c *Coder) {
	c.Uint(&f.Number)
	List(c, &f.Tags, MaxBatch, func(t *Tag, c *Coder) { c.Fixed(t[:]) })
	if c.More() && (c.reading || f.Current) {
		c.Flags(&f.Current)
	}
}
