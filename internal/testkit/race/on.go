//go:build race

package race

const (
	Enabled  = true
	Slowdown = 3
)
