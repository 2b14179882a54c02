package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// The largest network and the longest time that a workload may name.
const (
	MaxDevices = 2_000_000
	MaxCells   = 1000
	maxMS      = 200 * 365 * 24 * 3600 * 1000 // fits a time.Duration
)

// leastMTU is the least that IPv4 allows.
const leastMTU = 68

// Validate reports the first fault, by the line that Write would give it.
func (w *Workload) Validate() error {
	v, err := newValidator(w.Header)
	if err != nil {
		return fmt.Errorf("line 1: %w", err)
	}
	for i, s := range w.Steps {
		if err := v.step(s); err != nil {
			return fmt.Errorf("line %d: %w", i+2, err)
		}
	}
	return nil
}

// A validator follows what earlier steps have made available to later ones.
type validator struct {
	posts          map[int]*post
	devices, cells int
	t              float64
	names          map[string]bool
	retired        map[int]bool
}

func newValidator(h Header) (*validator, error) {
	v := &validator{devices: h.Devices, cells: h.Cells, names: map[string]bool{}, retired: map[int]bool{}}
	return v, cmp.Or(
		within("devices", h.Devices, 1, MaxDevices),
		within("cells", h.Cells, 1, MaxCells),
		within("duration_ms", h.DurationMS, 0, maxMS),
		within("roster_ttl_ms", h.RosterTTLMS, 1, maxMS),
		v.deviceList("start_offline", Devices{List: h.StartOffline}),
	)
}

func within[N int | int64 | float64](field string, n, low, high N) error {
	if n < low || n > high {
		return fmt.Errorf("%q must be a number from %d to %d", field, int64(low), int64(high))
	}
	return nil
}

// oneOf accepts the allowed words, and a field that was left out.
func oneOf(field, word string, allowed ...string) error {
	if word != "" && !slices.Contains(allowed, word) {
		return fmt.Errorf("%q is %q; it must be one of: %s", field, word, strings.Join(allowed, ", "))
	}
	return nil
}

func (v *validator) step(s Step) error {
	if s.Op == "" {
		return errors.New(`the step has no "op"`)
	}
	if err := within("t", s.T, 0, maxMS); err != nil {
		return err
	}
	if s.T < v.t {
		return fmt.Errorf(`"t" is %.0f, after a step at %.0f; put the steps in order of time`, s.T, v.t)
	}
	v.t = s.T
	if s.Op == Send {
		return cmp.Or(
			within("from", s.From, 0, v.devices-1), within("to", s.To, 0, v.devices-1), within("size", s.Size, MinSize, MaxSize),
			within("attachment", s.Attachment, 0, MaxAttachment), within("post", s.Post, 0, math.MaxInt32), v.post(s),
		)
	}
	if err := cmp.Or(required(s), v.args(s.Args)); err != nil {
		return err
	}
	if (s.Op == Contacts || s.Op == Camp) && s.T != 0 {
		return fmt.Errorf(`%s says how the run begins, so its "t" must be 0`, s.Op)
	}
	if s.As != "" && s.Relay != nil {
		v.names[s.As] = true
	}
	switch {
	case s.Op == AddCell:
		v.cells++
	case s.Op == RetireCell && !s.Cell.Home:
		v.retired[s.Cell.Number] = true
		if len(v.retired) == v.cells {
			return errors.New("the last cell cannot be retired; add another first")
		}
	}
	return nil
}

// required checks that the op is known and has the fields that it cannot do without.
func required(s Step) error {
	need := func(field string, present bool) error {
		if !present {
			return fmt.Errorf("%s needs %q", s.Op, field)
		}
		return nil
	}
	switch s.Op {
	case Offline, Online, Link, ChangeNetwork, Contacts, Camp, Reach, CrashDevice, DestroyDevice, SnapshotDevice, RestoreDevice, Clock:
		return need("devices", !s.Devices.IsZero())
	case Upload, Download:
		return cmp.Or(need("devices", !s.Devices.IsZero()), need("bytes", s.Bytes != 0))
	case Crash, Restart, Snapshot, Pause, Resume, Cut, Heal, Burn:
		return need("relay", s.Relay != nil)
	case Hostile:
		return cmp.Or(need("relay", s.Relay != nil), need("modes", s.Modes != nil))
	case ReplaceCell, RetireCell:
		return need("cell", s.Cell != nil)
	case AddCell, Renew, LoseRoot, HoldRoster:
		return nil
	}
	return fmt.Errorf("unknown op %q; docs/workloads.md lists them", s.Op)
}

func (v *validator) args(a *Args) error {
	err := cmp.Or(
		v.deviceList("devices", a.Devices),
		v.deviceList("neighbours", a.Neighbours),
		v.cell(a.Cell),
		within("rtt_ms", a.RTTMS, 0, maxMS),
		within("kbit", a.Kbit, 0, 1e9),
		validLoss(a),
		within("jitter_ms", a.JitterMS, 0, hourMS),
		within("queue_ms", a.QueueMS, 0, hourMS),
		within("mtu", cmp.Or(a.MTU, leastMTU), leastMTU, 65535),
		within("bytes", a.Bytes, 0, math.MaxInt32),
		within("down_ms", a.DownMS, 0, maxMS),
		within("for_ms", a.ForMS, 0, maxMS),
		within("ttl_ms", a.TTLMS, 0, maxMS),
		within("offset_ms", a.OffsetMS, -maxMS, maxMS),
		oneOf("when", a.When, "now", "saved"),
		oneOf("disk", a.Disk, "kept", "empty", "old"),
		oneOf("from", a.CutFrom, "all", "relays", "devices"),
		oneOf("after", a.After, "settled"),
	)
	for _, mode := range a.Modes {
		err = cmp.Or(err, oneOf("modes", mode, Modes...))
	}
	relays := slices.Concat(a.Relays, a.Except, a.Via)
	if a.Relay != nil {
		relays = append(relays, *a.Relay)
	}
	for _, r := range relays {
		err = cmp.Or(err, v.relay(r))
	}
	return err
}

func validLoss(a *Args) error {
	switch {
	case a.Loss < 0 || a.Loss >= 1:
		return errors.New(`"loss" is a share from 0 to below 1, such as 0.05; to lose everything, use offline`)
	case a.FadeMS != 0 && a.Loss == 0:
		return errors.New(`"fade_ms" needs "loss", the share of the time that the fades take`)
	}
	return within("fade_ms", cmp.Or(a.FadeMS, 1), 1, hourMS)
}

func (v *validator) deviceList(field string, d Devices) error {
	for _, n := range d.List {
		if n < 0 || n >= v.devices {
			return fmt.Errorf("%q lists device %d; the devices are 0 to %d", field, n, v.devices-1)
		}
	}
	return v.cell(d.Cell)
}

func (v *validator) cell(c *Cell) error {
	switch {
	case c == nil:
		return nil
	case c.Home:
		return within("home", c.Number, 0, v.devices-1)
	case v.retired[c.Number]:
		return fmt.Errorf(`cell %d has been retired; to reach its relays, name them earlier with "as"`, c.Number)
	}
	return within("cell", c.Number, 0, v.cells-1)
}

func (v *validator) relay(r Relay) error {
	if r.Name == "" {
		return cmp.Or(v.cell(&r.Cell), within("seat", r.Seat, 0, Seats-1))
	}
	if !v.names[r.Name] {
		return fmt.Errorf(`no earlier step names a relay %q with "as"`, r.Name)
	}
	return nil
}
