package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// flicker gives the member its relays for a moment.
func (o *outpost) flicker(then func() *sim.Cut) {
	o.cut.Heal()
	o.Await("its relays", 2*time.Minute, func() bool { return len(o.member.Status().Connected) == 3 })
	o.Run(time.Second)
	o.cut = then()
	o.Run(time.Minute)
}

func TestPouchRepliesOutlastAMomentOfUplink(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.toTown()
	o.flicker(func() *sim.Cut { return o.camp.Road(o.courier) })
	m := o.town.Send(o.member, 100)
	o.Run(11 * time.Minute)
	o.toCamp()
	wantAll(t, "received", []*sim.Message{m}, isReceived)
}

func TestPouchRepliesOutlastAQuickerCarriersTrip(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.toTown()
	for _, d := range []*sim.Device{o.member, o.town, o.member} {
		d.Swap(stick)
	}
	m := o.town.Send(o.member, 100)
	o.Run(11 * time.Minute)
	o.toCamp()
	wantAll(t, "received", []*sim.Message{m}, isReceived)
}

func TestPouchesCarrySeveralLongTextsInOneTrip(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		out, in := sim.SendSome(o.member, o.town, 8, 10_000), sim.SendSome(o.town, o.member, 8, 10_000)
		o.AwaitSaved(time.Minute, in...)
		trip()
		wantAll(t, "delivered", out, isDelivered)
		wantAll(t, "received", in, isReceived)
	})
}

func TestPouchesTakePhotosInTurnWhileTheirRecipientIsAway(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.town.Kill()
	var photos []*sim.Message
	for range 8 {
		photos = append(photos, o.member.SendFile(o.town, 400_000)) // two fit in a pouch
	}
	for range len(photos) / 2 {
		o.trip()
		o.member.CutPower()
		o.member.Start()
		o.Run(30 * time.Second)
	}
	o.town.Start()
	sim.AwaitFiles(o.Network, time.Minute, photos...)
	o.trip()
	wantAll(t, "delivered", photos, isDelivered)
}

// The lost store was the only witness of this mail, so the phone is better off with it again.
func TestPouchesGiveARestoredPhoneTheMailWhoseAcksWereLostWithIt(t *testing.T) {
	for _, told := range []bool{false, true} {
		o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
		o.ByCommand = told
		mail := sim.SendSome(o.town, o.member, 3, 100)
		o.member.Swap(stick)
		backup := sim.BackUpAndRestart(o.member)
		o.town.Swap(stick)
		o.member.Swap(&sim.Stick{File: stick.File})
		o.member.CutPower()
		o.member.Restore(backup)
		for _, d := range []*sim.Device{o.member, o.town, o.member, o.town} {
			d.Swap(stick)
		}
		sim.WantInbox(t, o.member, mail...)
		wantAll(t, "delivered", mail, isDelivered)
	}
}

func TestPouchesLeaveACourierRoomForTheirReplies(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.courier.Disk.Capacity = o.courier.Disk.Used() + shelf.ForTexts + 3500<<10 // two of these pouches, or one with its replies
	var mail []*sim.Message
	for _, d := range []*sim.Device{o.member, o.second} {
		mail = append(mail, d.Send(o.town, 400_000), o.town.Send(d, 400_000))
	}
	for range 6 {
		o.trip()
	}
	wantAll(t, "delivered", mail, isDelivered)
}

func TestPouchSwapDoesNotWaitAgainForRelaysThatStaySilent(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.member.CutPower()
	o.member.Start()
	o.Run(16 * time.Second)
	began := o.Elapsed()
	o.member.Swap(new(sim.Stick))
	if took := o.Elapsed() - began; took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestPouchesShowACopiedFolderThatItHasMissedMail(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	twin := o.member.Copy(sim.BackUpAndRestart(o.member)) // in town
	missed := o.town.Send(o.member, 100)
	sim.AwaitDelivered(o.Network, missed)
	twin.Kill()
	next, own := o.town.Send(o.member, 100), o.member.Send(o.town, 100)
	for range 2 {
		for _, d := range []*sim.Device{o.member, o.town, o.member} {
			d.Swap(stick)
		}
	}
	if !slices.Contains(o.member.Inbox, next) || !own.Delivered || len(o.member.Gaps()) != 1 {
		t.Errorf("the member has %v and the gaps %v; its own mail is delivered: %v", o.member.Inbox, o.member.Gaps(), own.Delivered)
	}
}

func TestPouchesBringADealOfBridges(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	sealed := o.SealDeal(o.member, deal.Deal{Serial: 1, Bridges: []string{o.AddBridges(1)[0].URL()}})
	o.On(o.town, func() { o.town.Endpoint.SendDeal(o.member.Card.Name, sealed, func(report.Outgoing, error) {}) })
	o.trip()
	if ways := o.member.Status().Ways; ways.Bridges != 1 {
		t.Errorf("the member has %+v", ways)
	}
}

func TestANearbyAckThatFullRelaysRefusedIsGivenAgain(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	backup := sim.BackUpAndRestart(o.second)
	o.courier.Kill() // or the sender would give it the letter too
	order := o.member.Send(o.second, 100)
	o.Await("the order", minute, func() bool { return order.Received })
	o.member.Destroy()
	o.courier.Start()
	o.Run(minute)
	for _, r := range o.second.Home() {
		r.Disk.Capacity = r.Disk.Used() + 1<<20
	}
	o.trip()
	o.trip()
	for _, r := range o.second.Home() {
		r.Disk.Capacity = world.NewDisk().Capacity
	}
	o.cut.Heal()
	o.Run(5 * minute)
	o.second.Restore(backup)
	o.Await("the gap", 5*minute, func() bool { return len(o.second.Gaps()) > 0 })
}
