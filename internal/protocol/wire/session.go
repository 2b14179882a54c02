package wire

import (
	"time"

	"tideline.example/driftwood/roster"
)

// Version says which roster its sender holds. Both ends of every link send it first, and
// again at each change. The one that is ahead answers with a Roster.
type Version struct {
	Version uint64
	Sum     [8]byte // the start of the roster's hash, to expose two rosters under one version
	Whole   bool    // the last Roster could not be used: send one that stands alone
	Crowd   uint64  // the sender's links, in hundreds: so many may dial its cell at once

	// A device fetches a long roster from one relay at a time. If it is Patient, a relay that is ahead sends it no long one, but
	// another Version with the Offer of so many bytes. The device then Asks, which holds for one roster. Release 5.0.0 just sends it.
	Patient, Asks bool
	Offer         uint64
}

func (f *Version) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Fixed(f.Sum[:])
	c.Flags(&f.Whole, &f.Patient, &f.Asks)
	c.Uint(&f.Crowd)
	if c.More() && (c.reading || f.Offer > 0) {
		c.Uint(&f.Offer)
	}
}

// Roster carries a roster, with the key records that the peer lacks.
type Roster struct{ Data []byte }

func (f *Roster) Code(c *Coder) { c.Bytes(&f.Data) }

// Hello shows a device's card to a relay. Later, an empty one asks whether the relay is there.
type Hello struct {
	Card     []byte
	Greeting *Greeting // for a home relay
	Named    time.Time // when the nameplate that the device has was signed
	// ReadsShared tells a home relay that this key may be sent Shared letters.
	ReadsShared bool
}

func (f *Hello) Code(c *Coder) {
	c.Bytes(&f.Card)
	codeOptional(c, &f.Greeting)
	recalls := f.Greeting != nil && (c.reading || f.Greeting.Recall != 0 || f.ReadsShared)
	if c.More() && (c.reading || !f.Named.IsZero() || recalls) {
		c.Time(&f.Named)
	}
	if c.More() && recalls {
		f.Greeting.Recall.Code(c)
	}
	if c.More() && recalls && (c.reading || f.ReadsShared) {
		c.Flags(&f.ReadsShared)
	}
}

// Welcome answers a Hello, and comes again when the relay becomes ready.
type Welcome struct {
	Ready   bool      // the relay has caught up, and serves mailboxes
	Refused Reason    // why the card is not good, if it is not
	Clock   time.Time // to the millisecond, since it dates letters
	// ShowsSlots says that the relay takes a SlotsRequest. Release 5.0.0 does not, nor does a newer one until it has all further devices' cards.
	ShowsSlots bool
}

func (f *Welcome) Code(c *Coder) {
	c.Flags(&f.Ready, &f.ShowsSlots)
	f.Refused.code(c)
	millis := max(f.Clock.UnixMilli(), 0)
	Int(c, &millis, MaxDate.Time().UnixMilli())
	if c.reading && millis > 0 {
		f.Clock = time.UnixMilli(millis).UTC()
	}
}

// Prefer asks a relay for the device's mail. Rank 0 pushes at once. Ranks 1 and 2 step in for
// mail that stays unacknowledged for that many times RetryTimeout. Each also pushes a copy of
// every text that is unacknowledged after its CopyDelay, unless that is zero (rule 17).
type Prefer struct {
	Rank         int
	RetryTimeout time.Duration
	CopyDelay    time.Duration
	Rate         int // of the device's downlink, in bytes a second, from which the relay works out its share
	// Resting asks a standby for fewer heartbeats, since every third keep-alive goes through it anyway.
	Resting bool
	// Alarms says that the device reads those. One that does not would count them against the relay.
	Alarms bool
}

func (f *Prefer) Code(c *Coder) {
	Int(c, &f.Rank, 2)
	for _, wait := range []*time.Duration{&f.RetryTimeout, &f.CopyDelay} {
		millis := wait.Milliseconds()
		Int(c, &millis, MaxRetryTimeout.Milliseconds())
		if c.reading {
			*wait = time.Duration(millis) * time.Millisecond
		}
	}
	Int(c, &f.Rate, MaxRate)
	if c.More() && (c.reading || f.Resting || f.Alarms) {
		c.Flags(&f.Resting, &f.Alarms)
	}
}

// MaxRate is the highest rate that a device may claim.
const MaxRate = 1 << 30

// CopyDelay is how long after a text its copy usually leaves: just longer than a usual fade of a radio.
const CopyDelay = 60 * time.Millisecond

// MaxRetryTimeout is the longest wait that a device may ask for.
const MaxRetryTimeout = time.Minute

