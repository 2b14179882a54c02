package bridges

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
)

// Witnesses holds a ledger against the gates' Notes. A folder cannot tell by itself that it is an old backup.
type Witnesses struct {
	File   File
	Prober Prober
	Warn   func(error) // of gates that have not answered, if the work goes on without them
}

// A witness is a gate, and what it last said.
type witness struct {
	Gate
	testimony
	err error
}

// A hearing has a witness for each gate in use. One whose bridges are all retired may be seized, and is not asked.
type hearing []witness

func (l *Ledger) gatesInUse() (gates []Gate) {
	for _, b := range l.Pool(New, Reserve, Team, Personal) {
		gates = union(gates, []Gate{b.Gate})
	}
	return gates
}

// GateIsInUse reports whether a bridge's gate is still asked and told.
func (l *Ledger) GateIsInUse(b *Bridge) bool { return slices.Contains(l.gatesInUse(), b.Gate) }

func (w Witnesses) hear(ctx context.Context, l *Ledger, also ...Gate) (h hearing) {
	for _, g := range union(also, l.gatesInUse()) {
		h = append(h, witness{Gate: g})
	}
	inParallel(h, func(one *witness) { w.exchange(ctx, one, telling{}) })
	return h
}

// tell leaves all that a ledger has to say with the gates that have answered, so one that has missed something catches up.
func (w Witnesses) tell(ctx context.Context, h hearing, l *Ledger) {
	inParallel(h, func(one *witness) {
		if one.err == nil {
			w.exchange(ctx, one, telling{l.notesFor(one.Gate), one.Editions})
		}
	})
}

func (w Witnesses) exchange(ctx context.Context, one *witness, told telling) {
	body, _ := json.Marshal(told) // its types always encode
	one.testimony = testimony{}
	answer, err := w.Prober.send(ctx, http.MethodPost, one.URL(), gate.PinnedTLS(one.Secret.Pin()), body)
	if err == nil && (json.Unmarshal(answer, &one.testimony) != nil || !one.KeepsNotes) {
		err = errors.New("it keeps no notes for the desk: upgrade it")
	}
	if err != nil {
		one.testimony, one.err = testimony{}, fmt.Errorf("the gate at %s: %w", one.Address, err)
	}
}

// silence is nil if every gate has answered. Enough says that half of them have.
func (h hearing) silence() (enough bool, err error) {
	var failures []error
	for _, one := range h {
		if one.err != nil {
			failures = append(failures, one.err)
		}
	}
	if failures != nil {
		err = fmt.Errorf("%d of %d gates cannot say whether this desk's ledger is current, or note what it does:\n%w", len(failures), len(h), errors.Join(failures...))
	}
	return 2*len(failures) <= len(h), err
}

func (h hearing) checkEnough() error {
	if enough, err := h.silence(); !enough {
		return fmt.Errorf("%w\nStart those gates, or retire their bridges, or move those to other gates", err)
	}
	return nil
}

// checkBehind is for a ledger that has missed something. Half of its gates may be just those whose bridges were retired meanwhile, so it needs more.
func (h hearing) checkBehind(l *Ledger) error {
	h = slices.DeleteFunc(slices.Clone(h), func(one witness) bool { return !slices.Contains(l.gatesInUse(), one.Gate) })
	if _, err := h.silence(); l.Gap.Open && err != nil && 2*h.answered() <= len(h) {
		return fmt.Errorf("%w\nThis desk's ledger is out of date, and the gates that answer may have been retired since. Start the others, or import the newest ledger", err)
	}
	return nil
}

func (h hearing) answered() int {
	return len(slices.DeleteFunc(slices.Clone(h), func(one witness) bool { return one.err != nil }))
}

// ErrFewNoted means that a restored desk could still miss a retirement.
var ErrFewNoted = errors.New("too few gates have noted the retirement, so a restored desk could deal the bridge again")

// checkNoted fails unless the gates that have answered meet every half that a deal may go by. A backup may still count
// gates that have gone out of use, so each of those counts as one that has not answered, as far as the others can make up for it.
func (h hearing) checkNoted(l *Ledger) error {
	var ever []Gate
	for _, b := range l.Bridges {
		ever = union(ever, b.Gates())
	}
	if h.answered() < min(len(h), len(ever)/2+1) {
		return fmt.Errorf("%w: start the silent gates, or move or retire their bridges, and run this again", ErrFewNoted)
	}
	return nil
}

func (w Witnesses) warnOf(h hearing) {
	if _, err := h.silence(); err != nil {
		w.Warn(err)
	}
}

// catchUp stores what the gates show the ledger to lack. It writes nothing if that is nothing. If it cannot
// write, it returns the error together with the ledger as it would have been.
func (w Witnesses) catchUp(ctx context.Context, also ...Gate) (*Ledger, hearing, error) {
	l, err := w.File.Read()
	if err != nil {
		return nil, nil, err
	}
	h := w.hear(ctx, l, also...)
	if !l.learn(h, time.Now()) {
		return l, h, nil
	}
	stored, err := w.File.Update(func(l *Ledger) error { l.learn(h, time.Now()); return nil })
	return cmp.Or(stored, l), h, err
}

