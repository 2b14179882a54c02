package sim

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/lab/sim/world"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

// An entry relay chooses which of the sender's cards the owners see.
func TestAnOldCardOnAnUploadDoesNotStrandItsSendersMail(t *testing.T) {
	n, from, to := start(t, Config{Cells: 2})
	old := from.Card.Bytes()
	n.ChangeEnroller(true)
	n.Publish()
	n.Run(soon)
	for _, d := range n.Devices {
		n.PublishCards(d.Reissue())
	}
	n.Run(soon)
	tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok {
			if upload, ok := forward.Frame.(*wire.Upload); ok && upload.Opening != nil {
				upload.Opening.Card = old
			}
		}
		return 0
	})
	to.Kill()
	saveAndVanish(n, from, to, 1)
	n.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil })
	n.Publish()
	n.Run(soon)
	n.Settle()
}

func TestOneRelayCannotDenyANameWithItsOldRevocation(t *testing.T) {
	n, from, lost := start(t, Config{Cells: 2})
	revocation := lost.Revoke()
	n.PublishCards(revocation, lost.Replace().Card)
	lead := from.Status().Connected[0]
	lookups := 0
	tally(n, func(sender, to *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && sender.Name == lead && to == from.Node {
			cards.Cards = [][]byte{revocation.Bytes()}
			lookups++
		}
		return 0
	})
	n.Run(soon)
	var answers []error
	from.Do(func() { from.endpoint.Lookup(lost.Identity.Name, func(err error) { answers = append(answers, err) }) })
	if n.Run(soon); lookups == 0 || !slices.Equal(answers, []error{nil}) {
		t.Errorf("after %d lies the look-up gave %v", lookups, answers)
	}
}
