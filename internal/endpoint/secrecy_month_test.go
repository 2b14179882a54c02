//go:build long

package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Each hour's steps are played in its first minute, and then all machines sleep. That leaves grants less time than they would really have.
func TestAMonthOfEverydayMailIsProtected(t *testing.T) {
	const devices, lettersADay, month = 60, 75, 30 * day
	w, err := workload.Generate("everyday", workload.Options{Seed: *sim.FirstSeed, Devices: devices, Rate: devices * lettersADay / day.Seconds(), Duration: month})
	if err != nil {
		t.Fatal(err)
	}
	n := sim.New(t, sim.Config{Seed: *sim.FirstSeed, Cells: 1, Devices: devices})
	for _, d := range n.Devices {
		d.Unwatched = true
	}
	for _, absent := range w.StartOffline {
		n.Devices[absent].Kill()
	}
	var messages, protected, mailBytes, keyBytes int
	sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
		_, up := from.Role.(*sim.Device)
		_, down := to.Role.(*sim.Device)
		_, isAnswer := f.(*wire.Acknowledge)
		switch {
		case !up && !down:
		case sim.OfKeyLetter(f):
			keyBytes += cost(f)
		case isMail(f) || isAnswer:
			mailBytes += cost(f)
		}
		return 0
	})
	steps := w.Steps
	for hour := time.Duration(0); hour < month; hour += time.Hour {
		for ; len(steps) > 0 && steps[0].At() < hour+time.Hour; steps = steps[1:] {
			step := steps[0]
			n.After((step.At()-hour)/60, func() { playStep(n, step) })
		}
		if hour%(3*day) == 0 {
			n.Renew()
			n.Publish()
		}
		n.Run(minute)
		n.Skip(time.Hour - minute)
	}
	unprotected := make(map[wire.ID]bool)
	for _, l := range n.Letters {
		unprotected[l.Ref.ID] = unprotected[l.Ref.ID] || l.Sent.Form != wire.Ticked
	}
	for _, open := range unprotected {
		messages++
		if !open {
			protected++
		}
	}
	t.Logf("%d of %d messages are protected; %d asks and %d grants took %d bytes beside %d of mail", protected, messages, n.Asks, n.Grants, keyBytes, mailBytes)
	if messages < devices*lettersADay*25 || protected*100 < messages*95 {
		t.Error("that is too few")
	}
}

func playStep(n *sim.Network, step workload.Step) {
	if step.Op == workload.Send {
		from := n.Devices[step.From]
		from.Do(func() {
			from.Endpoint.Send(n.Devices[step.To].Identity.Name, make([]byte, step.Size), "", func(report.Outgoing, error) {})
		})
		return
	}
	for _, number := range step.Devices.List {
		if step.Op == workload.Online {
			n.Devices[number].Start()
		} else {
			n.Devices[number].Kill()
		}
	}
}
