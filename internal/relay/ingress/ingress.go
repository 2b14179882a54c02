// Package ingress is a relay's side of its devices' links. It admits a device by its card
// (sessions.go), passes the device's requests to a cell and the answers back (entry.go), and
// serves the device's own mailbox if that is here (greeting.go, recipient.go). While a cell is down it says so
// (outages.go), and joins senders to that cell's devices (passing.go, standin.go).
package ingress

import (
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/admit"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/owner"
	"tideline.example/driftwood/internal/relay/roll"
	"tideline.example/driftwood/internal/relay/wakes"
)

// Config is what an Ingress works with.
type Config struct {
	Node  *node.Node
	Mesh  *mesh.Mesh
	Cards *cards.Directory
	Gate  *admit.Gate
	Owner *owner.Owner
	Feeds *deliver.Feeds
	Mail  *mailbox.Store
	Roll  *roll.Caller
	Wakes *wakes.Set
	// Ready reports whether the relay has caught up, and may deliver mail.
	Ready func() bool
	// Serves is called when the relay starts to push a name's mail over a link. If the device runs twice, that
	// can happen again as the mail passes from one copy to the other.
	Serves func(name string, device *mesh.Contact)
}

// An Ingress is all of a relay's sessions.
type Ingress struct {
	node   *node.Node
	mesh   *mesh.Mesh
	cards  *cards.Directory
	gate   *admit.Gate
	owner  *owner.Owner
	feeds  *deliver.Feeds
	mail   *mailbox.Store
	roll   *roll.Caller
	wakes  *wakes.Set
	ready  func() bool
	serves func(string, *mesh.Contact)

	sessions   map[string][]*session // by name, in the order in which they came; a list is replaced, and never changed
	devices    int                   // counts them all
	crowded    map[string]bool       // the names that have several; see copies.go
	copied     map[string]copied
	awaiting   awaiting
	ends       recentEnds
	outages    []wire.Outage // see outages.go
	nextReview host.Alarm    // of those
	standIn    *standIn
	surveys    []*survey
	passed     *recent.Map[uint64, time.Duration] // when
	gathering  *recent.Map[gatherKey, *gather]
	quickest   map[int]quickest // by cell
	shares     *recent.Map[wire.ID, share]
	bundled    *recent.Map[gatherKey, bundled]
	shown      *recent.Map[showing, time.Duration] // when
}

const rememberedRequests = 1 << 14

// New returns an Ingress with no sessions.
func New(c Config) *Ingress {
	in := &Ingress{
		node: c.Node, mesh: c.Mesh, gate: c.Gate, cards: c.Cards, owner: c.Owner, feeds: c.Feeds, ready: c.Ready, serves: c.Serves,
		mail: c.Mail, roll: c.Roll, wakes: c.Wakes,
		sessions:  make(map[string][]*session),
		crowded:   make(map[string]bool),
		copied:    loadCopied(c.Node),
		passed:    recent.New[uint64, time.Duration](rememberedAnswers),
		gathering: recent.New[gatherKey, *gather](rememberedRequests),
		quickest:  make(map[int]quickest),
		shares:    recent.New[wire.ID, share](rememberedShares),
		bundled:   recent.New[gatherKey, bundled](rememberedLetters),
		shown:     recent.New[showing, time.Duration](rememberedRequests),
	}
	in.standIn = newStandIn(in)
	in.mail.Observe(lateAnswers{in: in})
	return in
}
