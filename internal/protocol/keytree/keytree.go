// Package keytree derives many keys from one, in such a way that any of them can be erased and the rest kept.
//
// It is the tree of Goldreich, Goldwasser and Micali, used as a puncturable function. The two halves of a node's hash
// are its children's keys. To erase a leaf, its holder replaces the nodes above it by their siblings.
package keytree

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Key is the secret of one node.
type Key [16]byte

// A Leaf is the number of one, counted from the left.
type Leaf struct{ High, Low uint64 }

// maxHeight is the height of the tallest tree.
const maxHeight = 127

// Compare orders leaves from left to right.
func (l Leaf) Compare(other Leaf) int {
	return cmp.Or(cmp.Compare(l.High, other.High), cmp.Compare(l.Low, other.Low))
}

// Append appends 16 bytes that sort as the leaves do.
func (l Leaf) Append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, l.High), l.Low)
}

func (l Leaf) next() Leaf {
	low, carry := bits.Add64(l.Low, 1, 0)
	return Leaf{l.High + carry, low}
}

func (l Leaf) minus(other Leaf) Leaf {
	low, borrow := bits.Sub64(l.Low, other.Low, 0)
	return Leaf{l.High - other.High - borrow, low}
}

// A node gives the keys of 2^height leaves, from first on.
type node struct {
	first  Leaf
	height int
	key    Key
}

func (n node) last() Leaf {
	return Leaf{n.first.High | (1<<max(n.height-64, 0) - 1), n.first.Low | (1<<n.height - 1)}
}

const nodePrefix = "driftwood/3 tree\x00"

// children hashes the node's place with its key, so that one guess cannot be tried against many nodes.
func (n node) children() (left, right node) {
	var block [sha256.BlockSize]byte
	text := n.first.Append(append(append(block[:0], nodePrefix...), byte(n.height)))
	sum := sha256.Sum256(append(text, n.key[:]...))
	left = node{n.first, n.height - 1, Key(sum[:16])}
	return left, node{left.last().next(), n.height - 1, Key(sum[16:])}
}

// A Span holds the keys of a run of leaves, as the fewest nodes that give those and no others. The zero Span is empty.
// No method but Code changes one.
type Span struct {
	first, last Leaf
	keys        []Key // from left to right; the bounds imply each node's place
}

// New returns all the leaves of a tree.
func New(root Key, height int) Span {
	return Span{last: node{height: height}.last(), keys: []Key{root}}
}

// Empty reports whether the span has no leaf.
func (s Span) Empty() bool { return len(s.keys) == 0 }

// Nodes counts the keys that the span holds.
func (s Span) Nodes() int { return len(s.keys) }

// First is the leftmost leaf of a span that is not empty.
func (s Span) First() Leaf { return s.first }

// Last is the rightmost.
func (s Span) Last() Leaf { return s.last }

// Has reports whether the span gives a leaf's key.
func (s Span) Has(leaf Leaf) bool {
	return !s.Empty() && s.first.Compare(leaf) <= 0 && leaf.Compare(s.last) <= 0
}

// nodeAt is the place of the largest node that starts at a leaf and ends within the span.
func (s Span) nodeAt(first Leaf) node {
	aligned := bits.TrailingZeros64(first.Low)
	if first.Low == 0 {
		aligned += bits.TrailingZeros64(first.High)
	}
	leaves := s.last.minus(first).next()
	fits := bits.Len64(leaves.Low) - 1
	if leaves.High != 0 {
		fits = 64 + bits.Len64(leaves.High) - 1
	}
	return node{first: first, height: min(aligned, fits)}
}

// above finds the node that gives one of the span's leaves.
func (s Span) above(leaf Leaf) (n node, at int) {
	for n = s.nodeAt(s.first); n.last().Compare(leaf) < 0; at++ {
		n = s.nodeAt(n.last().next())
	}
	n.key = s.keys[at]
	return n, at
}

// Split returns the key of a leaf that the span has, and the leaves on either side. Neither side gives that key.
func (s Span) Split(leaf Leaf) (before Span, key Key, after Span) {
	n, at := s.above(leaf)
	// Both sides share one list, which they fill from its two ends.
	keys := make([]Key, len(s.keys)-1+n.height)
	low, high := copy(keys, s.keys[:at]), at+n.height
	copy(keys[high:], s.keys[at+1:])
	for n.height > 0 {
		left, right := n.children()
		if leaf.Compare(right.first) < 0 {
			high--
			n, keys[high] = left, right.key
		} else {
			n, keys[low] = right, left.key
			low++
		}
	}
	if low > 0 {
		before = Span{s.first, leaf.minus(Leaf{Low: 1}), keys[:low:low]}
	}
	if high < len(keys) { // it is copied, or whoever keeps it would keep the other side in memory too
		after = Span{leaf.next(), s.last, slices.Clone(keys[high:])}
	}
	return before, n.key, after
}

// After returns the leaves that come after one.
func (s Span) After(leaf Leaf) Span {
	switch {
	case s.Empty() || leaf.Compare(s.last) >= 0:
		return Span{}
	case leaf.Compare(s.first) < 0:
		return s
	}
	if n, at := s.above(leaf); n.last() == leaf {
		return Span{leaf.next(), s.last, slices.Clone(s.keys[at+1:])}
	}
	_, _, after := s.Split(leaf)
	return after
}

// Cut returns the leaves of the first so many nodes, and the rest.
func (s Span) Cut(nodes int) (front, rest Span) {
	if len(s.keys) <= nodes {
		return s, Span{}
	}
	n := s.nodeAt(s.first)
	for range nodes - 1 {
		n = s.nodeAt(n.last().next())
	}
	return Span{s.first, n.last(), s.keys[:nodes:nodes]}, Span{n.last().next(), s.last, s.keys[nodes:]}
}

// Code lists the span. One whose keys do not fit its bounds does not parse.
func (s *Span) Code(c *wire.Coder) {
	wire.List(c, &s.keys, 2*maxHeight, func(key *Key, c *wire.Coder) { c.Fixed(key[:]) })
	if s.Empty() {
		return
	}
	c.Uint(&s.first.High)
	c.Uint(&s.first.Low)
	c.Uint(&s.last.High)
	c.Uint(&s.last.Low)
	c.Require(s.first.Compare(s.last) <= 0 && s.last.High>>(maxHeight-64) == 0 && s.countNodes() == len(s.keys))
}

func (s Span) countNodes() (count int) {
	for first := s.first; first.Compare(s.last) <= 0; count++ {
		first = s.nodeAt(first).last().next()
	}
	return count
}
