package endpoint

import (
	"crypto/hkdf"
	"crypto/sha256"
)

// AppKey derives a key from the device's own, which it does not give away.
func (e *Endpoint) AppKey(purpose string) ([]byte, error) {
	return hkdf.Key(sha256.New, e.env.Identity.Key.Seed(), nil, "driftwood/5 app key\x00"+purpose, sha256.Size)
}
