package label

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

var id = proof.MessageID{1, 2, 3, 4, 5, 6, 7, 8}

// Mail that the first release stored is sealed again after an upgrade, under the same nonce.
func TestLabelsWithoutFieldsKeepTheirBytes(t *testing.T) {
	for text, l := range map[string]OldLabel{
		"00f403026869":                 {Parts: 1, Offset: 500, Data: []byte("hi")},
		"040700":                       {Parts: 1, Offset: -7},
		"01010203040506070800026869":   {Named: true, ID: id, Parts: 1, Data: []byte("hi")},
		"0301020304050607080302090178": {Named: true, ID: id, Parts: 3, Part: 2, Offset: 9, Data: []byte("x")},
	} {
		if got := hex.EncodeToString(l.Bytes()); got != text {
			t.Errorf("%+v is written as %s, want %s", l, got, text)
		}
		if got, err := ParseOld(l.Bytes()); err != nil || !reflect.DeepEqual(got, l) {
			t.Errorf("%s is read as %+v, %v", text, got, err)
		}
	}
}

func TestOnlyAnUnknownOddFieldMakesAMessageUnreadable(t *testing.T) {
	for kind, understood := range map[Kind]bool{AfterBreak: true, Unread: true, 1000: true, 1001: false} {
		sent := OldLabel{Parts: 1, Data: []byte("hi"), Fields: Fields{{kind, []byte("value")}}}
		got, err := ParseOld(sent.Bytes())
		if err != nil || !reflect.DeepEqual(got, sent) || got.Fields.Understood() != understood {
			t.Errorf("kind %d is read as %+v, %v, understood: %v", kind, got, err, got.Fields.Understood())
		}
	}
}

func TestANewerLayoutStillGivesItsID(t *testing.T) {
	text := (&OldLabel{Named: true, ID: id, Parts: 1, Data: []byte("hi")}).Bytes()
	text[0] |= 1 << 5
	if got, err := ParseOld(text); !errors.Is(err, ErrLayout) || !got.Named || got.ID != id || got.Data != nil {
		t.Fatalf("it is read as %+v, %v", got, err)
	}
}

func TestTheLargestLabelFitsInALetter(t *testing.T) {
	l := OldLabel{Named: true, Parts: Parts(MaxBody), Part: Parts(MaxBody) - 1, Offset: 1 << 50, Data: make([]byte, wire.MaxPart)}
	l.Fields = Fields{{Kind: 4, Value: make([]byte, MaxFieldBytes-4)}}
	letter := wire.OldLetter{Seq: 1, Body: proof.Key{}.Cipher().Seal(1, l.Bytes())}
	if err := wire.Unmarshal(wire.Marshal(nil, &letter), new(wire.OldLetter)); err != nil || !l.Fields.Fit() {
		t.Fatalf("fit: %v, %v", l.Fields.Fit(), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add((&OldLabel{Named: true, ID: id, Parts: 2, Part: 1, Fields: Fields{{Unread, []byte("x")}}}).Bytes(), uint64(1_800_000_000))
	f.Add((&OldLabel{Named: true, Part: 2, Parts: 3, Offset: -1 << 49}).Bytes(), uint64(1<<63))
	f.Fuzz(func(t *testing.T, text []byte, index uint64) {
		l, err := ParseOld(text)
		if err != nil {
			return
		}
		if l.Parts*wire.MaxPart > MaxBody || l.Part >= l.Parts {
			t.Fatalf("part %d of %d", l.Part, l.Parts)
		}
		if _, err := time.UnixMilli(l.Sent(index)).UTC().MarshalText(); err != nil {
			t.Fatal(err)
		}
		again, err := ParseOld(l.Bytes())
		if err != nil || !bytes.Equal(again.Bytes(), l.Bytes()) {
			t.Fatalf("%+v came back as %+v, %v", l, again, err)
		}
	})
}
