package endpoint_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A valley is an outpost whose only carrier is a stick, and whose members restart before each swap.
type valley struct {
	*outpost
	stick  *sim.Stick
	poster *sim.Device
}

func newValley(t *testing.T, config sim.Config) *valley {
	config.Life = 30 * day
	o := newOutpost(t, config)
	o.courier.Kill()
	return &valley{o, new(sim.Stick), sim.Bystander(o.Network, o.member, o.second, o.courier, o.town)}
}

func (v *valley) reboot(devices ...*sim.Device) {
	v.Run(5 * second)
	for _, d := range devices {
		d.CutPower()
		d.Start()
	}
}

// travel lets some days pass, under a roster that the operator keeps current.
func (v *valley) travel(days time.Duration) {
	v.Skip(days * day)
	v.Run(minute)
	v.Renew()
	v.Publish()
	for _, d := range v.camp.Devices {
		d.Import(v.Bundle)
	}
	v.Run(minute)
}

// trips takes a member's stick to town and back so many times. Each way back takes some days.
func (v *valley) trips(d *sim.Device, count int, days time.Duration) {
	v.Run(5 * second)
	d.Swap(v.stick)
	for range count {
		v.poster.Swap(v.stick)
		if days > 0 {
			v.travel(days)
		}
		v.reboot(d)
		d.Swap(v.stick)
	}
}

func (v *valley) replace(d *sim.Device) *sim.Device {
	d.Destroy()
	next := d.Replace()
	v.PublishCards(next.Card)
	v.Run(minute)
	return next
}

func (v *valley) restore(d *sim.Device, backup sim.Backup) *sim.Device {
	v.ByCommand = true
	d.CutPower()
	d.Restore(backup)
	return d
}

func TestABacklogFromACampReachesANewPhoneInThreeTrips(t *testing.T) {
	v := newValley(t, sim.Config{})
	next := v.replace(v.town)
	mail := sim.SendSome(v.member, next, 300, 100)
	v.trips(v.member, 3, 0)
	sim.WantInbox(t, next, mail...)
}

func TestLongTextsFromACampReachANewPhoneInOrder(t *testing.T) {
	v := newValley(t, sim.Config{})
	next := v.replace(v.town)
	mail := append(sim.SendSome(v.member, next, 3, 400_000), v.member.Send(next, 100))
	for range 6 {
		v.trips(v.member, 1, 0)
		v.Run(11 * minute)
	}
	sim.WantInbox(t, next, mail...)
}

func TestTwoSecondPhonesWriteToEachOtherNearby(t *testing.T) {
	v := newValley(t, sim.Config{})
	v.cut.Heal()
	a, b := v.replace(v.member), v.replace(v.second)
	v.camp.Isolate()
	v.reboot(a, b)
	v.AwaitReceived(90*second, a.Send(b, 100), b.Send(a, 100))
}

func TestAPhoneThatOwnersGreetedByPouchTakesNewMailNearby(t *testing.T) {
	for name, renew := range map[string]func(*valley) *sim.Device{
		"replaced": func(v *valley) *sim.Device { return v.replace(v.second) },
		"restored": func(v *valley) *sim.Device { return v.restore(v.second, sim.BackUpAndRestart(v.second)) },
	} {
		t.Run(name, func(t *testing.T) {
			v := newValley(t, sim.Config{})
			next := renew(v)
			v.trips(next, 1, 0)
			v.Run(minute)
			v.reboot(v.member, next)
			v.AwaitReceived(30*second, v.member.Send(next, 100))
		})
	}
}

func TestAPhoneThatIsRestoredInACampNamesItsGaps(t *testing.T) {
	v := newValley(t, sim.Config{Devices: 80})
	backup := sim.BackUpAndRestart(v.member)
	senders := slices.DeleteFunc(slices.Clone(v.Devices), func(d *sim.Device) bool { return d.Camp != nil })
	for _, d := range senders {
		v.AwaitSaved(minute, d.Send(v.member, 100))
	}
	v.trips(v.member, 2, 0)
	v.trips(v.restore(v.member, backup), 1, 0)
	if gaps := v.member.Gaps(); len(gaps) != len(senders) {
		t.Errorf("it has lost mail from %d, and names %d gaps", len(senders), len(gaps))
	}
}

