package letter

import (
	"cmp"
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Together reports whether two letters were sealed by one call of SealShared.
func Together(a, b *wire.Letter) bool {
	return a.Form == wire.Shared && b.Form == wire.Shared && a.Sig == b.Sig && a.Box == b.Box
}

// CompareLeaves gives letters that are Together the order in which Pack takes them.
func CompareLeaves(a, b *wire.Letter) int { return cmp.Compare(a.Seal[tickSize], b.Seal[tickSize]) }

// Pack bundles any of the letters that are Together. Of the others it shows only hashes, so those can still be cancelled.
func Pack(letters []*wire.Letter) *wire.Bundle {
	seals, f := make([]sharedSeal, len(letters)), &wire.Bundle{Box: letters[0].Box, Sig: letters[0].Sig}
	for i, l := range letters {
		seals[i], _ = sharedSealOf(l)
		f.Letters = append(f.Letters, wire.Bundled{
			Leaf: seals[i].leaf, Again: l.Again, Break: l.Break, To: l.To, ToKey: l.ToKey, Date: l.Date, ID: l.ID, After: l.After,
			Follows: l.Follows, Waited: l.Waited, Tick: uint64(seals[i].tick), Own: seals[i].own,
		})
	}
	f.Depth, f.Body = len(seals[0].path), seals[0].body
	eachGap(seals, f.Depth, func(level int, of *sharedSeal) { f.Nodes = append(f.Nodes, of.path[level]) })
	return f
}

// BundledSize is about what a Shared letter adds to a bundle.
func BundledSize(l *wire.Letter) int {
	const fixed = 3 + len(l.ToKey) + len(l.ID)
	size := fixed + len(l.To)*2/3 + int(binary.BigEndian.Uint16(l.Seal[tickSize+2:]))
	if !l.After.IsZero() {
		size += wire.RefSize
	}
	return size
}

// Unpack returns the letters that a device has bundled, or nil if the bundle is malformed. It checks no signature.
func Unpack(f *wire.Bundle, from string, fromKey wire.KeyID) []*wire.Letter {
	letters, seals, total := make([]*wire.Letter, len(f.Letters)), make([]sharedSeal, len(f.Letters)), 0
	for i, b := range f.Letters {
		size := SharedOverhead + len(b.Own) + len(f.Body)
		total += size
		if i > 0 && b.Leaf <= f.Letters[i-1].Leaf {
			return nil
		}
		if b.Leaf>>f.Depth != 0 || b.Tick>>(8*tickSize) != 0 || len(b.Own) < bodyKeySize || size > wire.MaxSeal || total > wire.MostUnpacked {
			return nil
		}
		letters[i] = &wire.Letter{
			Form: wire.Shared, Again: b.Again, Break: b.Break, Route: wire.Route{From: from, FromKey: fromKey, To: b.To, ToKey: b.ToKey},
			Box: f.Box, Date: b.Date, ID: b.ID, After: b.After, Follows: b.Follows, Waited: b.Waited, Sig: f.Sig,
		}
		seals[i] = sharedSeal{tick: Tick(b.Tick), leaf: b.Leaf, own: b.Own, body: f.Body}
	}
	gaps := 0
	eachGap(seals, f.Depth, func(int, *sharedSeal) { gaps++ })
	if gaps != len(f.Nodes) || len(letters) == 0 {
		return nil
	}
	nodes := f.Nodes
	growPaths(letters, seals, f.Depth, func() (next wire.Node) {
		next, nodes = nodes[0], nodes[1:]
		return next
	})
	for i, l := range letters {
		l.Seal = seals[i].bytes()
	}
	return letters
}
