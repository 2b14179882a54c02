// Echo is a small app on the device library. It answers every message, once, even if it is
// killed at any moment. Give it the folder of a device that has joined:
//
//	go run ./examples/echo DIR
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"

	"tideline.example/driftwood/device"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: echo DIR")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, os.Args[1]); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(ctx context.Context, dir string) error {
	d, err := device.Open(dir, device.Options{})
	if err != nil {
		return err
	}
	defer d.Close()

	// The inbox is the list of work to do: a message is deleted once it has been answered.
	for message, err := range d.Follow(ctx, 0) {
		if err != nil {
			return err
		}
		if message.Unreadable != device.Readable {
			continue // it comes again, at a new position, once an upgrade can read it
		}
		if err := handle(ctx, d, message); err != nil {
			return err
		}
	}
	return nil
}

func handle(ctx context.Context, d *device.Device, message device.Incoming) error {
	if err := answer(ctx, d, message); err != nil {
		return err
	}
	// A disappearing message may have gone by itself.
	if err := d.Delete(ctx, message.Pos); !errors.Is(err, device.ErrNoMessage) {
		return err
	}
	return nil
}

func answer(ctx context.Context, d *device.Device, message device.Incoming) error {
	const prefix = "Got it: "
	if bytes.HasPrefix(message.Body, []byte(prefix)) {
		return nil // or two of these apps would talk for ever
	}
	reply := fmt.Appendf(nil, "%s%.200s", prefix, message.Body)
	for {
		// After a crash between Send and Delete, the key makes the second Send do nothing.
		_, err := d.Send(ctx, message.From, reply, "answer "+message.From+" "+message.ID)
		if !errors.Is(err, device.ErrExpired) {
			return err
		}
		if _, err := d.WaitStatus(ctx, func(s device.Status) bool { return s.CanSend }); err != nil {
			return err
		}
	}
}
