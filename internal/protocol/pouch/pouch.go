// Package pouch makes and opens what a courier carries between a device and its home relays. A pouch holds the frames
// that the device would send on a link, and a reply holds those that the relay would send back.
//
// Both are sealed (seal.go). They cross links in packets (packet.go, pipe.go), and ride on a stick in a file (stick.go).
// docs/camps.md gives the construction byte for byte.
package pouch

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	// MaxSize is the most that a pouch or a reply holds, with its padding.
	MaxSize = 1 << 20
	// Room is how much of that its frames and its roster may take.
	Room = MaxSize - 8<<10
	// MaxEchoed is how much of the room acks and questions may take.
	MaxEchoed = Room * 3 / 8
	// MaxBlob is the size of the largest file that rides along. A longer text goes in parts.
	MaxBlob = 512 << 10
	// MaxNames is how many names a pouch asks about.
	MaxNames = 256
	// LongestTrip is how long all that a trip leaves half done is kept: replies, their keys, and the parts of a text.
	LongestTrip = 60 * 24 * time.Hour

	mostFrames = 1 << 14
)

// An ID names a pouch, and looks random to all but its maker. It is the same for all three relays, and the courier sees it.
type ID [16]byte

// A Pouch is what a device says to each of its home relays.
type Pouch struct {
	Hello   wire.Hello
	Rank    uint64       // of the roster that the device holds
	Expires time.Time    // that roster's expiry
	Echoed  []wire.Frame // acks and questions; the reply repeats them, so that the device need not store them
	Mail    []wire.Frame // letters, claims and blobs
}

func (p *Pouch) Code(c *wire.Coder) {
	c.Uint(&p.Rank)
	c.Time(&p.Expires)
	wire.Frames(c, &p.Echoed, mostFrames)
	wire.Frames(c, &p.Mail, mostFrames)
	p.Hello.Code(c)
}

// A Reply is one relay's answer to a pouch.
type Reply struct {
	At       time.Time     // by the relay's clock; it is only ever shown
	Expired  bool          // the pouch's roster had expired, so it had letters that were refused
	Serves   bool          // the relay spoke for the mailbox, so it has taken the acks, and the mail is among the frames
	Unsure   bool          // as in wire.Reply
	Takeover wire.Takeover // likewise
	Roster   []byte        // if the relay holds a newer one
	Echoed   []wire.Frame
	Frames   []wire.Frame
}

func (r *Reply) Code(c *wire.Coder) {
	c.Time(&r.At)
	c.Flags(&r.Expired, &r.Serves, &r.Unsure, &r.Takeover.Incomplete, &r.Takeover.UnderWay)
	c.Bytes(&r.Roster)
	wire.Frames(c, &r.Echoed, mostFrames)
	wire.Frames(c, &r.Frames, mostFrames)
}

// A Load gathers frames for a pouch or a reply, for as long as they fit.
type Load struct {
	Frames []wire.Frame
	Room   int // the bytes that are left
}

// Add takes all the frames or none, and reports which.
func (l *Load) Add(frames ...wire.Frame) bool {
	size := 0
	for _, f := range frames {
		size += len(wire.Append(nil, f))
	}
	if size > l.Room || len(l.Frames)+len(frames) > mostFrames {
		return false
	}
	l.Frames, l.Room = append(l.Frames, frames...), l.Room-size
	return true
}

// Within lets fill use at most so many bytes, so that room is left for what follows.
func (l *Load) Within(bytes int, fill func()) {
	kept := max(l.Room-bytes, 0)
	l.Room -= kept
	fill()
	l.Room += kept
}

// DrawBlobs puts things in the order in which their blobs are given room. Short ones may be texts, and go first.
// The others are drawn by lot, so that none whose recipient leaves it waiting is always in the way.
func DrawBlobs[T any](chance host.Chance, things []T, blobOf func(T) wire.Blob) {
	const short = 32 << 10
	chance.Shuffle(len(things), func(i, j int) { things[i], things[j] = things[j], things[i] })
	slices.SortStableFunc(things, func(a, b T) int { return cmp.Compare(min(blobOf(a).Size, short), min(blobOf(b).Size, short)) })
}
