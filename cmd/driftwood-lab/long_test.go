//go:build linux && long

package main

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/lab/workload"
)

// TestNamedWorkloads runs each named workload for its whole length, on a network that fits a
// small machine.
func TestNamedWorkloads(t *testing.T) {
	const mostDevices, mostCells, highestRate = 200, 4, 100
	for _, entry := range workload.Catalogue() {
		if entry.Name == "backlog" {
			continue // its size is its point
		}
		t.Run(entry.Name, func(t *testing.T) {
			t.Parallel()
			runNamed(t, entry.Name, []string{
				fmt.Sprint("--devices=", min(entry.Devices, mostDevices)),
				fmt.Sprint("--cells=", min(entry.Cells, mostCells)),
				fmt.Sprint("--rate=", min(entry.Rate, highestRate)),
			}, "--devices-per-process", "50")
		})
	}
}
