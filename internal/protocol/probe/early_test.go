package probe

import (
	"crypto/ed25519"
	"testing"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func relayKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), n))
}

func TestOnlyItsRelayReadsOrAnswersAnEarlyGreeting(t *testing.T) {
	greeting := &Early{Name: "amina", Version: 7, Serial: 9}
	datagram, read := greeting.Seal(roster.KeyOf(relayKey(1)), random)
	if e, _ := NewEarlyOpener(relayKey(2)).Open(datagram, random); e != nil {
		t.Error("another relay has opened it")
	}
	e, answer := NewEarlyOpener(relayKey(1)).Open(datagram, random)
	if e == nil || e.From() != "amina" || e.Serial != 9 {
		t.Fatalf("it came as %+v", e)
	}
	yes, no := answer(EarlyAnswer{Clear: true, Now: 5}), answer(EarlyAnswer{Now: 5})
	if a, ok := read(yes); !ok || !a.Clear || len(yes) != len(no) {
		t.Errorf("the answer came as %+v, %v, in %d bytes and not %d", a, ok, len(yes), len(no))
	}
	_, readNext := greeting.Seal(roster.KeyOf(relayKey(1)), random)
	if _, ok := readNext(yes); ok {
		t.Error("an answer passes for that of the next greeting")
	}
}

// Anyone who has the roster can seal any bytes to a relay.
func FuzzEarly(f *testing.F) {
	f.Add(wire.Marshal(nil, &Early{Name: "a"}))
	f.Add(wire.Marshal(nil, &Early{Upload: &wire.Upload{Letter: wire.Letter{Route: wire.Route{From: "a", To: "b"}}}}))
	opener := NewEarlyOpener(relayKey(1))
	enc, secret, _ := curve.Encapsulate([32]byte{1}, opener.public, []byte(earlyLabel))
	f.Fuzz(func(t *testing.T, plain []byte) {
		for _, datagram := range [][]byte{plain, append(enc[:], sealerUnder(secret[:]).seal(plain, nil, random)...)} {
			if e, answer := opener.Open(datagram, random); e != nil && len(answer(EarlyAnswer{Now: wire.MaxDate})) > len(datagram) {
				t.Fatalf("the answer to %s is longer than its %d bytes", e.From(), len(datagram))
			}
		}
	})
}
