//go:build !linux

package live

// Other systems wait for an answer anyway.
func delayAcks(uintptr) {}
