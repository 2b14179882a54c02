package letter

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A recipient has a tree of keys for each sender. A message's leaf is named by a tick, and then by the start of its id.
// Ticks rise, so a sender can erase all up to the last. Two copies of a sender may use one tick, and the ids keep them apart.

// A Tick is a date in units of 65,536 microseconds. Zero is none.
type Tick uint64

const (
	tickSize  = 5
	tickShift = 16

	// TreeHeight is that of one sender's tree.
	TreeHeight = 8*tickSize + 64
)

// TickOf is the tick in which a date lies.
func TickOf(date wire.Date) Tick { return Tick(date >> tickShift) }

// Leaf names the key of a message that is sealed at this tick.
func (t Tick) Leaf(id wire.ID) keytree.Leaf {
	return keytree.Leaf{High: uint64(t), Low: binary.BigEndian.Uint64(id[:])}
}

// LastLeaf is the rightmost of the tick's leaves.
func (t Tick) LastLeaf() keytree.Leaf { return keytree.Leaf{High: uint64(t), Low: math.MaxUint64} }

// FirstWholeTick is the lowest tick of which a span has the first leaf.
func FirstWholeTick(s keytree.Span) Tick { return Tick(max(s.First().High+min(s.First().Low, 1), 1)) }

func (t Tick) bytes() []byte { return binary.BigEndian.AppendUint64(nil, uint64(t))[8-tickSize:] }

// IsTicked reports whether a letter is also sealed under a message key.
func IsTicked(l *wire.Letter) bool {
	return l.Form == wire.Ticked || l.Form == wire.Shared && TickIn(l) != 0
}

// TickIn reads the tick of such a letter.
func TickIn(l *wire.Letter) Tick {
	var wide [8]byte
	copy(wide[len(wide)-tickSize:], l.Seal)
	return Tick(binary.BigEndian.Uint64(wide[:]))
}

// A MessageKey serves every sealing of one message for one phone, so erasing one leaf closes them all. It serves no other
// message, so a thief who finds it cannot use up that leaf. The zero MessageKey is none.
type MessageKey struct {
	Tick   Tick
	Secret keytree.Key
}

// NewMessageKey takes the key of the leaf that the tick and the id name.
func NewMessageKey(tick Tick, id wire.ID, leaf keytree.Key) MessageKey {
	mac := hmac.New(sha256.New, leaf[:])
	mac.Write(append([]byte("driftwood/3 message key\x00"), id[:]...))
	return MessageKey{tick, keytree.Key(mac.Sum(nil))}
}

// IsZero reports whether there is no key.
func (k MessageKey) IsZero() bool { return k.Tick == 0 }

func (k *MessageKey) Code(c *wire.Coder) {
	c.Uint((*uint64)(&k.Tick))
	if !k.IsZero() {
		c.Fixed(k.Secret[:])
	}
}

func (k MessageKey) lock() lock {
	if k.IsZero() {
		return lock{form: wire.Boxed}
	}
	secret := k.Secret
	return lock{wire.Ticked, k.Tick.bytes(), secret[:]}
}

// SealUnder is Seal for a Ticked letter or, with the zero key, just Seal.
func (b *Box) SealUnder(key MessageKey, l *wire.Letter, salt Salt, label []byte) {
	b.seal(l, key.lock(), salt, label)
}

// OpenUnder opens what SealUnder or SealShared has sealed with the same key.
func (b *Box) OpenUnder(key MessageKey, l *wire.Letter) (salt Salt, label []byte, err error) {
	if l.Form == wire.Shared {
		text, opened := b.openShared(key, l)
		return b.split(l, text, opened)
	}
	return b.open(l, key.lock())
}
