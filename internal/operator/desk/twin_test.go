package desk

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// A record names its enroller by four bytes, and a thief of the root can list a key that has them too.
func TestALedgerNeverTakesAThiefsTwinForAnEnroller(t *testing.T) {
	keyOf := func(n uint64) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), n))
	}
	o, honest, twin := newOffice(t), keyOf(62285), keyOf(70076)
	list := func(key ed25519.PrivateKey) {
		o.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers[:1:1], roster.KeyOf(key)) })
	}
	list(honest)
	amina, thief := phone("amina"), phone("amina")
	o.enrol(must(Open(t.TempDir(), honest, ops.Client{Key: honest, Patience: opstest.Patience})), amina, false, nil)
	o.enrol(o.first, amina, false, nil)

	list(twin)
	forged := card.Issue(o.Bundle.Roster.Network, twin, thief.Public(), 9)
	must(0, o.first.relays.PublishCards(t.Context(), o.Bundle, []*card.Card{forged}))
	o.enrol(o.first, thief, false, nil)

	list(honest)
	o.enrol(o.first, thief, false, holder.ErrTaken)
	o.enrol(o.first, amina, false, nil)
	if vouched := must(ReadBackup(o.first.folder, o.Bundle))["amina"].Holder; vouched == nil || !amina.Owns(vouched) {
		t.Errorf("as a backup the ledger vouches for %+v", vouched)
	}
}
