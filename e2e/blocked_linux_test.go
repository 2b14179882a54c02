//go:build long

package e2e

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/run/radio"
)

// onBothLinks plays a scenario on a quick link, and on one of 2 s and 30 kbit/s.
func onBothLinks(t *testing.T, phones int, play func(*country)) {
	t.Parallel()
	for name, link := range map[string]radio.Quality{"quick": {}, "satellite": {RTT: 2 * time.Second, Rate: 30_000 / 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(newCountry(t, phones, link))
		})
	}
}

// publishBurn burns c01-a, and checks that every phone has the roster within the minute.
func (c *country) publishBurn() {
	c.initRelay(replacement)
	c.startRelay(replacement)
	c.version++
	c.run("driftwood-root burn --dir root c01-a --with %s.relay --out %s"+unattended, replacement, c.roster())
	// The minute starts with the command, which may wait for relays that lie.
	publish := c.shell(c.Context(), "driftwood-ops publish "+c.roster())
	c.must(publish.Start())
	defer publish.Wait()
	c.within(time.Minute, "hold the new roster", c.names, func(s deviceStatus) bool {
		return s.Version == c.version && !slices.Contains(s.Connected, "c01-a")
	})
}

func TestBlockedDevicesComeBackAndFollowABurn(t *testing.T) {
	onBothLinks(t, 200, func(c *country) {
		captures := map[string]*capture{}
		for _, relay := range append(c.running(), replacement) {
			captures[relay] = c.world.server(relay).capture()
		}
		c.deal("")
		c.censor(c.listed()...)
		c.inTouch(time.Minute, c.names...)
		check := c.chatter(2 * time.Second)
		c.publishBurn()
		check()

		bridges := c.addresses(c.bridges...)
		for relay, capture := range captures {
			if len(capture.packets("ip host ("+strings.Join(c.addresses(c.gates...), " or ")+")")) == 0 {
				c.Errorf("%s saw no gate, so its capture proves nothing", relay)
			}
			// A switch may flood another host's packet, which would never pass a relay's data centre.
			if seen := capture.packets(fmt.Sprintf("ip host %s and ip host (%s)", c.ip(relay), strings.Join(bridges, " or "))); len(seen) > 0 {
				c.Errorf("%s saw a bridge: %s", relay, seen[0])
			}
			if found := c.try(fmt.Sprintf("grep -rlawF -e %s %s %s %s", strings.Join(bridges, " -e "), relay, capture.file, c.relays[relay].log)); found.status != 1 {
				c.Errorf("a search of %s for the bridges' addresses gave %+v", relay, found)
			}
		}
	})
}

// Six relays of nine hide the burn, and the first two gates reach only those.
func TestBlockedDevicesFindABurnPastABridgeToLiars(t *testing.T) {
	onBothLinks(t, 24, func(c *country) {
		liars := []string{"c01-a", "c01-b", "c02-a", "c02-b", "c03-a", "c03-b"}
		for _, name := range liars {
			c.seize(name)
		}
		c.deal("")
		c.censor(c.listed()...)
		// With the honest gate away, every phone settles on one of the others.
		restore := c.world.block(c.addresses(c.gates[2]), c.addresses(c.bridges...))
		c.inTouch(patience, c.names...)
		honest := slices.DeleteFunc(c.listed(), func(name string) bool { return slices.Contains(liars, name) })
		c.world.block(c.addresses(c.gates[:2]...), c.addresses(honest...))
		restore()
		c.publishBurn()
	})
}

