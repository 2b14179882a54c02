//go:build !race

// Package race tells a test whether it runs under the race detector.
package race

// Enabled says that the detector is on.
const Enabled = false

// Slowdown multiplies a limit against a hang that spans a whole test. Under the detector a device's store alone can work for minutes.
const Slowdown = 1
