//go:build !linux && !darwin

package lend

func socketTraffic(uintptr) (bytes, packets int64) { return 0, 0 }
