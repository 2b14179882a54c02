package sim

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A restored phone must fetch the saved files that its lost store left, and may show their message again only for that.

// noteFilesLeft follows a restore. It notes the acknowledged messages with a file that an honest relay has, or may yet be offered.
func (d *Device) noteFilesLeft() {
	n := d.Net
	d.filesLeft = make(map[*Message]bool)
	for _, m := range n.Messages {
		d.filesLeft[m] = slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool {
			return c.file >= 0 && c.letter.Sent.ToKey == d.Card.KeyID() && c.letter.acknowledged() && (!c.acked() || slices.ContainsFunc(c.on, (*Relay).Honest))
		})
	}
}

// cameForFiles reports whether a message is one of those, with all that the manual promises for it: both marks, and a gap.
func (d *Device) cameForFiles(m *Message, in report.Incoming) bool {
	overtook := func(other *Message) bool { return other.follows(m) }
	isPlaced := in.OrderUnknown || in.Late && (slices.ContainsFunc(d.Inbox, overtook) || m.From.Restored || m.From.stolen || d.Net.namesakes(m.From) > 1)
	return d.filesLeft[m] && in.MayRepeat && isPlaced && slices.ContainsFunc(d.Gaps(), func(g report.Gap) bool { return g.From == in.From })
}

// messageIn returns nil for an entry that nobody has sent. One that lacks its long text is known by its files' names.
func (d *Device) messageIn(in report.Incoming) *Message {
	if in.Unreadable != report.Incomplete || len(in.Attachments) == 0 {
		return d.Net.Marked(in.Body).forName(d.Identity.Name)
	}
	for _, m := range d.Net.Messages {
		if m.To == d.Identity.Name && len(m.Files) > 0 && m.Files[0].name == in.Attachments[0].Name && m.Begun() {
			return m
		}
	}
	return nil
}

// showsText allows a long text to be missing only from a marked repeat, and if it was acknowledged.
func (d *Device) showsText(m *Message, in report.Incoming) bool {
	if in.Unreadable != report.Incomplete {
		return bytes.Equal(in.Body, m.Body())
	}
	return in.MayRepeat && d.Net.wasLongTextAcked(m)
}

func (n *Network) wasLongTextAcked(m *Message) bool {
	return slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool { return c.file < 0 && c.letter.acknowledged() })
}

// isStillShown allows no text to go missing from an entry that came with it.
func (m *Message) isStillShown(in report.Incoming) bool {
	if in.Unreadable != report.Incomplete {
		return bytes.Equal(in.Body, m.Body())
	}
	return in.MayRepeat && slices.Contains(m.textlessAt, in.Pos)
}

// enterCover notes a letter that was sealed only to go with a claim. Its flag of a break says nothing of its message's order.
func (n *Network) enterCover(from *Device, sent *wire.Letter) {
	if others := n.byID[sent.ID]; others != nil {
		m, afterBreak := others[0].Message, others[0].Message.AfterBreak
		n.enter(from, sent)
		m.AfterBreak = afterBreak
	}
}

// isOwedAgain reports whether a restored phone lacks a message with a file that it has not answered for, and that is
// saved or that its sender still has. If the phone lacks the letter's key, only that sender can bring it.
func (d *Device) isOwedAgain(m *Message, kept bool) bool {
	return d.Restored && !d.Status().Copied && !slices.Contains(d.Inbox, m) && slices.ContainsFunc(d.Net.claimsOf(m), func(c *claim) bool {
		return c.file >= 0 && c.letter.To == d && c.letter.acknowledged() && !c.acked() && (kept || (c.saved && !c.mayBeLost() && !d.lacksKeyOf(c.letter)))
	})
}
