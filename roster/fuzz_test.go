package roster_test

import (
	"bytes"
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
)

func seedWithVectors(f *testing.F) {
	for _, v := range readVectors(f).Cases {
		f.Add(readVector(f, v.Offered))
	}
}

// Whatever is accepted is newer, is of the same network, and can be stored and read back.
func FuzzAdvance(f *testing.F) {
	seedWithVectors(f)
	file := readVector(f, "held.roster")
	held := must(roster.Parse(file))
	f.Fuzz(func(t *testing.T, data []byte) {
		roster.Parse(data)
		next, err := held.Advance(data)
		if !bytes.Equal(held.Bytes(), file) {
			t.Fatal("the held bundle changed")
		}
		if err != nil {
			return
		}
		again, err := roster.Parse(next.Bytes())
		if err != nil || !bytes.Equal(again.Bytes(), next.Bytes()) || next.Rank() <= held.Rank() || next.Fingerprint() != held.Fingerprint() {
			t.Fatalf("accepted, with %v:\n%s", err, next.Bytes())
		}
	})
}

// A thief with the root key gets past the signature, so this target signs what it is given.
func FuzzSignedText(f *testing.F) {
	n := newNetwork(1, 2)
	held := n.sign(48)
	for _, v := range readVectors(f).Cases {
		notes, _ := roster.ReadNotes(readVector(f, v.Offered))
		for _, note := range notes {
			f.Add(note.Text)
		}
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		note := &roster.Note{Text: text}
		note.SignAsRoot(n.Root)
		roster.Extend(nil, note)
		next, err := held.Advance(note.Bytes())
		if err != nil {
			return
		}
		r := next.Roster
		if _, _, ok := r.Find(r.Cells[r.Home("amina")].Relays[2].Key); !ok {
			t.Fatal("a relay has no seat")
		}
		if _, err := roster.Sign(n.Records, r, n.Root); err != nil {
			t.Fatalf("what was read cannot be written: %v", err)
		}
	})
}

func FuzzParseKey(f *testing.F) {
	f.Add(newNetwork(1, 0).key().String())
	f.Fuzz(func(t *testing.T, s string) {
		if key, err := roster.ParseKey(s); err == nil && key.String() != strings.ToLower(strings.TrimSpace(s)) {
			t.Fatalf("%q is a second spelling of %s", s, key)
		}
	})
}
