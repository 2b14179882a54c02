package receive

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A program remembers the last position that it handled. A store that went back must not give that
// position, or one below it, to new mail (rule 22). So the inbox skips what the lost store may have
// used. If it learns of that too late, the positions that it skips are void, and a program that
// still holds one gets an error.

// A voidRange is stored under the position that follows it.
type voidRange struct{ first uint64 }

func (v *voidRange) Code(c *wire.Coder) { c.Uint(&v.first) }

// Skip goes on after the given position. That position itself is never void, since it is what Last
// now gives to a program that wants to read on from the end.
func (in *Inbox) Skip(last uint64, late bool) {
	if late {
		record.Put(in.env.Store, rows.PositionKey(rows.VoidTable, last), &voidRange{in.counts.Inbox() + 1})
	}
	in.counts.SkipInbox(last)
	in.events = append(in.events, report.Event{Kind: report.StatusChanged})
	in.commit()
}

// CheckPosition returns ErrVoidPosition unless a program may go on from a position. The id is that
// of the message which the program saw there, or empty.
func (in *Inbox) CheckPosition(pos uint64, id string) error {
	if pos > in.counts.Inbox() {
		return fmt.Errorf("the inbox ends at %d, before %d: %w", in.counts.Inbox(), pos, report.ErrVoidPosition)
	}
	if in.isVoid(pos) {
		return fmt.Errorf("the inbox never had position %d: %w", pos, report.ErrVoidPosition)
	}
	if id == "" {
		return nil
	}
	own := in.idAt(pos)
	if own != nil && !strings.EqualFold(id, hex.EncodeToString(own)) {
		return fmt.Errorf("the message at %d has another id: %w", pos, report.ErrVoidPosition)
	}
	// The program's message may have been in a store that is lost. Whether it saw the ones here is unknown.
	foreign := own == nil && in.counts.MayHaveSkipped(pos) && pos > in.hooks.Untraced()
	if first := in.List(0, 1); foreign && len(first) > 0 && first[0].Pos < pos {
		return fmt.Errorf("the inbox has no trace of the message at %d, and has earlier ones: %w", pos, report.ErrVoidPosition)
	}
	return nil
}

func (in *Inbox) isVoid(pos uint64) (void bool) {
	in.env.Store.Scan([]byte{rows.VoidTable}, rows.PositionKey(rows.VoidTable, pos+1), func(_, value []byte) bool {
		var next voidRange
		record.Read(value, &next)
		void = next.first <= pos
		return false
	})
	return void
}

// idAt is nil for a position that was skipped, or whose message was deleted long ago.
func (in *Inbox) idAt(pos uint64) []byte {
	var m rows.Message
	if record.Get(in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m) {
		return m.ShownID()
	}
	return in.env.Store.Get(rows.PositionKey(rows.DeletedTable, pos))
}

// remove is the only way in which a message leaves the inbox. Its id stays, for CheckPosition.
func (in *Inbox) remove(pos uint64, m *rows.Message) {
	in.env.Store.Delete(rows.PositionKey(rows.InboxTable, pos))
	in.env.Store.Put(rows.PositionKey(rows.DeletedTable, pos), slices.Clone(m.ShownID()))
	in.forget(pos, m)
	if m.Kept() {
		in.env.Store.Delete(keptKey(m.Peer, pos))
	}
}
