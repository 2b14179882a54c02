package ingress

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/admit"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A session is a link whose device has shown a good card.
type session struct {
	in        *Ingress
	contact   *mesh.Contact
	ticket    uint64
	card      *card.Card
	key       wire.KeyID // of that card
	named     time.Time  // when the newest nameplate that it has was signed
	sender    *admit.Sender
	greeting  greeting
	carried   bool // see carried.go
	inBacklog bool // its last upload was part of one
	twinning       // see copies.go
	rolling        // see roll.go
	bundling  bundling
	wishes    int // see waking.go
	heardAt   time.Duration
	heartbeat host.Alarm
	beatAt    time.Duration // from which it counts
	awaited   awaited
	pages     pace.Ration // of its senders
	searches  pace.Ration // through its answers
	alarms    pace.Ration
	credits   map[*mesh.Peer]credit
	prefer    *wire.Prefer  // nil until the device asks for its mail
	feed      *deliver.Feed // nil unless this relay serves its mailbox
	// toldOfStranded says that it has been told of more stranded mail, and has not asked since.
	toldOfStranded bool

	hasScreened bool
	endsTold    int // see tellOfEnds
}

// sessionOn returns nil for a link that is not a device's.
func sessionOn(c *mesh.Contact) *session {
	s, _ := c.Session().(*session)
	return s
}

// Devices counts the sessions.
func (in *Ingress) Devices() int { return in.devices }

// Hello starts a session, or answers a device that asks whether the relay is still there.
func (in *Ingress) Hello(c *mesh.Contact, f *wire.Hello) {
	if s := sessionOn(c); s != nil {
		s.heardAt = in.node.Host.Now()
		s.beat()
		s.greet(f.Greeting)
		s.noteReader(f)
		in.welcome(c, wire.None)
		return
	}
	if s := in.newSession(c, f); s != nil {
		in.seat(s)
		s.beat()
		s.noteReader(f)
		s.begin(f)
	}
}

func (s *session) noteReader(f *wire.Hello) {
	if f.Greeting != nil && !s.carried {
		s.in.owner.NoteReader(s.key, f.ReadsShared)
	}
}

// newSession returns nil if it has refused the card.
func (in *Ingress) newSession(c *mesh.Contact, f *wire.Hello) *session {
	device, refused := in.admit(c, f.Card)
	if device == nil {
		in.welcome(c, refused)
		return nil
	}
	now := in.node.Host.Now()
	s := &session{in: in, contact: c, ticket: in.mesh.Ticket(c), card: device, key: device.KeyID(), heardAt: now, credits: make(map[*mesh.Peer]credit)}
	s.greeting.Greeting, s.named = f.Greeting, f.Named
	return s
}

func (s *session) begin(f *wire.Hello) {
	s.sender = s.in.gate.Join(s)
	s.in.mesh.NoteName(s.contact, s.card.Name)
	s.in.mesh.SetSession(s.contact, s)
	s.giveNameplate()
	s.greet(f.Greeting)
	s.in.welcome(s.contact, wire.None)
	s.tellOfOutages()
}

// admit checks the card that a link shows, and returns the one by which its key holds the name.
func (in *Ingress) admit(c *mesh.Contact, data []byte) (*card.Card, wire.Reason) {
	key := c.Link().Peer()
	shown := in.cards.Check(data)
	if shown == nil {
		// Its enroller may be disowned, and another may have signed or ended its keys since.
		claimed, err := card.Parse(data)
		if err != nil {
			return nil, wire.BadCard
		}
		shown = claimed
		if v := in.cards.View(shown.Name); !v.Holds(shown.KeyID()) && !v.Ended(shown.KeyID()) && v.Proof(key) == nil {
			in.cards.Want(shown.Name)
			return nil, wire.BadCard
		}
	}
	if shown.Key != key {
		return nil, wire.BadCard
	}
	return in.newestCard(c, shown)
}

// newestCard also shows a device that is behind what has been signed since.
func (in *Ingress) newestCard(c *mesh.Contact, shown *card.Card) (*card.Card, wire.Reason) {
	refused := in.cards.MayUpload(shown)
	if refused == wire.BadCard || refused == wire.EnrollerRetired {
		in.cards.Want(shown.Name)
	}
	if refused == wire.BadCard {
		return nil, refused
	}
	current := in.cards.View(shown.Name).Holder
	if current == nil || current.Sig != shown.Sig {
		c.Send(in.cards.AnswerFor(shown.Name, shown.KeyID()))
	}
	if refused == wire.SenderRevoked {
		return nil, refused
	}
	return current, wire.None
}

func (in *Ingress) welcome(c *mesh.Contact, refused wire.Reason) {
	c.Send(&wire.Welcome{Ready: in.ready() && refused == wire.None, Refused: refused, Clock: in.node.Keeper.Time(), ShowsSlots: in.cards.ShowsSlots()})
}

// WelcomeAgain tells every device of a change in what a Welcome says. A relay that is not ready tells them when it is.
func (in *Ingress) WelcomeAgain() {
	if in.ready() {
		in.AnnounceReady()
	}
}

// keysLikeAnID is how many keys of a ReadersRequest cost an owner as much as one id of an Ask.
const keysLikeAnID = 32

