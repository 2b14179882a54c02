package trust

import (
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// ErrUnpinned reports a vault to which nothing was ever saved.
var ErrUnpinned = errors.New("no roster has been stored here yet")

const stateFormat = 1

// state is all that a vault holds, so that it reaches the disk in one write.
type state struct {
	bundle *roster.Bundle
	clock  clock
	alarm  *roster.ForkError
	search search
}

// advanced returns the state with a newer bundle.
func (s state) advanced(next *roster.Bundle, now host.Reading) state {
	s.clock.resume(s.bundle.Roster, now)
	if next.Roster != s.bundle.Roster {
		s.clock.adopt(s.bundle.Roster, next.Roster, now)
	}
	if s.alarm != nil && s.alarm.EndsAt(s.bundle, next) {
		s.alarm = nil
	}
	s.bundle, s.search = next, s.search.voided()
	return s
}

// stored is a state as it is laid out on disk.
type stored struct {
	format uint64
	bundle []byte
	clock  clock
	alarm  roster.ForkError
	search search
}

func (s *stored) Code(c *wire.Coder) {
	c.Uint(&s.format)
	if s.format != stateFormat {
		return
	}
	c.Bytes(&s.bundle)
	s.clock.Code(c)
	c.Flags(&s.alarm.Record)
	c.Uint(&s.alarm.Number)
	c.Bytes(&s.alarm.Held)
	c.Bytes(&s.alarm.Offered)
	if !c.More() {
		s.clock.rebooted = true // no relay has told it the time
		return
	}
	codeInstant(c, &s.clock.beforeJump)
	codeInstant(c, &s.clock.told)
	s.search.Code(c)
}

func (s state) save(v host.Vault) error {
	layout := stored{format: stateFormat, bundle: s.bundle.Bytes(), clock: s.clock, search: s.search}
	if s.alarm != nil {
		layout.alarm = *s.alarm
	}
	return v.Save(wire.Marshal(nil, &layout))
}

func load(v host.Vault) (state, error) {
	data, err := v.Load()
	if err != nil {
		return state{}, err
	}
	if data == nil {
		return state{}, ErrUnpinned
	}
	return parseState(data)
}

// ParseStored reads a vault's roster. One of 300 relays takes 4 ms, so the lab has the devices of a process share the result.
var ParseStored = roster.Parse

func parseState(data []byte) (_ state, err error) {
	var layout stored
	if err := wire.UnmarshalRow(data, &layout); err != nil {
		return state{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if layout.format != stateFormat {
		return state{}, fmt.Errorf("the stored roster is in format %d, which this version cannot read: upgrade", layout.format)
	}
	s := state{clock: layout.clock, search: layout.search}
	if s.bundle, err = ParseStored(layout.bundle); err != nil {
		return state{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if alarm := layout.alarm; alarm.Held != nil {
		s.alarm = &alarm
	}
	return s, nil
}

// Stored returns the bundle in a vault, or ErrUnpinned.
func Stored(v host.Vault) (*roster.Bundle, error) {
	s, err := load(v)
	return s.bundle, err
}

// Pin makes an empty vault trust a bundle. A vault that has one only advances, by the usual
// rules, and an older bundle of the same network is no error.
func Pin(v host.Vault, b *roster.Bundle, now host.Reading) error {
	s, err := load(v)
	if errors.Is(err, ErrUnpinned) {
		return state{bundle: b, clock: startClock(b.Roster, now)}.save(v)
	} else if err != nil {
		return err
	}
	next, err := s.bundle.Advance(b.Bytes())
	if errors.Is(err, roster.ErrStale) {
		return nil
	} else if err != nil {
		return err
	}
	return s.advanced(next, now).save(v)
}

// Merge gives a vault the value that another vault of the same device had, as a backup does. The vault keeps its
// roster unless the other is newer, and its time does not go back.
func Merge(v host.Vault, value []byte, now host.Reading) error {
	s, err := load(v)
	if errors.Is(err, ErrUnpinned) {
		return v.Save(value)
	} else if err != nil {
		return err
	}
	other, err := parseState(value)
	if err != nil {
		return err
	}
	if next, err := s.bundle.Advance(other.bundle.Bytes()); err == nil {
		s = s.advanced(next, now)
	}
	if s.bundle.Rank() == other.bundle.Rank() {
		s.clock.resume(s.bundle.Roster, now)
		other.clock.resume(other.bundle.Roster, now)
		s.clock.catchUp(other.clock)
	}
	return s.save(v)
}
