package formats

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/address"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// In the second network Sana has a phone and a laptop, and Tariq manages her team. The duty desk has two seats, and "staff" is the directory.

var sanasLaptop, secondSeat = address.Name("sana", 2), address.Name("duty", 2)

const (
	toBothDevices  = "For the phone and the laptop"
	fromHerPhone   = "Written on the phone"
	fromAStranger  = "Buy my goats"
	erasedOnItsWay = "Deleted after it left"
	byRadio        = "By radio at noon"
	trapped        = "Trapped at the depot"
	teamsTimer     = 400 * 24 * time.Hour
)

var sanaAtWork = desk.Employee{Name: "sana", ID: "E-100", DisplayName: "Sana Çelik", Job: "Nurse", Station: "North camp", Teams: []string{"north"}, Synced: true, Told: true}

func (s *site) tablesOf(name string) string {
	rows := new(diskless.Backend)
	s.copyRows(name, rows)
	return tables(rows)
}

func (s *site) enrolPeople(b *roster.Bundle) {
	ctx, d, offer := dt.Context(s), s.desk(), desk.Offer{Life: 48 * time.Hour}
	for _, name := range []string{"sana", "tariq", "staff", "umar", "yusuf", "zara"} {
		s.join(name, s.issuePass(b, name))
	}
	s.accept(b, dt.Must(d.InviteInto(ctx, b, dt.Must(d.Vacancy(ctx, b, "sana")), offer)))
	for _, person := range []string{"yusuf", "zara"} {
		seat := dt.Must(d.DutyVacancy(ctx, b, "duty"))
		seat.For = person
		s.accept(b, dt.Must(d.InviteInto(ctx, b, seat, offer)))
	}
	dt.Check(desk.Failures(dt.Must(d.SetDuty(ctx, b, []string{"duty"}, []string{desk.Everyone}, dt.Must(d.Register(ctx, b))))))
}

func (s *site) syncStaff(b *roster.Bundle) {
	ctx, d := dt.Context(s), s.desk()
	dt.Check(desk.Failures(dt.Must(d.SetDisplayNames(ctx, b, map[string]string{"sana": sanaAtWork.DisplayName}))))
	dt.Check(d.NoteEmployees(b, []desk.Employee{sanaAtWork}))
	register := dt.Must(d.Register(ctx, b))
	dt.Check(desk.Failures(dt.Must(d.SetDirectory(ctx, b, "staff", register))))
	s.write("directory.list", dt.Must(d.DirectoryList(b, register)))
	staff, tariq := s.connect("staff"), s.connect("tariq")
	dt.Must(staff.StaffDirectory().Load(ctx, s.read("directory.list")))
	dt.Must(tariq.WaitStatus(ctx, func(status device.Status) bool { return status.Directory != "" }))
	s.findSana(tariq)
	closeAll(staff, tariq)
}

func (s *site) findSana(d *device.Device) {
	found := dt.Must(d.StaffDirectory().Find(dt.Context(s), "nurse north")).Colleagues
	if len(found) != 1 || found[0].Name != "sana" || found[0].DeskName != sanaAtWork.DisplayName || found[0].Station != sanaAtWork.Station {
		s.Errorf("the directory has %+v", found)
	}
}

// withDuty connects a device, and waits until it knows of the duty desk.
func (s *site) withDuty(name string) *device.Device {
	d := s.connect(name)
	dt.Must(d.WaitStatus(dt.Context(s), func(status device.Status) bool { return len(status.Duty) > 0 }))
	return d
}

// acceptATeam leaves Tariq with Sana's acceptance, and the team with a timer.
func (s *site) acceptATeam() {
	ctx, tariq, sana, laptop := dt.Context(s), s.withDuty("tariq"), s.withDuty("sana"), s.withDuty(sanasLaptop)
	dt.Must(tariq.Teams().Set(ctx, "north", []device.Member{{Name: "sana"}}))
	s.await("the team's list", func() bool { return len(dt.Must(sana.Teams().List())) > 0 })
	dt.Must(sana.Teams().Accept(ctx, "north@tariq"))
	dt.Must(tariq.Conversations().SetTimer(ctx, "north@tariq", teamsTimer))
	s.send(sana, "tariq", "Her acceptance has left by now", "", device.Delivered)
	s.send(tariq, "sana", "His timer has left by now", "", device.Delivered)
	s.awaitText(sana, "His timer has left by now")
	s.awaitText(laptop, "His timer has left by now")
	closeAll(tariq, sana, laptop)
}

func (s *site) blockAStranger() {
	tariq, umar := s.connect("tariq"), s.connect("umar")
	s.send(umar, "tariq", "Hello", "", device.Delivered)
	dt.Must(tariq.Conversations().Block(dt.Context(s), "umar"))
	s.send(umar, "tariq", fromAStranger, "", device.Delivered)
	closeAll(tariq, umar)
}

