package device_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestACourierWithTheOnlyLinkCarriesItsCampsMail(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	dir := n.Folder("amina")
	town, courier := n.Device("bilal"), n.Member("driver")
	var cutOff atomic.Bool
	member := dt.Open(t, dir, device.Options{GossipListen: "127.0.0.1:0", Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		for _, relay := range n.Bundle.Roster.Cells[0].Relays {
			if cutOff.Load() && slices.Contains(relay.Addresses, address) {
				return nil, errors.New("no uplink")
			}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	dt.Must(member.Send(dt.Context(t), "bilal", []byte("leaving now"), ""))
	first := dt.Next(t, town, 0)
	cutOff.Store(true)
	member.NetworkChanged()
	dt.Check(courier.Camp().SetCourier(true))
	dt.Camp(t, member, courier)

	long := slices.Repeat([]byte("water "), 50_000)
	dt.Must(member.Send(dt.Context(t), "bilal", long, ""))
	dt.Must(town.Send(dt.Context(t), "amina", long, ""))
	if !slices.Equal(dt.Next(t, town, first.Pos).Body, long) || !slices.Equal(dt.Next(t, member, 0).Body, long) {
		t.Error("a text was changed on its way")
	}
	if status := dt.Must(member.Status()); len(status.Connected) > 0 || status.Pouches.RepliedAt.IsZero() {
		t.Errorf("the member is connected to %v, and says %+v", status.Connected, status.Pouches)
	}
}
