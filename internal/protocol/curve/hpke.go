package curve

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
)

// This is the standard library's HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256),
// HKDF-SHA256 and export only, on this package's X25519.

// ErrSmallOrder reports a public key whose shared secrets anyone knows.
var ErrSmallOrder = errors.New("the key has small order")

// A Shared is the secret that the two ends of one encapsulation export.
type Shared [16]byte

// Encapsulate is SetupBaseS with a given ephemeral key, which must be secret and used for no
// other recipient.
func Encapsulate(ephemeral, to [32]byte, info []byte) (enc [32]byte, s Shared, err error) {
	return encapsulate(ephemeral, X25519Public(ephemeral), to, info)
}

// EncSize is the length of an encapsulation.
const EncSize = 32

// X25519 ignores the top bit of a public key (RFC 7748, section 5), and HPKE hashes it into the secret. So it
// can carry a mark that any recipient passes over, and that nobody can remove.
const mark = 0x80

// EncapsulateMarked is Encapsulate with that mark.
func EncapsulateMarked(ephemeral, to [32]byte, info []byte) (enc [32]byte, s Shared, err error) {
	enc = X25519Public(ephemeral)
	enc[EncSize-1] |= mark
	return encapsulate(ephemeral, enc, to, info)
}

// Marked reports whether an encapsulation has the mark.
func Marked(enc [EncSize]byte) bool { return enc[EncSize-1]&mark != 0 }

func encapsulate(ephemeral, enc, to [32]byte, info []byte) (_ [32]byte, s Shared, err error) {
	// Package hpke sends only with an ephemeral key of its own. But X25519 gives both ends the
	// same value, and with that the recipient's side of the library derives what a sender would.
	s, err = export(exchange{ephemeral, to, to}, enc, info)
	return enc, s, err
}

// Decapsulate is SetupBaseR.
func Decapsulate(enc, private, public [32]byte, info []byte) (Shared, error) {
	return export(exchange{private, enc, public}, enc, info)
}

// An exchange is one end of one X25519, in the shape of the recipient's private key.
type exchange struct{ private, peer, recipient [32]byte }

func (exchange) Curve() ecdh.Curve { return ecdh.X25519() }

func (x exchange) PublicKey() *ecdh.PublicKey {
	key, _ := ecdh.X25519().NewPublicKey(x.recipient[:]) // any 32 bytes will do
	return key
}

func (x exchange) ECDH(*ecdh.PublicKey) ([]byte, error) {
	shared, ok := X25519(x.private, x.peer)
	if !ok {
		return nil, ErrSmallOrder
	}
	return shared[:], nil
}

func export(x exchange, enc [32]byte, info []byte) (Shared, error) {
	key, err := hpke.NewDHKEMPrivateKey(x)
	if err != nil {
		return Shared{}, err
	}
	context, err := hpke.NewRecipient(enc[:], key, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if err != nil {
		return Shared{}, err
	}
	secret, err := context.Export("", len(Shared{}))
	if err != nil {
		return Shared{}, err
	}
	return Shared(secret), nil
}
