//go:build long

package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/lab/run/radio"
)

// A valley has a network of two cells, a town that reaches it, and a camp's Wi-Fi that can lose its uplink.
type valley struct {
	*network
	internet   *internet
	wifi, town *lan
	code       string
	phones     map[string]*campPhone // by name

	mu   sync.Mutex
	sent map[string]map[string][]string // the texts to each name, by sender
}

// A campPhone is a device on a machine of its own.
type campPhone struct {
	*host
	valley       *valley
	name, folder string
	boot         string // the file with its machine's boot id
	program      *daemon
}

func newValley(t *testing.T) *valley { return newValleyWith(t, programs(t)) }

func newValleyWith(t *testing.T, programs string) *valley {
	need(t, "unshare")
	w := newInternet(t, programs)
	return &valley{
		network: foundNetwork(w.site, programs, 2, ""), internet: w, wifi: w.newLAN(), town: w.newLAN(),
		phones: map[string]*campPhone{}, sent: map[string]map[string][]string{},
	}
}

// settle enrols numbered phones. Those on the Wi-Fi join the camp.
func (v *valley) settle(on *lan, role string, count int, flags string) []*campPhone {
	var names []string
	for i := range count {
		names = append(names, fmt.Sprintf("%s-%03d", role, i))
	}
	phones := v.enrolOn(on, flags, names...)
	if on == v.wifi {
		if v.code == "" {
			v.code = phones[0].command("camp new")
		}
		together(phones, func(p *campPhone) { p.command("camp join %s", v.code) })
	}
	return phones
}

// enrolOn returns phones that run, and have met their relays.
func (v *valley) enrolOn(on *lan, flags string, names ...string) (phones []*campPhone) {
	for _, name := range names {
		phones = append(phones, v.newPhone(on, name, name))
	}
	together(phones, func(p *campPhone) { p.command("init --name %s --out %s.request", p.name, p.folder) })
	v.run("driftwood-ops enrol --dir desk --roster %s --out passes %s.request"+unlocked, v.roster(), strings.Join(names, ".request "))
	together(phones, func(p *campPhone) { p.join(flags) })
	return phones
}

func (v *valley) newPhone(on *lan, name, folder string) *campPhone {
	p := &campPhone{host: on.newHost(radio.Quality{}), valley: v, name: name, folder: folder, boot: folder + ".boot"}
	p.write(p.boot, rand.Text())
	v.phones[name] = p
	return p
}

func (p *campPhone) join(flags string) {
	p.command("join passes/%s.pass --root %s", p.name, p.valley.fingerprint)
	p.switchOn("driftwood", flags)
	p.await("has its relays", func(s localapi.Status) bool { return len(s.Connected) == 3 && s.CanSend })
}

func together(phones []*campPhone, do func(*campPhone)) {
	var all errgroup.Group
	all.SetLimit(8)
	for _, p := range phones {
		all.Go(func() error { do(p); return nil })
	}
	all.Wait()
	if phones[0].Failed() {
		phones[0].FailNow()
	}
}

func (p *campPhone) command(format string, args ...any) string {
	p.Helper()
	return p.run("driftwood %s --dir %s", fmt.Sprintf(format, args...), p.folder)
}

// switchOn shows the program the machine's own boot id, by which it tells a reboot.
func (p *campPhone) switchOn(program, flags string) {
	p.program = p.start(`unshare --mount sh -c 'mount --bind %s /proc/sys/kernel/random/boot_id && exec %s run --dir %s %s'`, p.boot, program, p.folder, flags)
	p.await("runs", func(localapi.Status) bool { return true })
}

// runFlat ends the program and the machine's boot without warning.
func (p *campPhone) runFlat() {
	p.program.kill()
	p.write(p.boot, rand.Text())
}

func list[T any](p *campPhone, path string) []T {
	p.Helper()
	all, err := call[T](p.site, p.folder, "GET", path, "")
	p.must(err)
	return all
}

func (p *campPhone) state() localapi.Status { return list[localapi.Status](p, "/v1/status")[0] }

