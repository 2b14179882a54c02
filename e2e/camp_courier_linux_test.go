//go:build long

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/lab/run/radio"
)

// penPals settles a camp and a town. Each member has swapped a text with a partner there, and so has that card.
func (v *valley) penPals(count int) (members, partners []*campPhone) {
	members, partners = v.settle(v.wifi, "member", count, ""), v.settle(v.town, "partner", count, "")
	write(members, partners, 1)
	write(partners, members, 1)
	v.awaitDelivery(slices.Concat(members, partners)...)
	return members, partners
}

func write(senders, recipients []*campPhone, texts int) {
	together(senders, func(p *campPhone) {
		for range texts {
			p.text(recipients[slices.Index(senders, p)])
		}
	})
}

func (v *valley) awaitSaved(senders ...*campPhone) {
	v.Helper()
	for _, p := range senders {
		p.await("has its mail saved", func(s localapi.Status) bool { return s.Unsaved == 0 })
	}
}

// collect waits until a courier in the camp has every member's mail.
func (p *campPhone) collect(members []*campPhone) {
	p.Helper()
	for _, m := range members {
		m.eventually(m.name+"'s mail is with a courier", func() bool {
			return !slices.ContainsFunc(list[localapi.Outgoing](m, "/v1/outbox?state=queued"), func(o localapi.Outgoing) bool {
				return !strings.HasPrefix(o.Where.Words, "with a courier since")
			})
		})
	}
	p.await("has every pouch", func(s localapi.Status) bool { return s.Pouches.Carrying >= len(members) })
	time.Sleep(stay)
}

// stay is how long a courier's owner stays at each end, at least. Nothing marks a pouch that holds only acks.
const stay = 20 * time.Second

// post waits until a device that has relays has their replies to all that it carries.
func (p *campPhone) post() {
	p.Helper()
	p.await("has posted its pouches", func(s localapi.Status) bool {
		return s.Version == uint64(p.valley.version) && len(s.Connected) > 0 && s.Pouches.Unposted == 0
	})
}

// trip takes the camp's mail to town, and comes back.
func (p *campPhone) trip(members []*campPhone) {
	p.Helper()
	p.collect(members)
	p.moveTo(p.valley.town, radio.Quality{})
	p.post()
	p.moveTo(p.valley.wifi, radio.Quality{})
}

func TestCampMailGoesByCourierAndByStickPastABurn(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	members, partners := v.penPals(20)
	driver, office := v.settle(v.wifi, "driver", 1, "--courier")[0], v.settle(v.town, "office", 1, "")[0]
	restore := v.cutUplink()
	byStick := func([]*campPhone) {
		driver.collect(members)
		driver.command("pouches swap stick")
		office.command("pouches swap stick")
		if stick := v.read("stick"); strings.Contains(stick, "member-") || strings.Contains(stick, "partner-") {
			t.Error("the stick shows a name")
		}
		driver.command("pouches swap stick")
	}
	for round, trip := range []func([]*campPhone){driver.trip, byStick} {
		write(members, partners, 1000/len(members))
		write(partners, members, 1000/len(members))
		v.awaitSaved(partners...)
		driver.collect(members)
		if outbox := members[0].command("outbox --undelivered"); !strings.Contains(outbox, "partner-000: with a courier since ") {
			t.Errorf("the outbox says:\n%s", outbox)
		}
		burned := fmt.Sprintf("c0%d-a", round+1)
		v.burn(burned, burned+"2")
		v.destroy(burned)
		v.checkStates(members, "queued", "delivered")

		trip(members)
		v.awaitDelivery(members...)
		for i, p := range members {
			p.await("has the burn", func(s localapi.Status) bool { return s.Version == uint64(v.version) })
			p.eventually(p.name+" has its mail", func() bool { return p.received() == 0 })
			if waiting := partners[i].state().Undelivered; waiting != 1000/len(members) {
				t.Errorf("before any ack has left the camp, %s shows %d texts as undelivered", partners[i].name, waiting)
			}
		}
		trip(members)
		v.awaitDelivery(partners...)
	}

	restore()
	write(members, partners, 1)
	write(partners, members, 1)
	v.awaitDelivery(slices.Concat(members, partners)...)
}

// cheating is added to the courier's program. It does to each pouch what the file "cheat" says.
const cheating = `
var firstPouches = map[[2]any]pouch.Set{}

func cheat(set pouch.Set, owner, relay any) pouch.Set {
	if _, seen := firstPouches[[2]any{owner, relay}]; !seen {
		firstPouches[[2]any{owner, relay}] = set
	}
	switch how, _ := os.ReadFile("../cheat"); string(how) {
	case "drop":
		set.Copies = nil
	case "alter":
		set.Copies[0].Sealed = slices.Clone(set.Copies[0].Sealed)
		set.Copies[0].Sealed[len(set.Copies[0].Sealed)/2] ^= 1
	case "replay":
		return firstPouches[[2]any{owner, relay}]
	}
	return set
}`

