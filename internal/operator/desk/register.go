package desk

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Register is what the relays have of every name.
type Register struct {
	Holders []string // the names that have a device, in order
	Unsure  []string // the others that may have one or an invitation, or whose revocation is not done
	Endings []Ending // by name, and then as they were signed
	Web     WebUsers
	Further map[string]string    // the address of each name that is a further device, or is invited to be one
	Joined  map[string]time.Time // when each further device that works got its card
	Duty    []string             // the duty addresses
	Seats   map[string]string    // the dispatcher who has each duty device or its invitation, as far as a desk was told
	// Directory is the address that finds colleagues, as far as this desk has named one.
	Directory string
	// Unconfirmed has the revoked names, by each owner that has not shown their end and so may serve them.
	Unconfirmed map[string][]string
	// NameInDoubt has the people of whom some device may bear another display name than the ledger's, or none.
	NameInDoubt map[string]bool
	// Unread is why some cells did not answer. Only the ledger speaks for their names.
	Unread error

	silent []int
	roster *roster.Roster
}

// IsSilent reports whether a name's cell did not answer.
func (r *Register) IsSilent(name string) bool {
	return r.Unread != nil && slices.Contains(r.silent, r.roster.Home(name))
}

// An Ending is one revocation or replacement.
type Ending struct {
	Name     string
	Keys     []wire.KeyID // that it was the first to end
	Replaced bool         // another key got the name
	Wipe     bool
	At       time.Time    // by its desk's clock; zero if it does not say
	By       []roster.Key // its enroller, and any that signed it again
	Void     bool         // none of them is listed
}

// Register reads every name from its owners. What only the ledger has is not published, and does not count.
func (d *Desk) Register(ctx context.Context, b *roster.Bundle) (*Register, error) {
	return whole(d.register(ctx, b, false))
}

// PartialRegister is Register for a command that does what it can while some cells are silent.
func (d *Desk) PartialRegister(ctx context.Context, b *roster.Bundle) (*Register, error) {
	return d.register(ctx, b, false)
}

func whole(r *Register, err error) (*Register, error) {
	if err == nil && r.Unread != nil {
		return nil, r.Unread
	}
	return r, err
}

// Endings is the Register's, and reads only the names that have any.
func (d *Desk) Endings(ctx context.Context, b *roster.Bundle) ([]Ending, error) {
	register, err := whole(d.register(ctx, b, true))
	if err != nil {
		return nil, err
	}
	return register.Endings, nil
}

