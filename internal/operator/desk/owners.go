package desk

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// quorum owners include an honest one.
	quorum = 2
	// perFrame is half of what a frame may list, so that the largest records fit.
	perFrame = wire.MaxBatch / 2
	// mostPages bounds what one relay can make a desk wait for.
	mostPages = 1 << 14
)

// ErrNoOwners reports a cell of which fewer than two relays answered.
var ErrNoOwners = errors.New("fewer than two relays answered")

// ErrNewerRoster reports a relay that says so. The command may succeed under that roster.
var ErrNewerRoster = errors.New("a roster was published meanwhile")

var errCatchingUp = errors.New("it is still copying the records of other relays. If the network has no relay that has them, run driftwood-ops republish")

var errStranger = errors.New("your own last roster does not seat it, so its word does not count. If your officers signed the live roster, accept it with driftwood-ops status --accept")

// seats has a bit for each relay of a cell.
type seats uint8

const allSeats seats = 1<<3 - 1

func (s seats) quorate() bool { return bits.OnesCount8(uint8(s)) >= quorum }

// A sight is what one visit to the owners showed.
type sight struct {
	shown    map[int]map[wire.Signature]seats // by cell
	answered map[int]seats
	informed map[int]seats // of those, the ones that knew who is revoked
	complete map[int]seats // and of those, the ones that had their names' first cards too
	failure  map[int]error // of one relay
}

// showing is the owners that showed every one of the records.
func (s *sight) showing(cell int, records []*card.Card) seats {
	all := s.answered[cell]
	for _, c := range records {
		all &= s.shown[cell][c.Sig]
	}
	return all
}

// An errand is what to give the owners of one cell, and to ask them.
type errand struct {
	give      []*card.Card
	names     []string // nil asks for every name of the cell
	endedOnly bool     // but for the plain ones
	all       bool     // with give, the relay has all that any desk knows, and need wait no more
}

// visit runs errands, by cell. It adds each good record that it is shown to c.learned.
func (c *command) visit(errands map[int]*errand) *sight {
	s := &sight{shown: make(map[int]map[wire.Signature]seats), answered: make(map[int]seats), informed: make(map[int]seats), complete: make(map[int]seats), failure: make(map[int]error)}
	c.done, c.total = 0, 0
	for cell, e := range errands {
		s.shown[cell] = make(map[wire.Signature]seats, len(e.names))
		c.total += 3 * (len(e.give) + len(e.names))
	}
	c.visitSeats(s, errands, func(int) seats { return allSeats })
	if c.unproven && slices.ContainsFunc(slices.Collect(maps.Values(s.answered)), seats.quorate) {
		c.unproven, c.newRosters = false, append(c.newRosters, c.bundle)
	}
	return s
}

// insist asks again the one owner of a cell that was slower than the other two. Alone, it gets all the patience.
func (c *command) insist(s *sight, errands map[int]*errand) {
	c.visitSeats(s, errands, func(cell int) seats {
		if !s.answered[cell].quorate() {
			return 0
		}
		return allSeats &^ s.answered[cell]
	})
}

