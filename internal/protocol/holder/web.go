package holder

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A webMark is a desk's word to other desks that a key is a web device's, or that an invitation is for
// one. So any desk can revoke them all when the app's site is seized. It travels as a mode does.
type webMark struct {
	key  wire.KeyID // zero for an invitation
	made Moment     // that invitation's
}

var webAddress = wire.KeyID([]byte("browser."))

func (m *webMark) Code(c *wire.Coder) {
	c.Fixed(m.key[:])
	c.Uint(&m.made.Serial)
	c.Uint(&m.made.Withdrawal)
}

func (v *View) hasWebMark(fits func(webMark) bool) bool {
	return slices.ContainsFunc(v.records, func(e entry) bool {
		var m webMark
		terms := e.Terms()
		return terms.SealedTo == webAddress && wire.Unmarshal(terms.Nameplate, &m) == nil && fits(m)
	})
}

// markWeb returns what makes a mark count: nothing, if it does already.
func (n *Name) markWeb(m webMark) []*card.Card {
	if n.hasWebMark(func(other webMark) bool { return other == m }) {
		return nil
	}
	draft := &card.Card{Name: n.name, Revoked: true}
	draft.SetTerms(card.Terms{SealedTo: webAddress, Nameplate: wire.Marshal(nil, &m)})
	return []*card.Card{draft}
}

// MarkWebDevice returns what tells every desk that a key is a web device's.
func (n *Name) MarkWebDevice(id wire.KeyID) []*card.Card { return n.markWeb(webMark{key: id}) }

// MarkWebInvitation returns what tells every desk that the name is now invited to the web app.
func (n *Name) MarkWebInvitation() []*card.Card { return n.markWeb(webMark{made: n.Moment()}) }

// IsWebDevice errs towards yes: a disowned enroller's word counts too.
func (n *Name) IsWebDevice(id wire.KeyID) bool {
	names := func(m webMark) bool { return m.key == id }
	return n.hasWebMark(names) || n.Void.hasWebMark(names)
}

// MayBeInvitedToWeb reports whether some desk has invited the name to the web app, and nothing has been signed for it since.
func (v *View) MayBeInvitedToWeb() bool {
	return v.hasWebMark(func(m webMark) bool { return m.key == wire.KeyID{} && v.Admits(m.made) })
}

// UsesWeb reports whether the name may have a web device, or an invitation for one.
func (n *Name) UsesWeb() bool {
	return n.MayBeInvitedToWeb() || slices.ContainsFunc(n.Live(), n.IsWebDevice)
}