// shareARollCall has Sana answer on her phone, and the second seat report Umar safe. Tariq does not answer.
func (s *site) shareARollCall() {
	ctx, first, second := dt.Context(s), s.connect("duty"), s.connect(secondSeat)
	sana, laptop := s.connect("sana"), s.connect(sanasLaptop)
	call := dt.Must(first.RollCalls().Start(ctx, device.Question{Text: question, To: []string{"sana", "tariq", "umar"}}))
	s.answer(sana, device.Answer{State: device.Safe})
	counts := func(d *device.Device, state device.PersonState) func() bool {
		return func() bool { shown, _ := d.RollCalls().Find(call.ID); return shown.Counts[state] == 1 }
	}
	s.await("the copy of the table", counts(second, device.Safe))
	dt.Must(second.RollCalls().ReportSafe(ctx, call.ID, "umar", byRadio))
	s.await("the report", counts(first, device.ReportedSafe))
	s.await("the copy of the report", counts(second, device.ReportedSafe))
	s.await("her phone's word", func() bool { shown, _ := laptop.RollCalls().Find(call.ID); return shown.AnsweredOn == "sana" })
	closeAll(first, second, sana, laptop)
}

// callTheDesk leaves Yusuf's call ringing at the first seat, and at the relays for the second.
func (s *site) callTheDesk() {
	yusuf, first := s.withDuty("yusuf"), s.connect("duty")
	dt.Must(yusuf.HelpCalls().Call(dt.Context(s), trapped, &place))
	s.awaitCall(first, device.HelpDelivered)
	s.awaitCall(yusuf, device.HelpDelivered)
	s.send(yusuf, "duty", "Its copies are saved by now", "", device.Saved)
	closeAll(yusuf, first)
}

func (s *site) awaitCall(d *device.Device, state device.HelpState) (call device.HelpCall) {
	s.await("the call for help", func() bool {
		calls := dt.Must(d.HelpCalls().List())
		if len(calls) == 1 {
			call = calls[0]
		}
		return len(calls) == 1 && call.State == state
	})
	if call.From != "yusuf" || call.Text != trapped || *call.Location != place {
		s.Errorf("the call is %+v", call)
	}
	return call
}

// leaveCopies leaves at the relays the laptop's copy of what her phone has taken and sent, and a text that its sender has erased.
func (s *site) leaveCopies() {
	tariq, sana := s.connect("tariq"), s.connect("sana")
	allSaved := func(d *device.Device, sent device.Outgoing) {
		s.await("every copy", func() bool {
			copies := dt.Must(d.Outgoing(sent.Pos)).Copies
			return len(copies) > 1 && !slices.ContainsFunc(copies, func(c device.Copy) bool { return c.State < device.Saved })
		})
	}
	allSaved(tariq, s.send(tariq, "sana", toBothDevices, "", device.Delivered))
	allSaved(sana, s.send(sana, "tariq", fromHerPhone, "", device.Delivered))
	dt.Check(sana.DeleteSent(dt.Context(s), s.send(sana, "umar", erasedOnItsWay, "", device.Saved).Pos))
	closeAll(tariq, sana)
}

func (s *site) conversationHas(d *device.Device, id, text string) bool {
	for m, err := range d.Conversations().Messages(id, 0) {
		if m = dt.Must(m, err); string(m.Body) == text {
			return true
		}
	}
	return false
}

func TestAPersonsDevicesGoOnAsOne(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		laptop := s.device(sanasLaptop)
		if status := dt.Must(laptop.Status()); status.Address != "sana" || len(status.Devices) != 2 {
			s.Errorf("the laptop is %+v", status)
		}
		s.runRelays(nil)
		laptop.NetworkChanged()
		s.awaitText(laptop, toBothDevices)
		s.await("what her phone sent", func() bool { return s.conversationHas(laptop, "tariq", fromHerPhone) })
		sana := s.device("sana")
		s.send(s.device("tariq"), "sana", "New", "", device.Delivered)
		s.awaitText(sana, "New")
		s.awaitText(laptop, "New")
	})
}

func TestATextThatWasErasedOnItsWayArrivesAndStaysErased(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		sent := dt.Must(s.device("sana").Outbox(0, 100))
		if i := slices.IndexFunc(sent, func(o device.Outgoing) bool { return o.To == "umar" }); i < 0 || !sent[i].Erased {
			s.Errorf("the outbox is %+v", sent)
		}
		s.runRelays(nil)
		s.awaitText(s.device("umar"), erasedOnItsWay)
	})
}

