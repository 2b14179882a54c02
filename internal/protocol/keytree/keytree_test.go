package keytree

import (
	"crypto/sha256"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

// pathTo derives a leaf as the manual says, with none of the package's arithmetic. It returns the keys from the root down.
func pathTo(root Key, height int, leaf Leaf) []Key {
	number, path := new(big.Int).SetBytes(leaf.Append(nil)), []Key{root}
	for ; height > 0; height-- {
		first := new(big.Int).Lsh(new(big.Int).Rsh(number, uint(height)), uint(height))
		sum := sha256.Sum256(slices.Concat([]byte("driftwood/3 tree\x00"), []byte{byte(height)}, first.FillBytes(make([]byte, 16)), path[len(path)-1][:]))
		path = append(path, Key(sum[16*number.Bit(height-1):]))
	}
	return path
}

func stored(t *testing.T, s Span) (read Span) {
	t.Helper()
	if err := wire.Unmarshal(wire.Marshal(nil, &s), &read); err != nil {
		t.Fatalf("the span from %v to %v does not parse: %v", s.first, s.last, err)
	}
	return read
}

func TestErasingALeafLeavesNoNodeAboveItAndEveryOtherLeaf(t *testing.T) {
	chance, root := rand.New(rand.NewPCG(1, 2)), Key{7}
	var small []Leaf
	for _, n := range chance.Perm(64) {
		small = append(small, Leaf{Low: uint64(n)})
	}
	tall := []Leaf{{}, {0, 1<<64 - 1}, {1, 0}, {1<<40 - 1, 1<<64 - 1}}
	for range 40 {
		tall = append(tall, Leaf{chance.Uint64N(4), chance.Uint64()}, Leaf{chance.Uint64N(1 << 40), chance.Uint64()})
	}
	for height, leaves := range map[int][]Leaf{6: small, 104: tall} {
		spans, erased := []Span{New(root, height)}, make(map[Key]bool)
		for _, leaf := range leaves {
			at := slices.IndexFunc(spans, func(s Span) bool { return s.Has(leaf) })
			before, key, after := spans[at].Split(leaf)
			front, rest := before.Cut(1 + chance.IntN(4))
			spans = slices.Replace(spans, at, at+1, stored(t, front), stored(t, rest), stored(t, after))
			path := pathTo(root, height, leaf)
			if key != path[height] {
				t.Fatalf("leaf %v has the wrong key", leaf)
			}
			for _, key := range path {
				erased[key] = true
			}
			for _, s := range spans {
				if s.Has(leaf) || slices.ContainsFunc(s.keys, func(key Key) bool { return erased[key] }) {
					t.Fatalf("after leaf %v, a span still gives an erased key", leaf)
				}
			}
		}
	}
}

func TestAfterKeepsJustTheLaterLeaves(t *testing.T) {
	root := Key{9}
	span := New(root, 5).After(Leaf{Low: 2})
	for cut := range uint64(34) {
		rest := stored(t, span.After(Leaf{Low: cut}))
		for n := range uint64(34) {
			leaf, want := Leaf{Low: n}, n > max(cut, 2) && n < 32
			if rest.Has(leaf) != want {
				t.Fatalf("after %d, it has leaf %d: %v", cut, n, !want)
			}
			if !want {
				continue
			}
			if _, key, _ := rest.Split(leaf); key != pathTo(root, 5, leaf)[5] {
				t.Fatalf("after %d, leaf %d has the wrong key", cut, n)
			}
		}
	}
}

// A span comes from another device, so no bytes may make one that panics.
func FuzzSpan(f *testing.F) {
	before, _, after := New(Key{1}, maxHeight).Split(Leaf{5, 77})
	f.Add(wire.Marshal(nil, &before), uint64(3), uint64(9))
	f.Add(wire.Marshal(nil, &after), uint64(1<<63-1), uint64(1<<64-1))
	f.Fuzz(func(t *testing.T, data []byte, high, low uint64) {
		var s Span
		if wire.Unmarshal(data, &s) != nil {
			return
		}
		leaf := Leaf{high, low}
		stored(t, s.After(leaf))
		if s.Has(leaf) {
			before, _, _ := s.Split(leaf)
			stored(t, before)
		}
	})
}

func BenchmarkSplit(b *testing.B) {
	span := New(Key{1}, 104).After(Leaf{1 << 34, 1<<64 - 1})
	for b.Loop() {
		span.Split(Leaf{1<<34 + 100_000, 0x5555555555555555})
	}
}
