// Package answersync copies recipients' answers between relays, so that they outlast burns and follow their mailboxes.
//
// A relay offers a peer the digest of each shard, that is, of one day's answers for a group of names (digests.go).
// The peer goes through the shards that differ, a page at a time, and asks for each page in which they
// differ (copy.go, pages.go). A signature's check costs more than all the rest of the work. So a page is taken unchecked
// if both of this relay's cellmates have the same, since one of the two is honest. No other cell has that trust:
// a forged answer deletes mail, and a cell that is captured whole must harm only its own.
package answersync

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A Syncer is both ends of the copying at one relay.
type Syncer struct {
	node    *node.Node
	mesh    *mesh.Mesh
	cards   *cards.Directory
	mail    *mailbox.Store
	digests *digests

	sources  []*source           // one for each relay that has offered its answers under this roster
	copied   map[roster.Key]bool // those of them of which a whole offer has been copied
	requests uint64              // that have been sent, which numbers them
}

// New returns a syncer that needs FollowRoster before anything else.
func New(n *node.Node, links *mesh.Mesh, directory *cards.Directory, mail *mailbox.Store) *Syncer {
	s := &Syncer{node: n, mesh: links, cards: directory, mail: mail, digests: &digests{node: n, mail: mail}}
	mail.Observe(s.digests)
	mail.Observe(&recount{syncer: s})
	return s
}

// FollowRoster ends all copying. Each giver offers again once it holds the same roster.
func (s *Syncer) FollowRoster() {
	s.sources, s.copied = nil, make(map[roster.Key]bool)
	s.digests.followRoster()
}

// HasCopied reports whether this relay has taken all that another offered under this roster, which may have been nothing.
func (s *Syncer) HasCopied(relay roster.Key) bool { return s.copied[relay] }

// Survey works out what this relay has for a cell, and calls done in a later turn of the loop unless the roster
// changes first. A routine survey leaves out the shards that live mail keeps changing, which would always differ.
func (s *Syncer) Survey(cell int, routine bool, done func(*wire.AnswerDigests)) {
	shards := s.digests.everyShard(routine)
	s.digests.refresh(shards, cell, func() {
		offer := &wire.AnswerDigests{Version: s.node.Version()}
		for _, shard := range shards {
			if digest := s.digests.of(shard, cell); digest != (wire.Digest{}) && len(offer.Shards) < wire.MaxShards {
				offer.Shards = append(offer.Shards, wire.ShardDigest{Shard: shard, Digest: digest})
			}
		}
		done(offer)
	})
}

// Serve replies to a peer that is copying this relay's answers, or is checking another's against them.
func (s *Syncer) Serve(p *mesh.Peer, f *wire.AnswersRequest) {
	link := p.Contact()
	s.mesh.Enqueue(link, 0, func(done func()) {
		if f.Version == s.node.Version() {
			link.Send(s.reply(p.Cell(), f))
		}
		s.node.Host.After(0, done)
	})
}

func (s *Syncer) reply(cell int, f *wire.AnswersRequest) *wire.AnswersPage {
	own := s.readPage(cell, f.Day, f.From, f.Until)
	reply := &wire.AnswersPage{Number: f.Number, Same: own.whole && digestOf(own.answers) == f.Digest}
	if reply.Same || f.OnlyCompare {
		return reply
	}
	signers := keyring.New(s.cards, nil)
	for i := range own.answers {
		signers.AddSigner(&own.answers[i].Answer)
	}
	reply.Until, reply.Answers, reply.Cards = own.until, own.answers, signers.Bytes()
	return reply
}
