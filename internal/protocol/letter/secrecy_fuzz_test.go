package letter

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A sender can put any bytes in front of its seal, and inside it.
func FuzzKeyLetters(f *testing.F) {
	box := boxFor(f, enrol(f, "amina", 1), enrol(f, "bilal", 2))
	keys, asker := keytree.New(keytree.Key{3}, TreeHeight).After(Tick(77).LastLeaf()), AskKey{1}.private().PublicKey()
	encapsulated, sender, _ := Encapsulate(asker, box.grantInfo())
	granting, _ := grantLock(encapsulated, sender)
	f.Add(asker.Bytes())
	f.Add(wire.Marshal(nil, &keys))
	f.Fuzz(func(t *testing.T, data []byte) {
		raw := &wire.Letter{Form: wire.Ticked, Route: box.route, Box: box.encapsulated, Seal: data}
		_, _, asTicked := box.OpenUnder(MessageKey{Tick: TickIn(raw)}, raw)
		raw.Form = wire.KeyGrant
		if _, asGrant := box.OpenGrant(AskKey{1}, raw); asTicked == nil || asGrant == nil {
			t.Error("bytes open that nobody has sealed")
		}
		var l wire.Letter
		box.seal(&l, lock{form: wire.KeyAsk}, Salt{}, data)
		if public, err := box.OpenAsk(&l); err == nil {
			_, _ = box.SealGrant(public, keys, Salt{}, Encapsulate) // a point of small order fails only here
		}
		box.seal(&l, granting, Salt{}, data)
		if granted, err := box.OpenGrant(AskKey{1}, &l); err == nil {
			if _, _, rest := granted.Split(granted.First()); rest.Has(granted.First()) {
				t.Error("a used key is kept")
			}
		}
	})
}
