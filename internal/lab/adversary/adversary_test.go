package adversary_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A record is what one relay said while a device sent mail to one that is away.
type record struct {
	*sim.Network
	liar    *sim.Relay
	waiting []*sim.Message
	said    []wire.Frame
	dates   []wire.Date   // of the receipts for the waiting mail that it gave another relay
	uploads int           // of that mail and its copies, through the other relays
	took    time.Duration // from the send to the first of them
}

func observe(t *testing.T, size int, modes ...string) *record {
	n := sim.New(t, sim.Config{Seed: 1, Cells: 1, Devices: 2})
	r := &record{Network: n, liar: n.Relays[0]}
	if modes != nil {
		r.liar.Turn(modes...)
	}
	n.Run(20 * time.Second)
	n.Renew()
	n.Publish()
	n.Run(time.Second)
	from, to := n.Devices[0], n.Devices[1]
	n.Confine(to)
	direct := n.Sever(from, r.liar)
	n.Run(time.Minute)

	watch, began := n.Watch, n.Elapsed()
	n.Watch = func(a, b *world.Node, f wire.Frame) {
		watch(a, b, f)
		if _, ok := f.(*wire.Upload); ok && a == from.Node && direct != nil {
			r.uploads++
		}
		if a != r.liar.Node {
			return
		}
		if back, ok := f.(*wire.Return); ok {
			f = back.Frame
		}
		if receipts, ok := f.(*wire.Receipts); ok && direct != nil {
			r.dates = append(r.dates, receipts.Ref.Date)
			if r.took == 0 {
				r.took = n.Elapsed() - began
			}
		}
		r.said = append(r.said, f)
	}
	for range 20 {
		r.waiting = append(r.waiting, from.Send(to, size))
	}
	n.Run(20 * time.Second)
	direct.Heal()
	direct = nil
	n.Run(time.Minute)
	return r
}

func said[F wire.Frame](r *record, matches func(F) bool) bool {
	return slices.ContainsFunc(r.said, func(f wire.Frame) bool { typed, ok := f.(F); return ok && matches(typed) })
}

// firstReceipts leaves out the answers to copies, which may come after those of later letters.
func (r *record) firstReceipts() (dates []wire.Date) {
	for _, date := range r.dates {
		if !slices.Contains(dates, date) {
			dates = append(dates, date)
		}
	}
	return dates
}

// offered reports whether the relay sent a roster that is stale, or else one that is false.
func (r *record) offered(stale bool) bool {
	return said(r, func(f *wire.Roster) bool {
		_, err := r.Bundle.Advance(f.Data)
		return err != nil && !errors.Is(err, roster.ErrHeld) && errors.Is(err, roster.ErrStale) == stale
	})
}

// A test that passes against a liar who does nothing would show nothing.
func TestEachModeShowsAndAnHonestRelayShowsNone(t *testing.T) {
	t.Run("long texts", func(t *testing.T) { checkSigns(t, 1100) })
	t.Run("short texts, whose copies earn receipts too", func(t *testing.T) { checkSigns(t, 100) })
}

func checkSigns(t *testing.T, size int) {
	signs := map[string]func(*record) bool{
		"freeze":   func(r *record) bool { return r.liar.Status().Version == 1 },
		"rollback": func(r *record) bool { return r.offered(true) },
		"forge":    func(r *record) bool { return r.offered(false) },
		"drop":     func(r *record) bool { return len(r.dates) >= 20 && !r.liar.Holds(r.waiting[0]) },
		"withhold": func(r *record) bool { return !said(r, func(*wire.Compare) bool { return true }) },
		"tamper": func(r *record) bool {
			return said(r, func(f *wire.Receipts) bool {
				return r.Letters[f.Ref] == nil || f.Vouches[0].Seat != 0 || f.Vouches[0].Version != 2
			})
		},
		"replay":  func(r *record) bool { return len(r.dates) > max(20, r.uploads) },
		"reorder": func(r *record) bool { return !slices.IsSorted(r.firstReceipts()) },
		"delete": func(r *record) bool {
			return said(r, func(*wire.Acknowledge) bool { return r.Messages[0].Letters[0].Ack() == nil })
		},
		"slow":  func(r *record) bool { return r.took > 2*time.Second },
		"flood": func(r *record) bool { return said(r, func(*wire.Parcel) bool { return true }) },
	}
	honest := observe(t, size)
	for _, mode := range adversary.Modes {
		if signs[mode](honest) {
			t.Errorf("an honest relay shows the sign of %s", mode)
		}
		lying := observe(t, size, mode)
		if !signs[mode](lying) {
			t.Errorf("%s does not show", mode)
		}
		if !said(lying, func(*wire.FreshnessProofs) bool { return true }) {
			t.Errorf("%s answers no keep-alive", mode)
		}
	}
}

func TestAnUnknownModeIsNamed(t *testing.T) {
	if _, err := adversary.Hostile(nil, []string{"drop", "sulk"}, adversary.Options{}); err == nil || !strings.Contains(err.Error(), `"sulk"`) {
		t.Errorf("got %v", err)
	}
}

func TestAHoldStopsOnlyRostersAndEndsPromptly(t *testing.T) {
	n := sim.New(t, sim.Config{Seed: 1, Cells: 1, Devices: 3})
	linked, mirrored, relay := n.Devices[0], n.Devices[1], n.Relays[0]
	n.Confine(mirrored, n.Mirror)
	holds := []*adversary.Hold{&linked.Hold, &mirrored.Hold, &relay.Hold}
	for _, h := range holds {
		h.Set(true)
	}
	n.Renew()
	n.Publish()
	m := n.Devices[2].Send(linked, 100)
	n.Never("a roster got through", 3*time.Minute, func() bool {
		return linked.Current() || mirrored.Current() || relay.Status().Version > 1
	})
	n.AwaitReceived(0, m)
	for _, h := range holds {
		h.Set(false)
	}
	n.Await("the roster that was held back", time.Second, func() bool { return linked.Current() && relay.Status().Version == 2 })
	n.Await("the mirror's roster", time.Minute, mirrored.Current)
}
