package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/lab/workload"
)

const (
	// openingTrips is the round trips of TCP, of TLS, and of a first question.
	openingTrips = 3
	// openingBytes is about the least that a TLS handshake brings down: a key share, a certificate and a signature.
	openingBytes = 700
	// leastChange is a new relay's name, address and key, a version and a date, and the root's signature.
	leastChange = 160

	// A trait explains a tail if it is this much commoner there than among all.
	tellingLift = 2
	mostTraits  = 4
)

// A Phase is one thing that many devices had to do, with where its time went.
type Phase struct {
	Name   string
	At     Millis
	Took   Times // each from its own beginning
	Limit  Times // what the links alone would need
	Over   Times // each one's time less its own limit
	ByLink []LinkPhase
	Work   []Work  // from the first beginning until nine in ten had finished
	Last   []Trait // of the hundredth that were furthest over their limits
}

// A LinkPhase is the part of a phase that was on one class of link.
type LinkPhase struct {
	Link        Link
	Took, Limit Times
}

// A Trait is something that the last ones have in common, with its share of them and of all.
type Trait struct {
	Name          string
	OfLast, OfAll float64
}

// A task is one device's part in a phase, or one text.
type task struct {
	span
	limit   int64
	link    Link
	devices []int
	traits  []string
}

func (t task) took() int64 {
	if t.to >= never {
		return never
	}
	return max(t.to-t.from, 0)
}

func (t task) over() int64 { return t.took() - t.limit }

// Phases returns the start, the spread of each roster, each return of devices, and the texts.
func (r *Run) Phases() (all []Phase) {
	r.prepare()
	hosts := map[int]string{}
	for host, m := range r.machines {
		for _, n := range m.Devices {
			hosts[n] = host
		}
	}
	add := func(name string, tasks []task) {
		if len(tasks) > 0 {
			all = append(all, r.phase(name, tasks, hosts))
		}
	}
	add("Devices start, until one link", r.startTasks(1))
	add("Devices start, until three links", r.startTasks(workload.Seats))
	for _, p := range r.rosters[min(1, len(r.rosters)):] {
		add(fmt.Sprintf("Roster %d reaches the devices that are online", p.version), r.rosterTasks(p))
	}
	for _, group := range r.groups() {
		if group[0].Op == workload.Online {
			add("Devices return, until their waiting mail has moved", r.returnTasks(group))
		}
	}
	slices.SortStableFunc(all, func(a, b Phase) int { return cmp.Compare(a.At, b.At) })
	add("Texts between people who are online", r.textTasks())
	return all
}

func (l Link) needs(trips float64, bytes int) int64 {
	packets := (bytes + segmentBytes - 1) / segmentBytes
	return int64((trips*l.RTTMS + 8*float64(bytes+headerBytes*packets)*l.msPerBit()) * float64(millisecond))
}

func (r *Run) startTasks(links int) (tasks []task) {
	for _, d := range r.devices {
		if len(d.ups) > 0 && !overlaps(d.absences, r.start, r.start) {
			up, link := d.ups[0], d.links.at(r.start)
			tasks = append(tasks, task{span{up, up + d.untilLinked(links)}, link.needs(openingTrips, links*openingBytes), link, []int{d.number}, nil})
		}
	}
	return tasks
}

func (r *Run) rosterTasks(p *published) (tasks []task) {
	held := r.heldSpans()
	for _, d := range r.devices {
		// A device that returns with the roster's publication has first to connect, which the return's phase counts.
		if holds := d.firstHolds(p.version); !overlaps(d.absences, p.at-2*second, holds) && !overlaps(held[d.number], p.at, holds) {
			link := d.links.at(p.at)
			tasks = append(tasks, task{span{p.at, holds}, link.needs(0.5, leastChange), link, []int{d.number}, d.traits(p.at, holds)})
		}
	}
	return tasks
}

// heldSpans returns, by device, when a step kept newer rosters from it.
func (r *Run) heldSpans() map[int][]span {
	spans := map[int][]span{}
	for _, s := range r.steps {
		if s.Op == workload.HoldRoster {
			for _, n := range s.DeviceList {
				spans[n] = append(spans[n], span{s.at, s.at + s.ForMS*millisecond})
			}
		}
	}
	return spans
}

// moved reports whether a device's mailbox was in another cell at some time in a span than at its beginning.
func (r *Run) moved(device int, s span) bool {
	home := r.current(s.from).home(device)
	return slices.ContainsFunc(r.rosters, func(p *published) bool { return p.at > s.from && p.at < s.to && p.home(device) != home })
}

func (r *Run) returnTasks(group []step) (tasks []task) {
	for _, s := range group {
		for _, n := range s.DeviceList {
			d := r.devices[n]
			if moves := d.moves(s.at); len(moves) > 0 {
				link, done := d.links.at(s.at), slices.Max(moves)
				tasks = append(tasks, task{span{s.at, done}, link.needs(openingTrips, openingBytes+d.waiting(s.at)), link, []int{n}, d.traits(s.at, done)})
			}
		}
	}
	return tasks
}

