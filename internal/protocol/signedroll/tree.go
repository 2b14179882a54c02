package signedroll

import (
	"crypto/sha256"
	"slices"
)

const (
	// A nonce's path need only resist preimages, since it is drawn after any root that a liar could replay.
	nonceNode = 16
	keyNode   = sha256.Size
)

// A tree is a Merkle tree's levels, from the leaves up.
type tree [][][]byte

func hash(size int, kind byte, left, right []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte{kind}, left, right))
	return sum[:size]
}

func newTree(size int, leaves [][]byte) tree {
	var level [][]byte
	for _, leaf := range leaves {
		level = append(level, hash(size, 0, leaf, nil))
	}
	for len(level)&(len(level)-1) != 0 {
		level = append(level, make([]byte, size))
	}
	t := tree{level}
	for len(level) > 1 {
		var next [][]byte
		for pair := range slices.Chunk(level, 2) {
			next = append(next, hash(size, 1, pair[0], pair[1]))
		}
		t, level = append(t, next), next
	}
	return t
}

func (t tree) root() []byte { return t[len(t)-1][0] }

func (t tree) path(index int) (path []byte) {
	for depth, level := range t[:len(t)-1] {
		path = append(path, level[index>>depth^1]...)
	}
	return path
}

// climb returns the root to which a path leads from a leaf.
func climb(size int, leaf []byte, index int, path []byte) []byte {
	node := hash(size, 0, leaf, nil)
	for sibling := range slices.Chunk(path, size) {
		if index&1 == 0 {
			node = hash(size, 1, node, sibling)
		} else {
			node = hash(size, 1, sibling, node)
		}
		index >>= 1
	}
	return node
}
