package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// besideAnUplink plays a camp of two, of which only the first is online.
func besideAnUplink(t *testing.T, scenario func(s *stage, online, other *sim.Device)) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.NewCamp(s.Devices[:2]...).Isolate(s.Devices[1])
		s.Run(2 * minute)
		scenario(s, s.Devices[0], s.Devices[1])
	})
}

func TestAMemberWhoIsOnlineTradesNoMailWithARevokedPhone(t *testing.T) {
	for _, thiefWrites := range []bool{false, true} {
		besideAnUplink(t, func(s *stage, online, stolen *sim.Device) {
			s.AwaitReceived(5*second, stolen.Send(online, 100))
			s.Run(2 * second)
			s.PublishCards(stolen.Revoke())
			s.Run(40 * second) // the link between them is still open
			from, to := online, stolen
			if thiefWrites {
				from, to = to, from
			}
			m := from.Send(to, 100)
			s.Never("it arrives", minute, func() bool { return m.Received })
		})
	}
}

type countingGate struct{ loans int }

func (g *countingGate) Grant(*card.Card) *wire.Loan { g.loans++; return &wire.Loan{} }
func (*countingGate) Revoke(*card.Card)             {}
func (*countingGate) HangUp()                       {}

type openGate struct{ countingGate }

func (*openGate) Grant(*card.Card) *wire.Loan {
	return &wire.Loan{Port: 443, Path: "/loan", Pin: "pin"}
}

func TestLendersWithoutAnUplinkHideNoneThatHasOne(t *testing.T) {
	play(t, sim.Config{Cells: 2, Devices: 9}, func(s *stage) {
		borrower, lenders, town := s.Devices[0], s.Devices[1:8], s.Devices[8]
		s.NewCamp(s.Devices[:8]...).Isolate(s.Devices[:7]...)
		for _, lender := range lenders {
			lender.Passes = func(*world.Node) world.Passage { return world.Carries }
			s.On(lender, func() {
				lender.Endpoint.Lend(new(openGate))
				lender.Camp.Advertise(lender)
			})
			s.Run(10 * second)
		}
		s.AwaitReceived(minute, borrower.Send(town, 100))
	})
}

func TestALenderGivesARevokedPhoneNoLoan(t *testing.T) {
	besideAnUplink(t, func(s *stage, lender, stolen *sim.Device) {
		s.PublishCards(stolen.Revoke())
		s.Run(10 * second)
		gate := new(countingGate)
		s.On(lender, func() {
			lender.Endpoint.Lend(gate)
			lender.Camp.Advertise(lender)
		})
		if s.Run(minute); gate.loans > 0 || !stolen.Status().Revoked {
			s.Failf("it was given %d loans, and knows that it is revoked: %v", gate.loans, stolen.Status().Revoked)
		}
	})
}

func TestALenderDropsABorrowerWithinAnHourOfHerRevocation(t *testing.T) {
	besideAnUplink(t, func(s *stage, lender, borrower *sim.Device) {
		cards := rowsIn(lender, rows.CardTable)
		s.On(lender, func() {
			lender.Endpoint.Lend(new(countingGate))
			lender.Camp.Advertise(lender)
		})
		if s.Run(minute); rowsIn(lender, rows.CardTable) != cards {
			s.Failf("the lender keeps a list of its borrowers")
		}
		s.PublishCards(borrower.Revoke())
		s.Await("her to be dismissed", 61*minute, func() bool { return borrower.Status().Revoked })
	})
}

func TestAClockThatWasAheadConfirmsNoCardInTheFuture(t *testing.T) {
	besideAnUplink(t, func(s *stage, online, other *sim.Device) {
		for i, skew := range []time.Duration{20 * time.Hour, 0} {
			online.Skew = skew
			s.reboot(online)
			s.Run(10 * second)
			s.AwaitReceived(30*second, other.Send(online, 100))
			if at := online.Endpoint.Inbox(0, 2)[i].CardConfirmed; at.After(s.Time()) {
				s.Failf("at %v the card was confirmed at %v", s.Time(), at)
			}
			s.Run(5 * minute)
		}
	})
}

func TestFilesThatArePutOffKeepOutNoLaterNearbyMail(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, _ *sim.Camp, _ *sim.Cut) {
		a, b := s.Devices[0], s.Devices[1]
		s.On(b, func() { b.Endpoint.ChangeSettings(func(set *endpoint.Settings) { set.FetchLimit = 1000 }, s.Must) })
		s.reboot(a, b)
		var albums []*sim.Message
		for range 66 {
			albums = append(albums, a.SendFiles(slices.Repeat([]int{2000}, 16), b)...)
		}
		s.AwaitReceived(minute, albums...)
		small := a.SendFile(b, 500)
		s.AwaitReceived(minute, a.Send(b, 6000), a.Send(b, 100))
		sim.AwaitFiles(s.Network, minute, small)
		if b.HasFiles(albums[0]) {
			s.Failf("the limit did not outlast a restart")
		}
	})
}

func TestAMemberWithTwoAddressesCountsOnce(t *testing.T) {
	inCamp(t, sim.Config{Cells: 1}, 2, func(s *stage, c *sim.Camp, _ *sim.Cut) {
		var heard []camp.Member
		for i, name := range []string{"bilal", "bilal", "lena"} {
			address := fmt.Sprint("host", i, ":7445")
			heard = append(heard, camp.Member{Address: address, Advert: c.Code.Advertise(c.Code.MarkedNonce(camp.Nonce{byte(i)}, name), name, 0, address)})
		}
		d := s.Devices[0]
		if s.On(d, func() { d.Endpoint.SetMembers(heard) }); d.Status().Camp.Members != 2 {
			s.Failf("it counts %d", d.Status().Camp.Members)
		}
	})
}
