package devicetest

import (
	"sync/atomic"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// DropLookupsWhile is a RelayLayer for relays that say nothing of keys while they are silent.
func DropLookupsWhile(silent *atomic.Bool) host.Layer {
	return func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		return lookupDropper{start(h), silent}
	}
}

type lookupDropper struct {
	host.Machine
	silent *atomic.Bool
}

func (d lookupDropper) Received(link host.Link, f wire.Frame) {
	if _, is := f.(*wire.Lookup); !is || !d.silent.Load() {
		d.Machine.Received(link, f)
	}
}
