package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
)

type bridgeFindings struct {
	health []bridges.Health
	ledger *bridges.Ledger // nil if it cannot be read
	asked  time.Time
	err    error
}

func (c *Console) checkBridges(ctx context.Context, known findings) {
	ledger, err := c.Dealt()
	found := bridgeFindings{asked: wallClock(), err: err}
	if err == nil {
		pool := ledger.Pool(bridges.New, bridges.Reserve, bridges.Team, bridges.Personal, bridges.Retired)
		found.health = slices.DeleteFunc(c.Prober(known.survey.Bundle).Check(ctx, pool, c.CallsBridges), carriesNobody)
		found.ledger = ledger
		c.outages.Explain(found.health)
	}
	c.update(func(f *findings) { f.bridges = found })
}

// carriesNobody reports whether a bridge was never dealt, or is retired and its gate says that the last device has left.
func carriesNobody(h bridges.Health) bool {
	return h.Use == bridges.New || h.Use == bridges.Reserve || h.Use == bridges.Retired && h.Counted && h.Links == 0
}

func (v *view) addBridges(known findings) {
	worstFirst := []bridges.Verdict{bridges.Deserted, bridges.Down, bridges.InUse, bridges.Unknown}
	v.Bridges = slices.SortedStableFunc(slices.Values(known.bridges.health), func(a, b bridges.Health) int {
		return cmp.Compare(slices.Index(worstFirst, a.Verdict), slices.Index(worstFirst, b.Verdict))
	})
	v.GatesAsked = known.bridges.asked
	if ledger := known.bridges.ledger; ledger != nil {
		if quiet, isAlarm := ledger.Quiet(v.Bridges, known.census.Connected); isAlarm {
			v.Alarms = append(v.Alarms, quiet)
		} else if quiet != "" {
			v.Warnings = append(v.Warnings, quiet)
		}
	}
	v.Warnings = append(v.Warnings, bridges.Warnings(v.Bridges)...)
	if err := known.bridges.err; err != nil {
		v.Warnings = append(v.Warnings, "Nothing is known of the bridges: "+err.Error())
	}
}

// HasUncalled reports whether a bridge's state rests on its gate's word alone, and that shows no device.
func (v *view) HasUncalled() bool {
	return slices.ContainsFunc(v.Bridges, func(h bridges.Health) bool { return !h.Called && h.Links == 0 && h.Use != bridges.Retired })
}
