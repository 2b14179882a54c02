package endpoint_test

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/testkit/sim"
)

// An outpost is a camp with no uplink: two members and a courier. The other devices are in town.
type outpost struct {
	*sim.Network
	camp                          *sim.Camp
	cut                           *sim.Cut
	member, second, courier, town *sim.Device
}

func newOutpost(t *testing.T, config sim.Config) *outpost {
	config.Cells = cmp.Or(config.Cells, 3)
	n, member, town := sim.Script(t, config)
	o := &outpost{Network: n, member: member, town: town, second: sim.Bystander(n, member, town)}
	o.courier = sim.Bystander(n, member, town, o.second)
	for _, m := range []*sim.Message{member.Send(town, 100), member.Send(o.second, 100), o.second.Send(town, 100)} {
		sim.AwaitDelivered(n, m)
	}
	o.camp = n.NewCamp(member, o.second, o.courier)
	o.courier.Carry()
	o.cut = o.camp.Isolate()
	n.Run(time.Minute)
	return o
}

func (o *outpost) toTown() {
	o.Run(15 * time.Second)
	o.cut.Heal()
	o.cut = o.camp.Road(o.courier)
	o.courier.NetworkChanged()
	o.Run(2 * time.Minute)
}

func (o *outpost) toCamp() {
	o.cut.Heal()
	o.cut = o.camp.Isolate()
	o.courier.NetworkChanged()
	o.courier.Do(func() { o.camp.Advertise(o.courier) })
	o.Run(40 * time.Second)
}

func (o *outpost) trip() {
	o.toTown()
	o.toCamp()
}

// eachCarrier gives a test one round trip by courier, by a member's own stick, and by the stick of a courier who stays.
func eachCarrier(t *testing.T, config sim.Config, test func(t *testing.T, o *outpost, trip func())) {
	for _, carrier := range []string{"courier", "stick", "both"} {
		t.Run(carrier, func(t *testing.T) {
			o, stick := newOutpost(t, config), new(sim.Stick)
			inCamp := map[string]*sim.Device{"stick": o.member, "both": o.courier}[carrier]
			test(t, o, func() {
				if inCamp == nil {
					o.trip()
					return
				}
				o.Run(15 * time.Second)
				inCamp.Swap(stick)
				sim.Bystander(o.Network, o.member, o.second, o.courier, o.town).Swap(stick)
				inCamp.Swap(stick)
				o.Run(30 * time.Second)
			})
			o.Settle()
		})
	}
}

func wantAll(t *testing.T, what string, messages []*sim.Message, is func(*sim.Message) bool) {
	t.Helper()
	if at := slices.IndexFunc(messages, func(m *sim.Message) bool { return !is(m) }); at >= 0 {
		t.Fatalf("%s is not %s: %+v", messages[at], what, messages[at].Outgoing())
	}
}

func isDelivered(m *sim.Message) bool { return m.Delivered }
func isReceived(m *sim.Message) bool  { return m.Received }

func TestPouchesCarryMailBothWaysPastABurn(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		out, in := sim.SendSome(o.member, o.town, 1000, 200), sim.SendSome(o.town, o.member, 1000, 200)
		o.AwaitSaved(time.Minute, in...)
		o.Run(10 * time.Second)
		burned := o.member.Home()[0]
		o.Burn(burned)
		burned.Destroy()
		o.Publish()
		sim.AwaitSettled(o.Network)
		trip()
		wantAll(t, "delivered", out, isDelivered)
		wantAll(t, "received", in, isReceived)
		if s := o.member.Status(); !o.member.Current() || s.Pouches.Warning != "" {
			t.Errorf("the member has roster %d, and warns %q", s.Version, s.Pouches.Warning)
		}
		o.member.CutPower()
		o.member.Start()
		trip()
		wantAll(t, "delivered", in, isDelivered)
	})
}

func TestPouchedMailStaysQueuedAndSaysWhereItIs(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.town.Kill()
	m := o.member.Send(o.town, 100)
	want := func(place report.Place) {
		t.Helper()
		if sent := m.Outgoing(); sent.State != report.Queued || sent.Where.Place != place || o.Time().Sub(sent.Where.Since).Abs() > time.Hour {
			t.Fatalf("it is %v, %v", sent.State, sent.Where)
		}
	}
	o.Run(5 * time.Second)
	want(report.WithCourier)
	o.trip()
	want(report.AtRelays)
	o.town.Start()
	o.trip()
	wantAll(t, "delivered", []*sim.Message{m}, isDelivered)
}

