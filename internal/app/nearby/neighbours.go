package nearby

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// neighbours is the bounded set of addresses that have answered lately. A crowd is reported a few at a time,
// by turns, since any one of them may be the only device with the roster, or even of the same network.
type neighbours struct {
	silent map[string]int // rounds since each last answered
	line   []string       // the same addresses; the first few have their turn
	shown  []string
	report func([]string)
}

func (n *neighbours) heard(address string) {
	if _, known := n.silent[address]; !known {
		if len(n.line) == maxKnown {
			// Those who answer last must get a place as often as those who answer first.
			n.forget(n.line[maxNeighbours+rand.N(maxKnown-maxNeighbours)])
		}
		n.line = append(n.line, address)
	}
	n.silent[address] = 0
	n.show()
}

func (n *neighbours) forget(address string) {
	delete(n.silent, address)
	n.line = slices.DeleteFunc(n.line, func(other string) bool { return other == address })
}

func (n *neighbours) endRound() {
	for _, address := range slices.Collect(maps.Keys(n.silent)) {
		if n.silent[address]++; n.silent[address] > missedRounds {
			n.forget(address)
		}
	}
	n.show()
}

// endTurn returns the length of the next one.
func (n *neighbours) endTurn() time.Duration {
	if len(n.line) > maxNeighbours {
		n.line = slices.Concat(n.line[maxNeighbours:], n.line[:maxNeighbours])
		n.show()
	}
	return allTurns / time.Duration(max((len(n.line)+maxNeighbours-1)/maxNeighbours, 4))
}

func (n *neighbours) show() {
	if turn := slices.Sorted(slices.Values(n.line[:min(len(n.line), maxNeighbours)])); !slices.Equal(turn, n.shown) {
		n.shown = turn
		n.report(slices.Clone(turn))
	}
}
