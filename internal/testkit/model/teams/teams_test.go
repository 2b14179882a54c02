package teams

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/model/search"
)

func check(t *testing.T, w World) {
	result := w.Search(CameBack, NoEffect, Diverged, ThiefGave, ThiefTook, DeclineLost, CutHid, CutReadmits)
	t.Logf("%+v: %d states", w, result.States)
	if result.Fault != "" {
		t.Error(result)
	}
}

func TestNobodyComesBackAndMembersAgree(t *testing.T) {
	check(t, World{Acts: 2, Restores: 1})
	check(t, World{Acts: 1, Restores: 1, Theft: true})
}

func TestWhatManagersDeclineKeepsNobodyOut(t *testing.T) {
	check(t, World{Acts: 2, Theft: true, Declines: true, OnlyChen: true})
}

func TestACutHidesNoRemoval(t *testing.T) { check(t, World{Acts: 2, Cuts: true, OnlyChen: true}) }

func TestTheSearchReachesTheHardCases(t *testing.T) {
	for fault, w := range map[search.Fault]World{CameBack: {Acts: 2, LatestWins: true}, Readded: {Acts: 2}, Leaderless: {Acts: 2}} {
		if w.Search(fault).Fault == "" {
			t.Errorf("in no state of %+v is it so that %s", w, fault)
		}
	}
}
