package wire

import "time"

// ApartWithin is how soon a relay that is cut off from every other cell says so in its Slots.
const ApartWithin = 45 * time.Second

const (
	// MostAddresses is the most that one SlotsRequest may name.
	MostAddresses = 256
	// MostSlots is how many devices an address can have.
	MostSlots = 8
	// MostFormer is how many keys a Slots may list that have lost their slots.
	MostFormer = 8
)

// SlotsRequest asks the relays of one cell which devices some addresses have. Every relay keeps all further devices'
// cards, so any cell will do. Each relay that lacks none answers with Slots.
type SlotsRequest struct {
	Nonce     [8]byte
	Cell      string // empty for the entry relay's own
	All       bool   // pass on each answer as it comes, not only the first two that agree
	Addresses []string
}

func (f *SlotsRequest) Code(c *Coder) {
	c.Fixed(f.Nonce[:])
	c.Name(&f.Cell)
	c.Flags(&f.All)
	List(c, &f.Addresses, MostAddresses, func(name *string, c *Coder) { c.Name(name) })
}

// Slots names each key that holds a further slot of a request's addresses. It names a first slot's key only if that
// name has had other records, since a sender may then hold an older card.
type Slots struct {
	Nonce   [8]byte
	Cell    string // as in the request
	Apart   bool   // the relay hears from no other cell, so it may lack a new device
	Keys    []SlotKey
	Former  []KeyID // the latest keys to have lost a slot of the first address, which is the asker's own
	Vouches []Vouch
}

// A SlotKey is one of those.
type SlotKey struct {
	Place int // of the address in the request
	Slot  int // from 1
	Key   KeyID
}

func (f *Slots) Code(c *Coder) {
	c.Fixed(f.Nonce[:])
	c.Name(&f.Cell)
	c.Flags(&f.Apart)
	List(c, &f.Keys, MostAddresses*MostSlots, func(k *SlotKey, c *Coder) {
		both := k.Place*MostSlots + k.Slot - 1
		if Int(c, &both, MostAddresses*MostSlots-1); c.reading {
			k.Place, k.Slot = both/MostSlots, both%MostSlots+1
		}
		c.Fixed(k.Key[:])
	})
	List(c, &f.Former, MostFormer, func(id *KeyID, c *Coder) { c.Fixed(id[:]) })
	List(c, &f.Vouches, 3, (*Vouch).Code)
}

// Unproved is the answer's encoding without its vouches. Relays that agree give the same.
func (f *Slots) Unproved() []byte {
	return Marshal(nil, &Slots{Nonce: f.Nonce, Cell: f.Cell, Apart: f.Apart, Keys: f.Keys, Former: f.Former})
}
