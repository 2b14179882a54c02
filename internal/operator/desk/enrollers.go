package desk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// ErrUnanswered is the refusal of CheckEnrollers that rests only on the lack of a relay's word.
var ErrUnanswered = errors.New("cannot say whether all that it signed has been signed again")

// CheckEnrollers says why the roster next must not follow before, if it would bring a revoked device back by leaving
// out the enroller that revoked it. The relays hold live, which is before or a thief's roster. It needs no key.
func CheckEnrollers(ctx context.Context, relays Relays, before *roster.Bundle, live, next *roster.Roster) error {
	const disown = "If its key may be stolen, replace EVERY enroller in one roster, and then run driftwood-ops adopt --from"
	active, retired := holder.Leaving(before.Roster, next)
	if len(active) > 0 {
		return fmt.Errorf("roster %d leaves out the enroller %s and keeps others, so devices that it revoked would work again.\n"+
			"If its key is safe, move it to retired_enrollers, publish that, and run driftwood-ops adopt. %s", next.Version, active[0], disown)
	}
	if len(retired) == 0 {
		return nil
	}
	// A relay that next burns has no say, or a liar could keep its seat by this. But only a name's owners speak for its first card.
	var seated []roster.Relay
	var emptied []string
	for _, cell := range before.Roster.Cells {
		staying := slices.DeleteFunc(cell.Relays[:], func(relay roster.Relay) bool {
			_, _, stays := next.Find(relay.Key)
			return !stays
		})
		seated = append(seated, staying...)
		if len(staying) < quorum {
			emptied = append(emptied, cell.Name)
		}
	}
	// Relays judge by the roster that they hold. Adoptions count there only while it keeps the desks that signed them.
	keepsDesks := !slices.ContainsFunc(before.Roster.Enrollers, func(key roster.Key) bool { return !slices.Contains(live.Enrollers, key) })
	var mu sync.Mutex
	var uncarried [][4]byte
	errs := relays.Visit(ctx, before, seated, func(_ int, ask Ask) error {
		answer, err := ask(nil, new(wire.RecordsRequest))
		if err != nil {
			return err
		}
		if !answer.Complete || answer.LacksCards || answer.Version != live.Version {
			return errCatchingUp
		}
		mu.Lock()
		defer mu.Unlock()
		uncarried = append(uncarried, answer.Uncarried...)
		return nil
	})
	for _, key := range retired {
		if keepsDesks && slices.Contains(uncarried, [4]byte(key[:])) {
			return fmt.Errorf("roster %d drops the retired enroller %s, and not all that it signed has been signed again, so devices that it revoked would work again, or some would lose their duty addresses.\n"+
				"If its key is safe, run driftwood-ops adopt at an active desk first, with --from its folder. %s", next.Version, key, disown)
		}
	}
	if emptied != nil {
		return fmt.Errorf("roster %d drops the retired enroller %s together with most of the relays of %s, and one that leaves %w.\n"+
			"Drop it in a roster of its own", next.Version, retired[0], Some(emptied), ErrUnanswered)
	}
	if !live.SameEnrollers(before.Roster) {
		return fmt.Errorf("roster %d drops the retired enroller %s, and relays that go by the other enrollers of version %d %w.\n"+
			"Keep it retired in this roster, and drop it in a later one", next.Version, retired[0], live.Version, ErrUnanswered)
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return fmt.Errorf("roster %d drops the retired enroller %s, and %s %w (%v).\n"+
			"Publish it when that relay answers, or is burned", next.Version, retired[0], seated[i].Name, ErrUnanswered, errs[i])
	}
	return nil
}
