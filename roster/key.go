package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A Key is an Ed25519 public key.
type Key [32]byte

// KeyOf returns the public half of a private key.
func KeyOf(private ed25519.PrivateKey) Key {
	return Key(private[ed25519.SeedSize:])
}

// ParseKey reads a key as String writes it, in either case and with any blanks around it. It
// refuses a mistyped key, and one that Check refuses.
func ParseKey(s string) (Key, error) {
	raw, err := decodeChecked("key", s)
	if err != nil {
		return Key{}, err
	}
	if err := Key(raw).Check(); err != nil {
		return Key{}, err
	}
	return raw, nil
}

// String returns 56 lower-case letters and digits, which include a checksum.
func (k Key) String() string { return encodeChecked("key", k) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKey(string(text))
	return err
}

// Check refuses bytes that are no point of the curve, a second spelling of a point, or a point
// of small order, under which anyone can sign. It costs far less than a Verify.
func (k Key) Check() error {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	k[31] &= 0x7f // leaves the y coordinate, which must be reduced
	y, _ := new(field.Element).SetBytes(k[:])
	if err != nil || !bytes.Equal(y.Bytes(), k[:]) {
		return errors.New("the key is not an Ed25519 public key")
	}
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return errors.New("the key has small order, so anyone could sign with it")
	}
	return nil
}

// Verify reports whether sig is k's signature of msg. Every key in a verified bundle has
// passed Check; a key from anywhere else must pass it before its signature means anything.
func (k Key) Verify(msg, sig []byte) bool { return ed25519.Verify(k[:], msg, sig) }

// People copy keys and fingerprints by hand, so their text is base 32 and ends in a checksum.
// The checksum covers the kind too, which catches a key pasted where a fingerprint belongs.
var checkedEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

const checkedLength = 56

func encodeChecked(kind string, value [32]byte) string {
	sum := sha256.Sum256(append([]byte("driftwood "+kind+"\n"), value[:]...))
	return checkedEncoding.EncodeToString(append(value[:], sum[:3]...))
}

func decodeChecked(kind, s string) ([32]byte, error) {
	s = strings.ToLower(strings.TrimSpace(s))
	if len(s) != checkedLength {
		return [32]byte{}, fmt.Errorf("%.60q is not a %s: it should be %d letters and digits", s, kind, checkedLength)
	}
	raw, err := checkedEncoding.DecodeString(s)
	if err != nil || len(raw) < 32 || encodeChecked(kind, [32]byte(raw)) != s {
		return [32]byte{}, fmt.Errorf("%q is mistyped, or is not a %s: copy it again", s, kind)
	}
	return [32]byte(raw), nil
}
