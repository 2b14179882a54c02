// Package lists has the operations on slices that both cores need, and package slices lacks.
package lists

import (
	"iter"
	"maps"
	"slices"
)

// Without removes an item from a list, in place.
func Without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

// Find returns the first item that matches, or nil.
func Find[T any](list []*T, matches func(*T) bool) *T {
	if at := slices.IndexFunc(list, matches); at >= 0 {
		return list[at]
	}
	return nil
}

// A Map has a list under each key, in the order of adding. It keeps no empty list. The zero value is ready to use.
type Map[K, T comparable] struct {
	lists map[K][]T
	total int
}

// Of returns a key's list, which Remove changes in place.
func (m *Map[K, T]) Of(key K) []T { return m.lists[key] }

// Keys yields the keys that have a list, in no order.
func (m *Map[K, T]) Keys() iter.Seq[K] { return maps.Keys(m.lists) }

// Total counts the items of all lists.
func (m *Map[K, T]) Total() int { return m.total }

// Add puts an item at the end of a key's list.
func (m *Map[K, T]) Add(key K, item T) {
	if m.lists == nil {
		m.lists = make(map[K][]T)
	}
	m.lists[key] = append(m.lists[key], item)
	m.total++
}

// Remove takes an item out of a key's list, if it is there.
func (m *Map[K, T]) Remove(key K, item T) {
	left := Without(m.lists[key], item)
	m.total -= len(m.lists[key]) - len(left)
	if len(left) == 0 {
		delete(m.lists, key)
	} else {
		m.lists[key] = left
	}
}
