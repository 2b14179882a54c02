package pouch

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
	"tideline.example/driftwood/roster"
)

func FuzzLayouts(f *testing.F) {
	for _, frame := range wiretest.Smallest() {
		f.Add(wire.Marshal(nil, &Pouch{Mail: []wire.Frame{frame}}))
		f.Add(wire.Marshal(nil, &Reply{Frames: []wire.Frame{frame}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wiretest.RoundTrip(t, data, func() []wire.Layout { return []wire.Layout{new(Packet), new(Entry)} })
		// A frame of an unknown type is read as nil, and is never written again.
		var p Pouch
		if wire.Unmarshal(data, &p) == nil && !slices.Contains(slices.Concat(p.Echoed, p.Mail), nil) {
			wiretest.RoundTrip(t, data, func() []wire.Layout { return []wire.Layout{new(Pouch)} })
		}
		var r Reply
		if wire.Unmarshal(data, &r) == nil && !slices.Contains(slices.Concat(r.Echoed, r.Frames), nil) {
			wiretest.RoundTrip(t, data, func() []wire.Layout { return []wire.Layout{new(Reply)} })
		}
	})
}

// Anybody can seal any bytes to a relay.
func FuzzOpen(f *testing.F) {
	relay := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	point, _ := curve.PublicOf(roster.KeyOf(relay))
	public := must(hpke.DHKEM(ecdh.X25519()).NewPublicKey(point[:]))
	unsigned := wire.Marshal(make([]byte, ed25519.SignatureSize), newSample(f).pouch)
	f.Add(must(pad(unsigned))[:lengthSize+len(unsigned)])
	f.Fuzz(func(t *testing.T, padded []byte) {
		sealed := must(hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), info(ID{}, roster.KeyOf(relay)), padded))
		opened, err := Open(sealed, relay, ID{})
		if err != nil {
			return
		}
		if _, sound := curve.PublicOf(opened.Signer); sound {
			t.Errorf("a pouch opens that %v has not signed", opened.Signer)
		}
	})
}

// The sums are no secret, so the bytes are also tried as a record that has the right one.
func FuzzStick(f *testing.F) {
	b, entry := newBundle(), &Entry{Pouch: Set{ID{1}, []Copy{{Relay: roster.Key{2}, Sealed: []byte("sealed")}}}}
	f.Add(stickOf(b, entry))
	f.Add(wire.Marshal(nil, entry))
	f.Fuzz(func(t *testing.T, data []byte) {
		var summed bytes.Buffer
		w := NewStickWriter(&summed, b)
		w.record(data)
		must(0, w.Close())
		for _, file := range [][]byte{data, summed.Bytes()} {
			if _, _, err := readAll(file, b); err != nil && !errors.Is(err, ErrBadStick) {
				t.Errorf("%v names no cause", err)
			}
		}
	})
}

func FuzzPipe(f *testing.F) {
	packet := wire.Marshal(nil, &Packet{Kind: Collect})
	f.Add(wire.Marshal(nil, &Reply{Frames: []wire.Frame{
		&wire.PouchPiece{Data: packet[:9]}, &wire.PouchPiece{Confirmed: leastWindow}, &wire.PouchPiece{Offset: 9, Last: true, Data: packet[9:]},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var heard Reply // only for its list of frames
		if wire.Unmarshal(data, &heard) != nil {
			return
		}
		p := NewPipe(func(wire.Frame) {}, func() time.Duration { return 0 })
		p.Send(&Packet{Set: Set{Copies: []Copy{{Sealed: make([]byte, 5000)}}}})
		for _, frame := range heard.Frames {
			if piece, ok := frame.(*wire.PouchPiece); ok {
				p.Take(piece)
			}
			if p.Backlog() < p.flying || p.flying < 0 || p.Buffered() > len(data) {
				t.Fatalf("%d bytes fly of a backlog of %d, and %d are buffered", p.flying, p.Backlog(), p.Buffered())
			}
		}
	})
}
