// Package diskless stands in for a folder, so that one process can hold thousands of devices.
package diskless

import (
	"bytes"
	"sync"

	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
)

// Parts are those of a device that has just joined with a pass.
func Parts(identity *card.Identity, pass *card.Pass, now host.Reading) (*devicedir.Parts, error) {
	parts := &devicedir.Parts{Identity: identity, Card: pass.Card, Vault: new(Vault), OpenStore: newSeededStore}
	return parts, trust.Pin(parts.Vault, pass.Bundle, now)
}

// A store writes straight to its table, so no Sync waits for a commit.
type store struct {
	*kv.Store
	table *Backend
}

// NewStore returns an empty store.
func NewStore(loop kv.Loop) devicedir.Store {
	table := new(Backend)
	return store{kv.New(loop, table), table}
}

func newSeededStore(loop kv.Loop) devicedir.Store {
	s := NewStore(loop)
	devicedir.PlantSeed(s)
	return s
}

func (s store) Put(key, value []byte)    { s.table.set(key, value) }
func (s store) Insert(key, value []byte) { s.table.set(key, value) }
func (s store) Delete(key []byte)        { s.table.set(key, nil) }

// A Vault is a host.Vault in memory. Its zero value is empty.
type Vault struct {
	mu    sync.Mutex
	value []byte
}

// Load implements host.Vault.
func (v *Vault) Load() ([]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return bytes.Clone(v.value), nil
}

// Save implements host.Vault.
func (v *Vault) Save(value []byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.value = bytes.Clone(value)
	return nil
}
