package claims

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// latestFromEach lists a device's last few claims from each key that has sent it any.
func (t *Table) latestFromEach(to mailbox.Address) (lines []line) {
	for _, claims := range t.byRoute[to] {
		lines = append(lines, claims[max(len(claims)-fewClaims, 0):])
	}
	slices.SortFunc(lines, func(a, b line) int { return cmp.Compare(a[0].order, b[0].order) })
	return lines
}

// StrandedFiles implements mailbox.Pins. A sender sends its messages again in order, so its latest claims speak for all.
func (t *Table) StrandedFiles(lost mailbox.Address) (senders []wire.Sender) {
	for _, claims := range t.latestFromEach(lost) {
		if slices.ContainsFunc(claims, t.isStranded) {
			senders = append(senders, wire.Sender{From: claims[0].Route.From, Key: claims[0].Route.FromKey})
		}
	}
	return senders
}

// isStranded reports whether a lost phone took a claim's message, and has left the file.
func (t *Table) isStranded(c *claim) bool { return c.message == acknowledged && t.isLeft(c) }

// isLeft reports whether a lost phone's file has neither been answered by any of the name's phones nor been sent to another.
func (t *Table) isLeft(c *claim) bool {
	view := t.Cards.View(c.Route.To)
	return c.promised() && !slices.ContainsFunc(view.Keys(), func(key wire.KeyID) bool {
		phone := mailbox.Address{Name: c.Route.To, Key: key}
		if view.Holds(key) && t.PinsAck(phone, c.Route.From, c.ref.ID) {
			return true
		}
		ack := t.Mail.Ack(phone, c.Route.From, c.ref.ID)
		return ack != nil && ack.Counts
	})
}
