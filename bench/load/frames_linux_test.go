package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A frameCount adds up the bytes that a device is sent, by the type of their frames.
type frameCount struct {
	host.Machine
	mu            sync.Mutex
	frames, bytes map[string]int
}

func (c *frameCount) layer(h host.Host, start func(host.Host) host.Machine) host.Machine {
	c.frames, c.bytes = make(map[string]int), make(map[string]int)
	c.Machine = start(h)
	return c
}

func (c *frameCount) Received(l host.Link, f wire.Frame) {
	kind, size := strings.TrimPrefix(fmt.Sprintf("%T", f), "*wire."), len(wire.Append(nil, f))
	c.mu.Lock()
	c.frames[kind]++
	c.bytes[kind] += size
	c.mu.Unlock()
	c.Machine.Received(l, f)
}

// take describes what has come since the last call.
func (c *frameCount) take() (said string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(c.frames)) {
		if c.bytes[kind] >= 1000 {
			said += fmt.Sprintf(" %d %s of %d B;", c.frames[kind], kind, c.bytes[kind]/c.frames[kind])
		}
	}
	clear(c.frames)
	clear(c.bytes)
	return said
}
