package teams

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Until it is revoked, a manager's stolen phone can show an addition to one member alone, and nothing tells that from a true one.
// So a device remembers whom it lists on one phone's word, and looks that phone up before it posts. If the phone has ended, posts wait
// until a witness shows the same list, a manager takes the addition back, or the user decides.

const (
	// provenAfter is how long a phone must outlast an addition to show that no thief made it.
	provenAfter = 30 * 24 * time.Hour
	// lookUpLife is how long one look-up serves a run of posts.
	lookUpLife = 2 * time.Second
)

// unwitnessed is what a device has yet to see on anyone else's list.
type unwitnessed struct {
	changes   []team.Hash
	newcomers []string // whom those have brought
	managers  []string // from before the first of them
	takenMs   int64    // when the last was taken
	asked     bool     // a signer's phone has ended, and the witnesses have been asked
	shunned   []string // newcomers whom the user has declined, and who get no posts from this device
}

func (u *unwitnessed) Code(c *wire.Coder) {
	const most = 1 << 20 // more than any history can have
	wire.List(c, &u.changes, most, func(h *team.Hash, c *wire.Coder) { c.Fixed(h[:]) })
	for _, names := range []*[]string{&u.newcomers, &u.managers, &u.shunned} {
		wire.List(c, names, most, func(name *string, c *wire.Coder) { c.Name(name) })
	}
	c.Count(&u.takenMs)
	c.Flags(&u.asked)
}

func (u *unwitnessed) size() int { return len(u.changes) + len(u.newcomers) }

// noteNewcomers comes before the device goes to a list that some news has brought.
func (s *Set) noteNewcomers(h *held, n *news, list *team.List) {
	isHers := n.ref.Version == list.Version && !s.sourceOf(n).Ended
	if isHers {
		h.witness(list, n.from, n.key)
	}
	u := &h.unwitnessed
	if u.newcomers = slices.DeleteFunc(u.newcomers, func(name string) bool { return !list.Has(name) }); len(u.newcomers) == 0 {
		*u = unwitnessed{}
	}
	gained := slices.DeleteFunc(list.Others(s.self()), h.list.Has)
	if len(gained) == 0 || n.confirmed || h.list.Manages(s.device()) { // a manager is a witness herself
		return
	}
	if u.changes == nil {
		u.managers = h.list.Managers
	}
	u.newcomers, u.takenMs = append(u.newcomers, gained...), s.nowMs()
	for _, c := range list.Beyond(h.list) {
		if c.Gives() {
			u.changes = append(u.changes, c.Hash())
		}
	}
	if isHers {
		h.witness(list, n.from, n.key)
	}
}

// witness follows word that someone holds a list. It counts from a manager, or from any earlier member if the team had only one manager.
// A signer is no witness to her own change, but her next phone is. Its key may be zero, if that is not known.
func (h *held) witness(list *team.List, name string, key wire.KeyID) {
	u := &h.unwitnessed
	if !slices.Contains(u.managers, name) && (len(u.managers) > 1 || !list.Has(name) || slices.Contains(u.newcomers, name)) {
		return
	}
	if len(u.shunned) > 0 && !list.Manages(name) { // only a manager overrules the user
		u.newcomers, u.asked = slices.Clone(u.shunned), false
		return
	}
	u.changes = slices.DeleteFunc(u.changes, func(hash team.Hash) bool {
		c := list.Change(hash)
		return c == nil || c.Signer() != name || (key != wire.KeyID{} && key != c.Card.KeyID())
	})
	if len(u.changes) == 0 {
		*u = unwitnessed{}
	}
}

// hearWitness is witness for a message that changes no list.
func (s *Set) hearWitness(h *held, theirs team.Ref, name string, key wire.KeyID) {
	had := h.unwitnessed.size()
	if had > 0 && theirs.Version == h.ref.Version {
		h.witness(h.list, name, key)
	}
	if h.unwitnessed.size() < had {
		s.store(h)
		s.notify(h.ref.ID)
	}
}

