// Package seam holds the parts of a device that another host, the lab and tests may swap. It is
// internal so that no app can give a device another clock or another trust store.
package seam

import (
	"net"
	"net/http"

	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
)

// Seams are the swapped parts. The zero value is the real device.
type Seams struct {
	// Parts stand in for the folder.
	Parts *devicedir.Parts

	Clock   func() host.Reading
	Layer   host.Layer
	Sockets egress.DialFunc
	Outlet  live.Outlet
	// Web asks mirrors, on a host that has no TCP.
	Web http.RoundTripper
	// Browser says that the web app's site could take the device over, so it joins only by an invitation that allows for that.
	Browser bool

	// Verifier lets the devices of one process share the work of reading a roster.
	Verifier trust.Verifier
	// Pairs lets them derive their keys before they all start.
	Pairs *proof.Pairs

	// Gossip accepts the links of neighbours. The device closes it.
	Gossip net.Listener
	// GossipDatagrams takes their offers of rosters. The device closes it.
	GossipDatagrams *net.UDPConn

	// Notify gets every event in order, the first being a RosterChanged. It runs on the
	// device's loop, so it may read the endpoint but must not block or call the Device.
	Notify func(*endpoint.Endpoint, report.Event)
}
