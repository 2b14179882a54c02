// Package ingress is a relay's side of its devices' links. It admits a device by its card
// (sessions.go), passes the device's requests to a cell and the answers back (entry.go), and
// starts a feed if the device's mailbox is here.
package ingress

import (
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/relay/admit"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/devicestamps"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/owner"
	"tideline.example/driftwood/internal/relay/roll"
)

// Config is what an Ingress works with.
type Config struct {
	Node   *node.Node
	Mesh   *mesh.Mesh
	Cards  *cards.Directory
	Gate   *admit.Gate
	Owner  *owner.Owner
	Feeds  *deliver.Feeds
	Mail   *mailstore.Store
	Stamps *devicestamps.Table
	Roll   *roll.Caller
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
	mail   *mailstore.Store
	stamps *devicestamps.Table
	roll   *roll.Caller
	ready  func() bool
	serves func(string, *mesh.Contact)

	sessions      map[string]*session // by sessionKey
	extraSessions int                 // those that are not in their name's first place
	awaiting      []*session          // that have looked up a name with no device
	claimAcks     *recent.Map[passedAck, time.Duration]
	gathering     *recent.Map[gatherKey, *gather]
	shown         *recent.Map[showing, time.Duration] // when
}

const rememberedRequests = 1 << 14

// New returns an Ingress with no sessions.
func New(c Config) *Ingress {
	return &Ingress{
		node: c.Node, mesh: c.Mesh, gate: c.Gate, cards: c.Cards, owner: c.Owner, feeds: c.Feeds, ready: c.Ready, serves: c.Serves,
		mail: c.Mail, stamps: c.Stamps, roll: c.Roll,
		sessions:  make(map[string]*session),
		claimAcks: recent.New[passedAck, time.Duration](rememberedClaimAcks),
		gathering: recent.New[gatherKey, *gather](rememberedRequests),
		shown:     recent.New[showing, time.Duration](rememberedRequests),
	}
}
