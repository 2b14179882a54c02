package sim

import (
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// An earlyWatch is what the checks of rule 29 know of a device.
type earlyWatch struct {
	boot    string
	heardIn string // the boot in which it last heard a relay; nothing after the command has restored it
}

// watchDatagram checks a letter that leaves before its sender has a link.
func (n *Network) watchDatagram(from, to *world.Node, datagram []byte) {
	d, isDevice := from.Role.(*Device)
	relay, isRelay := to.Role.(*Relay)
	if !isDevice || !isRelay || !probe.MayBeEarly(datagram) {
		return
	}
	early, _ := probe.NewEarlyOpener(relay.key).Open(datagram, nil)
	if early == nil {
		return
	}
	if d.Status().Ways.Bridges > 0 {
		n.Failf("%s has bridges, and names itself in a datagram", d)
	}
	if early.Upload == nil {
		return
	}
	if d.heardIn != d.boot {
		n.Failf("%s sends a letter in a datagram, and has heard no relay since its reboot or restore", d)
	}
	if early.Greeted == 0 {
		n.Failf("%s sends a letter in a datagram that %s has not asked for", d, relay)
	}
	n.Logf("%s sends a letter in a datagram", d)
	n.watchDevice(d, to, early.Upload)
}