func TestPouchesCarrySmallFilesAndSayThatLargeOnesWait(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		var small, large []*sim.Message
		for _, ends := range [][2]*sim.Device{{o.member, o.town}, {o.town, o.member}} {
			large = append(large, ends[0].SendFile(ends[1], pouch.MaxBlob+1))
			small = append(small, ends[0].SendFile(ends[1], pouch.MaxBlob), ends[0].Send(ends[1], 20_000), ends[0].Send(ends[1], 100))
		}
		trip()
		trip()
		wantAll(t, "delivered", small, isDelivered)
		wantAll(t, "received", large, isReceived)
		at := slices.Index(o.member.Inbox, large[1])
		for _, reason := range []string{large[0].Outgoing().Reason, o.member.Endpoint.Inbox(o.member.Places[at]-1, 1)[0].Attachments[0].Reason} {
			if reason != report.TooLargeToCarry {
				t.Errorf("a large file says %q", reason)
			}
		}
	})
}

func TestPouchSendersWarnOfACheatingCourier(t *testing.T) {
	for _, cheat := range sim.Cheats {
		t.Run(string(cheat), func(t *testing.T) {
			o := newOutpost(t, sim.Config{})
			o.courier.LetCheat()
			o.member.Send(o.town, 100)
			o.trip()
			mail := []*sim.Message{o.member.Send(o.town, 100), o.second.Send(o.town, 100), o.town.Send(o.member, 100)}
			for _, o.courier.Cheat = range []sim.Cheat{cheat, ""} {
				o.trip()
				for _, d := range []*sim.Device{o.member, o.second} {
					if warns := strings.Contains(d.Status().Cause, "without replies"); warns != (o.courier.Cheat != "") {
						t.Errorf("after a courier that %q, %s says %q", o.courier.Cheat, d, d.Status().Cause)
					}
				}
			}
			wantAll(t, "received", mail, isReceived)
			wantAll(t, "delivered", mail[:2], isDelivered)
			o.Settle()
		})
	}
}

func TestPouchWithNoReplyWarnsAndIsDroppedAfterAWeek(t *testing.T) {
	o := newOutpost(t, sim.Config{Life: 30 * 24 * time.Hour})
	o.Sever(o.courier, o.member, o.second)
	for _, warns := range []bool{false, true} {
		o.Skip(35 * time.Hour)
		o.Run(time.Minute)
		if cause := o.member.Status().Cause; strings.Contains(cause, "36 hours") != warns {
			t.Errorf("after %v it says %q", o.Elapsed(), cause)
		}
	}
	before := o.courier.Status().Pouches
	o.Skip(5 * 24 * time.Hour)
	o.Run(time.Minute)
	if after := o.courier.Status().Pouches; before.Carrying != 2 || after.Carrying != 0 || after.Bytes != 0 {
		t.Errorf("the courier had %+v, and after a week %+v", before, after)
	}
}

func TestPouchReplayedBesideALiveLinkDisturbsNothing(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.member.Send(o.town, 100)
	o.Run(time.Second)
	o.member.Swap(stick)
	waiting := o.town.Send(o.member, 100)
	o.AwaitSaved(time.Minute, waiting)
	o.town.Swap(stick)
	o.cut.Heal()
	for range 2 { // so that the pouch is of a start which the relays can't place
		o.member.Kill()
		o.member.Start()
		o.Run(10 * time.Second)
	}
	wantAll(t, "received, though a reply that had it was lost", []*sim.Message{waiting}, isReceived)
	o.member.Hear = func(report.Event) {
		if s := o.member.Status(); len(s.Connected) < 3 || s.Copied || s.Restored {
			t.Errorf("the member is connected to %v, copied %v, restored %v", s.Connected, s.Copied, s.Restored)
		}
	}
	for range 5 {
		if outcome := o.town.Swap(stick); outcome.Answered != 1 {
			t.Fatalf("the replay gave %+v", outcome)
		}
		sim.AwaitDelivered(o.Network, o.town.Send(o.member, 100))
	}
	for _, r := range o.member.Home() {
		if r.Status().CopiedDevices != 0 {
			t.Errorf("%s raises the copy alarm", r)
		}
	}
}

