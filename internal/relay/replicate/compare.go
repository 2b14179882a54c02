package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
)

// How a round finds where a peer differs: first the groups of a table, then their buckets.

func (c *courier) compare(rd *round, which wire.Table) {
	rd.busy = true
	hashtree.Survey(c.node.Host, c.owner.table(which), func(own []wire.Digest) {
		rd.busy = false
		if !c.runs(rd) {
			return
		}
		c.ask(rd, &wire.Compare{Table: which, Group: wire.WholeTable, Digest: hashtree.Combine(own)}, func(answer wire.Frame) {
			groups := rd.differing(answer, own)
			if which == wire.CardTable && c.offeredInVain(rd, own, answer) {
				return
			}
			for _, group := range groups {
				rd.groups = append(rd.groups, wire.Compare{Table: which, Group: group})
			}
			// A replacement's two cellmates fill it from opposite ends.
			if c.node.Seat() == (c.peer.Seat()+1)%3 {
				slices.Reverse(rd.groups)
			}
		})
	})
}

func (c *courier) compareGroup(rd *round) {
	request := rd.groups[0]
	rd.groups = rd.groups[1:]
	hashes := c.owner.table(request.Table).Hash(request.Group)
	request.Digest = hashes.Digest
	own := slices.Clone(hashes.Buckets)
	c.ask(rd, &request, func(answer wire.Frame) {
		for _, bucket := range rd.differing(answer, own) {
			if request.Table == wire.CardTable {
				c.offerCards(rd, request.Group, bucket)
			} else {
				rd.spans = append(rd.spans, wholeOfEach(c.mail.Bucket(request.Group, bucket))...)
			}
		}
	})
}

// differing lists where a Compared answer differs from this relay's digests.
func (rd *round) differing(answer wire.Frame, own []wire.Digest) (places []int) {
	theirs, ok := answer.(*wire.Compared)
	if !ok || theirs.Version == 0 {
		rd.behind = true
		return nil
	}
	rd.noteVersion(theirs.Version)
	for i, digest := range theirs.Buckets {
		if digest != own[i] && own[i] != (wire.Digest{}) {
			places = append(places, i)
		}
	}
	return places
}
