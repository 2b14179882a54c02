package claims

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

func (c *claim) heardFrom(origin node.Origin) {
	if origin.IsCarried() {
		c.pouch = &origin
	} else {
		c.origin = &origin
	}
}

// HeldFor lists the blobs that wait for a device and fit in the reply to its pouch. Those of each sender's first waiting letter
// that has any come apart, since one may be its body, and hold up the rest. It sends a notice of some claims
// whose letters no longer wait, in case the claims' own acks were lost. Those are drawn by lot, so that none is always left out.
func (t *Table) HeldFor(to mailbox.Address, link *mesh.Contact) (first, others []wire.Blob) {
	const mostClaims = 1024
	var fitting, alone []*claim
	heads := make(map[string]*claim)
	for _, c := range t.drawStretch(t.byName.Of(to.Name)) {
		if c.to() != to || c.state() != wire.ClaimHeld || c.message == unopened {
			continue
		}
		if c.message != waiting {
			alone = append(alone, c)
		}
		if c.Blob.Size > pouch.MaxBlob {
			continue
		}
		fitting = append(fitting, c)
		if head := heads[c.Route.From]; c.message == waiting && (head == nil || c.Date < head.Date) {
			heads[c.Route.From] = c
		}
	}
	draw := func(claims []*claim) []*claim {
		if len(claims) > mostClaims {
			t.Node.Chance.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
		}
		return claims[:min(len(claims), mostClaims)]
	}
	for _, c := range draw(alone) {
		link.Send(t.noticeOf(c))
	}
	fitting = slices.DeleteFunc(fitting, func(c *claim) bool {
		head := heads[c.Route.From]
		isFirst := head != nil && head.Message == c.Message && len(first) < mostClaims
		if isFirst {
			first = append(first, c.Blob)
		}
		return isFirst
	})
	for _, c := range draw(fitting) {
		others = append(others, c.Blob)
	}
	return first, others
}

// WaitingBlobs lists the blobs that are held for a device's earliest letters.
func (t *Table) WaitingBlobs(to mailbox.Address, most int) (blobs []wire.Blob) {
	claims := slices.DeleteFunc(slices.Clone(firstOf(t.byName.Of(to.Name), senderClaims)), func(c *claim) bool {
		return c.to() != to || c.state() != wire.ClaimHeld || c.message != waiting
	})
	slices.SortStableFunc(claims, func(a, b *claim) int { return cmp.Compare(a.Date, b.Date) })
	for _, c := range firstOf(claims, most) {
		blobs = append(blobs, c.Blob)
	}
	return blobs
}

// HoldsFor reports whether a blob waits for a device.
func (t *Table) HoldsFor(to mailbox.Address, b wire.Blob) bool {
	return slices.ContainsFunc(firstOf(t.byHolding.Of(holding{to, b}), claimsATurn), func(c *claim) bool { return c.state() == wire.ClaimHeld })
}

// drawStretch is as much of a line as one reply looks at. That is all that one sender may leave.
func (t *Table) drawStretch(claims line) line {
	if len(claims) <= senderClaims {
		return claims
	}
	stretches := (len(claims) + senderClaims - 1) / senderClaims
	return firstOf(claims[t.Node.Chance.IntN(stretches)*senderClaims:], senderClaims)
}