func (d *Desk) register(ctx context.Context, b *roster.Bundle, endedOnly bool) (*Register, error) {
	c, unread, err := d.readAll(ctx, b, endedOnly)
	if err != nil {
		return nil, err
	}
	if c.Own != nil {
		c.insist(c.last, c.everywhere(errand{endedOnly: endedOnly})) // the caller will act on it
	}
	register := &Register{
		Further: make(map[string]string), Joined: make(map[string]time.Time), Unconfirmed: make(map[string][]string), NameInDoubt: make(map[string]bool),
		Unread: unread, silent: c.silentCells(), roster: c.roster,
	}
	wide, restored := c.history.Widen(c.roster), c.restored()
	tenures, seats := make(map[string][]tenure), make(map[string]*holder.Name)
	for _, name := range c.everyName() {
		e := c.entries[name]
		if e == nil {
			e = &entry{name: name}
		}
		e.add(c.learned[name]...)
		if name == settingsName {
			continue
		}
		shown, stored := e.records, e.records
		if !register.IsSilent(name) {
			shown = slices.DeleteFunc(slices.Clone(shown), c.unshown)
			stored = slices.DeleteFunc(slices.Clone(stored), func(record *card.Card) bool { return !c.shownAtHome(record).quorate() })
		}
		n, atTwo := holder.Read(name, shown, c.roster), holder.Read(name, stored, c.roster)
		if n.Holder != nil && e.isNameInDoubt(c.roster) {
			register.NameInDoubt[name] = true
			if !n.Role().Duty {
				register.NameInDoubt[addressOf(name, n)] = true
			}
		}
		if of, slot := address.Split(name); slot > 1 && e.read(c.roster).IsSlot() {
			register.Further[name] = of
			if n.Holder != nil {
				register.Joined[name] = time.UnixMilli(int64(n.Holder.Terms().Role.JoinedMs))
			}
		}
		if of := cmp.Or(register.Further[name], name); n.Role().Duty && !slices.Contains(register.Duty, of) {
			register.Duty = append(register.Duty, of) // any of its devices shows that, since the first one's cell may be silent
		}
		if marked := tenuresIn(n.Records()); marked != nil {
			tenures[name] = marked
		}
		if n.Role().Duty || n.MayBeInvited() {
			seats[name] = n
		}
		register.Web.note(name, e.read(c.roster), n, atTwo)
		switch {
		case n.Holder != nil:
			register.Holders = append(register.Holders, name)
		case e.open() && len(e.records) > 0, n.MayBeInvited(), holder.Read(name, shown, restored).MayBeInvited(), len(n.Live()) > 0, len(atTwo.Live()) > 0:
			register.Unsure = append(register.Unsure, name)
		case !register.IsSilent(name):
			if cell, ends := c.roster.Home(name), onlyEnds(n.Records()); len(ends) > 0 {
				for _, relay := range absent(c.roster.Cells[cell], c.last.showing(cell, ends)&^strangers(c.Own, c.roster.Cells[cell])) {
					register.Unconfirmed[relay] = append(register.Unconfirmed[relay], name)
				}
			}
		}
		register.Endings = append(register.Endings, endings(n.Void.Records(), n.Records(), wide)...)
		if slices.ContainsFunc(c.learned[name], endsSomething) {
			c.names = append(c.names, name)
		}
	}
	// The ledger keeps each end that it is shown, for the day when the relays have lost theirs.
	return register, c.transact(func(l *ledger) error {
		register.Directory, _ = l.directory()
		register.Seats = bearers(seats, tenures, l.unmarkedTenures())
		for seat, person := range register.Seats {
			if register.NameInDoubt[seat] {
				register.NameInDoubt[person] = true
			}
		}
		return nil
	})
}

// bearers says whose each of some seats is now.
func bearers(seats map[string]*holder.Name, tenures ...map[string][]tenure) map[string]string {
	people := make(map[string]string)
	for _, byPerson := range tenures {
		for person, hers := range byPerson {
			for _, t := range hers {
				if seat := seats[t.seat]; seat != nil && t.lasts(seat) {
					people[t.seat] = max(people[t.seat], person)
				}
			}
		}
	}
	return people
}

func endings(void, live []*card.Card, wide *roster.Roster) (list []Ending) {
	places := make(map[string]int)
	for i, records := range [][]*card.Card{void, live} {
		var told []wire.KeyID
		slices.Reverse(records)
		for _, record := range records {
			keys := slices.DeleteFunc(holder.Ends(record), func(id wire.KeyID) bool { return slices.Contains(told, id) && !record.Revoked })
			place, repeated := places[record.Statement()]
			if !repeated && len(keys) > 0 {
				place, places[record.Statement()] = len(list), len(list)
				list = append(list, Ending{Name: record.Name, Keys: keys, Replaced: !record.Revoked, Wipe: record.Terms().Wipe, At: SignedAt(record)})
			} else if !repeated {
				continue
			}
			told = append(told, keys...)
			list[place].Void = i == 0
			for _, key := range slices.Concat(wide.Enrollers, wide.RetiredEnrollers) {
				if [4]byte(key[:]) == record.Enroller {
					list[place].By = append(list[place].By, key)
				}
			}
		}
	}
	slices.SortStableFunc(list, func(a, b Ending) int { return a.At.Compare(b.At) })
	return list
}

// SignedAt is when a record says that it was signed, or zero.
func SignedAt(record *card.Card) time.Time {
	if holder.Dated(record) {
		return time.Unix(int64(record.Serial), 0).UTC()
	}
	return record.Terms().Signed
}
