package desk

import "tideline.example/driftwood/roster"

// StaffIDs returns, for each name that has one, the employer's id of the person to whom this desk takes it to belong.
func StaffIDs(folder Folder, b *roster.Bundle, names []string) (map[string]string, error) {
	ids := make(map[string]string, len(names))
	return ids, inspect(folder, b, func(l *ledger) error {
		l.expect(len(names))
		for _, name := range names {
			ids[name] = string(l.get(staffPrefix + name))
		}
		return nil
	})
}

// NoteStaffIDs keeps some names' ids, so that a namesake in a later list cannot pass for their bearers.
func (d *Desk) NoteStaffIDs(b *roster.Bundle, ids map[string]string) error {
	return transact(d.folder, b, func(l *ledger) error {
		l.expect(len(ids))
		for name, id := range ids {
			l.set(staffPrefix+name, []byte(id))
		}
		return nil
	})
}
