package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/dustin/go-humanize"

	"tideline.example/driftwood/device"
)

func startLending(d *device.Device, bytesADay int64, log *slog.Logger) error {
	if _, err := d.Camp().Code(); bytesADay > 0 && errors.Is(err, device.ErrNoCamp) {
		log.Warn("nobody can borrow this device's uplink until it is in a camp: see driftwood camp")
	}
	return d.Lend(bytesADay)
}

func printLending(l device.Lending) {
	if l.Cap == 0 {
		return
	}
	fmt.Printf("lending    %s of %s used today\n", humanize.Bytes(uint64(l.Used)), humanize.Bytes(uint64(l.Cap)))
	for _, b := range l.Borrowers {
		fmt.Printf("           %s by %s\n", humanize.Bytes(uint64(b.Used)), b.Name)
	}
}
