// Package endpoint is a device's protocol: a state machine on a host.Host. This package only wires
// the parts together and hands each frame to the part that it is for.
//
//	ways        reaches relays and mirrors directly, or through a bridge
//	links       dials, ranks and measures the links to relays
//	fresh       makes sure that the roster is the newest
//	directory   finds and keeps cards
//	outbox      stores, seals and uploads messages until they are delivered
//	unsent      keeps finished messages that the outbox has not taken
//	inbox       takes in and answers what is delivered, and finds out that the device went back
//	grants      keeps the keys of single messages, which give forward secrecy
//	legacy      opens the mail of earlier releases for it
//	recovery    fetches a former phone's mail for it
//	shelf       keeps blobs: attachments and large bodies
//	bulk        moves them over the link
//	fetch       gets those that received letters name
//	expiry      erases messages whose time is up
//	index       finds mail by conversation, recipient, post or text
//	people      knows which devices each person has
//	teams       keeps and spreads the lists of teams
//	neighbours  passes rosters between devices
//	lending     lends the device's uplink to its camp, or borrows one
//	members     keeps links to the other devices of its camp
//	nearbymail  passes mail over those
//	pouches     passes it to and from the relays by courier or stick
//	standin     passes it through another cell while its recipient's is down
//	early       sends the first letters of a start in datagrams
//	versions    notes that the relays are too old or too new
//
// Each part owns its state. It may call the parts that it imports, and reaches the others only
// through the hooks that assemble gives it. Packages env, report, rows and timers are shared by all.
package endpoint

