package outbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Converted message is one that an earlier release had not delivered.
type Converted struct {
	Pos     uint64
	Message rows.Message // as it is to be stored and sealed. Its LongID stays zero, so it keeps the id that it has shown.
	Text    []byte       // what its letter carries of the body
	Salt    letter.Salt
	ToKey   wire.KeyID // that it was sealed to, AnyKey, or zero

	Saved    bool // it is shown as saved, and stays so unless its recipient is replaced
	Left     bool // it can no longer be cancelled
	Unspared bool // Shelf.Sent has been called for its blobs
}

// AnyKey marks a draft, which a lost copy of the store may have sealed to any key that its recipient has had. Its
// stream waits as for a replacement.
var AnyKey = wire.KeyID{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// Convert writes the rows of a converted message, whose blobs the shelf must hold already. The next Load finds it, and
// its letter is marked as a possible repeat. Convert may be called again for the same message.
func Convert(store host.Store, sender roster.Key, old Converted) {
	m := &message{pos: old.Pos, row: old.Message, waitingRow: waitingRow{
		salt: old.Salt, toKey: old.ToKey, saved: old.Saved, left: old.Left || old.Saved, unspared: old.Unspared,
	}}
	if len(old.Text) > 0 {
		store.Put(m.copyKey(), old.Text)
	}
	m.insert(store, old.Text, m.name(sender, old.Text))
}
