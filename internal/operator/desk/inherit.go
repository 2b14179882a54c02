package desk

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Adopt gives devices their cards. All else that an enroller kept or told them is taken over here.

// Papers are what a desk's ledger has besides records.
type Papers struct {
	staff   map[string]staffRows
	names   map[string]naming
	duty    map[string]dutyRow // of those who have their own
	shared  map[string][]byte  // the settings, by their rows
	tenures map[string][]tenure
	orders  map[string]order

	newestSetting uint64 // the highest serial that the desk had seen
}

type staffRows struct{ id, employee []byte }

type naming struct {
	text    string
	at      time.Time
	doubted bool
}

// ReadPapers is like ReadBackup: it needs no key, changes nothing and checks no signature.
func ReadPapers(folder Folder, b *roster.Bundle) (*Papers, error) {
	p := &Papers{
		staff: make(map[string]staffRows), names: make(map[string]naming), duty: make(map[string]dutyRow), shared: make(map[string][]byte),
		orders: make(map[string]order),
	}
	return p, inspect(folder, b, func(l *ledger) error {
		names := l.names(entryPrefix)
		l.expect(len(names))
		// Its records are judged as that desk judged them, whatever has become of their enrollers.
		then := l.history().Widen(b.Roster)
		p.tenures = l.unmarkedTenures()
		for _, name := range names {
			e := l.entry(name)
			if e.displayName != "" || !e.namedAt.IsZero() {
				p.names[name] = naming{e.displayName, e.namedAt, e.doubted}
			}
			if marked := tenuresIn(e.read(then).Records()); marked != nil {
				p.tenures[name] = append(p.tenures[name], marked...)
			}
		}
		for _, name := range l.names(staffPrefix) {
			p.staff[name] = staffRows{l.get(staffPrefix + name), l.employeeForHeir(name, then)}
		}
		for _, of := range slices.DeleteFunc(l.names(dutyPrefix), func(of string) bool { return of == Everyone }) {
			p.duty[of], _ = l.dutyRow(of)
		}
		for _, s := range settings {
			p.shared[s.row] = l.get(s.row)
		}
		for _, name := range l.names(orderPrefix) {
			p.orders[name], _ = l.order(name)
		}
		p.newestSetting = l.entry(settingsName).read(then).Serial
		return nil
	})
}

// employeeForHeir is a person's row for a desk that cannot redeem this one's invitations, and so owes her another if she has not joined.
func (l *ledger) employeeForHeir(name string, then *roster.Roster) []byte {
	var e Employee
	if !l.decode(employeePrefix+name, &e) {
		return nil
	}
	e.Told = e.Told && !l.entry(name).read(then).MayBeInvited()
	return wire.Marshal(nil, &e)
}

// A Succession is what Inherit has come to.
type Succession struct {
	Outcomes    []Outcome // of the devices whose nameplates another enroller had signed
	Revocations []Outcome // as from Republish, if the papers owed the revocation of a person
	Unnamed     []string  // the devices whose display names this desk cannot vouch for
	NoButton    []string  // those whose help button or directory still rests on an enroller that is not active
	// A disowned enroller changed the duty addresses or the directory after the papers were copied, for the operator or for a thief.
	SettingsInDoubt bool
	DutyInDoubt     []string // likewise, the people to whom it gave duty addresses of their own
}

