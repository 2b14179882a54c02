// Package recent is a bounded map that forgets what has not been used lately.
package recent

// A Map keeps at least its size of the latest entries, and at most twice that. Unlike a cache
// that evicts at random, it behaves the same in every replay of a simulation.
type Map[K comparable, V any] struct {
	size       int
	young, old map[K]V
}

// New returns an empty Map.
func New[K comparable, V any](size int) *Map[K, V] { return &Map[K, V]{size: size} }

// Get counts as a use.
func (m *Map[K, V]) Get(key K) (V, bool) {
	value, ok := m.young[key]
	if !ok {
		if value, ok = m.old[key]; ok {
			m.Put(key, value)
		}
	}
	return value, ok
}

// Put adds or replaces an entry.
func (m *Map[K, V]) Put(key K, value V) {
	if m.young == nil || len(m.young) >= m.size {
		m.old, m.young = m.young, make(map[K]V)
	}
	m.young[key] = value
}

// Delete forgets an entry.
func (m *Map[K, V]) Delete(key K) {
	delete(m.young, key)
	delete(m.old, key)
}

// Has is Get that does not count as a use.
func (m *Map[K, V]) Has(key K) bool {
	_, young := m.young[key]
	_, old := m.old[key]
	return young || old
}

// Len counts the entries. One that was used again after it grew old counts twice.
func (m *Map[K, V]) Len() int { return len(m.young) + len(m.old) }

// Keys visits each key once, in no order.
func (m *Map[K, V]) Keys(visit func(K) bool) {
	for key := range m.young {
		if !visit(key) {
			return
		}
	}
	for key := range m.old {
		if _, young := m.young[key]; !young && !visit(key) {
			return
		}
	}
}
