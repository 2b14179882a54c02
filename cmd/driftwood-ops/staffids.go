package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/roster"
)

type renumberedFlag struct {
	Renumbered bool `help:"Everyone whose id has changed is the same person, and no namesake."`
}

// checkStaffIDs refuses a list in which a name has passed to a namesake. given says which names to look at, and is told
// whether the desk has the name's id.
func checkStaffIDs(dir string, b *roster.Bundle, list *staff.List, given func(name string, hasID bool) bool) error {
	ids := list.IDs()
	if len(ids) == 0 {
		return nil
	}
	known, err := desk.StaffIDs(desk.Dir(dir), b, slices.Collect(maps.Keys(ids)))
	if err != nil {
		return err
	}
	if err := list.CheckIDs(known, func(name string) bool { return given(name, known[name] != "") }); err != nil {
		return fmt.Errorf("%w\nIf that is a namesake, give the newcomer another name in a column headed \"device\", and run leavers --revoke. "+
			"If it is the same person, run leavers or invite with --renumbered", err)
	}
	return nil
}

func withID(_ string, hasID bool) bool { return hasID }

// noteStaffIDs keeps the list's ids of some of its names.
func (e *enroller) noteStaffIDs(list *staff.List, wanted map[string]bool) error {
	ids := list.IDs()
	maps.DeleteFunc(ids, func(name, _ string) bool { return !wanted[name] })
	return e.NoteStaffIDs(e.bundle, ids)
}

func remarkLeavers(list *staff.List) {
	if len(list.Left) > 0 {
		cli.Remarkf("Passed over %s that the list marks as having left.", count(len(list.Left), "row"))
	}
	if both := list.Returners(); len(both) > 0 {
		cli.Remarkf("Warning: kept those whom it also has as present staff: %s. If one has left, delete her other row.", strings.Join(both, ", "))
	}
}
