// Package waking gives a web device's home relays the means to wake it by Web Push. The browser keeps the subscription,
// and the app hands it over at each start, so nothing of it is stored here.
package waking

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Why a subscription is refused.
var (
	ErrUnlisted = errors.New("the operator has not listed this push service")
	ErrOldKey   = errors.New("the device's relays have changed, so it needs a subscription under a new key")
)

// tellAgain is well within the time after which a relay forgets a subscription.
const tellAgain = 7 * 24 * time.Hour

// A Wish is what the relays are to do.
type Wish struct {
	env    *env.Env
	links  *links.Set
	derive func(purpose string) ([]byte, error)

	frame    wire.Wake
	toldOn   map[roster.Key]telling // nil while there is nothing to tell
	rejected map[roster.Key]bool    // by each relay that has answered, whether it says that the service has
}

type telling struct {
	path *links.Path
	at   time.Duration
}

// New takes a source of secret keys that stay the same for each purpose.
func New(e *env.Env, l *links.Set, derive func(purpose string) ([]byte, error)) *Wish {
	return &Wish{env: e, links: l, derive: derive}
}

// Key is the private key under which the browser must subscribe. It changes with the home relays,
// so a burned relay has none for the next subscription.
func (w *Wish) Key() (key [32]byte) {
	var relays []string
	for _, relay := range w.env.Home().Relays {
		relays = append(relays, relay.Key.String())
	}
	slices.Sort(relays)
	derived, _ := w.derive("waking\x00" + relays[0] + relays[1] + relays[2]) // which fails only for a longer key
	copy(key[:], derived)
	key[0] &= 0x7f // so that it is below the order of P-256
	return key
}

// Set takes a subscription's address and key. With no address, the relays forget the last.
func (w *Wish) Set(address string, key [32]byte) error {
	switch {
	case address == "":
		key = [32]byte{}
	case len(address) > wire.MaxPushAddress || !w.env.Roster().Web.MayPushTo(address):
		return ErrUnlisted
	case key != w.Key():
		return ErrOldKey
	}
	if w.toldOn != nil && w.frame.Address == address && w.frame.Key == key {
		return nil
	}
	w.frame = wire.Wake{Tag: w.frame.Tag + 1, Address: address, Key: key}
	w.toldOn, w.rejected = make(map[roster.Key]telling), make(map[roster.Key]bool)
	w.Tell()
	return nil
}

// Tell follows a welcome. A relay hears the wish once on each link.
func (w *Wish) Tell() {
	for _, p := range w.links.Ranked() {
		key := p.Relay().Key
		if told := w.toldOn[key]; w.toldOn != nil && p.Welcomed() && (told.path != p || w.env.Now()-told.at > tellAgain) {
			w.toldOn[key] = telling{p, w.env.Now()}
			p.Send(w.signed())
		}
	}
}

func (w *Wish) signed() *wire.Wake {
	f := new(w.frame)
	if f.Address != "" {
		f.Made = w.env.Keeper.Time().Truncate(time.Second)
		f.Sig = curve.Sign(w.env.Identity.Key, f.SignedText(w.env.Identity.Name))
	}
	return f
}

// TakeAnswer notes that a relay has stored the wish, or knows it to be of no use.
func (w *Wish) TakeAnswer(p *links.Path, f *wire.Wake) {
	if key := p.Relay().Key; f.Tag == w.frame.Tag && w.toldOn[key].path == p {
		w.rejected[key] = f.Rejected
	}
}

// FollowRoster comes before any link to a new relay. It gives up a subscription that is no longer good, and tells nobody,
// since the relays that stay can use it until the app has made another.
func (w *Wish) FollowRoster() {
	if w.frame.Address != "" && (w.frame.Key != w.Key() || !w.env.Roster().Web.MayPushTo(w.frame.Address)) {
		w.frame, w.toldOn, w.rejected = wire.Wake{Tag: w.frame.Tag}, nil, nil
	}
}

// Rejected reports whether a relay says that the push service has ended or refused the subscription.
func (w *Wish) Rejected() bool { return slices.Contains(slices.Collect(maps.Values(w.rejected)), true) }

// Relays counts those that have stored a subscription that is good, for all that is known.
func (w *Wish) Relays() int {
	if w.frame.Address == "" || w.Rejected() {
		return 0
	}
	return len(w.rejected)
}
