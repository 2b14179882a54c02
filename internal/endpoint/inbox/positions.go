package inbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A program remembers the last position that it handled. A store that went back, or replaces another, must not give that
// position or one below it to new mail. So its positions leap to the time in microseconds, which no earlier store has reached.
//
// A store may go back without knowing, and a position and its id can then recur together. A cursor cannot: it holds a running
// hash of all the ids up to its position, the trail.

// lastLeap keeps positions exact in JavaScript's numbers, whatever a clock says. It is in the year 2112.
const lastLeap = 1 << 52

// A skipped is a range of positions that the inbox never gave. It is stored under the position that follows it.
type skipped struct {
	first uint64
	// inTime says that no position before the range was given twice, so that going on from inside it misses nothing.
	inTime bool
}

func (v *skipped) Code(c *wire.Coder) {
	c.Uint(&v.first)
	if c.More() {
		c.Flags(&v.inTime)
	}
}

// leapPositions goes on after a date. That position itself is never void, since Last now gives it to a program
// that wants to read on from the end.
func (in *Inbox) leapPositions(to wire.Date, reused bool) {
	last := min(uint64(to), lastLeap)
	if last <= in.counts.Inbox() {
		return
	}
	record.Put(in.env.Store, rows.PositionKey(rows.VoidTable, last), &skipped{in.counts.Inbox() + 1, !reused})
	in.counts.SkipInbox(last)
	in.answers.tell(report.Event{Kind: report.StatusChanged})
	in.answers.commit()
}

func (in *Inbox) skipWith(pos uint64) (s skipped, found bool) {
	in.env.Store.Scan([]byte{rows.VoidTable}, rows.PositionKey(rows.VoidTable, pos+1), func(_, value []byte) bool {
		record.Read(value, &s)
		found = s.first <= pos
		return false
	})
	return s, found
}

// CheckPosition returns ErrVoidPosition unless a program may go on from a position. The id is that
// of the message which the program saw there, or empty. It may have had that position in a lost store too, behind other mail.
func (in *Inbox) CheckPosition(pos uint64, id string) error {
	if pos > in.counts.Inbox() {
		return fmt.Errorf("the inbox ends at %d, before %d: %w", in.counts.Inbox(), pos, report.ErrVoidPosition)
	}
	if skip, found := in.skipWith(pos); found && (id != "" || !skip.inTime) {
		return fmt.Errorf("the inbox never had position %d: %w", pos, report.ErrVoidPosition)
	}
	if id == "" {
		return nil
	}
	own, _ := in.traceAt(pos)
	if own != nil && !strings.EqualFold(id, hex.EncodeToString(own)) {
		return fmt.Errorf("the message at %d has another id: %w", pos, report.ErrVoidPosition)
	}
	return in.checkNothingBefore(pos)
}

func (in *Inbox) checkNothingBefore(pos uint64) error {
	if first := in.List(0, 1); len(first) > 0 && first[0].Pos < pos {
		return fmt.Errorf("the inbox has messages before %d, and only a recent cursor can show that they were handled: %w", pos, report.ErrVoidPosition)
	}
	return nil
}

// CheckCursor returns the position of a cursor. It fails with ErrVoidPosition unless the inbox has had, up to
// there, exactly the messages that the cursor's had.
func (in *Inbox) CheckCursor(cursor string) (pos uint64, err error) {
	data, err := hex.DecodeString(cursor)
	const trailEnd = 8 + len(trail{})
	if err != nil || (len(data) != trailEnd && len(data) != trailEnd+len(run{}.id)) {
		return 0, report.ErrBadCursor
	}
	pos = binary.BigEndian.Uint64(data)
	err = in.CheckPosition(pos, "")
	if err != nil {
		return 0, err
	}
	id, own := in.traceAt(pos)
	_, leapt := in.skipWith(pos)
	giver := in.runs.giverOf(pos)
	switch {
	case id == nil && giver != nil && bytes.Equal(giver, data[trailEnd:]) && !in.counts.MayHaveSkipped(pos):
	case id == nil && !leapt:
		return pos, in.checkNothingBefore(pos)
	case id == nil || !bytes.Equal(own[:], data[8:trailEnd]):
		return 0, fmt.Errorf("the inbox has had other messages up to %d: %w", pos, report.ErrVoidPosition)
	}
	return pos, nil
}

// A trail is a running hash of the inbox's positions and ids.
type trail [8]byte

func loadTrail(store host.Store) (t trail) {
	copy(t[:], store.Get([]byte{rows.TrailTable}))
	return t
}

func (t trail) extend(pos uint64, id []byte) trail {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), t[:]...), pos), id...))
	return trail(sum[:])
}

// orOwn stands in for the trail of a message that an earlier release stored.
func (t trail) orOwn(pos uint64, id []byte) trail {
	if t == (trail{}) {
		return t.extend(pos, id)
	}
	return t
}

func (in *Inbox) cursorOf(pos uint64, m *rows.Message) string {
	t := trail(m.Trail).orOwn(pos, m.ShownID())
	return hex.EncodeToString(slices.Concat(binary.BigEndian.AppendUint64(nil, pos), t[:], in.runs.giverOf(pos)))
}

// nextPosition gives a message its position and its trail.
func (in *Inbox) nextPosition(m *rows.Message) uint64 {
	in.history.beforePosition()
	pos := in.counts.NextInbox()
	in.noteRun(pos)
	in.trail = in.trail.extend(pos, m.ShownID())
	m.Trail = in.trail
	in.env.Store.Put([]byte{rows.TrailTable}, bytes.Clone(m.Trail[:]))
	return pos
}

// traceAt gives no id for a position that was skipped, or whose message was deleted long ago.
func (in *Inbox) traceAt(pos uint64) (id []byte, t trail) {
	var m rows.Message
	if in.find(pos, &m) {
		return m.ShownID(), trail(m.Trail).orOwn(pos, m.ShownID())
	}
	id = in.env.Store.Get(rows.PositionKey(rows.DeletedTable, pos))
	copy(t[:], in.env.Store.Get(rows.PositionKey(rows.TrailTable, pos)))
	return id, t.orOwn(pos, id)
}

// leaveTrace keeps a deleted message's id and trail, and drops those that lie far back.
func (in *Inbox) leaveTrace(pos uint64, m *rows.Message) {
	in.env.Store.Put(rows.PositionKey(rows.DeletedTable, pos), bytes.Clone(m.ShownID()))
	in.env.Store.Put(rows.PositionKey(rows.TrailTable, pos), bytes.Clone(m.Trail[:]))
	if pos > rows.RememberedIDs {
		in.env.Store.Delete(rows.PositionKey(rows.DeletedTable, pos-rows.RememberedIDs))
		in.env.Store.Delete(rows.PositionKey(rows.TrailTable, pos-rows.RememberedIDs))
	}
}
