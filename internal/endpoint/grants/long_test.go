//go:build long

package grants

import "testing"

func TestTheKeysOfADispatcherStayUnder300MB(t *testing.T) {
	size := largestStore(newRig(t), t, 200, 2250, 45)
	t.Log(size, "bytes")
	if size > 300e6 {
		t.Fail()
	}
}

func TestTheKeysOf500SendersStayUnder16MB(t *testing.T) {
	size := largestStore(newRig(t), t, 500, 75, 100)
	t.Log(size, "bytes")
	if size > 16e6 {
		t.Fail()
	}
}
