package lists

import (
	"slices"
	"testing"
)

func TestAMapKeepsOrderAndCountAndNoEmptyList(t *testing.T) {
	var m Map[string, int]
	m.Remove("a", 1)
	for _, item := range []int{3, 1, 2} {
		m.Add("a", item)
	}
	m.Add("b", 1)
	m.Remove("a", 1)
	m.Remove("a", 9)
	m.Remove("b", 1)
	keys := slices.Collect(m.Keys())
	if !slices.Equal(m.Of("a"), []int{3, 2}) || m.Total() != 2 || !slices.Equal(keys, []string{"a"}) {
		t.Errorf("it has %v under a, %d in all, and the keys %v", m.Of("a"), m.Total(), keys)
	}
}
