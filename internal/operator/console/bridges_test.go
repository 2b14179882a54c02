package console

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/testkit/porttest"
	"tideline.example/driftwood/roster"
)

const usualLinks = 24

// A crossing is a dealt bridge, alone at a gate of its own. The test says how many links that gate counts.
type crossing struct {
	*bridges.Bridge
	links, calls atomic.Int64
	down         atomic.Bool
	stopGate     func()
}

// dealBridges gives the room three busy bridges, and deals them to amina, bilal and so many people who are not connected.
func (r *room) dealBridges(absent int) (all [3]*crossing) {
	r.ledger = &bridges.Ledger{Bridges: map[string]*bridges.Bridge{}, People: map[string]*bridges.Person{}}
	for i := range all {
		all[i] = r.startCrossing()
	}
	names := []string{"amina", "bilal"}
	for i := range absent {
		names = append(names, fmt.Sprint("field", i))
		r.must(r.client.PublishCards(r.t.Context(), r.Bundle, r.Issue(opstest.Identity(names[2+i]))))
	}
	for _, name := range names {
		r.ledger.People[name] = &bridges.Person{Deals: []*bridges.Dealt{{Hosts: []string{all[0].Host, all[1].Host, all[2].Host}}}}
	}
	opstest.Eventually(r.t, "the gates have counted", func() bool {
		return bridges.Total(r.prober(r.Bundle).Count(r.t.Context(), r.ledger.Pool(bridges.Team))).Usual == 3*usualLinks
	})
	return all
}

func (r *room) prober(b *roster.Bundle) bridges.Prober {
	return bridges.Prober{Dial: new(net.Dialer).DialContext, Patience: opstest.Patience, Roster: b, SiteTLS: &tls.Config{InsecureSkipVerify: true}}
}

func (r *room) startCrossing() *crossing {
	c, b, listener := new(crossing), r.Bundle, porttest.Listen(r.t)
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if c.calls.Add(1); c.down.Load() {
			panic(http.ErrAbortHandler)
		}
		w.Write(b.Bytes())
	}))
	r.t.Cleanup(site.Close)
	where := bridges.Gate{Address: listener.Addr().String(), Secret: gate.NewSecret()}
	var err error
	c.Bridge, err = r.ledger.Add(site.Listener.Addr().String(), where, false)
	r.must(err)
	c.Use = bridges.Team
	c.links.Store(usualLinks)

	tally := &bridges.Tally{File: filepath.Join(r.t.TempDir(), "usage"), Network: b.Fingerprint(),
		Roster: func() *roster.Bundle { return b }, Shut: func(gate.Entrance) bool { return false }}
	links := func() map[gate.Entrance]int { return map[gate.Entrance]int{gate.Entrance(c.ID()): int(c.links.Load())} }
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(r.t.Context())
	c.stopGate = cancel
	r.t.Cleanup(running.Wait)
	running.Go(func() { tally.Keep(ctx, links, slog.New(slog.DiscardHandler)) })
	running.Go(func() {
		gate.New(gate.Config{Secret: where.Secret, Roster: tally.Roster, MaxLinks: 100, Owner: tally}).Serve(ctx, listener)
	})
	return c
}

func TestTheOnlyBridgeOfAGateIsSeenToBeDesertedEvenOnAPhone(t *testing.T) {
	r := newRoom(t)
	all := r.dealBridges(0)
	all[1].links.Store(0)
	r.open(r.Bundle)
	r.must(chromedp.Do(r.browser, chromedp.EmulateViewport(280, 700)))
	r.shows("#alarms", all[1].Host+" is deserted.* may be blocked")
	r.shows("#bridges", "deserted "+all[1].Host+" 0 24 .* in use .* in use ")
	if !r.is(`document.querySelector("#bridges .bad").getBoundingClientRect().right <= document.querySelector("#bridges").getBoundingClientRect().right`) {
		t.Error("the state is cut off")
	}
}

func TestBridgesThatAllFallQuietAreWarnedOfAndNotCalled(t *testing.T) {
	r := newRoom(t)
	all := r.dealBridges(12)
	for _, c := range all {
		c.links.Store(0)
	}
	opstest.Eventually(t, "all gates have counted again", func() bool {
		return bridges.Total(r.prober(r.Bundle).Count(t.Context(), r.ledger.Pool(bridges.Team))).Links == 0
	})
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 14")
	r.shows("#alarms", "the bridges together have 0 of their usual 72 links")
	for _, c := range all {
		if c.calls.Load() > 0 {
			t.Error("a watcher of the desk's network has learnt a bridge")
		}
	}
}

