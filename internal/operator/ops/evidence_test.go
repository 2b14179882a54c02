package ops_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

func TestEvidenceOutlivesEveryRelayThatSawIt(t *testing.T) {
	n, c := start(t, 1)
	first, amina, bilal := n.Bundle, opstest.Identity("amina"), opstest.Identity("bilal")
	cards := n.Issue(amina, bilal)
	if err := c.PublishCards(t.Context(), first, cards); err != nil {
		t.Fatal(err)
	}
	burn := func(names ...string) {
		publish(t, c, n.Burn(names...))
		watchUntil(t, c, n.Bundle, (*ops.Survey).Settled)
	}
	evidence := func() []ops.DeviceEvidence {
		removed := devicetest.Must(ops.Removals(n.Bundle.Roster, "c01-a"))
		return devicetest.Must(c.Evidence(t.Context(), n.Bundle, removed)).Devices
	}
	burn("c01-a")
	n.Appear(amina, cards[0], n.Bundle)
	n.Appear(bilal, cards[1], first)
	was := evidence()
	if len(was) != 2 || time.Since(was[0].HeldBy) > opstest.Patience || was[0].Exposure != ops.Exposed || !was[1].HeldBy.IsZero() {
		t.Fatalf("the evidence is %+v", was)
	}
	for _, names := range [][]string{{"c01-b"}, {"c01-c"}, {"c01-a2"}, {"c01-a22", "c01-b2", "c01-c2"}} {
		burn(names...)
		opstest.Eventually(t, "the replacements have the evidence", func() bool {
			mailboxes := devicetest.Must(c.Mailboxes(t.Context(), n.Bundle, []string{"amina"}))
			return mailboxes["amina"].Witnesses() == 3
		})
		for _, name := range names {
			n.Relays[name].Stop()
		}
	}
	// Each relay notes whole seconds by itself, and a replacement believes the later.
	if is := evidence(); is[0].HeldBy.Sub(was[0].HeldBy).Abs() > opstest.Patience || !is[1].HeldBy.IsZero() {
		t.Errorf("the evidence was %+v, and is %+v", was, is)
	}
}

func TestEvidenceFollowsAMailboxToAnotherCell(t *testing.T) {
	for name, c := range map[string]struct {
		cells int
		move  func(*opstest.Network) *roster.Bundle
	}{
		"added":   {1, func(n *opstest.Network) *roster.Bundle { return n.AddCell("c02") }},
		"retired": {2, retireSecondCell},
	} {
		t.Run(name, func(t *testing.T) {
			n, client := start(t, c.cells)
			both, mover := roster.Roster{Cells: []roster.Cell{{Name: "c01"}, {Name: "c02"}}}, "amina"
			for both.Home(mover) != 1 {
				mover += "a"
			}
			amina := opstest.Identity(mover)
			cards := n.Issue(amina)
			devicetest.Check(client.PublishCards(t.Context(), n.Bundle, cards))
			burn := n.Burn("c01-a")
			publish(t, client, burn)
			watchUntil(t, client, burn, (*ops.Survey).Settled)
			n.Appear(amina, cards[0], burn)
			publish(t, client, c.move(n))
			opstest.Eventually(t, "her new relays have the evidence", func() bool {
				mailboxes, _ := client.Mailboxes(t.Context(), n.Bundle, []string{mover})
				return !mailboxes[mover].HeldBy(burn.Roster.Version, n.Bundle.Roster.Version).IsZero()
			})
		})
	}
}

func retireSecondCell(n *opstest.Network) *roster.Bundle {
	return n.Sign(func(r *roster.Roster) {
		for _, relay := range r.Cells[1].Relays {
			r.Removed = append(r.Removed, roster.Removed{Relay: relay, Cell: "c02", Version: n.Bundle.Roster.Version + 1, At: r.Issued, Awaited: true})
		}
		r.Cells = r.Cells[:1]
	})
}
