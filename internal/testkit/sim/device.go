package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A Device is the real endpoint code on a simulated node, with a user who watches it.
type Device struct {
	*world.Node
	Identity   *card.Identity
	Card       *card.Card
	Hold       adversary.Hold
	Neighbours []*Device // given to it at each start
	Camp       *Camp     // or nil
	carrying
	earlyWatch
	Layer     host.Layer         // a script's own
	Hear      func(report.Event) // if set, gets every event
	Unwatched bool               // a script makes up its mail, so what it shows is not checked
	Brief     bool               // it runs for one short command
	Destroyed bool
	Revoked   bool

	Net       *Network
	Endpoint  *endpoint.Endpoint
	RollCalls *rollcall.Set // if the Config asks for them
	memory
	pending  []*Message                // handed over and not yet answered; they are handed over again after a crash
	States   map[*Message]report.State // as shown since it was last restored
	early    []report.Outgoing         // news of messages that the user has not yet seen accepted
	listing  listing
	doomed   bool // to be destroyed once all that it sent is saved
	Restored bool

	toldOfRestore bool            // of its latest, by the command
	sealedBefore  [][]byte        // the rows of letters that this run began with
	gotGarbled    map[string]bool // by the sender's name

	stolen   bool                  // a thief writes under its key
	copies   int                   // of its folder that have run elsewhere
	writesTo map[string]wire.KeyID // the key to which it last sent each name's mail
	reissues uint64
	lagging  bool // its clock was behind when it last had to trust it, so it cannot know of an expiry before relays say so

	heardSlowClock bool          // from a member of its camp
	greetedBy      []roster.Key  // the relays that have answered its greeting in this run
	greeters       []roster.Key  // and those whose answers do not count yet
	recoveredFrom  []*Device     // the former phones whose mail it has asked for
	justRecovered  []*Message    // that a recovery has taken in this run
	firstGreetedAt time.Duration // when two first had, in any run

	lives      lifeWatch
	copyDiedAt time.Duration // its last copy, whose links then look alive

	// See repeats.go.
	restoredAt   time.Duration
	emptiedOf    map[*Message]bool // it had received these when it lost its store
	takenUnaware map[uint64]bool   // by position
	lost         map[*Message]*witness
	filesLeft    map[*Message]bool // see noteFilesLeft
}

// memory is what the user has seen on the device, and so what its disk must hold.
type memory struct {
	version uint64
	Inbox   []*Message
	Places  []uint64 // the position of each
	outbox  []*Message
	lastTo  map[string]*Message
}

func (m memory) clone() memory {
	return memory{m.version, slices.Clone(m.Inbox), slices.Clone(m.Places), slices.Clone(m.outbox), maps.Clone(m.lastTo)}
}

func (n *Network) NewDevice(name string, serial uint64) *Device {
	id, err := card.NewIdentity(name, n)
	n.Must(err)
	label := name
	if serial > 1 {
		label = fmt.Sprint(name, "-", serial)
	}
	d := &Device{Node: n.Add(label, roster.KeyOf(id.Key)), Identity: id, Net: n, Unwatched: n.Config.RollCalls}
	d.Card = card.Issue(NetworkName, n.Enroller, id.Public(), serial)
	d.Role, d.Disk, d.Delay = d, n.Pinned(n.Bundle), n.Between(time.Millisecond, 40*time.Millisecond)
	d.lastTo, d.States = make(map[string]*Message), make(map[*Message]report.State)
	d.gotGarbled = make(map[string]bool)
	d.plantSeed()
	n.Devices, n.Bearers[name] = append(n.Devices, d), d
	return d
}

// Status is the device's own, as of its latest run.
func (d *Device) Status() endpoint.Status { return d.Endpoint.Status() }

// Gaps are those that the device reports.
func (d *Device) Gaps() []report.Gap { return d.Endpoint.Gaps() }

// Version is the newest roster that the device has shown.
func (d *Device) Version() uint64 { return d.version }

// Current reports whether the device has shown the newest roster.
func (d *Device) Current() bool { return d.version == d.Net.Bundle.Roster.Version }

// Home returns the relays of the device's cell in the newest roster.
func (d *Device) Home() []*Relay {
	newest := d.Net.Bundle.Roster
	return d.Net.Cell(newest.Cells[newest.Home(d.Identity.Name)].Name)
}

