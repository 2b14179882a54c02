package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// P2 holds for names, across keys and restores. message.go checks it along the mail of one store,
// and this file checks it between stores.

// The checks have their own figures, so that a change of the product's timers cannot loosen them.
const (
	longestHold     = 55 * time.Second // for which a phone waits for earlier mail
	longestQuestion = 30 * time.Second // for which a sender waits for an owner's word on a former phone's acks
	secondWitness   = 10 * time.Second // for which a restored phone waits for a silent owner
)

// A keeping is a moment at which a cell knew something, and the disks that it knew it on.
type keeping struct {
	at     time.Duration
	owners []*Relay
	disks  []*world.Disk
}

func (n *Network) keepingFor(name string) *keeping {
	k := &keeping{at: n.Elapsed(), owners: n.Bearers[name].Home()}
	for _, r := range k.owners {
		k.disks = append(k.disks, r.Disk)
	}
	return k
}

// intact reports whether the cell is still the name's, with the same disks and no liar.
func (k *keeping) intact(n *Network, name string) bool {
	now := n.keepingFor(name)
	return !n.Lossy && !n.hadDisaster() && slices.Equal(k.owners, now.owners) && slices.Equal(k.disks, now.disks) &&
		!slices.ContainsFunc(k.owners, func(r *Relay) bool { return !r.Honest() })
}

// onlyHome reports whether every roster has given the name these owners.
func (k *keeping) onlyHome(n *Network, name string) bool {
	for _, b := range n.Bundles {
		for seat, owner := range b.Roster.Cells[b.Roster.Home(name)].Relays {
			if owner.Key != k.owners[seat].Key {
				return false
			}
		}
	}
	return true
}

// checkOrderByName fails if a saved message comes after one that its name sent later. That may
// happen only if the later one's sender did not know of the break, the wait ran out, or a disaster struck the relays.
// The message must then be shown as late or, if no time of writing shows that, as of unknown order.
func (d *Device) checkOrderByName(m *Message, in report.Incoming) {
	n := d.Net
	m.orderUnknown = in.OrderUnknown
	for _, later := range d.Inbox {
		sameName := later.From.Identity.Name == in.From
		if !sameName || m.savedIn == nil || m.savedIn.at >= later.sentAt || later.follows(m) {
			continue
		}
		if isRepeat := m.Begun() && (d.Restored || n.replaced(d)); isRepeat && (in.Late || in.OrderUnknown || in.MayRepeat) {
			continue
		}
		// New owners wait for the old ones in the phone's place. It must then say that it does not know the order.
		waitedSince := later.sentAt
		if later.orderUnknown && !(m.savedIn.intact(n, m.To) && m.savedIn.onlyHome(n, m.To)) {
			waitedSince = m.savedIn.at
		}
		waitedOut := later.receivedAt-waitedSince >= longestHold || d.hadGivenUpOn(m, later)
		couldOpen := slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.To == d }) // without a former phone's backup
		if later.AfterBreak && !waitedOut && couldOpen && !n.mayBeLost(m) {
			n.Failf("P2: %s received %s after %s, which was sent under the same name once that was saved", d, m, later)
		}
		mayLackTime := m.writtenUngreeted || later.writtenUngreeted || n.robbedTo != 0
		if !in.Late && !(in.OrderUnknown && mayLackTime && !m.timedBefore(later)) {
			n.Failf("P2: %s received %s after %s, and does not show it as late", d, m, later)
		}
	}
}

// timedBefore reports whether all letters of two messages have times of writing, and those put this one first.
func (m *Message) timedBefore(other *Message) bool {
	return !slices.ContainsFunc(m.Letters, func(l *Letter) bool {
		return slices.ContainsFunc(other.Letters, func(o *Letter) bool {
			own, ownTiming := letter.Writing(&l.Sent)
			others, othersTiming := letter.Writing(&o.Sent)
			return own >= others || ownTiming != letter.Timed || othersTiming != letter.Timed
		})
	})
}

// isMarkedBehind reports whether a message is marked late or, if the later one came in a letter that no relay timed, as of unknown order.
func (m *Message) isMarkedBehind(later *Message, in report.Incoming) bool {
	return in.Late || (in.OrderUnknown && slices.ContainsFunc(later.Letters, func(l *Letter) bool {
		_, timing := letter.Writing(&l.Sent)
		return l.arrived && timing == letter.Untimed
	}))
}

// checkLate fails if a message is shown as late though its sender has had one folder and one key, and its recipient
// one key and nothing later.
func (d *Device) checkLate(m *Message, in report.Incoming) {
	n, from := d.Net, m.From
	overtook := func(other *Message) bool { return other.follows(m) }
	excused := (d.Restored || d.waitedForSealing(m)) && slices.ContainsFunc(d.Inbox, overtook)
	if in.Late && !from.Restored && !from.stolen && n.namesakes(from) == 1 && !excused && n.namesakes(d) == 1 {
		n.Failf("%s shows %s as late", d, m)
	}
	if in.OrderUnknown && !from.Restored && !from.stolen && n.namesakes(from) == 1 && !d.Restored && n.namesakes(d) == 1 && len(d.Gaps()) == 0 {
		n.Failf("%s does not know the place of %s", d, m)
	}
	isOld := m.Begun() || d.firstGreetedAt == 0 || m.sentAt < d.firstGreetedAt+longestQuestion
	mayBeFormers := n.replaced(d) && (isOld || m.writtenUngreeted || m.AfterBreak)
	if in.MayRepeat && !d.Restored && !mayBeFormers && m.cameUngreetedTo != d {
		n.Failf("%s shows %s as a possible repeat", d, m)
	}
}