func TestANewPhoneInACampHearsOfMailThatOnlyItsPredecessorCouldOpen(t *testing.T) {
	v := newValley(t, sim.Config{})
	sim.SaveAndVanish(v.Network, v.town, v.member, 1)
	next := v.replace(v.member)
	v.trips(next, 1, 0)
	if gaps := next.Gaps(); len(gaps) != 1 {
		t.Errorf("it names the gaps %v", gaps)
	}
}

func TestOneMembersSwapLeavesTheOthersRepliesOnASlowStick(t *testing.T) {
	v := newValley(t, sim.Config{})
	mail := []*sim.Message{v.town.Send(v.member, 100), v.town.Send(v.second, 100)}
	v.second.Swap(v.stick)
	v.trips(v.member, 1, 8)
	v.second.Swap(v.stick)
	wantAll(t, "received", mail, isReceived)
}

func TestProtectedMailLeavesByAStickThatTravelsEveryFifteenDays(t *testing.T) {
	v := newValley(t, sim.Config{})
	v.cut.Heal()
	v.Run(2 * minute)
	v.Acquaint([]*sim.Device{v.member}, []*sim.Device{v.town})
	v.camp.Isolate()
	v.Run(2 * minute)
	first := v.member.Send(v.town, 100)
	v.trips(v.member, 0, 0)
	v.travel(15)
	later := v.member.Send(v.town, 100)
	v.trips(v.member, 1, 0)
	wantAll(t, "received", []*sim.Message{first, later}, isReceived)
}

func TestNearbyMailIsKeptOnlyUntilASecondOwnerCanCountItsAck(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(v.Network, v.member.Send(v.second, 100))
	v.Run(5 * second)
	v.member.CutPower()
	v.travel(40)
	v.member.Start()
	owners := v.second.Home() // of which only one will count acks
	owners[0].Destroy()
	owners[1].LoseDisk()
	owners[1].Start()
	v.Run(minute)
	v.trips(v.member, 1, 0)
	if rowsIn(v.member, rows.NearbyTable) != 1 {
		t.Fatal("the message was let go on one relay's word")
	}
	v.Republish()
	v.Run(minute)
	v.trips(v.member, 1, 0)
	if rowsIn(v.member, rows.NearbyTable) != 0 {
		t.Error("two relays count its ack, and it is still kept")
	}
}

func TestTheSlowerOfTwoSticksBringsItsMail(t *testing.T) {
	v, slow := newValley(t, sim.Config{}), new(sim.Stick)
	v.member.Swap(slow)
	v.trips(v.member, 2, 4)
	m := v.town.Send(v.member, 100)
	v.AwaitSaved(minute, m)
	v.poster.Swap(slow)
	v.member.Swap(slow)
	wantAll(t, "received", []*sim.Message{m}, isReceived)
}

func TestASwapPacksMailThoughADeadLinkLooksOpen(t *testing.T) {
	v := newValley(t, sim.Config{})
	v.cut.Heal()
	v.Run(2 * minute)
	v.camp.Isolate()
	m := v.member.Send(v.town, 100)
	if outcome := v.member.Swap(v.stick); outcome.Online || outcome.Pouches != 1 {
		t.Errorf("the swap gave %+v", outcome)
	}
	v.poster.Swap(v.stick)
	wantAll(t, "received", []*sim.Message{m}, isReceived)
}

func TestASwapUnderABlockWaitsForItsBridges(t *testing.T) {
	v := newValley(t, sim.Config{})
	v.Deal(v.poster, false, v.AddBridges(1)...)
	m := v.member.Send(v.town, 100)
	v.trips(v.member, 0, 0)
	v.poster.Kill()
	for _, r := range v.Seated() { // so that its first calls are refused at once
		r.Kill()
		v.After(4*second, r.Start)
	}
	v.poster.Start()
	v.After(3*second, func() { v.Censor(v.poster, true) })
	if outcome := v.poster.Swap(v.stick); !m.Received {
		t.Errorf("the swap gave %+v", outcome)
	}
}

