package e2e

import (
	"slices"
	"testing"
)

type shownConversation struct {
	ID, Timer        string
	Unread           int
	Request, Blocked bool
}

func (s *site) conversation(device, id string) shownConversation {
	s.Helper()
	all := objects[shownConversation](s, "driftwood conversations --json --dir %s", device)
	if at := slices.IndexFunc(all, func(c shownConversation) bool { return c.ID == id }); at >= 0 {
		return all[at]
	}
	return shownConversation{}
}

func (s *site) expectBodies(device string, want ...string) {
	s.Helper()
	var got []string
	for _, m := range s.inbox(device) {
		got = append(got, m.Body)
	}
	if !slices.Equal(got, want) {
		s.Errorf("the inbox of %s has %q, want %q", device, got, want)
	}
}

func (s *site) acceptTeam(device, team string) {
	s.Helper()
	s.eventually(device+" is in "+team, func() bool { return s.try("driftwood team accept --dir "+device+" "+team).status == 0 })
}

func TestDutyABlockedPersonGetsNoWordInByATeamOrATimer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal", "mallory")
	n.start("driftwood-ops redeem" + atDesk)
	for _, device := range []string{"amina", "bilal", "mallory"} {
		n.start("driftwood run --dir %s", device)
	}
	n.run("driftwood team set --dir mallory office amina bilal")
	n.acceptTeam("amina", "office")
	n.run("driftwood block --dir amina mallory")

	n.run("driftwood timer --dir mallory amina --set 1m; driftwood send --dir mallory amina hidden --wait delivered")
	if c := n.conversation("amina", "mallory"); c.Timer != "" {
		t.Errorf("he has set her timer: %+v", c)
	}
	n.run("driftwood team set --dir mallory pest amina; driftwood send --dir mallory --team pest 'in a new team' --wait delivered")
	if c := n.conversation("amina", "pest@mallory"); !c.Blocked || c.Unread > 0 {
		t.Errorf("his new team is %+v", c)
	}
	n.run("driftwood send --dir mallory --team office 'to the office' --wait delivered")
	n.addDevice("mallory", "his-laptop")
	n.run("driftwood send --dir his-laptop amina 'from a laptop' --wait delivered")
	n.expectBodies("amina", "to the office")

	n.addDevice("bilal", "bilals-laptop")
	n.run("driftwood block --dir amina bilal--2; driftwood send --dir bilals-laptop amina 'from the device that she named' --wait delivered")
	n.expectBodies("amina", "to the office")
}

func TestDutyAStrangersTeamStaysSilentOnceItIsDeclinedOrEnded(t *testing.T) {
	t.Parallel()
	n, running := startDuty(t)
	n.enrol("mallory")
	n.run("driftwood team set --dir mallory orders amina --wait delivered")
	n.eventually("she declines", func() bool { return n.try("driftwood team leave --dir amina orders").status == 0 })
	n.run("driftwood send --dir mallory --team orders 'EVACUATE NOW' --wait delivered || true")
	if c := n.conversation("amina", "orders@mallory"); c.Unread > 0 && !c.Request {
		t.Errorf("a team that she has declined is %+v", c)
	}
	running["amina"].stop()
	n.run("driftwood team set --dir mallory brief amina hq; driftwood send --dir mallory --team brief 'EVACUATE NOW'; driftwood team remove --dir mallory brief amina; driftwood send --dir mallory amina done")
	n.start("driftwood run --dir amina")
	n.awaitOutput("driftwood inbox --dir amina", "done")
	if c := n.conversation("amina", "brief@mallory"); c.Unread > 0 && !c.Request {
		t.Errorf("a team that she never accepted is %+v", c)
	}
}
