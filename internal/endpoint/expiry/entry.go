package expiry

import (
	"encoding/binary"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// An entry is one message's life.
type entry struct {
	ms    int64 // its end, as it was planned
	table byte
	pos   uint64

	running bool          // its delivery has been shown
	begun   time.Time     // until then, when the life was planned
	delay   time.Duration // from then on, what is added to it
	spared  time.Duration // the time that was claimed before it began to run
}

// An entry's value starts with one of these. Release 2.0.0 wrote the second, with nothing after it.
const (
	unshown = iota // and then begun
	running        // and then delay and spared
)

func keysAt(ms int64) []byte { return record.Numbered([]byte{rows.ExpiryTable}, uint64(ms)) }

func key(ms int64, table byte, pos uint64) []byte {
	return record.Numbered(append(keysAt(ms), table), pos)
}

func parseEntry(key, value []byte) entry {
	e := entry{ms: int64(binary.BigEndian.Uint64(key[1:])), table: key[9], pos: record.Number(key), running: value[0] == running}
	first, size := binary.Uvarint(value[1:])
	second, _ := binary.Uvarint(value[1+max(size, 0):])
	if e.running {
		e.delay, e.spared = time.Duration(first)*time.Millisecond, time.Duration(second)*time.Millisecond
	} else {
		e.begun = time.UnixMilli(int64(first))
	}
	return e
}

func (e entry) key() []byte { return key(e.ms, e.table, e.pos) }

func (e entry) value() []byte {
	if !e.running {
		return binary.AppendUvarint([]byte{unshown}, uint64(max(e.begun.UnixMilli(), 0)))
	}
	return binary.AppendUvarint(binary.AppendUvarint([]byte{running}, uint64(e.delay.Milliseconds())), uint64(e.spared.Milliseconds()))
}

// added is how much longer the life is than was planned. Until its delivery is shown, that is all the time so far.
func (e entry) added(now time.Time) time.Duration {
	if e.running {
		return e.delay
	}
	return max(now.Sub(e.begun), 0).Truncate(time.Millisecond)
}

func (e entry) end(now time.Time) time.Time { return time.UnixMilli(e.ms).Add(e.added(now)) }

func (s *Schedule) put(e entry) { s.env.Store.Put(e.key(), e.value()) }

// entries lists those that match.
func (s *Schedule) entries(matches func(entry) bool) (found []entry) {
	for key, value := range record.Rows(s.env.Store, []byte{rows.ExpiryTable}, nil) {
		if e := parseEntry(key, value); matches(e) {
			found = append(found, e)
		}
	}
	return found
}