func TestABlockAndATeamsTimerHold(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		tariq := s.device("tariq")
		if blocked := dt.Must(tariq.Conversations().Blocked()); !slices.Equal(blocked, []string{"umar"}) || s.count(tariq, fromAStranger) > 0 || !s.conversationHas(tariq, "umar", fromAStranger) {
			s.Errorf("he has blocked %q, and his inbox is %+v", blocked, dt.Must(tariq.Inbox(0, 100)))
		}
		if c := dt.Must(s.device("sana").Conversations().Find("north@tariq")); c.SharedTimer != teamsTimer || c.TimerBy != "tariq" {
			s.Errorf("the team's conversation is %+v", c)
		}
	})
}

// Her other devices stay off, so only what Tariq has kept can say that she has accepted.
func TestAKeptAcceptanceReachesANewPhone(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		s.runRelays(nil)
		b := s.roster("newest.roster")
		dt.Check(os.RemoveAll(s.path("sana")))
		s.join("sana", s.issuePassWith(b, "sana", desk.Leave{Replace: true}))
		sana, tariq := s.withDuty("sana"), s.connect("tariq")
		dt.Must(tariq.Teams().Update(dt.Context(s), "north", device.TeamUpdate{Add: []device.Member{{Name: "sana"}}}))
		s.await("the acceptance", func() bool { team, _ := sana.Teams().Find("north@tariq"); return team.State == device.Accepted })
	})
}

func TestAStoredCallForHelpRingsAndCanBeTaken(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		first := s.device("duty")
		if call := s.awaitCall(first, device.HelpDelivered); !call.Ringing {
			s.Errorf("the first seat has %+v", call)
		}
		s.runRelays(nil)
		second := s.connect(secondSeat)
		dt.Must(second.HelpCalls().Take(dt.Context(s), s.awaitCall(second, device.HelpDelivered).ID, "On our way"))
		if call := s.awaitCall(s.device("yusuf"), device.HelpTaken); call.By != secondSeat || call.Reply != "On our way" {
			s.Errorf("its caller has %+v", call)
		}
	})
}

func TestASharedRollCallGoesOn(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		second := s.device(secondSeat)
		call := dt.Must(second.RollCalls().List())[0]
		people := dt.Must(second.RollCalls().People(call.ID, device.Selection{}))
		umar := slices.IndexFunc(people, func(p device.Person) bool { return p.Name == "umar" })
		if call.SharedBy != "duty" || call.Text != question || len(people) != 3 || umar < 0 || people[umar].Report == nil || people[umar].Report.How != byRadio {
			s.Errorf("the copy is %+v, with %+v", call, people)
		}
		if asked := dt.Must(s.device(sanasLaptop).RollCalls().Find(call.ID)); asked.Owed || asked.AnsweredOn != "sana" {
			s.Errorf("her laptop has %+v", asked)
		}
		s.runRelays(nil)
		second.NetworkChanged()
		first := s.device("duty")
		s.answer(s.device("tariq"), device.Answer{State: device.Safe})
		for _, seat := range []*device.Device{first, second} {
			s.await("the whole table", func() bool {
				counts := dt.Must(seat.RollCalls().Find(call.ID)).Counts
				return counts[device.Safe] == 2 && counts[device.ReportedSafe] == 1
			})
		}
	})
}

func TestTheDirectoryAnswersFromItsStoredListAndItsFile(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		s.runRelays(nil)
		staff := s.connect("staff")
		s.findSana(s.connect("tariq"))
		if list := dt.Must(staff.StaffDirectory().Load(dt.Context(s), s.read("directory.list"))); list.People != 1 {
			s.Errorf("the file has %+v", list)
		}
	})
}

func TestTheDeskRemembersItsStaffItsSeatsAndItsSlots(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		d, b := s.desk(), s.roster("newest.roster")
		staff := dt.Must(desk.Employees(desk.Dir(s.path("desk")), b))
		if got, want := fmt.Sprintf("%+v", staff), fmt.Sprintf("%+v", sanaAtWork); len(staff) != 1 || !strings.Contains(got, want[:strings.Index(want, "namedAt")]) {
			s.Errorf("the staff are %s", got)
		}
		s.runRelays(nil)
		seats, duty := dt.Must(d.Register(dt.Context(s), b)).Seats, dt.Must(d.Duty(b))[desk.Everyone].Duty
		dispatchers := "yusuf zara"
		if path.Base(s.Name()) == "5.0.0" { // that set's have no names of their own
			dispatchers = "Wafa Xavier"
		}
		if seats["duty"]+" "+seats[secondSeat] != dispatchers || !slices.Equal(duty, []string{"duty"}) || dt.Must(d.Directory(b)) != "staff" {
			s.Errorf("the seats are %q, and calls go to %q", seats, duty)
		}
		if next := dt.Must(d.Vacancy(dt.Context(s), b, "sana")); next.Name != address.Name("sana", 3) || len(next.Siblings) != 2 {
			s.Errorf("her next device is %+v", next)
		}
	})
}
