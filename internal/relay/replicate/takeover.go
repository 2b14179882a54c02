package replicate

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// An owner serves a mailbox from the moment that a roster gives it one, while the mail may still be with others. So its
// "I have none" means none only once those have said that they owe it nothing. Saved mail is on two relays of a cell, so it
// takes the word of all but one in each. A lost store may have been one of the two, so its word counts only if all have given theirs.
// That is stored, since a relay that is down later changes nothing about it.

// A cargo is a kind of mail that is handed over by itself.
type cargo byte

const (
	letters cargo = iota
	files
	cargoes
)

// takeover is how far this relay has been handed the mail of its mailboxes.
type takeover struct {
	doneUnder [cargoes]uint64     // the last roster under which it was known to have all, or zero
	said      map[roster.Key]debt // under the present roster
	brought   map[roster.Key]haul // the same
}

// A haul is what has become of the letters that another relay has brought.
type haul struct {
	movedAt time.Duration // the last of any but the kind below
	blocked bool          // since then, a quota has refused one for a phone that is gone
}

// noteBrought follows a letter that was handed on. Nobody will make room for one to an ended key, so its relay may owe it for good.
func (r *Replicator) noteBrought(from roster.Key, l *wire.Letter, refused wire.Reason) {
	h := r.takeover.brought[from]
	if overQuota := refused == wire.SenderQuota || refused == wire.MailboxFull; overQuota && r.cards.View(l.To).Excludes(l.ToKey) {
		h.blocked = true
	} else {
		h = haul{movedAt: r.node.Host.Now()}
	}
	r.takeover.brought[from] = h
}

// isBlocked reports whether a relay has long brought nothing else.
func (r *Replicator) isBlocked(relay roster.Key) bool {
	h := r.takeover.brought[relay]
	return h.blocked && r.node.Host.Now()-h.movedAt > timers.TakeoverSilence
}

// A debt is another relay's last word on what it owes this one.
type debt struct {
	owes [cargoes]bool
	lost bool
	link *mesh.Contact
}

// holders are relays that may have mail for this one. It needs the word of all of them but a spare few.
type holders struct {
	relays []roster.Key
	spare  int
	// They can have only the mailboxes for which, in each of these lists of cells, one ranks above this relay's.
	rivals [][]string
}

func takeoverKey(kind cargo) []byte { return []byte{node.TakeoverTable, byte(kind)} }

func (r *Replicator) loadTakeover() {
	for kind := range cargoes {
		if value := r.node.Store.Get(takeoverKey(kind)); value != nil {
			r.takeover.doneUnder[kind] = record.Number(value)
		}
	}
}

// followRosterWithTakeover forgets all that was said. A relay without a seat hands its mail on, so it must be handed it again.
func (r *Replicator) followRosterWithTakeover() {
	r.takeover.said, r.takeover.brought = make(map[roster.Key]debt), make(map[roster.Key]haul)
	for kind := range cargoes {
		if !r.node.Seated() && r.takeover.doneUnder[kind] != 0 {
			r.takeover.doneUnder[kind] = 0
			r.node.Store.Delete(takeoverKey(kind))
		}
	}
	r.noteTakeover()
}

// tellOwing tells each peer what this relay owes it, if that is news.
func (r *Replicator) tellOwing() {
	version := r.node.Version()
	for _, p := range r.mesh.Peers() {
		c := r.couriers[p]
		supplies := c.toMate() || c.handingOff()
		owing := wire.Owing{Version: version, Letters: supplies && c.confirmed != version, Files: supplies && r.blobs.Owes(p), LostStore: r.stamps.StoreLost()}
		if p.Version() == version && owing != c.owing {
			c.owing = owing
			p.Contact().Send(&owing)
		}
	}
}

// TakeOwing hears what another relay owes this one.
func (r *Replicator) TakeOwing(from *mesh.Contact, f *wire.Owing) {
	if from.MayHandIn() && f.Version == r.node.Version() {
		r.takeover.said[from.Link().Peer()] = debt{[cargoes]bool{letters: f.Letters, files: f.Files}, f.LostStore, from}
		r.noteTakeover()
	}
}

func (r *Replicator) noteTakeover() {
	for kind := range cargoes {
		r.takeoverOf(kind, anyName)
	}
}

// LetterTakeover says whether this relay may lack letters of a name's mailbox that others hold.
func (r *Replicator) LetterTakeover(name string) wire.Takeover { return r.takeoverOf(letters, name) }

// Lost reports whether this relay has lost some of what it was handed.
func (r *Replicator) Lost() bool { return r.stamps.Lost() }

// AwaitsFiles reports whether it expects to be handed more files.
func (r *Replicator) AwaitsFiles() bool { return r.takeoverOf(files, anyName).UnderWay }

