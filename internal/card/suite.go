package card

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
)

// Suite is the only sealing suite so far: DHKEM(X25519), HKDF-SHA256 and AES-128-GCM.
const Suite = 1

// ErrSuite reports a sealing key of a kind that this version cannot use.
var ErrSuite = errors.New("the device's sealing suite is newer than this program: upgrade it")

// KEM is the suite's key encapsulation.
func KEM() hpke.KEM { return hpke.DHKEM(ecdh.X25519()) }

// KDF is the suite's key derivation.
func KDF() hpke.KDF { return hpke.HKDFSHA256() }

// AEAD is the suite's cipher.
func AEAD() hpke.AEAD { return hpke.AES128GCM() }

func sealPublicKey(suite uint8, key []byte) (hpke.PublicKey, error) {
	if suite != Suite {
		return nil, ErrSuite
	}
	return KEM().NewPublicKey(key)
}
