package wire

import (
	"math"

	"tideline.example/driftwood/roster"
)

// Forward takes a device's Upload, Offer, FreshnessRequest or Lookup from its entry relay to another.
type Forward struct {
	Ticket uint64     // the entry relay's name for the device's link
	Device roster.Key // as the entry relay claims
	Frame  Frame      // nil if its type is unknown
}

func (f *Forward) Code(c *Coder) { c.Uint(&f.Ticket); c.Fixed(f.Device[:]); c.enclosed(&f.Frame) }

// Return takes an answer back to the entry relay, for the device.
type Return struct {
	Ticket uint64
	Frame  Frame // nil if its type is unknown
}

func (f *Return) Code(c *Coder) { c.Uint(&f.Ticket); c.enclosed(&f.Frame) }

// Fanout is the number of groups in a table that relays compare, and of buckets in a group.
const Fanout = 64

// A Digest stands for the contents of a group or a bucket.
type Digest [16]byte

// A Table is one of the two things that relays compare.
type Table uint8

const (
	MailTable Table = iota
	CardTable
)

// WholeTable, as a Compare's group, compares the table's groups and not a group's buckets.
const WholeTable = Fanout

// Compare asks whether a peer holds the same in one group.
type Compare struct {
	Table  Table
	Group  int
	Digest Digest
}

func (f *Compare) Code(c *Coder) {
	Int(c, &f.Table, CardTable)
	Int(c, &f.Group, WholeTable)
	c.Fixed(f.Digest[:])
}

// NotOnDisk takes the place of the version in a Compared, Holdings or CardsLacking that has not waited for a failing disk.
// Every release reads that as an answer under a newer roster: it ends its round, and counts nothing as confirmed.
const NotOnDisk = 1<<64 - 1

// Compared answers a Compare, in order, once what it describes is on disk.
type Compared struct {
	Version uint64
	Buckets []Digest // empty if the group is the same
}

func (f *Compared) Code(c *Coder) {
	c.Uint(&f.Version)
	List(c, &f.Buckets, Fanout, func(d *Digest, c *Coder) { c.Fixed(d[:]) })
	c.Require(len(f.Buckets) == 0 || len(f.Buckets) == Fanout)
}

// Finished from a cellmate says that it has offered all that it holds. From a removed relay
// it says that it is settled.
type Finished struct {
	Version   uint64
	Lacking   bool       // the cellmate was offered mail that it did not take
	LostStore bool       // the sender may lack mail that it once confirmed
	Unchecked bool       // a cellmate has yet to check the sender's stamp, so it may not know that
	Mended    []Removal  // as in its Status, so that these facts outlive it
	HandOvers []HandOver // likewise
}

func (f *Finished) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Flags(&f.Lacking, &f.LostStore, &f.Unchecked)
	codeRemovals(c, &f.Mended)
	codeHandOvers(c, &f.HandOvers)
}

// Incarnation says which run of a relay this is, by a number that it draws as it starts. The relay that
// dials sends its own, and is answered with the other's.
type Incarnation struct {
	Number int
	Run    RunID
	// Release is the major one that the relay runs, or zero before 5.0.0.
	Release int
}

// A RunID is too long to be drawn twice.
type RunID [16]byte

func (f *Incarnation) Code(c *Coder) {
	Int(c, &f.Number, MaxIncarnation)
	c.Fixed(f.Run[:])
	if c.More() && (c.reading || f.Release != 0) {
		Int(c, &f.Release, math.MaxInt32)
	}
}

// MaxIncarnation is the highest number of an Incarnation. The lowest is 1.
const MaxIncarnation = 1<<31 - 1
