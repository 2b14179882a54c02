package letter

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// One signature covers the root of a Merkle tree of letters. Each hash takes in the tree's box and its own place, as in
// SPHINCS+, so a forger has one target for each try, and 16 bytes suffice ("Batch Signatures, Revisited", CT-RSA 2024).

const (
	leafPrefix = "driftwood/5 leaf\x00"
	nodePrefix = "driftwood/5 node\x00"
	rootPrefix = "driftwood/5 root\x00"
)

// leafOf covers all that is the letter's own. That includes a wrapped key, so no other recipient can test a guess at the name.
func leafOf(l *wire.Letter, s *sharedSeal) wire.Node {
	text := wire.Marshal(append(append(make([]byte, 0, 256), leafPrefix...), byte(s.leaf)), (*header)(l))
	sum := sha256.Sum256(append(append(text, s.tick.bytes()...), s.own...))
	return wire.Node(sum[:])
}

func parentOf(box *[32]byte, level, place int, left, right wire.Node) wire.Node {
	var buf [96]byte
	text := append(append(append(buf[:0], nodePrefix...), box[:]...), byte(level), byte(place))
	sum := sha256.Sum256(append(append(text, left[:]...), right[:]...))
	return wire.Node(sum[:])
}

// rootText is what the sender signs.
func rootText(l *wire.Letter, s *sharedSeal) []byte {
	node := leafOf(l, s)
	for level, sibling := range s.path {
		pair := [2]wire.Node{node, sibling}
		right := s.leaf >> level & 1
		node = parentOf(&l.Box, level, s.leaf>>level/2, pair[right], pair[1-right])
	}
	body := sha256.Sum256(s.body)
	return slices.Concat([]byte(rootPrefix), l.Box[:], []byte{byte(len(s.path))}, node[:], body[:])
}

// eachGap visits the nodes that are on the paths of some leaves, and that those leaves do not give. The places must
// rise. Each visit names one of the leaves whose path has the node at that level.
func eachGap(seals []sharedSeal, depth int, visit func(level int, of *sharedSeal)) {
	for level := range depth {
		for i := 0; i < len(seals); {
			first, parent := &seals[i], seals[i].leaf>>level/2
			for i < len(seals) && seals[i].leaf>>level/2 == parent {
				i++
			}
			if first.leaf>>level == seals[i-1].leaf>>level {
				visit(level, first)
			}
		}
	}
}

// growPaths gives each of some letters its path. Gap supplies what eachGap lists, in that order.
func growPaths(letters []*wire.Letter, seals []sharedSeal, depth int, gap func() wire.Node) {
	var levels [wire.MostTreeDepth + 1][]wire.Node
	for level := range depth + 1 {
		levels[level] = make([]wire.Node, 1<<(depth-level))
	}
	for i := range seals {
		levels[0][seals[i].leaf] = leafOf(letters[i], &seals[i])
		seals[i].path = make([]wire.Node, depth)
	}
	eachGap(seals, depth, func(level int, of *sharedSeal) { levels[level][of.leaf>>level^1] = gap() })
	for level, nodes := range levels[:depth] {
		done := -1
		for i := range seals {
			place := seals[i].leaf >> level
			seals[i].path[level] = nodes[place^1]
			if parent := place / 2; parent != done {
				levels[level+1][parent], done = parentOf(&letters[i].Box, level, parent, nodes[2*parent], nodes[2*parent+1]), parent
			}
		}
	}
}
