package replicate

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// The other end of a courier's round. Each answer is one of its link's chores.

// answer waits until what it describes is on disk. But a relay that has started on a disk that takes no writes could then
// never catch up, and would deliver nothing. So it answers its cellmates at once, under a version that confirms nothing.
func (r *Replicator) answer(c *mesh.Contact, answer wire.Frame, version *uint64) {
	if r.phase != catchingUp || r.node.Store.Failing() == nil || !r.isMate(c) {
		r.mesh.AnswerRoundOnDisk(c, answer)
		return
	}
	*version = wire.NotOnDisk
	r.mesh.AnswerRoundNow(c, answer)
}

func (r *Replicator) isMate(c *mesh.Contact) bool {
	p := r.mesh.PeerAt(c)
	return p != nil && p.Cell() == r.node.Cell()
}

// AnswerCardList says which of the listed records this relay lacks.
func (r *Replicator) AnswerCardList(c *mesh.Contact, f *wire.CardList) {
	r.cards.AnswerList(c, f, func(answer *wire.CardsLacking) { r.answer(c, answer, &answer.Version) })
}

// AnswerCompare says where this relay's table differs. Like the other answers it is sent to a
// stranger too, but empty, since the stranger may be a relay with a newer roster.
func (r *Replicator) AnswerCompare(c *mesh.Contact, f *wire.Compare) {
	r.mesh.Enqueue(c, 0, func(done func()) {
		answer := new(wire.Compared)
		version := r.node.Version()
		finish := func(digests []wire.Digest) {
			answer.Version = version
			if hashtree.Combine(digests) != f.Digest {
				answer.Buckets = slices.Clone(digests)
			}
			r.answer(c, answer, &answer.Version)
			done()
		}
		switch {
		case !c.MayHandIn(), f.Table != wire.CardTable && !r.isMate(c): // a bucket's hash shows when a name gets and takes mail
			r.mesh.AnswerRoundOnDisk(c, answer)
			done()
		case f.Group == wire.WholeTable:
			hashtree.Survey(r.node.Host, r.table(f.Table), finish)
		default:
			finish(r.table(f.Table).Hash(f.Group).Buckets)
		}
	})
}

// AnswerManifest says what this relay holds of the offered letters.
func (r *Replicator) AnswerManifest(c *mesh.Contact, f *wire.Manifest) {
	r.mesh.Enqueue(c, 0, func(done func()) {
		var items []wire.LetterHolding
		reads := r.mail.Searches()
		for _, list := range f.Lists {
			for i := 0; i < len(list.Refs) && c.MayHandIn(); i++ {
				items = append(items, r.mail.Holding(mailbox.Place{To: mailbox.Address{Name: list.To, Key: list.ToKey}, From: list.From, Ref: list.Refs[i]}))
			}
		}
		r.chargeReads(c, reads)
		r.answerHoldings(c, items)
		done()
	})
}

// chargeReads bills a caller for the rows of answers that have been looked for since a count. An old letter costs up to two for each day.
func (r *Replicator) chargeReads(c *mesh.Contact, since int) {
	c.Charge(time.Duration(r.mail.Searches()-since) * timers.RowRead)
}

func (r *Replicator) answerHoldings(c *mesh.Contact, items []wire.LetterHolding) {
	answer := new(wire.Holdings)
	if c.MayHandIn() {
		answer = &wire.Holdings{Version: r.node.Version(), LostStore: r.stamps.Lost(), Items: items}
	}
	if len(items) == 0 { // askBehind, whose only question is what has been stored
		r.mesh.AnswerRoundOnDisk(c, answer)
		return
	}
	r.answer(c, answer, &answer.Version)
}
