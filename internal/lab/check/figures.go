package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"tideline.example/driftwood/internal/lab/workload"
)

const (
	faultWindow = 10 * second // how long after a fault its waits are counted

	// A message that is still on its way after this long counts even if one of
	// its ends leaves later, so that leaving hides no stall.
	presenceWindow = 5 * second

	// A rate is sustained if the p99 of each window of this length is under sustainedP99.
	rateWindow          = 5 * second
	sustainedP99 Millis = 100
	mostWindows         = 1 << 12
)

// Figures is what a run measured. Waits count from when a send was due. All but
// AllWaits leave out messages whose sender or recipient a step had taken away.
type Figures struct {
	Workload string   `json:"workload,omitempty"`
	Events   int      `json:"events"`
	Devices  int      `json:"devices"`
	Length   Millis   `json:"length_ms"`   // from start to end
	Settling Millis   `json:"settling_ms"` // the part of that after the workload was over
	Skew     Millis   `json:"skew_ms"`     // between the clocks of the machines
	Messages Messages `json:"messages"`

	Waits    Times       `json:"waits"`
	AllWaits Times       `json:"all_waits"`
	ToSaved  Times       `json:"to_saved"`
	ByLink   []LinkTimes `json:"by_link,omitempty"` // by the slower of the two ends' links
	Floors   []Floor     `json:"floors,omitempty"`  // likewise

	Attachments []Floor `json:"attachments,omitempty"`

	// SustainedRate is the most sends a second in any 5 s before the first 5 s with a p99 of 100 ms.
	SustainedRate float64 `json:"sustained_rate"`
	Course        []Times `json:"course"` // the waits of each 5 s

	Faults  []Fault  `json:"faults,omitempty"`
	Rosters []Spread `json:"rosters,omitempty"`
	Returns []Return `json:"returns,omitempty"`
	Start   Start    `json:"start"`

	Exchanges Exchanges `json:"exchanges"`

	// WritesAfterRoster counts writes to a removed relay by devices that had known for 2 s.
	WritesAfterRoster int `json:"writes_after_roster"`
	GapsReported      int `json:"gaps_reported"`
	SaidCutOff        int `json:"said_cut_off"` // devices that did so at any time before settling
}

// Messages counts what became of the sends.
type Messages struct {
	Sent     int `json:"sent"`
	Accepted int `json:"accepted"`
	Refused  int `json:"refused"`
	Saved    int `json:"saved"`
	Received int `json:"received"`

	// SavedOnRemoved counts those sent after a relay's removal and saved with its receipt.
	SavedOnRemoved int `json:"saved_on_removed"`
}

// A Fault is the steps of one kind that were due together, with the waits of
// the messages due in the next 10 s.
type Fault struct {
	At      Millis      `json:"at_ms"`
	Op      workload.Op `json:"op"`
	Relays  []string    `json:"relays,omitempty"`
	Before  Times       `json:"before"` // the 10 s before
	Waits   Times       `json:"waits"`
	Touched Times       `json:"touched"` // either end lives in a cell that it hit, or moves
	Others  Times       `json:"others"`

	// The texts among Touched and Others whose two ends stayed online, by the slower of their links.
	TouchedTexts []Change `json:"touched_texts,omitempty"`
	OtherTexts   []Change `json:"other_texts,omitempty"`

	// Dropped is the time until each device of those cells gave up a link, if its relay fell silent.
	Dropped Times `json:"dropped"`
}

// A Spread is how one roster reached the devices.
type Spread struct {
	Version  uint64      `json:"version"`
	At       Millis      `json:"at_ms"`
	Burned   []string    `json:"burned,omitempty"`
	Prompt   Times       `json:"prompt"` // from publication, for devices that had an honest path all along
	ByLink   []LinkTimes `json:"by_link,omitempty"`
	Rejoined Times       `json:"rejoined"` // from when their path appeared, for the others
	Warned   Times       `json:"warned"`   // until a frozen device said that it may be cut off
	Without  int         `json:"without"`  // living devices that lacked it at the end
	Settled  Millis      `json:"settled_ms"`

	RejoinedByLink []LinkTimes `json:"rejoined_by_link,omitempty"`
}

// A Return is devices regaining their links.
type Return struct {
	At        Millis `json:"at_ms"`
	Devices   int    `json:"devices"`
	Connected Times  `json:"connected"` // until a relay was connected, for those that had none
	Served    Times  `json:"served"`    // until the first of their waiting mail moved, for those that had some
	Drained   Times  `json:"drained"`   // until all of it had
}

