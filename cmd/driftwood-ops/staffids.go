package main

import (
	"fmt"
	"strings"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type renumberedFlag struct {
	Renumbered bool `help:"Everyone whose id has changed is the same person, and no namesake."`
}

// checkStaffIDs refuses a list in which a name has passed to a namesake. given says which names to look at, and is told
// whether the desk has the name's id.
func checkStaffIDs(dir string, b *roster.Bundle, list *staff.List, given func(name string, hasID bool) bool) error {
	if len(list.IDs()) == 0 {
		return nil
	}
	employees, err := desk.Employees(desk.Dir(dir), b)
	if err != nil {
		return err
	}
	known, synced := make(map[string]string), make(map[string]string)
	for _, e := range employees {
		if known[e.Name] = e.ID; e.Synced && !e.Left {
			synced[e.ID] = e.Name
		}
	}
	for _, p := range list.People {
		if name := synced[p.ID]; name != "" && known[p.Name] != p.ID {
			return fmt.Errorf("line %d: the person with the id %s has the name %s, and not %s: give the people.csv that driftwood-ops sync wrote", p.Line(), text.Safe(p.ID), name, p.Name)
		}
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
	var employees []desk.Employee
	for name, id := range list.IDs() {
		if wanted[name] {
			employees = append(employees, desk.Employee{Name: name, ID: id})
		}
	}
	return e.NoteEmployees(e.bundle, employees)
}

func remarkLeavers(list *staff.List) {
	if len(list.Left) > 0 {
		cli.Remarkf("Passed over %s that the list marks as having left.", count(len(list.Left), "row"))
	}
	if both := list.Returners(); len(both) > 0 {
		cli.Remarkf("Warning: kept those whom it also has as present staff: %s. If one has left, delete her other row.", strings.Join(both, ", "))
	}
}
