package devicetest

import (
	"context"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// DropAsks is a RelayLayer that keeps all mail without forward secrecy.
func DropAsks(h host.Host, start func(host.Host) host.Machine) host.Machine {
	return askDropper{start(h)}
}

type askDropper struct{ host.Machine }

func (d askDropper) Received(link host.Link, f wire.Frame) {
	if upload, ok := f.(*wire.Upload); !ok || upload.Letter.Form != wire.KeyAsk {
		d.Machine.Received(link, f)
	}
}

// AwaitGrant waits until a device's mail to a name is protected. Two messages must have been delivered.
func AwaitGrant(ctx context.Context, d *device.Device, from string) {
	for !Must(d.Conversations().Find(from)).Protected.Sending {
		Check(ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}
