// Package probe finds a newer roster by datagram. Asking one relay costs about 50 bytes each way,
// where a TLS handshake costs a thousand, so even a link of 2 kbit/s can ask 60 relays within P3's
// minute.
//
// Nothing in an answer is trusted. A roster proves itself, and whoever can forge "nothing newer" can
// also block the path. The sealing only hides the datagrams from those who lack the roster.
package probe

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A datagram is a random salt, and then AES-GCM under a key that is hashed from the relay's public one.
const (
	keyLabel = "driftwood/2 probe\x00"
	saltSize = 8
	tagSize  = 12

	leastAnswer = 4 // the longest size, and an empty piece
	pieceHeader = 5 // the longest size and length

	// MaxDatagram crosses a path that drops packets over 1,100 bytes.
	MaxDatagram = 1024
	// BareAnswer is the longest answer without a piece.
	BareAnswer = saltSize + tagSize + leastAnswer
	maxPiece   = MaxDatagram - saltSize - tagSize - pieceHeader
)

type sealer struct{ aead cipher.AEAD }

func newSealer(relay roster.Key) sealer {
	key := sha256.Sum256(append([]byte(keyLabel), relay[:]...))
	return sealerUnder(key[:16])
}

func sealerUnder(key []byte) sealer {
	// Neither call fails for these sizes.
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithTagSize(block, tagSize)
	return sealer{aead}
}

// seal binds an answer to its request, so that neither can pass for the other. A request has none.
func (s sealer) seal(plain, request []byte, random func([]byte)) []byte {
	nonce := make([]byte, s.aead.NonceSize())
	random(nonce[:saltSize])
	return s.aead.Seal(nonce[:saltSize:saltSize], nonce, plain, request)
}

func (s sealer) open(datagram, request []byte, v wire.Layout) bool {
	if len(datagram) < saltSize || len(datagram) > MaxDatagram {
		return false
	}
	nonce := make([]byte, s.aead.NonceSize())
	copy(nonce, datagram[:saltSize])
	plain, err := s.aead.Open(nil, nonce, datagram[saltSize:], request)
	return err == nil && wire.Unmarshal(plain, v) == nil
}

// request pads a probe so that its answer has room for a piece of the given size.
func (s sealer) request(p wire.Probe, piece int, random func([]byte)) []byte {
	room := leastAnswer
	if piece > 0 {
		room = pieceHeader + piece
	}
	plain := wire.Marshal(nil, &p)
	plain = append(plain, make([]byte, max(room-len(plain), 0))...)
	return s.seal(plain, nil, random)
}

// Question returns a datagram that asks a relay whether it has anything newer than a rank, for loads that read no answer.
func Question(relay roster.Key, rank uint64) []byte {
	return newSealer(relay).request(wire.Probe{Rank: rank}, 0, func([]byte) {})
}

// Answerer returns a relay's side of the exchange, which gives nil for what is not a probe. Update
// returns what a holder of the rank lacks, or nil. No answer is longer than its request, so a forged
// source address gains a flooder nothing.
func Answerer(relay roster.Key, update func(rank uint64) []byte, random func([]byte)) func(request []byte) []byte {
	s, short := newSealer(relay), newShortSealer(relay)
	return func(request []byte) []byte {
		if len(request) == shortSize {
			return short.answer(request, update)
		}
		var p wire.Probe
		room := len(request) - saltSize - tagSize
		if room < leastAnswer || !s.open(request, nil, &p) {
			return nil
		}
		whole := update(p.Rank)
		rest := whole[min(p.Offset, len(whole)):]
		answer := wire.ProbeAnswer{Size: len(whole), Piece: rest[:min(len(rest), max(room-pieceHeader, 0))]}
		return s.seal(wire.Marshal(nil, &answer), request, random)
	}
}
