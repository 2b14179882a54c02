//go:build long

package claims

import "testing"

func TestThePromisesHoldInLargerWorlds(t *testing.T) {
	for _, w := range []world{
		{restore: true},
		{replacement: true},
		{burn: true, expiry: true},
		{restore: true, expiry: true},
		{restore: true, burn: true},
	} {
		holdsForBothKinds(t, w)
	}
}
