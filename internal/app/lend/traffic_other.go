//go:build !linux && !darwin

package lend

func socketTraffic(uintptr) traffic { return traffic{} }
