package ops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A session is one connection to a relay. A watchdog ends it unless progressed is called in time,
// and frames that were not asked for are no progress.
type session struct {
	ctx      context.Context // ends with the session
	conn     *live.Conn
	rosters  *tracker
	patience time.Duration
	watchdog *time.Timer
	key      roster.Key // the relay's
	memory   *Memory

	peer         wire.Version // the last that the relay announced
	stamp        wire.Stamp   // the last that it showed
	reported     bool
	greeted      bool
	askedWhole   bool
	statuses     int            // that it has been asked for
	awaitsStatus bool           // it has greeted, and not given the first
	proven       bool           // it has shown a roster of this network
	shown        *roster.Bundle // that roster, if it is older than ours or a rival of it
}

// ErrNoStatus is of a relay that greets, and then says nothing. A status waits for the relay's disk, and a greeting does not.
var ErrNoStatus = errors.New("it runs but gives no status, as when its disk is full or failing: see its log")

// visit connects, exchanges versions, and runs work. With hand, a relay that is behind is given
// the roster first. That publishes it for good, so only publish and a mirror may ask for it.
func (c Client) visit(ctx context.Context, rosters *tracker, relay roster.Relay, hand bool, work func(*session) error) error {
	if c.Memory.shuns(relay.Key) {
		return errWrittenOff
	}
	if err := c.down[relay.Key]; err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &session{ctx: ctx, rosters: rosters, patience: c.patience(), key: relay.Key, memory: c.Memory}
	overdue := fmt.Errorf("no answer within %v", s.patience)
	s.watchdog = time.AfterFunc(s.patience, func() { cancel(overdue) })
	defer s.watchdog.Stop()

	dialling, dialled := sparingLookUps(ctx, s.watchdog, s.patience)
	conn, err := c.connect(dialling, relay, innerDoorOf(relay, rosters.newest().Roster))
	dialled()
	if s.conn = conn; err == nil {
		s.progressed()
		if err = s.greet(hand); err == nil {
			err = work(s)
		}
	}
	switch {
	case err == nil || ctx.Err() == nil:
	case s.awaitsStatus && errors.Is(context.Cause(ctx), overdue):
		return fmt.Errorf("%w (%w)", ErrNoStatus, overdue)
	default:
		return context.Cause(ctx)
	}
	return err
}

// visitUnder is visit for work that needs the relay to hold b, or a newer roster.
func (c Client) visitUnder(ctx context.Context, rosters *tracker, b *roster.Bundle, relay roster.Relay, work func(*session) error) error {
	var behind error
	err := c.visit(ctx, rosters, relay, false, func(s *session) error {
		if behind = s.awaitRoster(b); behind != nil {
			return behind
		}
		return work(s)
	})
	return cmp.Or(behind, err)
}

// visitOwner is visitUnder for a question about the names that b gives the relay. A relay speaks only of those that it owns
// now, so its answers do not count if a newer roster may have taken some away.
func (c Client) visitOwner(ctx context.Context, rosters *tracker, b *roster.Bundle, relay roster.Relay, work func(*session) error) error {
	return c.visitUnder(ctx, rosters, b, relay, func(s *session) error {
		if err := work(s); err != nil {
			return err
		}
		after, err := s.status()
		if err != nil || after.Version <= b.Roster.Version {
			return err
		}
		if err := s.receiveUntil(func() bool { return rosters.newest().Roster.Version >= after.Version }); err != nil {
			return fmt.Errorf("it says that it holds roster %d, and has not shown it: %w", after.Version, err)
		}
		newest := rosters.newest().Roster
		sameName := func(x, y roster.Cell) bool { return x.Name == y.Name }
		if _, _, seated := newest.Find(relay.Key); !seated || !slices.EqualFunc(newest.Cells, b.Roster.Cells, sameName) {
			return fmt.Errorf("it holds roster %d, which moves mailboxes, and this command began under %d, so run it again", after.Version, b.Roster.Version)
		}
		return nil
	})
}

// awaitRoster gives a relay that is behind the time to get a published roster from its peers.
func (s *session) awaitRoster(b *roster.Bundle) error {
	if s.receiveUntil(func() bool { return s.peer.Version >= b.Rank() }) != nil {
		return fmt.Errorf("it holds roster %d, and has not been given %d by driftwood-ops publish", s.peer.Version, b.Roster.Version)
	}
	if s.peer.Version == b.Rank() && !s.holds(b) {
		return fmt.Errorf("it holds another roster under version %d", s.peer.Version)
	}
	s.progressed()
	return nil
}

// innerDoorOf is zero for an address that was typed and that no seated relay has. It may be anybody's.
func innerDoorOf(relay roster.Relay, r *roster.Roster) uint16 {
	listed := func(t target) bool { return slices.Contains(t.Addresses, relay.Addresses[0]) }
	if relay.Key == (roster.Key{}) && !slices.ContainsFunc(seated(r), listed) {
		return 0
	}
	return r.InnerDoor
}

func (c Client) connect(ctx context.Context, relay roster.Relay, innerDoor uint16) (*live.Conn, error) {
	if c.outerDoorOnly {
		innerDoor = 0
	}
	return live.ConnectWith(ctx, c.Dial, c.Key, host.Route{Key: relay.Key, Addresses: relay.Addresses, InnerDoor: innerDoor})
}

