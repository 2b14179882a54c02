package ops

import (
	"context"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Mailbox is what a name's home relays say of it.
type Mailbox struct {
	// Letters, of up to 4 KiB each, wait for it. Saved mail is on two relays, so this is the most that
	// two say, and one liar can neither hide nor invent it.
	Letters, Bytes int64
	Answers        int // how many of the three relays answered

	adoptions [][]wire.Adoption // by relay
}

// HeldBy is the earliest time by which two relays, and so an honest one, had seen the device with
// this version or a newer one, up to the newest that exists. It is zero if they have not.
func (m Mailbox) HeldBy(version, newest uint64) time.Time {
	var times []time.Time
	for _, adoptions := range m.adoptions {
		real := slices.DeleteFunc(slices.Clone(adoptions), func(a wire.Adoption) bool { return a.Version < version || a.Version > newest })
		if len(real) > 0 {
			times = append(times, slices.MinFunc(real, func(a, b wire.Adoption) int { return a.By.Compare(b.By) }).By)
		}
	}
	if len(times) < quorum {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[quorum-1]
}

// Mailboxes asks the home relays of some names about them. With a *QuorumError it returns what it
// did learn.
func (c Client) Mailboxes(ctx context.Context, b *roster.Bundle, names []string) (map[string]Mailbox, error) {
	rosters := newTracker(b)
	targets, byCell := homeRelays(b.Roster, names)
	lists := make([][]wire.Mailbox, len(targets))
	errs := c.fanOut(ctx, targets, quorumInEachCell(targets), func(ctx context.Context, i int) error {
		return c.visitOwner(ctx, rosters, b, targets[i].Relay, func(s *session) (err error) {
			lists[i], err = s.mailboxes(byCell[targets[i].cell])
			return err
		})
	})
	said := make(map[string][]wire.Mailbox, len(names))
	for i, list := range lists {
		for j, item := range list {
			if name := byCell[targets[i].cell][j]; errs[i] == nil {
				said[name] = append(said[name], item)
			}
		}
	}
	mailboxes := make(map[string]Mailbox, len(said))
	for name, answers := range said {
		mailboxes[name] = mergeMailbox(answers)
	}
	return mailboxes, checkQuorum(b.Roster, targets, targets, errs)
}

func mergeMailbox(answers []wire.Mailbox) Mailbox {
	m := Mailbox{Answers: len(answers)}
	var letters, bytes []int64
	for _, answer := range answers {
		letters, bytes, m.adoptions = append(letters, answer.Letters), append(bytes, answer.Bytes), append(m.adoptions, answer.Adoptions)
	}
	slices.Sort(letters)
	slices.Sort(bytes)
	// Of three, the middle one. Of two, the higher: the silent relay may be the second that has it.
	m.Letters, m.Bytes = letters[len(letters)/2], bytes[len(bytes)/2]
	return m
}

func (s *session) mailboxes(names []string) (all []wire.Mailbox, err error) {
	for batch := range slices.Chunk(names, wire.MaxBatch) {
		if err := s.conn.Send(&wire.MailboxesRequest{Names: batch}); err != nil {
			return nil, err
		}
		page, err := await[*wire.Mailboxes](s)
		if err != nil {
			return nil, err
		}
		if len(page.Items) != len(batch) {
			return nil, errors.New("it answers for other names than it was asked about")
		}
		all = append(all, page.Items...)
		s.progressed()
	}
	return all, nil
}

// HoldsAllMailOf reports whether a cell's relays can be taken at their word on how much mail waits. Two of them
// must have compared their mail, and no other relay may still have some to hand them. Saved mail was on two
// relays, so they can do without one: the third, or one that was burned, but not both.
//
// It speaks only for counts that are taken after the survey.
func (s *Survey) HoldsAllMailOf(name string) bool {
	cell := slices.IndexFunc(s.Cells, func(c CellState) bool { return c.Name == name })
	if cell < 0 {
		return false
	}
	seats := s.Seats(cell)
	isElsewhere := func(h Holdup) bool {
		return !slices.ContainsFunc(seats, func(seat RelayState) bool { return seat.Key == h.key })
	}
	if slices.ContainsFunc(s.Cells[cell].HeldUpBy, isElsewhere) {
		return false
	}
	burnedUnheard := slices.ContainsFunc(s.RemovedRelays(), func(gone RelayState) bool {
		return gone.Cell == name && !gone.SafeToDestroy && !gone.Replaced && !gone.WrittenOff
	})
	for i, third := range seats {
		one, other := seats[(i+1)%len(seats)], seats[(i+2)%len(seats)]
		if one.hasMailOf(other) && other.hasMailOf(one) && (!burnedUnheard || (one.hasMailOf(third) && other.hasMailOf(third))) {
			return true
		}
	}
	return false
}

// hasMailOf reports whether a relay has been offered all that a cellmate holds in a sound store.
func (r RelayState) hasMailOf(mate RelayState) bool {
	heard := r.Current && r.Status.Ready && !slices.Contains(r.Status.WaitingFor, mate.Name)
	return heard && mate.Up && !mate.lostStore() && !mate.Status.Copied
}
