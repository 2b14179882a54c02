package desk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/roster"
)

// noDirectory is the row of a desk that has taken the directory away. It is no valid name.
const noDirectory = "-"

// directory returns the address that answers searches, and whether this desk has ever been told of one.
func (l *ledger) directory() (of string, isSet bool) {
	if of = string(l.get(directoryKey)); of == noDirectory {
		return "", true
	}
	return of, of != ""
}

// Directory is the address that this desk gives its devices for finding colleagues, or "".
func (d *Desk) Directory(b *roster.Bundle) (of string, err error) {
	err = inspect(d.folder, b, func(l *ledger) error {
		of, _ = l.directory()
		return nil
	})
	return of, err
}

// SetDirectory names that address, or none, and tells every device. The outcome of one that is told anything new has a Card.
func (d *Desk) SetDirectory(ctx context.Context, b *roster.Bundle, of string, r *Register) ([]Outcome, error) {
	if of != "" && (!r.isWorking(of) || r.Further[of] != "" || slices.Contains(r.Duty, of)) {
		return nil, fmt.Errorf("%s is no ordinary name with a working device: invite or enrol it first", of)
	}
	err := inspect(d.folder, b, func(l *ledger) error {
		if of != "" && l.get(employeePrefix+of) != nil {
			return fmt.Errorf("%s is a member of staff: give the directory a name and devices of its own", of)
		}
		return nil
	})
	if err == nil && of != "" {
		_, err = d.People(ctx, b, []string{of}) // so that status sees when the last of its devices goes
	}
	if err != nil {
		return nil, err
	}
	return d.tellEveryone(ctx, b, directorySetting, []byte(cmp.Or(of, noDirectory)), func(r *Register) ([]Outcome, error) {
		return d.signNameplates(ctx, b, r.Holders, unlessTold(keepWhatIsUnknown))
	})
}

// DirectoryList returns the file of the present staff whom sync has told the desk of. Those who have a device come first,
// so that the others take no place of theirs in an answer.
func (d *Desk) DirectoryList(b *roster.Bundle, r *Register) ([]byte, error) {
	employees, err := Employees(d.folder, b)
	if err != nil {
		return nil, err
	}
	working := make(map[string]bool, len(r.Holders))
	for _, name := range r.Holders {
		working[cmp.Or(r.Further[name], name)] = true
	}
	var first, last []listing.Entry
	for _, e := range employees {
		entry := listing.Entry{Name: e.Name, Plate: nameplate.Plate{Text: e.DisplayName, Signed: e.namedAt}, Job: e.Job, Station: e.Station}
		switch {
		case !e.Synced || e.Left || e.DisplayName == "":
		case working[e.Name]:
			first = append(first, entry)
		default:
			last = append(last, entry)
		}
	}
	list := listing.List{Signed: d.Now(), Entries: append(first, last...)}
	inParallel(len(list.Entries), func(i int) { list.Entries[i].Sign(b.Roster.Network, d.key) })
	return list.File(b.Roster.Network, d.key), nil
}