// waiting is the bytes that wait for a device or in it at a time, whichever are more.
func (d *device) waiting(t int64) int {
	var down, up int
	for _, m := range d.addressed {
		if m.saved < t && m.received > t {
			down += m.size
		}
	}
	for _, m := range d.sent {
		if m.accepted < t && min(m.saved, m.delivered) > t {
			up += m.size
		}
	}
	return max(down, up)
}

// traits names the other work that a device had during a span.
func (d *device) traits(from, to int64) (traits []string) {
	during := func(m *message) bool { return m.due < to && m.received > from }
	bulk := func(m *message) bool { return !m.isText() && during(m) }
	if slices.ContainsFunc(d.sent, bulk) || slices.ContainsFunc(d.addressed, bulk) {
		traits = append(traits, "a large body on the same link")
	}
	if slices.ContainsFunc(d.absences, func(s span) bool { return s.to <= from && s.to > from-faultWindow }) {
		traits = append(traits, "just back online")
	}
	return traits
}

func (r *Run) textTasks() (tasks []task) {
	bulk, met, held := r.bulkSpans(), r.newMeetings(), r.heldSpans()
	var faults []step
	for _, group := range r.groups() {
		if disturbs(group[0].Op) || group[0].Op == workload.Online {
			faults = append(faults, group[0])
		}
	}
	for _, m := range r.flow() {
		if !m.isText() {
			continue
		}
		from, to := r.devices[m.from].links.at(m.due), r.devices[m.to].links.at(m.due)
		lookUp := met.lookUp(m, from)
		t := task{span{m.due, m.received}, lookUp + crossing(m.size, from, to), r.link(m), []int{m.from, m.to}, nil}
		if lookUp > 0 {
			t.traits = append(t.traits, "a first contact")
		}
		if overlaps(bulk[m.from], m.due, m.received) || overlaps(bulk[m.to], m.due, m.received) {
			t.traits = append(t.traits, "a large body on the same link")
		}
		if slices.ContainsFunc(held[m.to], func(s span) bool { return m.due < s.to && r.moved(m.to, span{s.from, min(s.to, m.received)}) }) {
			t.traits = append(t.traits, "the recipient is kept from the roster that moved her mailbox")
		} else if r.moved(m.to, span{m.due - faultWindow, m.received}) {
			t.traits = append(t.traits, "the recipient's mailbox moved")
		}
		if 2*(m.handed-m.due) > t.over() {
			t.traits = append(t.traits, "handed over late by the lab")
		}
		for _, f := range faults {
			if m.due >= f.at && m.due < f.at+faultWindow {
				t.traits = append(t.traits, fmt.Sprintf("within 10 s of the %s at %v", f.Op, r.since(f.at)))
			}
		}
		tasks = append(tasks, t)
	}
	return tasks
}

func (r *Run) phase(name string, tasks []task, hosts map[int]string) Phase {
	var took, limits, over, begun, ended []int64
	tookOn, limitsOn := map[Link][]int64{}, map[Link][]int64{}
	for _, t := range tasks {
		took, limits, over = append(took, t.took()), append(limits, t.limit), append(over, t.over())
		begun, ended = append(begun, t.from), append(ended, t.to)
		tookOn[t.link], limitsOn[t.link] = append(tookOn[t.link], t.took()), append(limitsOn[t.link], t.limit)
	}
	slices.Sort(ended)
	first := slices.Min(begun)
	p := Phase{
		Name: name, At: r.since(first), Took: summarise(took), Limit: summarise(limits), Over: summarise(over),
		Work: r.work(span{first, ended[(len(ended)*9+9)/10-1]}), Last: r.traitsOfLast(tasks, hosts),
	}
	for _, link := range slices.SortedFunc(maps.Keys(tookOn), compareLinks) {
		p.ByLink = append(p.ByLink, LinkPhase{link, summarise(tookOn[link]), summarise(limitsOn[link])})
	}
	return p
}

// traitsOfLast finds what is common among the hundredth that were furthest over their limits, and rare among the rest.
func (r *Run) traitsOfLast(tasks []task, hosts map[int]string) (telling []Trait) {
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(b.over(), a.over()) })
	last := (len(tasks) + 99) / 100
	ofLast, ofAll := map[string]float64{}, map[string]float64{}
	for i, t := range tasks {
		names := append(t.traits, t.link.String())
		for _, n := range t.devices {
			if cell := r.current(t.from).home(n); cell >= 0 {
				names = append(names, fmt.Sprint("cell ", cell))
			}
			if host, ok := hosts[n]; ok {
				names = append(names, "machine "+plain(host))
			}
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			ofAll[name] += 1 / float64(len(tasks))
			if i < last {
				ofLast[name] += 1 / float64(last)
			}
		}
	}
	for name, share := range ofLast {
		if share >= 0.1 && share >= tellingLift*ofAll[name] {
			telling = append(telling, Trait{name, share, ofAll[name]})
		}
	}
	slices.SortFunc(telling, func(a, b Trait) int { return cmp.Or(cmp.Compare(b.OfLast, a.OfLast), cmp.Compare(a.Name, b.Name)) })
	return telling[:min(len(telling), mostTraits)]
}
