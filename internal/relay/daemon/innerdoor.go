package daemon

import (
	"net"
	"sync/atomic"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

// unusedAfter is how many links may open, with no call at the inner door, before a firewall is the likely cause.
const unusedAfter = 200

// An innerDoor is the port that the roster sets aside for the relay's own devices, its peers and its operators. None of
// them needs it, so the relay runs on if it is shut, and only says so.
type innerDoor struct {
	net.Listener        // nil while the port is taken
	port         uint16 // that the roster asks for
	linksBefore  uint64
	called       atomic.Bool
}

func (door *innerDoor) Accept() (net.Conn, error) {
	conn, err := door.Listener.Accept()
	if err == nil {
		door.called.Store(true)
	}
	return conn, err
}

// followInnerDoor opens, moves or closes the inner door. Links that came through it stay open.
func (d *daemon) followInnerDoor(in *instance, r *roster.Roster) {
	outer, ok := d.porch.Addr().(*net.TCPAddr)
	if !ok {
		return
	}
	port := roster.InnerPort(uint16(outer.Port), r.InnerDoor)
	taker := r.InnerDoorTaker(roster.KeyOf(d.key), port)
	if taker != nil {
		port = 0
	}
	if in.inner == nil || port != in.inner.port {
		if in.inner != nil && in.inner.Listener != nil {
			in.inner.Close()
		}
		in.inner = &innerDoor{port: port}
	}
	door, links, trouble := in.inner, in.host.Stats().Handshakes, ""
	switch {
	case taker != nil:
		trouble = "the roster gives its port to " + taker.Name
	case port == 0:
	case door.Listener == nil:
		listener, err := live.Listen((&net.TCPAddr{IP: outer.IP, Zone: outer.Zone, Port: int(port)}).String())
		if err != nil {
			trouble = err.Error()
			break
		}
		door.Listener, door.linksBefore = listener, links
		in.host.ServeInner(door)
		d.Log.Info("the inner door is open", "port", port)
	case !door.called.Load() && links > door.linksBefore+unusedAfter:
		trouble = "nobody has called there: open the port in the firewall"
	}
	if !in.innerShut.Swap(trouble != "") && trouble != "" {
		d.Log.Warn("the inner door is shut, so in an overload this relay's own devices will queue with visitors", "port", port, "cause", trouble)
	}
}
