package console

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

func (r *room) ceasesToShow(selector, pattern string) {
	r.t.Helper()
	opstest.Eventually(r.t, selector+" ceases to show "+pattern, func() bool { return r.is("!" + matches(selector, pattern)) })
}

func TestTheAlarmOfTwoRostersEndsWithAHigherOne(t *testing.T) {
	r := newRoom(t)
	second := r.Sign(nil)
	rival := second.Roster.Clone()
	rival.Expires = rival.Expires.Add(-time.Hour)
	hand := func(name string, b *roster.Bundle) {
		opstest.Eventually(t, name+" has stored it", func() bool { return r.Relays[name].Status(t, b).Version == b.Roster.Version })
	}
	r.stop("c01-a", "c01-b")
	hand("c01-c", r.Authority.Sign(rival))
	r.stop("c01-c")
	for _, name := range []string{"c01-a", "c01-b"} {
		r.Resume(r.Relays[name])
		hand(name, second)
	}
	r.Resume(r.Relays["c01-c"])
	r.open(second)
	r.shows("#alarms", "two different rosters are signed as version 2")
	hand("c01-a", r.Sign(nil))
	r.shows("#version", "3")
	r.lacks("#alarms", "two different rosters")
}

func TestAPublishRaisesNoWarningOfItsMirror(t *testing.T) {
	r := newRoom(t)
	mirror := httptest.NewServer(ops.NewMirror(r.Bundle))
	t.Cleanup(mirror.Close)
	second := r.Sign(func(next *roster.Roster) { next.Mirrors = []string{mirror.URL + "/roster"} })
	r.publish(second)
	third := r.Sign(nil)
	r.adjust = func(c *Console) {
		publish := sync.OnceFunc(func() { // between the survey and the look at the mirror
			r.client.Publish(t.Context(), third)
			for c.read().survey.Bundle.Roster.Version < 3 && t.Context().Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
		})
		c.Lookout = func(ctx context.Context, s *ops.Survey) []string {
			publish()
			return append(r.client.LookOut(ctx, s).Warnings, "it has looked")
		}
	}
	r.open(second)
	r.shows("#alarms", "it has looked")
	r.lacks("#alarms", "serves")
}

func TestAFormerCellsSightingIsNotCalledTheLast(t *testing.T) {
	r := newRoom(t)
	cell := secondCell()
	r.publish(r.AddCell(cell))
	r.open(r.Bundle)
	r.shows("#safe", "2 of 2")
	r.appear()
	seats := []string{cell + "-a", cell + "-b", cell + "-c"}
	r.stop(seats...)
	r.publish(r.Burn(seats...))
	opstest.Eventually(t, "the new relays have the cards", func() bool { return r.client.PublishCards(t.Context(), r.Bundle, r.cards) == nil })
	r.shows("#adopted", "roster 3 0 of 2")
	r.is(typing("amina"))
	r.shows("#found", `unknown; its former relays last saw it \d+ (s|min) ago at least 1 `)
	r.lacks("#behind", "amina")
}

func TestRelaysThatHangHoldUpNoNewsOfAnotherCell(t *testing.T) {
	r := newRoom(t)
	cell := secondCell()
	r.publish(r.AddCell(cell))
	r.adjust = func(c *Console) { c.client.Patience = time.Hour }
	r.open(r.Bundle)
	r.shows("#safe", "2 of 2")
	r.stop("c01-a", "c01-b")
	r.shows("#alarms", "do not answer in c01.* Other cells pass it on")
	r.shows("#devices", "Unknown: the devices of c01")
	r.hung.Store(r.Relays["c01-a"].Addresses[0], true)
	r.hung.Store(r.Relays["c01-b"].Addresses[0], true)
	revocation := []*card.Card{card.Revoke("tideline", r.Enroller, r.cards[0], 2)}
	r.must(opstest.Give(t.Context(), r.client, r.Bundle, r.Bundle.Roster.Cells[1].Relays[:], revocation))
	r.is(typing("amina"))
	r.shows("#found", "amina "+cell+" revoked")
}

func TestTheUnknownOfALargeNetworkHaveNoNumber(t *testing.T) {
	r := newRoom(t)
	for _, name := range strings.Fields("chen dara emeka farid gita hana ines jon") {
		r.must(r.client.PublishCards(t.Context(), r.Bundle, r.Issue(opstest.Identity(name))))
	}
	cell := secondCell()
	r.publish(r.AddCell(cell))
	r.client.MostListed = 1
	r.open(r.Bundle)
	r.shows("#adopted", "0 of 10")
	r.stop(cell+"-a", cell+"-b")
	r.shows("#unknown", "amina")
	r.lacks("#unknown h3", `\d`)
}

func TestASearchExplainsWhatItCannotFind(t *testing.T) {
	r := newRoom(t)
	r.must(r.client.PublishCards(t.Context(), r.Bundle, []*card.Card{card.Revoke("tideline", r.Enroller, r.cards[0], 2)}))
	r.invited = map[string]string{"amina": "open"}
	r.open(r.Bundle)
	r.shows("#adopted", "1 of 1")
	r.is(typing("Maryam Haddad"))
	r.shows("#found", "Maryam Haddad.* staff list")
	r.is(typing(","))
	r.shows("#found", "No device has, or has had, “,”")
	r.is(typing("amina"))
	r.shows("#found", "revoked.* invitation")
	r.lacks("#found", "has not joined")
}

func TestRelaysThatHaveYetToAnswerAreNotCountedAsNone(t *testing.T) {
	r := newRoom(t)
	r.hang.Store(true)
	r.adjust = func(c *Console) { c.client.Patience = time.Hour }
	r.open(r.Bundle)
	r.shows("#relays", "Relays up unknown their roster is unknown")
	r.shows("#alarms", "Nothing is known yet of 3 of the 3 relays")
}

func TestAReopenedPageShowsNobodyAsConnectedBeforeItHasAsked(t *testing.T) {
	r := newRoom(t)
	var console *Console
	r.adjust = func(c *Console) { console, c.client.Patience = c, time.Hour }
	r.open(r.Bundle)
	r.shows("#adoption", "roster 1 2 2")
	r.hang.Store(true)
	opstest.Eventually(t, "the last census is withheld", func() bool { // one may still have been under way
		console.update(func(*findings) { console.lastRead = console.lastRead.Add(-time.Hour) })
		r.must(chromedp.Do(r.browser, chromedp.Reload()))
		return r.is(matches("#devices", "Counting"))
	})
}

func TestThePageSaysThatItsLinkIsOld(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 2")
	r.is(`history.replaceState(null, "", "/the-secret-of-an-earlier-start/"), true`)
	r.shows("#silence", "This link is old")
}

func TestADeviceThatOnlyBurnedRelaysHaveSeenIsNotCalledOffline(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adoption", "roster 1 2 2")
	r.publish(r.Burn("c01-a", "c01-b", "c01-c"))
	r.shows("#adopted", "roster 2 0 of 2")
	r.is(typing("amina"))
	r.shows("#found", "its present relays have not heard from it")
	r.lacks("#found", "offline")
}
