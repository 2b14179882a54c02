package probe

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"tideline.example/driftwood/roster"
)

// A short question asks only for the update's size, in one block of AES. The eight bytes that it saves take 3.6 s off a thin
// link's two passes over 60 relays. Relays of protocol 4 do not answer it.
//
// The block holds a salt, a number and a mark. The number is the rank in a question, and the size in its answer, which
// repeats the salt. Whoever lacks the key can make a block with the right mark and salt only by chance.
const (
	shortSize          = aes.BlockSize
	numberAt, markAt   = 6, 12
	largestShortNumber = 1<<(8*(markAt-numberAt)) - 1

	questionMark, answerMark = "ask?", "size"
)

// QuestionBytes is what a question, or its answer, takes on a link.
func QuestionBytes(short bool) int {
	if short {
		return packetHeaders + shortSize
	}
	return packetHeaders + BareAnswer
}

type shortSealer struct{ block cipher.Block }

// newShortSealer takes the half of the hash that newSealer leaves.
func newShortSealer(relay roster.Key) shortSealer {
	key := sha256.Sum256(append([]byte(keyLabel), relay[:]...))
	block, _ := aes.NewCipher(key[16:]) // it does not fail for this size
	return shortSealer{block}
}

func (s shortSealer) seal(salt []byte, number uint64, mark string) []byte {
	block := make([]byte, shortSize)
	binary.BigEndian.PutUint64(block[markAt-8:], number)
	copy(block, salt[:numberAt])
	copy(block[markAt:], mark)
	s.block.Encrypt(block, block)
	return block
}

func (s shortSealer) open(datagram []byte, mark string) (salt []byte, number uint64, ok bool) {
	if len(datagram) != shortSize {
		return nil, 0, false
	}
	block := make([]byte, shortSize)
	s.block.Decrypt(block, datagram)
	return block[:numberAt], binary.BigEndian.Uint64(block[markAt-8:]) & largestShortNumber, string(block[markAt:]) == mark
}

// question returns the datagram, and what reads the size in its answer.
func (s shortSealer) question(rank uint64, random func([]byte)) (request []byte, read func([]byte) (size int, ok bool)) {
	salt := make([]byte, saltSize)
	random(salt)
	return s.seal(salt, rank, questionMark), func(datagram []byte) (int, bool) {
		echoed, size, ok := s.open(datagram, answerMark)
		return int(min(size, largestUpdate+1)), ok && bytes.Equal(echoed, salt[:numberAt])
	}
}

func (s shortSealer) answer(request []byte, update func(rank uint64) []byte) []byte {
	salt, rank, ok := s.open(request, questionMark)
	if !ok {
		return nil
	}
	return s.seal(salt, uint64(len(update(rank))), answerMark)
}