// MayLackFiles reports whether saved files may be missing here through some fault.
func (r *Replicator) MayLackFiles() bool {
	return r.takeoverOf(files, anyName).Incomplete || r.Lost() || r.AwaitsBurned()
}

// anyName stands for all of a relay's mailboxes.
const anyName = ""

// takeoverOf also stores a takeover that it finds complete.
// The word of one relay keeps none under way, since that one may lie.
func (r *Replicator) takeoverOf(kind cargo, name string) (state wire.Takeover) {
	version, waited := r.node.Version(), r.node.Host.Now()-r.rosterAt
	if !r.node.Seated() || (r.takeover.doneUnder[kind] == version && !r.stamps.StoreLost()) {
		return state
	}
	hasAll := true
	for _, group := range r.holdersSince(r.takeover.doneUnder[kind]) {
		owing, silent, lost := r.countOwing(group, kind)
		heard := owing == 0 || owing+lost <= group.spare
		hasAll = hasAll && heard
		if !heard && r.mayHaveHad(group, name) {
			inTouch := owing > 1 && silent <= group.spare && waited < timers.LongestTakeover
			state = wire.Takeover{Incomplete: true, UnderWay: state.UnderWay || inTouch || waited < timers.TakeoverSilence}
		}
	}
	if hasAll && r.takeover.doneUnder[kind] != version {
		r.takeover.doneUnder[kind] = version
		r.node.Store.Put(takeoverKey(kind), record.Numbered(nil, version))
	}
	return state
}

func (r *Replicator) mayHaveHad(group holders, name string) bool {
	outranks := func(rival string) bool {
		both := roster.Roster{Cells: []roster.Cell{{Name: rival}, {Name: r.node.CellName()}}}
		return both.Home(name) == 0
	}
	return name == anyName || !slices.ContainsFunc(group.rivals, func(cells []string) bool { return !slices.ContainsFunc(cells, outranks) })
}

// countOwing counts the relays that may owe this one some mail, and those of them that are not in touch or are blocked. Lost counts
// those that owe nothing from a lost store.
func (r *Replicator) countOwing(group holders, kind cargo) (owing, silent, lost int) {
	for _, relay := range group.relays {
		said, spoke := r.takeover.said[relay]
		old := r.node.Removed(relay)
		if (spoke && !said.owes[kind]) || (old != nil && r.hasHandedOver(*old)) {
			if said.lost {
				lost++
			}
			continue
		}
		owing++
		if !spoke || said.link.Closed() || (kind == letters && r.isBlocked(relay)) {
			silent++
		}
	}
	return owing, silent, lost
}

// holdersSince lists who may have mail for a relay that had all under some roster. A new store may be that of a new cell,
// whose mailboxes come from any other. A cell that has lasted gains mailboxes only from cells that were removed. But those may
// never have been handed the mail, so it may be with any cell that was a mailbox's home before them.
func (r *Replicator) holdersSince(done uint64) (groups []holders) {
	current := r.node.Roster()
	isNew, isOriginal := done == 0 && current.Version > 1, current.Cells[r.node.Cell()].Added.IsZero()
	replaces := isNew && slices.ContainsFunc(current.Removed, func(old roster.Removed) bool { return old.Cell == r.node.CellName() && !old.Awaited })
	var left []string // since then
	removed := make(map[string][]roster.Key)
	for _, old := range current.Removed {
		if old.Awaited {
			removed[r.node.WitnessCell(old.Key)] = append(removed[r.node.WitnessCell(old.Key)], old.Key)
		}
		if old.Awaited && old.Version > done {
			left = append(left, old.Cell)
		}
	}
	left = slices.Compact(left)
	for cell := range current.Cells {
		var others []roster.Key
		for _, relay := range current.Cells[cell].Relays {
			if relay.Key != r.node.Key {
				others = append(others, relay.Key)
			}
		}
		switch own := cell == r.node.Cell(); {
		case own && (replaces || r.stamps.StoreLost()):
			groups = append(groups, holders{relays: others}) // the store that is gone was the spare one
		case !own && isNew:
			groups = append(groups, holders{relays: others, spare: 1})
		case !own && left != nil && !isOriginal:
			groups = append(groups, holders{others, 1, [][]string{left}})
		}
	}
	if left == nil {
		return groups
	}
	for _, relays := range removed {
		group := holders{relays: relays, spare: 1}
		if done != 0 {
			group.rivals = append(group.rivals, left)
		}
		if isOriginal { // no mailbox has ever lived in a cell that ranks below it
			group.rivals = append(group.rivals, []string{r.node.Removed(relays[0]).Cell})
		}
		groups = append(groups, group)
	}
	return groups
}