func (h *held) unwitnessedChanges() (changes []*team.Change) {
	for _, hash := range h.unwitnessed.changes {
		if c := h.list.Change(hash); c != nil {
			changes = append(changes, c)
		}
	}
	return changes
}

// checksSigners looks up those who have signed for newcomers, and reports whether one has had no answer since some time.
func (s *Set) checksSigners(h *held, since time.Duration) (waits bool) {
	for _, c := range h.unwitnessedChanges() {
		if at, found := s.lookedUpAt.Get(c.Signer()); (!found || at < since) && !s.hasEndedKey(c) {
			s.lookUp(c.Signer(), s.self())
			return true
		}
	}
	now, known := s.env.Keeper.Agreed()
	if u := &h.unwitnessed; u.changes != nil && known && now.UnixMilli() > u.takenMs+provenAfter.Milliseconds() && !slices.ContainsFunc(h.unwitnessedChanges(), s.hasEndedKey) {
		*u = unwitnessed{}
		s.store(h)
	}
	return false
}

// newcomersInDoubt describes those who are listed on the word of a phone that has ended, if there are any.
func (s *Set) newcomersInDoubt(h *held) (doubt report.Doubt, found bool) {
	for _, c := range h.unwitnessedChanges() {
		if s.hasEndedKey(c) {
			doubt.ID, doubt.From = h.ref.Version, cmp.Or(doubt.From, c.Signer())
		}
	}
	for _, name := range h.unwitnessed.newcomers {
		if m, _ := h.list.Find(name); h.has(name) && !slices.Contains(h.unwitnessed.shunned, name) {
			doubt.Add = append(doubt.Add, m)
		}
	}
	return doubt, doubt.From != "" && doubt.Add != nil
}

// awaitsWitness is for a post. It asks the witnesses for their lists. One whose list is older then asks in turn, and a manager takes back what she lacked.
func (s *Set) awaitsWitness(h *held) bool {
	u := &h.unwitnessed
	if _, found := s.newcomersInDoubt(h); !found || u.asked {
		return found
	}
	u.asked = true
	s.store(h)
	s.notify(h.ref.ID)
	witnesses := slices.Clone(u.managers)
	for _, name := range h.list.Others(s.self()) {
		if len(u.managers) < 2 && len(witnesses) <= 2*hinters && !slices.Contains(witnesses, name) && !slices.Contains(u.newcomers, name) {
			witnesses = append(witnesses, name)
		}
	}
	for _, name := range witnesses {
		if view := s.cards.View(name); name != s.self() && (view.Holder != nil || !view.Known()) {
			s.want(team.Ref{ID: h.ref.ID, Version: anyList}, name, 0)
		}
	}
	return true
}

// isAskingWitnesses reports whether posts have begun to wait, and still do.
func (s *Set) isAskingWitnesses(h *held) bool {
	if !h.unwitnessed.asked {
		return false
	}
	_, found := s.newcomersInDoubt(h)
	return found
}

// settleNewcomers takes the user's word. A manager who declines them removes them for all.
func (s *Set) settleNewcomers(h *held, take bool) error {
	doubt, _ := s.newcomersInDoubt(h)
	switch u := &h.unwitnessed; {
	case !take && h.state == report.Accepted && h.list.Manages(s.device()):
		return s.publish(h.list, h.list, team.Update{Remove: doubt.Added()}, 0)
	case !take:
		u.shunned, u.asked = append(u.shunned, doubt.Added()...), false
	case len(u.shunned) == 0:
		*u = unwitnessed{}
	default:
		u.newcomers, u.asked = slices.Clone(u.shunned), false
	}
	s.store(h)
	s.notify(h.ref.ID)
	return nil
}

// audience lists those whom this device's posts reach.
func (s *Set) audience(h *held) []string {
	return slices.DeleteFunc(h.list.Others(s.self()), func(name string) bool { return s.leavesOut(h, name) })
}
