package card

import (
	"crypto/aes"
	"crypto/cipher"

	"tideline.example/driftwood/internal/protocol/curve"
)

// SealOverhead is what SealOnce adds to a text: an encapsulation and a tag.
const SealOverhead = curve.EncSize + 16

// SealOnce seals one text so that only the card's device can read it. It says nothing of who sealed it.
// Info names the use, and the ephemeral key must be fresh random bytes.
func (c *Card) SealOnce(text, info []byte, ephemeral [32]byte) ([]byte, error) {
	sealKey, err := c.SealPublicKey()
	if err != nil {
		return nil, err
	}
	encapsulated, secret, err := curve.Encapsulate(ephemeral, sealKey, info)
	if err != nil {
		return nil, err
	}
	aead, nonce := cipherFor(secret)
	return aead.Seal(encapsulated[:], nonce, text, nil), nil
}

// OpenOnce is the device's side of SealOnce.
func (id *Identity) OpenOnce(sealed, info []byte) ([]byte, error) {
	secret, err := id.Decapsulate(sealed[:min(len(sealed), curve.EncSize)], info)
	if err != nil {
		return nil, err
	}
	aead, nonce := cipherFor(secret)
	return aead.Open(nil, nonce, sealed[curve.EncSize:], nil)
}

// cipherFor is for a secret that seals one text, so the nonce can be zero.
func cipherFor(secret curve.Shared) (aead cipher.AEAD, nonce []byte) {
	block, _ := aes.NewCipher(secret[:]) // the key's length is fixed
	aead, _ = cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}
