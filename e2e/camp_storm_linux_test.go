//go:build long

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/lab/run/radio"
)

// A campStorm records what the phones of a camp and a town are told of mail of every kind, while anything may fail.
type campStorm struct {
	*valley
	members, drivers, partners []*campPhone
	written                    map[[2]string][]writing // by sender and recipient
}

type writing struct {
	id, body string
	files    int
}

func (s *campStorm) inCamp() []*campPhone   { return slices.Concat(s.members, s.drivers) }
func (s *campStorm) everyone() []*campPhone { return slices.Concat(s.inCamp(), s.partners) }

func anyOf[T any](things []T) T { return things[rand.N(len(things))] }

// insist repeats a call until the phone is there to answer it.
func insist[T any](p *campPhone, method, path, body string) (answer []T, err error) {
	p.eventually(p.name+" answers "+path, func() bool {
		answer, err = call[T](p.site, p.folder, method, path, body)
		return err == nil || strings.Contains(err.Error(), `"code"`)
	})
	return answer, err
}

// writeOne sends a text, a long text, a photo, a timed message, a team's post, or a text that it then tries to cancel.
func (s *campStorm) writeOne(p *campPhone, number int) {
	to := anyOf(slices.DeleteFunc(s.everyone(), func(other *campPhone) bool { return other == p }))
	w, query, kind := writing{body: fmt.Sprintf("%s %d. ", p.name, number)}, "to="+to.name, rand.N(16)
	switch kind {
	case 0:
		w.body = strings.Repeat(w.body, 500)
	case 1:
		file, err := insist[struct{ Token string }](p, "POST", "/v1/attachments?name=photo.jpg", strings.Repeat(w.body, 3000))
		p.must(err)
		w.files, query = 1, query+"&attach="+file[0].Token
	case 2:
		query += "&expires_in=2h"
	case 3:
		query = "team=valley"
	}
	sent, err := insist[localapi.Outgoing](p, "POST", fmt.Sprintf("/v1/send?wait=queued&id=%d&%s", number, query), w.body)
	if err != nil && w.files == 0 { // a file's token ends with the program
		p.Errorf("%s could not send: %v", p.name, err)
	}
	if kind == 4 && err == nil {
		if _, err := insist[localapi.Outgoing](p, "POST", fmt.Sprintf("/v1/outbox/%d/cancel", sent[0].Pos), ""); err == nil {
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range sent {
		pair := [2]string{p.name, o.To}
		w.id = o.ID
		s.written[pair] = append(s.written[pair], w)
	}
}

// rage repeats each of the acts side by side, while everyone writes.
func (s *campStorm) rage(length time.Duration, acts ...func()) {
	ctx, cancel := context.WithTimeout(s.Context(), length)
	defer cancel()
	for _, p := range s.everyone() {
		acts = append(acts, func() {
			s.writeOne(p, rand.Int())
			time.Sleep(rand.N(time.Second))
		})
	}
	var all sync.WaitGroup
	for _, act := range acts {
		all.Go(func() {
			for ctx.Err() == nil && !s.Failed() {
				act()
			}
		})
	}
	all.Wait()
	if s.Failed() {
		s.FailNow()
	}
}

func (d *daemon) pauseFor(length time.Duration) {
	d.cmd.Process.Signal(syscall.SIGSTOP)
	time.Sleep(length)
	d.cmd.Process.Signal(syscall.SIGCONT)
}

func (s *campStorm) harmPhone() {
	p, flags := anyOf(s.inCamp()), ""
	if slices.Contains(s.drivers, p) {
		flags = "--courier"
	}
	if rand.N(3) == 0 {
		p.program.pauseFor(rand.N(12 * time.Second))
	} else {
		anyOf([]func(){p.runFlat, p.program.kill})()
		p.switchOn("driftwood", flags)
	}
	time.Sleep(rand.N(6 * time.Second))
}

func (s *campStorm) harmRelay() {
	name := anyOf(s.running())
	s.relays[name].pauseFor(rand.N(8 * time.Second))
	if rand.N(2) == 0 {
		s.relays[name].kill()
		s.startRelay(name)
	}
	time.Sleep(rand.N(6 * time.Second))
}

// passStick goes on after a swap that fails, since its phone may be killed meanwhile. But the file must never be spoilt.
func (s *campStorm) passStick() {
	for _, p := range []*campPhone{anyOf(s.inCamp()), anyOf(s.members), anyOf(s.partners)} {
		// The command would open the folder itself while the program is down, and the next start would find it taken.
		r := p.try(fmt.Sprintf("cd %s && touch ../stick && curl -sSf --unix-socket local/api.sock http://localhost/v1/pouches/swap --data-binary @../stick -o ../stick.new && mv ../stick.new ../stick", p.folder))
		if strings.Contains(fmt.Sprint(r), "422") {
			p.Errorf("%s refuses the stick", p.name)
		}
	}
}

// checkDelivered may be called at any moment.
func (s *campStorm) checkDelivered() {
	p, to := anyOf(s.everyone()), anyOf(s.everyone())
	sent, _ := insist[localapi.Outgoing](p, "GET", "/v1/outbox?state=delivered&to="+to.name, "")
	got, _ := insist[localapi.Incoming](to, "GET", "/v1/inbox?max_body=1", "")
	for _, o := range sent {
		if !o.Automatic && !slices.ContainsFunc(got, func(m localapi.Incoming) bool { return m.ID == o.ID }) {
			p.Errorf("%s shows as delivered what has not arrived: %+v", p.name, o)
		}
	}
	time.Sleep(100 * time.Millisecond)
}

func (s *campStorm) checkNoneSaved() {
	p := anyOf(s.members)
	if saved, _ := insist[localapi.Outgoing](p, "GET", "/v1/outbox?state=saved", ""); len(saved) > 0 {
		p.Errorf("with no uplink, %s shows %+v", p.name, saved[0])
	}
	time.Sleep(100 * time.Millisecond)
}

// carryAll has both couriers drive until all is delivered, and then compares each inbox with the record.
func (s *campStorm) carryAll() {
	const mostTrips = 8
	for trip := 0; ; trip++ {
		var left []localapi.Outgoing
		for _, p := range s.everyone() {
			left = append(left, list[localapi.Outgoing](p, "/v1/outbox?state=queued,saved")...)
		}
		s.Logf("after %d honest trips, %d messages are undelivered", trip, len(left))
		if len(left) == 0 {
			break
		}
		if trip == mostTrips {
			s.Fatalf("among them: %+v", left[:min(len(left), 10)])
		}
		for _, on := range []*lan{s.town, s.wifi} {
			for _, p := range s.drivers {
				p.moveTo(on, radio.Quality{})
			}
			time.Sleep(stay)
			if on == s.town {
				together(s.drivers, (*campPhone).post)
			}
		}
	}
	total := 0
	for _, p := range s.everyone() {
		got := map[string][]writing{}
		for _, m := range list[localapi.Incoming](p, "/v1/inbox") {
			if m.Late || (len(m.Attachments) > 0 && m.Attachments[0].State != "complete") {
				p.Errorf("%s has %.300v", p.name, m)
			}
			if body := string(m.Bytes()); strings.HasPrefix(body, m.From) {
				got[m.From] = append(got[m.From], writing{m.ID, body, len(m.Attachments)})
			}
		}
		for _, from := range s.everyone() {
			want := s.written[[2]string{from.name, p.name}]
			total += len(want)
			if !slices.Equal(got[from.name], want) {
				p.Errorf("%s has from %s\n%.8v\nand was sent\n%.8v", p.name, from.name, got[from.name], want)
			}
		}
		if gaps, status := list[localapi.Gap](p, "/v1/gaps"), p.state(); len(gaps) > 0 || status.Copied || status.Restored || status.Pouches.Warning != "" {
			p.Errorf("%s reports the gaps %v, and %+v", p.name, gaps, status)
		}
	}
	s.Logf("%d messages arrived once and in order", total)
}

func (v *valley) addCell(name string) {
	plan := v.read("network.toml") + fmt.Sprintf("[[cell]]\nname = %q\nrelays = [\n", name)
	for _, relay := range []string{name + "-a", name + "-b", name + "-c"} {
		plan += fmt.Sprintf("  { name = %q, key = %q, addresses = [%q] },\n", relay, v.initRelay(relay), v.address(relay))
		v.startRelay(relay)
	}
	v.write("network.toml", plan+"]\n")
	v.version++
	v.run("driftwood-root sign --dir root --plan network.toml --out %s"+unattended, v.roster())
	v.run("driftwood-ops publish %s --wait", v.roster())
}

func TestCampKeepsItsPromisesWhileEverythingFails(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	v := newValley(t)
	s := &campStorm{
		valley: v, written: map[[2]string][]writing{},
		members: v.settle(v.wifi, "member", 5, ""), drivers: v.settle(v.wifi, "driver", 2, "--courier"), partners: v.settle(v.town, "partner", 3, ""),
	}
	var names []string
	for _, p := range s.everyone() {
		names = append(names, p.name)
		for _, to := range slices.Concat(s.everyone(), s.everyone()) {
			if to != p {
				p.text(to)
			}
		}
	}
	chief := s.partners[0]
	chief.command("team set valley %s", strings.Join(names, " "))
	v.awaitDelivery(s.everyone()...)
	together(s.everyone(), func(p *campPhone) {
		p.eventually(p.name+" has a grant", func() bool { return strings.Contains(p.command("conversations"), "[protected") })
	})

	restore := v.cutUplink()
	drive := func() {
		anyOf(s.drivers).moveTo(anyOf([]*lan{v.town, v.wifi}), radio.Quality{})
		time.Sleep(rand.N(12 * time.Second))
	}
	s.rage(time.Minute, s.harmPhone, s.harmRelay, s.passStick, s.checkDelivered, s.checkNoneSaved, drive)
	changes := []func(){func() { v.addCell("c03") }, func() { v.burn("c01-a", "c01-a2"); v.destroy("c01-a") }}
	changeNetwork := func() {
		s.harmRelay()
		if len(changes) > 0 {
			changes[0]()
			changes = changes[1:]
		}
	}
	flap := func() {
		drive()
		restore()
		time.Sleep(rand.N(time.Second))
		restore = v.cutUplink()
	}
	s.rage(time.Minute, s.harmPhone, changeNetwork, s.passStick, s.checkDelivered, s.checkNoneSaved, drive)
	s.rage(40*time.Second, s.harmPhone, s.harmRelay, s.passStick, s.checkDelivered, flap)
	s.carryAll()
}
