//go:build !linux && !js

package egress

import (
	"context"
	"time"
)

// watchSystem has look called every second. Looking sends nothing, so it wakes no radio.
func watchSystem(ctx context.Context, look func()) error {
	go func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
				look()
			case <-ctx.Done():
				return
			}
		}
	}()
	return nil
}