// Inherit follows Adopt. It takes over what the ledger lacks of another desk's papers, which may be nil, and signs
// again the nameplates of the enrollers that are not active.
func (d *Desk) Inherit(ctx context.Context, b *roster.Bundle, papers *Papers) (*Succession, error) {
	if err := d.checkAccepted(b.Roster); err != nil {
		return nil, err
	}
	s, failure := new(Succession), error(nil)
	if papers != nil {
		failure = d.takePapers(ctx, b, papers, s)
	}
	var names []string
	var unclaimed map[string][]tenure
	err := transact(d.folder, b, func(l *ledger) error {
		all := l.names(entryPrefix)
		l.expect(len(all))
		counting, void := make(map[string][]tenure), make(map[string][]tenure)
		for _, name := range all {
			e := l.entry(name)
			if n := e.read(b.Roster); tenuresIn(e.records) != nil {
				counting[name], void[name] = tenuresIn(n.Records()), tenuresIn(n.Void.Records())
			}
			if e.lapsingPlate(b.Roster) != nil {
				// After a disowning, a display name that was changed or withdrawn since the backup must not come back.
				if n := e.read(b.Roster); e.lastNaming(b.Roster).IsZero() && lastNamingIn(n.Void.Records()).After(e.namedAt) {
					e.doubted = true
					l.putEntry(e)
				}
				names = append(names, name)
			}
		}
		unclaimed = l.unclaimed(l.lastingTenures(void), counting)
		return nil
	})
	if err == nil {
		err = d.markTenures(ctx, b, unclaimed)
	}
	if err == nil && names != nil {
		s.Outcomes, err = d.signNameplates(ctx, b, names, func(c *command, l *ledger, e *entry) error {
			if keepWhatIsUnknown(c, l, e) != nil {
				return errLeftAlone
			}
			return nil
		})
	}
	if err == nil && papers != nil && len(papers.orders) > 0 {
		s.Revocations, err = d.Republish(ctx, b)
	}
	if err != nil {
		return nil, errors.Join(failure, err)
	}
	return s, errors.Join(failure, inspect(d.folder, b, func(l *ledger) error {
		l.expect(len(names))
		for _, name := range names {
			e := l.entry(name)
			if e.lacksProfile(b.Roster) {
				s.NoButton = append(s.NoButton, name)
			}
			if e.isNameInDoubt(b.Roster) {
				s.Unnamed = append(s.Unnamed, name)
			}
			n := e.read(b.Roster)
			row, found := l.dutyRow(addressOf(name, n))
			if at, isMarked := newestOwnDuty(n.Void.Records()); isMarked && (!found || at.After(row.setAt)) {
				s.DutyInDoubt = append(s.DutyInDoubt, name)
			}
		}
		return nil
	}))
}

func (d *Desk) takePapers(ctx context.Context, b *roster.Bundle, p *Papers, s *Succession) error {
	var unshared []setting
	var tenures map[string][]tenure
	err := transact(d.folder, b, func(l *ledger) error {
		l.expect(len(p.names) + len(p.staff))
		l.takeStaff(p.staff)
		for _, name := range slices.Sorted(maps.Keys(p.names)) {
			if e, theirs := l.entry(name), p.names[name]; theirs.at.After(e.namedAt) || e.doubted && !theirs.doubted && !lastNamingIn(e.read(b.Roster).Void.Records()).After(theirs.at) {
				e.displayName, e.namedAt, e.doubted = theirs.text, later(e.namedAt, theirs.at), theirs.doubted
				l.putEntry(e)
			}
		}
		for of, theirs := range p.duty {
			if own, found := l.dutyRow(of); !found || theirs.setAt.After(own.setAt) {
				l.set(dutyPrefix+of, wire.Marshal(nil, &theirs))
			}
		}
		for name, o := range p.orders {
			if _, found := l.order(name); !found {
				l.putOrder(name, o)
			}
		}
		marks := l.entry(settingsName)
		for _, setting := range settings {
			if setting.newest(d.believed(marks, b.Roster)) != nil {
				continue
			}
			newest := setting.newest(marks.read(b.Roster).Void.Records())
			s.SettingsInDoubt = s.SettingsInDoubt || newest != nil && newest.Serial > p.newestSetting && !bytes.Equal(newest.Terms().Nameplate, p.shared[setting.row])
			if p.shared[setting.row] != nil && l.get(setting.row) == nil {
				unshared = append(unshared, setting)
			}
		}
		tenures = l.lastingTenures(p.tenures)
		return nil
	})
	if err != nil {
		return err
	}
	for _, setting := range unshared {
		err = errors.Join(err, d.share(ctx, b, setting, p.shared[setting.row]))
	}
	return errors.Join(err, d.markTenures(ctx, b, tenures))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// takeStaff changes no id that the ledger has.
func (l *ledger) takeStaff(staff map[string]staffRows) {
	for name, theirs := range staff {
		if l.get(staffPrefix+name) == nil {
			l.set(staffPrefix+name, theirs.id)
		}
		if bytes.Equal(l.get(staffPrefix+name), theirs.id) && l.get(employeePrefix+name) == nil {
			l.set(employeePrefix+name, theirs.employee)
		}
	}
}
