package hrsync

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
)

// This file gives ids to names. A name keeps its id for good, so that no newcomer gets a leaver's mail or teams.

// linkAll goes from the surest ground to the weakest: the column "device", a name that was drawn for the id, and the spelling.
func (p *planner) linkAll() {
	lines := make(map[string]int)
	for _, row := range p.rows {
		if earlier := lines[row.Name]; earlier > 0 {
			p.doubt(row, "the device %s is also that of line %d", row.Name, earlier)
		} else if row.Name != "" {
			lines[row.Name] = row.Line()
			p.linkNamed(row)
		}
	}
	p.index()
	ids := make(map[string]bool, len(p.export.Employees))
	for _, row := range p.export.Employees {
		ids[row.ID] = true
	}
	spellers := make(map[string][]staff.Employee)
	for _, row := range p.rows {
		p.checkVacated(row)
		p.linkDrawn(row)
		// A name whose id still has a row does not pass to a namesake.
		e := p.byName[row.Spelled]
		switch isFree := len(p.byID[row.ID]) == 0 && lines[row.Spelled] == 0 && (e == nil || p.Renumbered && !ids[e.ID]); {
		case isFree && p.Present[row.Spelled]:
			spellers[row.Spelled] = append(spellers[row.Spelled], row)
		case isFree && p.Enrolled[row.Spelled] && !p.Reserved[row.Spelled] && !row.Left && (e == nil || !e.Left):
			// Its mail and its teams wait for its next phone, so a spelling is not enough, even with --link.
			p.doubt(row, `%s is revoked, and has no id. If it belongs to %s, write it in her row, in a column headed "device". If not, give her another name there`, row.Spelled, row.DisplayName)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(spellers)) {
		switch rows := spellers[name]; {
		case len(rows) > 1:
			p.doubt(rows[0], `%s may belong to this person, or to the one in line %d: write it in her row, in a column headed "device"`, name, rows[1].Line())
		case !p.Link:
			p.doubt(rows[0], `%s has no id yet. If it belongs to %s, add --link. If not, revoke it, or give this person another name in a column headed "device"`, name, rows[0].DisplayName)
		default:
			p.link(name, rows[0], "by its spelling")
		}
	}
	p.index()
}

// passOverSilent leaves out the rows whose names' cells do not answer, but for the leavers whom the desk knows. Those are
// revoked whatever it last heard of them.
func (p *planner) passOverSilent() {
	if p.rows = p.export.Employees; p.IsSilent == nil {
		return
	}
	p.Present = maps.Clone(p.Present)
	p.rows = slices.DeleteFunc(slices.Clone(p.rows), func(row staff.Employee) bool {
		known := p.byID[row.ID]
		if row.Left && known != nil {
			for _, e := range known {
				p.Present[e.Name] = p.Present[e.Name] || p.IsSilent(e.Name) && !e.Left
			}
			return false
		}
		if row.Left && p.Present[row.Name] || !slices.ContainsFunc(p.namesFor(row), p.IsSilent) {
			return false
		}
		for _, e := range known {
			p.listed[e.Name] = true
		}
		p.listed[row.Name] = true
		p.LacksStaff = p.LacksStaff || !row.Left && !slices.ContainsFunc(known, func(e *desk.Employee) bool { return e.Synced && !e.Left })
		p.Waiting++
		return true
	})
}

// namesFor lists the names that a row has, or may get.
func (p *planner) namesFor(row staff.Employee) (names []string) {
	if row.Name != "" {
		return []string{row.Name}
	}
	for _, e := range p.byID[row.ID] {
		if !e.Left {
			names = append(names, e.Name)
		}
	}
	if names != nil {
		return names
	}
	if row.Spelled != "" && (p.Link || len(p.Network.Employees) == 0 || p.Present[row.Spelled]) {
		names = append(names, row.Spelled)
	}
	for spell := 0; ; spell++ {
		name := p.Draw(row.ID, spell)
		names = append(names, name)
		if _, met := p.Present[name]; !met && p.byName[name] == nil {
			return names
		}
	}
}

// checkVacated keeps a renumbered row from also speaking for the last bearer of its id.
func (p *planner) checkVacated(row staff.Employee) {
	for _, e := range p.byID[row.ID] {
		if p.renumbered[row.Name] && e.Name != row.Name && p.holdings(e) != nil {
			p.doubt(row, `the id %s is still that of %s (%s): write that name in her own row, in the column "device", or revoke it`, row.ID, e.Name, e.DisplayName)
		}
	}
}

func (p *planner) index() {
	p.byID = make(map[string][]*desk.Employee, len(p.byName))
	for _, name := range slices.Sorted(maps.Keys(p.byName)) {
		e := p.byName[name]
		p.byID[e.ID] = append(p.byID[e.ID], e)
	}
}

func (p *planner) linkNamed(row staff.Employee) {
	e := p.byName[row.Name]
	_, met := p.Present[row.Name]
	working := slices.IndexFunc(p.byID[row.ID], func(e *desk.Employee) bool { return p.Present[e.Name] })
	switch {
	case e != nil && e.ID == row.ID:
	case p.Reserved[row.Name]:
		p.doubt(row, "%s is a duty address or a further device, and no person's name", row.Name)
	case e != nil && !p.Renumbered:
		p.doubt(row, "%s was given to the person with the id %s. If this is the same person, add --renumbered, and if not, leave her device empty", row.Name, e.ID)
	case met || e != nil:
		p.renumbered[row.Name] = e != nil
		p.link(row.Name, row, "")
	case row.Left:
	case working >= 0:
		p.doubt(row, "the id %s has the name %s, which cannot change to %s", row.ID, p.byID[row.ID][working].Name, row.Name)
	default:
		p.add(row.Name, row)
	}
}

// linkDrawn finds the names that a copy of this desk has given out, as before a restore.
func (p *planner) linkDrawn(row staff.Employee) {
	for spell := 0; ; spell++ {
		name := p.Draw(row.ID, spell)
		if _, met := p.Present[name]; !met && p.byName[name] == nil {
			return
		} else if p.byName[name] == nil {
			e := p.link(name, row, "by a copy of this desk")
			e.Told = false // only the copy can redeem its invitation
			p.byID[row.ID] = append(p.byID[row.ID], e)
		}
	}
}

func (p *planner) link(name string, row staff.Employee, how string) *desk.Employee {
	e := p.byName[name]
	if e == nil {
		e = p.add(name, row)
	}
	e.ID, e.Told = row.ID, true
	p.Steps = append(p.Steps, Step{Link, name, row.ID, row.DisplayName, how})
	return e
}

func (p *planner) add(name string, row staff.Employee) *desk.Employee {
	p.byName[name] = &desk.Employee{Name: name, ID: row.ID}
	return p.byName[name]
}

func (p *planner) unusedName(id string) string {
	for spell := 0; ; spell++ {
		if name := p.Draw(id, spell); p.byName[name] == nil {
			return name
		}
	}
}
