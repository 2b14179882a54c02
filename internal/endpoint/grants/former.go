package grants

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// FormerKeys open the mail of a phone that has been replaced. They come from its backup, and so also open mail that
// it has deleted since. They must therefore never be stored.
type FormerKeys struct {
	Identity *card.Identity
	seed     []keytree.Span
	trees    map[treeName][]keytree.Span
}

// ReadFormerKeys takes the keys out of a phone's store.
func ReadFormerKeys(store host.Store, id *card.Identity) *FormerKeys {
	k := &FormerKeys{Identity: id, trees: make(map[treeName][]keytree.Span)}
	for _, row := range record.Values[spanRow](store, []byte{rows.SeedTable}, nil) {
		k.seed = append(k.seed, row.keys)
	}
	for _, table := range []byte{rows.TreeTable, rows.SkippedKeyTable} {
		for key, row := range record.Values[spanRow](store, []byte{table}, nil) {
			name := treeName(binary.BigEndian.Uint64(key[1:]))
			k.trees[name] = append(k.trees[name], row.keys)
		}
	}
	return k
}

// Open returns what a letter seals, as letter.Box.Open does.
func (k *FormerKeys) Open(l *wire.Letter, from *card.Card) (letter.Salt, []byte, error) {
	box, err := letter.OpenBox(l, from, k.Identity)
	if err != nil {
		return letter.Salt{}, nil, err
	}
	name := newTrees(nil, k.Identity).nameOf(from.Key)
	spans := k.trees[name]
	if root, unmet := leafIn(k.seed, keytree.Leaf{Low: uint64(name)}); unmet {
		spans = append([]keytree.Span{keytree.New(root, letter.TreeHeight)}, spans...)
	}
	if !letter.IsTicked(l) {
		return box.Open(l)
	}
	// A seed that was renewed has the roots of older trees too, so more than one span may have the leaf.
	tick := letter.TickIn(l)
	for i := range spans {
		if secret, found := leafIn(spans[i:i+1], tick.Leaf(l.ID)); found {
			if salt, text, err := box.OpenUnder(letter.NewMessageKey(tick, l.ID, secret), l); err == nil {
				return salt, text, nil
			}
		}
	}
	return letter.Salt{}, nil, letter.ErrFalse
}

func leafIn(spans []keytree.Span, leaf keytree.Leaf) (secret keytree.Key, found bool) {
	for _, span := range spans {
		if span.Has(leaf) {
			_, secret, _ = span.Split(leaf)
			return secret, true
		}
	}
	return secret, false
}
