// Package relay is a relay's protocol: a state machine on a host.Host. It agrees on nothing with
// anyone.
//
// This package joins the parts and hands each frame to one of them. Each part is a package that
// owns its state, and imports only those above it in this list:
//
//	timers     every duration
//	node       the host, the store, and this relay's place in the roster
//	sweep      going through a long list a little at a time
//	hashtree   how two relays find where they differ
//	mesh       links, their roles, and a dialled link to every other relay
//	cards      every end, and this cell's part of the first cards
//	mailbox    waiting letters, kept answers and the quotas
//	deliver    pushing a mailbox to its device, or standing by
//	stamps     finding out that the store was emptied, went back or runs twice
//	adoption   when each device first held the rosters that removed relays
//	keyring    checking the signatures in what another relay hands on
//	answersync copying recipients' answers between relays
//	replicate  keeping other owners filled; when this relay is ready and when it is settled
//	blobstore  one copy of each blob, and the chunks that come and go
//	claims     which blobs are kept for whom, their quotas and their custody
//	legacy     the stores of earlier releases
//	owner      uploads, receipts, answers, questions and freshness proofs
//	roll       every relay's word to a device that it holds no newer roster
//	admit      when a device's uploads go on to a cell, and whose first
//	wakes      having a push service wake a web device
//	ingress    devices' sessions, and passing their requests to a cell
//	pouches    the short sessions of devices whose frames a courier brings
package relay

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/admit"
	"tideline.example/driftwood/internal/relay/adoption"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/ingress"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/owner"
	"tideline.example/driftwood/internal/relay/pouches"
	"tideline.example/driftwood/internal/relay/replicate"
	"tideline.example/driftwood/internal/relay/roll"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/relay/wakes"
	"tideline.example/driftwood/roster"
)

// Config is what a relay is made of.
type Config struct {
	Host   host.Host
	Store  host.Store
	Files  host.Files
	Vault  host.Vault // already pinned
	Key    ed25519.PrivateKey
	Limits Limits
	Log    *slog.Logger

	Note     Note       // the last that KeepNote was given
	KeepNote func(Note) // keeps a note outside the store, without blocking; may be nil

	Ticket *firstboot.Ticket // the server's, if it still has one
	Wake   wakes.Poster      // nil for a relay that wakes no web device
}

type (
	// Limits bound what a relay stores. Zero means the default.
	Limits = mailbox.Limits
	// A Note is what a relay keeps outside its store, to find out that the store went back.
	Note = stamps.Note
	// Counters only rise.
	Counters = node.Counters
)

// A Relay is a host.Machine. All its methods run on the loop.
type Relay struct {
	node       *node.Node
	mesh       *mesh.Mesh
	cards      *cards.Directory
	mail       *mailbox.Store
	claims     *claims.Table
	replicator *replicate.Replicator
	owner      *owner.Owner
	roll       *roll.Caller
	gate       *admit.Gate
	ingress    *ingress.Ingress
	pouches    *pouches.Counter
	stamps     *stamps.Watch
	adoptions  *adoption.Register
	wakes      *wakes.Set
	desks      desks
	spares     spares
}

