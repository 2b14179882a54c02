package cards_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A countingHost counts the jobs in the lane that rosters need.
type countingHost struct {
	host.Host
	all, underWay, most int
}

func (h *countingHost) InLane(lane host.Lane, work, done func()) {
	if lane != host.TrustLane {
		h.Host.InLane(lane, work, done)
		return
	}
	h.all, h.underWay = h.all+1, h.underWay+1
	h.most = max(h.most, h.underWay)
	h.Host.InLane(lane, work, func() { h.underWay--; done() })
}

type peerLink struct {
	host.Link
	key roster.Key
}

func (l *peerLink) Peer() roster.Key { return l.key }
func (*peerLink) Send(wire.Frame)    {}
func (*peerLink) Allow(host.Class)   {}

type unobserved struct{}

func (unobserved) CardChanged(*card.Card) {}
func (unobserved) EnrollersChanged()      {}
func (unobserved) FillingChanged()        {}
func (unobserved) SlotsChanged()          {}
func (unobserved) FirstCardsChanged()     {}
func (unobserved) RecordsPublished()      {}

// Every keeper of a name offers its card to a new relay, and all at the same moment.
func TestCardsFromManyLinksShareTheirChecksAndLeaveRoomForARoster(t *testing.T) {
	lone := relaytest.New(t)
	lone.Publish(func(r *roster.Roster) {
		cells, _ := rostertest.Cells(lone.World, 2)
		r.Cells = append(r.Cells, cells[1])
	})
	issue := func(number int) []byte {
		id, err := card.NewIdentity(fmt.Sprint("device", number), lone.World)
		if err != nil {
			t.Fatal(err)
		}
		return card.Issue("test", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), id.Public(), 1).Bytes()
	}
	common, own, forged := issue(0), issue(1), issue(2)
	forged[len(forged)-1] ^= 1
	cells, jobs := lone.Node.Roster().Cells, &countingHost{Host: lone.Node.Host}
	lone.Node.Host = jobs
	var directory *cards.Directory
	followed := 0
	lone.Machine.Do(func() {
		links := mesh.New(lone.Node)
		var err error
		if directory, err = cards.Load(lone.Node, links, unobserved{}); err != nil {
			t.Fatal(err)
		}
		links.MeetPeers()
		bring := func(from roster.Relay, records ...[]byte) {
			link := &peerLink{key: from.Key}
			links.Opened(link)
			directory.Take(links.Contact(link), &wire.Cards{Cards: records})
			links.Enqueue(links.Contact(link), 0, func(done func()) {
				if followed++; directory.View("device0").Holder == nil {
					t.Errorf("%s's next chore began before its card was stored", from.Name)
				}
				done()
			})
		}
		bring(cells[0].Relays[1], common)
		bring(cells[0].Relays[2], common)
		bring(cells[1].Relays[0], common, forged, own)
		bring(cells[1].Relays[1], common)
		bring(cells[1].Relays[2], common, own)
	})
	lone.World.Run(time.Second / 10)
	if jobs.most != 1 || jobs.all != 2 {
		t.Errorf("there were %d checks, and %d of them at once", jobs.all, jobs.most)
	}
	if followed != 5 || directory.View("device1").Holder == nil || directory.View("device2").Holder != nil {
		t.Errorf("%d links went on, and the relay has %+v and %+v", followed, directory.View("device1"), directory.View("device2"))
	}
}
