package holder

import (
	"errors"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Why a key gets no card.
var (
	ErrTaken   = errors.New("the name belongs to another device")
	ErrEnded   = errors.New("these keys were revoked or replaced")
	ErrVoidEnd = errors.New("an enroller that is no longer listed revoked or replaced these keys")
	ErrSerial  = errors.New("it has the highest serial that there can be, so an enroller is hostile: disown it")

	ErrTwoNamed = errors.New("two of its keys are named, and only one can hold it")
)

// A Name is all that a desk has read of one name. Its methods return drafts for the desk to sign.
type Name struct {
	View      // of the records that count
	Void View // of the others, as if they did

	name   string
	passes Moment // see Pass

	formerEnrollers []roster.KeyStart
}

// Read sorts a name's verified records by what the roster makes of their signers.
func Read(name string, records []*card.Card, r *roster.Roster) *Name {
	onlyVoid := func(c *card.Card) card.Standing {
		if c.Standing(r) == card.Void {
			return card.Retired
		}
		return card.Void
	}
	return &Name{View: Judge(records, r), Void: judge(records, onlyVoid, nil), name: name, formerEnrollers: r.FormerEnrollers}
}

// Pass has the next serial and withdrawal also outbid the void records that another roster would count. It passes
// over a number that no true desk reaches, by which a thief could use up the name.
func (n *Name) Pass(records []*card.Card, r *roster.Roster) {
	likely := func(number uint64) bool {
		return number < mostSerials/2 || firstDated < number && number < pastDated+mostSerials/2
	}
	for _, c := range records {
		if withdrawal := c.Terms().Withdrawal; c.Standing(r) != card.Void && likely(c.Serial) && likely(withdrawal) {
			n.passes = Moment{max(n.passes.Serial, c.Serial), max(n.passes.Withdrawal, withdrawal)}
		}
	}
}

// Taken reports whether giving the name to a new key needs the operator's word. A device whose
// card is void has it too, since it may only be waiting to be adopted.
func (n *Name) Taken() bool { return n.Known() || n.Void.Known() }

// Leave is what an operator has allowed an enrolment.
type Leave struct {
	Replace bool      // it may cut off another device
	Trust   bool      // it may overrule void records that end its key
	Role    card.Role // for a name that has had no device
}

// Enrol returns what gives the name to a request's key: nothing, if an active enroller's card does.
func (n *Name) Enrol(request *card.Request, leave Leave, now time.Time) ([]*card.Card, error) {
	id := request.KeyID()
	awaitsAdoption := !n.Given() && (n.Void.Holds(id) || leave.Trust)
	switch {
	case n.Holds(id):
		return n.Carry(), nil
	case n.Gone(id):
		return nil, ErrEnded
	case n.Void.Gone(id) && !leave.Trust:
		return nil, ErrVoidEnd
	case n.Taken() && !leave.Replace && !awaitsAdoption:
		return nil, ErrTaken
	}
	return n.next(&card.Card{Name: n.name, Key: request.Key, Suite: request.Suite, SealKey: request.SealKey}, card.Terms{Signed: now, Role: n.roleFor(request, leave.Role, now)})
}

// Revoke returns what takes the name from every key that it has had, and kills its invitations.
func (n *Name) Revoke(wipe bool, now time.Time) ([]*card.Card, error) {
	revocation := &card.Card{Name: n.name, Revoked: true}
	if last := n.Holder; last != nil {
		revocation.Key, revocation.Suite, revocation.SealKey = last.Key, last.Suite, last.SealKey
	}
	return n.next(revocation, card.Terms{Wipe: wipe, Signed: now, Role: n.Role()})
}

// next gives a draft the next serial, and has it end every other key that was ever shown.
func (n *Name) next(draft *card.Card, terms card.Terms) ([]*card.Card, error) {
	if n.Serial == math.MaxUint64 {
		return nil, ErrSerial
	}
	draft.Serial = After(max(n.Serial, n.passes.Serial))
	ends := n.everyKey()
	if !draft.Revoked {
		ends = slices.DeleteFunc(ends, func(id wire.KeyID) bool { return id == draft.KeyID() })
	}
	fit := min(len(ends), card.MaxEnds)
	terms.Ends = ends[:fit]
	if fit > 0 || draft.Revoked {
		draft.SetTerms(terms)
	} else {
		withRole(draft, terms.Role)
	}
	terms.Ends, terms.Role = ends[fit:], card.Role{}
	return append([]*card.Card{draft}, End(n.name, terms)...), nil
}

// After is the serial that follows another. The first release took its serials from the clock, and signed
// without relays, so a desk or a phone may have one that nobody was shown. One step passes them all. It is
// the same at every desk, so rivals still tie.
func After(serial uint64) uint64 {
	if firstDated < serial && serial < pastDated {
		return pastDated
	}
	return serial + 1
}

// Live lists the keys that hold the name, or may yet: one whose rival gives way, or whose void card is adopted.
func (n *Name) Live() []wire.KeyID {
	live := slices.DeleteFunc(n.Keys(), func(id wire.KeyID) bool { return !n.claimedBy(id) || n.Gone(id) })
	if old := n.Void.Holder; old != nil && !n.Given() && !n.Ended(old.KeyID()) {
		live = append(live, old.KeyID())
	}
	return live
}

func (n *Name) everyKey() []wire.KeyID { return sortedSet(append(n.Keys(), n.Void.Keys()...)) }

// End returns what ends some keys of a name, and leaves every other key as it is.
func End(name string, terms card.Terms) (drafts []*card.Card) {
	for terms.Ends = range slices.Chunk(terms.Ends, card.MaxEnds) {
		draft := &card.Card{Name: name, Revoked: true}
		draft.SetTerms(terms)
		drafts = append(drafts, draft)
	}
	return drafts
}

// Outrun reports whether a revocation has missed something, and so must be signed again: a key
// that is not ended, or a serial above its own.
func (n *Name) Outrun(revocation *card.Card) bool {
	return max(n.Serial, n.passes.Serial) > revocation.Serial || slices.ContainsFunc(n.everyKey(), func(id wire.KeyID) bool { return !n.Ended(id) })
}

// Withdraw returns what kills the name's invitations, and leaves its device alone.
func (n *Name) Withdraw(now time.Time) (*card.Card, error) {
	if n.Withdrawal == math.MaxUint64 {
		return nil, ErrSerial
	}
	draft := &card.Card{Name: n.name, Revoked: true}
	draft.SetTerms(card.Terms{Withdrawal: max(n.Withdrawal, n.passes.Withdrawal) + 1, Signed: now})
	return draft, nil
}

// Carry returns the records of retired enrollers, to be signed again as they are. That changes
// nothing about who holds the name, so it cannot undo what the desk has not seen.
func (n *Name) Carry() (drafts []*card.Card) {
	for _, c := range n.Uncarried() {
		if !slices.ContainsFunc(drafts, func(d *card.Card) bool { return d.Statement() == c.Statement() }) {
			drafts = append(drafts, new(*c))
		}
	}
	return drafts
}

// A Moment is how far a name had come when an invitation was made for it.
type Moment struct{ Serial, Withdrawal uint64 }

// Moment is the present one.
func (v *View) Moment() Moment { return Moment{v.Serial, v.Withdrawal} }

// Admits reports whether an invitation is still good. It dies with anything that is signed for
// its name, at any desk, so relays need to know nothing of it.
func (v *View) Admits(made Moment) bool {
	return v.Serial <= made.Serial && v.Withdrawal <= made.Withdrawal
}

// Notice returns what tells other desks that a name is invited now, or nil if they can tell that it is in use. It decides nothing.
func (n *Name) Notice() *card.Card { return n.NoticeAs(card.Role{}) }

// NoticeAs is Notice for an invitation that gives a role.
func (n *Name) NoticeAs(role card.Role) *card.Card {
	if n.Holder != nil || (n.MayBeInvited() && (!role.IsSlot() || n.IsSlot())) {
		return nil
	}
	draft := &card.Card{Name: n.name, Revoked: true}
	draft.SetTerms(card.Terms{Withdrawal: n.Withdrawal, Invites: After(n.Serial), Role: role})
	return draft
}

// IsNotice reports whether a record decides nothing: Notice drafted it, or it carries a nameplate.
func IsNotice(c *card.Card) bool {
	terms := c.Terms()
	return terms.Invites != 0 || terms.Nameplate != nil
}

// MayBeInvited reports whether some desk has invited the name, and nothing has been signed for it since.
func (v *View) MayBeInvited() bool { return slices.ContainsFunc(v.records, v.isOpenNotice) }

func (v *View) isOpenNotice(e entry) bool {
	terms := e.Terms()
	return terms.Invites > v.Serial && terms.Withdrawal == v.Withdrawal
}

// AdmitsUndated is Admits for an invitation of the first release, which knows only the key that it
// may replace, if any. That release signed no terms, so a record that has them came later. So may a revocation.
func (v *View) AdmitsUndated(replaces wire.KeyID) bool {
	later := func(e entry) bool { return e.id != replaces || len(e.Extra) > 0 || e.Revoked }
	return v.Withdrawal == 0 && !slices.ContainsFunc(v.top(), later)
}

// mostSerials is far more records than one name gets.
const mostSerials = 1 << 10