// New loads a relay from its store and starts dialling.
func New(config Config) (*Relay, error) {
	r := new(Relay)
	chance := host.NewChance(config.Host)
	keeper, err := trust.NewKeeper(config.Host, config.Vault, r.trustChanged)
	if err != nil {
		return nil, err
	}
	if err := node.Claim(config.Store); err != nil {
		return nil, err
	}
	r.node = node.New(node.Services{
		Host:     config.Host,
		Store:    config.Store,
		Keeper:   keeper,
		Key:      roster.KeyOf(config.Key),
		Log:      cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		Chance:   chance,
		Counters: new(Counters),
	})
	if err := stamps.ClaimFor(r.node); err != nil {
		return nil, err
	}
	r.mesh = mesh.New(r.node)
	r.cards, err = cards.Load(r.node, r.mesh, cardObserver{r})
	if err != nil {
		return nil, err
	}
	r.mail = mailbox.New(mailbox.Config{
		Node: r.node, Cards: r.cards, Limits: config.Limits, Ready: func() bool { return r.replicator.Ready() },
		Stranding: func(name string) { r.ingress.TellOfStranded(name) }, Audited: func() { r.replicator.MailAudited() },
	})
	r.stamps = stamps.Open(stamps.Config{
		Node: r.node, Mesh: r.mesh, Mail: r.mail, Key: config.Key, Note: config.Note, KeepNote: config.KeepNote,
		Changed: r.stampsChanged,
	})
	r.adoptions = adoption.New(r.node, r.mesh)
	r.replicator = replicate.New(r.node, r.mesh, r.cards, r.mail, r.stamps, config.Key, r.caughtUp)
	r.roll = roll.New(r.node, r.mesh, config.Key, r.replicator.Ready)
	r.owner = owner.New(owner.Config{
		Node: r.node, Mesh: r.mesh, Cards: r.cards, Mail: r.mail, Replicator: r.replicator, Key: config.Key, Derived: r.roll.KeyOf,
		Local:     func(ticket uint64, answer wire.Frame) { r.ingress.PassBack(nil, ticket, answer) },
		Stored:    func(entry host.Link, sender string) { r.gate.NoteStored(entry, sender) },
		Claimed:   func(from node.Origin, device roster.Key, f *wire.OfferClaim) { r.claims.TakeOffer(from, device, f) },
		Alarmed:   func(f *wire.Alarm, sender *card.Card, forSeat bool) { r.ingress.TakeAlarm(f, sender, forSeat) },
		PassAlarm: func(f *wire.Alarm) { r.ingress.PassAlarm(f) },
	})
	r.gate = admit.New(r.node, r.mesh)
	r.wakes = wakes.Load(r.node, r.mesh, r.cards, r.mail, config.Wake)
	feeds := deliver.New(r.node, r.mail)
	r.mesh.Observe(peerObserver{r.replicator, r.node, feeds})
	r.ingress = ingress.New(ingress.Config{
		Node: r.node, Mesh: r.mesh, Gate: r.gate, Cards: r.cards, Owner: r.owner, Feeds: feeds, Ready: r.replicator.Ready,
		Mail: r.mail, Roll: r.roll, Wakes: r.wakes,
		Serves: func(name string, device *mesh.Contact) { r.claims.RecipientAsked(name, device) },
	})
	r.desks = desks{mesh: r.mesh, ticket: config.Ticket, key: r.node.Key}
	if err := r.mail.Load(); err != nil {
		return nil, err
	}
	r.claims = claims.Load(claims.Config{
		Node: r.node, Mesh: r.mesh, Cards: r.cards, Mail: r.mail, Stamps: r.stamps, Files: config.Files, Key: config.Key,
		Ready: r.replicator.Ready, Settled: r.replicator.Settled, Serving: r.ingress.Serving, Reply: r.owner.Reply, Confirmed: r.replicator.BlobsConfirmed,
		OfferLetter: r.replicator.OfferAgain, Leeway: r.replicator.Leeway, HasTakenLetters: r.replicator.HasTakenLetters, AwaitsFiles: r.replicator.AwaitsFiles,
	})
	r.replicator.Include(r.claims)
	r.claims.Blobs().Follow(r.replicator)
	r.pouches = pouches.New(pouches.Config{Node: r.node, Mesh: r.mesh, Ingress: r.ingress, Owner: r.owner, Mail: r.mail, Claims: r.claims, Key: config.Key})
	r.adopt()
	r.wakes.Resume()
	r.housekeepLater()
	answerProbe, early := probe.Answerer(roster.KeyOf(config.Key), keeper.UpdateFrom, config.Host.Random), r.ingress.EarlyDoor(config.Key)
	config.Host.AnswerProbes(func(datagram []byte) []byte {
		if answer := answerProbe(datagram); answer != nil {
			return answer
		}
		return early.Take(datagram)
	})
	return r, nil
}

// Bundle is the roster that the relay holds.
func (r *Relay) Bundle() *roster.Bundle { return r.node.Keeper.Bundle() }

// Offer hands the relay a roster. Done gets nil only if it now holds that very roster.
func (r *Relay) Offer(data []byte, done func(error)) { r.node.Keeper.Offer(data, done) }

// LastNote is the note to keep as the relay stops.
func (r *Relay) LastNote() Note { return r.stamps.LastNote() }

// Counters is for metrics.
func (r *Relay) Counters() Counters { return *r.node.Counters }

func (r *Relay) trustChanged(*roster.Bundle) {
	if r.node.Keeper.Roster().Version != r.node.Version() {
		r.adopt()
	}
	r.mesh.Shun()
}

