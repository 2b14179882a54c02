package child

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/lab/nats"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/run/trace"
	"tideline.example/driftwood/internal/lab/system"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/roster"
)

// parallelOpens is how many devices of a pack start at once.
const parallelOpens = 16

// Peer is the system that runs instead of Driftwood when a job has a site.
var Peer system.System = nats.System{}

// A PackJob is the work of a process that holds devices.
type PackJob struct {
	Devices []int
	Cues    []plan.Cue
	Gossip  map[int]string         `json:",omitempty"`
	Camp    map[string]plan.Member `json:",omitempty"`
	Files   string                 // the start of the names of its schedule, trace and counters

	// Namespaces has each device's network namespace, if links carry packets.
	Namespaces map[int]string `json:",omitempty"`

	// OwnSources gives each device an address among shape.Sources.
	OwnSources bool `json:",omitempty"`

	// Posts lists the sends to this pack's devices that belong to a post.
	Posts []PostCopy `json:",omitempty"`

	// Gap is the time between the starts of two devices, before t = 0. None starts before From.
	Gap  time.Duration `json:",omitempty"`
	From time.Time     `json:",omitzero"`

	// MayCrash gives each send an idempotency key, so that it can be handed over again if a
	// crash hides whether the device took it.
	MayCrash bool
	// End, if set, is the action that will kill this process. What the workload puts after it is
	// left to the next process, even if the kill comes late.
	End *plan.Action `json:",omitempty"`

	Disk   string       `json:",omitempty"` // holds a folder for each device
	Memory *Enrolment   `json:",omitempty"` // set if devices keep no disk
	Site   *system.Site `json:",omitempty"` // set if the system is the Peer
}

// An Enrolment is what devices without a disk start from.
type Enrolment struct {
	Seed   plan.Seed
	Roster string   // a file
	Cards  [][]byte // in the order of Devices
}

// Schedule is the file of the pack's sends.
func (j *PackJob) Schedule() string { return j.Files + ".sends" }

// Trace is the file of the pack's events.
func (j *PackJob) Trace() string { return j.Files + ".trace" }

// Folder is a device's disk.
func (j *PackJob) Folder(device int) string { return filepath.Join(j.Disk, plan.DeviceName(device)) }

type pack struct {
	*lab
	job     *PackJob
	trace   *trace.File
	alarm   *proc.Alarm
	devices map[int]*device
	names   names
	bundle  *roster.Bundle // shared by devices without a disk
	rosters verdicts       // and so are these

	alive      atomic.Int64
	connecting atomic.Int64
	removed    atomic.Pointer[map[string]string] // relays' names by address

	handers chan *device // idle goroutines wait here for a device with sends
	inDoubt map[int]bool // sends that were handed over before a crash, and got no answer

	cues []plan.Cue // those still to come; they belong to the goroutine that plays the schedule
}

func (j *PackJob) run(l *lab) error {
	p, err := newPack(j, l)
	if err != nil {
		return err
	}
	if err := p.open(); err != nil {
		return err
	}
	go func() {
		if err := p.play(); err != nil {
			fail(err)
		}
	}()
	<-l.finish
	for _, d := range p.devices {
		d.completeCounts()
	}
	return p.trace.Flush()
}

func newPack(j *PackJob, l *lab) (*pack, error) {
	p := &pack{lab: l, job: j, devices: map[int]*device{}, inDoubt: map[int]bool{}, handers: make(chan *device)}
	p.removed.Store(&map[string]string{})
	counters, err := mapCounters(j.Files+".counters", len(j.Devices))
	if err != nil {
		return nil, err
	}
	for i, number := range j.Devices {
		if p.devices[number], err = newDevice(p, i, &counters[i]); err != nil {
			return nil, err
		}
	}
	if p.names, err = namesIn(j.Cues); err != nil {
		return nil, err
	}
	if p.alarm, err = proc.NewAlarm(); err != nil {
		return nil, err
	}
	if p.trace, err = trace.Open(j.Trace()); err != nil {
		return nil, err
	}
	if len(j.Devices) > 1 && !j.MayCrash && j.End == nil {
		p.trace.Gather()
	}
	if j.Memory != nil {
		if p.bundle, err = readBundle(j.Memory.Roster); err != nil {
			return nil, err
		}
		if err := p.shareWork(); err != nil {
			return nil, err
		}
	}
	if err := p.recall(); err != nil {
		return nil, err
	}
	// A doom keeps its turn, behind the sends that fell due while the pack was down.
	now := l.elapsed()
	for i, cue := range j.Cues {
		// Each cut lists all the relays that are cut off. Applying a site's one by one would hold up the sends behind them.
		if next := j.Cues[i+1:]; cue.Kind == plan.Cut && len(next) > 0 && next[0].Kind == plan.Cut && next[0].At == cue.At && next[0].SendsBefore == cue.SendsBefore {
			continue
		}
		if j.End != nil && (cue.At > j.End.At || cue.SendsBefore > j.End.SendsBefore) {
			continue
		}
		if cue.At > now || cue.Kind == plan.Doom {
			p.cues = append(p.cues, cue)
		} else {
			p.apply(cue)
		}
	}
	return p, nil
}

