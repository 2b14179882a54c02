package relaytest

import "testing"

// ExpectShortTurns runs a script with a count, and with ten times that. The script returns a relay's
// world.Node.DearestTurn, which must not grow with the count. A page or two of rows is never too much.
func ExpectShortTurns(t *testing.T, count int, script func(count int) (rows int)) {
	t.Helper()
	const slack = 2048
	if few, many := script(count), script(10*count); many > few+slack {
		t.Errorf("the longest turn touches %d rows with a count of %d, and %d with ten times that", few, count, many)
	}
}
