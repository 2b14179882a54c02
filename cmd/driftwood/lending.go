package main

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"tideline.example/driftwood/device"
)

func printLending(l device.Lending) {
	if l.Cap == 0 {
		return
	}
	fmt.Printf("lending    %s of %s used today\n", humanize.Bytes(uint64(l.Used)), humanize.Bytes(uint64(l.Cap)))
	for _, b := range l.Borrowers {
		fmt.Printf("           %s by %s\n", humanize.Bytes(uint64(b.Used)), b.Name)
	}
}
