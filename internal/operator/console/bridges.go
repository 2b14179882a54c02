package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops"
)

// linksADevice is about how many links a device has through its bridges.
const linksADevice = 5

type bridgeFindings struct {
	health []bridges.Health
	people []string // who have a deal, in order
	asked  time.Time
	err    error
}

func (c *Console) checkBridges(ctx context.Context, known findings) {
	ledger, err := c.Dealt()
	found := bridgeFindings{asked: wallClock(), err: err}
	if err == nil {
		pool := ledger.Pool(bridges.New, bridges.Reserve, bridges.Team, bridges.Personal, bridges.Retired)
		found.health = slices.DeleteFunc(c.Prober(known.survey.Bundle).Check(ctx, pool, false), carriesNobody)
		found.people = ledger.Names(func(last *bridges.Dealt) bool { return len(last.Hosts) > 0 })
		c.outages.Explain(found.health)
	}
	c.update(func(f *findings) { f.bridges = found })
}

// carriesNobody reports whether a bridge was never dealt, or is retired and its gate says that the last device has left.
func carriesNobody(h bridges.Health) bool {
	return h.Use == bridges.New || h.Use == bridges.Reserve || h.Use == bridges.Retired && h.Counted && h.Links == 0
}

// peopleAreThrough reports whether too few of the bridges' people are away to account for half of the usual links.
// That is how it looks once a block of the relays has been lifted.
func (f bridgeFindings) peopleAreThrough(census *ops.Census) bool {
	if census == nil || census.Counts != nil || census.Unknown != nil {
		return false
	}
	away := 0
	for _, d := range census.Devices {
		if _, hasDeal := slices.BinarySearch(f.people, d.Name); hasDeal && !d.Connected {
			away++
		}
	}
	return away*linksADevice < bridges.Total(f.health).Usual/2
}

func (v *view) addBridges(known findings) {
	worstFirst := []bridges.Verdict{bridges.Deserted, bridges.Down, bridges.InUse, bridges.Unknown}
	v.Bridges = slices.SortedStableFunc(slices.Values(known.bridges.health), func(a, b bridges.Health) int {
		return cmp.Compare(slices.Index(worstFirst, a.Verdict), slices.Index(worstFirst, b.Verdict))
	})
	v.GatesAsked = known.bridges.asked
	if deserted := bridges.AllDeserted(v.Bridges); deserted != nil && !known.bridges.peopleAreThrough(known.census) {
		v.Warnings = append(v.Warnings, deserted...)
	}
	v.Warnings = append(v.Warnings, bridges.Warnings(v.Bridges)...)
	if err := known.bridges.err; err != nil {
		v.Warnings = append(v.Warnings, "Nothing is known of the bridges: "+err.Error())
	}
}
