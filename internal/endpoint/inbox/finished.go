package inbox

import (
	"bytes"

	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Record is how far a former phone had come with each message, by its backup. It outlives that store.
// The owners may still keep a letter that the phone had, if its ack reached only one of them.
type Record struct {
	ledger   ledger
	finished map[string]bool // by knownKey
}

// ReadRecord reads that from a store.
func ReadRecord(store host.Store, former *card.Identity, awaited []*Awaited) *Record {
	r := &Record{newLedger(nil, former), make(map[string]bool)}
	for key, mark := range record.Rows(store, []byte{rows.KnownTable}, nil) {
		r.finished[string(key)] = !bytes.Equal(mark, lackedMark)
	}
	for _, a := range awaited {
		r.finished[string(r.ledger.knownKey(a.message.Peer, a.ID()))] = false
	}
	for c := range fetch.Owed(store) { // a resend has no row of its own, and may have the only copy of a file
		r.finished[string(r.ledger.knownKey(c.From, c.Message))] = false
	}
	return r
}

// Acknowledged reports whether any store of that phone had taken a message.
func (r *Record) Acknowledged(from string, id wire.ID) bool {
	_, known := r.finished[string(r.ledger.knownKey(from, id))]
	return known
}

// Finished reports whether the very store of the backup had taken it, and awaited none of its files.
func (r *Record) Finished(from string, id wire.ID) bool {
	return r.finished[string(r.ledger.knownKey(from, id))]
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
