package pouch

import (
	"bytes"
	"crypto/rand"
	"reflect"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func newBundle() *roster.Bundle {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	return rostertest.New(rand.Reader, "test").Sign(roster.Roster{Cells: cells})
}

func stickOf(b *roster.Bundle, entries ...*Entry) []byte {
	var file bytes.Buffer
	w := NewStickWriter(&file, b)
	for _, e := range entries {
		w.Add(e)
	}
	must(0, w.Close())
	return file.Bytes()
}

func readAll(file []byte, b *roster.Bundle) (entries []*Entry, update []byte, err error) {
	update, err = ReadStick(bytes.NewReader(file), b, func(e *Entry) error { entries = append(entries, e); return nil })
	return entries, update, err
}

func TestAStickIsReadWholeOrRefusedWithItsCause(t *testing.T) {
	b, set := newBundle(), Set{ID{1}, []Copy{{Relay: roster.Key{2}, Sealed: []byte("sealed")}}}
	entry := &Entry{Slot: Slot{3}, Pouch: set, Replies: set, RepliedAt: time.Unix(1_900_000_000, 0).UTC()}
	file := stickOf(b, entry, entry)
	entries, update, err := readAll(file, b)
	if err != nil || !reflect.DeepEqual(entries, []*Entry{entry, entry}) || must(roster.Parse(update)).Sum() != b.Sum() {
		t.Fatalf("read %v, %v", entries, err)
	}
	for at := range file {
		altered := slices.Clone(file)
		altered[at] ^= 1
		if _, _, err := readAll(altered, b); err == nil {
			t.Fatalf("damage at byte %d went unseen", at)
		}
		if _, _, err := readAll(file[:at], b); err != errShortStick {
			t.Fatalf("a cut at byte %d gave %v", at, err)
		}
	}
	for want, other := range map[error][]byte{
		errNotAStick:    []byte("hi"),
		errNewerStick:   []byte("driftwood pouches 2\nand more"),
		errForeignStick: stickOf(newBundle()),
		errDamagedStick: slices.Concat(file, file),
		ErrLargeStick:   stickOf(b, slices.Repeat([]*Entry{entry}, MaxEntries+1)...),
	} {
		if _, _, err := readAll(other, b); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
