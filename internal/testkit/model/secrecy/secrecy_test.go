package secrecy

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/model/search"
)

var (
	calm          = world{messages: 3, sealsAgain: true}
	longLived     = world{messages: 2, months: 2, couriers: true}
	senderBack    = world{messages: 2, months: 2, granted: true, senderBack: true}
	twoSenders    = world{messages: 2, months: 1, granted: true, senderBack: true, twoSenders: true}
	fastClock     = world{messages: 2, months: 1, granted: true, senderBack: true, fastClock: true}
	stolen        = world{messages: 3, granted: true, senderBack: true, senderStolen: true}
	longStolen    = world{messages: 2, months: 2, granted: true, senderBack: true, senderStolen: true}
	recipientBack = world{messages: 2, months: 1, recipientBack: true}
	replaced      = world{messages: 2, months: 1, replaced: true}
	upgraded      = world{messages: 2, months: 2, upgraded: true, twoRecipients: true}
	seedLost      = world{messages: 2, granted: true, seedLost: true, garbles: true}
)

// excuses reports the stated limits of a world.
func (w world) excuses(f search.Fault) bool {
	switch f {
	case lost: // a store that is lost takes its keys with it
		return w.seedLost
	case bothEnds: // what waits behind a refused letter is no longer protected
		return w.garbles
	case secondKey: // another copy of the sender has sealed the message too, or it was unsaved for weeks
		return w.garbles || w.senderBack || (w.couriers && w.months > 0)
	}
	return f == pruned
}

func keepsThePromises(t *testing.T, worlds map[string]world) {
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := model{world: w}.system().Search(func(f search.Fault) bool { return !w.excuses(f) })
			t.Log(result.States, "states")
			if result.Fault != "" {
				t.Error(result)
			}
		})
	}
}

func TestTheRulesKeepThePromises(t *testing.T) {
	keepsThePromises(t, map[string]world{
		"calm": calm, "months, with couriers": longLived, "sender back": senderBack, "two senders": twoSenders, "fast clock": fastClock,
		"a copy of the sender is stolen": stolen, "recipient back": recipientBack, "replaced": replaced, "upgraded": upgraded, "seed lost": seedLost,
		"months after that theft":    longStolen,
		"two recipients":             {messages: 2, months: 1, granted: true, recipientBack: true, twoRecipients: true},
		"both back":                  {messages: 2, months: 1, granted: true, senderBack: true, recipientBack: true},
		"both back before the grant": {messages: 1, months: 1, senderBack: true, recipientBack: true},
	})
}

type row struct {
	name string
	world
	changes
	want search.Fault
}

func findEach(t *testing.T, rows []row) {
	for _, r := range rows {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			result := model{r.world, r.changes}.system().Search(func(f search.Fault) bool { return f == r.want })
			t.Log(result)
			if result.Fault == "" {
				t.Errorf("in %d states, it never happens that %s", result.States, r.want)
			}
		})
	}
}

func TestEachClauseIsNeeded(t *testing.T) {
	findEach(t, []row{
		{"grants are drawn, not derived", recipientBack, changes{drawGrants: true}, lost},
		{"a grant is sealed to the card", calm, changes{grantToCard: true}, bothEnds},
		{"the ask's key is kept", calm, changes{keepAskKey: true}, bothEnds},
		{"a grant serves the next phone", replaced, changes{grantOutlivesPhone: true}, lost},
		{"a leaf is only a tick", senderBack, changes{leafIgnoresID: true}, lost},
		{"the sender erases nothing", calm, changes{keepGrant: true}, bothEnds},
		{"a message's key outlasts its delivery", calm, changes{keepMessageKey: true}, bothEnds},
		{"each sealing takes a new key", calm, changes{keyPerSealing: true}, secondKey},
		{"a stale key is kept", twoSenders, changes{keepStaleKeys: true}, lost},
		{"a refused key is kept", seedLost, changes{keepRefusedKey: true}, abandoned},
		{"its refusal counts as damage", seedLost, changes{refusalCounts: true}, abandoned},
		{"the recipient erases nothing", calm, changes{eraseNothing: true}, onePhone},
		{"erasing is a transaction of its own", calm, changes{eraseFirst: true}, lost},
		{"earlier ticks are erased at once", senderBack, changes{eraseBelow: true}, lost},
		{"days count without relays", twoSenders, changes{calendarDays: true}, lost},
		{"ticks ahead of the time are pruned", fastClock, changes{pruneAhead: true}, lost},
		{"ticks beyond any true sender's are pruned", longStolen, changes{pruneFarAhead: true}, lost},
		{"a young seed grants", upgraded, changes{youngSeedGrants: true}, lost},
		{"its wait goes on beside a twin", upgraded, changes{waitIgnoresTwin: true}, lost},
	})
}

func TestTheStatedLimitsAreReal(t *testing.T) {
	findEach(t, []row{
		{name: "a restored sender's clock is a month slow", world: world{messages: 2, months: 1, granted: true, senderBack: true, slowClock: true}, want: lost},
		{name: "a backup is from a month before, and has no seed", world: world{messages: 1, months: 1, upgraded: true, oldBackups: true}, want: lost},
		{name: "the recipient loses its store", world: seedLost, want: lost},
		{name: "two copies seal one message", world: senderBack, want: secondKey},
		{name: "the search reaches pruning", world: longLived, want: pruned},
	})
}