// noteFinal notes, as a name passes to another phone, which mail its owners know to be delivered.
func (n *Network) noteFinal(old *Device) {
	for _, m := range old.Inbox {
		k, ack := n.keepingFor(m.To), n.ackOf(m.Letters[0].Ref.ID, old.Card.KeyID())
		allKnow := ack != nil && !slices.ContainsFunc(k.owners, func(r *Relay) bool { return !slices.Contains(ack.reached, r.Disk) })
		// A void key may be a thief's, so its ack counts only if the key is adopted.
		uncounted := allKnow && ack.whileVoid && n.isVoid(old.Card.KeyID())
		if m.finalIn == nil && !old.Revoked && allKnow && !uncounted && (m.Delivered || len(n.claimsOf(m)) == 0) && !old.hasUnreportedAck(m, k.owners) {
			m.finalIn, m.finalAt = k, old
		}
	}
}

// isVoid reports whether the newest roster accepts none of the cards that were published for a key.
func (n *Network) isVoid(key wire.KeyID) bool {
	if !n.disownedSome {
		return false
	}
	return !slices.ContainsFunc(n.Published, func(c *card.Card) bool { return c.HasKey() && c.KeyID() == key && c.Verify(n.Bundle.Roster) == nil })
}

// checkOnceByName fails if a replacement gets what the owners knew that the old phone had. If the cell has changed since, or an owner
// has been silent, too few may be left to say so. The message must then be marked, unless the cell was lost with all its acks.
func (d *Device) checkOnceByName(m *Message, in report.Incoming) {
	n, k := d.Net, m.finalIn
	isOld := d.firstGreetedAt == 0 || m.sentAt < d.firstGreetedAt // a phone that has lost its name may go on taking newer mail nearby
	if m.Received && isOld && n.replaced(d) && !d.Restored && !in.MayRepeat {
		n.Failf("P2: %s received %s with no mark, though a phone before it had shown that", d, m)
	}
	if k == nil || d.Card.Serial <= m.finalAt.Card.Serial || n.mayBeLost(m) {
		return
	}
	gaveUp := m.Letters[len(m.Letters)-1].leftAt-k.at >= longestQuestion
	if mayNotKnow := gaveUp || !k.intact(n, m.To) || !k.onlyHome(n, m.To); !mayNotKnow || !in.MayRepeat {
		n.Failf("P2: %s received %s, which the phone before it had acknowledged", d, m)
	}
}

// A cursor is a script that follows one name's inbox by both of the manual's recipes. It runs only now and
// then, so that much can happen between two of its runs.
type cursor struct {
	pos  uint64
	id   string
	text string // the cursor of that message
	at   *Message
	new  []*Message // received under the name since its last run
}

// runScript checks that a script gets every new message that is in the inbox, or an error. A cursor gets no
// error unless the folder has gone back or been replaced.
func (d *Device) runScript() {
	n, c := d.Net, d.Net.cursorOf(d.Identity.Name)
	byID := d.Endpoint.CheckPosition(c.pos, c.id)
	var byCursor error
	if c.text != "" {
		_, byCursor = d.Endpoint.CheckCursor(c.text)
	}
	goesOn := byCursor == nil || byID == nil
	for _, m := range c.new {
		if at := slices.Index(d.Inbox, m); goesOn && at >= 0 && d.Places[at] <= c.pos && !m.handled {
			n.Failf("positions: the script of %s is at %d, and skips %s at %d (by id: %v; by cursor: %v)", d, c.pos, m, d.Places[at], byID, byCursor)
		}
	}
	if byCursor != nil {
		if !d.Restored && n.namesakes(d) == 1 && !d.hasThiefsMail() {
			n.Failf("positions: the script of %s is refused position %d: %v", d, c.pos, byCursor)
		}
		c.pos, c.id, c.text = 0, "", ""
	}
	c.new = nil
	for at, m := range d.Inbox {
		if d.Places[at] > c.pos {
			m.handled, c.at = true, m
			in := d.Endpoint.Inbox(d.Places[at]-1, 1)[0]
			c.pos, c.id, c.text = d.Places[at], in.ID, in.Cursor
		}
	}
}

func (n *Network) cursorOf(name string) *cursor {
	if n.cursors[name] == nil {
		n.cursors[name] = new(cursor)
	}
	return n.cursors[name]
}

// runScripts is called at each audit. Each script runs in one of eight, without drawing on the seed.
func (n *Network) runScripts() {
	n.audits++
	for i, d := range n.Devices {
		if (n.audits+i)%8 == 0 && n.Bearers[d.Identity.Name] == d && d.Up() && !d.Paused() && !d.Unwatched {
			d.runScript()
		}
	}
}

// namesakes counts the devices that have borne d's name.
func (n *Network) namesakes(d *Device) (count int) {
	for _, other := range n.Devices {
		if other.Identity.Name == d.Identity.Name {
			count++
		}
	}
	return count
}