// Heartbeat is how long after a device's Hello or keep-alive a relay sends it a Ping, and how
// often after that. It is just longer than the device's keep-alives are apart, so that both wake
// the radio together.
const Heartbeat = 26 * time.Second

// Ping keeps a link, and the address translators along it, alive. It has no answer.
type Ping struct {
	// Backlog, from a device's lead, says that mail waits in line for the device. The lead sends a Ping whenever that changes.
	Backlog bool
}

func (f *Ping) Code(c *Coder) {
	if c.More() && (c.reading || f.Backlog) {
		c.Flags(&f.Backlog)
	}
}

// FreshnessRequest asks, through any relay, which roster the relays of a cell hold.
type FreshnessRequest struct {
	Cell  string
	Nonce [12]byte
	All   bool // pass on every answer as it comes, not only the first two together
	// Untimed lets the request wait up to FreshnessWait for mail that goes the same way.
	Untimed bool
}

// FreshnessWait is long enough for a busy relay to have mail for any cell.
const FreshnessWait = 750 * time.Millisecond

func (f *FreshnessRequest) Code(c *Coder) {
	c.Name(&f.Cell)
	c.Fixed(f.Nonce[:])
	c.Flags(&f.All, &f.Untimed)
}

// FreshnessProofs answers the FreshnessRequest whose nonce starts with Request.
type FreshnessProofs struct {
	Request [2]byte
	Vouches []Vouch
}

func (f *FreshnessProofs) Code(c *Coder) {
	c.Fixed(f.Request[:])
	List(c, &f.Vouches, 3, (*Vouch).Code)
}

// A Vouch is one relay's proof, for one device, of freshness, a receipt or a want.
type Vouch struct {
	Seat    int    // the relay's place in its cell
	Version uint64 // of the relay's roster
	Proof   []byte
}

func (v *Vouch) Code(c *Coder) { Int(c, &v.Seat, 2); c.Uint(&v.Version); c.Bytes(&v.Proof) }

// Tunnel asks a relay to join this connection to another relay of the roster.
type Tunnel struct {
	Card []byte
	To   roster.Key
}

func (f *Tunnel) Code(c *Coder) { c.Bytes(&f.Card); c.Fixed(f.To[:]) }

// Spliced is the last frame before a tunnel's bytes.
type Spliced struct{}

func (*Spliced) Code(*Coder) {}

// Lookup asks for a name's newest card. Cards or Unknown answers it. Only devices with a
// card, and enrollers, may ask.
type Lookup struct {
	Name string
	// Screened are other names' keys. The relay that a device asks sends it Cards for any that has ended, and nothing for the rest.
	Screened []HeldKey
}

// MaxScreened bounds those.
const MaxScreened = 128

// MaxScreenedEnds bounds the records that one such question brings to a thin link. The device asks about the others again.
const MaxScreenedEnds = 4

// A HeldKey is a name, and the start of the id of the key that a device takes to hold it.
type HeldKey struct {
	Name  string
	Start [2]byte
}

// HeldKeyOf makes one.
func HeldKeyOf(name string, id KeyID) HeldKey { return HeldKey{name, [2]byte(id[:])} }

func (f *Lookup) Code(c *Coder) {
	c.Name(&f.Name)
	if (c.reading && c.More()) || f.Screened != nil {
		List(c, &f.Screened, MaxScreened, func(k *HeldKey, c *Coder) { c.Name(&k.Name); c.Fixed(k.Start[:]) })
	}
}

// Cards carries cards: an answer, news, or an enroller's publication. The Status that answers
// a later StatusRequest on the same link shows that they are on disk.
type Cards struct {
	Cards [][]byte
	// Ended follows a Lookup that screens, in a frame with no cards. It has the keys of which the relay has lately learned an end.
	Ended []EndedKey
}

// An EndedKey is the start of the id of one. It names nobody to a device that does not know the key.
type EndedKey [4]byte

// MaxEnded bounds those of one frame.
const MaxEnded = 32

func (f *Cards) Code(c *Coder) {
	List(c, &f.Cards, MaxBatch, func(card *[]byte, c *Coder) { c.Bytes(card) })
	if (c.reading && c.More()) || f.Ended != nil {
		List(c, &f.Ended, MaxEnded, func(k *EndedKey, c *Coder) { c.Fixed(k[:]) })
	}
}

// Unknown says that the relay has no card for a name.
type Unknown struct {
	Name      string
	Unadopted bool // it has one from a disowned enroller, so mail for the name should wait
}

func (f *Unknown) Code(c *Coder) {
	c.Name(&f.Name)
	c.Flags(&f.Unadopted)
}
