package sim

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"time"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/relay/wakes"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// floodRate keeps a seed cheap. A simulated loop takes no time, so more would show nothing new.
const floodRate = 8

// A Relay is the real relay code on a simulated node.
type Relay struct {
	*world.Node
	Cell      string
	Hold      adversary.Hold
	Modes     []string     // in which it lies; nil if it is honest
	Layer     host.Layer   // a script's own lies
	Wake      wakes.Poster // a script's push service
	Destroyed bool

	Net         *Network
	key         ed25519.PrivateKey
	Entry       roster.Relay
	Machine     *relay.Relay
	born        bool
	Note        relay.Note // which a new disk leaves alone
	volume      *Relay     // see Unmount
	copies      int
	meddledWith bool // its disk was changed or copied, or its files were damaged
	filesFailed bool // for a while, which lost nothing
	caughtUp    bool // a cellmate has told it since it started that it has offered everything
	heldRows
	putUnder     map[string]uint64 // the roster that it held when it last wrote each row
	settledUnder uint64            // the newest roster under which it has said that it is settled
}

func (n *Network) NewRelay(cell string) *Relay {
	entry, key := rostertest.NewRelay(n, fmt.Sprintf("%s-r%d", cell, len(n.Relays)))
	r := &Relay{Node: n.Add(entry.Name, entry.Key), Cell: cell, Net: n, key: key, Entry: entry, heldRows: newHeldRows()}
	r.Put, r.putUnder = r.put, make(map[string]uint64)
	r.Role, r.Stored, r.Delay = r, r.stored, n.Between(200*time.Microsecond, 10*time.Millisecond)
	n.Relays, n.ByKey[entry.Key] = append(n.Relays, r), r
	return r
}

func (n *Network) nextCellName() string {
	n.cells++
	return fmt.Sprint("c", n.cells)
}

func (n *Network) NewCell(name string) roster.Cell {
	cell := roster.Cell{Name: name}
	for seat := range cell.Relays {
		cell.Relays[seat] = n.NewRelay(name).Entry
	}
	return cell
}

// Honest reports whether the relay has never been made to lie.
func (r *Relay) Honest() bool { return r.Modes == nil }

// Seated reports whether the newest roster gives the relay a seat.
func (r *Relay) Seated() bool {
	_, _, seated := r.Net.Bundle.Roster.Find(r.Key)
	return seated
}

// Status is what the relay would say of itself. A liar always says that it is settled.
func (r *Relay) Status() (s wire.Status) {
	if r.Up() {
		s = r.Machine.Status()
		s.Ready, s.Settled = s.Ready || !r.Honest(), s.Settled || !r.Honest()
	}
	if s.Settled {
		r.noteSettled(s.Version)
	}
	return s
}

// Start runs the relay from its disk, unless it is running or destroyed.
func (r *Relay) Start() {
	if r.Up() || r.Destroyed {
		return
	}
	n := r.Net
	n.Logf("%s starts", r)
	r.caughtUp = false
	layer := adversary.Stack(r.Hold.Layer, r.Layer)
	if r.Honest() {
		layer = adversary.Stack(layer, r.watchHandOns(), r.watchRoll())
	} else {
		liar, err := adversary.Hostile(r.key, r.Modes, adversary.Options{Known: n.Bundles, FloodRate: floodRate})
		n.Must(err)
		layer = adversary.Stack(layer, liar)
	}
	r.Node.Start(func(p *world.Process) host.Machine {
		return layer(p, func(h host.Host) host.Machine {
			var err error
			r.Machine, err = relay.New(relay.Config{
				Host: h, Store: p.Store, Files: r.Disk.Files(), Vault: r.Disk, Key: r.key, Limits: n.Config.Limits, Log: n.logger(r.Node),
				Note: r.Note, KeepNote: func(note relay.Note) { r.Note = note }, Wake: r.Wake,
			})
			n.Must(err)
			return r.Machine
		})
	})
}

func (n *Network) Must(err error) {
	if err != nil {
		n.T.Helper()
		n.Failf("%v", err)
	}
}

func (n *Network) logger(node *world.Node) *slog.Logger {
	if n.Trace == nil {
		return slog.New(banWatch{slog.DiscardHandler, n, node})
	}
	return slog.New(banWatch{slog.NewTextHandler(logLines{n, node}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}), n, node})
}

type logLines struct {
	net  *Network
	node *world.Node
}

func (l logLines) Write(line []byte) (int, error) {
	l.net.Logf("  %s logs %s", l.node, line[:len(line)-1])
	return len(line), nil
}

// Pinned returns an empty disk that trusts a bundle.
func (n *Network) Pinned(b *roster.Bundle) *world.Disk {
	disk := world.NewDisk()
	n.Must(trust.Pin(disk, b, host.Reading{Wall: n.Time()}))
	return disk
}

// Turn hands the relay's key and disk to an adversary.
func (r *Relay) Turn(modes ...string) {
	r.Net.Logf("%s turns hostile: %v", r, modes)
	r.excuseRotBeside()
	r.Kill()
	r.Modes = modes
	r.Start()
}

// Destroy kills the relay for good, disk and all.
func (r *Relay) Destroy() {
	r.Net.Logf("%s is destroyed", r)
	r.CutPower()
	r.Destroyed = true
	r.dropVolume()
	r.swapDisk(world.NewDisk())
}

// Restore kills the relay and puts a backup in the place of its disk.
func (r *Relay) Restore(backup *world.Disk) {
	r.Net.Logf("%s is given another disk", r)
	r.Kill()
	r.swapDisk(backup.Clone())
}

// LoseDisk is Restore with a disk that holds only the network's first roster.
func (r *Relay) LoseDisk() { r.Restore(r.Net.Pinned(r.Net.Bundles[0])) }

func (r *Relay) swapDisk(disk *world.Disk) {
	r.excuseRotBeside()
	r.forgetDisk()
	r.Disk, r.meddledWith, r.mounting = disk, true, true
	for key, value := range disk.Table() {
		r.stored(key, value)
	}
	r.mounting = false
}
