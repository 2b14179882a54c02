package ops

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// ExpiryMargin is how long before a roster expires that the alarm is raised.
	ExpiryMargin = 3 * 24 * time.Hour
	// A relay with less room than this, or a clock further off, needs attention.
	lowRoom = 256 << 20
	farSkew = 10 * time.Minute
)

// ExpiryWarning is empty while the roster has more than ExpiryMargin left.
func ExpiryWarning(version uint64, expires, now time.Time) string {
	const remedy = "sign the next with driftwood-root renew, and publish it"
	switch left := expires.Sub(now); {
	case left <= 0:
		return fmt.Sprintf("roster %d expired %s ago, and devices refuse to send: %s", version, Span(-left), remedy)
	case left < ExpiryMargin:
		return fmt.Sprintf("roster %d expires in %s, and devices will then refuse to send: %s", version, Span(left), remedy)
	}
	return ""
}

// Span writes a length of time in its two largest units.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d >= day:
		return fmt.Sprintf("%d d %d h", d/day, d%day/time.Hour)
	case d >= time.Hour:
		return fmt.Sprintf("%d h %d min", d/time.Hour, d%time.Hour/time.Minute)
	case d >= time.Minute:
		return fmt.Sprintf("%d min", d/time.Minute)
	}
	return fmt.Sprintf("%d s", d/time.Second)
}

// Size writes a number of bytes for people.
func Size(bytes int64) string {
	value, units := float64(bytes), []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"}
	for ; value >= 1024; value /= 1024 {
		units = units[1:]
	}
	if units[0] == "B" || value >= 10 {
		return fmt.Sprintf("%.0f %s", value, units[0])
	}
	return fmt.Sprintf("%.1f %s", value, units[0])
}

// someOf lists the first few names.
func someOf(names []string) string {
	const named = 6
	if len(names) <= named {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:named], ", "), len(names)-named)
}

// Warnings lists what needs an operator, worst first, apart from the cells that are not safe to burn.
func (s *Survey) Warnings() []string { return slices.Concat(s.Alarms(), s.Cautions()) }

// Alarms are the warnings that mail is about to stop, or may be lost or read.
func (s *Survey) Alarms() []string {
	var warnings []string
	if s.Fork != nil {
		warnings = append(warnings, fmt.Sprintf("ALARM: %v", s.Fork))
	}
	var alarmed []string
	for _, relay := range s.Relays {
		if relay.Status.Alarm && !relay.Removed {
			alarmed = append(alarmed, relay.Name)
		}
	}
	if alarmed != nil {
		warnings = append(warnings, fmt.Sprintf("two rosters under one version were seen by %s: the root key may be stolen, or the signer was restored from a backup", someOf(alarmed)))
	}
	if err := s.OtherNetwork(); err != nil {
		warnings = append(warnings, err.Error())
	}
	if s.Bundle.Superseded() {
		warnings = append(warnings, "the root has been replaced, and no relay shows a roster from the new one, so devices refuse to send: publish the file that driftwood-root succeed wrote")
	}
	r := s.Bundle.Roster
	if warning := ExpiryWarning(r.Version, r.Expires, s.Taken); warning != "" {
		warnings = append(warnings, warning)
	}
	if !slices.ContainsFunc(s.Relays, func(r RelayState) bool { return r.Current }) && s.witnessed(func(r RelayState) bool { return r.Up }) {
		warnings = append(warnings, fmt.Sprintf("no relay that answers holds roster %d, so its expiry is not the network's: publish it, or give the live one", r.Version))
	}
	if lead := s.DatedAhead(); lead > 0 {
		warnings = append(warnings, fmt.Sprintf("roster %d is dated %s in the future, so devices will refuse to send before it says: "+
			"set the signer's clock, sign the next with driftwood-root renew --new-clock-epoch, and publish it", r.Version, Span(lead)))
	}
	warnings = slices.Concat(warnings, s.LostStores(), s.Undelivering(), s.LackingCards())
	if copied := s.CopiedDevices(); copied > 0 {
		warnings = append(warnings, fmt.Sprintf("devices that run on two machines, so that each copy misses mail: %d. driftwood-ops devices names them. Stop each second copy or, if it is not its owner's, replace the device. This ends within an hour of that", copied))
	}
	return warnings
}

// Cautions are the other warnings.
func (s *Survey) Cautions() []string {
	warnings := append(s.cuts(), s.tooOldForMany()...)
	for _, relay := range s.Relays {
		if relay.Up && !relay.Removed {
			warnings = append(warnings, relay.warnings()...)
		}
	}
	return warnings
}

// CopyingAcks names the relays of a safe cell that have yet to copy a cellmate's acks.
func (s *Survey) CopyingAcks(cell int) (names []string) {
	seats := s.Seats(cell)
	for _, relay := range seats {
		awaited := func(mate RelayState) bool {
			return mate.Current && slices.Contains(mate.Status.CopyingAnswers, relay.Name)
		}
		if s.Cells[cell].Safe && slices.ContainsFunc(seats, awaited) {
			names = append(names, relay.Name)
		}
	}
	return names
}

