//go:build !linux

package durable

// DropCache does nothing on this system.
func DropCache(any) {}
