package relay

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// aboutBlobs reports whether the frame is one of those that move blobs and claims. They pass both ways
// on any link of a device or a relay.
func (r *Relay) aboutBlobs(c *mesh.Contact, frame wire.Frame) bool {
	isDevice, blobs := c.Session() != nil, r.claims.Blobs()
	if !isDevice && !c.MayHandIn() {
		return false
	}
	switch f := frame.(type) {
	case *wire.Chunks:
		blobs.TakeChunks(c, f)
	case *wire.Fetch:
		blobs.Fetch(c, f)
	case *wire.Stage:
		if isDevice {
			blobs.Stage(c, f)
		}
	case *wire.Unstage:
		blobs.Unstage(c, f)
	case *wire.ClaimManifest:
		if !isDevice {
			r.claims.TakeManifest(c, f)
		}
	case *wire.ClaimHoldings:
		r.claims.TakeHoldings(c.Peer(), f)
	default:
		return false
	}
	return true
}

// Blobs counts the blobs that the relay keeps, and their bytes.
func (r *Relay) Blobs() (count int, bytes int64) { return r.claims.Blobs().Usage() }
