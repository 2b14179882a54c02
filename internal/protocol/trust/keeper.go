// Package trust holds the roster that a relay or a device acts on. Whichever path brings a
// newer one, it is verified, then stored, and only then used (rule 3). The package also keeps
// the time that gates sending (rule 4), and spreads rosters on every link.
//
// What is trusted is decided in keeper.go, state.go, clock.go and vault.go. The rest only brings
// rosters to Keeper.accept and passes on what has been stored.
package trust

import (
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

const (
	// lookEvery bounds how late a change of the clock, or an expiry during sleep, is reported.
	// Sending does not depend on it, because Gate reads the clock.
	lookEvery = time.Minute
	// saveEvery bounds the running time that a power cut takes off the floor. A crash without a
	// reboot takes none.
	saveEvery  = 5 * time.Minute
	retryEvery = 2 * time.Second
	maxOffers  = 64 // waiting for the disk
)

// A Verifier answers as roster.Bundle.Advance does.
type Verifier func(held *roster.Bundle, data []byte) (*roster.Bundle, error)

// A Keeper owns a vault. It runs on its host's loop.
type Keeper struct {
	Verifier Verifier
	Polled   func() // if set, it is called as each poll of a mirror ends

	host    host.Host
	vault   host.Vault
	changed func(old *roster.Bundle)

	held   state          // its bundle is on disk
	newest *roster.Bundle // verified; ahead of held.bundle until it is stored

	dirty   bool // held has changed in a way that should not wait for saveEvery
	saving  bool
	failure error // of the last save
	saved   clock // as last given to the vault
	offers  []offer
	told    Gate
	timer   host.Timer
	stopped bool
	onStop  []func()

	gossip
	claims  claims
	polling map[string]bool // the mirrors being asked, and whether a poll has come meanwhile
	answers map[string]mirrorAnswer
}

type offer struct {
	bundle *roster.Bundle
	done   func(error)
}

// NewKeeper loads a pinned vault. It calls changed once a newer bundle is on disk, and with
// old equal to Bundle when only the Gate or the Alarm has changed. The moment of Storing is not
// reported, since a change of bundle follows.
func NewKeeper(h host.Host, v host.Vault, changed func(old *roster.Bundle)) (*Keeper, error) {
	s, err := load(v)
	if err != nil {
		return nil, err
	}
	k := &Keeper{Verifier: (*roster.Bundle).Advance, host: h, vault: v, changed: changed, held: s, newest: s.bundle, saved: s.clock}
	if s.clock.boot != h.Clock().Boot {
		k.held.search = k.held.search.voided()
	}
	k.held.clock.resume(k.Roster(), h.Clock())
	k.told = k.gate()
	h.MeetStrays(&strays{keeper: k})
	k.persist()
	k.schedule()
	return k, nil
}

// Bundle returns the bundle to act on.
func (k *Keeper) Bundle() *roster.Bundle { return k.held.bundle }

// Roster returns the roster to act on.
func (k *Keeper) Roster() *roster.Roster { return k.held.bundle.Roster }

// Alarm returns the evidence of a fork, or nil. A fork stops nothing, or old keys would be an
// off switch.
func (k *Keeper) Alarm() *roster.ForkError { return k.held.alarm }

// Gate says whether the device may send at this moment.
func (k *Keeper) Gate() Gate {
	g := k.gate()
	if g.Cause != Storing && g != k.told {
		k.told = g
		k.persist()
		k.report()
	}
	return g
}

func (k *Keeper) gate() Gate {
	now, c, r := k.host.Clock(), &k.held.clock, k.Roster()
	c.advance(now)
	g := Gate{Accept: !c.expired(r), ClockWrong: c.contradicts(now.Wall, r), Rebooted: c.rebooted}
	switch behind := k.newest != k.held.bundle; {
	case behind && k.failure != nil:
		g.Cause = StoreFailing
	case !g.Accept:
		g.Cause = Expired
	case behind:
		g.Cause = Storing
	case k.held.bundle.Superseded():
		g.Cause = AwaitingRoster
	case c.behind:
		g.Cause = TimeUnknown
	default:
		g.Upload = true
	}
	return g
}

// report calls changed after the caller has returned.
func (k *Keeper) report() {
	k.host.After(0, func() {
		if !k.stopped {
			k.changed(k.held.bundle)
		}
	})
}

// Offer takes in a roster from a file or a mirror. Done, which may be nil, gets no error only
// if the keeper then holds this very roster.
func (k *Keeper) Offer(data []byte, done func(error)) {
	err := k.take(data)
	if errors.Is(err, roster.ErrHeld) {
		err = nil
	}
	if done == nil {
		return
	}
	if err == nil && len(k.offers) == maxOffers {
		err = errors.New("too many rosters are waiting for the disk")
	}
	if err != nil || k.newest == k.held.bundle {
		k.host.After(0, func() { done(err) })
		return
	}
	k.offers = append(k.offers, offer{k.newest, done})
	k.persist()
}

// Newest is the newest bundle that has been verified. It may not be stored yet, so it can only be a reason to hold back.
func (k *Keeper) Newest() *roster.Bundle { return k.newest }

// NewestRank is that of the newest bundle that has been verified, though it may not be stored yet.
func (k *Keeper) NewestRank() uint64 { return k.newest.Rank() }

// Take is Offer for a caller that needs only to know whether the roster was good and newer.
func (k *Keeper) Take(data []byte) error { return k.take(data) }

func (k *Keeper) take(data []byte) error { return k.accept(k.Verifier(k.newest, data)) }

// accept is the one way in for a roster. It takes the Verifier's answer about the newest bundle.
func (k *Keeper) accept(next *roster.Bundle, err error) error {
	if k.stopped {
		return errors.New("the program is stopping")
	}
	if fork, ok := errors.AsType[*roster.ForkError](err); ok && (k.held.alarm == nil || fork.Record && !k.held.alarm.Record) {
		k.held.alarm, k.dirty = fork, true
		k.report()
		k.persist()
	}
	if err != nil {
		return err
	}
	k.newest = next
	k.persist()
	return nil
}

// due reports whether the vault lacks something that it should have by now.
func (k *Keeper) due() bool {
	c, r := &k.held.clock, k.Roster()
	return k.dirty || k.newest != k.held.bundle || c.boot != k.saved.boot || c.behind != k.saved.behind || c.rebooted != k.saved.rebooted ||
		c.expiring(r) != k.saved.expiring(r) || c.expired(r) != k.saved.expired(r) ||
		c.effective.Sub(k.saved.effective) >= saveEvery
}

// persist starts a save if one is due and none is under way.
func (k *Keeper) persist() {
	if k.saving || k.stopped && len(k.onStop) == 0 || !k.due() {
		return
	}
	k.held.clock.advance(k.host.Clock())
	next, alarm := k.held, k.held.alarm
	if k.newest != next.bundle {
		next = next.advanced(k.newest, k.host.Clock())
	}
	k.saving, k.dirty = true, false
	var err error
	k.host.InLane(host.TrustLane, func() { err = next.save(k.vault) }, func() {
		k.saving, k.failure = false, err
		if err != nil {
			k.failed()
			return
		}
		k.saved = next.clock
		if next.bundle != k.held.bundle {
			// What happened during the write is kept.
			next.clock.hearAs(k.held.clock, newEpoch(k.Roster(), next.bundle.Roster))
			next.search = k.held.search.voided()
			if k.held.alarm != alarm {
				next.alarm = k.held.alarm
			}
			k.act(next)
		}
		k.persist()
		k.schedule()
	})
}

// act starts to use a state that is on disk. A crash before this line finds the old bundle or
// the new, and nothing has acted on the new. A crash after it finds the new.
func (k *Keeper) act(next state) {
	old := k.held.bundle
	k.held = next
	k.told = k.gate()
	if !k.stopped {
		// The owner closes its links to burned relays before another byte is written to them.
		k.changed(old)
		k.announce(old)
	}
	waiting := k.offers
	k.offers = nil
	for _, o := range waiting {
		switch held := k.held.bundle; {
		case o.bundle.Rank() > held.Rank():
			k.offers = append(k.offers, o)
		case o.bundle.Superseded():
			o.done(errors.New("a new root key was stored, but its roster is missing: get the whole file"))
		case o.bundle != held:
			o.done(fmt.Errorf("%w: a newer one came at the same time", roster.ErrStale))
		default:
			o.done(nil)
		}
	}
}

func (k *Keeper) failed() {
	k.dirty = true
	if g := k.gate(); g != k.told {
		k.told = g
		k.report()
	}
	waiting := k.offers
	k.offers = nil
	for _, o := range waiting {
		o.done(fmt.Errorf("the roster is good, but cannot be stored: %w", k.failure))
	}
	k.schedule()
}

// schedule sets the keeper's one timer or, when it is stopping, says that it has stopped.
func (k *Keeper) schedule() {
	if k.timer != nil {
		k.timer.Stop()
	}
	if k.stopped {
		for !k.saving && len(k.onStop) > 0 {
			k.host.After(0, k.onStop[0])
			k.onStop = k.onStop[1:]
		}
		return
	}
	wait := lookEvery
	if k.failure != nil {
		wait = retryEvery
	}
	k.held.clock.advance(k.host.Clock())
	if left := k.held.clock.left(k.Roster()); left > lastMoments {
		wait = min(wait, left-lastMoments)
	} else if k.told.Accept {
		wait = min(wait, max(left, time.Millisecond))
	}
	k.timer = k.host.After(wait, func() {
		k.Gate()
		k.persist()
		k.schedule()
	})
}

// Stop stores the time floor, and calls done when the vault is no longer in use.
func (k *Keeper) Stop(done func()) {
	k.stopped, k.dirty = true, true
	k.onStop = append(k.onStop, done)
	k.persist()
	k.schedule()
}