func (r *Relay) caughtUp() {
	r.mail.DecideAnswers()
	r.ingress.AnnounceReady()
}

func (r *Relay) stampsChanged() {
	r.cards.ReviewFilling(r.stamps.LostSince())
	r.replicator.StampsChanged()
}

// adopt has every part work out afresh what follows from the keeper's roster.
func (r *Relay) adopt() {
	n := r.node
	old, oldCell := n.Roster(), n.CellName()
	n.Adopt()
	if n.CellName() != oldCell {
		r.replicator.ChangeCell()
	}
	n.Keeper.TellAs(r.tellers(old))
	n.Log.Info("holding roster", "version", n.Version(), "cell", n.CellName())

	if r.cards.FollowRoster() {
		r.mail.FollowEnrollers()
	}
	r.mail.FollowRoster()
	r.mesh.Reclassify()
	r.wakes.FollowRoster()
	r.ingress.FollowRoster()
	r.mesh.MeetPeers()
	r.ingress.ReviewOutages()
	r.gate.FollowRoster()
	r.replicator.FollowRoster()
	r.stamps.FollowRoster()
	r.adoptions.FollowRoster()
	r.cards.ReviewFilling(r.stamps.LostSince())
}

// tellers counts the relays of the cell that share the work of telling its devices of a new roster, and
// gives this one's place among them. A cellmate that the old roster lacked is left out, since it has no
// devices yet.
func (r *Relay) tellers(old *roster.Roster) (place, count int) {
	n := r.node
	if !n.Seated() {
		return 0, 1
	}
	for _, mate := range n.Roster().Cells[n.Cell()].Relays {
		if mate.Key == n.Key {
			place = count
		}
		if _, _, stayed := old.Find(mate.Key); stayed || mate.Key == n.Key {
			count++
		}
	}
	return place, count
}

// peerObserver adds to what the replicator does for a peer.
type peerObserver struct {
	*replicate.Replicator
	node  *node.Node
	feeds *deliver.Feeds
}

func (o peerObserver) PeerOpened(p *mesh.Peer) {
	if o.Replicator.PeerOpened(p); p.Cell() == o.node.Cell() {
		o.feeds.RepeatAlarms(p.Send)
	}
}

// cardObserver passes the directory's news to the other parts.
type cardObserver struct{ *Relay }

func (r cardObserver) RecordsPublished() { r.stamps.RecordsStored() }

func (r cardObserver) CardChanged(c *card.Card) {
	if c.Revoked || len(holder.Ends(c)) > 0 {
		r.stamps.RenewSoon()
	}
	if c.HasKey() && !c.Revoked {
		r.roll.Introduce(c.Name, c.Key)
	}
	r.mail.FollowCard(c)
	r.owner.TellSenders(c)
	r.claims.TellSenders(c.Name)
	r.wakes.FollowCard(c.Name)
	r.ingress.NoteEnds(c)
	r.ingress.FollowCard(c.Name)
}

func (r cardObserver) EnrollersChanged() { r.mail.FollowPastRoster() }

func (r cardObserver) FirstCardsChanged() { r.replicator.OfferFirstCards() }

func (r cardObserver) FillingChanged() {
	r.mail.DecideAnswers()
	r.ingress.FollowRoster()
	r.replicator.Vouch()
}

func (r cardObserver) SlotsChanged() {
	r.ingress.WelcomeAgain()
	r.replicator.Vouch()
}

func (r *Relay) housekeepLater() {
	r.node.Host.After(r.node.Chance.Jitter(timers.Housekeeping), r.housekeep)
}

// housekeep does all that is periodic.
func (r *Relay) housekeep() {
	r.housekeepLater()
	r.mesh.Shun()
	r.mesh.Housekeep()
	r.ingress.ReviewOutages()
	r.cards.Housekeep()
	r.replicator.GossipCards()
	r.replicator.OfferFirstCards()
	// A device with a good freshness proof asks no mirror, so a roster that is put only there starts here.
	r.node.Keeper.Poll(slices.Concat(r.node.Roster().Mirrors, r.Bundle().Head().Recovery))
	r.replicator.Remind()
	r.replicator.PassOnNews()
	r.ingress.DropSilent()
	if r.mail.Housekeep(); r.mail.TakeNewNotes() {
		r.replicator.PassOnNotes()
	}
	r.claims.Housekeep()
	r.pouches.Housekeep()
	r.wakes.Housekeep()
}
