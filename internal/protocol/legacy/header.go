// Package legacy reads and checks the mail of releases 1.0.0 to 2.1.0, which relays and backups may still hold.
// It has what both a relay and a device need of that. None of its layouts or hashed texts can ever change.
//
// Those releases numbered a sender's letters from 1 to 64 within a segment, whose header had the secret for them
// all. A recipient acknowledged a count of a segment's letters. No relay can seal a letter again, so each old one
// travels whole inside a letter of the form wire.Converted.
package legacy

import (
	"crypto/sha256"
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// MaxNumber is the most letters in one segment.
const MaxNumber = 64

// MostRuns is how many a header looks back on.
const MostRuns = 64

// A Segment is the id of one, which is a hash of its header.
type Segment [16]byte

// A Header opens a segment.
type Header struct {
	To       string
	ToKey    wire.KeyID
	Anchor   [16]byte // the end of the hash chain by which letters were acknowledged
	Index    uint64   // above the previous segment's, and near this one's start in Unix seconds
	PrevLast int      // the letter of Prev that comes before this segment's first, or 0
	Prev     Segment
	PrevDone bool  // the sender had seen Prev acknowledged that far
	SameRun  bool  // the segment goes on with the last of Runs
	Runs     []Run // the sender's latest that led here, the oldest first
	Box      []byte
}

// Code lists the header as both ends stored it. A relay's row goes on with a signature, which nobody needs any more.
func (h *Header) Code(c *wire.Coder) {
	c.Name(&h.To)
	c.Fixed(h.ToKey[:])
	c.Fixed(h.Anchor[:])
	c.Uint(&h.Index)
	wire.Int(c, &h.PrevLast, MaxNumber)
	if h.PrevLast > 0 {
		c.Fixed(h.Prev[:])
		c.Flags(&h.PrevDone, &h.SameRun)
		wire.List(c, &h.Runs, MostRuns, (*Run).Code)
		c.Require(len(h.Runs) > 0 || !h.SameRun)
	}
	c.Bytes(&h.Box)
}

// A Run is the letters that a sender numbered for one recipient between two of its starts. Relays of 1.0.0 and
// 2.0.0 kept only a pair's last ack, so the runs in that header are all that shows earlier mail to be delivered.
type Run struct {
	ID      [4]byte // the start of its first segment's id
	Letters uint64
}

func (r *Run) Code(c *wire.Coder) { c.Fixed(r.ID[:]); c.Uint(&r.Letters) }

// RunThrough is the header's own run, up to and including one of its segment's letters.
func (h *Header) RunThrough(p Place) Run {
	run := Run{ID: [4]byte(p.Segment[:])}
	if h.SameRun {
		run = h.Runs[len(h.Runs)-1]
	}
	run.Letters += uint64(p.Number)
	return run
}

// Terms appends all of the header that was fixed before its secret was.
func (h *Header) Terms(text []byte, from string, key roster.Key) []byte {
	text = append(append(text, byte(len(from))), from...)
	text = append(text, key[:]...)
	text = append(append(text, byte(len(h.To))), h.To...)
	text = append(text, h.ToKey[:]...)
	text = binary.BigEndian.AppendUint64(text, h.Index)
	text = append(append(text, byte(h.PrevLast)), h.Prev[:]...)
	text = append(text, bit(h.PrevDone), bit(h.SameRun), byte(len(h.Runs)))
	for _, run := range h.Runs {
		text = binary.BigEndian.AppendUint64(append(text, run.ID[:]...), run.Letters)
	}
	return text
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// Segment names the segment that a device opened with the header.
func (h *Header) Segment(from string, key roster.Key) Segment {
	text := h.Terms([]byte("driftwood/1 conversation\x00"), from, key)
	sum := sha256.Sum256(append(append(text, h.Anchor[:]...), h.Box...))
	return Segment(sum[:])
}

// A Place is a number in a segment. Two copies of one sender may have put different letters there.
type Place struct {
	Segment Segment
	Number  int
}

func (p *Place) Code(c *wire.Coder) {
	c.Fixed(p.Segment[:])
	wire.Int(c, &p.Number, MaxNumber)
	c.Require(p.Number > 0)
}

// ID stands for the place where an id is needed. An old claim bears it, since that knows nothing else of its
// letter. It is no hash, so that a recipient can find its old count of the segment from the id alone.
func (p Place) ID() wire.ID {
	id := wire.ID(p.Segment)
	id[len(id)-1] = byte(p.Number)
	return id
}

// SplitPlace splits the id of a place into its number, and the id that stands for its segment.
// It reports false for an id that is no place's.
func SplitPlace(id wire.ID) (segment wire.ID, number int, ok bool) {
	segment, number = id, int(id[len(id)-1])
	segment[len(segment)-1] = 0
	return segment, number, 1 <= number && number <= MaxNumber
}

// ID stands for the segment where an id is needed.
func (s Segment) ID() wire.ID { return Place{Segment: s}.ID() }

// LatestID is the subject by which a phone of release 4.0.0 asks for the last old ack of one key's mail.
func LatestID(sender roster.Key) wire.ID {
	sum := sha256.Sum256(append([]byte("driftwood/3 old latest\x00"), sender[:]...))
	return wire.ID(sum[:])
}