// Receive implements mesh.Session.
func (s *session) Receive(frame wire.Frame) {
	s.heardAt = s.in.node.Host.Now()
	switch f := frame.(type) {
	case *wire.Upload:
		s.sender.Upload(f)
	case *wire.Alarm:
		s.enterAlarm(f)
	case *wire.Bundle:
		s.takeBundle(f)
	case *wire.ReadersRequest:
		s.sender.Ask(f, f.Name, len(f.Keys)/keysLikeAnID)
	case *wire.SlotsRequest:
		s.sender.Ask(f, "", len(f.Addresses)/addressesLikeAnID)
	case *wire.Acknowledge:
		s.takeAnswer(f)
	case *wire.Offer:
		s.sender.Offer(f)
	case *wire.OfferClaim:
		s.sender.Claim(f)
	case *wire.Ask:
		s.askOrPassOn(f, f.To, f.To == s.card.Name, len(f.IDs))
	case *wire.Dispute:
		s.askOrPassOn(f, f.To, !f.OfAnswer, 1)
	case *wire.Passing:
		s.takePassing(f)
	case *wire.Wake:
		s.takeWake(f)
	case *wire.Knock:
		s.takeKnock(f)
	case *wire.FreshnessRequest:
		s.enterFreshnessRequest(f)
	case *wire.RollRequest:
		s.enterRollRequest(f)
	case *wire.Prefer:
		s.sender.Warn()
		s.prefer = f
		s.scheduleBeat()
		s.review()
		if s.feed != nil {
			s.feed.Prefer(*f)
		}
	default:
		s.fromRecipient(frame)
	}
}

// askOrPassOn takes a question that a device may put as a recipient, or as a sender.
func (s *session) askOrPassOn(question wire.Frame, to string, asRecipient bool, ids int) {
	if asRecipient {
		s.fromRecipient(question)
	} else {
		s.sender.Ask(question, to, ids)
	}
}

// Tell implements admit.Device.
func (s *session) Tell(frame wire.Frame) {
	if !s.congested() {
		s.contact.Send(frame)
	}
}

// End implements mesh.Session.
func (s *session) End() {
	s.heartbeat.Stop()
	s.bundling.send.Stop()
	s.sender.Leave()
	s.stopAwaiting()
	s.stopFeed()
	if !s.carried {
		s.saveSighting()
		s.in.unseat(s)
	}
	s.in.mesh.SetSession(s.contact, nil)
}

func (s *session) stopFeed() {
	if s.feed != nil {
		s.feed.Stop()
		s.feed = nil
	}
}

// review follows a change of the device's card, of the roster, or of the relay's readiness.
func (s *session) review() {
	in := s.in
	if !in.cards.View(s.card.Name).Holds(s.key) {
		in.cards.Keep(s.card) // a guest's card may have left the cache
	}
	device, refused := in.newestCard(s.contact, s.card)
	if device == nil {
		s.End()
		in.welcome(s.contact, refused)
		return
	}
	s.card = device
	s.giveNameplate()
	s.serveMail()
}

// serveMail starts or stops the feed.
func (s *session) serveMail() {
	in := s.in
	serving := in.owner.Serving(s.card.Name)
	if serving {
		s.answerGreeting()
	}
	if !serving || s.prefer == nil || in.mail.Recalling(s.address()) || !s.winsMail() {
		s.stopFeed()
	} else if s.feed == nil {
		s.feed = in.feeds.Start(s.contact.Link(), s.address(), *s.prefer)
		in.serves(s.card.Name, s.contact)
	}
}

// FollowCard reviews the session of a name whose card has changed, and tells those who await it.
func (in *Ingress) FollowCard(name string) {
	in.reviewSessions(name)
	in.answerAwaited(name)
}

func (in *Ingress) reviewSessions(name string) {
	for _, s := range in.sessions[name] {
		s.review()
	}
}

// FollowDevice follows a frame that may have shown that a link's device has a newer roster.
func (in *Ingress) FollowDevice(c *mesh.Contact) {
	if s := sessionOn(c); s != nil && s.feed != nil {
		s.feed.FollowDevice()
	}
}

// FollowRoster reviews every session.
func (in *Ingress) FollowRoster() {
	clear(in.quickest)
	in.eachSession((*session).review)
}

// AnnounceReady tells every device that the relay has caught up, and starts their feeds. As after a Hello, the answer to
// the greeting goes first, since a device of release 4.0.0 takes a ready welcome to mean that it has had that.
func (in *Ingress) AnnounceReady() {
	in.eachSession(func(s *session) {
		if in.owner.Serving(s.card.Name) {
			s.answerGreeting()
		}
		in.welcome(s.contact, wire.None)
		s.review()
	})
}

// eachSession goes by name, so that a simulation replays exactly.
func (in *Ingress) eachSession(visit func(*session)) {
	for _, name := range slices.Sorted(maps.Keys(in.sessions)) {
		for _, s := range in.sessions[name] {
			visit(s)
		}
	}
}

// DropSilent closes the links of devices that have stopped sending keep-alives.
func (in *Ingress) DropSilent() {
	in.reviewCopies()
	in.dropOldSurveys()
	var silent []*session
	for _, sessions := range in.sessions {
		for _, s := range sessions {
			if in.node.Host.Now()-s.heardAt > timers.SilentDevice {
				silent = append(silent, s)
			}
		}
	}
	slices.SortFunc(silent, func(a, b *session) int { return cmp.Compare(a.ticket, b.ticket) })
	for _, s := range silent {
		in.mesh.HangUp(s.contact)
	}
}

// Tunnel lets an enrolled device reach a relay of the roster, and nothing else.
func (in *Ingress) Tunnel(c *mesh.Contact, f *wire.Tunnel) {
	current := in.node.Roster()
	cell, seat, seated := current.Find(f.To)
	device, _ := in.admit(c, f.Card)
	if device == nil || !seated || c.Peer() != nil {
		in.mesh.HangUp(c)
		return
	}
	c.Link().Splice(current.Cells[cell].Relays[seat].Addresses)
	in.mesh.Forget(c)
}
