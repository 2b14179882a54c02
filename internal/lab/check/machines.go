package check

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/lab/history"
)

// A machine is what one machine of a run recorded of itself.
type machine struct {
	history.Hardware
	usage series[history.Usage]
}

func (r *Run) addToMachine(e *history.Event) {
	m := r.machines[e.Host]
	if m == nil {
		m = new(machine)
		r.machines[e.Host] = m
	}
	if e.Hardware != nil {
		m.Hardware = *e.Hardware
	}
	if e.Usage != nil {
		m.usage.add(e.At, *e.Usage)
	}
}

// A Work is how the machines of one role spent some time. The first five shares are of their cores' time, and add up to 1.
type Work struct {
	Roles    string
	Machines int

	User, Kernel, DiskWait, Stolen, Idle float64

	DiskBusy       float64
	Packets, Bytes float64 // a second, for each machine

	Busiest     string
	BusiestIdle float64
}

// work measures one machine from its last sample before a span to its first after. It reports false if it has no two such
// samples, or has booted again between them.
func (m *machine) work(s span) (Work, bool) {
	first, last := max(m.usage.upTo(s.from)-1, 0), min(m.usage.upTo(s.to), len(m.usage)-1)
	if first >= last {
		return Work{}, false
	}
	a, b := m.usage[first].value, m.usage[last].value
	all := float64(b.User + b.Kernel + b.DiskWait + b.Stolen + b.Idle - a.User - a.Kernel - a.DiskWait - a.Stolen - a.Idle)
	seconds := float64(m.usage[last].at-m.usage[first].at) / float64(second)
	return Work{
		User: float64(b.User-a.User) / all, Kernel: float64(b.Kernel-a.Kernel) / all, DiskWait: float64(b.DiskWait-a.DiskWait) / all,
		Stolen: float64(b.Stolen-a.Stolen) / all, Idle: float64(b.Idle-a.Idle) / all,
		DiskBusy: float64(b.DiskBusy-a.DiskBusy) / 1000 / seconds,
		Packets:  float64(b.Packets-a.Packets) / seconds, Bytes: float64(b.Bytes-a.Bytes) / seconds,
	}, all > 0 && seconds > 0
}

// work gives the mean of each role's machines over a span, and names the one that was least idle.
func (r *Run) work(s span) (all []Work) {
	byRoles := map[string][]Work{}
	for _, host := range slices.Sorted(maps.Keys(r.machines)) {
		m := r.machines[host]
		if w, ok := m.work(s); ok {
			w.Busiest = host
			byRoles[m.Roles] = append(byRoles[m.Roles], w)
		}
	}
	for _, roles := range slices.Sorted(maps.Keys(byRoles)) {
		mean := Work{Roles: roles, Machines: len(byRoles[roles]), BusiestIdle: 2}
		n := float64(mean.Machines)
		for _, w := range byRoles[roles] {
			mean.User += w.User / n
			mean.Kernel += w.Kernel / n
			mean.DiskWait += w.DiskWait / n
			mean.Stolen += w.Stolen / n
			mean.Idle += w.Idle / n
			mean.DiskBusy += w.DiskBusy / n
			mean.Packets += w.Packets / n
			mean.Bytes += w.Bytes / n
			if w.Idle < mean.BusiestIdle {
				mean.Busiest, mean.BusiestIdle = w.Busiest, w.Idle
			}
		}
		all = append(all, mean)
	}
	return all
}
