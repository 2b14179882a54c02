package rows

import (
	"crypto/sha256"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Trace is what lets a repeat be known after its message is deleted: a message's id, or the key
// of a send. It is stored under a hash of that, and has nothing of the body to test a guess against.
type Trace struct {
	Day       uint64   // since 1970, when it was made
	Positions []uint64 // of the messages
	Note      []byte   // whatever else its table keeps
}

const (
	// A trace is kept this long at least. It outlasts mail that relays have set aside.
	traceDays = 180
	// MostTraced bounds the messages under one id. All but one are from a thief.
	MostTraced = 16
)

func (t *Trace) Code(c *wire.Coder) {
	c.Uint(&t.Day)
	wire.List(c, &t.Positions, MostTraced, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	if c.More() {
		c.Bytes(&t.Note)
	}
}

func traceKey(table byte, of []byte) []byte {
	sum := sha256.Sum256(of)
	return record.Key(table, sum[:16])
}

// SendKey names the trace of a send that was given a key.
func SendKey(key string) []byte { return traceKey(SendKeysTable, []byte(key)) }

// GistKey names the trace of a received message that was sent under a key.
func GistKey(from string, gist []byte) []byte { return traceKey(GistTable, append(gist, from...)) }

func dayOf(t time.Time) uint64 { return uint64(max(t.Unix(), 0) / (24 * 60 * 60)) }

// MayBeSwept reports whether a trace is old enough for that at some time.
func (t *Trace) MayBeSwept(at time.Time) bool { return t.Day+traceDays < dayOf(at) }

// Put stores a trace as made now. One in so many also drops those that follow it and were old at a time that has
// surely passed, unless keep says otherwise.
// Keys are hashes, so that sweeps the whole table, four times as fast as it grows. A sweep
// whose first few are all young ends there, which spares a burst of new traces most of the reading.
func (t Trace) Put(store host.Store, key []byte, now, passed time.Time, keep func(*Trace) bool) {
	const oneIn, few, sweep = 16, 10, 64
	t.Day = dayOf(now)
	record.Put(store, key, &t)
	if key[len(key)-1]%oneIn != 0 {
		return
	}
	var old [][]byte
	looked := 0
	store.Scan(key[:1], key, func(key, value []byte) bool {
		var t Trace
		record.Read(value, &t)
		if t.MayBeSwept(passed) && (keep == nil || !keep(&t)) {
			old = append(old, key)
		}
		looked++
		return looked < sweep && (looked < few || len(old) > 0)
	})
	for _, key := range old {
		store.Delete(key)
	}
}
