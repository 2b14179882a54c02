//go:build long

package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/run/radio"
)

// A country is a lan of phones that a censor can cut off from three cells and their mirror. Outside it are also
// three gates, their bridges on real nginx, and the desk with its device, hq.
type country struct {
	*network
	world   *internet
	lan     *lan
	link    radio.Quality
	names   []string
	phones  map[string]*host
	daemons map[string]*daemon
	gates   []string
	bridges []string // Bridge number i leads to gate number i % 3.
}

const bridgesInPool = 18

// newCountry returns once every phone is running, with a link to each of its home relays. Nothing has been dealt.
func newCountry(t *testing.T, phones int, link radio.Quality) *country {
	need(t, "nginx", "curl")
	c := &country{world: newInternet(t, programs(t)), link: link, phones: map[string]*host{}, daemons: map[string]*daemon{}}
	c.gates, c.bridges, c.names = numbered("gate-%d", 3), numbered("bridge-%d", bridgesInPool), numbered("phone-%03d", phones)
	c.world.certify(append([]string{"mirror"}, c.bridges...)...)
	c.network = foundNetwork(c.world.site, programs(t), 3, fmt.Sprintf(`mirrors = ["https://%s/tideline.roster"]`, c.world.ip("mirror")))
	c.at("mirror").start("driftwood-ops mirror --dir mirror --roster v1.roster --listen :443 --cert fullchain.pem --key privkey.pem")
	c.startBridges()

	c.enrol(append([]string{"hq"}, c.names...)...)
	c.start("driftwood run --dir hq")
	c.lan = c.world.newLAN()
	staff := "name,team\n"
	for i, name := range c.names {
		staff += fmt.Sprintf("%s,team-%d\n", name, i%4)
		c.phones[name] = c.lan.newHost(link)
		c.switchOn(name)
	}
	c.write("staff.csv", staff)
	c.within(patience, "have three links", append([]string{"hq"}, c.names...), func(s deviceStatus) bool { return len(s.Connected) == 3 })
	return c
}

func numbered(format string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

func (c *country) switchOn(name string) {
	c.daemons[name] = c.phones[name].start("driftwood run --dir %s", name)
}

func (c *country) startBridges() {
	var urls []string
	for _, name := range c.gates {
		c.daemons[name] = c.at(name).start("driftwood-ops gate --dir %[1]s --roster v1.roster --listen %s:443 >%[1]s.url", name, c.ip(name))
		c.eventually(name+" prints its address", func() bool { return c.exists(name+".url") && strings.Contains(c.read(name+".url"), "\n") })
		urls = append(urls, c.run("head -1 %s.url", name))
	}
	c.run("mkdir site; echo '<h1>Recipes</h1>' >site/index.html")
	for i, name := range c.bridges {
		c.serve(name, c.desk("bridges add %s --gate %q --cert $PWD/fullchain.pem --key $PWD/privkey.pem --site $PWD/site", c.ip(name), urls[i%3]))
	}
}

// serve runs nginx on a machine, with one server block as it is given.
func (c *country) serve(machine, server string) {
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		server += "\n" + kind + "_temp_path temp;"
	}
	c.write(machine+".conf", fmt.Sprintf("daemon off; master_process off; pid %s.pid; events { worker_connections 4096; }\nhttp {\n%s\n}\n", machine, server))
	nginx, err := exec.LookPath("nginx")
	c.must(err)
	c.daemons[machine] = c.at(machine).start("%q -p $PWD -e stderr -c %s.conf", nginx, machine)
	c.awaitListener(c.ip(machine) + ":443")
}

func (c *country) desk(format string, args ...any) string {
	c.Helper()
	return c.run("driftwood-ops %s --dir desk --roster %s"+unlocked, fmt.Sprintf(format, args...), c.roster())
}

// deal returns once every phone has acknowledged its bridges.
func (c *country) deal(flags string) {
	c.desk("bridges deal staff.csv --through hq %s", flags)
	c.awaitDeals()
}

func (c *country) awaitDeals() {
	c.Helper()
	c.within(patience, "have nothing left to deliver", []string{"hq"}, func(s deviceStatus) bool { return s.Undelivered == 0 })
}