func (p *campPhone) await(what string, holds func(localapi.Status) bool) {
	p.Helper()
	p.eventually(p.folder+" "+what, func() bool {
		status, err := call[localapi.Status](p.site, p.folder, "GET", "/v1/status", "")
		return err == nil && holds(status[0])
	})
}

func (v *valley) cutUplink() (restore func()) {
	return v.internet.block([]string{v.wifi.all()}, []string{v.internet.servers.all(), v.town.all()})
}

// text sends the next of a pair's texts.
func (p *campPhone) text(to *campPhone) localapi.Outgoing {
	v := p.valley
	v.mu.Lock()
	if v.sent[to.name] == nil {
		v.sent[to.name] = map[string][]string{}
	}
	earlier := v.sent[to.name][p.name]
	body := fmt.Sprintf("Text %d from %s to %s. %s", len(earlier)+1, p.name, to.name, strings.Repeat("The road is open. ", 4))
	v.sent[to.name][p.name] = append(earlier, body)
	v.mu.Unlock()
	sent, err := call[localapi.Outgoing](p.site, p.folder, "POST", "/v1/send?wait=queued&to="+to.name, body)
	p.must(err)
	return sent[0]
}

// received checks that the inbox has each sender's first texts, once and in order, and says how many it lacks.
func (p *campPhone) received() (missing int) {
	p.Helper()
	got := map[string][]string{}
	for _, m := range list[localapi.Incoming](p, "/v1/inbox") {
		if len(m.Attachments) == 0 {
			got[m.From] = append(got[m.From], string(m.Bytes()))
		}
	}
	for from := range p.valley.phones {
		sent := p.valley.sent[p.name][from]
		if len(got[from]) > len(sent) || !slices.Equal(got[from], sent[:len(got[from])]) {
			p.Fatalf("%s has %.20q from %s, who sent %.20q", p.folder, got[from], from, sent)
		}
		missing += len(sent) - len(got[from])
	}
	return missing
}

// awaitDelivery waits until these phones show all their mail as delivered, and checks that it is.
func (v *valley) awaitDelivery(senders ...*campPhone) {
	v.Helper()
	for _, p := range senders {
		p.await("shows all its mail as delivered", func(s localapi.Status) bool { return s.Undelivered == 0 })
	}
	v.checkStates(senders, "delivered")
}

// checkStates checks that these phones' mail shows only the given states, and that what shows as delivered is.
func (v *valley) checkStates(senders []*campPhone, states ...string) {
	v.Helper()
	var sent []localapi.Outgoing
	for _, p := range senders {
		sent = append(sent, list[localapi.Outgoing](p, "/v1/outbox")...)
	}
	arrived := map[string]bool{}
	for _, p := range v.phones {
		p.received()
		for _, m := range list[localapi.Incoming](p, "/v1/inbox") {
			arrived[m.ID] = true
		}
	}
	for _, o := range sent {
		if !o.Automatic && (!slices.Contains(states, o.State) || (o.State == "delivered" && !arrived[o.ID])) {
			v.Fatalf("this shows none of %q, or has not arrived: %+v", states, o)
		}
	}
}

// alteredProgram builds driftwood with an addition to one file, and pairs of old and new text. That is how a
// machine gets a wrong clock, which no namespace can give it, and how a courier learns to cheat.
func (v *valley) alteredProgram(name, file, added string, changes ...string) (program string) {
	source, err := os.ReadFile("../" + file)
	v.must(err)
	for change := range slices.Chunk(changes, 2) {
		if strings.Count(string(source), change[0]) != 1 {
			v.Fatalf("%s must have %q once", file, change[0])
		}
	}
	program = filepath.Join(v.dir, name)
	v.write(name+".go", strings.NewReplacer(changes...).Replace(string(source))+added)
	v.write(name+".json", fmt.Sprintf(`{"Replace": {%q: %q}}`, file, program+".go"))
	inCheckout(v.T, nil, "go", "build", "-overlay", program+".json", "-o", program, "./cmd/driftwood")
	return program
}
