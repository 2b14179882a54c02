package wire

// A roll call has every relay of the roster tell one device that it holds no newer roster (rule 6).
// The entry relay gathers the answers for all its devices together, and adds up each device's.

const (
	// RollWait is the longest that an entry relay takes to send a device its first Roll.
	RollWait = 2 * FreshnessWait
	// MaxRolls is how many may answer one request. The later ones add the relays that were slow.
	MaxRolls = 3
)

// Places has a bit for each relay, by cell and seat, the lowest bit first. Zeros at its end are left out.
type Places []byte

// Has reports whether a place is marked.
func (p Places) Has(place int) bool { return place/8 < len(p) && p[place/8]&(1<<(place%8)) != 0 }

// Mark marks a place.
func (p *Places) Mark(place int) {
	for len(*p) <= place/8 {
		*p = append(*p, 0)
	}
	(*p)[place/8] |= 1 << (place % 8)
}

// RollRequest asks an entry relay which relays hold nothing newer than Version.
type RollRequest struct {
	Version  uint64
	Nonce    [12]byte
	Hurried  bool // somebody waits, so the call leaves as soon as the relay can afford it
	KnowsSum bool
	Knows    Places // the relays whose keys it has
}

func (f *RollRequest) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Fixed(f.Nonce[:])
	c.Flags(&f.Hurried, &f.KnowsSum)
	c.Bytes((*[]byte)(&f.Knows))
}

// Lacks lists the places whose keys an answer must show. The place after the last has their sum.
func (f *RollRequest) Lacks(absent Places, relays int) (places []int) {
	for place := range relays {
		if absent.Has(place) && !f.Knows.Has(place) {
			places = append(places, place)
		}
	}
	if !f.KnowsSum {
		places = append(places, relays)
	}
	return places
}

// Roll answers the RollRequest whose nonce starts with Request.
type Roll struct {
	Request   [2]byte
	Absent    Places
	Signature []byte // of all the others, on the root to which Path leads from the nonce at Index
	Index     int
	Path      []byte
	Keys      []byte // see RollRequest.Lacks
}

func (f *Roll) Code(c *Coder) {
	c.Fixed(f.Request[:])
	c.Bytes((*[]byte)(&f.Absent))
	c.Bytes(&f.Signature)
	Int(c, &f.Index, 1<<20)
	c.Bytes(&f.Path)
	c.Bytes(&f.Keys)
}

// RollCall takes the root of the nonces of an entry relay's devices to another relay.
type RollCall struct {
	Number   uint64
	Version  uint64
	Root     [16]byte
	WantsKey bool
}

func (f *RollCall) Code(c *Coder) {
	c.Uint(&f.Number)
	c.Uint(&f.Version)
	c.Fixed(f.Root[:])
	c.Flags(&f.WantsKey)
}

// RollAnswer has a relay's share, or none if it holds a newer roster.
type RollAnswer struct {
	Number     uint64
	Share, Key []byte
}

func (f *RollAnswer) Code(c *Coder) { c.Uint(&f.Number); c.Bytes(&f.Share); c.Bytes(&f.Key) }
