package mobile

import (
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func openSeat(t *testing.T, n *dt.Network, name string, role card.Role) *Device {
	seat, _ := openAs(t, n, name, role)
	return seat
}

func openAs(t *testing.T, n *dt.Network, name string, role card.Role) (*Device, *card.Card) {
	dir, own := n.FolderAs(name, role)
	d := dt.Must(Open(dir, ""))
	t.Cleanup(func() { d.Close() })
	return d, own
}

func TestDispatchersPhonesShareARollCall(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal")
	day, night := openSeat(t, n, "security", card.Role{Duty: true}).RollCalls(), openSeat(t, n, "security--2", holder.Further(true)).RollCalls()
	amina := openPhone(t, n, "amina").RollCalls()
	id := dt.Must(day.Start("Are you safe?", "", "amina bilal", 0, "")).RollCallID
	eventually(t, "she is asked", func() bool { return dt.Must(amina.List()).Len() == 1 })
	dt.Must(amina.Answer(id, "safe", "", nil))
	eventually(t, "the copy has her answer", func() bool {
		call, err := night.Find(id)
		return err == nil && call.Safe == 1 && call.SharedBy == "security" && call.AsOf > 0 && !call.Stale && !call.Mine
	})

	if _, err := night.ReportSafe(id, "bilal", " "); err == nil {
		t.Error("a report that does not say how is taken")
	}
	if call := dt.Must(night.ReportSafe(id, " Bilal ", "Omar, on the radio")); call.ReportedSafe != 1 || call.Safe != 1 {
		t.Errorf("after the report the copy is %+v", call)
	}
	eventually(t, "the caller has the report", func() bool { return dt.Must(day.Find(id)).ReportedSafe == 1 })
	if r := dt.Must(day.People(id, "reported_safe", "", 0, 0)).At(0).Report; r.By != "security--2" || r.How != "Omar, on the radio" || r.Time == 0 {
		t.Errorf("the report is %+v", r)
	}
	var again *RollCall
	eventually(t, "the first seat confirms the copy in time", func() bool {
		again = dt.Must(night.StartForNotSafe("And now?", id, 0, ""))
		return again.Asked < 2
	})
	if asked := dt.Must(night.People(again.RollCallID, "", "", 0, 0)); !again.Mine || asked.Len() != 1 || asked.At(0).Name != "bilal" {
		t.Errorf("the new roll call is %+v", again)
	}
	dt.Must(day.WithdrawReport(id, "BILAL"))
	eventually(t, "the report is gone", func() bool { return dt.Must(night.Find(id)).ReportedSafe == 0 })
}

type helpCounter struct{ changes atomic.Int64 }

func (c *helpCounter) OnHelp() { c.changes.Add(1) }

func TestAPhoneCallsForHelpAndADispatchersPhoneTakesAndClosesTheCall(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	phone, hers := openAs(t, n, "amina", card.Role{})
	desk, her, heard := openSeat(t, n, "security", card.Role{Duty: true}).Help(), phone.Help(), new(helpCounter)
	dt.Must(her.device.WaitStatus(dt.Context(t), func(s device.Status) bool { return len(s.Connected) == 3 }))
	if _, err := her.Call("", nil); err == nil {
		t.Error("a phone with no duty address has called")
	}
	dt.Must(her.CloseCall(dt.Must(her.List()).At(0).CallID, "")) // it is stored, and would leave with the profile
	n.Describe(hers, time.Now(), "", "security")
	desk.Listen(heard)
	only := func(h *Help, what string, holds func(*HelpCall) bool) (call *HelpCall) {
		t.Helper()
		eventually(t, what, func() bool {
			list := dt.Must(h.List())
			call = list.At(0)
			return list.Len() == 1 && list.At(1) == nil && holds(call)
		})
		return call
	}
	eventually(t, "her phone has its duty address", func() bool { return dt.Must(her.device.Status()).Duty != nil })
	first := dt.Must(her.Call("two injured", &Location{Latitude: 33.5, Longitude: 36.25}))
	rung := only(desk, "the desk rings", func(c *HelpCall) bool { return c.Ringing })
	if rung.CallID != first.CallID || rung.From != "amina" || rung.FromDevice != "amina" || rung.Mine || !first.Mine ||
		rung.Text != "two injured" || rung.Location.Longitude != 36.25 || rung.Since == 0 || rung.Alerts == 0 {
		t.Errorf("she has %+v, and the desk has %+v", first, rung)
	}
	only(her, "it is delivered", func(c *HelpCall) bool { return c.State == "delivered" })
	if _, err := her.CloseCall(first.CallID, ""); err == nil {
		t.Error("she has closed her own call")
	}

	before := heard.changes.Load()
	if taken := dt.Must(desk.Take(rung.CallID, "A car is on its way")); taken.State != "taken" || taken.Ringing {
		t.Errorf("the desk has %+v", taken)
	}
	eventually(t, "the listener is told", func() bool { return heard.changes.Load() > before })
	only(her, "she sees it taken", func(c *HelpCall) bool {
		return c.State == "taken" && c.By == "security" && c.Reply == "A car is on its way"
	})

	dt.Must(her.Call("now three", nil))
	added := only(desk, "the desk has her addition", func(c *HelpCall) bool { return c.Text == "two injured\nnow three" })
	if _, err := desk.CloseCall(rung.CallID, ""); err == nil {
		t.Error("a call was closed under the id that it had before her addition")
	}
	dt.Must(desk.CloseCall(added.CallID, "All are in hospital"))
	only(her, "she sees it closed", func(c *HelpCall) bool { return c.State == "closed" && c.Reply == "All are in hospital" })
}
