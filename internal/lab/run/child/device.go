package child

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/system"
	"tideline.example/driftwood/internal/protocol/proof"
)

// A device is the lab's side of one client: its link, its clock, and the record of what it says.
type device struct {
	pack          *pack
	index, number int
	client        system.Client
	link          shape.Link
	counters      *Counters
	hold          adversary.Hold
	skew          atomic.Int64 // of its wall clock
	awaited       atomic.Bool  // the pack is not ready until it connects
	gone          atomic.Bool

	// These belong to the goroutine that plays the schedule.
	state plan.LinkState
	holds int

	contacts []int        // complete before the device opens
	pairs    *proof.Pairs // nil unless they were derived before then

	posts map[int]int // the id of its own send in a post, by that of the first

	due      dueSends
	nextSend int // lower ids were handed over before this process started

	// These are recalled from the trace, and then belong to the client.
	read   uint64              // the last inbox position that is recorded
	outbox map[uint64]outgoing // by position, until delivered

	mu      sync.Mutex
	unsaved int
	doomed  bool

	// A write that is under way cannot take mu: whoever severs the link holds it, and waits for that write.
	writing   sync.Mutex
	lastWrote map[string]time.Time
}

type outgoing struct {
	id    int
	saved bool
	at    time.Time // when the device took it, unless that was before a restart
}

func newDevice(p *pack, index int, counters *Counters) (*device, error) {
	d := &device{pack: p, index: index, number: p.job.Devices[index], counters: counters, outbox: map[uint64]outgoing{}}
	d.link.Meter, d.link.Touch, d.link.Spared = &counters.Meter, d.touch, spared(p.job.Cues, d.number)
	shadowLinks.Store(plan.DeviceName(d.number), &d.link)
	if p.job.OwnSources {
		d.link.Source = shape.SourceOf(d.number)
	}
	d.posts = map[int]int{}
	for _, post := range p.job.Posts {
		if int(post.To) == d.number {
			d.posts[int(post.First)] = int(post.ID)
		}
	}
	path := p.job.Namespaces[d.number]
	if path == "" {
		return d, nil
	}
	var err error
	d.link.Spared = func(string) bool { return true }
	d.link.Namespace, err = netns.Open(path)
	return d, err
}

func (d *device) open() (err error) {
	d.record(history.Event{Kind: history.Up})
	seams := system.Device{Number: d.number, Dial: d.pack.names.restoreFor(countDials(d.link.Dial)), Observer: d, Log: newLog().With("device", d.number)}
	if site := d.pack.job.Site; site != nil {
		d.client, err = Peer.Open(*site, seams)
	} else {
		d.client, err = openDriftwood(d, seams)
	}
	return err
}

func (d *device) record(e history.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recordLocked(e)
}

// recordLocked needs mu or writing.
func (d *device) recordLocked(e history.Event) {
	if d.gone.Load() {
		return
	}
	e.Device = d.number
	if err := d.pack.trace.Write(e); err != nil {
		fail(err)
	}
}

func (d *device) Connected() {
	if d.awaited.Swap(false) {
		d.pack.connected()
	}
}

func (d *device) Accepted(id int, pos uint64) {
	if !d.pack.job.MayCrash {
		pos = 0 // only a restart needs it, and histories are large enough
	}
	d.record(history.Event{Kind: history.Accepted, ID: id, Pos: pos})
}

func (d *device) Refused(id int, why string) {
	d.resolve(history.Event{Kind: history.Refused, ID: id, Why: why})
}

func (d *device) Saved(id int, servers []string) {
	d.resolve(history.Event{Kind: history.Saved, ID: id, Relays: servers})
}

func (d *device) Received(from int, pos uint64, body []byte) {
	d.record(history.Event{Kind: history.Received, ID: d.idOf(body), From: from, To: d.number, Sum: history.Sum(body), Pos: pos})
}

// take counts a message that is about to be handed over, unless the device is gone.
func (d *device) take() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsaved++
	return !d.gone.Load()
}

// resolve records the event after which a message no longer keeps a doomed device alive.
func (d *device) resolve(e history.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recordLocked(e)
	d.unsaved--
	d.destroyIfDueLocked()
}

func (d *device) doom() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doomed = true
	d.destroyIfDueLocked()
}

// destroyIfDueLocked cuts the link before anything else, so the device gets no last word.
func (d *device) destroyIfDueLocked() {
	if !d.doomed || d.unsaved > 0 || d.gone.Load() {
		return
	}
	d.link.Sever()
	d.writing.Lock()
	defer d.writing.Unlock()
	d.recordLocked(history.Event{Kind: history.Destroyed})
	d.gone.Store(true)
	go func() {
		d.client.Close()
		if job := d.pack.job; job.Disk != "" {
			if err := os.RemoveAll(job.Folder(d.number)); err != nil {
				fail(err)
			}
		}
		if d.pack.alive.Add(-1) == 0 {
			if err := d.pack.trace.Flush(); err != nil {
				fail(err)
			}
			os.Exit(0)
		}
	}()
}

// touch records traffic to a removed relay, at most once a second.
func (d *device) touch(address string) {
	name := (*d.pack.removed.Load())[address]
	if name == "" {
		return
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	if time.Since(d.lastWrote[name]) < time.Second {
		return
	}
	if d.lastWrote == nil {
		d.lastWrote = map[string]time.Time{}
	}
	d.lastWrote[name] = time.Now()
	d.recordLocked(history.Event{Kind: history.Wrote, Relay: name})
}

func (d *device) completeCounts() {
	d.link.CountPackets()
	if client, ok := d.client.(*driftwood); ok {
		if status, err := client.Status(); err == nil {
			d.counters.SecondOfferBytes.Add(status.SecondOfferBytes)
		}
	}
}
