package teams

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A dispatcher's device can put anyone in a team unasked, and that team's managers can then alarm her. If it was stolen, its thief
// may have appointed a friend. So such a team, and any that its managers found, becomes an invitation again if that device soon ends.

const (
	// sponsoredFor is short, since a team that lapses for a device which was only lost has managers who raise no alarm.
	sponsoredFor = 7 * 24 * time.Hour
	sponsorLook  = time.Hour
)

// A sponsor is the dispatcher's device on whose word alone a team is accepted. It is zero once that word has stood.
type sponsor struct {
	name    string
	key     wire.KeyID
	untilMs int64
}

func (p *sponsor) Code(c *wire.Coder) { c.Name(&p.name); c.Fixed(p.key[:]); c.Count(&p.untilMs) }

// trustedManager returns the one, if any, for whose sake a first list needs no accepting. Where that gives authority, an ended phone's
// word does not count, since its thief could go on founding teams for a friend to send.
func (s *Set) trustedManager(list *team.List, from team.Source) string {
	byWorkingPhone := func(c *team.Change) bool { return c.Signer() == list.Founder && !s.hasEndedKey(c) }
	switch {
	case s.trusts(list.ID, list.Founder) && (list.Founder == s.self() || !s.hooks.Screens() || slices.ContainsFunc(list.Changes, byWorkingPhone)):
		return list.Founder
	case list.Manages(from.Name) && s.trusts(list.ID, from.Name) && !(from.Ended && s.hooks.Screens()):
		return from.Name
	}
	return ""
}

// sponsorOf is for a team that is accepted for a manager's sake.
func (s *Set) sponsorOf(manager string) (found sponsor) {
	if manager == s.self() || !s.hooks.Screens() {
		return found
	}
	if s.cards.IsSeat(manager) {
		return sponsor{manager, s.cards.Usable(manager).KeyID(), s.nowMs() + sponsoredFor.Milliseconds()}
	}
	for _, h := range s.all() {
		if h.state == report.Accepted && h.list.Manages(manager) {
			if h.consent.sponsor.name == "" {
				return sponsor{}
			}
			found = cmp.Or(found, h.consent.sponsor)
		}
	}
	return found
}

// withholdsFrom is true of the user's own address while a team has a sponsor. Her other devices would take this one's list for her own
// acceptance, so they get it from the team, as this one did.
func (s *Set) withholdsFrom(h *held, address string) bool {
	return address == s.self() && h.consent.sponsor.name != ""
}

// watchSponsors looks each one up, since nobody else would tell this device of its end.
func (s *Set) watchSponsors() {
	for _, h := range s.all() {
		if p := h.consent.sponsor; p.name != "" {
			s.nextSponsorLook.NoLater(s.env.Host, s.env.Now()+sponsorLook, s.watchSponsors)
			now, isAgreed := s.env.Keeper.Agreed()
			s.cards.RefreshRoutinely(p.name, func(fresh bool) {
				if s.CardChanged(p.name); fresh && isAgreed && now.UnixMilli() > p.untilMs && h.consent.sponsor == p {
					h.consent.sponsor = sponsor{}
					s.save(h.state, h.list)
				}
			})
		}
	}
}

// CardChanged follows a name's new record.
func (s *Set) CardChanged(name string) {
	var lapsed []*held
	for _, h := range s.teams {
		if p := h.consent.sponsor; p.name == name && s.cards.View(name).Excludes(p.key) {
			lapsed = append(lapsed, h)
		}
	}
	slices.SortFunc(lapsed, func(a, b *held) int { return cmp.Compare(a.ref.String(), b.ref.String()) })
	for _, h := range lapsed {
		h.consent.sponsor = sponsor{}
		s.save(report.Invited, h.list)
	}
}