func TestASwapCountsTheMessagesWhoseFilesStayBehind(t *testing.T) {
	v := newValley(t, sim.Config{})
	for range 3 {
		v.member.SendFile(v.town, 400_000)
	}
	v.Run(5 * second)
	if outcome := v.member.Swap(v.stick); outcome.Left != 1 {
		t.Errorf("two of three photos fit, and the swap gave %+v", outcome)
	}
}

func TestASwapCountsWhatItCouldNotPostOrPack(t *testing.T) {
	v := newValley(t, sim.Config{})
	sim.SendSome(v.member, v.town, 3, 400_000)
	v.Run(5 * second)
	if outcome := v.member.Swap(v.stick); outcome.Left != 1 {
		t.Errorf("two of three texts fit, and the swap gave %+v", outcome)
	}
	v.Sever(v.town, sim.Parties(v.member.Home()[:2])...)
	if outcome := v.town.Swap(v.stick); outcome.Unposted != 1 {
		t.Errorf("one relay was in reach, and the swap gave %+v", outcome)
	}
}

func TestAFullPouchIsPostedOnAThinLink(t *testing.T) {
	v, ended := newValley(t, sim.Config{}), false
	m := v.member.SendFiles([]int{300_000, 300_000}, v.town)[0]
	v.trips(v.member, 0, 0)
	sim.Radio(v.poster, 16, 300*time.Millisecond)
	v.poster.BeginSwap(v.stick, func(outcome report.Swap, err error) {
		if ended = true; err != nil || outcome.Answered != 1 || !m.Received {
			t.Errorf("the swap gave %+v, %v", outcome, err)
		}
	})
	v.Await("the swap to end", time.Hour, func() bool { return ended })
}

func TestOnlyMailInTheCouriersPouchIsWithACourier(t *testing.T) {
	o := newOutpost(t, sim.Config{Devices: 12})
	town := slices.DeleteFunc(slices.Clone(o.Devices), func(d *sim.Device) bool { return d.Camp != nil })
	for _, d := range town {
		o.member.Send(d, 100)
	}
	o.trip()
	o.trip()
	var noted []*sim.Message
	for _, d := range town {
		noted = append(noted, o.member.Send(d, 400_000))
		o.Run(15 * second)
	}
	noted = slices.DeleteFunc(noted, func(m *sim.Message) bool { return m.Outgoing().Where.Place != report.WithCourier })
	o.toTown()
	if wantAll(t, "received", noted, isReceived); len(noted) != 2 {
		t.Errorf("a pouch holds two, and %d are with the courier", len(noted))
	}
}

func TestATextOfAnyLengthCrossesInParts(t *testing.T) {
	for size, trips := range map[int]int{600_000: 2, 2_500_000: 4} {
		v := newValley(t, sim.Config{})
		mail := []*sim.Message{v.member.Send(v.town, size), v.member.Send(v.town, 100), v.town.Send(v.member, size), v.town.Send(v.member, 100)}
		v.AwaitSaved(minute, mail[2:]...)
		for range trips {
			v.trips(v.member, 1, 5)
			for _, r := range v.member.Home() {
				r.Kill()
				r.Start()
				v.Run(30 * second)
			}
		}
		wantAll(t, "received", mail, isReceived)
	}
}

func TestATextThatGoesInPartsSaysSoAndIsFreeToCancel(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	long, behind := o.member.Send(o.town, 4<<20), o.member.Send(o.town, 100)
	o.town.Send(o.member, 4<<20)
	o.Run(10 * second)
	o.member.CutPower()
	o.member.Start()
	o.trip()
	for _, said := range []string{long.Outgoing().Reason, behind.Outgoing().Reason, o.member.Status().Pouches.Warning} {
		if !strings.Contains(said, "in parts") {
			t.Errorf("it says %q", said)
		}
	}
	o.On(o.member, func() {
		o.member.Endpoint.Cancel(long.Outgoing().Pos, func(_ report.Outgoing, err error) { o.Must(err) })
	})
	o.Run(10 * second)
	if reason := behind.Outgoing().Reason; reason != "" {
		t.Errorf("after the cancel it says %q", reason)
	}
	o.trip()
	wantAll(t, "delivered", []*sim.Message{behind}, isDelivered)
}

