package collapse

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/lab/run/tally"
)

const (
	window    = 10 // seconds, over which rates are taken
	theMinute = 60 // of promise 3
)

// A Series is what a run has counted so far.
type Series struct {
	Options
	Counts []tally.Counts // at each second, from the first start on
}

func (s *Series) sample(n *network) error {
	counts, err := tally.Latest(filepath.Join(s.Out, "*", "lab-logs"))
	if err != nil {
		return err
	}
	s.Counts = append(s.Counts, counts)
	return errors.Join(n.countPackets(counts), n.countKinds(counts))
}

func (s *Series) write() error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.Out, "series.json"), data, 0o644)
}

func (s *Series) at(t int) tally.Counts { return s.Counts[max(t+s.Lead, 0)] }

// rate is how fast some counts grew in the window that ends at t.
func (s *Series) rate(t int, names ...string) (perSecond float64) {
	for _, name := range names {
		perSecond += float64(s.at(t)[name]-s.at(t - window)[name]) / window
	}
	return perSecond
}

func (s *Series) percent(t int, name string) float64 {
	return 100 * float64(s.at(t)[name]) / float64(s.devices())
}

func (s *Series) printHeading(w io.Writer) {
	fmt.Fprintf(w, "%d devices on %d relays stand for %d on %d. Packets are given for a machine of the full size.\n", s.devices(), 3*s.Cells, s.Fleet, 3*fullCells)
	s.printColumns(w)
}

func (s *Series) printColumns(w io.Writer) {
	fmt.Fprintln(w, "     % of devices:                 k packets/s:     a device, a minute:                  texts/s:            cores:")
	fmt.Fprintln(w, "   t   link  three cut off roster  busiest dropped proofs rolls checks datagr.  dials  sent in 2 s   owed relays devices")
}

func (s *Series) printLine(w io.Writer, t int) {
	each := func(names ...string) float64 { return 60 * s.rate(t, names...) / float64(s.devices()) }
	busiest, thousands := 0.0, s.shrink()/1000
	for name := range s.at(t) {
		if strings.HasPrefix(name, offeredTo) {
			busiest = max(busiest, s.rate(t, name))
		}
	}
	fmt.Fprintf(w, "%4d %6.1f %6.1f %7.1f %6.1f %8.0f %7.0f %6.1f %5.1f %6.1f %7.1f %6.1f %5.0f %6.0f %6d %6.2f %7.2f\n",
		t, s.percent(t, tally.Linked), s.percent(t, tally.ThreeLinks), s.percent(t, tally.CutOff), s.percent(t, tally.SecondRoster),
		busiest*thousands, s.rate(t, dropped)*thousands/float64(s.Cells),
		each("FreshnessRequest"), each("RollRequest"), each("Hello", "Prefer"), each(tally.Datagrams), each(tally.Dials),
		s.rate(t, tally.Sent), s.rate(t, tally.Prompt), s.at(t)[tally.Sent]-s.at(t)[tally.Delivered],
		s.rate(t, tally.RelayCPU)/1e6, s.rate(t, tally.DeviceCPU)/1e6)
}

// calm reports whether, in the window that ends at t, nine texts in ten were delivered within 2 s, and under 1% of the
// devices are left cut off. On the fleet's links many texts take longer than that, so there they need only keep coming.
func (s *Series) calm(t int) bool {
	arrived := tally.Prompt
	if s.FleetLinks {
		arrived = tally.Delivered
	}
	return s.rate(t, arrived) > 0.9*s.rate(t, tally.Sent) && s.percent(t, tally.CutOff) < 1
}

// lastsFrom returns how long after a time something began to hold that then held to the end, or -1.
func (s *Series) lastsFrom(from int, holds func(t int) bool) int {
	t := s.Seconds
	for t >= from && holds(t) {
		t--
	}
	if t == s.Seconds {
		return -1
	}
	return t + 1 - from
}

// firstFrom returns how long after a time something first held, or -1.
func (s *Series) firstFrom(from int, holds func(t int) bool) int {
	for t := from; t <= s.Seconds; t++ {
		if holds(t) {
			return t - from
		}
	}
	return -1
}

// Verdict describes a whole run. It is good if the network was calm at the end, and no device is known to have missed promise 3.
func (s *Series) Verdict() (text string, good bool) {
	var b strings.Builder
	say := func(what string, seconds int) {
		if seconds < 0 {
			fmt.Fprintf(&b, "%s: not by the end\n", what)
		} else {
			fmt.Fprintf(&b, "%s: %d s\n", what, seconds)
		}
	}
	reach := func(name string, percent float64) func(int) bool {
		return func(t int) bool { return s.percent(t, name) >= percent }
	}
	say("From the first start until all have a link", s.firstFrom(-s.Lead, reach(tally.Linked, 100)))
	say("From the first start until 99% have three", s.firstFrom(-s.Lead, reach(tally.ThreeLinks, 99)))
	if s.Blackout != (Span{}) {
		say("From the end of the blackout until 99% have a link", s.lastsFrom(s.Blackout.To, reach(tally.Linked, 99)))
		say("From the end of the blackout until calm", s.lastsFrom(s.Blackout.To, s.calm))
	}
	if s.Squeeze != (Span{}) {
		say("From the end of the squeeze until calm", s.lastsFrom(s.Squeeze.To, s.calm))
	}
	var late int64
	if s.Burn > 0 {
		say("From the burn until all have its roster", s.firstFrom(s.Burn, reach(tally.SecondRoster, 100)))
		if end := max(s.Burn, s.Blackout.To) + theMinute; end <= s.Seconds {
			late = int64(s.devices()) - s.at(end)[tally.SecondRoster]
			fmt.Fprintf(&b, "Devices that missed promise 3: %d\n", late)
		}
	}
	fmt.Fprintf(&b, "Shadow dials left out: %d of %d dials\n", s.at(s.Seconds)[tally.ShadowsLeftOut], s.at(s.Seconds)[tally.Dials])
	state := "Calm"
	if !s.calm(s.Seconds) {
		state = "COLLAPSED"
	}
	fmt.Fprintf(&b, "%s at the end: %.0f%% of the texts were delivered within 2 s\n", state, 100*s.rate(s.Seconds, tally.Prompt)/max(s.rate(s.Seconds, tally.Sent), 1))
	return b.String(), s.calm(s.Seconds) && late == 0
}
