package people

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/model/search"
)

var (
	stale    = Limits{Messages: 2, Cards: 2, Evictions: 1}
	long     = Limits{Messages: 3, Cards: 1, Evictions: 1, Backdatings: 1}
	restored = Limits{Messages: 2, Cards: 1, Restores: 1}
)

func TestTheRulesKeepThePromises(t *testing.T) {
	for _, limits := range []Limits{stale, long, restored} {
		result := Check(Rules{}, limits)
		if t.Logf("%+v: %d states", limits, result.States); result.Fault != "" {
			t.Error(result)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, c := range []struct {
		rules  Rules
		limits Limits
		want   search.Fault
	}{
		{Rules{EndOnSaved: true}, stale, Lost},
		{Rules{EndOnOneRelay: true}, stale, Missed},
		{Rules{FallBackToFirst: true}, stale, Missed},
		{Rules{CatchUpNewest: 2}, long, Lost},
		{Rules{TrustDates: true}, long, Leaked},
		{Rules{ShowRepeats: true}, restored, Repeated},
		{Rules{Unmarked: true}, restored, Disordered},
	} {
		result := Check(c.rules, c.limits)
		if t.Logf("%+v: %v", c.rules, result); result.Fault != c.want {
			t.Errorf("%+v breaks %q, and should break %q", c.rules, result.Fault, c.want)
		}
	}
}
