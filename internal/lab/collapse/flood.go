package collapse

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shadow"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/roster"
)

// The doors that the model can flood.
const (
	OuterDoor = "outer"
	InnerDoor = "inner"
)

const (
	floodLag      = 2 // seconds after the burn, so that the honest relay has its roster
	floodSources  = 64
	firstFlooder  = 3 << 20 // among shape.Sources, beyond all devices
	floodPackets  = 3       // times what the machine carries
	floodCalls    = 6400    // a second at the full size, which is four times what a relay of two cores takes
	floodInterval = 10 * time.Millisecond
)

// honestRelay is the only one that gives the burn's roster away, when a door is flooded.
var honestRelay = workload.Relay{Cell: workload.Cell{Number: 1}, Seat: 1}

// hideRoster has all the other relays withhold the burn's roster, so that every device must fetch it from the flooded one.
func (o *Options) hideRoster(burn *workload.Step) (steps []workload.Step) {
	burn.Via, burn.Destroy = []workload.Relay{honestRelay}, new(false)
	for seat := range o.Cells * workload.Seats {
		if r := (workload.Relay{Cell: workload.Cell{Number: seat / workload.Seats}, Seat: seat % workload.Seats}); r != honestRelay {
			steps = append(steps, workload.Step{T: burn.T - 1000, Op: workload.Hostile, Args: &workload.Args{Relay: &r, Modes: []string{"freeze"}, KeepLinks: true}})
		}
	}
	return steps
}

// startFlood sends calls, and packets that are only in the way, from the devices' machine to one door of the honest relay.
func (n *network) startFlood(ctx context.Context) error {
	o := n.options
	w, err := workload.ReadFile(o.workloadPath())
	if err != nil {
		return err
	}
	p, err := plan.New(w, n.hosts(), plan.Seed(o.Seed), devicesPerProcess)
	if err != nil {
		return err
	}
	target := p.Rosters[0].Cells[honestRelay.Cell.Number][honestRelay.Seat]
	door, from := netip.MustParseAddrPort(target.Address), n.machines[slices.IndexFunc(n.machines, (*machine).hasDevices)].space
	var socket net.PacketConn
	var send func(source netip.Addr)
	if o.Flood == OuterDoor {
		question := probe.Question(roster.KeyOf(p.Seed.RelayKey(target.Name)), 0)
		err = from.Do(func() (err error) { socket, err = net.ListenPacket("udp4", ""); return err })
		send = func(source netip.Addr) { socket.(*net.UDPConn).WriteMsgUDPAddrPort(question, shape.From(source), door) }
	} else {
		door = netip.AddrPortFrom(door.Addr(), door.Port()+shape.InnerDoor)
		err = from.Do(func() (err error) { socket, err = net.ListenPacket("ip4:tcp", ""); return err })
		send = func(source netip.Addr) {
			socket.(*net.IPConn).WriteMsgIP(bareAck(door.Port()), shape.From(source), &net.IPAddr{IP: door.Addr().AsSlice()})
		}
	}
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	go repeat(ctx, floodPackets*float64(o.Packets)/o.shrink(), send)
	go repeat(ctx, floodCalls/o.shrink(), func(source netip.Addr) { go shadow.Call(from, source, door.String()) })
	return nil
}

// bareAck is a segment that no filter without state can tell from an open connection's.
func bareAck(port uint16) []byte {
	const headerWords, ack = 5, 0x10
	segment := make([]byte, 4*headerWords)
	binary.BigEndian.PutUint16(segment[2:], port)
	segment[12], segment[13] = headerWords<<4, ack
	return segment
}

func repeat(ctx context.Context, perSecond float64, act func(source netip.Addr)) {
	for began, done := time.Now(), 0; ctx.Err() == nil; time.Sleep(floodInterval) {
		for ; done < int(time.Since(began).Seconds()*perSecond); done++ {
			act(shape.SourceOf(firstFlooder + done%floodSources))
		}
	}
}
