package deal

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func FuzzParseLink(f *testing.F) {
	f.Add("Yours: " + new(Sealed).Link())
	f.Fuzz(func(t *testing.T, message string) {
		sealed, err := ParseLink(message)
		if err != nil {
			return
		}
		if again, err := ParseLink(sealed.Link()); err != nil || *again != *sealed {
			t.Errorf("it does not read back: %v", err)
		}
	})
}

// Anybody who has a device's card can seal any bytes to it.
func FuzzOpen(f *testing.F) {
	device, _ := Invitee("ana", nil)
	enroller := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	r := &roster.Roster{Network: "net", Enrollers: []roster.Key{roster.KeyOf(enroller)}}
	dealt := Deal{Serial: 7, Bridges: []string{"https://a.example/one"}}
	f.Add(wire.Marshal(nil, &Signed{Deal: dealt, Enroller: [4]byte(r.Enrollers[0][:]), Sig: curve.Sign(enroller, dealt.statement(r.Network, device.Name, device.KeyID()))}))
	to := card.Issue(r.Network, enroller, device.Public(), 1)
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed, err := to.SealOnce(slices.Concat(data, make([]byte, paddedSize))[:paddedSize], sealInfo(device.Name), [32]byte{9})
		if err != nil {
			t.Fatal(err)
		}
		if got, _, err := (*Sealed)(sealed).Open(device, r); err == ErrForeign || (err == nil && !reflect.DeepEqual(got, dealt)) {
			t.Errorf("it opens to %v, %v", got, err)
		}
	})
}