func TestBlockedBridgesLookLikeOrdinarySites(t *testing.T) {
	onBothLinks(t, 1, func(c *country) {
		c.serve("plain-site", fmt.Sprintf("server { listen 443 ssl; ssl_certificate fullchain.pem; ssl_certificate_key privkey.pem; root %s/site; access_log off; }", c.dir))
		secret := regexp.MustCompile(`location\s+=?\s*(/\w{20,})`).FindStringSubmatch(c.read("bridge-0.conf"))[1]
		paths := []string{"/", secret + "/", secret + "x", secret + "/x", "/x" + secret, secret + "%00", secret + ".html"}
		for i := 1; i < len(secret); i++ {
			paths = append(paths, secret[:i], secret[:i]+"_"+secret[i+1:])
		}
		paths = append(paths, numbered("/page-%d", 100-len(paths))...)

		const upgrade = "-H 'Connection: Upgrade' -H 'Upgrade: websocket' -H 'Sec-WebSocket-Version: 13' -H 'Sec-WebSocket-Key: MDEyMzQ1Njc4OWFiY2RlZg=='"
		ask := func(machine, target string, paths ...string) string {
			// Both sites are asked under one name, which an error page may repeat.
			script := "curl -sik --http1.1 --max-time 20 --connect-to ::%s: %s -H 'X-Target: %s' 'https://site{%s}' | grep -av '^Date:'"
			return c.phones[c.names[0]].try(fmt.Sprintf(script, c.ip(machine), upgrade, target, strings.Join(paths, ","))).out
		}
		for some := range slices.Chunk(paths, 50) {
			bridge, plain := ask("bridge-0", c.address("c01-a"), some...), ask("plain-site", c.address("c01-a"), some...)
			if bridge != plain || strings.Count(plain, "HTTP/1.1 ") != len(some) {
				c.Errorf("a bridge answers\n%s\nand the site alone\n%s", bridge, plain)
			}
		}

		unlisted := c.world.server("plain-site").capture()
		if answer := ask("bridge-0", net.JoinHostPort(c.ip("plain-site"), "443"), secret); !strings.HasPrefix(answer, "HTTP/1.1 403") {
			c.Errorf("a call to an unlisted server gets\n%s", answer)
		}
		if calls := unlisted.packets(fmt.Sprintf("ip src %s and ip dst %s", c.ip("gate-0"), c.ip("plain-site"))); len(calls) > 0 {
			c.Errorf("the gate called an unlisted server: %s", calls[0])
		}
		if answer := ask("bridge-0", c.address("c01-a"), secret); !strings.HasPrefix(answer, "HTTP/1.1 101") {
			c.Errorf("a call to a relay gets\n%s", answer)
		}
	})
}

// bridgesIn returns the bridges that a command's output names.
func (c *country) bridgesIn(output string) []string {
	return slices.DeleteFunc(slices.Clone(c.bridges), func(name string) bool {
		return !regexp.MustCompile(`\b` + regexp.QuoteMeta(c.ip(name)) + `\b`).MatchString(output)
	})
}

func TestBlockedPhoneThatIsRevokedLearnsNoNewBridge(t *testing.T) {
	onBothLinks(t, 12, func(c *country) {
		c.deal("")
		seized, teammate, others := c.names[0], c.names[4], c.names[1:]
		held := c.run("driftwood bridge --dir %s", seized)
		known := c.bridgesIn(c.desk("revoke %s 2>&1", seized))
		if len(known) != 3 || !slices.Equal(known, c.bridgesIn(held)) {
			c.Fatalf("revoke names %v, and the phone has\n%s", known, held)
		}
		c.desk("bridges retire %s --through hq", strings.Join(c.addresses(known...), " "))
		c.awaitDeals()
		for _, name := range others {
			now := c.bridgesIn(c.run("driftwood bridge --dir %s", name))
			if len(now) != 3 || slices.ContainsFunc(now, func(bridge string) bool { return slices.Contains(known, bridge) }) {
				c.Errorf("%s has %v, after %v were retired", name, now, known)
			}
		}
		if r := c.try(fmt.Sprintf("driftwood-ops bridges link %s --dir desk --roster v1.roster"+unlocked, seized)); r.status == 0 {
			c.Errorf("the desk dealt to a revoked phone: %+v", r)
		}
		if r := c.try(fmt.Sprintf("driftwood bridge add --dir %s %q", seized, c.desk("bridges link %s", teammate))); r.status == 0 {
			c.Errorf("a teammate's deal opened: %+v", r)
		}
		if now := c.bridgesIn(c.run("driftwood bridge --dir %s", seized)); !slices.Equal(now, known) {
			c.Errorf("the revoked phone knows %v, want only %v", now, known)
		}
		c.censor(append(c.listed(), known...)...)
		c.inTouch(time.Minute, others...)
	})
}

