package endpoint

import (
	"crypto/hkdf"
	"crypto/sha256"

	"tideline.example/driftwood/internal/endpoint/waking"
)

// AppKey derives a key from the device's own, which it does not give away.
func (e *Endpoint) AppKey(purpose string) ([]byte, error) {
	return hkdf.Key(sha256.New, e.env.Identity.Key.Seed(), nil, "driftwood/5 app key\x00"+purpose, sha256.Size)
}

// Waking is how the relays may wake a web device.
func (e *Endpoint) Waking() *waking.Wish { return e.waking }