func TestCampOutlastsACourierThatCheats(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	const honest = "x.bags.read(p.bag, &p.bag.pouch, one)"
	cheat := v.alteredProgram("cheating", "internal/endpoint/pouches/post.go", cheating, honest, "cheat("+honest+", p.bag.slot, one.relay)", `"slices"`, `"os"; "slices"`)
	members, partners := v.penPals(5)
	driver := v.settle(v.wifi, "driver", 1, "")[0]
	driver.program.stop()
	driver.switchOn(cheat, "--courier")
	v.cutUplink()
	for _, how := range []string{"drop", "alter", "replay"} {
		v.write("cheat", how)
		write(members, partners, 10)
		write(partners, members, 10)
		v.awaitSaved(partners...)
		driver.trip(members)
		for i, p := range members {
			p.await("warns of a courier who would "+how, func(s localapi.Status) bool { return s.Pouches.Warning != "" })
			if s := p.state(); s.Undelivered != 10 || s.Copied || partners[i].received() != 10 || !strings.Contains(p.command("status"), s.Pouches.Warning[1:]) {
				t.Fatalf("after a courier would %s, %s lacks %d texts, and %s shows %+v", how, partners[i].name, partners[i].received(), p.name, s)
			}
			if outbox := p.command("outbox --undelivered"); strings.Contains(outbox, "relays had it") {
				t.Errorf("after a courier would %s, the outbox says:\n%s", how, outbox)
			}
		}
		v.checkStates(members, "queued", "delivered")
		v.checkStates(partners, "saved", "delivered")

		v.write("cheat", "")
		driver.trip(members)
		v.awaitDelivery(members...)
		for _, p := range members {
			p.await("has its mail, and warns no more", func(s localapi.Status) bool { return s.Pouches.Warning == "" && p.received() == 0 })
		}
	}
}

func TestCampRefusesARevokedMemberAfterOneTrip(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	members := v.settle(v.wifi, "member", 6, "")
	stolen, others, driver := members[0], members[1:], v.settle(v.wifi, "driver", 1, "--courier")[0]
	v.cutUplink()
	// A thief keeps away from the courier, who has each of the later addresses in turn.
	v.internet.block([]string{stolen.addr}, []string{driver.addr + "-" + v.wifi.subnet + "253"})
	v.run("driftwood-ops revoke --dir desk --roster %s %s"+unlocked, v.roster(), stolen.name)
	write(others, slices.Repeat(members[:1], len(others)), 3)
	v.awaitDelivery(others...) // the camp cannot know yet

	replacement := v.newPhone(v.town, stolen.name, "replacement")
	replacement.command("init --name %s --out replacement.request", stolen.name)
	v.run("driftwood-ops enrol --dir desk --roster %s --replace --out passes replacement.request"+unlocked, v.roster())
	replacement.join("")

	driver.trip(others)
	for _, p := range others {
		p.await("sends again what the thief has acknowledged", func(s localapi.Status) bool { return s.Undelivered == 3 })
		p.text(replacement)
		call[localapi.Outgoing](v.site, stolen.folder, "POST", "/v1/send?wait=queued&to="+p.name, "From the thief") // it may know by now
	}
	driver.trip(others)
	v.awaitDelivery(others...)
	if got := len(list[localapi.Incoming](stolen, "/v1/inbox")); got != 3*len(others) || replacement.received() != 0 {
		t.Errorf("the thief has %d texts, and the replacement lacks %d", got, replacement.received())
	}
}

func TestCampGoesOnAfterRebootsAndStopsAtExpiry(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	slowClock := v.alteredProgram("slow-clock", "internal/platform/live/clock.go", "", "Wall: time.Now()", "Wall: time.Now().Add(-time.Minute)")
	members := v.settle(v.wifi, "member", 8, "")
	driver := v.settle(v.wifi, "driver", 1, "--courier")[0]
	next := slices.Concat(members[1:], members[:1])
	v.renew("--valid-for 90s")
	v.run("driftwood-ops publish %s", v.roster())
	together(members, func(p *campPhone) { p.await("has it", func(s localapi.Status) bool { return s.Version == 2 }) })
	expiry := members[0].state().Expires
	v.cutUplink()

	together(members, (*campPhone).runFlat)
	together(members, func(p *campPhone) { p.switchOn("driftwood", "") })
	write(members, next, 5)
	v.awaitDelivery(members...)

	// Each takes a text while the roster is current and the Wi-Fi is down. They all wake after its expiry.
	together(append(members, driver), (*campPhone).runFlat)
	mendWifi := v.internet.block([]string{v.wifi.all()}, []string{v.wifi.all()})
	together(members, func(p *campPhone) { p.switchOn("driftwood", "") })
	write(members, next, 1)
	together(members, (*campPhone).runFlat)
	mendWifi()
	time.Sleep(time.Until(expiry))
	members[0].switchOn(slowClock, "")
	together(members[1:], func(p *campPhone) { p.switchOn("driftwood", "") })
	driver.switchOn("driftwood", "--courier")
	if members[0].state().Expired {
		t.Fatal("the slow clock has fooled nobody, so this proves nothing")
	}
	members[1].refuse(3, "expired", "driftwood send --dir member-001 member-002 'too late'")
	tripWithoutMail := func() {
		driver.await("has every pouch", func(s localapi.Status) bool { return s.Pouches.Carrying == len(members) })
		driver.trip(nil)
	}
	tripWithoutMail()
	time.Sleep(stay)
	for _, p := range members {
		if p.received() != 1 {
			t.Fatalf("a text has reached %s after expiry", p.name)
		}
	}

	v.renew("")
	v.run("driftwood-ops publish %s", v.roster())
	tripWithoutMail()
	v.awaitDelivery(members...)
}
