package live

import (
	"bytes"
	"testing"

	"tideline.example/driftwood/roster"
)

// A relay reads a note and a ticket from a caller's first bytes, before it knows who that is.
func FuzzHello(f *testing.F) {
	relay, ticket := roster.Key{1}, bytes.Repeat([]byte{7}, ticketSize)
	var known tickets
	known.add(roster.Key{2}, ticket)
	f.Add(helloOffering(f, helloNote{kind: canWait}.encode(relay, ticket)))
	f.Fuzz(func(t *testing.T, hello []byte) {
		note := decodeNote(relay, offeredName(hello))
		if again := readRefusal(relay, note.refusal(relay)); again != note {
			t.Fatalf("%+v came back as %+v", note, again)
		}
		if _, earned := known.sourceOf(offeredName(hello)); earned && !bytes.Contains(hello, ticket[:8]) {
			t.Fatal("a hello without the ticket has earned a place")
		}
	})
}
