package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestACopyGivesUpNoFileThatTheOtherStillAwaits(t *testing.T) {
	for _, nap := range []time.Duration{0, 10 * minute} {
		t.Run(fmt.Sprint(nap), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			backup := sim.BackUpAndRestart(to)
			to.SetFetchLimit(1000)
			m := from.SendFile(to, sim.PhotoSize)
			n.AwaitSaved(2*minute, m)
			n.AwaitReceived(minute, m)
			from.Destroy()
			standby := to.Copy(backup)
			for range 6 { // each start draws anew which copy gets the mail
				n.Run(40 * second)
				standby.Kill()
				standby.Start()
			}
			n.After(nap, n.Confine(to).Heal)
			n.Run(nap + minute)
			standby.Destroy()
			to.SetFetchLimit(0)
			sim.AwaitFiles(n, 2*minute, m)
		})
	}
}

func TestAFileThatWaitsInACampIsNotGivenUp(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		o.Life = func(*sim.Message) time.Duration { return time.Hour }
		m := o.member.SendFile(o.town, 900_000)
		trip()
		for _, node := range append(sim.NodesOf(o.Relays), sim.NodesOf(o.Devices)...) {
			node.Skew = 5 * day
		}
		for _, r := range o.Relays {
			r.Kill()
			r.Start()
		}
		boot(o.town, 5*day)
		o.Run(5 * minute)
		inbox := o.town.Endpoint.Inbox(0, 9)
		if files := inbox[len(inbox)-1].Attachments; len(files) != 1 || files[0].State != report.Pending || files[0].Reason == "" {
			t.Fatalf("after five days the last message has the files %+v", files)
		}
		o.cut.Heal()
		sim.AwaitFiles(o.Network, 3*minute, m)
	})
}

func TestAFileThatAwaitsItsTurnInAPouchIsNotGivenUp(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		var sent []*sim.Message
		for range 5 {
			sent = append(sent, o.member.SendFile(o.town, 400_000))
		}
		trip()
		for _, node := range append(sim.NodesOf(o.Relays), sim.NodesOf(o.Devices)...) {
			node.Skew = 5 * day
		}
		boot(o.town, 5*day)
		o.Run(5 * minute)
		for _, m := range sent {
			if file := o.town.Attachments(m)[0]; file.State == report.Lost {
				t.Fatalf("after five days %v has the file %+v", m, file)
			}
		}
	})
}

func TestAFileWhoseSenderIsLostStillShowsAsLostAfterThreeDays(t *testing.T) {
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
	m := from.SendFile(to, 10*sim.PhotoSize)
	n.AwaitReceived(minute, m)
	n.Run(5 * second)
	from.Destroy()
	n.Run(minute)
	for _, r := range n.Relays {
		r.Skew = 3 * day
	}
	to.Unwatched = true
	boot(to, 3*day)
	n.Await("the file to be given up", minute, func() bool { return to.Attachments(m)[0].State == report.Lost })
}

func TestTownCountsOnlyRepliesThatHaveTheMail(t *testing.T) {
	for _, moved := range []bool{false, true} {
		o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
		o.member.Swap(stick)
		if moved {
			sim.AddHomeFor(o.Network, o.member)
		} else {
			o.Renew()
			o.member.Home()[0].Kill() // so the other two at first lack its answers
		}
		o.Publish()
		m := o.town.Send(o.member, 100)
		o.AwaitSaved(minute, m)
		answered := o.town.Swap(stick).Answered == 1
		o.member.Swap(stick)
		if answered != m.Received || answered == moved {
			t.Errorf("the mailbox has moved: %v; the pouch counts as answered: %v; the mail has come: %v", moved, answered, m.Received)
		}
	}
}
