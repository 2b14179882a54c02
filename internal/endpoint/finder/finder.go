// Package finder finds colleagues by name, job or station, with no list of the staff on any phone.
//
// The list is on the devices of one address, which the desk names in everyone's profile (book.go). A search is a hidden message
// to one of them, and so is its answer (search.go). They give few entries, and count each person's searches on disk (serve.go).
package finder

import (
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The limits that keep a seized phone from listing the staff.
const (
	MostEntries = 5  // in one answer
	MostInADay  = 50 // searches by one person, at each device of the directory
)

// MaxWords is in bytes.
const MaxWords = 200

// Why a search fails.
var (
	ErrNoDirectory = errors.New("this device has no staff directory to ask: your operator can set one up")
	ErrBadWords    = fmt.Errorf("give a name, a job or a station, in at most %d bytes", MaxWords)
	ErrSpent       = fmt.Errorf("the directory answers only %d searches a day for each person: try again tomorrow", MostInADay)
	ErrNoList      = errors.New("the directory has no valid list of staff: tell your operator")
	ErrUnchecked   = errors.New("the relays did not say whether those who were found still have a device: try again")
)

// A Set is a device's part in that, as one who asks and perhaps as one who answers.
type Set struct {
	Env     *env.Env
	Links   *links.Set
	Cards   *directory.Directory
	Outbox  *outbox.Outbox
	Persons *people.Set
	// WasRestored reports whether the device has found within a day that its store went back.
	WasRestored func() bool

	book     *Book // once it has been read from the store
	searches map[id]*search
}

// An id is random, so that no late answer fits a later search.
type id [8]byte

// A note is the field of kind Finder. It is a search, or the answer to one.
type note struct {
	id       id
	isAnswer bool
	words    string

	spent, noList, more bool
	entries             []listing.Entry
}

func (n *note) Code(c *wire.Coder) {
	c.Fixed(n.id[:])
	c.Flags(&n.isAnswer, &n.spent, &n.noList, &n.more)
	c.String(&n.words, MaxWords)
	wire.List(c, &n.entries, MostEntries, (*listing.Entry).Code)
}

func (s *Set) send(to string, n *note) {
	s.Outbox.SendNotice(to, label.Field{Kind: label.Finder, Value: wire.Marshal(nil, n)})
}

func noteOf(f label.Fields) (n *note, found bool) {
	value, found := f.Get(label.Finder)
	if !found {
		return nil, false
	}
	n = new(note)
	return n, wire.Unmarshal(value, n) == nil
}

// Take follows a new message, from a device with some key.
func (s *Set) Take(m *rows.Message, by wire.KeyID) {
	switch n, found := noteOf(m.Fields); {
	case !found || s.Cards.View(m.Peer).Excludes(by):
	case n.isAnswer:
		s.takeAnswer(m.Peer, n)
	case s.Cards.StaffDirectory() == s.Persons.Own():
		s.serve(m, n)
	}
}
