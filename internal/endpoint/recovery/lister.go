package recovery

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A lister is one owner, and how far it has come with its letters.
type lister struct {
	owner   roster.Key
	letters []*given // that are not decided yet
	through wire.Bookmark
	last    bool
	unsure  bool // of any of its pages

	asked   *links.Path // on which a page is awaited
	tries   int
	againAt time.Duration
}

// A given is a letter as an owner gave it.
type given struct {
	*wire.Deliver
	at wire.Bookmark
	by *links.Path
}

func (r *Run) pathTo(l *lister) *links.Path {
	return lists.Find(r.links.Ranked(), func(p *links.Path) bool { return p.Relay().Key == l.owner && p.Ready() })
}

// ask requests an owner's next page, once the last is used up.
func (r *Run) ask(l *lister) {
	p := r.pathTo(l)
	if p == nil || r.env.Now() < r.listAgainAt || l.last || len(l.letters) > 0 || (l.asked == p && r.env.Now() < l.againAt) {
		return
	}
	link := r.links.Budget()
	pages := pace.Transfer(2*wire.MaxPart*len(r.listers), link.Rate())
	l.asked, l.againAt = p, r.env.Now()+pages+pace.Backoff(time.Second+2*link.RetryTimeout(), l.tries, timers.SlowestWant)
	l.tries++
	p.Send(&wire.Leftovers{Key: r.keys.Identity.KeyID(), After: l.through})
}

// takePage reports false for a page that is not the awaited one, or is out of order.
func (l *lister) takePage(f *wire.Leftovers) bool {
	if f.NotYet || f.After != l.through || (f.Through == f.After && !f.Last) {
		return false
	}
	var letters []*given
	before := f.After
	for i := range f.Letters {
		g := &given{&f.Letters[i], wire.Bookmark{From: f.Letters[i].Letter.From, Ref: letter.RefOf(&f.Letters[i].Letter)}, l.asked}
		if g.at.Compare(before) <= 0 {
			return false
		}
		letters, before = append(letters, g), g.at
	}
	if f.Through.Compare(before) < 0 {
		return false
	}
	l.letters, l.through, l.last, l.asked, l.tries = letters, f.Through, f.Last, nil, 0
	l.unsure = l.unsure || f.Unsure
	return true
}
