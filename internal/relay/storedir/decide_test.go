package storedir

import (
	"reflect"
	"testing"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
)

func TestWhatAStartDecides(t *testing.T) {
	const later = "data/store-0123456789abcdef"
	standIn := oldStores[0]
	first, both := []string{firstStore}, []string{firstStore, later}
	for name, c := range map[string]struct {
		state
		want plan
	}{
		"a new relay":                         {state{}, plan{begin, firstStore, nil}},
		"killed before its first roster":      {state{noted: firstStore, condition: pebblekv.LacksFiles, found: first}, plan{begin, firstStore, nil}},
		"a volume is away":                    {state{away: []string{dataDir}, hasRun: true, noted: later, condition: pebblekv.Complete}, plan{action: wait}},
		"an ordinary restart":                 {state{hasRun: true, noted: firstStore, condition: pebblekv.Complete, found: first}, plan{resume, firstStore, nil}},
		"a store is copied back":              {state{hasRun: true, noted: later, condition: pebblekv.Complete, found: both}, plan{resume, later, nil}},
		"the last commits are lost":           {state{hasRun: true, noted: later, condition: pebblekv.ShortLog, found: both}, plan{resume, later, nil}},
		"a blank disk":                        {state{hasRun: true, noted: firstStore}, plan{rebuild, "", nil}},
		"the old disk in the new one's place": {state{hasRun: true, noted: later, found: first}, plan{rebuild, "", first}},
		"a file is away":                      {state{hasRun: true, noted: later, condition: pebblekv.LacksLog, found: both}, plan{rebuild, later, both}},
		"an upgrade":                          {state{hasRun: true, found: first}, plan{rebuild, firstStore, first}},
		"an upgrade without its roster":       {state{found: first}, plan{rebuild, firstStore, first}},
		"an upgrade without its store":        {state{hasRun: true}, plan{rebuild, "", nil}},
		"an upgrade without its volume":       {state{hasRun: true, empty: dataDir, found: []string{standIn}}, plan{action: wait}},
		"an emptied folder":                   {state{hasRun: true, empty: dataDir, noted: later}, plan{rebuild, "", nil}},
		"an upgrade on a stand-in":            {state{hasRun: true, found: []string{firstStore, standIn}}, plan{rebuild, standIn, []string{firstStore, standIn}}},
	} {
		if got := decide(c.state); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %+v, and not %+v", name, got, c.want)
		}
	}
}