func TestPouchOfAnExpiredRosterIsRefusedAndAnswered(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{Life: 10 * time.Minute}), new(sim.Stick)
	out, in := o.member.Send(o.town, 100), o.town.Send(o.member, 100)
	o.Run(time.Second)
	o.member.Swap(stick)
	o.Run(8 * time.Minute)
	o.Renew()
	o.Publish()
	o.Run(2 * time.Minute)
	o.town.Swap(stick)
	if out.Received {
		t.Error("relays took a letter after its roster had expired")
	}
	if outcome := o.member.Swap(stick); !in.Received || !o.member.Current() || !strings.Contains(outcome.Warning, "expired") {
		t.Errorf("the replies gave %+v", outcome)
	}
	o.town.Swap(stick)
	wantAll(t, "received", []*sim.Message{out}, isReceived)
}

func TestPouchesBringARevocationAndServeTheReplacement(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.PublishCards(o.second.Revoke())
	o.second.Camp = nil // so that the next phone is in town
	next := o.second.Replace()
	o.second.Camp = o.camp
	o.PublishCards(next.Card)
	stolen := o.member.Send(o.second, 100)
	sim.AwaitDelivered(o.Network, stolen)
	forged := o.second.Send(o.town, 100)
	o.trip()
	later := o.member.Send(next, 100)
	o.Run(time.Minute)
	if !o.second.Status().Revoked || forged.Received || later.Received {
		t.Fatalf("after one trip the phone is revoked: %v; its mail came: %v; it got mail: %v", o.second.Status().Revoked, forged.Received, later.Received)
	}
	o.trip()
	o.trip()
	sim.WantInbox(t, next, stolen, later)
}

func TestPouchesShowARestoredPhoneNoRepeat(t *testing.T) {
	for _, told := range []bool{false, true} {
		eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
			o.ByCommand = told
			backup := sim.BackUpAndRestart(o.member)
			lost := sim.SendSome(o.town, o.member, 3, 100)
			trip()
			waiting := sim.SendSome(o.town, o.member, 200, 100)
			trip()
			wantAll(t, "delivered", lost, isDelivered)
			for _, d := range []*sim.Device{o.courier, o.member} {
				d.CutPower()
			}
			o.member.Restore(backup)
			o.courier.Start()
			trip()
			trip()
			if got := o.member.Inbox; !slices.Equal(got, waiting) || len(o.member.Gaps()) == 0 {
				t.Errorf("the restored phone has %d messages, and the gaps %v", len(got), o.member.Gaps())
			}
		})
	}
}

func TestPouchesShowAReplacementNoRepeat(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	taken := sim.SendSome(o.town, o.member, 3, 100)
	o.AwaitSaved(time.Minute, taken...)
	o.town.Kill()
	o.trip()
	o.trip()
	o.member.Destroy()
	next := o.member.Replace()
	o.PublishCards(o.member.Revoke(), next.Card)
	o.town.Start()
	fresh := sim.SendSome(o.town, next, 100, 100)
	o.Run(time.Minute)
	o.trip()
	sim.WantInbox(t, next, fresh...)
	o.Settle()
}

func TestPouchFetchesACardInOneMoreTrip(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	m := o.member.Send(sim.Bystander(o.Network, o.member, o.second, o.courier, o.town), 100)
	o.trip()
	o.trip()
	wantAll(t, "delivered", []*sim.Message{m}, isDelivered)
}

func TestPouchesOnAStickShowNoMembersKey(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.member.Send(o.town, 100)
	o.Run(5 * time.Second)
	o.courier.Swap(stick)
	if outcome := o.town.Swap(stick); outcome.Answered != 3 || o.town.Status().Pouches.Carrying != 0 {
		t.Errorf("the swap gave %+v, and left %+v", outcome, o.town.Status().Pouches)
	}
	for _, d := range o.Devices {
		if id := d.Card.KeyID(); bytes.Contains(stick.File, d.Key[:8]) || bytes.Contains(stick.File, id[:]) {
			t.Errorf("the stick shows the key of %s", d)
		}
	}
}

func TestPouchIsRefusedByAFullCourier(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.courier.Disk.Capacity = o.courier.Disk.Used() + 100<<10
	m := o.member.Send(o.town, 100)
	o.Run(5 * time.Second)
	if cause := o.member.Status().Cause; !strings.Contains(cause, "no room") || m.Outgoing().Where.Place != report.NotCarried {
		t.Errorf("the member says %q, and its message is %v", cause, m.Outgoing().Where)
	}
}

