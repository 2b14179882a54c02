package pouch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A stick's file is a header, and then records. A record is its length in four bytes, its data, and the SHA-256 of all
// the file before that sum. The first record names the network, the second is the roster, and each other one is an
// Entry. An empty one ends the file. The sums find damage. They prove nothing, since anybody can write them.

const (
	stickFamily = "driftwood pouches "
	stickHeader = stickFamily + "1\n"

	// MaxCarried is the most that a courier or a stick holds, and MaxEntries for how many members.
	MaxCarried = 1 << 30
	MaxEntries = 1 << 13
	// MaxStick is the size of the largest file.
	MaxStick = MaxCarried + 8<<20

	maxRecord = 2*maxSet + 128
)

// ErrBadStick is in the error for any file that is refused.
var ErrBadStick = errors.New("the file is refused")

func refusal(why string) error { return fmt.Errorf("%w, because %s", ErrBadStick, why) }

// These say why.
var (
	errNotAStick    = refusal("it is not a file of pouches")
	errNewerStick   = refusal("it is in a format that this Driftwood does not know")
	errForeignStick = refusal("it holds the pouches of another network")
	errShortStick   = refusal("it is cut short")
	errDamagedStick = refusal("it is damaged")
	ErrLargeStick   = refusal("it holds more than the 1 GiB, or 8,192 pouches, that a device carries")
)

// A Slot stands for one member with one courier. It says nothing of who that is.
type Slot [16]byte

// An Entry is what is carried for one member.
type Entry struct {
	Slot      Slot
	Pouch     Set
	PostedAt  time.Time // when it was first given to the relays; zero until then
	Replies   Set       // the latest, which may be to an earlier pouch
	RepliedAt time.Time
}

func (e *Entry) Code(c *wire.Coder) {
	c.Fixed(e.Slot[:])
	e.Pouch.Code(c)
	c.Time(&e.PostedAt)
	e.Replies.Code(c)
	c.Time(&e.RepliedAt)
	e.Replies.codeMailless(c)
}

func networkSum(b *roster.Bundle, use string) [sha256.Size]byte {
	return sha256.Sum256([]byte("driftwood/3 stick " + use + "\x00" + b.Fingerprint()))
}

// rosterKey hides the relays' addresses from whoever finds a stick, and does not know the network's fingerprint.
func rosterKey(b *roster.Bundle) ReplyKey { return networkSum(b, "roster") }

// A StickWriter writes a file. After an error it writes nothing more, and Close returns that.
type StickWriter struct {
	to  io.Writer
	sum hash.Hash
	err error
}

// NewStickWriter starts a file with the writer's roster.
func NewStickWriter(to io.Writer, b *roster.Bundle) *StickWriter {
	w := &StickWriter{sum: sha256.New()}
	w.to = io.MultiWriter(to, w.sum)
	w.write([]byte(stickHeader))
	w.record(new(networkSum(b, "network"))[:])
	w.record(rosterKey(b).aead().Seal(nil, nil, b.Update(0), nil))
	return w
}

func (w *StickWriter) write(data []byte) {
	if w.err == nil {
		_, w.err = w.to.Write(data)
	}
}

func (w *StickWriter) record(data []byte) {
	w.write(binary.BigEndian.AppendUint32(nil, uint32(len(data))))
	w.write(data)
	w.write(w.sum.Sum(nil))
}

// Add writes an entry.
func (w *StickWriter) Add(e *Entry) { w.record(wire.Marshal(nil, e)) }

// Close ends the file.
func (w *StickWriter) Close() error {
	w.record(nil)
	return w.err
}

// ReadStick visits a file's entries, and returns its roster, which nobody has checked yet. A fault may show only
// at the end, so CheckStick should come first.
func ReadStick(from io.Reader, b *roster.Bundle, visit func(*Entry) error) (update []byte, err error) {
	sum := sha256.New()
	r := stickReader{io.TeeReader(from, sum), sum}
	update, err = r.start(b)
	if err != nil {
		return nil, err
	}
	var size int64
	for count := 1; ; count++ {
		data, err := r.record()
		if err != nil {
			return nil, err
		}
		if len(data) == 0 {
			return update, r.end()
		}
		e := new(Entry)
		if wire.Unmarshal(data, e) != nil {
			return nil, errDamagedStick
		}
		size += e.Pouch.Size() + e.Replies.Size()
		if size > MaxCarried || count > MaxEntries {
			return nil, ErrLargeStick
		}
		if err := visit(e); err != nil {
			return nil, err
		}
	}
}

// CheckStick finds any fault in a file, except that it is of another network.
func CheckStick(from io.Reader) error {
	_, err := ReadStick(from, nil, func(*Entry) error { return nil })
	return err
}

type stickReader struct {
	from io.Reader
	sum  hash.Hash
}

func (r stickReader) start(b *roster.Bundle) (update []byte, err error) {
	header, err := r.read(len(stickHeader))
	switch {
	case !bytes.HasPrefix([]byte(stickFamily), header[:min(len(header), len(stickFamily))]):
		return nil, errNotAStick
	case err != nil:
		return nil, err
	case string(header) != stickHeader:
		return nil, errNewerStick
	}
	network, err := r.record()
	if err != nil {
		return nil, err
	}
	if b != nil && !bytes.Equal(network, new(networkSum(b, "network"))[:]) {
		return nil, errForeignStick
	}
	sealed, err := r.record()
	if err != nil || b == nil {
		return nil, err
	}
	update, err = rosterKey(b).aead().Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, errDamagedStick
	}
	return update, nil
}

// end refuses two files that were joined, since writing the first back would drop the second.
func (r stickReader) end() error {
	switch _, err := r.read(1); err {
	case errShortStick:
		return nil
	case nil:
		return errDamagedStick
	default:
		return err
	}
}

func (r stickReader) read(size int) ([]byte, error) {
	data := make([]byte, size)
	n, err := io.ReadFull(r.from, data)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = errShortStick
	}
	return data[:n], err
}

func (r stickReader) record() ([]byte, error) {
	length, err := r.read(lengthSize)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length)
	if size > uint32(maxRecord) {
		return nil, errDamagedStick
	}
	data, err := r.read(int(size))
	if err != nil {
		return nil, err
	}
	want := r.sum.Sum(nil)
	sum, err := r.read(len(want))
	if err == nil && !bytes.Equal(sum, want) {
		err = errDamagedStick
	}
	return data, err
}
