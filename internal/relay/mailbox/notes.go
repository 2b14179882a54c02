package mailbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A lost phone's mail is deleted in the end, and its name's next phone may come later still. So an owner first notes
// whose mail that was. A note follows the name to each new owner until a phone has asked for it, and is then
// kept for a roster's longest life.
type note struct {
	wire.StrandedNote
	askedAt time.Time // or zero
	leftAt  time.Time // since when the name has had other owners, or zero
}

func (n *note) Code(c *wire.Coder) { n.StrandedNote.Code(c); c.Time(&n.askedAt); c.Time(&n.leftAt) }

func notesOf(name string) []byte { return append(record.Key(node.NoteTable, name), 0) }

func noteKey(n *wire.StrandedNote) []byte { return wire.Marshal(notesOf(n.To), n) }

// notebook is what is in memory of the notes.
type notebook struct {
	byCell [][]wire.StrandedNote // those that no phone has asked for
	under  *roster.Roster        // nil once byCell is out of date
	areNew bool                  // see lastdevice.go
	heard  map[roster.Key]map[wire.StrandedNote]bool
}

// mostHeard bounds what one relay can have kept in memory on its word alone.
const mostHeard = 1 << 15

func (s *Store) keepNote(n wire.StrandedNote) {
	if key := noteKey(&n); s.node.Store.Get(key) == nil {
		record.Put(s.node.Store, key, &note{StrandedNote: n})
		s.notes.under = nil
		s.tellStranding(n.To)
	}
}

// noteStranded comes before any of a lost phone's mail is purged.
func (m *Mailbox) noteStranded() {
	keep := func(item wire.Sender, last wire.Ref) {
		m.store.keepNote(wire.StrandedNote{To: m.address.Name, From: item.From, Key: item.Key, Converted: item.Converted, Last: last})
	}
	budget := strandedSearch
	for q := range m.allQueues {
		for _, share := range q.shares {
			if item, last, stranded := q.stranded(share.from, &budget); stranded {
				keep(item, last)
			}
		}
	}
	for _, item := range m.strandedFiles() {
		keep(item, wire.Ref{})
	}
}

func (s *Store) readNotes(prefix []byte) (notes []*note) {
	for _, n := range record.Values[note](s.node.Store, prefix, nil) {
		notes = append(notes, n)
	}
	return notes
}

// notedSenders is the part of Stranded that rests on notes.
func (s *Store) notedSenders(to Address, after string) (senders []wire.Sender) {
	for _, n := range s.readNotes(notesOf(to.Name)) {
		if s.wasTaken(n.To, n.From, n.Last.ID) || (!n.askedAt.IsZero() && s.node.Outlived(n.askedAt)) {
			s.node.Store.Delete(noteKey(&n.StrandedNote))
			s.notes.under = nil
			continue
		}
		if n.askedAt.IsZero() {
			n.askedAt, s.notes.under = s.node.Keeper.Now(), nil
			record.Put(s.node.Store, noteKey(&n.StrandedNote), n)
		}
		if n.From > after && (n.Converted || !s.Queue(to, n.From).HoldsMessage(n.Last)) {
			senders = append(senders, wire.Sender{From: n.From, Key: n.Key, Converted: n.Converted})
		}
	}
	return senders
}

// NotesFor lists the notes that a cell's relays should have.
func (s *Store) NotesFor(cell int) []wire.StrandedNote {
	if current := s.node.Roster(); s.notes.under != current {
		s.notes.under, s.notes.byCell = current, make([][]wire.StrandedNote, len(current.Cells))
		for _, n := range s.readNotes([]byte{node.NoteTable}) {
			if home := current.Home(n.To); s.keepsNote(n) && n.askedAt.IsZero() {
				s.notes.byCell[home] = append(s.notes.byCell[home], n.StrandedNote)
			}
		}
	}
	return s.notes.byCell[cell]
}

// keepsNote deletes one whose name has long had other owners. They may have ended it, and must not be given it for ever.
func (s *Store) keepsNote(n *note) bool {
	switch owned := s.node.Owns(n.To); {
	case owned == n.leftAt.IsZero() && (owned || !s.node.Outlived(n.leftAt)):
		return true
	case owned:
		n.leftAt = time.Time{}
	case n.leftAt.IsZero():
		n.leftAt = s.node.Keeper.Now()
	default:
		s.node.Store.Delete(noteKey(&n.StrandedNote))
		return false
	}
	record.Put(s.node.Store, noteKey(&n.StrandedNote), n)
	return true
}

// TakeNotes keeps each note that two relays of one cell have given, since a note proves nothing by itself.
func (s *Store) TakeNotes(from roster.Key, notes []wire.StrandedNote) {
	cell := s.node.WitnessCell(from)
	if cell == "" {
		return
	}
	var mates []roster.Key
	for key := range s.notes.heard {
		if key != from && s.node.WitnessCell(key) == cell {
			mates = append(mates, key)
		}
	}
	if s.notes.heard[from] == nil {
		s.notes.heard[from] = make(map[wire.StrandedNote]bool)
	}
	for _, n := range notes {
		switch {
		case !s.node.Owns(n.To) || s.node.Store.Get(noteKey(&n)) != nil:
		case slices.ContainsFunc(mates, func(mate roster.Key) bool { return s.notes.heard[mate][n] }):
			s.keepNote(n)
			for _, mate := range mates {
				delete(s.notes.heard[mate], n)
			}
		case len(s.notes.heard[from]) < mostHeard:
			s.notes.heard[from][n] = true
		}
	}
}
