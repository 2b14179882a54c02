package chat_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestClosingStopsAtACallForHelpThatTakesThePlaceOfAnother(t *testing.T) {
	n, amina, bilal, p := pair(t)
	chen := n.Device("chen")
	id := ask(t, amina, device.Question{Text: "Flood", To: []string{"bilal", "chen"}})
	answer(t, bilal, id, device.Help, "")
	p.click("#rollcalls .row", "Need help: 1")
	p.shows(".respondent .help", "")
	p.choose("Close the roll call")
	p.shows("dialog form .reason", "still need help: 1")
	answer(t, bilal, id, device.Safe, "")
	answer(t, chen, id, device.Help, "")
	p.press("#roll-closing", "Stand down\r")
	p.shows("dialog .problem", "has just called for help")
	if phase := dt.Must(amina.RollCalls().Find(id)).Phase; phase != device.RollCallOpen {
		t.Errorf("it is %v", phase)
	}
}

func TestWithoutALinkClosingSaysSoAndDeletingTakesBackNoCallForHelp(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, link := openOnCable(t, n, "amina")
	bilal := n.Device("bilal")
	ask(t, amina, device.Question{Text: "Fire", To: []string{"bilal"}})
	id := ask(t, bilal, device.Question{Text: "Flood"})
	p := open(t, amina, phone)
	link.unplug()
	p.shows("#link", "Not connected")
	dt.Must(amina.RollCalls().Answer(dt.Context(t), id, device.Answer{State: device.Help, Text: "two injured"}))

	p.click("#rollcalls .row", "Fire")
	p.choose("Close the roll call")
	p.shows("dialog form .reason", "newer answers may be missing")
	p.click("dialog header button", "Close")

	p.talkTo("bilal")
	p.shows("#messages .stuck button", "Cancel")
	p.lacks("#messages .stuck button", "Send to someone else")
	p.act("two injured", "Delete")
	p.choose("Delete")
	p.shows("dialog .problem", "messages stay until they arrive")
	link.plugIn()
	awaitCount(t, bilal, id, device.Help)
}

// A cable is a device's way to its relays, which a test can cut once.
type cable struct{ unplug, plugIn func() }

func openOnCable(t *testing.T, n *dt.Network, name string) (*device.Device, cable) {
	var isDown atomic.Bool
	online, cut := context.WithCancel(t.Context())
	d := dt.Open(t, n.Folder(name), device.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isDown.Load() {
			return nil, net.ErrClosed
		}
		link, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && online.Err() == nil {
			context.AfterFunc(online, func() { link.Close() })
		}
		return link, err
	}})
	return d, cable{
		unplug: func() { isDown.Store(true); cut() },
		plugIn: func() { isDown.Store(false); d.NetworkChanged() },
	}
}
