package rollcall

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// sharing is what the seats of a duty address keep of each other's calls. A table has one writer, the seat that started it.
type sharing struct {
	mirrors  []*mirror
	reports  map[id]reports
	unproven map[signer]bool // false while the relays are being asked for its card
	feeding  host.Alarm
	tending  host.Alarm
	hearing  hearing
}

func (s *Set) loadSharing() {
	s.unproven = make(map[signer]bool)
	s.loadMirrors()
	s.loadReports()
	for _, c := range s.calls {
		s.shareAfter(c, 0)
	}
	s.tendSoon()
}

// colleagues names the other seats of this one's address.
func (s *Set) colleagues() []string {
	if !s.Duty.IsSeat() {
		return nil
	}
	return slices.DeleteFunc(s.Persons.Siblings(), func(name string) bool { return !s.Cards.IsSeat(name) })
}

func (s *Set) tellSeat(name string, n wire.Layout) (pos uint64) {
	return s.Outbox.SendFields(proof.MessageID{}, name, nil, label.Fields{{Kind: label.RollCallNote, Value: wire.Marshal(nil, n)}})
}

// takeFromSeat follows any note that is not between a caller and an answerer.
func (s *Set) takeFromSeat(m *rows.Message, field *label.Field, by wire.KeyID) {
	if !s.Duty.IsSeat() || m.Person() != s.Persons.Own() || m.Peer == s.Env.Identity.Name || !s.Cards.IsSeat(m.Peer) || !s.Cards.View(m.Peer).Holds(by) {
		return
	}
	var b batch
	var w want
	var list reportList
	var returned returnedHelp
	switch {
	case wire.Unmarshal(field.Value, &b) == nil:
		s.takeBatch(m.Peer, by, &b, mayBeStale(m))
	case wire.Unmarshal(field.Value, &w) == nil && w.onlyReports:
		s.restateReports(w.call, m.Peer)
	case w.echo != 0:
		s.echo(s.byID[w.call], m.Peer, w.echo)
	case w.call != id{}:
		s.restartFeed(s.byID[w.call], m.Peer)
	case wire.Unmarshal(field.Value, &list) == nil:
		s.takeReports(signer{m.Peer, by}, &list)
	case wire.Unmarshal(field.Value, &returned) == nil:
		s.takeReturned(&returned)
	}
	s.tendSoon()
}

// shareAnew is for a seat that is new, or has lost mail. It may also have lost answers that it had told of.
// One that has been adopted late has reports that were dropped here meanwhile.
func (s *Set) shareAnew(name string) {
	if !slices.Contains(s.colleagues(), name) {
		return
	}
	for _, c := range s.calls {
		if s.restartFeed(c, name); c.mine && s.mends(c) {
			s.askSeatForReports(c.id, name)
		}
	}
	for _, m := range s.mirrors {
		if !s.isRecent(m) {
			continue
		}
		s.askSeatForReports(m.id, name)
		if s.restateReports(m.id, name); m.caller == name {
			s.doubtMirror(m)
		}
	}
}

// doubtSharing follows the loss of a later store.
func (s *Set) doubtSharing() {
	for _, m := range s.mirrors {
		if s.isRecent(m) {
			s.doubtMirror(m)
		}
	}
}

// followSeat follows a change to a name's card.
func (s *Set) followSeat(name string) {
	if !s.Duty.IsSeat() || s.Cards.AddressOf(name) != s.Persons.Own() {
		return
	}
	s.dropSuspectReports(name)
	for _, m := range s.mirrors {
		s.announce(m.id)
	}
	for _, c := range s.calls {
		s.shareSoon(c)
	}
}

func (s *Set) tendSoon() {
	if !s.Offline && s.Duty.IsSeat() {
		s.tending.NoLater(s.Env.Host, s.Env.Now()+heartbeat/2, s.tend)
	}
}

// tend keeps the tables' ages true, and finds out whether a seat that they rest on has been revoked.
func (s *Set) tend() {
	isInUse := false
	for _, c := range s.calls {
		isInUse = isInUse || (c.mine && s.mends(c))
		s.shareSoon(c)
	}
	for _, m := range s.mirrors {
		if !s.isRecent(m) {
			continue
		}
		if isInUse = true; m.doubted {
			s.askForAll(m)
		}
		if isStale := s.isStale(m); isStale != m.wasStale || m.closedMs == 0 {
			m.wasStale = isStale
			s.announce(m.id)
		}
	}
	if isInUse {
		for _, name := range s.colleagues() {
			s.Cards.RefreshRoutinely(name, func(bool) {})
		}
		s.checkReporters()
		s.tendSoon()
	}
}
