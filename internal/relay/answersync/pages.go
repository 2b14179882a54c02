package answersync

import (
	"bytes"
	"crypto/sha256"
	"hash"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/roster"
)

// A page is a relay's answers in a range of one day, for the names of one cell.
type page struct {
	answers []wire.KeptAnswer
	until   mailbox.Cursor // as far as it goes
	read    int            // answers, those for other cells included
	whole   bool           // which is as far as was asked for
}

// cardCost is how many answers a page has fewer for each key, whose card goes with it.
const cardCost = 8

// readPage takes about a millisecond at most.
func (s *Syncer) readPage(cell int, day wire.Day, from, until mailbox.Cursor) page {
	p, budget := page{until: until, whole: true}, wire.MaxPageAnswers
	homes := homes{roster: s.node.Roster()}
	var signer mailbox.Address
	keys := make(map[mailbox.Address]bool)
	s.mail.EachAnswer(day, from, func(at mailbox.Cursor, k *mailbox.Kept) bool {
		if bytes.Compare(at, until) >= 0 {
			return false
		}
		if budget <= 0 {
			p.until, p.whole = at, false
			return false
		}
		budget--
		p.read++
		if homes.of(k.Answer.To) != cell {
			return true
		}
		p.answers = append(p.answers, wire.KeptAnswer{Answer: k.Answer, Counts: k.Counts})
		if next := (mailbox.Address{Name: k.Answer.To, Key: k.Answer.ToKey}); next != signer && !keys[next] {
			signer, keys[next], budget = next, true, budget-cardCost
		}
		return true
	})
	return p
}

// homes finds names' cells. A name's answers lie together, so it remembers the last.
type homes struct {
	roster *roster.Roster
	name   string
	cell   int
}

func (h *homes) of(name string) int {
	if name != h.name {
		h.name, h.cell = name, h.roster.Home(name)
	}
	return h.cell
}

const bucketsAShard = mailbox.Buckets / wire.Fanout

func shardOf(day wire.Day, name string) wire.Shard {
	return wire.Shard{Day: day, Group: mailbox.BucketOf(name) / bucketsAShard}
}

// bounds are a shard's first place, and one that is past its last.
func bounds(shard wire.Shard) (from, until mailbox.Cursor) {
	from = mailbox.CursorAt(shard.Group * bucketsAShard)
	if shard.Group == wire.Fanout-1 {
		return from, bytes.Repeat([]byte{0xff}, 16)
	}
	return from, mailbox.CursorAt((shard.Group + 1) * bucketsAShard)
}

// A hasher covers whole answers, and whether they count. Without that flag, a relay that needs a second word
// for an answer would never ask for it. The zero value has hashed nothing, and its digest is zero.
type hasher struct {
	sum  hash.Hash
	text []byte
}

func (h *hasher) add(k *wire.KeptAnswer) {
	if h.sum == nil {
		h.sum = sha256.New()
	}
	h.text = wire.Marshal(h.text[:0], k)
	h.sum.Write(h.text)
}

func (h *hasher) digest() wire.Digest {
	if h.sum == nil {
		return wire.Digest{}
	}
	return wire.Digest(h.sum.Sum(nil))
}

func digestOf(answers []wire.KeptAnswer) wire.Digest {
	var h hasher
	for i := range answers {
		h.add(&answers[i])
	}
	return h.digest()
}
