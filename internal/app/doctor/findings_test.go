package doctor

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/roster"
)

// The program's tests cover the causes that honest relays and a web server can stage.
func TestFindings(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		name, codes string
		change      func(*Evidence)
	}{
		{"all is well", "healthy", func(*Evidence) {}},
		{"one home relay is down", "healthy", func(e *Evidence) { e.Probes[0].Outcome = Silent }},
		{"two home relays are down", "home_relays_down", func(e *Evidence) { e.Probes[0].Outcome, e.Probes[1].Outcome = Silent, Silent }},
		{"two home relays are reached by tunnel", "healthy", func(e *Evidence) {
			e.Probes[0].Outcome, e.Probes[1].Outcome, e.Status.Connected = Silent, Silent, []string{"c01-a", "c01-b", "c01-c"}
		}},
		{"one home relay is behind", "healthy", func(e *Evidence) { e.Probes[0].Version = 6 }},
		{"no word comes", "freeze", func(e *Evidence) { e.Status.CutOff = true }},
		{"every home relay is behind", "freeze", func(e *Evidence) { e.Probes[0].Version, e.Probes[1].Version = 6, 6 }},
		{"expired behind the home relays", "freeze expired", func(e *Evidence) { e.Status.Expired, e.Probes[2].Outcome = true, Silent }},
		{"expired everywhere", "expired", func(e *Evidence) { e.Status.Expired = true }},
		{"a fast clock", "wrong_clock expired", func(e *Evidence) { e.Status.Expired, e.Status.ClockOffsetMS = true, -1e9 }},
		{"a roster from tomorrow", "wrong_clock", func(e *Evidence) { e.Now = now.Add(-24 * time.Hour) }},
		{"a camp beside relays", "healthy", func(e *Evidence) { e.Status.Camp.Joined = true }},
		{"a camp", "no_network camp_only", inCamp(localapi.Camp{Members: 3})},
		{"alone in a camp", "no_network camp_alone", inCamp(localapi.Camp{})},
		{"new in a camp", "no_network camp_new_device", inCamp(localapi.Camp{Members: 3, AwaitsOwners: true})},
		{"a camp's clocks", "no_network camp_clocks", inCamp(localapi.Camp{Members: 3, AwaitsClocks: true})},
		{"revoked, and so unheard", "revoked", func(e *Evidence) { e.Status.Revoked, e.Status.CutOff = true, true }},
		{"revoked", "revoked", func(e *Evidence) { e.Status.Revoked = true }},
	} {
		e := Evidence{
			Probes: []Probe{{Kind: HomeRelay, Name: "c01-b"}, {Kind: HomeRelay, Name: "c01-c"}, {Kind: OtherRelay}},
			Newest: &roster.Bundle{Roster: &roster.Roster{Issued: now}}, Now: now,
			Status: localapi.Status{Protocol: 3, Version: 7, CanSend: true, Connected: []string{"c01-a"}},
		}
		for i := range e.Probes {
			e.Probes[i].Outcome, e.Probes[i].Version = Genuine, 7
		}
		c.change(&e)
		var codes []string
		for _, finding := range e.Findings() {
			codes = append(codes, finding.Code)
		}
		if got := strings.Join(codes, " "); got != c.codes {
			t.Errorf("%s: %s", c.name, got)
		}
	}
}

func inCamp(camp localapi.Camp) func(*Evidence) {
	camp.Joined = true
	return func(e *Evidence) { e.Probes, e.Status.Connected, e.Status.Camp = nil, nil, camp }
}