// Read returns the ledger, with what the gates add to it. They keep their notes, so a desk that cannot be written will do.
func (w Witnesses) Read(ctx context.Context) (*Ledger, error) {
	l, h, err := w.catchUp(ctx)
	w.warnOf(h)
	if err != nil && l != nil {
		w.Warn(fmt.Errorf("this desk's ledger of bridges is out of date, and what the gates add to it cannot be stored: %w", err))
		return l, nil
	}
	return l, err
}

// Preview fails if Update would for want of gates. It adds what they say to a ledger in memory, and takes no lock.
func (w Witnesses) Preview(ctx context.Context, l *Ledger) error {
	h := w.hear(ctx, l)
	l.learn(h, time.Now())
	return cmp.Or(h.checkEnough(), h.checkBehind(l))
}

// Update is File.Update for deals. Half of the gates must have been heard before the change, and must have noted it afterwards.
// Otherwise it fails, and no deal may leave.
func (w Witnesses) Update(ctx context.Context, change func(*Ledger) error) (*Ledger, error) {
	l, _, err := w.update(ctx, change)
	return l, err
}

// NoteRetirements leaves the ledger's retirements with the gates. With ErrFewNoted it returns the ledger too, and deals may leave.
func (w Witnesses) NoteRetirements(ctx context.Context) (*Ledger, error) {
	l, h, err := w.update(ctx, func(*Ledger) error { return nil })
	if err != nil {
		return nil, err
	}
	return l, h.checkNoted(l)
}

// TellEmptied is for the gates that some retired bridges have left with none. They are not asked any more, since they may be seized. But if they are
// half of all, a backup could go by them alone. They are then left a new edition, as at any deal, and nothing that shows a retirement.
func (w Witnesses) TellEmptied(ctx context.Context, retired []*Bridge) error {
	var emptied hearing
	l, err := w.File.Update(func(l *Ledger) error {
		for _, b := range retired {
			if one := (witness{Gate: b.Gate}); !l.GateIsInUse(b) && !slices.ContainsFunc(emptied, func(other witness) bool { return other.Gate == b.Gate }) {
				emptied = append(emptied, one)
			}
		}
		if len(emptied) < len(l.gatesInUse()) {
			emptied = nil
		} else if emptied != nil {
			l.beginEditions()
			l.newEdition(0)
		}
		return nil
	})
	if err != nil {
		return err
	}
	inParallel(emptied, func(one *witness) {
		w.exchange(ctx, one, telling{Notes: Notes{Editions: l.Editions[len(l.Editions)-1:]}})
	})
	_, err = emptied.silence()
	return err
}

func (w Witnesses) update(ctx context.Context, change func(*Ledger) error) (*Ledger, hearing, error) {
	l, h, err := w.catchUp(ctx)
	if err == nil {
		err = cmp.Or(h.checkEnough(), h.checkBehind(l))
	}
	if err != nil {
		return nil, nil, err
	}
	l, err = w.File.Update(change)
	if err != nil {
		return nil, nil, err
	}
	w.tell(ctx, h, l)
	if err := h.checkEnough(); err != nil {
		return nil, nil, err
	}
	w.warnOf(h)
	return l, h, nil
}

// Add is Ledger.Add, with what the gates know of the bridge. It needs only the bridge's own gate, since it is how dead
// ones are replaced. Again brings back a bridge that was retired.
func (w Witnesses) Add(ctx context.Context, host string, g Gate, reserve, again bool) (added *Bridge, err error) {
	_, h, err := w.catchUp(ctx, g)
	if err != nil {
		return nil, err
	}
	own := &h[slices.IndexFunc(h, func(one witness) bool { return one.Gate == g })]
	if own.err != nil {
		return nil, own.err
	}
	l, err := w.File.Update(func(l *Ledger) (err error) {
		if l.Bridges[host] == nil {
			l.Bridges[host] = &Bridge{Host: host, Path: own.pathOf(host), Gate: g, Use: New}
			l.learn(h, time.Now())
		}
		if l.Bridges[host].Use == Retired && !again {
			return fmt.Errorf("%s is retired: if that was a mistake, pass --again", host)
		}
		added, err = l.Add(host, g, reserve)
		return err
	})
	if err != nil {
		return nil, err
	}
	w.tell(ctx, h, l)
	if err := errors.Join(own.err, w.Prober.Reopen(ctx, added)); err != nil {
		return nil, fmt.Errorf("run this again: %w", err)
	}
	w.warnOf(h)
	return added, nil
}

// pathOf is the path that a site has served ever since it was first added, at this gate or at another.
func (one *witness) pathOf(host string) string {
	if kept := one.Paths[one.Secret.EntranceOf(host)]; gate.IsPath(kept) {
		return kept
	}
	return one.pathFor(host)
}
