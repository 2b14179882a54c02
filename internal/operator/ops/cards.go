package ops

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A QuorumError names the cells of which fewer than two relays did what was asked.
type QuorumError struct {
	Cells []string
	Relay string // one that failed
	Err   error  // and why
}

func (e *QuorumError) Error() string {
	return fmt.Sprintf("fewer than two relays answered in %s (%s: %v)", strings.Join(e.Cells, ", "), e.Relay, e.Err)
}

// checkQuorum requires two successes in the cell of each of the needed targets.
func checkQuorum(r *roster.Roster, needed, targets []target, errs []error) error {
	var succeeded []target
	for i, t := range targets {
		if errs[i] == nil {
			succeeded = append(succeeded, t)
		}
	}
	var short QuorumError
	need, have := perCell(needed), perCell(succeeded)
	for i, t := range targets {
		if errs[i] != nil && need[t.cell] > 0 && have[t.cell] < quorum {
			short.Cells, short.Relay, short.Err = append(short.Cells, r.Cells[t.cell].Name), t.Name, errs[i]
		}
	}
	short.Cells = slices.Compact(short.Cells)
	if short.Cells == nil {
		return nil
	}
	return &short
}

func cardFrames(cards []*card.Card) (frames []*wire.Cards) {
	for batch := range slices.Chunk(cards, wire.MaxBatch/2) { // half, so that the largest cards fit a frame
		frame := &wire.Cards{Cards: make([][]byte, len(batch))}
		for i, c := range batch {
			frame.Cards[i] = c.Bytes()
		}
		frames = append(frames, frame)
	}
	return frames
}

// PublishCards gives first cards to their owners, and other records to every relay. It succeeds if two relays of
// each record's home cell have it on disk; a relay that was missed gets it from the others.
func (c Client) PublishCards(ctx context.Context, b *roster.Bundle, cards []*card.Card) error {
	var ends []*card.Card
	firsts, isHome := make([][]*card.Card, len(b.Roster.Cells)), make([]bool, len(b.Roster.Cells))
	for _, record := range cards {
		home := b.Roster.Home(record.Name)
		isHome[home] = true
		if holder.Plain(record) {
			firsts[home] = append(firsts[home], record)
		} else {
			ends = append(ends, record)
		}
	}
	forAll, frames, total := cardFrames(ends), make([][]*wire.Cards, len(firsts)), 0
	for cell := range frames {
		frames[cell] = slices.Concat(forAll, cardFrames(firsts[cell]))
		total += 3 * len(frames[cell])
	}
	if total == 0 {
		return nil
	}
	targets := slices.DeleteFunc(seated(b.Roster), func(t target) bool { return len(frames[t.cell]) == 0 })
	homes := slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return !isHome[t.cell] })
	rosters, published := newTracker(b), quorumInEachCell(homes)
	enough := func(succeeded []target) bool { return 2*len(succeeded) > len(targets) && published(succeeded) }
	step := c.counter(total)
	errs := c.fanOut(ctx, targets, enough, func(ctx context.Context, i int) error {
		return c.visitUnder(ctx, rosters, b, targets[i].Relay, func(s *session) error {
			for _, frame := range frames[targets[i].cell] {
				if _, err := s.status(frame); err != nil {
					return err
				}
				step(1)
			}
			return nil
		})
	})
	return checkQuorum(b.Roster, homes, targets, errs)
}

// counter returns a function that adds to the work done, from any goroutine.
func (c Client) counter(total int) func(int) {
	var mu sync.Mutex
	done := 0
	return func(n int) {
		if c.Progress != nil {
			mu.Lock()
			defer mu.Unlock()
			done += n
			c.Progress(done, total)
		}
	}
}

// Visit implements desk.Relays. An enroller's Key is needed for all but probes.
func (c Client) Visit(ctx context.Context, b *roster.Bundle, relays []roster.Relay, talk func(i int, ask func([]wire.Frame, *wire.RecordsRequest) (*wire.Records, error)) error) []error {
	rosters, targets := newTracker(b), make([]target, len(relays))
	for i, relay := range relays {
		cell, _, _ := b.Roster.Find(relay.Key)
		targets[i] = target{Relay: relay, cell: cell}
	}
	return c.fanOut(ctx, targets, quorumInEachCell(targets), func(ctx context.Context, i int) error {
		return c.visitUnder(ctx, rosters, b, relays[i], func(s *session) error { return talk(i, s.records) })
	})
}

func (s *session) records(give []wire.Frame, request *wire.RecordsRequest) (*wire.Records, error) {
	if err := s.conn.Send(append(give, request)...); err != nil {
		return nil, err
	}
	answer, err := await[*wire.Records](s)
	s.progressed()
	return answer, err
}