func TestPouchesPassABacklogInTurnsAndThenShrink(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	other := sim.Bystander(o.Network, o.member, o.second, o.courier, o.town)
	backlog := slices.Concat(sim.SendSome(o.town, o.member, 400, 4000), sim.SendSome(o.member, o.town, 400, 4000))
	o.AwaitSaved(time.Minute, backlog[:400]...)
	last := other.Send(o.member, 100)
	o.member.Swap(stick)
	for trip := range 4 {
		other.Swap(stick)
		o.member.Swap(stick)
		if trip == 0 && (!last.Received || backlog[399].Received) {
			t.Errorf("after one trip the last sender's text came: %v, and the whole backlog: %v", last.Received, backlog[399].Received)
		}
	}
	wantAll(t, "received", backlog, isReceived)
	o.Run(time.Minute) // an entry relay passes on only so many acks at once, and the sender in town polls for the rest
	wantAll(t, "delivered", backlog, isDelivered)
	if len(stick.File) > 16<<10 {
		t.Errorf("with nothing outstanding, the stick has %d bytes", len(stick.File))
	}
}

func TestPouchesFloodedByOneCourierDelayNoOther(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.member.Swap(stick)
	var flood bytes.Buffer
	w := pouch.NewStickWriter(&flood, o.Bundle)
	_, err := pouch.ReadStick(bytes.NewReader(stick.File), o.Bundle, func(e *pouch.Entry) error {
		for slot := range 200 {
			e.Slot[0] = byte(slot)
			w.Add(e)
		}
		return w.Close()
	})
	o.Must(err)
	o.town.BeginSwap(&sim.Stick{File: flood.Bytes()}, func(report.Swap, error) { t.Error("the flood ended too soon to show anything") })
	m := o.member.Send(o.town, 100)
	o.Run(5 * time.Second)
	o.member.Swap(stick)
	began := o.Elapsed()
	sim.Bystander(o.Network, o.member, o.second, o.courier, o.town).Swap(stick)
	if took := o.Elapsed() - began; !m.Received || took > sim.Soon {
		t.Errorf("the honest swap took %v, and its message came: %v", took, m.Received)
	}
}

func TestPouchesGetPastADeadRelayAndAReplacedCell(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		mail := []*sim.Message{o.member.Send(o.town, 100), o.town.Send(o.member, 100)}
		sim.ReplaceHome(o.Network, o.member)
		trip()
		if warning := o.member.Status().Pouches.Warning; !o.member.Current() || warning == "" {
			t.Errorf("the member has roster %d, and warns %q", o.member.Version(), warning)
		}
		o.member.Home()[1].Pause()
		trip()
		wantAll(t, "received", mail, isReceived)
		if warning := o.member.Status().Pouches.Warning; warning != "" {
			t.Errorf("after two replies it warns %q", warning)
		}
	})
}

func TestPouchesBringALongTextThatABacklogWaitsFor(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	mail := append(sim.SendSome(o.town, o.member, 1, 300_000), sim.SendSome(o.town, o.member, 300, 4000)...)
	o.AwaitSaved(time.Minute, mail...)
	o.trip()
	o.trip()
	wantAll(t, "received", mail, isReceived)
}

func TestPouchesOfALargeCampGoThroughACourierWhoStaysOnline(t *testing.T) {
	n := sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed, Cells: 1, Devices: 102}))
	town, courier, members := n.Devices[0], n.Devices[1], n.Devices[2:]
	n.NewCamp(n.Devices[1:]...).Isolate(members...)
	courier.Carry()
	for i, r := range town.Home() {
		r.Delay = time.Duration(i) * 400 * time.Millisecond // so that they are at different pouches
	}
	var mail []*sim.Message
	for _, d := range members {
		mail = append(mail, d.Send(town, 100), town.Send(d, 100))
		d.Hear = func(report.Event) {
			if warning := d.Status().Pouches.Warning; warning != "" {
				t.Fatalf("%s warns of an honest courier: %s", d, warning)
			}
		}
	}
	n.Await("all to be delivered", 5*time.Minute, func() bool {
		return !slices.ContainsFunc(mail, func(m *sim.Message) bool { return !m.Delivered })
	})
}

func TestPouchReplayedTakesNoAckFromALiveLink(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.town.Kill()
	m := o.member.Send(o.town, 100)
	o.member.Swap(stick)
	o.cut.Heal()
	o.Run(time.Hour) // its polls are rare by then
	o.courier.Swap(stick)
	o.town.Start()
	sim.AwaitDelivered(o.Network, m)
}