import (
	"cmp"
	"log/slog"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/early"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/expiry"
	"tideline.example/driftwood/internal/endpoint/finder"
	"tideline.example/driftwood/internal/endpoint/fresh"
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/legacy"
	"tideline.example/driftwood/internal/endpoint/lending"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/endpoint/nearbymail"
	"tideline.example/driftwood/internal/endpoint/neighbours"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/pouches"
	"tideline.example/driftwood/internal/endpoint/recovery"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/screen"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/endpoint/standin"
	"tideline.example/driftwood/internal/endpoint/teams"
	"tideline.example/driftwood/internal/endpoint/versions"
	"tideline.example/driftwood/internal/endpoint/waking"
	"tideline.example/driftwood/internal/endpoint/ways"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Config is what an endpoint is made of.
type Config struct {
	Host     host.Host
	Store    host.Store
	Vault    host.Vault     // already pinned
	Verifier trust.Verifier // nil but in the lab
	Pairs    *proof.Pairs   // likewise
	Identity *card.Identity
	Card     *card.Card
	Offline  bool               // it dials nobody
	Brief    bool               // it stops as soon as its work is done and Status.Searching is false
	Notify   func(report.Event) // on the loop; it may read the endpoint, and must not change it
	Log      *slog.Logger

	SpareDeal   host.Vault          // a copy of the bridges that outlasts the store; may be nil
	Encapsulate letter.Encapsulator // nil but in the simulation
	LeastCrowd  int                 // zero but there too; see outbox.Parts

	FetchLimit int64     // see Attachments.SetLimit
	RollCalls  RollCalls // nil for a device that takes no part in them
}

// An Endpoint is a host.Machine. All its methods run on the loop.
type Endpoint struct {
	env     *env.Env
	offline bool
	shown   Status // as last reported

	ways       *ways.Set
	links      *links.Set
	fresh      *fresh.Monitor
	cards      *directory.Directory
	outbox     *outbox.Outbox
	grants     *grants.Set
	inbox      *inbox.Inbox
	legacy     *legacy.Reader
	recovery   *recovery.Run // nil until one is started
	versions   *versions.Watch
	expiry     *expiry.Schedule
	neighbours *neighbours.Set
	loans      *lending.Loans
	members    *members.Set
	pouches    *pouches.Service
	nearby     *nearbymail.Exchange
	standIn    *standin.Service
	early      *early.Sender
	index      *index.Index
	teams      *teams.Set
	people     people.Set
	shelf      *shelf.Shelf
	waking     *waking.Wish
	duty       *duty.Set
	screen     screen.Screen
	finder     finder.Set
	rollCalls  RollCalls
	intake     intake
	bids       bids
}

// New loads an endpoint from its store and starts dialling.
func New(config Config) (*Endpoint, error) {
	e := &Endpoint{offline: config.Offline, rollCalls: cmp.Or[RollCalls](config.RollCalls, noRollCalls{}), env: &env.Env{
		Host:     config.Host,
		Store:    config.Store,
		Identity: config.Identity,
		Pairs:    cmp.Or(config.Pairs, proof.DevicePairs(config.Identity.Key)),
		Chance:   host.NewChance(config.Host),
		Notify:   config.Notify,
		Log:      config.Log,
	}}
	if e.env.Notify == nil {
		e.env.Notify = func(report.Event) {}
	}
	if e.env.Log == nil {
		e.env.Log = slog.New(slog.DiscardHandler)
	}
	e.ways = e.newWays()
	keeper, err := trust.NewKeeper(e.ways, config.Vault, e.trustChanged)
	if err != nil {
		return nil, err
	}
	if config.Verifier != nil {
		keeper.Verifier = config.Verifier
	}
	e.env.Keeper = keeper
	e.env.Adopt()
	legacy.Upgrade(config.Store, legacy.Losses{})
	if err := record.Claim(config.Store, rows.Format); err != nil {
		return nil, err
	}
	counts := rows.LoadCounts(config.Store)
	salvaged, restored := rows.Salvaged.Take(config.Store), rows.Restored.Take(config.Store)
	if salvaged {
		counts.Recount()
	}
	if err := e.ways.Load(config.SpareDeal, restored); err != nil {
		return nil, err
	}
	e.assemble(config, counts)
	e.finder = finder.Set{Env: e.env, Links: e.links, Cards: e.cards, Outbox: e.outbox, Persons: &e.people, WasRestored: e.inbox.History().Restored}
	e.screen = screen.Screen{Env: e.env, Cards: e.cards, Index: e.index, Teams: e.teams, Persons: &e.people, Duty: e.duty, Outbox: e.outbox}
	e.screen.Release, e.screen.Changed = e.release, e.authorityChanged
	e.screen.SiblingWentBack = func(name string) { e.restateTimers(e.people.Own(), name) }
	e.rollCalls.Open(e.mail())
	if salvaged {
		e.outbox.Salvage()
	}
	e.index.Build(salvaged)
	e.outbox.Load()
	e.people.Load()
	if restored {
		e.outbox.Restored()
	}
	if salvaged || restored {
		e.inbox.History().Rewound(restored)
	}
	e.loadBids()
	e.expiry.Start()
	e.inbox.Files().SetLimit(cmp.Or(config.FetchLimit, e.Settings().FetchLimit))
	e.inbox.ReadKept()
	if !e.offline {
		e.inbox.Start()
		e.legacy.Start()
		e.fresh.Start(config.Brief)
		e.ways.Start(config.Brief)
		e.links.Start()
		e.early.Begin()
		e.teams.Start()
		e.people.Start()
		e.duty.Start()
		e.screen.Start()
		e.nearby.FollowCamp()
		e.pouches.Review()
	}
	e.shown = e.Status()
	return e, nil
}

// assemble builds the parts, and says what each tells the others.
func (e *Endpoint) assemble(config Config, counts *rows.Counts) {
	e.neighbours = neighbours.New(e.env)
	e.shelf = shelf.Open(e.env)
	e.links = links.New(e.env, links.Hooks{
		Ways:     e.ways,
		Card:     func() *card.Card { return e.cards.Own() },
		Revoked:  func() bool { return e.cards.Revoked() },
		Metered:  func() bool { return e.inbox != nil && e.inbox.Files().HasLimit() },
		Named:    func() time.Time { return e.cards.Named() },
		Greeting: func(owner roster.Key) *wire.Greeting { return e.inbox.History().Greeting(owner) },
		Opened: func(p *links.Path, first bool) {
			if first {
				e.cards.ResumeSearches()
				e.outbox.Connected()
				e.teams.Connected()
				e.people.Connected()
				e.duty.Review()
			}
			e.fresh.AskThrough(p)
			e.outbox.Resume()
			e.inbox.PathsChanged()
		},
		Ready: func(p *links.Path) { e.fresh.AskThrough(p) },
		Lost: func(lost []*links.Path) {
			e.cards.PathsLost(lost...)
			e.outbox.PathsLost(lost)
			e.inbox.PathsChanged()
		},
		Demoted: func(p *links.Path) {
			e.cards.PathsLost(p)
			e.outbox.Demoted(p)
		},
		Detoured: func(cell string) { e.outbox.Wake(cell) },
		Tended:   func() { e.fresh.ConsiderSweep(); e.standIn.Review() },
		Changed: func() {
			e.pouches.Review()
			e.standIn.Review()
			e.reportStatus()
		},
	})
	e.fresh = fresh.New(e.env, e.links, fresh.Hooks{
		KeepingAlive: func(*links.Path) { e.neighbours.Ping() },
		Regained:     func() { e.outbox.CountReceipts() },
		MayResume:    func() { e.outbox.Resume(); e.grants.Resume(); e.standIn.Review() },
		Changed:      e.reportStatus,
	})
	e.cards = directory.New(e.env, e.links, config.Card, directory.Hooks{
		OwnCardChanged: e.reportStatus,
		CardChanged:    e.cardChanged,
		WritesTo:       func(name string) bool { return e.outbox.WritesTo(name) || e.people.MayBeSlot(name) },
		HasOnlyBacklog: func(name string) bool { return e.outbox.HasOnlyBacklog(name) },
		Denied:         func(name, reason string) bool { return e.denied(name, reason) },
		Prepare:        func(c *card.Card) directory.Preparation { return e.outbox.Prepare(c) },
	})
	e.expiry = expiry.New(e.env, e.expire)
	e.index = index.New(e.env, counts, index.Hooks{
		Incoming:  func(pos uint64) (report.Incoming, bool) { return e.inbox.Find(pos) },
		Outgoing:  e.Outgoing,
		RollCall:  func(m *rows.Message) report.RollCallMark { return e.rollCalls.Mark(m, true) },
		Address:   e.cards.Address,
		LargeBody: e.shelf.Read,
	})
	e.grants = e.newGrants(config.Encapsulate)
	e.outbox = outbox.New(e.env, outbox.Parts{
		Links: e.links, Cards: e.cards, Counts: counts, Expiry: e.expiry, Index: e.index, Shelf: e.shelf, Grants: e.grants, Fresh: e.fresh,
		People:       &e.people,
		LeastCrowd:   config.LeastCrowd,
		Ended:        e.ended,
		MakeWay:      e.rollCalls.MakeWay,
		Restates:     func(f label.Fields) bool { return e.duty.Restates(f) },
		LeaveMark:    func(id wire.ID) { e.inbox.LeaveMark(id) },
		GaveUp:       func(name string) { e.nearby.StartAfresh(name); e.standIn.StartAfresh(name) },
		Moved:        func(name string) { e.mailMoved(name); e.early.FollowMail(name) },
		LacksHome:    func(name string) bool { return e.standIn.LacksHome(name) },
		MembersClock: func() (wire.Date, bool) { return e.members.OtherClock() },
		InCamp:       func() bool { return !e.Camp().IsZero() },
		Breaks:       func() uint64 { return e.inbox.History().Breaks() },
		BreakUndated: func() bool { return e.inbox.History().BreakUndated() },
	})
	e.openPeople(counts)
	e.teams = teams.New(e.env, e.links, e.cards, e.outbox, teams.Hooks{
		Devices: e.people.Others, Tell: e.people.Tell, Trusts: e.screen.Trusts, Screens: e.screen.Enforces, Joined: e.index.Raise,
		Saved: func(id team.ID) { e.upholdTimer(id); e.screen.FollowTeam(id); e.authorityChanged() }, Judged: e.authorityChanged,
		AskForEnd: func() func() (over, shown bool) { return e.inbox.AskForEnd() },
		Inbox: func() teams.Inbox {
			return teams.Inbox{
				Taken: e.inbox.Taken(), Last: counts.Inbox(), Holding: e.inbox.Holding(), Fetching: e.inbox.Files().Downloads().Busy(),
				Greeted: e.inbox.History().Greeted(), HomeDown: e.standIn.Homeless(),
			}
		},
	})
	parts := inbox.Parts{Links: e.links, Cards: e.cards, Counts: counts, Expiry: e.expiry, Index: e.index, Shelf: e.shelf, Grants: e.grants}
	e.inbox = inbox.New(e.env, parts, inbox.Hooks{
		WentBack: func() {
			e.outbox.WentBack()
			e.grants.WentBack()
			e.pouches.WentBack()
			e.people.WentBack()
			e.teams.WentBack()
			e.duty.WentBack()
			e.screen.WentBack()
			e.rollCalls.WentBack()
			e.Unsent().WentBack()
		},
		Changed:     e.reportStatus,
		Report:      e.outbox.Report,
		InCamp:      func() bool { return !e.Camp().IsZero() },
		Reported:    func(from string, r label.Report) { e.outbox.TakeReport(from, r); e.people.TakeReport(from, r) },
		Post:        e.teams.TakePost,
		TeamNews:    e.teams.TakeNews,
		Deal:        e.ways.TakeMessage,
		Annotate:    e.teams.Annotate,
		HasSiblings: func() bool { return len(e.people.Siblings()) > 0 },
		Timer:       e.heedTimer,
		Taking:      func(m *rows.Message, by wire.KeyID) { e.taking(m, by); e.finder.Take(m, by) },
		Alarm:       func(m *rows.Message, by wire.KeyID) { e.duty.Take(m, by) },
		Gap: func(from string) {
			e.rollCalls.Gap(from)
			if counts.Gaps() < mostListedGaps {
				e.index.Raise(e.cards.AddressOf(from))
			}
		},
		RollCall: func(m *rows.Message) report.RollCallMark { return e.rollCalls.Mark(m, false) },
	})
	e.legacy = legacy.NewReader(e.env, legacy.Hooks{Owners: e.inbox.Owners, Gap: e.inbox.ReportGap, Add: e.inbox.Add, Remove: e.inbox.Remove})
	e.inbox.UseLegacy(e.legacy)
	e.versions = versions.Load(e.env)
	e.waking = waking.New(e.env, e.links, e.AppKey)
	e.assembleCamp()
	e.assembleStandIn()
	e.assembleEarly()
	e.assemblePouches()
}

// trustChanged follows a new roster, or a change in what the clock allows.
func (e *Endpoint) trustChanged(former *roster.Bundle) {
	if old := e.env.Roster(); old.Version != e.env.Keeper.Roster().Version {
		e.env.Adopt()
		e.env.Log.Info("holding roster", "version", e.env.Roster().Version)
		e.waking.FollowRoster()
		if !e.offline {
			e.fresh.HoldRosterBack()
			e.links.FollowRoster()
			e.pouches.Post().FollowRoster()
			e.neighbours.FollowRoster(former)
			e.links.Tend()
			e.links.AskTheTime()
			e.cards.FollowEnrollers(old)
			e.fresh.FollowRoster()
		}
		e.env.Notify(report.Event{Kind: report.RosterChanged})
		e.ways.FollowRoster()
		e.cards.ReviewOwnCard()
		e.people.FollowRoster(old)
		e.outbox.FollowRoster(old)
		e.members.FollowRoster()
	}
	if !e.offline {
		e.fresh.ConsiderSweep()
	}
	e.outbox.Resume()
	e.grants.Resume()
	e.members.FollowGate()
	e.standIn.Review()
	e.reportStatus()
}

// Opened implements host.Machine.
func (e *Endpoint) Opened(link host.Link) {
	link = e.ways.Opened(link)
	if p := e.links.Find(link); p != nil {
		e.versions.Dialled(p.Relay().Key, nil)
		e.links.Opened(p)
	} else if e.pouches.Post().Has(link) {
		e.pouches.Post().Opened(link)
	} else if !e.members.Opened(link) {
		e.neighbours.Opened(link)
	}
}

// Closed implements host.Machine.
func (e *Endpoint) Closed(link host.Link, err error) { e.ways.Closed(link, err) }

func (e *Endpoint) linkFailed(link host.Link, err error) {
	if p := e.links.Find(link); p != nil {
		e.env.Log.Debug("lost a relay", "relay", p.Relay().Name, "error", err)
		e.versions.Dialled(p.Relay().Key, err)
		e.links.Fail(p)
		e.reportStatus()
	} else if e.pouches.Post().Has(link) {
		e.pouches.Post().Closed(link, err)
	} else if !e.members.Closed(link) {
		e.neighbours.Closed(link)
	}
}

// Received implements host.Machine.
func (e *Endpoint) Received(link host.Link, frame wire.Frame) {
	link = e.ways.Find(link)
	p := e.links.Find(link)
	switch ofRoster := e.env.Keeper.Handle(link, frame); {
	case p == nil && ofRoster:
		return
	case p == nil && e.pouches.Post().Has(link):
		e.pouches.Post().Received(link, frame)
		return
	case p == nil:
		e.members.Received(link, frame)
		return
	case ofRoster:
		e.links.HeardOfRoster(p, frame)
		return
	}
	e.links.Heard(p)
	e.outbox.Received(p, frame)
	e.inbox.Received(p, frame)
	e.standIn.Received(p, frame)
	switch f := frame.(type) {
	case *wire.Chunks:
		p.NoteChunks(f)
		e.inbox.Files().Downloads().TakeChunks(p, f)
	case *wire.FreshnessProofs:
		e.fresh.TakeProofs(f)
	case *wire.Roll:
		e.fresh.TakeRoll(p, f)
	case *wire.Ping:
		e.links.TakePing(p, f)
	case *wire.SlowDown:
		e.links.Overload().TakeSlowDown(p, f)
	case *wire.Welcome:
		e.links.TakeWelcome(p, f)
		e.inbox.TakeWelcome(p)
		e.people.Welcomed()
		e.waking.Tell()
		e.outbox.FollowClocks()
		e.grants.Resume()
	case *wire.Wake:
		e.waking.TakeAnswer(p, f)
	case *wire.Leftovers:
		e.recovery.TakePage(p, f)
	case *wire.Reply:
		e.recovery.TakeReply(p, f)
	case *wire.Cards:
		e.cards.TakeCards(p, f)
	case *wire.Slots:
		e.people.TakeSlots(p, f)
	case *wire.Unknown:
		e.cards.TakeUnknown(p, f)
	}
}

// mostListedGaps is how many gaps put their senders among the conversations, where the user will see them.
// A restored dispatcher may have one for everybody, and those must not bury his other mail.
const mostListedGaps = 100
