package child

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	product "tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/app/thin"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/lab/system"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
)

// inboxPage is how many messages are read at once after a restart.
const inboxPage = 64

// driftwood is a Driftwood device as a system.Client. Its callbacks run on the device's loop.
type driftwood struct {
	*product.Device
	lab      *device
	caughtUp bool
	versions []uint64      // of the rosters that it has held
	status   history.Event // the last one recorded
}

func openDriftwood(d *device, with system.Device) (system.Client, error) {
	c, job := &driftwood{lab: d}, d.pack.job
	if len(job.Devices) == 1 {
		thin.Runtime() // as "driftwood run", whose memory this process stands for
	}
	seams := seam.Seams{Notify: c.notify, Sockets: with.Dial, Clock: func() host.Reading {
		now := live.SystemClock()
		now.Wall = now.Wall.Add(time.Duration(d.skew.Load()))
		return now
	}}
	if slices.ContainsFunc(job.Cues, func(c plan.Cue) bool { return c.Kind == plan.Hold }) {
		seams.Layer = d.hold.Layer
	}
	var err error
	if job.Memory != nil {
		seams.Verifier, seams.Pairs = d.pack.rosters.advance, d.pairs
		if d.link.Namespace == nil {
			seams.Outlet = countLost(d.link.Outlet)
		}
		if seams.Parts, err = d.disklessParts(seams.Clock()); err != nil {
			return nil, err
		}
	}
	if address := job.Gossip[d.number]; address != "" {
		listener, err := plan.Listen(d.link.Namespace, address)
		if err != nil {
			return nil, err
		}
		seams.Gossip = d.link.Listener(listener)
		if namespace := d.link.Namespace; namespace != nil { // on other links nothing would slow or block them
			err = namespace.Do(func() (err error) {
				seams.GossipDatagrams, err = net.ListenUDP("udp", &net.UDPAddr{Port: listener.Addr().(*net.TCPAddr).Port})
				return err
			})
		}
		if err != nil {
			return nil, err
		}
	}
	member, inCamp := job.Camp[job.Gossip[d.number]]
	options := product.Options{Neighbours: d.neighbours(), Log: with.Log}
	if inCamp {
		options.Discovery = scripted{}
	}
	c.Device, err = product.OpenWith(job.Folder(d.number), options, seams)
	if err == nil && inCamp {
		err = errors.Join(c.Camp().Join(context.Background(), campCode.Line()), c.Camp().SetCourier(member.Courier))
	}
	if err != nil {
		return nil, err
	}
	go func() {
		<-c.Done()
		if !d.gone.Load() {
			fail(errors.Join(errors.New("device "+strconv.Itoa(d.number)+" stopped"), c.Err()))
		}
	}()
	return c, nil
}

// derivePairs does ahead of a rush what takes a real device a few hundredths of a second on a core of its own. With 300
// relays, it would keep the devices that share a core from starting for half a minute.
func (d *device) derivePairs() error {
	identity, err := d.pack.job.Memory.Seed.Identity(d.number)
	if err != nil {
		return err
	}
	d.pairs = proof.DevicePairs(identity.Key)
	for _, cell := range d.pack.bundle.Roster.Cells {
		for _, relay := range cell.Relays {
			d.pairs.With(relay.Key)
		}
	}
	return nil
}

func (d *device) disklessParts(now host.Reading) (*devicedir.Parts, error) {
	memory := d.pack.job.Memory
	own, err := card.Parse(memory.Cards[d.index])
	if err != nil {
		return nil, err
	}
	identity, err := memory.Seed.Identity(d.number)
	if err != nil {
		return nil, err
	}
	return diskless.Parts(identity, &card.Pass{Card: own, Bundle: d.pack.bundle}, now)
}

func (c *driftwood) Send(m system.Message) {
	id, key := m.ID, ""
	if m.MayRepeat {
		key = strconv.Itoa(id)
	}
	c.Queue(plan.DeviceName(m.To), m.Body, key, func(o product.Outgoing, err error) { c.answered(id, o, err) })
}

func (c *driftwood) answered(id int, o product.Outgoing, err error) {
	switch {
	case errors.Is(err, product.ErrExpired):
		c.lab.Refused(id, history.WhyExpired)
	case err != nil:
		c.lab.Refused(id, err.Error())
	default:
		c.lab.Accepted(id, o.Pos)
		c.lab.outbox[o.Pos] = outgoing{id: id, at: time.Now()}
		tally.Add(tally.Sent, 1)
		c.progressed(o)
	}
}

// RosterSum is how a history identifies a roster's signed text.
func RosterSum(sum [32]byte) string { return hex.EncodeToString(sum[:8]) }

func (c *driftwood) notify(e *endpoint.Endpoint, event report.Event) {
	switch event.Kind {
	case report.Received:
		c.received(event.Incoming)
		c.noteAttachment(e, event.Incoming)
	case report.Transferring:
		c.noteAttachment(e, event.Incoming)
	case report.Progressed:
		c.progressed(event.Outgoing)
	case report.GapFound:
		c.lab.record(history.Event{Kind: history.Gap, From: plan.DeviceNumber(event.Gap.From)})
	case report.StatusChanged:
		c.statusChanged(e.Status())
	case report.RosterChanged:
		status := e.Status()
		if !slices.Contains(c.versions, status.Version) {
			c.versions = append(c.versions, status.Version)
			tally.Add(tally.SecondRoster, one(len(c.versions) == 2))
		}
		c.lab.record(history.Event{Kind: history.Roster, Version: status.Version, Sum: RosterSum(status.Sum)})
		c.statusChanged(status)
		if !c.caughtUp {
			c.catchUp(e)
		}
	}
}

// catchUp records what the device stored before a crash, but the trace missed.
func (c *driftwood) catchUp(e *endpoint.Endpoint) {
	c.caughtUp = true
	for page := e.Inbox(0, inboxPage); len(page) > 0; page = e.Inbox(page[len(page)-1].Pos, inboxPage) {
		for _, in := range page {
			if in.Pos > c.lab.read {
				c.received(in)
			}
			c.noteAttachment(e, in)
		}
	}
	for _, pos := range slices.Sorted(maps.Keys(c.lab.outbox)) {
		if o, ok := e.Outgoing(pos); ok {
			c.progressed(o)
		}
	}
}

func (c *driftwood) received(in report.Incoming) {
	c.lab.read = in.Pos
	c.lab.Received(plan.DeviceNumber(in.From), in.Pos, in.Body)
}

func (c *driftwood) progressed(o report.Outgoing) {
	known, ok := c.lab.outbox[o.Pos]
	if !ok || o.State == report.Queued {
		return
	}
	if !known.saved {
		c.lab.outbox[o.Pos] = outgoing{id: known.id, saved: true, at: known.at}
		c.lab.Saved(known.id, o.Relays)
	}
	if o.State == report.Delivered {
		delete(c.lab.outbox, o.Pos)
		tally.Add(tally.Delivered, 1)
		tally.Add(tally.Prompt, one(time.Since(known.at) < 2*time.Second))
		c.lab.record(history.Event{Kind: history.Delivered, ID: known.id})
	}
}

func (c *driftwood) statusChanged(s endpoint.Status) {
	last := c.status
	c.status = history.Event{Kind: history.Status, CanSend: s.CanSend, CutOff: s.CutOff, Connected: len(s.Connected)}
	countStatus(last, c.status)
	if last.Kind == "" || last.CanSend != s.CanSend || last.CutOff != s.CutOff || last.Connected != len(s.Connected) {
		c.lab.record(c.status)
	}
	if len(s.Connected) >= workload.Seats {
		c.lab.Connected()
	}
}
