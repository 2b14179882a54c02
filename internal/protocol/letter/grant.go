package letter

import (
	"crypto/hpke"
	"crypto/mlkem"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A sender gets its tree by an ask, which bears a one-off public key. The grant is sealed to that key as well as to
// the sender's card. So once the sender has erased the private half, a recorded grant gives nothing.

// An AskKey is the private half: fresh random bytes, from which HPKE derives keys for ML-KEM-768 and X25519.
type AskKey [32]byte

const encapsulationSize = mlkem.CiphertextSize768 + curve.EncSize

func askKEM() hpke.KEM { return hpke.MLKEM768X25519() }

func (k AskKey) private() hpke.PrivateKey {
	private, err := askKEM().NewPrivateKey(k[:])
	if err != nil {
		panic(err) // the length is fixed
	}
	return private
}

// SealAsk returns a KeyAsk that lacks only its signature.
func (b *Box) SealAsk(key AskKey, salt Salt) *wire.Letter {
	l := &wire.Letter{Date: wire.MaxDate}
	b.seal(l, lock{form: wire.KeyAsk}, salt, key.private().PublicKey().Bytes())
	return l
}

// OpenAsk returns the public key in a KeyAsk.
func (b *Box) OpenAsk(l *wire.Letter) (asker []byte, err error) {
	_, asker, err = b.open(l, lock{form: wire.KeyAsk})
	if err == nil {
		_, err = askKEM().NewPublicKey(asker)
	}
	return asker, err
}

// SealWarning returns a KeyAsk with no key in it, which says that its sender does not erase its recipient's keys for now. It lacks
// only its signature. Release 3.0.0 passes it over.
func (b *Box) SealWarning(salt Salt) *wire.Letter {
	l := &wire.Letter{Date: wire.MaxDate}
	b.seal(l, lock{form: wire.KeyAsk}, salt, nil)
	return l
}

// IsWarning reports whether SealWarning has made a KeyAsk.
func (b *Box) IsWarning(l *wire.Letter) bool {
	_, text, err := b.open(l, lock{form: wire.KeyAsk})
	return err == nil && len(text) == 0
}

// An Exporter is either end of an HPKE context.
type Exporter interface {
	Export(context string, length int) ([]byte, error)
}

// An Encapsulator is HPKE's SetupBaseS, with HKDF-SHA256 and export only.
type Encapsulator func(to hpke.PublicKey, info []byte) (encapsulated []byte, sender Exporter, err error)

// Encapsulate is the standard library's. It draws on the system's randomness, so the simulation has another.
func Encapsulate(to hpke.PublicKey, info []byte) ([]byte, Exporter, error) {
	return hpke.NewSender(to, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
}

func (b *Box) grantInfo() []byte {
	return wire.Marshal(append([]byte("driftwood/3 grant\x00"), b.sender[:]...), &b.route)
}

func grantLock(encapsulated []byte, end Exporter) (lock, error) {
	secret, err := end.Export("", 32)
	return lock{wire.KeyGrant, encapsulated, secret}, err
}

// SealGrant returns a KeyGrant that lacks only its signature. Asker is what OpenAsk returned.
func (b *Box) SealGrant(asker []byte, keys keytree.Span, salt Salt, encapsulate Encapsulator) (*wire.Letter, error) {
	public, err := askKEM().NewPublicKey(asker)
	if err != nil {
		return nil, err
	}
	encapsulated, sender, err := encapsulate(public, b.grantInfo())
	if err != nil {
		return nil, err
	}
	with, err := grantLock(encapsulated, sender)
	if err != nil {
		return nil, err
	}
	l := &wire.Letter{Date: wire.MaxDate}
	b.seal(l, with, salt, wire.Marshal(nil, &keys))
	return l, nil
}

// OpenGrant returns the keys in a KeyGrant.
func (b *Box) OpenGrant(key AskKey, l *wire.Letter) (keys keytree.Span, err error) {
	recipient, err := hpke.NewRecipient(encapsulationIn(l), key.private(), hpke.HKDFSHA256(), hpke.ExportOnly(), b.grantInfo())
	if err != nil {
		return keys, ErrFalse
	}
	return b.OpenGrantAt(recipient, l)
}

func encapsulationIn(l *wire.Letter) []byte { return l.Seal[:min(len(l.Seal), encapsulationSize)] }

// OpenGrantAt is OpenGrant for whoever has either end of its encapsulation.
func (b *Box) OpenGrantAt(end Exporter, l *wire.Letter) (keys keytree.Span, err error) {
	with, err := grantLock(encapsulationIn(l), end)
	if err != nil {
		return keys, err
	}
	_, text, err := b.open(l, with)
	if err != nil || wire.Unmarshal(text, &keys) != nil || keys.Last() != TickOf(wire.MaxDate).LastLeaf() {
		return keytree.Span{}, ErrFalse
	}
	return keys, nil
}
