package bridges

import (
	"maps"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
)

const (
	day = 24 // hours
	// A block is remembered for this long. With only yesterday to go by, it would look usual on its second day.
	rememberedDays = 7
	// With fewer links than this as a rule, two phones that are switched off would look like a block.
	leastToJudge = 10
)

// A Count is a gate's word on one bridge.
type Count struct {
	Links int `json:"links"`
	Usual int `json:"usual_links"`
	// Collapsed says that it has under a tenth of its usual links, while the other bridges have half of theirs.
	// If all are quiet, it may as well be night, or the block on the relays may have ended.
	Collapsed bool `json:"collapsed"`
}

// fallen reports whether under a tenth of the usual links are left.
func (c Count) fallen() bool { return c.Usual >= leastToJudge && 10*c.Links < c.Usual }

// markCollapsed compares bridges with each other. A gate compares its own, and the desk those of all gates.
func markCollapsed(counts map[gate.Entrance]Count) {
	var all Count
	for _, c := range counts {
		all.Links, all.Usual = all.Links+c.Links, all.Usual+c.Usual
	}
	for e, c := range counts {
		othersBusy := all.Links-c.Links >= max(leastToJudge, (all.Usual-c.Usual)/2)
		c.Collapsed = c.Collapsed || c.fallen() && othersBusy
		counts[e] = c
	}
}

// Usage is a gate's memory of how many links each bridge had, by the hour since 1970. It names no bridge and no caller.
type Usage map[gate.Entrance]map[int64]Range

// A Range is the fewest links of an hour, and the most.
type Range struct{ Low, High int }

// Note takes the present counts, and returns them with the usual ones. It forgets a bridge that has had no link for a week.
func (u Usage) Note(links map[gate.Entrance]int, now time.Time) map[gate.Entrance]Count {
	hour, counts := now.Unix()/3600, make(map[gate.Entrance]Count)
	for e := range links {
		if u[e] == nil {
			u[e] = map[int64]Range{hour: {}}
		}
	}
	for e, hours := range u {
		maps.DeleteFunc(hours, func(h int64, _ Range) bool { return h < hour-rememberedDays*day || h > hour })
		if links[e] == 0 && highest(hours, 0, hour) == 0 {
			delete(u, e)
			continue
		}
		r, begun := hours[hour]
		if !begun {
			r.Low = links[e]
		}
		hours[hour] = Range{min(r.Low, links[e]), max(r.High, links[e])}
		counts[e] = Count{Links: links[e], Usual: usual(hours, hour)}
	}
	markCollapsed(counts)
	return counts
}

// usual is what the bridge had throughout this hour on its best day, so that a quiet night is no block.
// Bridges are mostly blocked soon after they come into use. So one that was idle before today is held to today's most.
func usual(hours map[int64]Range, hour int64) (links int) {
	for ago := int64(1); ago <= rememberedDays; ago++ {
		links = max(links, hours[hour-ago*day].Low)
	}
	// A whole day without its links is no night, at whatever hours it used to have them.
	if week := (Count{Links: highest(hours, hour-day+1, hour), Usual: highest(hours, 0, hour)}); week.fallen() {
		return week.Usual
	}
	if highest(hours, hour-2*day, hour-day-1) < leastToJudge {
		links = max(links, highest(hours, hour-day, hour))
	}
	return links
}

func highest(hours map[int64]Range, from, to int64) (links int) {
	for hour, r := range hours {
		if from <= hour && hour <= to {
			links = max(links, r.High)
		}
	}
	return links
}
