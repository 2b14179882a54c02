//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/app/localapi"
)

// stickTrip has members put their own pouches on a stick, and take their replies when it is back from town.
func stickTrip(office *campPhone, members ...*campPhone) {
	for _, p := range slices.Concat(members, []*campPhone{office}, members) {
		p.command("pouches swap stick")
	}
}

func (p *campPhone) reboot() {
	p.runFlat()
	p.switchOn("driftwood", "")
}

func TestCampGetsTeamsRollCallsAndAWipeByStick(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	members, partners := v.penPals(2)
	chief := partners[0]
	v.cutUplink()
	together(members, (*campPhone).reboot)
	chief.command("team set valley member-000 member-001 partner-001")
	chief.command("send --team valley 'Leave the valley'")
	id := strings.TrimSpace(chief.command("rollcall start --team valley 'Are you safe?'"))
	stickTrip(chief, members...)
	for _, p := range members {
		if read := p.command("read --team valley"); !strings.Contains(read, "Leave the valley") {
			t.Errorf("%s reads %q", p.name, read)
		}
		p.command("rollcall answer %s safe --wait queued", id)
		p.command("send --team valley 'Leaving now' --wait queued")
	}
	stickTrip(chief, members...)
	if people := list[struct{ State string }](chief, "/v1/rollcalls/"+id+"/people?state=safe"); len(people) != len(members) {
		t.Errorf("after one trip: %s", chief.command("rollcall show %s", id))
	}
	stickTrip(chief, members...) // each lacked a card
	for _, p := range slices.Concat(members, partners) {
		if read := p.command("read --team valley"); strings.Count(read, "Leaving now") != len(members) {
			t.Errorf("%s reads %q", p.name, read)
		}
	}

	stolen := members[0]
	v.run("driftwood-ops revoke --wipe --dir desk --roster %s %s"+unlocked, v.roster(), stolen.name)
	chief.command("pouches swap stick")
	stolen.program.ended = true // it stops by itself
	stolen.refuse(1, "wiped", "driftwood pouches swap stick --dir "+stolen.folder)
	v.eventually("the stolen phone has erased itself", func() bool { return !v.exists(stolen.folder + "/mail.db") })
	members[1].command("pouches swap stick")
}

func TestCampServesARestoredPhoneByStick(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	members, partners := v.penPals(2)
	p, neighbour, partner := members[0], members[1], partners[0]
	v.cutUplink()
	together(members, (*campPhone).reboot)
	p.text(partner)
	p.command("backup --out phone.backup")
	p.text(partner)
	p.text(neighbour)
	neighbour.text(p)
	partner.text(p)
	stickTrip(partner, p)
	stickTrip(partner, p)
	v.awaitDelivery(p, neighbour, partner)

	p.runFlat()
	p.folder = "restored"
	p.command("restore phone.backup")
	p.switchOn("driftwood", "")
	before := len(list[localapi.Incoming](p, "/v1/inbox"))
	write([]*campPhone{p, neighbour, partner}, []*campPhone{partner, p, p}, 1)
	p.text(neighbour)
	for range 3 {
		stickTrip(partner, p)
	}
	for _, sender := range []*campPhone{p, neighbour, partner} {
		sender.await("shows all its mail as delivered", func(s localapi.Status) bool { return s.Undelivered == 0 })
	}
	inbox, gaps := list[localapi.Incoming](p, "/v1/inbox"), list[localapi.Gap](p, "/v1/gaps")
	if len(inbox) != before+2 || len(gaps) != 2 || neighbour.received()+partner.received() != 0 {
		t.Errorf("the restored phone has %d new messages, and the gaps %v", len(inbox)-before, gaps)
	}
}

// The camp's phones get the new program from a stick, and never have a link under it.
func TestCampMovesMailThatTheLastReleaseStored(t *testing.T) {
	t.Parallel()
	old, installed := buildRelease(t, earlierReleases["2.1.0"]), filepath.Join(t.TempDir(), "installed")
	if err := os.Symlink(old, installed); err != nil {
		t.Fatal(err)
	}
	v := newValleyWith(t, installed)
	members, partners := v.enrolOn(v.wifi, "", "amina", "bilal"), v.enrolOn(v.town, "", "chen", "dara")
	everyone, neighbours := slices.Concat(members, partners), []*campPhone{members[1], members[0]}
	write(members, partners, 1)
	write(members, neighbours, 1)
	write(partners, members, 1)
	v.awaitDelivery(everyone...)
	v.cutUplink()
	v.run("head -c 200000 /dev/urandom > photo.jpg")
	for _, pairs := range [][2][]*campPhone{{members, partners}, {members, neighbours}, {partners, members}} {
		write(pairs[0], pairs[1], 100)
		for i, p := range pairs[0] {
			p.command("send %s --attach photo.jpg --wait queued </dev/null", pairs[1][i].name)
		}
	}
	v.awaitSaved(partners...)

	together(everyone, func(p *campPhone) { p.program.stop() })
	v.run("ln -sfn %q %q", programs(t), installed)
	for _, name := range v.running() {
		v.relays[name].stop()
		v.startRelay(name)
	}
	v.run("driftwood-ops publish --dir desk --wait %s", v.roster())
	together(everyone[:3], func(p *campPhone) { p.switchOn("driftwood", "") }) // dara's mail has only its old form
	members[1].command("camp join %s", members[0].command("camp new"))
	write(members, neighbours, 1)
	// Old mail waits for its relays' answers, and a neighbour gives only 64 letters at a time.
	trips := func(count int) {
		for range count {
			together(members, (*campPhone).reboot)
			stickTrip(partners[0], members...)
			t.Logf("they lack %d, %d and %d texts", members[0].received(), members[1].received(), partners[0].received())
		}
	}
	trips(3)
	for _, p := range everyone[:3] {
		if inbox := p.command("inbox --json"); p.received() != 0 || strings.Contains(inbox, `"pending"`) || !strings.Contains(inbox, `"complete"`) {
			t.Fatalf("%s lacks %d texts, or a photo", p.name, p.received())
		}
	}
	partners[1].switchOn("driftwood", "")
	trips(3)
	v.awaitDelivery(everyone...)
}