func TestBlockedIsNotWhatOneDeadRelayMeans(t *testing.T) {
	onBothLinks(t, 12, func(c *country) {
		c.deal("")
		capture := c.world.router.capture()
		// One relay refuses calls, and then it is silent.
		c.relays["c01-a"].kill()
		check := c.chatter(2 * time.Minute)
		time.Sleep(5 * time.Minute)
		c.censor("c01-a")
		check()
		if calls := capture.packets(c.towards(c.lan, c.bridges...)); len(calls) > 0 {
			c.Errorf("%d packets went to bridges, the first %s", len(calls), calls[0])
		}
	})
}

func TestBlockedInTheModeOnlyNothingGoesToARelay(t *testing.T) {
	onBothLinks(t, 6, func(c *country) {
		c.deal("--only")
		c.inTouch(patience, c.names...)
		time.Sleep(time.Minute) // in which the direct links that the deal closed send their last packets
		capture := c.world.router.capture()

		restarted := c.names[0]
		c.daemons[restarted].stop()
		c.phones[restarted].run("driftwood send --dir %s hq 'from a short command' --wait delivered --timeout 4m", restarted)
		c.phones[restarted].run("driftwood doctor --dir %s", restarted)
		c.switchOn(restarted)
		c.within(patience, "are running", c.names, func(deviceStatus) bool { return true })
		check := c.chatter(10 * time.Second)
		c.publishBurn()
		check()

		if len(capture.packets(c.towards(c.lan, c.bridges...))) == 0 {
			c.Errorf("no packet went to a bridge, so the capture proves nothing")
		}
		if strays := capture.packets(fmt.Sprintf("ip and src net %s and not src host %s and not (%s)", c.lan.all(), c.lan.subnet+gateway, c.towards(c.lan, c.bridges...))); len(strays) > 0 {
			c.Errorf("%d packets went elsewhere than to a bridge, the first %s", len(strays), strays[0])
		}
	})
}

func TestBlockedBridgesAreReplacedByALinkAndLeftWhenTheBlockEnds(t *testing.T) {
	onBothLinks(t, 1, func(c *country) {
		c.deal("")
		name := c.names[0]
		lift := c.censor(append(c.listed(), c.bridgesIn(c.run("driftwood bridge --dir %s", name))...)...)
		c.within(patience, "are cut off", c.names, func(s deviceStatus) bool { return len(s.Connected) == 0 })
		time.Sleep(2 * time.Minute) // so that its retries have slowed
		if r := c.phones[name].try("driftwood doctor --dir " + name); r.status == 0 || !strings.Contains(r.out+r.remarks, "bridge add") {
			c.Errorf("doctor does not say what to do: %+v", r)
		}

		c.run("driftwood bridge add --dir %s %q", name, c.desk("bridges link %s --fresh", name))
		c.within(15*time.Second, "has a link again", c.names, func(s deviceStatus) bool { return len(s.Connected) > 0 })
		c.inTouch(time.Minute, name)

		lift()
		abroad := c.world.newLAN()
		c.phones[name].moveTo(abroad, c.link)
		c.inTouch(time.Minute, name)
		time.Sleep(time.Minute)
		capture := c.phones[name].capture()
		c.inTouch(time.Minute, name)
		time.Sleep(time.Minute)
		if calls := capture.packets(c.towards(abroad, c.bridges...)); len(calls) > 0 || len(capture.packets(c.towards(abroad, c.listed()...))) == 0 {
			c.Errorf("on an open network, these packets still went to a bridge: %q", calls)
		}
	})
}
