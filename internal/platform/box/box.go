// Package box encrypts and authenticates what is kept on a disk, with XChaCha20-Poly1305, which is
// quick on phones that have no AES instructions.
//
// One flipped bit would make all of a box unreadable, so a checksum follows that can locate it. The
// checksum proves nothing: what it mends must still pass the cipher's own check.
package box

import (
	"bytes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"golang.org/x/crypto/chacha20poly1305"
)

// A box is the ciphertext with its tag, a random nonce, and a checksum of those.
const (
	nonceSize = chacha20poly1305.NonceSizeX
	sumSize   = 4

	// Overhead is how much longer a box is than its contents.
	Overhead = chacha20poly1305.Overhead + nonceSize + sumSize
)

// ErrForged reports a box that was changed, or made with another key or label.
var ErrForged = errors.New("it fails its authentication")

// A Key makes and opens boxes.
type Key [32]byte

// NewKey returns a random key.
func NewKey() (key Key) {
	rand.Read(key[:])
	return key
}

// Derive returns the key for one purpose.
func Derive(secret []byte, purpose string) Key {
	key, err := hkdf.Key(sha256.New, secret, nil, "driftwood "+purpose, len(Key{}))
	if err != nil {
		panic(err) // only for a length that is never asked for
	}
	return Key(key)
}

func (k *Key) cipher() cipher.AEAD {
	aead, err := chacha20poly1305.NewX(k[:])
	if err != nil {
		panic(err) // the length is fixed
	}
	return aead
}

// Seal appends a box to dst. The label says where it belongs, so that it opens nowhere else.
func (k *Key) Seal(dst, contents, label []byte) []byte {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	return k.seal(dst, contents, label, nonce)
}

// numbered starts the nonce of a box that bears a number. The number follows, and 14 random bytes.
const numbered = "number"

// SealNumbered is Seal for a box that bears a number, which is not secret and cannot be changed.
func (k *Key) SealNumbered(dst, contents, label []byte, number uint32) []byte {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	binary.BigEndian.PutUint32(nonce[copy(nonce[:], numbered):], number)
	return k.seal(dst, contents, label, nonce)
}

// Numbered reports whether a box that has been opened bears a number.
func Numbered(box []byte) bool {
	return bytes.HasPrefix(box[len(box)-sumSize-nonceSize:], []byte(numbered))
}

// Number is that number, or zero if it bears none.
func Number(box []byte) uint32 {
	if !Numbered(box) {
		return 0
	}
	return binary.BigEndian.Uint32(box[len(box)-sumSize-nonceSize+len(numbered):])
}

func (k *Key) seal(dst, contents, label []byte, nonce [nonceSize]byte) []byte {
	start := len(dst)
	dst = append(k.cipher().Seal(dst, nonce[:], contents, label), nonce[:]...)
	return binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE(dst[start:]))
}

// Open appends a box's contents to dst, which must not overlap it. If one bit was wrong, it has
// been put right in the box, and mended is true.
func (k *Key) Open(dst, box, label []byte) (contents []byte, mended bool, err error) {
	if len(box) < Overhead {
		return nil, false, ErrForged
	}
	body, sum := box[:len(box)-sumSize], box[len(box)-sumSize:]
	sealed, nonce := body[:len(body)-nonceSize], body[len(body)-nonceSize:]
	contents, err = k.cipher().Open(dst, nonce, sealed, label)
	if err != nil && flipBack(body, crc32.ChecksumIEEE(body)^binary.BigEndian.Uint32(sum)) {
		contents, err = k.cipher().Open(dst, nonce, sealed, label)
		mended = err == nil
	}
	if err != nil {
		return nil, false, ErrForged
	}
	return contents, mended, nil
}

// flipBack looks for the one bit whose change would alter the checksum by difference. A CRC is
// linear, so each bit has its own difference, which is one step of the CRC on from the next bit's.
func flipBack(data []byte, difference uint32) bool {
	effect := uint32(crc32.IEEE)
	for bit := 0; bit < 8*len(data) && difference != 0; bit++ {
		if effect == difference {
			data[len(data)-1-bit/8] ^= 0x80 >> (bit % 8)
			return true
		}
		effect = effect>>1 ^ crc32.IEEE*(effect&1)
	}
	return false
}