func (s *session) progressed() { s.watchdog.Reset(s.patience) }

// rest waits between exchanges, which is no fault of the relay's.
func (s *session) rest(d time.Duration) error {
	s.watchdog.Reset(d + s.patience)
	return sleep(s.ctx, d)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// holds reports whether the relay says that it has this very roster.
func (s *session) holds(b *roster.Bundle) bool {
	ours := trust.VersionOf(b)
	return s.peer.Version == ours.Version && s.peer.Sum == ours.Sum
}

// receive returns the next frame, once it has taken in any news of the roster.
func (s *session) receive() (wire.Frame, error) {
	frame, err := s.conn.Receive()
	switch f := frame.(type) {
	case *wire.Version:
		s.peer, s.greeted = *f, true
	case *wire.OwnStamp:
		s.stamp = f.Stamp
	case *wire.Roster:
		err = s.takeRoster(f.Data)
	}
	return frame, err
}

func (s *session) takeRoster(data []byte) error {
	err := s.rosters.offer(data)
	_, forked := errors.AsType[*roster.ForkError](err)
	switch {
	case err == nil:
		s.proven = true
	case forked:
		s.proven, s.shown = true, s.rosters.parseOlder(data)
	case errors.Is(err, roster.ErrStale):
		if !s.proven {
			s.shown = s.rosters.parseOlder(data)
			s.proven = s.shown != nil
		}
	case errors.Is(err, roster.ErrOtherNetwork):
		return fmt.Errorf("it follows another root: %w", err)
	case errors.Is(err, roster.ErrMissingBase) && !s.askedWhole:
		s.askedWhole = true
		ours := trust.VersionOf(s.rosters.newest())
		ours.Whole = true
		return s.conn.Send(ours)
	}
	return nil
}

func (s *session) receiveUntil(done func() bool) error {
	for !done() {
		if _, err := s.receive(); err != nil {
			return err
		}
	}
	return nil
}

// await skips to the next frame of one type.
func await[F wire.Frame](s *session) (F, error) {
	for {
		frame, err := s.receive()
		if f, ok := frame.(F); ok || err != nil {
			return f, err
		}
	}
}

// greet ends once the relay has shown that it is of this network. A relay's key does not show
// that, since a drill's roster may list the live network's keys, under the same name.
func (s *session) greet(hand bool) error {
	b := s.rosters.newest()
	ours := trust.VersionOf(b)
	if err := s.conn.Send(ours); err != nil {
		return err
	}
	if err := s.receiveUntil(func() bool { return s.greeted }); err != nil {
		return err
	}
	s.progressed()
	if 0 < s.peer.Version && s.peer.Version < ours.Version {
		// A relay shows its roster only to a peer that is behind.
		if err := s.conn.Send(&wire.Version{Whole: true}, ours); err != nil {
			return err
		}
	}
	if hand && s.peer.Version <= ours.Version && !s.holds(b) {
		// A relay with another text under this version gets ours too, and raises its alarm.
		if err := s.conn.Send(&wire.Roster{Data: s.rosters.whole()}); err != nil {
			return err
		}
	}
	err := s.receiveUntil(func() bool {
		behind := hand && s.peer.Version < ours.Version
		newest := s.rosters.newest()
		ofThisNetwork := s.proven || s.holds(b) || s.holds(newest) || s.peer.Version == 0
		return !behind && s.peer.Version <= newest.Rank() && ofThisNetwork
	})
	if err != nil {
		return fmt.Errorf("it says that it holds version %d, and the exchange of rosters failed: %w", s.peer.Version, err)
	}
	s.progressed()
	return nil
}

// status sends the frames, and returns the relay's status once they are on its disk.
func (s *session) status(before ...wire.Frame) (*wire.Status, error) {
	if err := s.conn.Send(append(before, &wire.StatusRequest{})...); err != nil {
		return nil, err
	}
	status, err := await[*wire.Status](s)
	s.awaitsStatus = err != nil && s.statuses == 0
	s.statuses++
	s.progressed()
	return status, err
}

// listen passes each frame to heard and sends what comes from outbox, until the link fails. It
// asks for a status now and then, which shows that the relay is still there. Both may be nil.
func (s *session) listen(keepAlive time.Duration, outbox <-chan wire.Frame, heard func(wire.Frame)) error {
	s.watchdog.Reset(keepAlive + s.patience)
	go func() {
		tick := time.NewTicker(keepAlive)
		defer tick.Stop()
		for {
			var frame wire.Frame = &wire.StatusRequest{}
			select {
			case frame = <-outbox:
			case <-tick.C:
			case <-s.ctx.Done():
				return
			}
			if s.conn.Send(frame) != nil {
				s.conn.Close()
				return
			}
		}
	}()
	for {
		frame, err := s.receive()
		if err != nil {
			return err
		}
		if heard != nil {
			heard(frame)
		}
		if _, ok := frame.(*wire.Status); ok {
			s.watchdog.Reset(keepAlive + s.patience)
		}
	}
}
