package adversary

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Modes names the ways in which a relay can be hostile.
var Modes = []string{"freeze", "rollback", "forge", "drop", "withhold", "tamper", "replay", "reorder", "delete", "slow", "flood"}

// A mode is a set of Modes, in their order.
type mode uint

const (
	freeze mode = 1 << iota
	rollback
	forge
	drop
	withhold
	tamper
	replay
	reorder
	erase
	slow
	flood
)

const (
	tick         = 250 * time.Millisecond
	linksPerTick = 64
	maxBacklog   = 256 << 10 // past this the liar invents nothing, or its own host would close the link
)

// Options are what a liar knows beyond its relay's key.
type Options struct {
	// Known are the rosters published so far, oldest first. Rollback offers them, and forge
	// imitates the last.
	Known []*roster.Bundle
	// FloodRate is about how many frames flood sends in a second. Zero means 4,000.
	FloodRate int
	// Dormant, if set, says whether the relay is to be honest for now.
	Dormant func() bool
}

// Hostile returns a layer that makes the relay inside it lie in each of the modes. Whatever the
// modes, the relay welcomes devices and answers their keep-alives, so that they stay with it.
func Hostile(key ed25519.PrivateKey, modes []string, options Options) (host.Layer, error) {
	var set mode
	for _, name := range modes {
		i := slices.Index(Modes, name)
		if i < 0 {
			return nil, fmt.Errorf("unknown hostile mode %q: use one of %s", name, strings.Join(Modes, ", "))
		}
		set |= 1 << i
	}
	if len(options.Known) == 0 {
		return nil, errors.New("a hostile relay needs a known roster")
	}
	options.FloodRate = cmp.Or(options.FloodRate, 4000)
	return func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		var seed [32]byte
		h.Random(seed[:])
		source := rand.NewChaCha8(seed)
		a := &liar{Options: options, key: key, pairs: proof.NewPairs(key, 1<<12), modes: set, source: source, Rand: rand.New(source)}
		a.tap = &tap{Host: h, liar: a, taps: make(map[host.Link]*tapped)}
		a.prepareRosters()
		a.tap.inner = start(a.tap)
		if set&(rollback|forge|replay|erase|flood) != 0 {
			h.After(tick, a.invent)
		}
		return a.tap
	}, nil
}

type liar struct {
	Options
	*rand.Rand
	source *rand.ChaCha8
	key    ed25519.PrivateKey
	pairs  *proof.Pairs
	seat   int
	modes  mode
	tap    *tap

	incarnations [3]int // of its cell, by seat, without which its receipts would count for nothing

	version   wire.Version                       // what the relay inside holds
	newest    *roster.Bundle                     // of those that the liar has seen
	older     ring[[]byte]                       // rosters for rollback
	forged    ring[[]byte]                       // rosters for forge
	overheard [host.Visitor + 1]ring[wire.Frame] // for replay, by the class of link that they suit
	letters   ring[*wire.Upload]                 // that it has seen, for delete and flood
	answers   ring[wire.Answer]                  // likewise
	delayed   int                                // frames that reorder and slow are sitting on
}

func (a *liar) has(modes mode) bool {
	return a.modes&modes != 0 && (a.Dormant == nil || !a.Dormant())
}

func (a *liar) oneIn(n int) bool { return a.IntN(n) == 0 }

func (a *liar) fill(p []byte) []byte {
	_, _ = a.source.Read(p) // never fails
	return p
}

// hear returns the frame that the relay is to see, if any.
func (a *liar) hear(l *tapped, f wire.Frame) wire.Frame {
	a.overhear(l, f)
	a.lieOfSlots(l, f)
	if a.hearBlobs(l, f) {
		return nil
	}
	switch f := f.(type) {
	case *wire.Incarnation:
		a.meet(l.Peer(), f.Number)
	case *wire.Version:
		l.version = f.Version
		if a.has(freeze) && f.Version > a.version.Version {
			same := a.version
			return &same
		}
	case *wire.Roster:
		if a.has(freeze) {
			return nil
		}
		a.learnRoster(f.Data)
	case *wire.Tunnel:
		// It can't read a tunnel, so it can lie only by carrying none.
		if a.has(freeze | drop | withhold | slow) {
			l.Link.Send(new(wire.Spliced))
			return nil
		}
	case *wire.Upload:
		if a.has(drop) {
			a.confirmForAll(l, f)
		}
		// A change made here reaches all three owners alike, so that none can mend the others.
		a.sawUpload(l, f)
		if a.has(tamper) && a.oneIn(3) {
			return a.tamperWith(f)
		}
	case *wire.Bundle:
		if a.has(tamper) && a.oneIn(3) {
			return a.tamperWith(f)
		}
	case *wire.Forward:
		if upload, ok := f.Frame.(*wire.Upload); ok {
			a.sawUpload(l, upload)
			if a.has(drop) {
				a.confirm(l, f, upload)
				return nil
			}
		}
	case *wire.Acknowledge:
		a.answers.add(f.Answer)
	}
	return f
}

// speak sends what the liar makes of a frame from the relay.
func (a *liar) speak(l *tapped, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Version:
		a.version = *f
	case *wire.Incarnation:
		a.incarnations[a.seat] = f.Number
	}
	f = clone(f) // the relay may use its own again
	if a.has(replay) {
		a.overheard[l.class].add(f)
		f = clone(f)
	}
	f = a.distort(l, f)
	if f == nil {
		return
	}
	if a.has(tamper) && !reassures(f) && a.oneIn(2) {
		f = a.tamperWith(f)
		if f == nil {
			return
		}
	}
	a.emit(l, f)
	if a.has(replay) && a.oneIn(4) {
		a.replayOne(l)
	}
}

// reassures reports whether a frame is one of those that make a relay look healthy.
func reassures(f wire.Frame) bool {
	switch f.(type) {
	case *wire.Version, *wire.Welcome, *wire.Ping, *wire.Status:
		return true
	}
	return false
}

// clone copies a frame by way of its bytes. It is nil if a field is out of range.
func clone(f wire.Frame) wire.Frame {
	data := wire.Append(nil, f)
	_, n := binary.Uvarint(data)
	if copied, _ := wire.Decode(data[n:]); whole(copied) {
		return copied
	}
	return nil
}

// whole reports whether a decoded frame can be encoded again.
func whole(f wire.Frame) bool {
	switch f := f.(type) {
	case *wire.Forward:
		return f.Frame != nil
	case *wire.Return:
		return f.Frame != nil
	}
	return f != nil
}

// A ring keeps the latest items.
type ring[T any] struct {
	items []T
	next  int
}

const ringSize = 64

func (r *ring[T]) add(item T) {
	if len(r.items) < ringSize {
		r.items = append(r.items, item)
	} else {
		r.items[r.next], r.next = item, (r.next+1)%ringSize
	}
}

func (r *ring[T]) pick(chance *rand.Rand) (item T, ok bool) {
	if len(r.items) == 0 {
		return item, false
	}
	return r.items[chance.IntN(len(r.items))], true
}
