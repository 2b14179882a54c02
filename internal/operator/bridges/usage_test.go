package bridges

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
)

func TestWhenABridgeLooksBlocked(t *testing.T) {
	const never = -1
	daytime := func(hour int) int { return 500 * oneIf(hour%day < 16) }
	for name, c := range map[string]struct {
		links    func(hour int) int
		from, to int // the first hour in which it looks blocked, and the last
	}{
		"unused":                     {func(int) int { return 0 }, never, never},
		"steady":                     {func(int) int { return 500 }, never, never},
		"down to a tenth":            {func(h int) int { return 50 + 450*oneIf(h < 60) }, never, never},
		"one phone is switched off":  {func(h int) int { return 5 * oneIf(h < 60) }, never, never},
		"blocked on its third day":   {func(h int) int { return 500 * oneIf(h < 60) }, 60, 59 + 7*day},
		"blocked in its first hours": {func(h int) int { return 500 * oneIf(h < 3) }, 3, 2 + 7*day},
		"quiet while others are busy, on its first night only": {daytime, 16, 23},
	} {
		usage, from, to := make(Usage), never, never
		for minutes := 0; minutes < 12*day*60; minutes += 20 {
			hour, links := minutes/60, map[gate.Entrance]int{"steady": 500}
			if n := c.links(hour); n > 0 {
				links["a"] = n
			}
			if usage.Note(links, noon.Add(time.Duration(minutes)*time.Minute))["a"].Collapsed {
				if from == never {
					from = hour
				}
				to = hour
			}
		}
		if from != c.from || to != c.to {
			t.Errorf("%s: from hour %d to %d", name, from, to)
		}
	}
}

func TestABlockInABridgesFirstHoursIsNotForgottenOnTheNextDay(t *testing.T) {
	usage := make(Usage)
	for hour := range rememberedDays * day {
		links := map[gate.Entrance]int{"a": 45 * oneIf(hour < 3)}
		if count := usage.Note(links, noon.Add(time.Duration(hour)*time.Hour))["a"]; count.fallen() != (hour >= 3) {
			t.Fatalf("in hour %d it has %+v", hour, count)
		}
	}
}

func TestNoBridgeLooksBlockedWhenAllFallQuiet(t *testing.T) {
	for name, busy := range map[string]func(hour int) bool{
		"at night":                func(hour int) bool { return hour%day < 16 },
		"after a block has ended": func(hour int) bool { return hour < 60 },
	} {
		usage := make(Usage)
		for hour := range 12 * day {
			links := map[gate.Entrance]int{"a": 500 * oneIf(busy(hour)), "b": 300 * oneIf(busy(hour)), "with a few under only": 15 + 400*oneIf(busy(hour))}
			for e, count := range usage.Note(links, noon.Add(time.Duration(hour)*time.Hour)) {
				if count.Collapsed {
					t.Fatalf("%s: %s looks blocked in hour %d", name, e, hour)
				}
			}
		}
	}
}
