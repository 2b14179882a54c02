package desk

import (
	"context"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// A browser visits the web app's site by itself, so nobody gets both a web device and bridges only.
var (
	ErrOnlyBridges = errors.New("it was dealt with --only, and a browser calls the app's site directly: give her the driftwood program, or deal to her with --direct first")
	ErrUsesWeb     = errors.New("it has a web device or an invitation for one, and a browser calls the app's site directly, so --only cannot hold: " +
		"revoke or withdraw that, and invite her without --web")
)

// ErrNoSite reports a network that has no web app.
var ErrNoSite = errors.New("the roster names no site, so this network has no web app: web-site.md says how to publish one")

// InviteWeb is Invite for the web app: each invitation is a link to the roster's site. It names only those
// addresses of relays that usable, which may be nil, says that a browser can reach.
func (d *Desk) InviteWeb(ctx context.Context, b *roster.Bundle, names []string, life time.Duration, replace func(Taken) (bool, error), usable func(address string) bool) ([]*invite.Invitation, error) {
	return d.InviteWith(ctx, b, names, Offer{Life: life, Web: true, Usable: usable}, replace)
}

func (o Offer) checkWeb(r *roster.Roster) error {
	switch {
	case !o.Web:
	case r.Web.Site == "":
		return ErrNoSite
	case len(someAddresses(r, "", o.Usable)) == 0:
		return errors.New("a browser can reach no relay, since none shows a certificate: driftwood-ops status says why")
	}
	return nil
}

// WebUsers are the names that the web app's site could take over.
type WebUsers struct {
	Devices []string // each may have a web device
	Invited []string // the others, which may have an invitation for one
	Unwiped []string // those whose last device was a web device, and was revoked with no order to erase itself
}

// note takes a name's every record, and the views of them in which a key may still be served.
func (w *WebUsers) note(name string, all *holder.Name, views ...*holder.Name) {
	hasDevice := func(n *holder.Name) bool { return slices.ContainsFunc(n.Live(), all.IsWebDevice) }
	switch {
	case slices.ContainsFunc(views, hasDevice):
		w.Devices = append(w.Devices, name)
	case slices.ContainsFunc(views, (*holder.Name).MayBeInvitedToWeb):
		w.Invited = append(w.Invited, name)
	}
	// A wipe reaches every key that the name has had, so it must not follow a move to the program.
	records := all.Records()
	if i := slices.IndexFunc(records, (*card.Card).HasKey); i >= 0 && len(all.Live()) == 0 && !slices.ContainsFunc(views, hasDevice) {
		last := records[i].KeyID()
		if all.IsWebDevice(last) && slices.ContainsFunc(views, func(n *holder.Name) bool { return !n.Wipes(last) }) {
			w.Unwiped = append(w.Unwiped, name)
		}
	}
}

// KnownWebUsers is the Register's Web as far as this desk's ledger knows, for when a cell cannot be read.
func (d *Desk) KnownWebUsers(b *roster.Bundle) (users WebUsers, err error) {
	err = inspect(d.folder, b, func(l *ledger) error {
		names := l.names(entryPrefix)
		l.expect(len(names))
		for _, name := range names {
			n := l.entry(name).read(b.Roster)
			users.note(name, n, n)
		}
		return nil
	})
	return users, err
}
