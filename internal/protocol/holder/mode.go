package holder

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A mode is a desk's word to other desks on whether a name's phones may use only bridges. It travels as a nameplate
// for no device and with no date, which relays of every release keep, and show to no device.
type mode struct {
	number uint64 // the highest counts
	only   bool
	signer roster.KeyStart // of its record
}

var modeAddress = wire.KeyID([]byte("bridges."))

// mostModes is a number that no true desk reaches. A thief's higher one could never be outbid, and so does not count.
const mostModes = 1 << 32

func (m *mode) Code(c *wire.Coder) { c.Uint(&m.number); c.Flags(&m.only) }

func (v *View) modes() (modes []mode) {
	for _, e := range v.records {
		m := mode{signer: e.Enroller}
		if terms := e.Terms(); terms.SealedTo == modeAddress && wire.Unmarshal(terms.Nameplate, &m) == nil {
			modes = append(modes, m)
		}
	}
	return modes
}

// mode errs towards bridges: they win a tie, and a disowned enroller's word counts only if it is for them. An enroller that the
// roster does not even call a former one was listed by the thief of a replaced root, and its word is nothing.
func (n *Name) mode() (latest mode) {
	modes := n.modes()
	for _, m := range n.Void.modes() {
		wasOurs := slices.Contains(n.formerEnrollers, m.signer) || len(n.formerEnrollers) == roster.MaxFormerEnrollers
		if m.only && m.number < mostModes && wasOurs {
			modes = append(modes, m)
		}
	}
	for _, m := range modes {
		if m.number > latest.number || m.number == latest.number && m.only {
			latest = m
		}
	}
	return latest
}

// BridgesOnly reports whether some desk has said that the name's phones may use only bridges, and none has ended that.
func (n *Name) BridgesOnly() bool { return n.mode().only }

// SetBridgesOnly returns what makes BridgesOnly give an answer: nothing, if it does already.
func (n *Name) SetBridgesOnly(only bool) []*card.Card {
	latest := n.mode()
	if latest.only == only {
		return nil
	}
	draft := &card.Card{Name: n.name, Revoked: true}
	draft.SetTerms(card.Terms{SealedTo: modeAddress, Nameplate: wire.Marshal(nil, &mode{number: latest.number + 1, only: only})})
	return []*card.Card{draft}
}
