//go:build race

package devicetest

// slowdown allows for the race detector, under which a device's store alone can work for minutes in one test.
const slowdown = 3
