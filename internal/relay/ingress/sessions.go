package ingress

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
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
	sender    *admit.Sender
	stamp     *wire.Stamp // nil until it has shown one
	place     int         // among its name's sessions; see copies.go
	turn                  // see copies.go
	vigil                 // see deadcopies.go
	rolling               // see roll.go
	heardAt   time.Duration
	heartbeat host.Alarm
	beatAt    time.Duration                 // from which it counts
	awaited   *recent.Map[uint32, struct{}] // see awaited.go
	surveys   pace.Ration
	credits   map[*mesh.Peer]credit
	prefer    *wire.Prefer  // nil until the device asks for its mail
	feed      *deliver.Feed // nil unless this relay serves its mailbox
}

// sessionOn returns nil for a link that is not a device's.
func sessionOn(c *mesh.Contact) *session {
	s, _ := c.Session().(*session)
	return s
}

// Devices counts the sessions.
func (in *Ingress) Devices() int { return len(in.sessions) }

// Hello starts a session, or answers a device that asks whether the relay is still there.
func (in *Ingress) Hello(c *mesh.Contact, f *wire.Hello) {
	now := in.node.Host.Now()
	if s := sessionOn(c); s != nil {
		s.heardAt = now
		s.beat()
		in.welcome(c, wire.None)
		return
	}
	device, refused := in.admit(c, f.Card)
	if device == nil {
		in.welcome(c, refused)
		return
	}
	s := &session{in: in, contact: c, ticket: in.mesh.Ticket(c), card: device, stamp: f.Stamp, heardAt: now, credits: make(map[*mesh.Peer]credit)}
	in.seat(s)
	s.sender = in.gate.Join(s)
	in.mesh.SetSession(c, s)
	s.beat()
	s.exchangeStamps(f.Stamp)
	in.welcome(c, wire.None)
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
	c.Send(&wire.Welcome{Ready: in.ready() && refused == wire.None, Refused: refused, Clock: in.node.Keeper.Time()})
}

// Receive implements mesh.Session.
func (s *session) Receive(frame wire.Frame) {
	s.heardAt = s.in.node.Host.Now()
	switch f := frame.(type) {
	case *wire.OwnStamp:
		s.exchangeStamps(&f.Stamp)
	case *wire.OldUpload:
		s.sender.Upload(f)
	case *wire.OldOffer:
		s.sender.Offer(f)
	case *wire.OldOfferClaim:
		s.sender.Claim(f)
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
		if s.feed != nil {
			s.fromRecipient(frame)
		}
	}
}

// Enter implements admit.Device.
func (s *session) Enter(request wire.Frame) {
	switch f := request.(type) {
	case *wire.OldUpload:
		s.enterUpload(f)
	case *wire.OldOffer:
		s.enterOffer(f)
	case *wire.OldOfferClaim:
		s.enterClaim(f)
	case *wire.Lookup:
		s.enterLookup(f)
	}
}

// Tell implements admit.Device.
func (s *session) Tell(frame wire.Frame) {
	if !s.congested() {
		s.contact.Send(frame)
	}
}

// fromRecipient takes a frame about the device's own mail.
func (s *session) fromRecipient(frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.OldAcknowledge:
		if f.Stamp != nil {
			s.exchangeStamps(f.Stamp)
		}
		s.takeAck(f)
	case *wire.Have:
		s.takeAck(&wire.OldAcknowledge{Ack: f.Ack})
		s.feed.Stuck(f)
	case *wire.LastAcks:
		s.showLastAcks(f.From)
	case *wire.OldSenders:
		s.showSenders(f)
	case *wire.AskEarlier:
		s.answerEarlier(f)
	case *wire.OldWant:
		s.feed.Wants(f)
	}
}

func (s *session) takeAck(ack *wire.OldAcknowledge) {
	if seg := s.feed.Segment(ack.Segment); seg != nil {
		s.in.owner.RecipientAcked(seg, ack)
	}
}

// End implements mesh.Session.
func (s *session) End() {
	s.heartbeat.Stop()
	s.saveSighting()
	s.sender.Leave()
	s.stopAwaiting()
	s.stopFeed()
	s.in.unseat(s)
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
	device, refused := in.newestCard(s.contact, s.card)
	if device == nil {
		s.End()
		in.welcome(s.contact, refused)
		return
	}
	s.card = device
	s.serveMail()
}

// serveMail starts or stops the feed.
func (s *session) serveMail() {
	in := s.in
	if !in.ready() || !in.cards.Complete() || s.prefer == nil || !in.node.Owns(s.card.Name) || !s.winsMail() {
		s.stopFeed()
	} else if s.feed == nil {
		s.feed = in.feeds.Start(s.contact.Link(), addressOf(s.card), *s.prefer)
		in.serves(s.card.Name, s.contact)
	}
}

// FollowCard reviews the session of a name whose card has changed, and tells those who await it.
func (in *Ingress) FollowCard(name string) {
	for _, s := range in.sessionsOf(name) {
		s.review()
	}
	in.answerAwaited(name)
}

// FollowRoster reviews every session.
func (in *Ingress) FollowRoster() { in.eachSession((*session).review) }

// AnnounceReady tells every device that the relay has caught up, and starts their feeds.
func (in *Ingress) AnnounceReady() {
	in.eachSession(func(s *session) {
		in.welcome(s.contact, wire.None)
		s.review()
	})
}

// eachSession goes by name, so that a simulation replays exactly.
func (in *Ingress) eachSession(visit func(*session)) {
	for _, name := range slices.Sorted(maps.Keys(in.sessions)) {
		visit(in.sessions[name])
	}
}

// DropSilent closes the links of devices that have stopped sending keep-alives.
func (in *Ingress) DropSilent() {
	in.dropDeadCopies()
	in.reviewCopies()
	var silent []string
	for name, s := range in.sessions {
		if in.node.Host.Now()-s.heardAt > timers.SilentDevice {
			silent = append(silent, name)
		}
	}
	slices.Sort(silent)
	for _, name := range silent {
		in.mesh.HangUp(in.sessions[name].contact)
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
