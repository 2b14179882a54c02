package teams

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A dispatcher's device can put anyone in a team unasked, and that team's managers can then alarm her. If it was stolen, its thief
// may have appointed a friend. So such a team, and any that its managers found, becomes an invitation again if that device soon ends.
// Later it lapses only on a desk's word that the device was already stolen when the team was accepted.

const (
	// sponsoredFor is short, since a team that lapses for a device which was only lost has managers who raise no alarm.
	sponsoredFor = 7 * 24 * time.Hour
	sponsorLook  = time.Hour
)

// A sponsor is the dispatcher's device on whose word alone a team is accepted.
type sponsor struct {
	name     string
	key      wire.KeyID
	untilMs  int64
	hasStood bool // it was seen to work after that time; stored with the consent's flags
}

func (p sponsor) isOnTrial() bool { return p.name != "" && !p.hasStood }

func (p sponsor) acceptedAt() time.Time { return time.UnixMilli(p.untilMs).Add(-sponsoredFor) }

func (s *Set) newSponsor(c *card.Card) sponsor {
	return sponsor{name: c.Name, key: c.KeyID(), untilMs: s.nowMs() + sponsoredFor.Milliseconds()}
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
		return s.newSponsor(s.cards.Usable(manager))
	}
	for _, h := range s.all() {
		if h.state == report.Accepted && h.list.Manages(manager) {
			if h.consent.sponsor.name == "" {
				return sponsor{}
			}
			if found.name == "" || found.isOnTrial() && h.consent.sponsor.hasStood {
				found = h.consent.sponsor
			}
		}
	}
	return found
}

// recallSponsor is for a dispatcher's team that another of the user's devices has accepted, or an earlier release. Nothing says when
// that was, or whether it was by her own hand. So any theft of its founder's device makes it lapse.
func (s *Set) recallSponsor(h *held) {
	if h.state != report.Accepted || h.consent.sponsor.name != "" || h.consent.byHand || h.list.Founder == s.self() || !s.hooks.Screens() {
		return
	}
	if first := lists.Find(h.list.Changes, func(c *team.Change) bool { return len(c.Parents) == 0 && c.Card.Terms().Role.Duty }); first != nil {
		h.consent.sponsor = s.newSponsor(first.Card)
		h.consent.sponsor.hasStood = true
		s.nextSponsorLook.NoLater(s.env.Host, s.env.Now()+sponsorLook, s.watchSponsors)
	}
}

// withholdsFrom is true of the user's own address while a team's sponsor is on trial. Her other devices would take this one's list for her own
// acceptance, so they get it from the team, as this one did.
func (s *Set) withholdsFrom(h *held, address string) bool {
	return address == s.self() && h.consent.sponsor.isOnTrial()
}

// watchSponsors looks each one up, since nobody else would tell this device of its end.
func (s *Set) watchSponsors() {
	for _, h := range s.all() {
		s.recallSponsor(h)
		if p := h.consent.sponsor; p.name != "" {
			s.nextSponsorLook.NoLater(s.env.Host, s.env.Now()+sponsorLook, s.watchSponsors)
			now, isAgreed := s.env.Keeper.Agreed()
			s.cards.RefreshRoutinely(p.name, func(fresh bool) {
				if s.CardChanged(p.name); fresh && isAgreed && now.UnixMilli() > p.untilMs && h.consent.sponsor == p && p.isOnTrial() {
					h.consent.sponsor.hasStood = true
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
		if p := h.consent.sponsor; p.name == name && (p.isOnTrial() && s.cards.View(name).Excludes(p.key) || s.cards.View(name).WasStolenBy(p.key, p.acceptedAt())) {
			lapsed = append(lapsed, h)
		}
	}
	slices.SortFunc(lapsed, func(a, b *held) int { return cmp.Compare(a.ref.String(), b.ref.String()) })
	for _, h := range lapsed {
		if h.consent.sponsor.hasStood { // its managers have her device's signature by now, and could show that
			h.consent.earlier, h.consent.returner, h.consent.hasLapsed = false, "", true
		}
		h.consent.sponsor = sponsor{}
		s.save(report.Invited, h.list)
	}
}
