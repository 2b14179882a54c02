package sim

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Tap changes a relay's conduct in the middle of a test, while devices still trust it. Turn can't
// do that, since it restarts the relay.
type Tap struct {
	// Speak, if set, sends or doesn't send each of the relay's frames.
	Speak func(host.Link, wire.Frame)
}

// Tap restarts the relay with a tap that does nothing yet.
func (r *Relay) Tap() *Tap {
	tap := new(Tap)
	r.Kill()
	r.Layer = (&Meddler{Speak: func(l host.Link, f wire.Frame) {
		if tap.Speak == nil {
			l.Send(f)
		} else {
			tap.Speak(l, f)
		}
	}}).Layer
	r.Start()
	return tap
}

// PairWith lets a tap make the relay's proofs for a device.
func (r *Relay) PairWith(d *Device) *proof.Pair { return proof.NewPairs(r.key, 1).With(d.Key) }
