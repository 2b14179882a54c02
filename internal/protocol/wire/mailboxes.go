package wire

import "time"

// MaxAdoptions is how many of a device's rosters a relay remembers.
const MaxAdoptions = 64

// An Adoption says that a device held a roster, or a newer one, by some time.
type Adoption struct {
	Version uint64
	By      time.Time
}

// Adopted is one device's adoptions, oldest first.
type Adopted struct {
	Name      string
	Adoptions []Adoption
}

func (a *Adopted) Code(c *Coder) {
	c.Name(&a.Name)
	List(c, &a.Adoptions, MaxAdoptions, func(one *Adoption, c *Coder) { c.Uint(&one.Version); c.Time(&one.By) })
}

// Adoptions passes on to a cellmate when the cell's devices took their rosters, so that this
// evidence outlives the relays that saw it.
type Adoptions struct {
	Items []Adopted
	Keys  []KeyID // of each item's device, or zero if its name has had no other
}

func (f *Adoptions) Code(c *Coder) {
	List(c, &f.Items, MaxBatch, (*Adopted).Code)
	List(c, &f.Keys, MaxBatch, func(id *KeyID, c *Coder) { c.Fixed(id[:]) })
	c.Require(len(f.Keys) == len(f.Items))
}

// MailboxesRequest asks about some names of the relay's cell. Only a link whose key is an
// enroller's is answered; any other is closed.
type MailboxesRequest struct{ Names []string }

func (f *MailboxesRequest) Code(c *Coder) {
	List(c, &f.Names, MaxBatch, func(name *string, c *Coder) { c.Name(name) })
}

// Mailboxes answers a MailboxesRequest, in its order.
type Mailboxes struct{ Items []Mailbox }

func (f *Mailboxes) Code(c *Coder) { List(c, &f.Items, MaxBatch, (*Mailbox).Code) }

// A Mailbox is what a relay knows of a name: its device's rosters, and the mail that waits for it.
type Mailbox struct {
	Adopted
	Letters, Bytes int64
}

func (m *Mailbox) Code(c *Coder) { m.Adopted.Code(c); c.Count(&m.Letters); c.Count(&m.Bytes) }
