package rows

import (
	"crypto/sha256"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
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

// SeenKey names the trace of a received message.
func SeenKey(from roster.Key, id proof.MessageID) []byte {
	return traceKey(SeenTable, slices.Concat(from[:], id[:]))
}

// SeenPrefix begins both the SeenKey and the SaltedKey of every message with an id.
func SeenPrefix(from roster.Key, id proof.MessageID) []byte { return SeenKey(from, id)[: 1+8 : 1+8] }

// SaltedKey names the trace of a received message that has a salt. It covers all that the message says, but
// for the mark of a break, which a cancellation may move.
func SaltedKey(from roster.Key, m *Message) []byte {
	fields := slices.DeleteFunc(slices.Clone(m.Fields), func(f label.Field) bool { return f.Kind == label.AfterBreak })
	body := sha256.Sum256(m.Body)
	said := Message{ID: m.ID, SentMs: m.SentMs, Body: body[:], Fields: fields, Unparsed: m.Unparsed}
	sum := sha256.Sum256(wire.Marshal(slices.Concat(from[:], m.Salt[:]), (*saying)(&said)))
	return append(SeenPrefix(from, m.ID), sum[:10]...)
}

// A saying is the layout that SaltedKey hashes, which can never change.
type saying Message

func (m *saying) Code(c *wire.Coder) {
	c.Fixed(m.ID[:])
	c.Count(&m.SentMs)
	c.Bytes(&m.Body)
	m.Fields.Code(c)
	c.Flags(&m.Unparsed)
}

// SendKey names the trace of a send that was given a key.
func SendKey(key string) []byte { return traceKey(SendKeysTable, []byte(key)) }

func dayOf(t time.Time) uint64 { return uint64(max(t.Unix(), 0) / (24 * 60 * 60)) }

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
		if t.Day+traceDays < dayOf(passed) && (keep == nil || !keep(&t)) {
			old = append(old, key)
		}
		looked++
		return looked < sweep && (looked < few || len(old) > 0)
	})
	for _, key := range old {
		store.Delete(key)
	}
}

// The first release kept these in place of traces, each with a hash of the body.
const firstSeenTable, firstSendKeysTable = 's', 'y'

// Upgrade gives put what this version keeps for a row of the first release.
func Upgrade(key, value []byte, now time.Time, put func(key, value []byte)) {
	const keySize, idSize = len(roster.Key{}), len(proof.MessageID{})
	switch {
	case key[0] == firstSeenTable && len(key) > keySize+idSize:
		put(SeenKey(roster.Key(key[1:]), proof.MessageID(key[1+keySize:])), wire.Marshal(nil, &Trace{Day: dayOf(now)}))
	case key[0] == firstSendKeysTable:
		var first firstSendKey
		if wire.Unmarshal(value, &first) == nil {
			put(SendKey(string(key[1:])), wire.Marshal(nil, &Trace{Day: dayOf(now), Positions: []uint64{first.pos}}))
			put(PositionKey(SentSumTable, first.pos), first.sum[:])
		}
	default:
		put(key, value)
	}
}

type firstSendKey struct {
	pos uint64
	sum [sha256.Size]byte
}

func (k *firstSendKey) Code(c *wire.Coder) { c.Uint(&k.pos); c.Fixed(k.sum[:]) }
