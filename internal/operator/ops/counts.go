package ops

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// DefaultMostListed is the size up to which a network's devices are all fetched, which takes about 5 MB.
const DefaultMostListed = 50_000

// Counts are what relays have counted themselves. For each cell they are the second highest that its relays say,
// so an honest relay has counted at least as many, and one liar cannot make them lower than both honest ones.
type Counts struct {
	Shares  []Share // newest first
	Devices int
	Chosen  int
	Held    int
	HeldBy  time.Time
	Unknown []string // the cells that are left out, since fewer than two of their relays answered

	names   [][]string // by cell
	partial []bool     // by cell: a relay chose more than it named
}

// Count asks every relay to count the devices of its cell. With a *QuorumError it returns what it did learn.
func (c Client) Count(ctx context.Context, b *roster.Bundle, request wire.CensusRequest) (*Counts, error) {
	rosters, targets := newTracker(b), seated(b.Roster)
	said := make([]*wire.Census, len(targets))
	errs := c.fanOut(ctx, targets, quorumInEachCell(targets), func(ctx context.Context, i int) error {
		return c.visitOwner(ctx, rosters, b, targets[i].Relay, func(s *session) (err error) {
			said[i], err = s.census(&request)
			return err
		})
	})
	for i, err := range errs {
		if err != nil {
			said[i] = nil
		}
	}
	counts := &Counts{names: make([][]string, len(b.Roster.Cells)), partial: make([]bool, len(b.Roster.Cells))}
	for cell := range b.Roster.Cells {
		answers := slices.DeleteFunc(said[3*cell:3*cell+3], func(f *wire.Census) bool { return f == nil })
		for _, f := range answers {
			counts.names[cell] = append(counts.names[cell], f.Names[:min(len(f.Names), request.MostNames+wire.MaxBatch)]...)
		}
		if len(answers) < quorum {
			counts.Unknown = append(counts.Unknown, b.Roster.Cells[cell].Name)
			continue
		}
		counts.add(answers)
		counts.partial[cell] = slices.ContainsFunc(answers, func(f *wire.Census) bool { return f.Chosen > int64(request.MostNames) })
	}
	slices.SortFunc(counts.Shares, func(a, b Share) int { return cmp.Compare(b.Version, a.Version) })
	return counts, checkQuorum(b.Roster, targets, targets, errs)
}

func (s *session) census(request *wire.CensusRequest) (*wire.Census, error) {
	if _, err := s.statusWithCards(); err != nil {
		return nil, err
	}
	if err := s.conn.Send(request); err != nil {
		return nil, err
	}
	for range maxCellDevices / wire.MaxBatch {
		answer, err := await[*wire.Census](s)
		if err != nil || !answer.Counting {
			return answer, err
		}
		s.progressed()
	}
	return nil, errors.New("it counts more devices than a cell can have")
}

func secondHighest(answers []*wire.Census, figure func(*wire.Census) int64) int {
	var figures []int64
	for _, f := range answers {
		figures = append(figures, figure(f))
	}
	slices.Sort(figures)
	return int(min(figures[len(figures)-quorum], maxCellDevices))
}

// add takes one cell's answers. It compares how many have reached each roster, so that the shares add up to the whole.
func (c *Counts) add(answers []*wire.Census) {
	var versions []uint64
	for _, f := range answers {
		for _, share := range f.Shares {
			versions = append(versions, share.Version)
		}
	}
	slices.Sort(versions)
	var newer Share
	for _, version := range slices.Backward(slices.Compact(versions)) {
		reached := Share{
			Devices:   secondHighest(answers, func(f *wire.Census) int64 { return int64(Reached(f.Shares, version).Devices) }),
			Connected: secondHighest(answers, func(f *wire.Census) int64 { return int64(Reached(f.Shares, version).Connected) }),
		}
		c.addShare(Share{Version: version, Devices: reached.Devices - newer.Devices, Connected: reached.Connected - newer.Connected})
		newer = reached
	}
	c.Devices += newer.Devices
	c.Chosen += secondHighest(answers, func(f *wire.Census) int64 { return f.Chosen })
	held := secondHighest(answers, func(f *wire.Census) int64 { return f.Held })
	c.Held += held
	for _, f := range answers {
		if held > 0 && f.Held >= int64(held) && f.HeldBy.After(c.HeldBy) {
			c.HeldBy = slices.MinFunc([]time.Time{f.HeldBy, time.Now()}, time.Time.Compare)
		}
	}
}

func (c *Counts) addShare(share Share) {
	share.Connected = min(share.Connected, share.Devices)
	at := slices.IndexFunc(c.Shares, func(s Share) bool { return s.Version == share.Version })
	switch {
	case at >= 0:
		c.Shares[at].Devices += share.Devices
		c.Shares[at].Connected += share.Connected
	case share.Devices > 0:
		c.Shares = append(c.Shares, share)
	}
}

// Reached adds up the shares of a roster and of all newer ones.
func Reached(shares []Share, version uint64) Share {
	sum := Share{Version: version}
	for _, share := range shares {
		if share.Version >= version {
			sum.Devices += share.Devices
			sum.Connected += share.Connected
		}
	}
	return sum
}

// A Choice says which devices a census must name.
type Choice struct {
	Behind uint64   // those that are not known to hold this roster
	Words  []string // those whose names contain all of these
	Name   string
	Few    int // if set, it is enough that each relay names so many, which it has seen last
}

// SomeDevices is Devices for a caller that needs counts and only some names. In a large network it fetches no others.
func (c Client) SomeDevices(ctx context.Context, b *roster.Bundle, choice Choice) (*Census, error) {
	request := wire.CensusRequest{Behind: choice.Behind, Words: choice.Words, MostNames: cmp.Or(choice.Few, wire.MaxChosen)}
	counts, missed := c.Count(ctx, b, request)
	if counted := len(b.Roster.Cells) - len(counts.Unknown); counted == 0 || counts.Devices/counted*len(b.Roster.Cells) <= cmp.Or(c.MostListed, DefaultMostListed) {
		return c.Devices(ctx, b)
	}
	census, err := c.census(ctx, b, func(cell int) (names []string, all bool) {
		names = counts.names[cell]
		if choice.Name != "" && b.Roster.Home(choice.Name) == cell {
			names = append(names, choice.Name)
		}
		return slices.Compact(slices.Sorted(slices.Values(names))), choice.Few == 0 && counts.partial[cell]
	})
	census.Counts = counts
	census.Unknown = slices.Compact(slices.Sorted(slices.Values(slices.Concat(census.Unknown, counts.Unknown))))
	if missed == nil {
		missed = err
	}
	return census, missed
}
