package main

import (
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/roster"
)

type showCommand struct {
	Roster string `arg:"" help:"A roster file."`
	JSON   bool   `name:"json" xor:"form" help:"Print one JSON object."`
	Plan   bool   `xor:"form" help:"Print the plan, to change and give to 'sign'."`
	Since  string `xor:"form" placeholder:"FILE" help:"Print only what has changed since this earlier roster."`
}

func (*showCommand) Help() string {
	return cli.Example("driftwood-root show v49.roster", "driftwood-root show v49.roster --since v48.roster", "driftwood-root show v49.roster --plan > network.toml")
}

func (c *showCommand) Run() error {
	b, err := cli.ReadRoster(c.Roster)
	if err != nil {
		return err
	}
	if b.Superseded() {
		cli.Remarkf("Warning: key record %d has replaced the root that signed this roster.", b.Head().Generation)
	}
	switch {
	case c.Plan:
		_, err = fmt.Print(signer.PlanOf(b.Roster))
		return err
	case c.Since != "":
		return c.showChanges(b)
	case c.JSON:
		return showJSON(b)
	}
	return showText(b)
}

func (c *showCommand) showChanges(b *roster.Bundle) error {
	earlier, err := cli.ReadRoster(c.Since)
	if err != nil {
		return err
	}
	draft, err := signer.Compare(earlier, b)
	if err != nil {
		return fmt.Errorf("%s and %s: %w", c.Since, c.Roster, err)
	}
	_, err = fmt.Print(draft)
	return err
}

func showJSON(b *roster.Bundle) error {
	r, head := b.Roster, b.Head()
	return cli.JSON(os.Stdout, map[string]any{
		"network": r.Network, "fingerprint": b.Fingerprint(), "version": r.Version, "sum": fmt.Sprintf("%x", b.Sum()),
		"issued": r.Issued, "expires": r.Expires, "clock_epoch": r.ClockEpoch,
		"cells": r.Cells, "removed": list(r.Removed), "mirrors": list(r.Mirrors),
		"certificate_authority": r.Web.Authority, "site": r.Web.Site, "push_services": list(r.Web.PushHosts()), "inner_door": r.InnerDoor, "letters_to_many": r.LettersToMany,
		"enrollers": list(r.Enrollers), "retired_enrollers": list(r.RetiredEnrollers),
		"former_enrollers": list(r.FormerEnrollers), "former_relays": list(r.FormerRelays),
		"generation": head.Generation, "root": head.Root, "threshold": head.Threshold, "successors": head.Successors,
		"recovery": list(head.Recovery), "max_life_seconds": int64(head.MaxLife / time.Second),
	})
}

// list makes an empty list print as one, not as null.
func list[T any](items []T) []T { return append([]T{}, items...) }

func showText(b *roster.Bundle) error {
	r := b.Roster
	left := "expired"
	if wait := time.Until(r.Expires); wait > 0 {
		left = "in " + wait.Round(time.Second).String()
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Roster %d of %s\n  network fingerprint\t%s\n", r.Version, r.Network, b.Fingerprint())
	fmt.Fprintf(w, "  issued\t%s\n  expires\t%s (%s)\n", r.Issued.Format(time.RFC3339), r.Expires.Format(time.RFC3339), left)
	fmt.Fprintf(w, "  clock epoch\t%d\n", r.ClockEpoch)
	for _, mirror := range r.Mirrors {
		fmt.Fprintf(w, "  mirror\t%s\n", mirror)
	}
	if r.Web.Authority != "" {
		fmt.Fprintf(w, "  certificate authority\t%s\n", r.Web.Authority)
	}
	if r.Web.Site != "" {
		fmt.Fprintf(w, "  site\t%s\n", r.Web.Site)
	}
	if r.LettersToMany {
		fmt.Fprintf(w, "  letters to many\tgo up once\n")
	}
	if r.Web.Push != "" {
		fmt.Fprintf(w, "  push services\t%s\n", r.Web.Push)
	}
	if r.InnerDoor != 0 {
		fmt.Fprintf(w, "  inner door\t%d ports above each relay's\n", r.InnerDoor)
	}
	for _, key := range r.Enrollers {
		fmt.Fprintf(w, "  enroller\t%s\n", key)
	}
	for _, key := range r.RetiredEnrollers {
		fmt.Fprintf(w, "  retired enroller\t%s\n", key)
	}
	fmt.Fprintln(w, "Cells")
	for _, cell := range r.Cells {
		for _, relay := range cell.Relays {
			fmt.Fprintf(w, "  %s\t%s\t%s\t%s\n", cell.Name, relay.Name, relay.Key, strings.Join(relay.Addresses, " "))
		}
	}
	if len(r.Removed) > 0 {
		fmt.Fprintln(w, "Removed")
	}
	for _, gone := range r.Removed {
		fmt.Fprintf(w, "  %s\t%s\t%s\tby version %d\n", gone.Cell, gone.Name, gone.Key, gone.Version)
	}
	fmt.Fprint(w, signer.DescribeRecord(b.Head()))
	return w.Flush()
}
