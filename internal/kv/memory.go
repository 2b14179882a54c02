package kv

import "sync"

// Memory returns a backend with no disk. It keeps its contents when closed, so one store may
// follow another on it.
func Memory() Backend { return &memory{table: newTable()} }

type memory struct {
	mu    sync.RWMutex
	table *table
}

func (m *memory) Get(key []byte) ([]byte, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	_, value, _ := m.table.Get(key)
	return value, nil
}

func (m *memory) Scan(from, limit []byte, visit func(key, value []byte) bool) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	visitRange(m.table, from, limit, visit)
	return nil
}

func (m *memory) Commit(writes []Write) error {
	for _, w := range writes {
		m.set(w.Key, w.Value)
	}
	return nil
}

func (m *memory) set(key, value []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if value == nil {
		m.table.Delete(key)
	} else {
		m.table.ReplaceOrInsert(key, value)
	}
}

func (m *memory) Room() int64 { return 1 << 40 }

func (m *memory) Close() error { return nil }
