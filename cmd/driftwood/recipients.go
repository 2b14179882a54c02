package main

import (
	"strings"

	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
)

// readRecipients reads the file of --to-file.
func readRecipients(path string) (map[string]bool, error) {
	return cli.ReadAs(path, 8<<20, func(data []byte) (map[string]bool, error) {
		names, leavers, err := staff.ReadNames(data)
		remarkLeavers(leavers)
		return names, err
	})
}

// remarkLeavers names them all, since one whose row is only out of date would be missed in a roll call.
func remarkLeavers(names []string) {
	if len(names) > 0 {
		cli.Remarkf("Warning: left out those whom the list marks as having left: %s.", strings.Join(names, ", "))
	}
}
