package desk_test

import (
	"testing"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestSecretsGoOnlyToAKeyThatTwoOwnersShow(t *testing.T) {
	s := newScene(t, 1)
	isRecipient := func(line func(*sim.Job)) bool {
		var found []desk.Recipient
		s.do(s.here, line, func(d *desk.Desk) (others []desk.Outcome, err error) {
			found, others, err = d.Recipients(t.Context(), s.Bundle, []string{s.name})
			return others, err
		})
		return len(found) > 0
	}
	if !isRecipient(sim.Online) {
		t.Fatal("the holder is refused")
	}
	oneShowsIt := func(j *sim.Job) {
		j.Intercept = func(relay *sim.Relay, _ []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if relay == s.home()[0] {
				return nil
			}
			return &wire.Records{Version: s.Bundle.Roster.Version, Complete: true}
		}
	}
	if isRecipient(oneShowsIt) {
		t.Error("one owner's word was enough")
	}
	s.replaced(s.there) // by a phone that this desk has never seen, and so cannot end
	s.want(s.revoke(s.here, offline, false), desk.ErrNoted)
	if isRecipient(sim.Online) {
		t.Error("a revocation that is only noted was passed over")
	}
}
