//go:build !race

package devicetest

const slowdown = 1
