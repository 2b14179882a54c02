package keptacks

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// An ack that comes after its key has lost the name may be a thief's, passed on by a liar. If it counted,
// the replacement would never be sent that mail. So an owner counts an ack only if it took it while the key
// had the name, or if two relays of one cell say that they count it. One of those two is honest.

// Words is what other relays have said that they count of one segment or claim.
type Words []word

type word struct {
	relay roster.Key
	acked int
}

// mostWords is more than the relays of all the cells that a mailbox is likely to pass through.
const mostWords = 64

func (w *Words) Code(c *wire.Coder) {
	wire.List(c, (*[]word)(w), mostWords, func(v *word, c *wire.Coder) {
		c.Fixed(v.relay[:])
		wire.Int(c, &v.acked, wire.MaxSeq)
	})
}

// Add notes how many letters a relay counts as acknowledged, which is one for a claim. It returns the most on
// which another relay of that cell agrees, and whether the word is new.
func (w *Words) Add(n *node.Node, relay roster.Key, acked int) (agreed int, isNew bool) {
	cell := n.WitnessCell(relay)
	if cell == "" || slices.ContainsFunc(*w, func(v word) bool { return v.relay == relay && v.acked >= acked }) {
		return 0, false
	}
	*w = slices.DeleteFunc(*w, func(v word) bool { return v.relay == relay })
	for _, other := range *w {
		if n.WitnessCell(other.relay) == cell {
			agreed = max(agreed, min(other.acked, acked))
		}
	}
	*w = append((*w)[max(len(*w)+1-mostWords, 0):], word{relay, acked})
	return agreed, true
}