// shareWork has devices without a disk do once, between them, what would otherwise be most of the cost of a start.
func (p *pack) shareWork() error {
	stored := p.bundle.Bytes()
	trust.ParseStored = func(data []byte) (*roster.Bundle, error) {
		if bytes.Equal(data, stored) {
			return p.bundle, nil
		}
		return roster.Parse(data)
	}
	return live.ShareSessions()
}

func readBundle(path string) (*roster.Bundle, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return roster.Parse(data)
}

// open starts the devices. The pack is ready when those that are online are connected, and hold
// their contacts' cards.
func (p *pack) open() error {
	p.connecting.Add(1)
	var opens errgroup.Group
	if p.job.From.IsZero() { // a rush must keep its time, however busy the devices that have started
		opens.SetLimit(parallelOpens)
	}
	for _, d := range p.devices {
		if p.job.Memory != nil && time.Now().Before(p.job.From) {
			if err := d.derivePairs(); err != nil {
				return err
			}
		}
	}
	time.Sleep(time.Until(p.job.From))
	next := time.Now()
	for _, d := range p.devices {
		if d.gone.Load() {
			continue
		}
		p.alive.Add(1)
		if !d.state.Offline {
			d.awaited.Store(true)
			p.connecting.Add(1)
		}
		opens.Go(d.open)
		if p.elapsed() < 0 {
			next = next.Add(p.job.Gap)
			time.Sleep(time.Until(next))
		}
	}
	if err := opens.Wait(); err != nil {
		return err
	}
	for _, d := range p.devices {
		if d.state.Offline {
			go d.meetContacts()
			continue
		}
		p.connecting.Add(1)
		go func() {
			d.meetContacts()
			p.connected()
		}()
	}
	p.connected()
	return nil
}

func (p *pack) connected() {
	if p.connecting.Add(-1) == 0 {
		p.Ready()
	}
}

// play goes through the sends and cues, each at its time and in the workload's order.
func (p *pack) play() error {
	fresh := p.elapsed() < 0
	start := p.awaitStart()
	if fresh {
		if err := p.alarm.SleepUntil(start); err != nil {
			return err
		}
		for _, d := range p.devices {
			d.link.CountPackets()
			d.counters.Reset()
		}
	}
	seen, due := map[int32]int32{}, map[int32][]plan.Send{}
	err := eachSend(p.job.Schedule(), func(s plan.Send) error {
		d := p.devices[int(s.From)]
		// A post is handed over with the last of its sends.
		seen[s.First]++
		if int(s.ID) >= d.nextSend || p.inDoubt[int(s.ID)] {
			due[s.First] = append(due[s.First], s)
		}
		if seen[s.First] < s.Copies {
			return nil
		}
		sends := due[s.First]
		delete(seen, s.First)
		delete(due, s.First)
		if sends == nil || p.job.End != nil && int(s.ID) >= p.job.End.SendsBefore {
			return nil
		}
		err := p.playCues(func(c *plan.Cue) bool { return c.At < s.At || c.At == s.At && c.SendsBefore <= int(s.ID) })
		if err == nil {
			err = p.alarm.SleepUntil(start.Add(s.At))
		}
		if err == nil {
			d.post(sends)
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.playCues(func(*plan.Cue) bool { return true })
}

func (p *pack) playCues(while func(*plan.Cue) bool) error {
	for ; len(p.cues) > 0 && while(&p.cues[0]); p.cues = p.cues[1:] {
		if err := p.alarm.SleepUntil(p.start.Add(p.cues[0].At)); err != nil {
			return err
		}
		p.apply(p.cues[0])
	}
	return nil
}
