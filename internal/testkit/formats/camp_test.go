package formats

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// A part of the story that 3.0.0 added. Jamal and Lena are in a camp, whose courier and lender is Kofi.

const (
	fromTheCamp = "We need water"
	toTheCamp   = "A truck comes at noon"
	nextDoor    = "Tent 4 is empty"
	dailyCap    = 1_000_000
)

// stranded opens a device that reaches its neighbours, but no relay.
func (s *site) stranded(name string) *device.Device {
	return s.open(name, seam.Seams{}, func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, "127.0.0.1:") {
			return nil, errors.New("there is no uplink")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
}

// pitchCamp lets each member meet the relays and Hana, and then has Jamal borrow Kofi's uplink.
func (s *site) pitchCamp(b *roster.Bundle) {
	hana := s.device("hana")
	for _, name := range []string{"jamal", "kofi", "lena"} {
		s.join(name, s.issuePass(b, name))
		member := s.device(name)
		s.send(member, "hana", "Leaving now", "", device.Delivered)
		s.send(hana, name, "Go well", "", device.Delivered)
		closeAll(member)
	}
	jamal, kofi, lena := s.stranded("jamal"), s.device("kofi"), s.device("lena")
	dt.Check(kofi.Lend(dailyCap))
	dt.Camp(s, kofi, jamal, lena)
	s.write("camp.code", []byte(dt.Must(kofi.Camp().Code())))
	dt.Must(jamal.WaitStatus(dt.Context(s), func(status device.Status) bool { return len(status.Connected) > 0 }))
	closeAll(jamal, kofi, lena, hana)
}

// fillPouches leaves Lena's replies on one stick, and Jamal's pouch both on another and with the courier.
func (s *site) fillPouches() {
	ctx, hana, lena := dt.Context(s), s.device("hana"), s.stranded("lena")
	s.send(hana, "lena", toTheCamp, "", device.Saved)
	dt.Must(lena.SwapPouchFile(ctx, s.path("answered.pouches")))
	dt.Must(hana.SwapPouchFile(ctx, s.path("answered.pouches")))
	closeAll(hana, lena)

	jamal, kofi := s.stranded("jamal"), s.stranded("kofi")
	dt.Check(kofi.Camp().SetCourier(true))
	dt.Introduce(jamal, kofi)
	s.send(jamal, "kofi", nextDoor, "", device.Delivered)
	sent := s.send(jamal, "hana", fromTheCamp, "", device.Queued)
	s.await("the courier", func() bool { return dt.Must(jamal.Outgoing(sent.Pos)).Where.Place == device.WithCourier })
	dt.Must(jamal.SwapPouchFile(ctx, s.path("unposted.pouches")))
	closeAll(jamal, kofi)
}

func TestACampKeepsItsCodeItsMailAndItsAccount(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = storyTime.Add(time.Hour) // a lender's account lasts until midnight
		jamal, kofi, newcomer := s.stranded("jamal"), s.stranded("kofi"), s.stranded("bilal")
		code := string(s.read("camp.code"))
		dt.Check(newcomer.Camp().Join(dt.Context(s), code))
		if dt.Must(jamal.Camp().Code()) != code || dt.Must(newcomer.Camp().Code()) != code {
			s.Error("the code has changed")
		}
		if m := s.awaitText(kofi, nextDoor); !m.Nearby {
			s.Errorf("the message from nearby is %+v", m)
		}
		if sent := dt.Must(jamal.Outbox(0, 9)); len(sent) != 3 || sent[1].State != device.Delivered || sent[2].Where.Place != device.WithCourier {
			s.Errorf("the outbox is %+v", sent)
		}
		dt.Check(kofi.Lend(dailyCap))
		if lent := kofi.Lending(); len(lent.Borrowers) != 1 || lent.Borrowers[0].Name != "jamal" || lent.Borrowers[0].Used == 0 {
			s.Errorf("the account is %+v", lent)
		}
	})
}

// In these two the sender stays off at first, so the message can come only from its stored pouch.
func TestACourierPostsWhatItCarried(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = nextDay
		s.runRelays(nil)
		dt.Check(s.device("kofi").Camp().SetCourier(true))
		s.awaitText(s.device("hana"), fromTheCamp)
	})
}

func TestAPouchOnAStickIsPosted(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = nextDay
		s.runRelays(nil)
		hana := s.device("hana")
		dt.Must(hana.WaitStatus(dt.Context(s), func(status device.Status) bool { return len(status.Connected) == len(relayNames) }))
		dt.Must(hana.SwapPouchFile(dt.Context(s), s.path("unposted.pouches")))
		s.awaitText(hana, fromTheCamp)
		if back := dt.Must(s.stranded("jamal").SwapPouchFile(dt.Context(s), s.path("unposted.pouches"))); back.Replies < 2 {
			s.Errorf("today's replies do not open under the stored keys: %+v", back)
		}
	})
}

func TestRepliesOnAStickOpenWithNoRelay(t *testing.T) {
	eachNewSite(t, func(s *site) {
		s.start = nextDay
		lena := s.stranded("lena")
		dt.Must(lena.SwapPouchFile(dt.Context(s), s.path("answered.pouches")))
		s.awaitText(lena, toTheCamp)
	})
}
