package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

type devicesCommand struct {
	deskFlags
	jsonFlag
	Behind uint64 `placeholder:"VERSION" help:"List only the devices that two relays have not seen with this roster or a newer one." xor:"which"`
	Count  bool   `help:"Print only how many devices hold each roster, as the relays count them." xor:"which"`
}

func (*devicesCommand) Help() string {
	return "Relays name devices only to an active enroller, so this needs an enroller's folder.\n\n" +
		cli.Example("driftwood-ops devices --dir desk --roster v48.roster --behind 48")
}

type deviceLine struct {
	Name      string    `json:"name"`
	Cell      string    `json:"cell"`
	Version   uint64    `json:"version"`
	Seen      time.Time `json:"seen,omitzero"`
	Connected bool      `json:"connected"`
	Witnesses int       `json:"witnesses"`
	Copied    bool      `json:"copied,omitzero"`
	Unadopted bool      `json:"unadopted,omitzero"`
	Earlier   bool      `json:"seen_by_former_relays,omitzero"`
	Release   int       `json:"release,omitzero"`
}

func (c *devicesCommand) Run(ctx context.Context) error {
	e, err := c.open(ctx)
	if err != nil {
		return err
	}
	if c.Count {
		return c.count(ctx, e.reporting("Counting devices"), e.bundle)
	}
	census, missed := c.list(ctx, e.reporting("Listing devices"), e.bundle)
	devices := census.Devices
	if c.Behind > 0 {
		devices = census.Behind(c.Behind)
	}
	out := newTable(c.JSON, "DEVICE", "CELL", "ROSTER", "LAST SEEN", "RELEASE")
	for _, d := range devices {
		version, seen := fmt.Sprint(d.Version), moment(d.Seen)
		if d.Version == 0 {
			version, seen = "-", "unheard from"
		} else if d.Connected {
			seen = "connected, heard " + seen
		} else if d.Earlier {
			version, seen = "at least "+version, seen+" by its former relays, and perhaps since"
		}
		if d.Witnesses == 1 {
			version += ", says one relay"
		}
		if d.Standing != wire.Enrolled {
			seen += "; " + d.StandingInWords()
		}
		_, copied := slices.BinarySearch(census.Copied, d.Name)
		out.row(deviceLine{d.Name, d.Cell, d.Version, d.Seen, d.Connected, d.Witnesses, copied, d.Standing == wire.Unadopted, d.Earlier, d.Release}, d.Name, d.Cell, version, seen, release(d.Release))
	}
	err = out.flush()
	remarkAdoption(census)
	remarkReleases(devices)
	if census.Copied != nil {
		cli.Remarkf("Warning: on two machines at once: %s.", strings.Join(census.Copied, ", "))
	}
	if missed != nil {
		missed = fmt.Errorf("the list is incomplete: %w", missed)
	}
	return errors.Join(err, missed)
}

func (c *devicesCommand) list(ctx context.Context, client ops.Client, b *roster.Bundle) (*ops.Census, error) {
	if c.Behind > 0 {
		return client.SomeDevices(ctx, b, ops.Choice{Behind: c.Behind})
	}
	return client.Devices(ctx, b)
}

type shareLine struct {
	Version   uint64 `json:"version"`
	Devices   int    `json:"devices"`
	Connected int    `json:"connected"`
}

func (c *devicesCommand) count(ctx context.Context, client ops.Client, b *roster.Bundle) error {
	counts, missed := client.Count(ctx, b, wire.CensusRequest{})
	out := newTable(c.JSON, "ROSTER", "DEVICES", "CONNECTED")
	for _, share := range counts.Shares {
		version := fmt.Sprint(share.Version)
		if share.Version == 0 {
			version = "unheard from"
		}
		out.row(shareLine(share), version, fmt.Sprint(share.Devices), fmt.Sprint(share.Connected))
	}
	if missed != nil {
		missed = fmt.Errorf("the count is incomplete: %w", missed)
	}
	return errors.Join(out.flush(), missed)
}

func remarkAdoption(census *ops.Census) {
	for _, share := range census.Adoption() {
		part := fmt.Sprintf("%d of %s", share.Devices, count(census.Total(), "device"))
		if share.Version == 0 {
			cli.Remarkf("Unheard from by their present relays: %s.", part)
		} else {
			cli.Remarkf("Roster %d: %s, %d connected now.", share.Version, part, share.Connected)
		}
	}
}

func release(major int) string {
	if major == 0 {
		return "-"
	}
	return strconv.Itoa(major)
}

func remarkReleases(devices []ops.Device) {
	runs := make(map[int]int)
	for _, d := range devices {
		runs[d.Release]++
	}
	delete(runs, 0)
	for _, major := range slices.Sorted(maps.Keys(runs)) {
		cli.Remarkf("Release %d: %s.", major, count(runs[major], "listed device"))
	}
}
