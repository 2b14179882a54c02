package relay

import (
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/adoption"
	"tideline.example/driftwood/internal/relay/mesh"
)

// answerCensus counts the cell's devices for an operator, who then need not fetch their names.
func (r *Relay) answerCensus(c *mesh.Contact, f *wire.CensusRequest) {
	if c.Role() != mesh.Operator {
		r.mesh.HangUp(c)
		return
	}
	(&census{Relay: r, to: c, request: f}).countAfter("")
}

type census struct {
	*Relay
	to      *mesh.Contact
	request *wire.CensusRequest
	answer  wire.Census
	chosen  []wire.Sighting
}

// countAfter takes one page in a turn, so that mail is not held up.
func (c *census) countAfter(name string) {
	c.mesh.Enqueue(c.to, 64*len(c.chosen), func(done func()) {
		page := c.ingress.Sightings(&wire.DevicesRequest{After: name, All: true}, func(string) bool { return false })
		for i, item := range page.Items {
			c.count(item, page.Enrolments[i].Standing <= wire.Unadopted)
		}
		if len(page.Items) == 0 || len(c.chosen) > 2*c.request.MostNames {
			slices.SortStableFunc(c.chosen, func(a, b wire.Sighting) int { return b.Seen.Compare(a.Seen) })
			c.chosen = c.chosen[:min(len(c.chosen), c.request.MostNames)]
		}
		if len(page.Items) > 0 {
			c.to.Send(&wire.Census{Counting: true})
			c.countAfter(page.Items[len(page.Items)-1].Name)
		} else {
			c.send()
		}
		c.node.Host.After(0, done)
	})
}

func (c *census) count(item wire.Sighting, hasDevice bool) {
	f := c.request
	lacks := func(word string) bool { return !strings.Contains(item.Name, word) }
	if (hasDevice && item.Version < f.Behind) || (len(f.Words) > 0 && !slices.ContainsFunc(f.Words, lacks)) {
		c.answer.Chosen++
		c.chosen = append(c.chosen, item)
	}
	if !hasDevice {
		return
	}
	if item.Copied && len(c.answer.Names) < wire.MaxBatch {
		c.answer.Names = append(c.answer.Names, item.Name)
	}
	share := c.shareOf(item.Version)
	share.Devices++
	if item.IsConnected(c.node.Host.Clock().Wall) {
		share.Connected++
	}
	if f.Burn > 0 {
		device, _ := c.cards.PresentDevice(item.Name)
		by, held := adoption.HeldBy(c.adoptions.Of(device).Adoptions, f.Burn)
		if held {
			c.answer.Held++
		}
		if by.After(c.answer.HeldBy) {
			c.answer.HeldBy = by
		}
	}
}

// shareOf counts a roster that does not exist as none, and likewise one too many: devices can claim any.
func (c *census) shareOf(version uint64) *wire.Share {
	at := slices.IndexFunc(c.answer.Shares, func(s wire.Share) bool { return s.Version == version })
	switch {
	case at >= 0:
		return &c.answer.Shares[at]
	case version > c.node.Version(), version > 0 && len(c.answer.Shares) >= wire.MaxBatch-1:
		return c.shareOf(0)
	}
	c.answer.Shares = append(c.answer.Shares, wire.Share{Version: version})
	return &c.answer.Shares[len(c.answer.Shares)-1]
}

func (c *census) send() {
	for _, item := range c.chosen {
		c.answer.Names = append(c.answer.Names, item.Name)
	}
	c.to.Send(&c.answer)
}
