package adversary

import (
	"bytes"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func (a *liar) prepareRosters() {
	for i, b := range a.Known {
		if _, seat, ok := b.Roster.Find(roster.KeyOf(a.key)); ok {
			a.seat = seat
		}
		if i < len(a.Known)-1 {
			a.older.add(b.Bytes())
		} else {
			a.study(b)
		}
	}
}

// learnRoster follows the network, so that what was current becomes fit for rollback.
func (a *liar) learnRoster(data []byte) {
	if a.has(rollback | forge) {
		if next, err := a.newest.Advance(data); err == nil {
			a.study(next)
		}
	}
}

func (a *liar) study(b *roster.Bundle) {
	a.newest = b
	a.older.add(b.Bytes())
	if !a.has(forge) {
		return
	}
	// The forgery that would pay: the next version, which keeps the liar and lasts longer.
	wish := rostertest.Next(b, b.Roster.Issued)
	wish.Version, wish.Expires = b.Roster.Version+1, b.Roster.Expires.AddDate(0, 0, 1)
	a.forged.add(rostertest.Forge(b.Records, wish, a.key))

	// The root's own signature, under another version.
	version := func(v uint64) []byte { return fmt.Appendf(nil, "version %d\n", v) }
	a.forged.add(bytes.Replace(b.Bytes(), version(b.Roster.Version), version(wish.Version), 1))

	// A chain of its own under the network's name, and a succession that no successor signed.
	impostor := rostertest.New(a.source, b.Roster.Network)
	a.forged.add(rostertest.Forge(impostor.Records, wish, impostor.Root))
	usurper := *b.Head()
	usurper.Generation, usurper.Previous, usurper.Root = usurper.Generation+1, b.Head().Sum(), roster.KeyOf(impostor.Root)
	note := usurper.Draft()
	note.SignAsRoot(impostor.Root)
	for _, key := range impostor.Successors {
		note.SignAsSuccessor(key)
	}
	a.forged.add(append(b.Head().Bytes(), note.Bytes()...))
}

func (a *liar) offerOlder(l *tapped) {
	if data, ok := a.older.pick(a.Rand); ok {
		l.Link.Send(&wire.Roster{Data: data})
	}
}

func (a *liar) offerForged(l *tapped) {
	if data, ok := a.forged.pick(a.Rand); ok {
		if a.oneIn(2) {
			l.Link.Send(&wire.Version{Version: a.newest.Rank() + 1})
		}
		l.Link.Send(&wire.Roster{Data: data})
	}
}

// meet notes a cellmate's incarnation.
func (a *liar) meet(peer roster.Key, incarnation int) {
	for _, b := range append(slices.Clone(a.Known), a.newest) {
		if b == nil {
			continue
		}
		own, _, seated := b.Roster.Find(roster.KeyOf(a.key))
		if cell, seat, found := b.Roster.Find(peer); seated && found && cell == own {
			a.incarnations[seat] = incarnation
		}
	}
}
