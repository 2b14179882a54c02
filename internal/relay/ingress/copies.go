package ingress

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/timers"
)

// A name has one session, since a device whose address changed leaves a link behind that only looks
// alive. But two copies of one folder would then throw each other out for ever. So once a stamp says
// that the device runs twice, each copy keeps a session. All may send. The mail goes to the one
// with the lowest start id, on which the three owners agree without asking each other.

const mostCopies = 4

// A turn is a copy's part in passing the mail round.
type turn struct {
	sawWaiting bool          // mail waited at the last round of housekeeping
	hadTurn    bool          // it left mail unacknowledged in this round
	passedOver bool          // another copy was chosen
	inVain     int           // turns in a row, since mail last stopped waiting
	turnAt     time.Duration // when its latest began
}

// sessionKey names a place for one of a name's sessions. No name has a space.
func sessionKey(name string, place int) string {
	if place == 0 {
		return name
	}
	return fmt.Sprint(name, " ", place)
}

// sessionsOf lists a name's sessions.
func (in *Ingress) sessionsOf(name string) (found []*session) {
	for place := range mostCopies {
		if s := in.sessions[sessionKey(name, place)]; s != nil {
			found = append(found, s)
		}
		if in.extraSessions == 0 {
			break
		}
	}
	return found
}

// seat gives a new session a place, and closes those that it takes over from.
func (in *Ingress) seat(s *session) {
	for _, old := range in.sessionsOf(s.card.Name) {
		if !s.runsBeside(old) || len(in.sessionsOf(s.card.Name)) == mostCopies {
			in.mesh.HangUp(old.contact)
		}
	}
	for in.sessions[sessionKey(s.card.Name, s.place)] != nil {
		s.place++
	}
	in.sessions[sessionKey(s.card.Name, s.place)] = s
	in.extraSessions += min(s.place, 1)
}

// unseat passes the mail to another copy, if there is one.
func (in *Ingress) unseat(s *session) {
	delete(in.sessions, sessionKey(s.card.Name, s.place))
	in.extraSessions -= min(s.place, 1)
	for _, other := range in.sessionsOf(s.card.Name) {
		in.node.Host.After(0, func() {
			if sessionOn(other.contact) == other {
				other.review()
			}
		})
	}
}

func (s *session) runsBeside(old *session) bool {
	if s.stamp == nil || old.stamp == nil || s.card.Key != old.card.Key || s.stamp.Start == old.stamp.Start {
		return false
	}
	restarted := s.stamp.Previous == old.stamp.Start
	return s.stamp.Copied || old.stamp.Copied && !restarted
}

func (s *session) wantsMail() bool { return s.prefer != nil && !s.passedOver }

// winsMail reports whether the session is the one to get its name's mail, and then takes it from the others.
func (s *session) winsMail() bool {
	others := s.in.sessionsOf(s.card.Name)
	if s.passedOver && slices.ContainsFunc(others, (*session).wantsMail) {
		return false
	}
	for _, other := range others {
		if other != s && other.wantsMail() && bytes.Compare(other.stamp.Start[:], s.stamp.Start[:]) < 0 {
			return false
		}
	}
	for _, other := range others {
		if other != s {
			other.stopFeed()
		}
	}
	s.passedOver = false
	return true
}

// reviewCopies takes the mail from a copy that has acknowledged none of it for a whole round of
// housekeeping: its machine may be off, though its link looks alive.
func (in *Ingress) reviewCopies() {
	if in.extraSessions == 0 {
		return
	}
	in.eachSession(func(s *session) {
		copies := in.sessionsOf(s.card.Name)
		if s.feed == nil || len(copies) < 2 {
			return
		}
		waiting, progressAt := s.feed.Waiting()
		if !waiting {
			s.inVain = 0
		}
		if s.inVain > 0 {
			progressAt = max(progressAt, s.turnAt)
		}
		// Each turn starts the notices afresh, so mail that no copy can take goes round more slowly.
		stuck := waiting && s.sawWaiting && in.node.Host.Now()-progressAt > 2*timers.Housekeeping<<min(s.inVain, 2)
		s.sawWaiting = waiting && !stuck
		if stuck {
			s.passOn(copies)
		}
	})
}

// passOn gives the mail to the copy that was heard last, of those that have not had a turn. When all
// have had one, a new round begins.
func (s *session) passOn(copies []*session) {
	s.hadTurn, s.inVain = true, s.inVain+1
	if !slices.ContainsFunc(copies, func(c *session) bool { return !c.hadTurn }) {
		for _, c := range copies {
			c.hadTurn = c == s
		}
	}
	var next *session
	for _, c := range copies {
		if !c.hadTurn && (next == nil || c.heardAt > next.heardAt) {
			next = c
		}
	}
	for _, c := range copies {
		c.passedOver, c.turnAt = c != next, s.in.node.Host.Now()
	}
	for _, c := range copies {
		c.serveMail()
	}
}

// exchangeStamps keeps a device's stamp, if it has shown one, and shows it what that does not account for.
func (s *session) exchangeStamps(shown *wire.Stamp) {
	if shown != nil {
		renewal := s.stamp != nil && s.stamp.Start == shown.Start && s.stamp.Rival == shown.Rival && s.stamp.Bound == shown.Bound
		s.stamp = shown
		s.in.stamps.Take(s.card, *shown, renewal)
	}
	s.in.ShowStamps(s.card.Name)
}

// ShowStamps follows a change in a name's stamps.
func (in *Ingress) ShowStamps(name string) {
	for _, s := range in.sessionsOf(name) {
		in.stamps.Show(s.contact.Link(), s.card, s.stamp)
	}
}

func addressOf(c *card.Card) mailstore.Address {
	return mailstore.Address{Name: c.Name, Key: c.KeyID()}
}

// answerEarlier is silent until the relay has caught up, since it may lack the mail in question.
func (s *session) answerEarlier(f *wire.AskEarlier) {
	waiting := s.in.mail.HoldsEarlier(addressOf(s.card), f)
	if !waiting {
		// A former key's mail never goes on, so a restored device would not otherwise see what it has lost of it.
		for _, seg := range s.in.mail.LastFromFormerKeys(addressOf(s.card), f) {
			s.contact.Send(&wire.Have{Holding: seg.Holding(), Opening: seg.ReadOpening()})
		}
	}
	s.contact.Send(&wire.Earlier{Segment: f.Segment, Waiting: waiting})
}
