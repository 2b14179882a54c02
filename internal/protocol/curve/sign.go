// Package curve is the Curve25519 arithmetic that each message pays for.
// It gives the standard library's results from libraries that take half the time on amd64.
// Rosters are rare, and stay with the standard library.
package curve

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Sign is ed25519.Sign.
func Sign(key ed25519.PrivateKey, text []byte) [ed25519.SignatureSize]byte {
	return [ed25519.SignatureSize]byte(voi.Sign(voi.PrivateKey(key), text))
}

// Under ZIP 215 a signature passes in a batch exactly if it passes alone.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Verify reports whether sig is the key's signature of text. That means nothing for a key of
// small order, which the caller must have ruled out.
func Verify(key [ed25519.PublicKeySize]byte, text, sig []byte) bool {
	return voi.VerifyWithOptions(key[:], text, sig, zip215)
}
