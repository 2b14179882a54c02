package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"time"
)

// ErrMalformed reports bytes that are not what they claim to be.
var ErrMalformed = errors.New("malformed data")

// A Coder writes fields or reads them, so that each layout is spelled out once for both.
// Numbers are unsigned varints. Byte strings and lists follow their length.
type Coder struct {
	buf     []byte
	reading bool
	failed  bool
	stored  bool     // the bytes are a store's row; see MarshalRow
	omits   omission // how much of the frame a prefix stands for
	about   subject  // from which a reader fills that in
}

// coders are pooled because one that is passed to a Layout escapes to the heap.
var coders = sync.Pool{New: func() any { return new(Coder) }}

// run codes v, and returns what is then in the buffer.
func (c Coder) run(v Layout) (buf []byte, failed bool) {
	pooled := coders.Get().(*Coder)
	*pooled = c
	v.Code(pooled)
	buf, failed = pooled.buf, pooled.failed
	*pooled = Coder{}
	coders.Put(pooled)
	return buf, failed
}

// A Layout lists its fields to a Coder. New fields go at the end: a reader ignores what it
// does not know, and guards with More what an older writer may have left out.
type Layout interface {
	Code(*Coder)
}

// Marshal appends the encoding of v to dst.
func Marshal(dst []byte, v Layout) []byte {
	dst, _ = Coder{buf: dst}.run(v)
	return dst
}

// Unmarshal fills v, whose byte strings then share memory with data.
func Unmarshal(data []byte, v Layout) error { return Coder{buf: data}.read(v) }

func (c Coder) read(v Layout) error {
	c.reading = true
	if _, failed := c.run(v); failed {
		return ErrMalformed
	}
	return nil
}

// MarshalRow is Marshal for a row of a store. It fails if UnmarshalRow would, since a row that cannot be read
// would stop its program at every start.
func MarshalRow(dst []byte, v Layout) ([]byte, error) {
	dst, failed := Coder{buf: dst, stored: true}.run(v)
	if failed {
		return nil, ErrMalformed
	}
	return dst, nil
}

// UnmarshalRow is Unmarshal for a row of a store. The limits on numbers and lengths guard against peers, so they
// do not apply: a row reads back as it was written.
func UnmarshalRow(data []byte, v Layout) error { return Coder{buf: data, stored: true}.read(v) }

// More reports whether a further field is there to be coded.
func (c *Coder) More() bool { return !c.reading || len(c.buf) > 0 }

// Require fails a read, or the writing of a row, whose fields do not fit together.
func (c *Coder) Require(ok bool) {
	if (c.reading || c.stored) && !ok {
		c.failed, c.buf = true, nil
	}
}

func (c *Coder) take(n uint64) []byte {
	c.Require(n <= uint64(len(c.buf)))
	if c.failed || n == 0 {
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Uint codes a number.
func (c *Coder) Uint(v *uint64) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, *v)
		return
	}
	value, n := binary.Uvarint(c.buf)
	c.Require(n > 0)
	if n > 0 {
		*v, c.buf = value, c.buf[n:]
	}
}

// Int codes a number from 0 to most.
func Int[T ~int | ~int64 | ~uint8](c *Coder, v *T, most T) {
	wide := uint64(*v)
	c.Uint(&wide)
	c.Require(wide <= uint64(most) || c.stored && uint64(T(wide)) == wide)
	if c.reading && !c.failed {
		*v = T(wide)
	}
}

// Count codes a number that is not negative.
func (c *Coder) Count(v *int64) { Int(c, v, math.MaxInt64) }

// Flags codes booleans as the bits of one number, lowest first. Unknown bits are ignored.
func (c *Coder) Flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	c.Uint(&bits)
	if c.reading {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
	}
}

// Fixed codes bytes whose length both ends know.
func (c *Coder) Fixed(v []byte) {
	if c.reading {
		copy(v, c.take(uint64(len(v))))
	} else {
		c.buf = append(c.buf, v...)
	}
}

// Bytes codes a byte string. An empty one reads as nil.
func (c *Coder) Bytes(v *[]byte) {
	n := uint64(len(*v))
	c.Uint(&n)
	if c.reading {
		*v = c.take(n)
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// String codes text of at most the given length.
func (c *Coder) String(v *string, most int) {
	n := len(*v)
	Int(c, &n, most)
	if c.reading {
		*v = string(c.take(uint64(n)))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Name codes the name of a device, relay or cell.
func (c *Coder) Name(v *string) { c.String(v, maxName) }

// List codes at most the given number of items.
func List[T any](c *Coder, items *[]T, most int, code func(*T, *Coder)) {
	n := len(*items)
	Int(c, &n, most)
	if c.reading {
		c.Require(0 <= n && n <= len(c.buf))
		if c.failed || n == 0 {
			return
		}
		*items = make([]T, n)
	}
	for i := range *items {
		code(&(*items)[i], c)
	}
}

// Time codes a time since 1970, to the second. The zero time is 0.
func (c *Coder) Time(t *time.Time) {
	seconds := max(t.Unix(), 0)
	Int(c, &seconds, 1<<37)
	if c.reading && seconds > 0 {
		*t = time.Unix(seconds, 0).UTC()
	}
}