func TestQuietBridgesRaiseNoAlarmWhileTheirPeopleAreConnected(t *testing.T) {
	r := newRoom(t)
	for _, c := range r.dealBridges(0) {
		c.links.Store(0)
	}
	r.open(r.Bundle)
	r.shows("#adoption", "roster 1 2 2")
	r.shows("#bridges", `(unknown \S+ 0 24 .*){3}`)
	r.lacks("#alarms", "bridge")
}

// Five devices have made each bridge's peak in turn.
func TestAFewDevicesThatEachBridgeHasLostAreWarnedOf(t *testing.T) {
	r := newRoom(t)
	for _, c := range r.dealBridges(5) {
		c.links.Store(0)
	}
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 7")
	r.shows("#bridges", `(unknown \S+ 0 24 .*){3}`)
	r.shows("#alarms", "the bridges together have 0 of their usual 72 links")
}

// The same devices have made each bridge's peak, and the relays still count them as connected.
func TestTheLastBlockedBridgeRaisesTheLoudestWarning(t *testing.T) {
	r := newRoom(t)
	all := r.dealBridges(0)
	r.ledger.People["amina"].Only = true
	all[0].links.Store(0)
	all[1].links.Store(0)
	all[2].links.Store(usualLinks - 1)
	r.open(r.Bundle)
	r.shows("#adoption", "roster 1 2 2")
	r.shows("#bridges", `in use \S+ 23 24`)
	r.shows("#alarms", "the bridges together have 23 of their usual 72 links")
	all[2].links.Store(0)
	r.shows("#alarms .alarm", "the bridges together have 0 of their usual 72 links.* only bridges.*: 1")
}

func TestAnIdleBridgeIsCalledOnlyIfTheOperatorAsks(t *testing.T) {
	for _, calls := range []bool{false, true} {
		t.Run(fmt.Sprint(calls), func(t *testing.T) {
			r := newRoom(t)
			for _, c := range r.dealBridges(0) {
				c.down.Store(true)
				c.links.Store(0)
			}
			r.adjust = func(c *Console) { c.CallsBridges = calls }
			r.open(r.Bundle)
			if calls {
				r.shows("#bridges", `(down \S+ 0 24 .*){3}`)
			} else {
				r.shows("#uncalled", "may be down.*--call-bridges")
			}
		})
	}
}

func TestABridgeThatWasSeenDownIsNotCalledBlockedWhenItIsBack(t *testing.T) {
	r := newRoom(t)
	c := r.dealBridges(0)[0]
	c.down.Store(true)
	c.links.Store(0)
	r.open(r.Bundle)
	r.shows("#bridges", "down "+c.Host)
	c.down.Store(false)
	r.shows("#bridges", "(unknown|deserted) "+c.Host)
	r.lacks("main", "deserted")
}

func TestABridgeThatItsPeopleHaveLeftIsNotCalledBlocked(t *testing.T) {
	r := newRoom(t)
	c := r.dealBridges(0)[0]
	c.links.Store(0) // they sleep, or moved on in an outage that the console did not see
	r.open(r.Bundle)
	r.shows("#bridges", c.Host+" 0 24")
	r.lacks("main", "probably blocked")
	r.shows("#alarms", "The cause is unknown")
	c.links.Store(usualLinks)
	r.ceasesToShow("body", "deserted")
}

func TestARetiredBridgeIsShownUntilItsLastDeviceHasLeft(t *testing.T) {
	r := newRoom(t)
	c := r.dealBridges(0)[0]
	_, err := r.ledger.Add("127.0.0.1:1", c.Gate, true)
	r.must(err)
	r.ledger.Retire([]*bridges.Bridge{c.Bridge})
	r.open(r.Bundle)
	r.shows("#bridges", "retired, in use "+c.Host+" 24")
	c.links.Store(0)
	r.ceasesToShow("#bridges", "retired")
	r.prober(r.Bundle).Call(t.Context(), &bridges.Health{Bridge: c.Bridge})
	if c.calls.Load() > 0 {
		t.Error("a bridge that may be seized was called")
	}
}

func TestTheLinksOfADeadGateAreUnknown(t *testing.T) {
	r := newRoom(t)
	c := r.dealBridges(0)[0]
	c.stopGate()
	r.open(r.Bundle)
	r.shows("#alarms", "the gate at "+c.Gate.Address)
	r.shows("#bridges", "down "+c.Host+" unknown unknown")
}
