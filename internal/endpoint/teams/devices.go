package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

// A team lists addresses, and each of a member's devices gets its lists and posts. But only her first device speaks for her about a
// list: it alone manages, and it alone gives lists to others. So her further devices add nobody whose word must be weighed.

func (s *Set) isFurther() bool { return s.device() != s.self() }

// addresses is for the members of a list, which an earlier release may have given a further device's name.
func (s *Set) addresses(members []string) []string {
	return slices.DeleteFunc(slices.Clone(members), func(name string) bool {
		of := s.cards.AddressOf(name)
		return of != name && (of == s.self() || slices.Contains(members, of))
	})
}

func (s *Set) devices(addresses []string) (names []string) {
	for _, of := range addresses {
		names = append(names, s.hooks.Devices(of)...)
	}
	return names
}

// NewDevice follows a new device of an address, which has none of her teams. A few members of each say so, and it then asks. Her
// own first device sends it the lists.
func (s *Set) NewDevice(address, name string) {
	s.env.Host.After(0, func() {
		for _, h := range s.all() {
			s.returnAcceptance(h, name)
			if at := slices.Index(h.consent.keepers, name); at >= 0 { // a manager's new phone keeps none
				h.consent.keepers = slices.Delete(h.consent.keepers, at, at+1)
				s.deposit(h)
				s.store(h)
			}
			switch {
			case h.state != report.Accepted || !h.has(address) || h.unsure || s.isFurther():
			case s.withholdsFrom(h, address):
			case address == s.self():
				s.outbox.SendAutomatic([]string{name}, h.packed, label.TeamField(label.TeamNews, h.ref))
			case s.mayHint(h.list, address) && s.maySay(saying{to: name, ref: h.ref}):
				s.outbox.SendAutomatic([]string{name}, nil, label.TeamField(label.TeamNews, h.ref))
			}
		}
	})
}