func TestALongTextsLetterWaitsUntilRelaysHaveTakenAPart(t *testing.T) {
	o := newValley(t, sim.Config{})
	long := o.member.Send(o.town, 600_000)
	o.Run(10 * second)
	o.member.Swap(o.stick)
	if reason := long.Outgoing().Reason; !strings.Contains(reason, "in parts") {
		t.Errorf("it says %q", reason)
	}
	o.On(o.member, func() {
		o.member.Endpoint.Cancel(long.Outgoing().Pos, func(_ report.Outgoing, err error) { o.Must(err) })
	})
	o.Run(10 * second)
	if state := long.Outgoing().State; state != report.Cancelled {
		t.Errorf("it is %v", state)
	}
}

func TestLettersBehindALongTextLeaveRoomForOtherSendersFiles(t *testing.T) {
	v := newValley(t, sim.Config{})
	held := append(sim.SendSome(v.town, v.member, 1, 4<<20), sim.SendSome(v.town, v.member, 300, 3900)...)
	photos := []*sim.Message{v.poster.SendFile(v.member, 100_000), v.poster.SendFile(v.member, 100_000)}
	v.AwaitSaved(2*minute, append(held, photos...)...)
	v.trips(v.member, 1, 0)
	wantAll(t, "whole", photos, v.member.HasFiles)
}

func TestFilesThatWaitForALinkKeepNoTextFromAPouch(t *testing.T) {
	v := newValley(t, sim.Config{})
	for range 65 {
		v.AwaitSaved(minute, v.town.SendFiles(slices.Repeat([]int{2000}, 16), v.member)...)
	}
	mail := []*sim.Message{v.town.SendFile(v.member, pouch.MaxBlob+1), v.poster.Send(v.member, 5000), v.poster.Send(v.member, 100)}
	v.AwaitSaved(minute, mail...)
	v.member.SetFetchLimit(1000)
	for _, d := range []*sim.Device{v.member, v.poster, v.member} {
		d.Swap(v.stick)
	}
	wantAll(t, "received", mail, isReceived)
}

func TestARelayThatStallsStillTakesAllOfAPouchsAcks(t *testing.T) {
	v := newValley(t, sim.Config{})
	mail := sim.SendSome(v.town, v.member, 1000, 100)
	v.AwaitSaved(minute, mail...)
	v.trips(v.member, 1, 0)
	r := v.member.Home()[0]
	v.Sever(r, sim.Parties(v.member.Home()[1:])...)
	v.town.BeginSwap(v.stick, func(report.Swap, error) {})
	for end := v.Elapsed() + minute; r.Status().Queued == 1000 && v.Elapsed() < end; {
		v.Run(time.Millisecond)
	}
	v.Skip(11 * second)
	v.Run(2 * minute)
	if left := r.Status().Queued; left > 0 {
		t.Errorf("%s lacks %d acks", r, left)
	}
}

func TestAFormerCourierWarnsOfMailThatItHasNotPosted(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.On(o.courier, func() { o.courier.Endpoint.SetCourier(false) })
	if warning := o.courier.Status().Pouches.Warning; !strings.Contains(warning, "not posted") {
		t.Errorf("it says %q", warning)
	}
}

func TestGivingUpATextThatHasPartlyLeftFreesTheMailBehindIt(t *testing.T) {
	v := newValley(t, sim.Config{})
	v.member.Rate = 10_000
	long := v.member.Send(v.town, 8<<20)
	v.cut.Heal()
	v.Await("its letter to go up the link", 3*minute, func() bool { return v.town.Home()[0].Holds(long) })
	v.Run(10 * second)
	v.camp.Isolate()
	behind := v.member.Send(v.town, 100)
	v.Run(2 * minute)
	v.trips(v.member, 0, 0)
	long.GiveUp()
	if state := long.Outgoing().State; state != report.Abandoned {
		t.Errorf("it is shown as %v", state)
	}
	v.trips(v.member, 1, 0)
	v.AwaitReceived(2*minute, behind)
}
