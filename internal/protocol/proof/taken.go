package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Sum stands for the letters of a segment so far. Those of two copies of a sender differ by chance, since
// each draws its own salts.
type Sum [8]byte

// Add follows the next letter.
func (s *Sum) Add(g Guard) { subtle.XORBytes(s[:], s[:], g[:]) }

// Tally is the recipient's word on which letters it took under the first so many numbers.
func (k Key) Tally(count int, sum Sum) wire.Tally {
	mac := hmac.New(sha256.New, expand(k[:], "tallies", sha256.Size))
	mac.Write(append([]byte{byte(count)}, sum[:]...))
	return wire.Tally{Sum: sum, Proof: [8]byte(mac.Sum(nil))}
}

// CheckTally is the sender's check of a Tally.
func (k Key) CheckTally(count int, t wire.Tally) bool {
	want := k.Tally(count, t.Sum)
	return hmac.Equal(want.Proof[:], t.Proof[:])
}
