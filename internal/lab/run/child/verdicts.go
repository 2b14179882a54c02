package child

import (
	"sync"

	"tideline.example/driftwood/roster"
)

// verdicts remembers what a pack's devices made of each roster. Real devices read one side by
// side. Thousands on one core would take seconds over it, and hold up each other's mail.
type verdicts struct {
	mu   sync.Mutex
	good map[offer]*roster.Bundle
}

type offer struct {
	held, head [32]byte
	data       string
}

func (v *verdicts) advance(held *roster.Bundle, data []byte) (*roster.Bundle, error) {
	key := offer{held.Sum(), held.Head().Sum(), string(data)}
	v.mu.Lock()
	defer v.mu.Unlock()
	if next := v.good[key]; next != nil {
		return next, nil
	}
	next, err := held.Advance(data)
	if err == nil {
		if v.good == nil {
			v.good = map[offer]*roster.Bundle{}
		}
		v.good[key] = next
	}
	return next, err
}
