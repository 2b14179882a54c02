package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestATagIsTheStandardHMAC(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := range 600 {
		var p Pair
		text := make([]byte, size)
		_, _ = random.Read(p.key[:])
		_, _ = random.Read(text)
		mac := hmac.New(sha256.New, p.key[:])
		mac.Write(text)
		if p.tag(string(text[:size/3]), text[size/3:size/2], text[size/2:]) != wire.Tag(mac.Sum(nil)) {
			t.Fatalf("the tag of %d bytes differs", size)
		}
	}
}
