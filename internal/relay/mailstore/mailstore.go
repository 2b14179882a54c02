// Package mailstore holds the mail that a relay owns. It keeps a summary of every segment in
// memory; headers and letters stay on disk.
//
// A Store has mailboxes, a Mailbox has a Stream for each sender, and a Stream has segments. All
// that describes one recipient's mail hangs from its Mailbox. The Store adds only the indexes
// that lead there, and each sender's totals.
package mailstore

import (
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// An Observer keeps other relays' copies in step with the store.
type Observer interface {
	// SegmentChanged follows every change to what this relay would offer of a segment.
	SegmentChanged(wire.SegmentID)
	// SegmentDropped follows a segment's deletion.
	SegmentDropped(wire.SegmentID)
	// SharingChanged follows a change in which streams the owners compare.
	SharingChanged()
	// HandOffsChanged says that mail which was not to be handed to another cell now is.
	HandOffsChanged()
}

// A Store is a set of mailboxes.
type Store struct {
	node     *node.Node
	cards    *cards.Directory
	limits   Limits
	observer Observer
	pins     Pins

	senders      map[senderKey]*sender
	namedSenders map[string][]*sender // every key that has sent under a name
	mailboxes    map[Address]*Mailbox
	namesakes    map[string][]*Mailbox       // by name, also for devices whose cards this relay never saw
	slotOf       map[wire.SegmentID]uint32   // every stored segment's stream; cooling and waking leave it alone
	awake        numbering[*Stream]          // those that are not cold
	later        map[wire.SegmentID]*Segment // their segments, but for those that are part of a Stream
	tree         hashtree.Tree[streamRow]    // every stream
	cold         coldStreams
	earlyAcks    *recent.Map[wire.SegmentID, wire.Ack]
	keptAcks     *keptacks.Book
	census       census

	senderNumbers  numbering[*sender]
	mailboxNumbers numbering[*Mailbox]
}

const rememberedAcks = 1 << 12

// New returns an empty store. Call Observe and then Load before anything else.
func New(n *node.Node, directory *cards.Directory, limits Limits) *Store {
	return &Store{
		node:         n,
		cards:        directory,
		pins:         noPins{},
		limits:       limits.withDefaults(),
		senders:      make(map[senderKey]*sender),
		namedSenders: make(map[string][]*sender),
		mailboxes:    make(map[Address]*Mailbox),
		namesakes:    make(map[string][]*Mailbox),
		slotOf:       make(map[wire.SegmentID]uint32),
		later:        make(map[wire.SegmentID]*Segment),
		keptAcks:     keptacks.New(n),
		earlyAcks:    recent.New[wire.SegmentID, wire.Ack](rememberedAcks),
	}
}

// Observe sets who is told of changes.
func (s *Store) Observe(o Observer) { s.observer = o }

// Empty reports whether the store has no mailbox at all.
func (s *Store) Empty() bool { return len(s.mailboxes) == 0 }

// A census is the mail that waits, as last counted.
type census struct {
	letters, bytes int64
	goodUntil      time.Duration
}

// Queued counts the mail that waits for recipients. A count that took long stands for a while,
// since anyone may ask, and often.
func (s *Store) Queued() (letters, bytes int64) {
	if now := s.node.Host.Now(); now >= s.census.goodUntil {
		s.census = census{goodUntil: now + time.Duration(len(s.mailboxes)/1000)*timers.CensusPerThousand}
		for _, m := range s.mailboxes {
			if m.aside == nil {
				s.census.letters += m.letters
				s.census.bytes += m.bytes
			}
		}
	}
	return s.census.letters, s.census.bytes
}
