package desk

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestAnInvitationOfTheFirstReleaseOutlivesOnlyARevocationThatItFollowed(t *testing.T) {
	o := newOffice(t)
	made := time.Unix(1_790_000_000, 0)
	first := card.Issue("tideline", o.first.key, phone("amina").Public(), uint64(made.Unix()-1000))
	earlier := card.Revoke("tideline", o.first.key, first, uint64(made.Unix()-10))
	later := card.Revoke("tideline", o.first.key, first, uint64(made.Unix()+10))
	for name, test := range map[string]struct {
		inLedger, atRelays *card.Card
		want               string
	}{
		"never revoked":                        {first, first, "open"},
		"revoked, and then invited":            {earlier, earlier, "open"},
		"revoked since at another desk":        {first, later, "withdrawn"},
		"and this desk has heard of that":      {later, later, "withdrawn"},
		"revoked before, and again afterwards": {earlier, later, "withdrawn"},
	} {
		l := &ledger{store: new(diskless.Backend), roster: o.Bundle.Roster, written: map[string][]byte{
			cardPrefix + "amina":       test.inLedger.Bytes(),
			invitationPrefix + "amina": wire.Marshal(nil, &Invited{Name: "amina", Expires: made.Add(14 * 24 * time.Hour), replaces: first.KeyID()}),
		}}
		l.upgrade()
		invited := l.invitation("amina")
		invited.follow(holder.Read("amina", []*card.Card{test.atRelays}, o.Bundle.Roster))
		if got := invited.State(made.Add(time.Hour)); got != test.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
}
