package mobile

import (
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func openSeat(t *testing.T, n *dt.Network, name string, role card.Role) *Device {
	dir := filepath.Join(t.TempDir(), name)
	request := dt.Must(card.ParseRequest(dt.Must(device.Init(dir, name))))
	draft := dt.Must(holder.Read(name, nil, n.Bundle.Roster).Enrol(request, holder.Leave{Role: role}, time.Now()))[0]
	pass := card.Pass{Card: card.Reissue(n.Bundle.Roster.Network, n.Enroller, draft, draft.Serial), Bundle: n.Bundle}
	dt.Check(ops.Client{Key: n.Enroller, Patience: dt.Patience}.PublishCards(dt.Context(t), n.Bundle, []*card.Card{pass.Card}))
	dt.Check(device.Join(dir, pass.Bytes(), n.Bundle.Fingerprint()))
	seat := dt.Must(Open(dir, ""))
	t.Cleanup(func() { seat.Close() })
	return seat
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
