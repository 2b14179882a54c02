// Package replicate keeps other relays filled with the mail and the cards that they should have
// from this one (rule 9), and knows when this relay has caught up and when it is settled (rule 11).
//
// A courier makes rounds to one peer (courier.go, compare.go, parcels.go). The peer's side of a
// round is in replies.go and unpacking.go. Recipients' answers follow the rounds (answers.go). What has been
// confirmed is in custody.go, and which of the cell's faults that has mended in mending.go.
package replicate

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/answersync"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/roster"
)

// A Replicator is a relay's side of every round. It observes the mesh and the mail store.
type Replicator struct {
	mailbox.NoObserver
	node    *node.Node
	mesh    *mesh.Mesh
	cards   *cards.Directory
	mail    *mailbox.Store
	answers *answersync.Syncer
	stamps  *stamps.Watch
	key     ed25519.PrivateKey
	onReady func()
	blobs   Custodian

	couriers map[*mesh.Peer]*courier
	mates    []*courier // those to this relay's cellmates
	unlisted []span     // letters that are not yet among the cellmates' changes

	outage outage
	early  earlyChecks

	phase       phase
	handOffs    []bool          // by cell: this relay holds mail that now belongs there
	answerHeirs []bool          // by cell: it must have this relay's answers before the relay is destroyed
	toldOfDebt  bool            // a cellmate waits to hear that other cells have all that
	reminded    []*mesh.Contact // the removed relays that are being shown the roster
	remindAt    int             // where in the list of those awaited the next turn starts

	takeover      takeover
	rosterAt      time.Duration // when it began to run under this roster
	followed      uint64        // the version of the roster that it last followed
	hasAllAnswers bool          // HasAllAnswers has been true under this roster
	checked       bool          // both cellmates have seen this relay's stamp, and answered since
	witnessed     bool          // and so has another cell
	unsyncedMends int
	hasNews       bool                          // see PassOnNews
	wholeAt       uint64                        // the roster under which the lineup was last noted
	saidMended    map[roster.Key][]wire.Removal // what each relay last said
	saidHandOvers map[roster.Key][]wire.HandOver
	nearest       []roster.Removed // see nearestRemovals
	nearestUnder  *roster.Roster
}

// New returns a replicator that starts no round until FollowRoster. It calls onReady when the
// relay has caught up.
func New(n *node.Node, links *mesh.Mesh, directory *cards.Directory, mail *mailbox.Store, watch *stamps.Watch, key ed25519.PrivateKey, onReady func()) *Replicator {
	r := &Replicator{node: n, mesh: links, cards: directory, mail: mail, stamps: watch, key: key, onReady: onReady,
		answers:    answersync.New(n, links, directory, mail),
		saidMended: make(map[roster.Key][]wire.Removal), saidHandOvers: make(map[roster.Key][]wire.HandOver)}
	r.loadTakeover()
	r.awaitOtherCells()
	links.Observe(r)
	mail.Observe(r)
	return r
}

// FollowRoster gives each of the mesh's peers a courier, and offers everything anew.
func (r *Replicator) FollowRoster() {
	known := r.couriers
	r.couriers, r.mates = make(map[*mesh.Peer]*courier), nil
	for _, p := range r.mesh.Peers() {
		c := known[p]
		if c == nil {
			c = &courier{owner: r, node: r.node, mail: r.mail, peer: p, wasApart: known == nil && r.cards.Complete()}
		}
		r.couriers[p] = c
		if c.toMate() {
			r.mates = append(r.mates, c)
		}
	}
	r.followRosterWithAnswers()
	r.followRosterWithTakeover()
	r.restartCustody()
}

// PeerOpened implements mesh.Observer.
func (r *Replicator) PeerOpened(p *mesh.Peer) { r.stamps.ShowTo(p) }

// PeerSaidVersion implements mesh.Observer.
func (r *Replicator) PeerSaidVersion(p *mesh.Peer) {
	if r.couriers[p].suppliesCards() {
		r.showSignedHandOvers(p)
	}
	r.tellIfSettled(p)
	r.cards.RepeatWants(p)
	r.couriers[p].restart()
	r.tellOwing()
}

// PeerLost implements mesh.Observer.
func (r *Replicator) PeerLost(p *mesh.Peer) { r.couriers[p].abandon() }

// Answered takes a peer's answer to a round's request.
func (r *Replicator) Answered(p *mesh.Peer, answer wire.Frame) { r.couriers[p].answered(answer) }

// Answers is the part that copies recipients' answers, and takes its own frames.
func (r *Replicator) Answers() *answersync.Syncer { return r.answers }

// GossipCards compares ends with one relay of another cell that is up, so that they spread like a rumour.
func (r *Replicator) GossipCards() {
	peers := slices.DeleteFunc(slices.Clone(r.mesh.Peers()), func(p *mesh.Peer) bool {
		return p.Version() == 0 || r.couriers[p].ends != nil || r.couriers[p].toMate()
	})
	if len(peers) > 0 {
		r.couriers[peers[r.node.Chance.IntN(len(peers))]].offerEnds()
	}
}

func (r *Replicator) table(which wire.Table) hashtree.Table {
	if which == wire.CardTable {
		return r.cards
	}
	return r.mail
}