// Start runs the device from its disk, unless it is running or destroyed.
func (d *Device) Start() {
	if d.Up() || d.Destroyed {
		return
	}
	n := d.Net
	n.Logf("%s starts", d)
	d.Node.Start(func(p *world.Process) host.Machine {
		d.watchLives(p)
		d.boot = p.Clock().Boot
		d.beginUnmarkedLives()
		d.noteSealed()
		d.greetedBy, d.greeters, d.listing = nil, nil, listing{}
		watch := &Meddler{Hear: d.noteArrival, Speak: host.Link.Send}
		return adversary.Stack(d.Hold.Layer, d.Layer, watch.Layer)(p, func(h host.Host) host.Machine {
			config := endpoint.Config{
				Host: h, Store: listingStore{p.Store, d}, Vault: d.Disk, Identity: d.Identity, Card: d.Card, Brief: d.Brief, Notify: d.notify, Log: n.logger(d.Node),
			}
			config.Encapsulate, config.LeastCrowd = n.encapsulate, n.Config.LeastCrowd
			if n.Config.RollCalls {
				d.RollCalls = &rollcall.Set{LeastForBrief: n.Config.LeastCrowd}
				config.RollCalls = d.RollCalls
			}
			var err error
			d.Endpoint, err = endpoint.New(config)
			n.Must(err)
			return d.Endpoint
		})
	})
	d.lagging = d.lagging || d.Skew < 0
	d.Do(func() {
		d.sawRoster()
		if !d.Unwatched {
			d.reread()
		}
		d.Meet(d.Neighbours...)
		if d.Camp != nil {
			d.Endpoint.SetCourier(d.Courier)
			d.Camp.Advertise(d)
		}
	})
	for _, m := range slices.Clone(d.pending) {
		d.handOver(m)
	}
}

// Meet tells the device who its neighbours are.
func (d *Device) Meet(neighbours ...*Device) {
	d.Neighbours = neighbours
	var addresses []string
	for _, other := range neighbours {
		addresses = append(addresses, other.Name+".test:7444")
	}
	d.Do(func() { d.Endpoint.SetNeighbours(addresses) })
}

// Import gives the device a roster as a file.
func (d *Device) Import(b *roster.Bundle) {
	d.Net.Logf("%s imports roster %d", d, b.Roster.Version)
	d.Do(func() { d.Endpoint.Import(b.Bytes(), func(error) {}) })
}

// NetworkChanged is the hint that a phone's system gives.
func (d *Device) NetworkChanged() { d.Do(func() { d.Endpoint.NetworkChanged() }) }

// Send hands the device a message of at least 16 bytes, now or when it next runs.
func (d *Device) Send(to *Device, size int) *Message { return d.send(to, size, nil) }

func (d *Device) send(to *Device, size int, files []*File) *Message {
	m := d.newMessage(to, size, files)
	d.handOver(m)
	return m
}

func (d *Device) newMessage(to *Device, size int, files []*File) *Message {
	n := d.Net
	m := &Message{Number: len(n.Messages), From: d, To: to.Identity.Name, Size: size, Files: files, sentAt: n.Elapsed(), sentUnder: d.Version()}
	if n.Life != nil {
		m.Life = n.Life(m)
	}
	n.Logf("%s is sent, %d bytes and %d files", m, size, len(files))
	n.Messages, d.pending = append(n.Messages, m), append(d.pending, m)
	return m
}

func (d *Device) handOver(m *Message) { d.Do(func() { d.handOverNow(m) }) }

func (d *Device) handOverNow(m *Message) {
	switch {
	case d.listing.busy:
		d.listing.behind = append(d.listing.behind, m)
	case m.list != nil:
		d.handOverList(m)
	default:
		answer := d.noteHanded(m)
		files, drafts := d.storeFiles(m)
		for _, draft := range drafts {
			defer draft.Close()
		}
		d.Endpoint.SendWith(m.To, m.Body(), report.Terms{Key: fmt.Sprint(m.Number), Attachments: files, ExpiresIn: m.Life}, answer)
	}
}

