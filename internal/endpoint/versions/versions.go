// Package versions notes that a device's home relays speak another protocol than it does, so that its user is
// told to upgrade and not to try another network. The note is stored, since a status may be read offline.
package versions

import (
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Watch follows the dials to a device's home relays.
type Watch struct {
	env     *env.Env
	byRelay map[roster.Key]host.Mismatch
	note    note
}

// A note is what two home relays last agreed on.
type note struct {
	protocol int // this device's newest, then
	mismatch host.Mismatch
}

func (n *note) Code(c *wire.Coder) {
	wire.Int(c, &n.protocol, 255)
	wire.Int(c, &n.mismatch, host.PeerTooNew)
}

var noteKey = []byte{rows.VersionTable}

// Load drops a note that another program made.
func Load(env *env.Env) *Watch {
	w := &Watch{env: env, byRelay: make(map[roster.Key]host.Mismatch)}
	record.Get(env.Store, noteKey, &w.note)
	if w.note.protocol != wire.NewestProtocol {
		w.note = note{protocol: wire.NewestProtocol}
	}
	return w
}

// Dialled takes the error with which a dial or a link has ended, or nil for a link that has opened.
func (w *Watch) Dialled(relay roster.Key, err error) {
	mismatch := host.MismatchOf(err)
	if err != nil && mismatch == host.NoMismatch {
		return
	}
	w.byRelay[relay] = mismatch
	counts := make(map[host.Mismatch]int)
	for _, home := range w.env.Home().Relays {
		if found, answered := w.byRelay[home.Key]; answered {
			counts[found]++
		}
	}
	if counts[mismatch] >= 2 && mismatch != w.note.mismatch {
		w.note.mismatch = mismatch
		record.Put(w.env.Store, noteKey, &w.note)
	}
}

// Advice is empty unless the relays and this program do not match.
func (w *Watch) Advice() string {
	switch w.note.mismatch {
	case host.PeerTooOld:
		return "this device's relays run an older Driftwood than it does, so its messages wait here until your operator upgrades them"
	case host.PeerTooNew:
		return "this device's relays run a newer Driftwood than it does, so its messages wait here until you install that release"
	}
	return ""
}