func (c *command) visitSeats(s *sight, errands map[int]*errand, which func(cell int) seats) {
	var relays []roster.Relay
	for _, cell := range slices.Sorted(maps.Keys(errands)) {
		for seat, relay := range c.roster.Cells[cell].Relays {
			if which(cell)&(1<<seat) != 0 {
				relays = append(relays, relay)
			}
		}
	}
	place := func(i int) (int, seats) {
		cell, seat, _ := c.roster.Find(relays[i].Key)
		return cell, 1 << seat
	}
	errs := c.relays.Visit(c.ctx, c.bundle, relays, func(i int, ask Ask) error {
		cell, seat := place(i)
		v := &visit{command: c, ask: ask, informed: true, complete: true}
		if err := v.run(relays[i].Key, errands[cell]); err != nil {
			return err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, sig := range v.shown {
			s.shown[cell][sig] |= seat
		}
		s.answered[cell] |= seat
		if v.informed {
			s.informed[cell] |= seat
		}
		if !v.complete {
			return errCatchingUp
		}
		s.complete[cell] |= seat
		if strangers(c.Own, c.roster.Cells[cell])&seat != 0 {
			return errStranger
		}
		return nil
	})
	for i, err := range errs {
		if cell, _ := place(i); err != nil && !errors.Is(s.failure[cell], ErrNewerRoster) {
			s.failure[cell] = fmt.Errorf("%w in %s (%s: %w)", ErrNoOwners, c.roster.Cells[cell].Name, relays[i].Name, err)
		}
	}
}

// A visit is one talk with one relay.
type visit struct {
	*command
	ask      Ask
	informed bool
	complete bool
	shown    []wire.Signature
}

// request takes only answers that were given under the desk's own roster. That roster lists the
// desk as active, and says that this relay is an owner.
func (v *visit) request(give []wire.Frame, request *wire.RecordsRequest) (*wire.Records, error) {
	answer, err := v.ask(give, request)
	if err != nil {
		return nil, err
	}
	if answer.Version > v.roster.Version {
		return nil, fmt.Errorf("%w: it holds roster %d, and this command began under %d", ErrNewerRoster, answer.Version, v.roster.Version)
	}
	if answer.Version != v.roster.Version {
		return nil, fmt.Errorf("it holds roster %d, and this command began under %d", answer.Version, v.roster.Version)
	}
	v.informed = v.informed && answer.Complete
	v.complete = v.complete && v.informed && !answer.LacksCards
	return answer, nil
}

func (v *visit) run(relay roster.Key, e *errand) error {
	if err := v.shareHistory(relay); err != nil {
		return err
	}
	for batch := range slices.Chunk(e.give, perFrame) {
		frame := new(wire.Cards)
		for _, c := range batch {
			frame.Cards = append(frame.Cards, c.Bytes())
		}
		if _, err := v.request([]wire.Frame{frame}, new(wire.RecordsRequest)); err != nil {
			return err
		}
		v.step(len(batch))
	}
	if e.all {
		if _, err := v.request([]wire.Frame{&wire.RecordsOffered{Complete: true}}, new(wire.RecordsRequest)); err != nil {
			return err
		}
	}
	if e.names == nil {
		return v.list(&wire.RecordsRequest{WholeCell: true, EndedOnly: e.endedOnly})
	}
	for batch := range slices.Chunk(e.names, wire.MaxBatch) {
		if err := v.list(&wire.RecordsRequest{Names: batch}); err != nil {
			return err
		}
		v.step(len(batch))
	}
	return nil
}

func (v *visit) step(n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.done += n
	if v.Progress != nil {
		v.Progress(v.done, v.total)
	}
}

// shareHistory leaves the desk and the relay with each other's past rosters, once in a command.
func (v *visit) shareHistory(relay roster.Key) error {
	v.mu.Lock()
	shared, lacking := v.sharedWith[relay], v.history.Past(v.roster)
	v.mu.Unlock()
	if shared {
		return nil
	}
	// The ledger may have a roster that was never published, which a relay could then publish.
	lacking = slices.DeleteFunc(lacking, func(own *roster.Bundle) bool { return own.Rank() >= v.bundle.Rank() })
	for n, count := 1, 1; n <= count; n++ {
		answer, err := v.request(nil, &wire.RecordsRequest{PastRoster: n})
		if err != nil {
			return err
		}
		count = answer.PastRosters
		if n > count {
			break
		}
		past, err := holder.ParsePast(answer.PastRoster, v.bundle)
		if err != nil {
			return fmt.Errorf("it showed a false roster: %w", err)
		}
		lacking = slices.DeleteFunc(lacking, func(own *roster.Bundle) bool { return own.Sum() == past.Sum() })
		v.learnRoster(past)
	}
	for _, past := range lacking {
		if _, err := v.request([]wire.Frame{&wire.PastRoster{Data: past.Bytes()}}, new(wire.RecordsRequest)); err != nil {
			return err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sharedWith[relay] = v.complete // one that is catching up may be given more yet
	return nil
}

func (c *command) learnRoster(b *roster.Bundle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.history.Add(b) {
		c.newRosters = append(c.newRosters, b)
	}
}

func (v *visit) list(request *wire.RecordsRequest) error {
	for range mostPages {
		answer, err := v.request(nil, request)
		if err != nil {
			return err
		}
		if err := v.take(answer.Cards); err != nil || !answer.More {
			return err
		}
		if len(answer.Cards) < perFrame {
			break // a relay could otherwise keep the desk for hours with pages of one
		}
		request.From = answer.Next
	}
	return errors.New("its answer does not end")
}

// take verifies the records that the command has not met.
func (v *visit) take(page [][]byte) error {
	var news []*card.Card
	for _, data := range page {
		c, err := card.Parse(data)
		if err != nil {
			return fmt.Errorf("it showed a false record: %w", err)
		}
		v.shown, news = append(v.shown, c.Sig), append(news, c)
	}
	v.mu.Lock()
	wide := v.history.Widen(v.roster)
	news = slices.DeleteFunc(news, func(c *card.Card) bool { return v.met[c.Sig] || c.Standing(wide) == card.Void })
	v.mu.Unlock()
	good := card.Good(news, wide)

	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range good {
		if !v.met[c.Sig] {
			v.met[c.Sig], v.learned[c.Name] = true, append(v.learned[c.Name], c)
		}
	}
	if len(good) < len(news) {
		return errors.New("it showed a record with a false signature")
	}
	return nil
}