// cuts names, for each cell, the relays that it cannot reach although they answer the operator.
func (s *Survey) cuts() (warnings []string) {
	for i := range s.Cells {
		var from, to []string
		for _, relay := range s.Seats(i) {
			cut := slices.DeleteFunc(slices.Clone(relay.Status.Unreachable), func(name string) bool { return !s.Relay(name).Up })
			if len(cut) > 0 {
				from, to = append(from, relay.Name), append(to, cut...)
			}
		}
		if from != nil {
			warnings = append(warnings, fmt.Sprintf("%s cannot reach %s, though this machine can: mail between them takes a longer way, if there is one",
				someOf(from), someOf(slices.Compact(slices.Sorted(slices.Values(to))))))
		}
	}
	return warnings
}

// LackingCards warns of the cells that say that they lack first cards. They may be waiting for cells that the roster no longer lists.
func (s *Survey) LackingCards() []string {
	var waiting []string
	for i, cell := range s.Cells {
		lacking, stocked := 0, 0
		for _, r := range s.Seats(i) {
			switch {
			case r.Up && !r.Status.LacksCards:
				stocked++
			case r.Up && r.Status.Ready && !r.Status.LacksRecords:
				lacking++
			}
		}
		if lacking > stocked {
			waiting = append(waiting, cell.Name)
		}
	}
	if waiting == nil {
		return nil
	}
	return []string{fmt.Sprintf("the relays of %s deliver mail, and cannot yet say who is enrolled: if that lasts, bring back the relays that are down or, "+
		"if they are gone, run driftwood-ops republish at every desk, and at the last with --last-desk", strings.Join(waiting, ", "))}
}

// Undelivering names the cells that have caught up and may still deliver nothing, since their relays do not
// know who is revoked. Where two say so, the third's word is not enough: it may be the cell's liar.
func (s *Survey) Undelivering() (warnings []string) {
	for i, cell := range s.Cells {
		waiting, knowing := 0, 0
		for _, r := range s.Seats(i) {
			switch {
			case r.Up && !r.Status.LacksRecords:
				knowing++
			case r.Up && r.Status.Ready:
				waiting++
			}
		}
		if waiting <= knowing {
			continue
		}
		delivers := "delivers none"
		if knowing > 0 {
			delivers = "delivers through one relay at most"
		}
		warnings = append(warnings, fmt.Sprintf("cell %s saves no mail and %s, until its relays learn who is revoked: "+
			"bring back or burn any of them that is down and, if the network has no other cell that knows, run driftwood-ops republish at every desk, and at the last with --last-desk", cell.Name, delivers))
	}
	return warnings
}

// LostStores names the relays that may lack saved mail, and says what to do.
func (s *Survey) LostStores() (warnings []string) {
	for _, relay := range s.Relays {
		if relay.Up && !relay.SafeToDestroy && !relay.WrittenOff && !relay.Excused() {
			warnings = append(warnings, relay.storeWarnings()...)
		}
	}
	return warnings
}

// StillHandsOn reports a removed relay that has mail which its heirs may lack. One that has not heard of
// its removal may call itself settled, and has handed on nothing.
func (r RelayState) StillHandsOn() bool {
	return r.Removed && !(r.Current && (r.Status.Settled || r.Status.OnLostStores))
}

func (r RelayState) storeWarnings() (warnings []string) {
	if r.Status.Copied {
		warnings = append(warnings, r.Name+" runs on two machines, from copies of one folder, and each has mail that the other lacks: stop one and restart the other or, if one is not yours, burn it")
	}
	switch {
	case r.lostStore() && r.StillHandsOn():
		warnings = append(warnings, fmt.Sprintf("%s found its store emptied or rolled back at %s, so it may lack saved mail. "+
			"It has yet to hand on what it does hold, which a write-off would give up too: let it finish first", r.Name, r.Status.LostStore.Format(time.RFC3339)))
	case r.lostStore():
		warnings = append(warnings, fmt.Sprintf("%s found its store emptied or rolled back, or another of its stores unmerged, at %s, so it may lack saved mail. Two sound cellmates refill it by themselves. "+
			"If that does not end this, bring its disk back with driftwood-relay merge, or give up what only that holds with driftwood-ops status --write-off %[1]s", r.Name, r.Status.LostStore.Format(time.RFC3339)))
	}
	return warnings
}

func (r RelayState) warnings() (warnings []string) {
	if r.Status.Room < lowRoom {
		warnings = append(warnings, fmt.Sprintf("%s has only %s of disk left", r.Name, Size(r.Status.Room)))
	}
	if r.Skew.Abs() > farSkew {
		warnings = append(warnings, fmt.Sprintf("the clocks of %s and of this machine differ by %s", r.Name, Span(r.Skew.Abs())))
	}
	return warnings
}
