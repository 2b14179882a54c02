package wire

import "time"

const (
	// MaxChosen is the most names that a CensusRequest can ask for.
	MaxChosen = 12_000
	// MaxWords is the most words that it can search for.
	MaxWords = 32
)

// CensusRequest asks a relay to count the devices of its cell, and to choose some names. Only a link whose key is
// an enroller's is answered; any other is closed.
type CensusRequest struct {
	Behind    uint64   // chooses the devices that were not seen with this roster or a newer one
	Words     []string // chooses the names that contain all of these
	MostNames int
	Burn      uint64 // if set, the roster for Held
}

func (f *CensusRequest) Code(c *Coder) {
	c.Uint(&f.Behind)
	List(c, &f.Words, MaxWords, func(word *string, c *Coder) { c.Name(word) })
	Int(c, &f.MostNames, MaxChosen)
	c.Uint(&f.Burn)
}

// Census answers a CensusRequest.
type Census struct {
	Counting bool // it has counted another page of names, and says nothing else yet
	Shares   []Share
	Chosen   int64
	Names    []string  // of the chosen that were seen last, and of devices that run on two machines
	Held     int64     // the devices that have been seen with the request's Burn, or a newer roster
	HeldBy   time.Time // when the last of them first was
}

func (f *Census) Code(c *Coder) {
	c.Flags(&f.Counting)
	List(c, &f.Shares, MaxBatch, func(s *Share, c *Coder) { c.Uint(&s.Version); Int(c, &s.Devices, 1<<21); Int(c, &s.Connected, 1<<21) })
	c.Count(&f.Chosen)
	List(c, &f.Names, MaxChosen+MaxBatch, func(name *string, c *Coder) { c.Name(name) })
	c.Count(&f.Held)
	c.Time(&f.HeldBy)
}

// A Share is how many devices were last seen with one roster. Version 0 is the unheard from.
type Share struct {
	Version            uint64
	Devices, Connected int
}

// longestSilence is a little more than the time between a device's keep-alives.
const longestSilence = 40 * time.Second

// IsConnected goes by the relay's own clock. A relay keeps a silent link for minutes, though its device may be frozen or gone.
func (s Sighting) IsConnected(relayClock time.Time) bool {
	return s.Connected && relayClock.Sub(s.Seen) <= longestSilence
}