// noteHanded returns what takes the device's answer to a send.
func (d *Device) noteHanded(m *Message) func(report.Outgoing, error) {
	isNew, late := !m.handed, d.pastExpiry()
	d.countGreetings()
	m.handed, m.writtenUngreeted = true, m.writtenUngreeted || len(d.greetedBy) < 2
	return func(out report.Outgoing, err error) {
		d.pending = slices.DeleteFunc(d.pending, func(other *Message) bool { return other == m })
		m.Err = err
		if err == nil && isNew && m.list != nil {
			late = d.listing.enteredLate(out.Pos)
		}
		switch {
		case err == nil && isNew && late:
			d.Net.Failf("P4: %s took %s under an expired roster", d, m)
		case err == nil:
			d.accepted(m, out)
		case errors.Is(err, report.ErrExpired), errors.Is(err, report.ErrRevoked) && d.Revoked,
			errors.Is(err, world.ErrDisk), errors.Is(err, report.ErrNoRoom) && d.Disk.Capacity < world.NewDisk().Capacity:
			d.Net.Logf("%s is refused: %v", m, err)
		default:
			d.Net.Failf("%s was refused: %v", m, err)
		}
	}
}

// pastExpiry reports whether P4 forbids the device to send.
func (d *Device) pastExpiry() bool {
	return !d.lagging && !d.Net.Time().Before(d.Endpoint.Bundle().Roster.Expires)
}

// longPastExpiry reports whether P4 forbids it to upload whatever its own clock says. A proof that calls the
// roster current is good for a while.
func (d *Device) longPastExpiry() bool {
	return !d.Net.slowRelays && d.Net.Time().Sub(d.Endpoint.Bundle().Roster.Expires) > timers.ProofLife
}

// Destroy kills the device for good.
func (d *Device) Destroy() {
	d.Net.Logf("%s is destroyed", d)
	d.CutPower()
	d.Destroyed = true
}

// DestroyWhenSaved destroys the device the moment that it sees all of its mail saved, so that its
// own copies cannot hide a relay's loss.
func (d *Device) DestroyWhenSaved() {
	d.doomed = true
	d.meetDoom()
}

func (d *Device) meetDoom() {
	if d.doomed && len(d.pending) == 0 && !slices.ContainsFunc(d.outbox, func(m *Message) bool { return !m.Saved && !m.cancelled }) {
		d.doomed = false
		d.Net.After(0, d.Destroy)
	}
}

// A Backup is a device as it once was.
type Backup struct {
	Disk *world.Disk
	memory
}

// Backup copies the device's disk. It restarts the device first, as the lab does, so that the
// user has seen all that the copy holds.
func (d *Device) Backup() Backup {
	d.Kill()
	d.Start()
	return d.Snapshot()
}

// Snapshot copies the disk of a device that runs on, and so goes on from where
// the copy is. No send may be waiting for its answer.
func (d *Device) Snapshot() Backup {
	d.Net.Logf("%s is backed up", d)
	return Backup{d.Disk.Clone(), d.memory.clone()}
}

// Restore starts the device again from a backup.
func (d *Device) Restore(b Backup) {
	d.Net.Logf("%s is restored", d)
	d.CutPower()
	d.PutBack(b)
}

// PutBack is Restore with no reboot.
func (d *Device) PutBack(b Backup) {
	d.Kill()
	disk := b.Disk.Clone()
	d.noteLost(b)
	d.toldOfRestore = d.Net.ByCommand && len(disk.Table()) > 0
	if d.toldOfRestore {
		d.heardIn = ""
		disk.Table()[string(rows.Restored.Key())] = []byte{1}
	}
	d.Disk, d.memory, d.pending, d.Restored = disk, b.memory.clone(), nil, true
	clear(d.States)
	d.Start()
}

// Revoke signs a card that ends the device's use of its name. The caller publishes it.
func (d *Device) Revoke() *card.Card {
	d.Net.Logf("%s is revoked", d)
	d.Net.noteFinal(d)
	d.Revoked = true
	return card.Revoke(NetworkName, d.Net.Enroller, d.Card, d.Card.Serial+revocationStep)
}

// Serials leave room for the same keys to be signed again, and for a revocation before a replacement.
const revocationStep = 10

// Replace enrols and starts a new device under the same name. The caller may publish its card.
func (d *Device) Replace() *Device {
	d.Net.Logf("%s is replaced", d)
	d.Net.noteFinal(d)
	d.Revoked = true
	next := d.Net.NewDevice(d.Identity.Name, d.Card.Serial+2*revocationStep)
	if d.Camp != nil {
		d.Camp.Add(next)
	}
	next.Start()
	return next
}

// Reissue has the current enroller sign the device's keys again. The caller publishes the card.
func (d *Device) Reissue() *card.Card {
	d.reissues++
	return card.Reissue(NetworkName, d.Net.Enroller, d.Card, d.Card.Serial+d.reissues)
}
