package wire

// RecordsRequest asks a relay what enrollers have signed. Records answers it, once all that the
// link sent before is on disk. Only an active enroller gets anything for Names, WholeCell and
// PastRoster. Anyone may use Probe, or send an empty request.
type RecordsRequest struct {
	Names      []string
	WholeCell  bool     // in place of Names: every name that lives in the relay's cell
	EndedOnly  bool     // with WholeCell: but for the plain names
	From       Cursor   // where the last answer stopped
	PastRoster int      // which of the relay's past rosters to show, from 1
	Probe      [][]byte // records to be shown back, if the relay has them
	OnDuty     bool     // with Probe: but for a duty device's card that no longer holds its name
}

// MaxProbe is the most records in one probe.
const MaxProbe = 128

func (f *RecordsRequest) Code(c *Coder) {
	List(c, &f.Names, MaxBatch, func(name *string, c *Coder) { c.Name(name) })
	c.Flags(&f.WholeCell, &f.EndedOnly, &f.OnDuty)
	f.From.code(c)
	Int(c, &f.PastRoster, MaxPastRosters)
	List(c, &f.Probe, MaxProbe, func(record *[]byte, c *Coder) { c.Bytes(record) })
}

// A Cursor is a place in a long answer. Only the relay that gave it reads it.
type Cursor struct{ Part, Skip int }

func (at *Cursor) code(c *Coder) { Int(c, &at.Part, 1<<30); Int(c, &at.Skip, 1<<30) }

// MaxPastRosters is the most past rosters that anyone keeps.
const MaxPastRosters = 1024

// Records answers a RecordsRequest.
type Records struct {
	Version     uint64 // of the relay's roster
	Complete    bool   // the relay has copied the ends of those that it must catch up with
	LacksCards  bool   // but it may lack some of its own names' first cards
	Cards       [][]byte
	More        bool // ask again from Next
	Next        Cursor
	PastRosters int       // how many it has that list an enroller that its own roster does not
	PastRoster  []byte    // the one that was asked for
	Uncarried   [][4]byte // the retired enrollers with a record that no active one has signed again
	Unadopted   int64     // the cell's names whose devices have only cards of disowned enrollers
}

func (f *Records) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Flags(&f.Complete, &f.More, &f.LacksCards)
	List(c, &f.Cards, MaxBatch, func(record *[]byte, c *Coder) { c.Bytes(record) })
	f.Next.code(c)
	Int(c, &f.PastRosters, MaxPastRosters)
	c.Bytes(&f.PastRoster)
	List(c, &f.Uncarried, MaxBatch, func(enroller *[4]byte, c *Coder) { c.Fixed(enroller[:]) })
	c.Count(&f.Unadopted)
}

// PastRoster gives a relay an older roster, by which it can check what a former enroller signed.
// Relays take it from relays and enrollers.
type PastRoster struct{ Data []byte }

func (f *PastRoster) Code(c *Coder) { c.Bytes(&f.Data) }

// RecordsOffered tells a relay that a desk has offered it every record, or a relay those of every name that is not plain.
type RecordsOffered struct {
	Complete bool // the sender lacked none itself when it began; from a desk, that no other is left to offer
	Lost     bool // it may lack some that it has confirmed, since it has lost a store

	KeepsSlots bool // its release is later than 5.0.0, so the records included those of further devices
	HasSlots   bool // and it lacked none of those when it began
}

func (f *RecordsOffered) Code(c *Coder) { c.Flags(&f.Complete, &f.Lost, &f.KeepsSlots, &f.HasSlots) }

// FirstCardsOffered tells a relay that another has offered it all the first cards that it has for the relay's cell.
type FirstCardsOffered struct {
	RecordsOffered
	Version uint64
	Retired []string // the cells of whose cards the sender has yet to take up its part
}

func (f *FirstCardsOffered) Code(c *Coder) {
	f.RecordsOffered.Code(c)
	c.Uint(&f.Version)
	CellNames(c, &f.Retired)
}

// CellNames codes a list of them.
func CellNames(c *Coder, names *[]string) {
	List(c, names, MaxBatch, func(name *string, c *Coder) { c.Name(name) })
}

// MaxListed is the most records in a CardList.
const MaxListed = 2048

// CardList names records that the sender has. CardsLacking answers it.
type CardList struct{ IDs []Digest }

func (f *CardList) Code(c *Coder) {
	List(c, &f.IDs, MaxListed, func(id *Digest, c *Coder) { c.Fixed(id[:]) })
}

// CardsLacking asks for some of a CardList's records, once all that the link sent before is on disk.
type CardsLacking struct {
	Version uint64
	Places  []int
}

func (f *CardsLacking) Code(c *Coder) {
	c.Uint(&f.Version)
	List(c, &f.Places, MaxListed, func(place *int, c *Coder) { Int(c, place, MaxListed-1) })
}

// WantCards asks some names' owner for each one's card, now or as soon as an active enroller has signed one.
type WantCards struct{ Names []string }

func (f *WantCards) Code(c *Coder) {
	List(c, &f.Names, MaxBatch, func(name *string, c *Coder) { c.Name(name) })
}