func (c *country) addresses(machines ...string) (all []string) {
	for _, machine := range machines {
		all = append(all, c.ip(machine))
	}
	return all
}

// listed names every machine that a roster has or will have.
func (c *country) listed() []string { return append(c.running(), "mirror", replacement) }

// replacement is the relay that takes a seat in a burn.
const replacement = "c01-d"

func (c *country) censor(machines ...string) (lift func()) {
	return c.world.block([]string{c.lan.all()}, c.addresses(machines...))
}

// towards is tcpdump's filter for the packets that some machines are sent from a lan.
func (c *country) towards(from *lan, machines ...string) string {
	return fmt.Sprintf("ip and src net %s and dst host (%s)", from.all(), strings.Join(c.addresses(machines...), " or "))
}

// within waits until each device's status has met a condition, and fails the test if that takes over the limit.
func (c *country) within(limit time.Duration, what string, devices []string, holds func(deviceStatus) bool) {
	c.Helper()
	began, waiting := time.Now(), slices.Clone(devices)
	defer func() {
		if len(waiting) > 0 {
			c.Logf("still waiting for %v", waiting)
		}
	}()
	c.eventually("all "+what, func() bool {
		waiting = slices.DeleteFunc(waiting, func(name string) bool {
			status, err := call[deviceStatus](c.site, name, "GET", "/v1/status", "")
			return err == nil && holds(status[0])
		})
		return len(waiting) == 0
	})
	c.took(began, limit, fmt.Sprint(len(devices), " ", what))
}

func (c *country) took(began time.Time, limit time.Duration, what string) {
	c.Helper()
	if took := time.Since(began).Round(100 * time.Millisecond); took > limit {
		c.Errorf("%s after %v, want %v at most", what, took, limit)
	} else if limit != patience {
		c.Logf("%s after %v", what, took)
	}
}

// inTouch checks that a text from each of the phones reaches hq, and that each learns so, within the limit.
// A status would not do, since it shows a blocked link as open for a while.
func (c *country) inTouch(limit time.Duration, names ...string) {
	c.Helper()
	began := time.Now()
	each(names, func(_ int, name string) { c.send(name, "hq", "I am here", "delivered") })
	c.took(began, limit, fmt.Sprint(len(names), " are in touch"))
}

func (c *country) send(from, to, body, wait string) {
	sent, err := call[outgoing](c.site, from, "POST", fmt.Sprintf("/v1/send?to=%s&wait=%s&lookup=false&timeout=4m", to, wait), body)
	if err != nil || (wait == "delivered" && sent[0].State != wait) {
		c.Errorf("%s to %s: %+v, %v", from, to, sent, err)
	}
}

func each(names []string, do func(i int, name string)) {
	var all sync.WaitGroup
	for i, name := range names {
		all.Go(func() { do(i, name) })
	}
	all.Wait()
}

// chatter has each phone write five texts to each of the next two. Its result checks that they arrive once, in order.
func (c *country) chatter(pause time.Duration) (check func()) {
	want := numbered("text %d", 5)
	var writers sync.WaitGroup
	c.Cleanup(writers.Wait)
	for i, name := range c.names {
		writers.Go(func() {
			for _, body := range want {
				c.send(name, c.names[(i+1)%len(c.names)], body, "queued")
				c.send(name, c.names[(i+2)%len(c.names)], body, "queued")
				time.Sleep(pause)
			}
		})
	}
	return func() {
		c.Helper()
		writers.Wait()
		c.within(patience, "have nothing left to deliver", c.names, func(s deviceStatus) bool { return s.Undelivered == 0 })
		for _, name := range c.names {
			inbox, err := call[incoming](c.site, name, "GET", "/v1/inbox", "")
			c.must(err)
			bySender := map[string][]string{}
			for _, m := range inbox {
				bySender[m.From] = append(bySender[m.From], m.Body)
			}
			if len(bySender) != 2 {
				c.Errorf("%s has %q, want mail from two", name, bySender)
			}
			for sender, got := range bySender {
				if !slices.Equal(got, want) {
					c.Errorf("%s has %q from %s, want %q", name, got, sender, want)
				}
			}
		}
	}
}
