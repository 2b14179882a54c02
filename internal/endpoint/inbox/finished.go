package inbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// ReadFinished returns a test of whether a former phone's store had taken a message, and awaited none of its files.
// The owners may still keep its letter, if that phone's ack reached only one of them. The test outlives the store.
func ReadFinished(store host.Store, former *card.Identity, awaited []*Awaited) func(from string, id wire.ID) bool {
	l, known := newLedger(store, former), make(map[string]bool)
	for key := range record.Rows(store, []byte{rows.KnownTable}, nil) {
		known[string(key)] = true
	}
	for _, a := range awaited {
		delete(known, string(l.knownKey(a.message.Peer, a.ID())))
	}
	return func(from string, id wire.ID) bool { return known[string(l.knownKey(from, id))] }
}

// NoteFinished keeps what a backup has shown of one message. Its sender never got the ack either, and may send it again.
// It is then shown, since the user may not have seen it, and marked.
func (in *Inbox) NoteFinished(from string, id wire.ID) {
	in.ledger.noteClaimAnswer(from, id, wire.Acked)
}

func (in *Inbox) wasFinishedByFormer(l *wire.Letter) (finished bool) {
	if l.Again {
		_, finished = in.ledger.claimAnswer(l.From, l.ID)
	}
	return finished
}