// since returns a time as the workload counts it.
func (r *Run) since(t int64) Millis { return millis(t - r.start) }

func (m *message) wait() int64 { return m.received - m.due }

// present reports whether the devices were there, and on the network, for a message.
func (r *Run) present(m *message, until int64, devices ...int) bool {
	until = min(until, m.due+presenceWindow)
	return !slices.ContainsFunc(devices, func(n int) bool { return overlaps(r.devices[n].absences, m.due, until) })
}

// link returns the slower of the links at a message's two ends.
func (r *Run) link(m *message) Link {
	from, to := r.devices[m.from].links.at(m.due), r.devices[m.to].links.at(m.due)
	if compareLinks(from, to) > 0 {
		return from
	}
	return to
}

// A flow is messages in order of when they were due.
type flow []*message

// flow returns the messages that had both their ends present.
func (r *Run) flow() flow {
	r.prepare()
	f := slices.DeleteFunc(slices.Clone(r.sent), func(m *message) bool { return !r.present(m, m.received, m.from, m.to) })
	slices.SortFunc(f, func(a, b *message) int { return cmp.Compare(a.due, b.due) })
	return f
}

func (f flow) between(from, to int64) flow {
	index := func(t int64) int { return sort.Search(len(f), func(i int) bool { return f[i].due >= t }) }
	return f[index(from):index(to)]
}

func (f flow) times() Times {
	waits := make([]int64, len(f))
	for i, m := range f {
		waits[i] = m.wait()
	}
	return summarise(waits)
}

func (j *judge) measure(spreads []*spread) {
	f := &j.Figures
	f.Workload, f.Events, f.Devices = j.header.Name, j.events, len(j.devices)
	f.Length, f.Settling, f.Skew = j.since(j.end), millis(max(j.end-j.settling, 0)), millis(j.skew())
	j.count()
	f.Start, f.Exchanges = j.startFigures(), j.exchanges()
	present := j.flow()
	f.Waits, f.AllWaits = present.times(), flow(j.sent).times()
	byLink := map[Link][]int64{}
	for _, m := range present {
		link := j.link(m)
		byLink[link] = append(byLink[link], m.wait())
	}
	f.ByLink, f.Floors = summariseLinks(byLink), j.floors(present)
	f.Attachments = j.attachmentFloors(present)
	for t := j.start; t < min(j.settling, j.end, j.start+mostWindows*rateWindow); t += rateWindow {
		f.Course = append(f.Course, present.between(t, t+rateWindow).times())
	}
	for _, window := range f.Course {
		if window.Count == 0 || window.P99 >= sustainedP99 {
			break
		}
		f.SustainedRate = max(f.SustainedRate, float64(window.Count)/float64(rateWindow/second))
	}
	for _, group := range j.groups() {
		if group[0].Op == workload.Online {
			f.Returns = append(f.Returns, j.comeback(group))
		}
		if disturbs(group[0].Op) {
			f.Faults = append(f.Faults, j.fault(group, present))
		}
	}
	for _, s := range spreads {
		f.Rosters = append(f.Rosters, j.spreadFigures(s))
	}
}

func (j *judge) count() {
	counts := &j.Figures.Messages
	note := func(n *int, at int64) {
		if at != never {
			*n++
		}
	}
	var toSaved []int64
	for _, m := range j.sent {
		saved := min(m.saved, m.delivered)
		note(&counts.Sent, m.handed)
		note(&counts.Accepted, m.accepted)
		note(&counts.Refused, m.refused)
		note(&counts.Saved, saved)
		note(&counts.Received, m.received)
		if j.present(m, saved, m.from) {
			toSaved = append(toSaved, saved-m.due)
		}
	}
	j.Figures.ToSaved = summarise(toSaved)
	for _, d := range j.devices {
		j.Figures.GapsReported += len(d.gaps)
		if slices.ContainsFunc(d.statuses.during(j.start, j.settling), func(s timed[status]) bool { return s.value.cutOff }) {
			j.Figures.SaidCutOff++
		}
	}
}

// disturbs reports whether an operation may make other people's messages wait.
func disturbs(op workload.Op) bool {
	switch op {
	case workload.Crash, workload.Restart, workload.Pause, workload.Resume, workload.Cut, workload.Heal, workload.Hostile:
		return true
	}
	return op.Publishes()
}

