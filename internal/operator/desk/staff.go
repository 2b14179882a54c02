package desk

import (
	"errors"
	"fmt"
	"math"
	"time"

	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An Employee is the person to whom this desk takes a name to belong.
type Employee struct {
	Name, ID     string
	DisplayName  string // it is kept in the name's entry, so NoteEmployees leaves it alone
	Job, Station string
	Teams        []string
	HiredIn      string // the year, if an export has given it
	Synced       bool   // otherwise only her id is known
	Left         bool
	Told         bool // an invitation has been written out for her, or she needed none

	namedAt time.Time // the date of her display name
}

// Code lists the fields of her row.
func (e *Employee) Code(c *wire.Coder) {
	c.String(&e.Job, math.MaxInt32)
	c.String(&e.Station, math.MaxInt32)
	wire.List(c, &e.Teams, math.MaxInt32, func(name *string, c *wire.Coder) { c.String(name, math.MaxInt32) })
	c.Flags(&e.Synced, &e.Left, &e.Told)
	if c.More() {
		c.String(&e.HiredIn, math.MaxInt32)
	}
}

// Employees lists, in order, the names whose bearers have an id.
func Employees(folder Folder, b *roster.Bundle) (all []Employee, err error) {
	err = inspect(folder, b, func(l *ledger) error {
		names := l.names(staffPrefix)
		l.expect(len(names))
		for _, name := range names {
			entry := l.entry(name)
			e := Employee{Name: name, ID: string(l.get(staffPrefix + name)), DisplayName: entry.displayName, namedAt: entry.namedAt}
			l.decode(employeePrefix+name, &e)
			all = append(all, e)
		}
		return nil
	})
	return all, err
}

// NoteEmployees keeps some names' ids, so that a namesake in a later list cannot pass for their bearers, and all else of those that are synced.
func (d *Desk) NoteEmployees(b *roster.Bundle, employees []Employee) error {
	return transact(d.folder, b, func(l *ledger) error {
		l.expect(len(employees))
		for _, e := range employees {
			if l.set(staffPrefix+e.Name, []byte(e.ID)); e.Synced {
				l.set(employeePrefix+e.Name, wire.Marshal(nil, &e))
			}
		}
		return nil
	})
}

// ErrLeft reports a name whose bearer sync has seen leave.
var ErrLeft = errors.New(`it is a leaver's name, which is not given out again. If she is back, sync an export that has her, with that name in a column headed "device"`)

func (l *ledger) hasLeft(name string) bool {
	var e Employee
	return l.decode(employeePrefix+name, &e) && e.Left
}

// DrawName returns a name for an employee's first, second or later spell. It tells a relay nothing of her. Every copy
// of the desk draws the same, so one that was restored still finds her.
func (d *Desk) DrawName(id string, spell int) string {
	return staff.DrawName(d.derive("driftwood drawn name 1", fmt.Appendf(nil, "%d %s", spell, id)))
}
