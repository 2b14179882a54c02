package label

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A message's id is a hash of its label, and mail that waits is sealed again after an upgrade.
func TestLabelsKeepTheirBytes(t *testing.T) {
	for text, l := range map[string]Label{
		"00f403026869":   {Sent: 500, Data: []byte("hi")},
		"01070001060178": {Sent: 7, Fields: Fields{{Reply, []byte("x")}}},
	} {
		if got := hex.EncodeToString(l.Bytes()); got != text {
			t.Errorf("%+v is written as %s, want %s", l, got, text)
		}
		if got, err := Parse(l.Bytes()); err != nil || !reflect.DeepEqual(got, l) {
			t.Errorf("%s is read as %+v, %v", text, got, err)
		}
	}
}

func TestOnlyAnUnknownOddFieldMakesAMessageUnreadable(t *testing.T) {
	for kind, understood := range map[Kind]bool{AfterBreak: true, Unread: true, 1000: true, 1001: false} {
		sent := Label{Data: []byte("hi"), Fields: Fields{{kind, []byte("value")}}}
		got, err := Parse(sent.Bytes())
		if err != nil || !reflect.DeepEqual(got, sent) || got.Fields.Understood() != understood {
			t.Errorf("kind %d is read as %+v, %v, understood: %v", kind, got, err, got.Fields.Understood())
		}
	}
}

func TestANewerLayoutIsNotMisread(t *testing.T) {
	text := (&Label{Data: []byte("hi")}).Bytes()
	text[0] = 2
	if got, err := Parse(text); !errors.Is(err, ErrLayout) || got.Data != nil {
		t.Fatalf("it is read as %+v, %v", got, err)
	}
}

func TestTheLargestLabelFitsInALetter(t *testing.T) {
	const saltAndTag = 12 + 16
	l := Label{Sent: lastSent, Data: make([]byte, wire.MaxPart), Fields: Fields{{Kind: 4, Value: make([]byte, MaxFieldBytes-4)}}}
	if size := len(l.Bytes()) + saltAndTag; size > wire.MaxSeal || !l.Fields.Fit() {
		t.Fatalf("%d bytes; the fields fit: %v", size, l.Fields.Fit())
	}
}

func FuzzParse(f *testing.F) {
	f.Add((&Label{Sent: 1_800_000_000_000, Fields: Fields{{Unread, []byte("x")}}}).Bytes())
	f.Add([]byte("\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00"))
	f.Fuzz(func(t *testing.T, text []byte) {
		l, err := Parse(text)
		if err != nil {
			return
		}
		if _, err := time.UnixMilli(l.Sent).UTC().MarshalText(); err != nil {
			t.Fatal(err)
		}
		again, err := Parse(l.Bytes())
		if err != nil || !bytes.Equal(again.Bytes(), l.Bytes()) {
			t.Fatalf("%+v came back as %+v, %v", l, again, err)
		}
	})
}