// groups gathers the steps of one kind that were due together and ran within a second or two.
func (r *Run) groups() [][]step {
	type key struct {
		t  float64
		op workload.Op
	}
	var groups [][]step
	index := map[key]int{}
	for _, s := range r.steps {
		i, ok := index[key{s.T, s.Op}]
		if !ok || s.at > groups[i][0].at+2*second {
			i, groups = len(groups), append(groups, nil)
			index[key{s.T, s.Op}] = i
		}
		groups[i] = append(groups[i], s)
	}
	return groups
}

func (r *Run) fault(group []step, present flow) Fault {
	at := group[0].at
	f := Fault{At: r.since(at), Op: group[0].Op}
	for _, s := range group {
		if s.RelayName != "" {
			f.Relays = append(f.Relays, s.RelayName)
		}
		f.Relays = append(f.Relays, s.RelayNames...)
	}
	before, after := r.current(at-1), r.current(at+faultWindow)
	hit := map[int]bool{}
	for _, name := range f.Relays {
		if cell := before.cellOf(name); cell >= 0 {
			hit[cell] = true
		}
	}
	touches := func(n int) bool { return hit[before.home(n)] || before.home(n) != after.home(n) }
	window := present.between(at, at+faultWindow)
	touched, others := window.split(touches)
	f.TouchedTexts, f.OtherTexts = r.compareTexts(present, at, touches)
	f.Before, f.Waits = present.between(at-faultWindow, at).times(), window.times()
	f.Touched, f.Others = touched.times(), others.times()
	if f.Op == workload.Pause || f.Op == workload.Cut && group[0].CutFrom != "relays" {
		f.Dropped = r.dropped(at, touches)
	}
	return f
}

// dropped measures how long devices take, from a time, to report fewer links than they had then.
func (r *Run) dropped(at int64, touches func(device int) bool) Times {
	var waits []int64
	for _, d := range r.devices {
		had := d.statuses.at(at).connected
		if had == 0 || !touches(d.number) {
			continue
		}
		wait, later := never, d.statuses[d.statuses.upTo(at):]
		if i := slices.IndexFunc(later, func(s timed[status]) bool { return s.value.connected < had }); i >= 0 {
			wait = later[i].at - at
		}
		waits = append(waits, wait)
	}
	return summarise(waits)
}

func (r *Run) comeback(group []step) Return {
	var connected, served, drained []int64
	devices := 0
	for _, s := range group {
		for _, n := range s.DeviceList {
			d := r.devices[n]
			devices++
			if i := d.statuses.upTo(s.at); i > 0 && d.statuses[i-1].value.connected == 0 {
				at := never
				if k := slices.IndexFunc(d.statuses[i:], func(s timed[status]) bool { return s.value.connected > 0 }); k >= 0 {
					at = d.statuses[i+k].at
				}
				connected = append(connected, at-s.at)
			}
			if moves := d.moves(s.at); len(moves) > 0 {
				served, drained = append(served, slices.Min(moves)-s.at), append(drained, slices.Max(moves)-s.at)
			}
		}
	}
	return Return{r.since(group[0].at), devices, summarise(connected), summarise(served), summarise(drained)}
}

// moves returns, for the mail that waits for the device or in it at a time, when it is received or saved.
func (d *device) moves(t int64) (times []int64) {
	for _, m := range d.addressed {
		if m.saved < t && m.received > t {
			times = append(times, m.received)
		}
	}
	for _, m := range d.sent {
		if moved := min(m.saved, m.delivered); m.accepted < t && moved > t {
			times = append(times, moved)
		}
	}
	return times
}

func (r *Run) spreadFigures(s *spread) Spread {
	prompt, rejoined := slices.Concat(slices.Collect(maps.Values(s.prompt))...), slices.Concat(slices.Collect(maps.Values(s.rejoined))...)
	settled := never // a later version that is settled covers this one
	for version, at := range r.settled {
		if version >= s.version {
			settled = min(settled, at)
		}
	}
	return Spread{
		Version: s.version, At: r.since(s.at), Burned: s.burned,
		Prompt: summarise(prompt), ByLink: summariseLinks(s.prompt), Warned: summarise(s.warned),
		Rejoined: summarise(rejoined), RejoinedByLink: summariseLinks(s.rejoined),
		Without: s.without, Settled: millis(settled - s.at),
	}
}
