package signer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

func date(t time.Time) string { return t.UTC().Format("Mon 2 January 2006, 15:04:05 UTC") }

// String is what a person reads before signing.
func (d *Draft) String() string {
	var out strings.Builder
	r := &d.Roster
	issued := "today "
	if d.signed {
		issued = "issued"
	}
	fmt.Fprintf(&out, "Roster %d of %s\n  %s   %s\n  expires  %s\n", r.Version, r.Network, issued, date(r.Issued), date(r.Expires))
	for _, change := range d.Changes {
		fmt.Fprintf(&out, "  %s\n", change)
	}
	if len(d.Carried) > 0 {
		out.WriteString("It includes these earlier changes, which this signer does not know to be published:\n")
		fmt.Fprintf(&out, "  %s\n", strings.Join(d.Carried, "\n  "))
		out.WriteString("If you have published them, go on. If one was a mistake and is not published, stop, and run 'driftwood-root catch-up --discard' on the live roster.\n")
	} else if len(d.Changes) == 0 {
		out.WriteString("  Nothing else changes.\n")
	}
	for _, warning := range d.Warnings {
		fmt.Fprintf(&out, "Warning: %s\n", warning)
	}
	return out.String()
}

// Compare describes a signed roster as its signer would have, had it followed an earlier one.
func Compare(earlier, b *roster.Bundle) (*Draft, error) {
	if _, err := earlier.Advance(b.Bytes()); err != nil {
		return nil, err
	}
	d := &Draft{Roster: *b.Roster, Changes: b.Roster.Changes(earlier.Roster), Warnings: cautions(earlier.Roster, b.Roster), signed: true}
	if head := b.Head(); head.Generation != earlier.Head().Generation {
		d.Changes = append(d.Changes, fmt.Sprintf("the root is replaced, by key record %d with the fingerprint %s", head.Generation, head.Fingerprint()))
	}
	for _, regression := range b.Roster.Undoes(earlier.Roster) {
		d.Warnings = append(d.Warnings, "It was not signed after version "+fmt.Sprint(earlier.Roster.Version)+": "+regression+".")
	}
	return d, nil
}

// cautions names the changes that are allowed, but costly if they were not meant.
func cautions(old, next *roster.Roster) (warnings []string) {
	warn := func(format string, args ...any) { warnings = append(warnings, fmt.Sprintf(format, args...)) }
	for _, key := range slices.Concat(old.Enrollers, old.RetiredEnrollers) {
		if !slices.Contains(next.Enrollers, key) && !slices.Contains(next.RetiredEnrollers, key) {
			warn("Enroller %s is disowned for good, and every card that it signed is void. To keep them, list it under retired_enrollers.", key)
		}
	}
	if active, retired := holder.Leaving(old, next); len(active) > 0 {
		warn("'driftwood-ops publish' will REFUSE this roster and all that follow it, since devices that enroller %s revoked would work again. "+
			"Retire it, or if its key may be stolen, replace every enroller.", active[0])
	} else if len(retired) > 0 {
		warn("'driftwood-ops publish' will refuse this roster until 'driftwood-ops adopt' has signed again all that enroller %s signed.", retired[0])
	}
	if len(next.Enrollers) == 0 {
		warn("There is no enroller, so no device can join.")
	}
	for _, cell := range old.Cells {
		if left := len(leavers(cell, next)); left > 1 {
			warn("Cell %s loses %d of its 3 relays. Mail that only they hold is lost unless they keep running until 'driftwood-ops status' calls them safe to destroy.", cell.Name, left)
		}
	}
	for _, gone := range old.Removed {
		if gone.Awaited && !slices.ContainsFunc(next.Removed, func(kept roster.Removed) bool { return kept.Key == gone.Key }) {
			warn("Relay %s, removed on %s, is listed no more. If it has not handed over its mail, it never can.", gone.Name, date(gone.At))
		}
	}
	if next.Expires.Before(old.Expires) && !old.Issued.After(next.Issued.Add(roster.ClockSlack)) {
		warn("This roster expires sooner than version %d, which runs until %s.", old.Version, date(old.Expires))
	}
	if next.LettersToMany && !old.LettersToMany && len(old.Cells) > 0 {
		warn("This roster allows letters to many. Every relay and every spare must run release 5.0.0 or later, also a spare that is switched off.")
	}
	warnings = append(warnings, webCautions(old.Web, next.Web)...)
	for _, relay := range barredRelays(next) {
		warn("Browsers refuse the port of relay %s, at %s, so web devices cannot connect there.", relay.Name, relay.Addresses[0])
	}
	users := make(map[string]string)
	for _, cell := range next.Cells {
		for _, relay := range cell.Relays {
			for _, address := range relay.Addresses {
				if other, taken := users[address]; taken && other != relay.Name {
					warn("Relays %s and %s have the same address, %s.", other, relay.Name, address)
				}
				users[address] = relay.Name
				port, _ := strconv.ParseUint(address[strings.LastIndex(address, ":")+1:], 10, 16)
				if taker := next.InnerDoorTaker(relay.Key, roster.InnerPort(uint16(port), next.InnerDoor)); taker != nil {
					warn("Relay %s will have no inner door, since %s has that port. Choose another inner_door.", relay.Name, taker.Name)
				}
			}
		}
	}
	return warnings
}

// DescribeRecord is what a person reads before signing a key record.
func DescribeRecord(r *roster.Record) string {
	var out strings.Builder
	fmt.Fprintf(&out, "Key record %d of %s\n  fingerprint   %s\n  root          %s\n", r.Generation, r.Network, r.Fingerprint(), r.Root)
	fmt.Fprintf(&out, "  next needs    %d of %d successors\n", r.Threshold, len(r.Successors))
	for _, successor := range r.Successors {
		fmt.Fprintf(&out, "  successor     %s\n", successor)
	}
	for _, address := range r.Recovery {
		fmt.Fprintf(&out, "  recovery      %s\n", address)
	}
	fmt.Fprintf(&out, "  longest life  %v\n", r.MaxLife)
	return out.String()
}

// RecordWarnings names the weak points of a key record.
func RecordWarnings(r *roster.Record) (warnings []string) {
	if r.Threshold == len(r.Successors) {
		warnings = append(warnings, "Losing any one successor key leaves no way to replace the root. We recommend 2 of 3.")
	}
	if len(r.Recovery) == 0 {
		warnings = append(warnings, "There is no --recovery URL, so devices that follow a stolen root can be won back only through neighbours and files.")
	}
	return warnings
}
