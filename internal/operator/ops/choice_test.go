package ops_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestALargeNetworkIsCountedAndOnlyChosenNamesAreFetched(t *testing.T) {
	const staff = 1300 // more than a page in each cell
	n := opstest.New(t, 2)
	c := ops.Client{Key: n.Enroller, Patience: opstest.Patience, MostListed: 1}
	var people []*card.Identity
	for i := range staff {
		people = append(people, opstest.Identity(fmt.Sprint("staff", i)))
	}
	cards := n.Issue(people...)
	dt.Check(c.PublishCards(t.Context(), n.Bundle, cards))
	first := n.Bundle
	second := n.Burn("c01-b")
	for _, relay := range n.Relays {
		relay.Status(t, second)
	}
	n.Appear(people[0], cards[0], first)
	n.Appear(people[1], cards[1], second)
	var whole *ops.Census
	opstest.Eventually(t, "both devices are seen", func() bool {
		whole, _ = c.Devices(t.Context(), second)
		return whole.Total() == staff && len(whole.Behind(1)) == staff-2 && len(whole.Behind(2)) == staff-1
	})
	names := func(devices []ops.Device) (all []string) {
		for _, d := range devices {
			all = append(all, d.Name)
		}
		return all
	}

	few := dt.Must(c.SomeDevices(t.Context(), second, ops.Choice{Behind: 2, Few: 2}))
	if !slices.Equal(few.Adoption(), whole.Adoption()) || len(few.Devices) > 12 || !slices.Contains(names(few.Devices), "staff0") {
		t.Errorf("counted %+v, not %+v, and named %v", few.Adoption(), whole.Adoption(), names(few.Devices))
	}
	behind := dt.Must(c.SomeDevices(t.Context(), second, ops.Choice{Behind: 2}))
	if !slices.Equal(names(behind.Behind(2)), names(whole.Behind(2))) {
		t.Errorf("%d devices are behind", len(behind.Behind(2)))
	}
	found := dt.Must(c.SomeDevices(t.Context(), second, ops.Choice{Words: []string{"299", "sta"}, Few: 5}))
	if !slices.Equal(names(found.Devices), []string{"staff1299", "staff299"}) {
		t.Errorf("found %v", names(found.Devices))
	}

	exposed := func(e *ops.Evidence) int {
		return len(slices.DeleteFunc(e.Devices, func(d ops.DeviceEvidence) bool { return d.Exposure != ops.Exposed }))
	}
	listed, counted := dt.Must(c.Evidence(t.Context(), second, second.Roster.Removed)), dt.Must(c.CountEvidence(t.Context(), second, second.Roster.Removed))
	if counted.Total != staff || counted.Held != 1 || len(counted.Devices) >= staff || exposed(counted) != exposed(listed) {
		t.Errorf("%d of %d held it", counted.Held, counted.Total)
	}
}
