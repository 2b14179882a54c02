package device

import (
	"context"
	"time"
)

// AskRelays asks each connected relay for an answer, and returns the names of those that give one before ctx ends.
// Status goes on listing a relay for some seconds after its link has gone silent.
func (d *Device) AskRelays(ctx context.Context) (relays []string, err error) {
	since, err := read(d, d.host.Now)
	for awaits := true; err == nil; {
		relays, err = read(d, func() (answered []string) { answered, awaits = d.core.Answering(since); return answered })
		if !awaits {
			break
		}
		select {
		case <-ctx.Done():
			return relays, err
		case <-time.After(50 * time.Millisecond):
		}
	}
	return relays, err
}
