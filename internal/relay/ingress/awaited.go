package ingress

import (
	"hash/crc32"
	"slices"

	"tideline.example/driftwood/internal/protocol/pace"
)

// A device that is told that a name has no device asks again only hours later. So the relay remembers
// the question for as long as the session lasts, and answers it again when the name's card changes.
// Each session has its own list, so that no device's questions push out another's.

// mostAwaited is more than the longest list of recipients. Past it a session's oldest names are forgotten.
const mostAwaited = 1 << 16

// allAwaited bounds the names of all sessions together. Only tests change it.
var allAwaited = 1 << 21

// awaitedName is short, since two names that share one cost only a needless answer.
func awaitedName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// awaiting is all the sessions' questions. Most devices have some, since they look for their correspondents' further devices.
type awaiting struct {
	sessions []*session        // that have any, in no order
	askers   map[uint32]askers // of each name, so that the usual card costs no search
	names    int               // in all their lists
}

// askers are the sessions that await one name. Each first letter to a stranger makes its sender's the only one.
type askers struct {
	count int32
	only  *session // nil if there have been several
}

// awaited is one session's questions.
type awaited struct {
	names []uint32 // the latest last
	place int      // among the sessions that have any
}

// await remembers a session's look-up of a name, if that has no device.
func (s *session) await(name string) { s.awaitBy(s.in.cards.Want, name) }

// awaitLazily is await for a name that its owners have just denied, or are late with.
func (s *session) awaitLazily(name string) { s.awaitBy(s.in.cards.WantLazily, name) }

func (s *session) awaitBy(want func(string), name string) {
	if s.in.cards.View(name).Holder != nil {
		return
	}
	want(name)
	all, own, hash := &s.in.awaiting, &s.awaited, awaitedName(name)
	if len(own.names) == 0 {
		own.place, all.sessions = len(all.sessions), append(all.sessions, s)
	}
	if at := all.find(own, hash); at >= 0 {
		own.names = append(slices.Delete(own.names, at, at+1), hash)
		return
	}
	if len(own.names) == mostAwaited {
		all.forget(own.names[0])
		own.names = pace.Shift(own.names)
	}
	own.names = append(own.names, hash)
	all.add(hash, s)
	if all.names > allAwaited {
		s.in.closeMostAwaiting()
	}
}

func (all *awaiting) find(own *awaited, hash uint32) int {
	if all.askers[hash].count == 0 {
		return -1
	}
	return slices.Index(own.names, hash)
}

func (all *awaiting) add(hash uint32, s *session) {
	if all.askers == nil {
		all.askers = make(map[uint32]askers)
	}
	count := all.askers[hash].count
	if count > 0 {
		s = nil
	}
	all.askers[hash], all.names = askers{count + 1, s}, all.names+1
}

func (all *awaiting) forget(hash uint32) {
	all.names--
	if count := all.askers[hash].count - 1; count > 0 {
		all.askers[hash] = askers{count: count}
	} else {
		delete(all.askers, hash)
	}
}

// closeMostAwaiting hangs up on the session with the longest list. Its device then knows that it must ask again.
func (in *Ingress) closeMostAwaiting() {
	s := slices.MaxFunc(in.awaiting.sessions, func(a, b *session) int { return len(a.awaited.names) - len(b.awaited.names) })
	in.node.Log.Warn("devices await too many names that nobody has, so a link is closed", "device", s.card.Name)
	s.stopAwaiting()
	in.node.Host.After(0, func() { in.mesh.HangUp(s.contact) }) // the gate may be serving it now
}

func (s *session) stopAwaiting() {
	if len(s.awaited.names) == 0 {
		return
	}
	all := &s.in.awaiting
	for _, hash := range s.awaited.names {
		all.forget(hash)
	}
	last := len(all.sessions) - 1
	all.sessions[s.awaited.place], all.sessions[last].awaited.place = all.sessions[last], s.awaited.place
	all.sessions[last], all.sessions = nil, all.sessions[:last]
	s.awaited = awaited{}
}

// answerAwaited follows a change to a name's card. The question stays open, since a relay that is
// catching up may learn of a revoked card before it learns of the revocation.
func (in *Ingress) answerAwaited(name string) {
	hash := awaitedName(name)
	askers, sessions := in.awaiting.askers[hash], in.awaiting.sessions
	if askers.count == 0 || in.cards.View(name).Holder == nil {
		return
	}
	if askers.only != nil {
		sessions = []*session{askers.only}
	}
	for _, s := range sessions {
		if slices.Contains(s.awaited.names, hash) {
			s.contact.Send(in.cards.Answer(name))
		}
	}
}
