//go:build long

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/run/radio"
)

// disturb kills, pauses or cuts off a machine, until it is mended.
func (c *country) disturb(machine string) (mend func()) {
	running := c.daemons
	if c.relays[machine] != nil {
		running = c.relays
	}
	d := running[machine]
	switch rand.IntN(3) {
	case 0:
		c.Log("killing", machine)
		d.kill()
		script := strings.TrimPrefix(d.cmd.Args[len(d.cmd.Args)-1], "exec ")
		return func() { running[machine] = d.site.start("%s", script) }
	case 1:
		c.Log("pausing", machine)
		c.must(d.cmd.Process.Signal(syscall.SIGSTOP))
		return func() { c.must(d.cmd.Process.Signal(syscall.SIGCONT)) }
	}
	c.Log("cutting the other servers off from", machine)
	return c.world.block(c.addresses(machine), []string{c.world.servers.all()})
}

// writeUntil sends texts, and now and then a body of a photo's size, until ctx ends.
func (c *country) writeUntil(ctx context.Context, from, to string) (record []string) {
	for i := 0; ctx.Err() == nil; i++ {
		body := fmt.Sprint(from, " ", i)
		if i%40 == 7 {
			body += strings.Repeat(" photo", 40_000)
		}
		_, err := call[outgoing](c.site, from, "POST", "/v1/send?wait=queued&lookup=false&to="+to, body)
		if err != nil {
			c.Errorf("%s cannot send: %v", from, err)
			break
		}
		record = append(record, body)
		time.Sleep(rand.N(time.Second))
	}
	return record
}

// Half of the phones are blocked, and the others may use only bridges. In each round a gate, a third of the bridges
// and a relay fail. Between rounds, each relay of one cell is burned and destroyed.
func TestBridgesKeepThePromisesWhileServersFail(t *testing.T) {
	t.Parallel()
	c := newCountry(t, 12, radio.Quality{})
	c.deal("")
	watched := c.names[:6]
	c.write("watched.csv", "name\n"+strings.Join(watched, "\n"))
	c.desk("bridges deal watched.csv --only --through hq --wait 4m")
	c.inTouch(patience, c.names...)
	c.censor(append(c.listed(), "c01-e", "c01-f")...)
	var captures []*capture
	for _, name := range watched {
		captures = append(captures, c.phones[name].capture())
	}

	writing, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	records, next := make([][]string, len(c.names)), append(slices.Clone(c.names[1:]), c.names[0])
	for i, name := range c.names {
		writers.Go(func() { records[i] = c.writeUntil(writing, name, next[i]) })
	}
	for round := range 6 {
		victims := []string{c.gates[round%3], fmt.Sprintf("c%02d-%c", 2+round%2, 'a'+rand.IntN(3))}
		for _, i := range rand.Perm(len(c.bridges))[:len(c.bridges)/3] {
			victims = append(victims, c.bridges[i])
		}
		var mends []func()
		for _, machine := range victims {
			mends = append(mends, c.disturb(machine))
		}
		time.Sleep(5*time.Second + rand.N(30*time.Second))
		for _, mend := range mends {
			mend()
		}
		if round%2 == 1 {
			old, began := fmt.Sprintf("c01-%c", 'a'+round/2), time.Now()
			c.burn(old, fmt.Sprintf("c01-%c", 'd'+round/2))
			c.destroy(old)
			c.within(patience, "hold the new roster", c.names, func(s deviceStatus) bool { return s.Version == c.version })
			c.took(began, time.Minute, "all have the burn of "+old)
		}
	}
	stop()
	writers.Wait()

	c.within(patience, "have nothing left to deliver", c.names, func(s deviceStatus) bool { return s.Undelivered == 0 })
	for i, record := range records {
		inbox, err := call[incoming](c.site, next[i], "GET", "/v1/inbox", "")
		c.must(err)
		if !slices.EqualFunc(inbox, record, func(m incoming, sent string) bool { return m.Body == sent }) {
			t.Errorf("the %d messages of %s are not the %d that were sent, in order", len(inbox), next[i], len(record))
		}
		t.Logf("%s has %d messages", next[i], len(inbox))
	}
	for i, capture := range captures {
		if strays := capture.packets(c.towards(c.lan, c.listed()...) + " and src host " + c.phones[watched[i]].addr); len(strays) > 0 {
			t.Errorf("%s may use only bridges, and sent %s", watched[i], strays[0])
		}
	}
	c.checkNothingShowsABridge()
}

// checkNothingShowsABridge searches what people pass on: logs, statuses and diagnoses.
func (c *country) checkNothingShowsABridge() {
	var shown strings.Builder
	for _, d := range c.daemons {
		shown.WriteString(d.output())
	}
	for _, name := range c.names {
		shown.WriteString(c.phones[name].try(fmt.Sprintf("driftwood status --dir %[1]s --json; driftwood doctor --dir %[1]s --json", name)).out)
	}
	if named := c.bridgesIn(shown.String()); len(named) > 0 {
		c.Errorf("a log or a report names %v", named)
	}
	for _, bridge := range c.bridges {
		if path := regexp.MustCompile(`location = /(\w+)`).FindStringSubmatch(c.read(bridge + ".conf"))[1]; strings.Contains(shown.String(), path) {
			c.Errorf("a log or a report has the path of %s", bridge)
		}
	}
}
