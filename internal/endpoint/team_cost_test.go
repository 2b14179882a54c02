//go:build long

package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// With -v it prints what a team of 1,000 costs its manager's link, in frames, at 256 kbit/s.
func TestWhatATeamOfAThousandCostsALink(t *testing.T) {
	n := sim.New(t, sim.Config{Seed: *sim.FirstSeed, Cells: 3, Devices: 1})
	for i := range team.MaxMembers {
		d := n.NewDevice(fmt.Sprint("member", i), 1)
		n.PublishCards(d.Card)
		d.Start()
	}
	manager, chance := n.Devices[0], rand.New(rand.NewPCG(*sim.FirstSeed, 0))
	letters := []rune("ابتثجحخدذرزسشصضطظعغفقكلمنهوي")
	var members []team.Member
	for _, d := range n.Devices {
		d.Unwatched = true
		var name strings.Builder
		for range 12 { // at random, so it packs worse than real names
			name.WriteRune(letters[chance.IntN(len(letters))])
		}
		members = append(members, team.Member{Name: d.Identity.Name, DisplayName: name.String()})
	}
	manager.Delay, manager.Radio = 150*time.Millisecond, &world.Radio{Rate: 256_000 / 8}
	restart := func() {
		manager.Kill()
		manager.Start()
		n.Run(minute)
	}
	restart()

	var up, down int
	watch := n.Watch
	n.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		if from == manager.Node {
			up += len(wire.Append(nil, f))
		} else if to == manager.Node {
			down += len(wire.Append(nil, f))
		}
	}
	measure := func(what string, mostUp int, act func()) {
		up, down = 0, 0
		began := n.Elapsed()
		n.On(manager, act)
		n.Await(what, 30*minute, func() bool { return manager.Status().Unsaved == 0 })
		saved := n.Elapsed() - began
		n.Await(what, 30*minute, func() bool { return manager.Status().Undelivered == 0 })
		t.Logf("%s: %d kB up, %d kB down, saved for all in %v", what, up/1000, down/1000, saved.Round(second/10))
		if up > mostUp {
			t.Errorf("%s took more than %d bytes", what, mostUp)
		}
	}
	post := func(size int) func() {
		return func() {
			manager.Endpoint.Teams().Post("north", make([]byte, size), report.Terms{}, func(_ report.Outgoing, err error) { n.Must(err) })
		}
	}
	set := func(u team.Update) func() {
		return func() {
			_, err := manager.Endpoint.Teams().Update("north", u)
			n.Must(err)
		}
	}
	measure("setting it up", 1_200_000, set(team.Update{Add: members[1:], Replace: true}))
	if slices.ContainsFunc(n.Devices, func(d *sim.Device) bool { return len(d.Endpoint.Teams().List()) != 1 }) {
		t.Error("a member lacks the list")
	}
	measure("a text of 100 bytes", 400_000, post(100))
	measure("a text of 3,000 bytes", 500_000, post(3000))
	restart()
	measure("the first text after a restart", 600_000, post(100))
	measure("setting it again without one member", 1_200_000, set(team.Update{Add: members[2:], Replace: true}))
	measure("removing one member", 600_000, set(team.Update{Remove: []string{members[2].Name}}))
}
