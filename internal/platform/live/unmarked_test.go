package live

import (
	"encoding/binary"
	"slices"
	"testing"

	"tideline.example/driftwood/roster"
)

// A dial to a neighbour expects no key, so anyone could take the mask off its hello.
func TestAHelloWithNothingToSayHasNoMark(t *testing.T) {
	random := helloNote{}.encode(roster.Key{}, nil)
	if slices.Equal(random[saltSize:], binary.BigEndian.AppendUint64(nil, noteMask(roster.Key{}, random[:saltSize]))) {
		t.Error("the random ends in a hash of its start")
	}
}
