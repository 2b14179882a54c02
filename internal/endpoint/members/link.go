package members

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A stage is how far a link has come.
type stage uint8

const (
	dialling     stage = iota
	awaitsCard         // the other end's, with its proof of the code
	awaitsRoster       // that lists the card's enroller; the member may be about to bring one
	awaitsClock
	ready
	dismissed // it is being told that its key has lost its name
	closed
)

// A Member is a link to another device of the camp.
type Member struct {
	Card    *card.Card
	Address string // of its advert, or empty if it has dialled

	set   *Set
	link  host.Link
	side  camp.Side // this device's
	spot  *spot     // that was dialled, or nil
	stage stage
	alarm host.Alarm

	heardAt time.Duration
	usedAt  time.Duration // when it last sent anything but the time
	askedAt time.Duration // for the time; zero unless the answer is awaited
	clock   reading
}

// Send queues a frame, if the member is ready.
func (m *Member) Send(f wire.Frame) {
	if m.stage == ready {
		m.link.Send(f)
	}
}

// Backlog is how many queued bytes the network has not taken yet.
func (m *Member) Backlog() int { return m.link.Backlog() }

// Closed reports whether the member takes and brings no more frames.
func (m *Member) Closed() bool { return m.stage > ready }

// Close ends the link.
func (m *Member) Close() {
	if m.stage == closed {
		return
	}
	s := m.set
	m.leave(closed)
	m.alarm.Stop()
	m.link.Close()
	s.env.Keeper.Forget(m.link)
	s.links = lists.Without(s.links, m)
	delete(s.byLink, m.link)
	s.hungUp(m)
}

func (m *Member) leave(next stage) {
	if m.stage == ready {
		m.set.env.Host.After(0, func() {
			for _, p := range m.set.parts {
				p.Left(m)
			}
		})
	}
	m.stage = next
}

// worth keeps callers that have shown no card from crowding out the others.
func (m *Member) worth() int {
	if m.side == camp.Listener && m.stage != ready {
		return 0
	}
	return 1
}

// enter begins a stage that must not last.
func (m *Member) enter(next stage) {
	m.leave(next)
	m.set.env.After(&m.alarm, timers.MemberAnswer, m.Close)
}

func (m *Member) opened() {
	m.link.Allow(host.Stranger)
	m.set.env.Keeper.Greet(m.link)
	m.link.Send(&wire.Introduction{Proof: m.set.code.Prove(m.side, m.link.Binding())})
	m.enter(awaitsCard)
}

// signedText covers the camp, the link and the side, since the proof does.
func signedText(proof camp.Proof) []byte {
	return append([]byte("driftwood/3 member\x00"), proof[:]...)
}

func (m *Member) introduce() {
	s := m.set
	proof := s.code.Prove(m.side, m.link.Binding())
	m.link.Send(&wire.Introduction{Proof: proof, Card: s.cards.Own().Bytes(), Sig: curve.Sign(s.env.Identity.Key, signedText(proof))})
}

func (m *Member) received(frame wire.Frame) {
	s := m.set
	m.heardAt = s.env.Now()
	switch f := frame.(type) {
	case *wire.Introduction:
		m.takeIntroduction(f)
	case *wire.Clock:
		m.takeClock(f)
	case *wire.Cards: // see dismiss
		if m.Card != nil && len(f.Cards) > 0 && string(card.NameIn(f.Cards[0])) == s.env.Identity.Name {
			s.cards.TakeCarried(f.Cards)
		}
		m.Close()
	default:
		m.usedAt = m.heardAt
		for _, p := range s.parts {
			if m.stage == ready {
				p.Received(m, frame)
			}
		}
	}
}

func (m *Member) takeIntroduction(f *wire.Introduction) {
	s := m.set
	c, err := card.Parse(f.Card)
	proved := m.stage == awaitsCard && s.code.Proves(f.Proof, camp.Listener-m.side, m.link.Binding())
	if !proved || err != nil || c.Name == s.env.Identity.Name || !curve.Verify(c.Key, signedText(f.Proof), f.Sig[:]) {
		m.Close()
		return
	}
	if m.side == camp.Dialler {
		m.introduce()
	}
	m.Card = c
	m.enter(awaitsRoster)
	m.judgeCard()
}

// judgeCard lets a member in only if its key holds its name. An end or a newer card that this device knows of wins.
func (m *Member) judgeCard() {
	s, c := m.set, m.Card
	if m.Closed() {
		return
	}
	good := s.cards.Meet(c) && !c.Revoked && c.Serial > 0
	switch {
	case m.Closed(): // by the news in its own card
	case s.cards.View(c.Name).Excludes(c.KeyID()):
		m.dismiss()
	case !good && !s.cards.View(c.Name).Holds(c.KeyID()):
		if m.stage > awaitsRoster {
			m.Close()
		}
	case m.stage == awaitsRoster:
		m.admit()
	default:
		m.askTheTime()
	}
}

// dismiss shows a member the records that end its key. A phone that is told to erase itself then does.
func (m *Member) dismiss() {
	var records wire.Cards
	for _, c := range m.set.cards.View(m.Card.Name).Summary(m.Card.KeyID()) {
		records.Cards = append(records.Cards, c.Bytes())
	}
	m.link.Send(&records)
	m.enter(dismissed)
}

// admit ends the member's earlier link in the same direction, so that a card is good for two at most.
func (m *Member) admit() {
	for _, old := range slices.Clone(m.set.links) {
		if old.stage > awaitsRoster && old.side == m.side && old.Card.Name == m.Card.Name {
			old.Close()
		}
	}
	m.link.Allow(host.Device)
	m.enter(awaitsClock)
	m.askTheTime()
	if m.usedAt != 0 {
		m.sayTheTime() // it has asked already
	}
}

// keepAlive runs while no answer is awaited.
func (m *Member) keepAlive() {
	if m.set.roles != 0 { // a lender and a courier serve every member that has a link
		m.Vetted(timers.MemberRecheck)
	}
	switch s := m.set; {
	case s.seeks(m):
		m.askTheTime()
	case s.env.Now() >= m.usedAt+timers.MemberIdle:
		m.Close()
	default:
		s.env.After(&m.alarm, timers.MemberKeepAlive, m.keepAlive)
	}
}
