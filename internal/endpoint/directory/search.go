package directory

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Haste says which look-ups go first. A list of thousands takes a slow link for minutes.
type Haste uint8

const (
	ForMany Haste = iota // or for the device's own ends
	ForOne               // a user's message to one name
	ForRollCall
	ForHelp
	hastes
)

// A search asks one relay after another for a card, until there is one that can be used.
type search struct {
	name     string
	haste    Haste
	checking bool          // an answer is among the finds
	deniers  []*links.Path // the relays that know no such device
	denial   string        // the reason, once two have said so
	waiters  []func(error)

	// A denier has a void card. Its word is enough, since the other may be a liar, and mail then only waits.
	unadopted bool

	asking
}

// Lookup says whether a name can be sent to: report.ErrUnknownName once two relays say that it
// cannot. A revoked or unadopted name can, since its mail waits for its next card. Lookup gives no answer
// while no relay can be asked.
func (d *Directory) Lookup(name string, done func(error)) {
	if err := roster.CheckName(name); err != nil || d.Exists(name) {
		done(err)
		return
	}
	d.Seek(name, done)
}

// Exists is Known, but also counts a name whose card is void, since its device may only be waiting to be adopted.
func (d *Directory) Exists(name string) bool {
	return d.Known(name) || slices.ContainsFunc(d.entry(name).Records, (*card.Card).HasKey)
}

// Search starts looking for a name's card, unless that is under way. New mail hears the last denial at once.
func (d *Directory) Search(name string, haste Haste) {
	s := d.searchFor(name)
	d.Hasten(name, haste)
	if s.denial != "" {
		d.hooks.Denied(name, s.denial)
	}
}

// Hasten moves a search ahead, if one is under way.
func (d *Directory) Hasten(name string, haste Haste) {
	if s := d.searches[name]; s != nil && haste > s.haste {
		if s.haste = haste; s.step == queued {
			d.enqueue(s)
		}
	}
}

func (d *Directory) searchFor(name string) *search {
	s := d.searches[name]
	if s == nil {
		s = &search{name: name}
		d.searches[name] = s
		d.searching = append(d.searching, s)
		d.askForCard(s)
	}
	return s
}

// TakeCards ignores cards that nothing here needs, so that a relay cannot fill the disk.
func (d *Directory) TakeCards(p *links.Path, f *wire.Cards) {
	d.screening.takeEnded(f.Ended)
	if len(f.Cards) == 0 || len(f.Cards) > holder.MaxSummary {
		return
	}
	name := string(card.NameIn(f.Cards[0]))
	s := d.searches[name]
	if name != d.env.Identity.Name && s == nil && d.refreshes[name] == nil && !d.hooks.WritesTo(name) && !d.screening.asked[name] {
		return
	}
	var records []*card.Card
	for _, data := range f.Cards {
		c, err := card.Parse(data)
		if err != nil || c.Name != name {
			return
		}
		records = append(records, c)
	}
	if s != nil {
		d.answered(s, p)
	} else if d.refreshes[name] == nil {
		d.links.Repeated(p)
	}
	if len(records) > 1 || !d.checkLater(s, p, records[0]) {
		d.takeRecords(p, records...)
	}
}

func (d *Directory) takeRecords(p *links.Path, records ...*card.Card) {
	var good []*card.Card
	for _, c := range records {
		c = d.verified(c)
		if c != nil {
			good = append(good, c)
		}
	}
	if good != nil {
		d.found(p, good...)
	}
}

// found takes a relay's verified answer. One that leaves the name with nobody is only that relay's
// denial, as the name may have a new device since.
func (d *Directory) found(p *links.Path, records ...*card.Card) {
	name := records[0].Name
	if !d.onlyVouchFor(records) {
		d.learn(records...)
	}
	d.refreshed(p, name)
	if d.Usable(name) != nil {
		d.endSearchIfFound(name) // it may be no news, but a card that a roster has made good again
		return
	}
	if s := d.searches[name]; s != nil && holder.Judge(records, d.env.Roster()).Holder != nil {
		s.lagging = true
		if s.step == resting {
			d.wakeLater(s)
		}
	}
	d.TakeUnknown(p, &wire.Unknown{Name: name})
}

// TakeUnknown takes one relay's answer that it has no card for a name.
func (d *Directory) TakeUnknown(p *links.Path, f *wire.Unknown) {
	s := d.searches[f.Name]
	if s == nil || s.step == resting || !slices.Contains(s.questioned, p) {
		return
	}
	d.answered(s, p)
	if !p.Ready() || slices.ContainsFunc(s.deniers, func(other *links.Path) bool { return other.Relay().Key == p.Relay().Key }) {
		return
	}
	s.deniers = append(s.deniers, p)
	s.unadopted = s.unadopted || f.Unadopted && len(d.env.Roster().FormerEnrollers) > 0
	if len(s.deniers) >= 2 {
		d.denied(s)
	} else if !s.copied {
		d.askForCard(s)
	}
}

// denied answers those who wait. Mail that is queued stays, since the name may yet be enrolled.
func (d *Directory) denied(s *search) {
	reason, err := report.ErrUnknownName.Error(), report.ErrUnknownName
	if d.Known(s.name) {
		reason, err = wire.RecipientRevoked.String(), nil
	} else if s.unadopted {
		err = nil
	}
	s.denial = reason // for HasNoPhone
	if !d.hooks.Denied(s.name, reason) {
		d.endSearch(s, err)
		return
	}
	d.rest(s, s.deniers)
	s.deniers = nil
	s.answer(err)
}

func (d *Directory) endSearchIfFound(name string) {
	if s := d.searches[name]; s != nil && d.Usable(name) != nil {
		d.endSearch(s, nil)
	}
}

func (d *Directory) endSearch(s *search, err error) {
	d.stopAsking(s)
	delete(d.searches, s.name)
	if len(d.searches) == 0 {
		d.searching = nil
	}
	s.answer(err)
	d.ask()
}

func (s *search) answer(err error) {
	waiters := s.waiters
	s.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}
