package mailbox

import "tideline.example/driftwood/internal/protocol/wire"

// Pins are the claims on blobs, which the store does not hold but must make room for. A claim needs its message's
// ack for as long as it lasts, and goes where its recipient's mailbox goes.
type Pins interface {
	// PinsAck reports whether a claim needs a device's ack of an id from a name.
	PinsAck(to Address, from string, id wire.ID) bool
	// Purged says that a mailbox has been set aside for long enough. Its claims must end, and release it.
	Purged(Address)
	// StrandedFiles lists the senders of files that a lost phone awaited, and that nobody has sent again.
	StrandedFiles(Address) []wire.Sender
	// Acknowledged comes just before an ack deletes a letter, which may have the keys of files that are still awaited.
	// Dated says that the ack named its date.
	Acknowledged(q *Queue, ref wire.Ref, dated bool)
	// CoverAfter finds the next letter that has been kept for that reason.
	CoverAfter(Address, wire.Bookmark) (at wire.Bookmark, found bool)
	// StrandedCover returns such a letter of a lost phone if nobody has sent its files again, and otherwise nil.
	StrandedCover(Address, wire.Bookmark) *wire.Letter
	// AwaitsFile reports the same of a letter that still waits for a lost phone.
	AwaitsFile(Address, wire.Bookmark) bool
	// SendCover gives such a letter to the phone that it was sealed for.
	SendCover(Address, *wire.WantCover)
	// Forked says that a device has been shown answers which another copy of its store has given.
	Forked(Address)
}

// Pin must be called before any mail comes.
func (s *Store) Pin(pins Pins) { s.pins = pins }

// NoteForked passes that news on to the pins.
func (s *Store) NoteForked(to Address) { s.pins.Forked(to) }

type noPins struct{}

func (noPins) PinsAck(Address, string, wire.ID) bool  { return false }
func (noPins) StrandedFiles(Address) []wire.Sender    { return nil }
func (noPins) AwaitsFile(Address, wire.Bookmark) bool { return false }
func (noPins) Forked(Address)                         {}
func (noPins) Purged(Address)                         {}
func (noPins) SendCover(Address, *wire.WantCover)     {}
func (noPins) Acknowledged(*Queue, wire.Ref, bool)    {}

func (noPins) CoverAfter(Address, wire.Bookmark) (at wire.Bookmark, found bool) { return at, false }
func (noPins) StrandedCover(Address, wire.Bookmark) *wire.Letter                { return nil }

// Retain keeps a mailbox, and has it handed off or set aside, even while it has no letters. Each call needs its Release.
func (s *Store) Retain(a Address) *Mailbox {
	m := s.mailboxAt(a)
	m.Age()
	m.retained++
	m.noteArrival()
	return m
}

// Release ends one Retain.
func (m *Mailbox) Release() {
	m.retained--
	m.forgetIfUnused()
}

// hasMail reports whether the mailbox has letters or claims.
func (m *Mailbox) hasMail() bool {
	return len(m.queues)+len(m.refused)+len(m.young) > 0 || m.retained > 0
}
