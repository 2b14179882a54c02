//go:build long

package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/lab/run/radio"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/card"
)

// It times deliveries, so it does not run beside the other camps.
func TestCampOf200(t *testing.T) {
	v := newValley(t)
	outsider := v.settle(v.town, "outsider", 1, "")[0]
	outsider.command("camp new")
	outsider.moveTo(v.wifi, radio.Quality{})
	air := v.internet.router.captureOn(v.wifi.name)
	members := v.settle(v.wifi, "member", 200, "")
	v.cutUplink()
	for _, p := range members {
		p.await("hears the whole camp", func(s localapi.Status) bool { return s.Camp.Members == len(members)-1 })
	}
	outsider.text(members[0])

	waits := exchangeMail(v, members, 2000, 20)
	slices.Sort(waits)
	p99 := waits[len(waits)*99/100]
	t.Logf("%d texts were delivered after %v (median), %v (p99) and %v (most)", len(waits), waits[len(waits)/2], p99, waits[len(waits)-1])
	if len(waits) != 2000 || p99 > 5*time.Second {
		t.Errorf("of %d texts, 99%% took up to %v", len(waits), p99)
	}

	sleeper := members[100]
	sleeper.runFlat()
	members[1].text(sleeper)
	woke := time.Now()
	sleeper.moveTo(v.wifi, radio.Quality{})
	sleeper.switchOn("driftwood", "")
	v.eventually("it gets its text", func() bool { return sleeper.received() == 0 })
	t.Logf("a member that came back at a new address had its mail after %v", time.Since(woke))
	sleeper.text(members[2])
	v.eventually("its own text arrives", func() bool { return members[2].received() == 0 })
	took := time.Since(woke)
	t.Logf("its own text had arrived after %v", took)
	if took > 10*time.Second {
		t.Error("that is too long")
	}

	v.renew("")
	imported := time.Now()
	members[50].command("roster import %s", v.roster())
	for _, p := range members {
		p.await("has the new roster", func(s localapi.Status) bool { return s.Version == 2 })
	}
	took = time.Since(imported)
	t.Logf("a roster that one member imported had reached all after %v", took)
	if took > time.Minute {
		t.Error("that is too long")
	}
	time.Sleep(10 * time.Second) // for the capture of everyone's new adverts

	if s := outsider.state(); s.Camp.Members != 0 || s.Camp.Linked != 0 || s.Undelivered != 1 || members[0].received() != 1 {
		t.Errorf("a device with another code has got in: %+v", s)
	}
	for _, contact := range list[localapi.Contact](outsider, "/v1/contacts") {
		if contact.Key != "" {
			t.Errorf("a device with another code has learnt %+v", contact)
		}
	}
	checkCapture(v, air, members)
}

// exchangeMail has every member write at once, half of it to a few dispatchers. It returns how long each text took.
func exchangeMail(v *valley, members []*campPhone, texts, photos int) (waits []time.Duration) {
	var all sync.WaitGroup
	for i, p := range members {
		all.Go(func() {
			if i < photos {
				p.run("head -c 2000000 /dev/urandom > %s.jpg", p.name)
				p.command("send %s --attach %s.jpg --wait queued </dev/null", members[i+photos].name, p.name)
			}
			for range texts / len(members) {
				to := members[(i+1+rand.N(3))%len(members)]
				if dispatcher := members[len(members)-1-rand.N(4)]; rand.N(2) == 0 && dispatcher != p {
					to = dispatcher
				}
				time.Sleep(rand.N(2 * time.Second))
				began, sent := time.Now(), p.text(to)
				all.Go(func() {
					p.eventually(fmt.Sprint(p.name, "'s text to ", to.name, " moves"), func() bool {
						sent = list[localapi.Outgoing](p, fmt.Sprint("/v1/outbox?limit=1&after=", sent.Pos-1))[0]
						return sent.State != "queued"
					})
					if sent.State != "delivered" {
						p.Errorf("with no uplink, %s shows %+v", p.name, sent)
					}
					v.mu.Lock()
					defer v.mu.Unlock()
					waits = append(waits, time.Since(began))
				})
			}
		})
	}
	all.Wait()
	v.awaitDelivery(members...)
	for i, p := range members[:photos] {
		to := members[i+photos]
		withFiles := slices.DeleteFunc(list[localapi.Incoming](to, "/v1/inbox"), func(m localapi.Incoming) bool { return len(m.Attachments) == 0 })
		if len(withFiles) != 1 || !withFiles[0].Nearby {
			v.Fatalf("%s has these photos: %+v", to.name, withFiles)
		}
		to.run("mkdir %[1]s.saved; cd %[1]s.saved; driftwood inbox --dir ../%[1]s --save %d; cmp %[3]s.jpg ../%[3]s.jpg", to.folder, withFiles[0].Pos, p.name)
	}
	return waits
}

func checkCapture(v *valley, air *capture, members []*campPhone) {
	perSecond, discovery := map[string]int{}, air.packets("udp port 5353")
	for _, packet := range discovery {
		second, _, _ := strings.Cut(packet, ".")
		perSecond[second]++
	}
	if len(discovery) < len(members) || len(air.packets("tcp port 7445")) < 2000 {
		v.Fatal("the capture has missed the camp")
	}
	most := slices.Max(slices.Collect(maps.Values(perSecond)))
	v.Logf("discovery sent %d packets in %d s, and at most %d in one second", len(discovery), len(perSecond), most)
	if most >= 100 {
		v.Errorf("discovery sent %d packets in one second", most)
	}

	code, err := camp.Parse(v.code)
	v.must(err)
	secrets := []string{"member-", string(code[:]), v.code}
	for _, p := range members {
		pass, err := card.ParsePass([]byte(v.read("passes/" + p.name + ".pass")))
		v.must(err)
		secrets = append(secrets, string(pass.Card.Key[:16]), string(pass.Card.SealKey[:16]), p.state().Key)
	}
	packets := v.read(air.file)
	for _, secret := range secrets {
		if strings.Contains(packets, secret) {
			v.Errorf("the capture holds %q", secret)
		}
	}
}
