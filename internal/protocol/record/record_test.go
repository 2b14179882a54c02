package record_test

import (
	"reflect"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

type limited struct {
	name    string
	count   int64
	numbers []uint64
	unsound bool
}

func (l *limited) Code(c *wire.Coder) {
	c.Name(&l.name)
	c.Count(&l.count)
	wire.List(c, &l.numbers, 2, func(n *uint64, c *wire.Coder) { c.Uint(n) })
	c.Flags(&l.unsound)
	c.Require(!l.unsound)
}

func TestARowPastAPeersLimitsReadsBackWhole(t *testing.T) {
	store, key := envtest.New(t, 1).Store, []byte("row")
	for _, written := range []limited{{name: strings.Repeat("n", 1000)}, {count: -1}, {numbers: []uint64{1, 2, 3}}} {
		store.Put(key, wire.Marshal(nil, &written))
		var read limited
		if record.Get(store, key, &read); !reflect.DeepEqual(read, written) {
			t.Errorf("%v reads as %v", written, read)
		}
		if wire.Unmarshal(store.Get(key), &read) == nil {
			t.Errorf("%v would be taken from a peer", written)
		}
	}
}

func TestARowThatWouldNotReadBackIsNeverStored(t *testing.T) {
	store, key := envtest.New(t, 1).Store, []byte("row")
	defer func() {
		if recover() == nil || store.Get(key) != nil {
			t.Error("it was stored")
		}
	}()
	record.Put(store, key, &limited{unsound: true})
}
