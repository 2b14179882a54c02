//go:build long

package teams

import "testing"

func TestNobodyComesBackAfterMoreChanges(t *testing.T) {
	check(t, World{Acts: 2, Restores: 1, Theft: true})
	check(t, World{Acts: 3, Restores: 1})
	check(t, World{Acts: 2, Theft: true, Declines: true})
	check(t, World{Acts: 2, Cuts: true})
}
