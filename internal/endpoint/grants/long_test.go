//go:build long

package grants

import "testing"

func TestTheKeysOfADispatcherStayUnder150MB(t *testing.T) {
	size := largestStore(newRig(t), t, 200, 2250, 45)
	t.Log(size, "bytes")
	if size > 150e6 {
		t.Fail()
	}
}

func TestTheKeysOf500SendersStayUnder8MB(t *testing.T) {
	size := largestStore(newRig(t), t, 500, 75, 100)
	t.Log(size, "bytes")
	if size > 8e6 {
		t.Fail()
	}
}
