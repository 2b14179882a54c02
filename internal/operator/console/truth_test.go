package console

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/localweb"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/browsertest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A room is a network of one cell, in which amina and bilal are connected, and a browser to watch it.
type room struct {
	*opstest.Network
	t       *testing.T
	browser context.Context
	client  ops.Client
	people  []*card.Identity
	cards   []*card.Card

	invited   map[string]string
	published atomic.Pointer[roster.Bundle]
	hang      atomic.Bool // the console's new connections get no answer
	hung      sync.Map    // the addresses of which that holds anyway
	ledger    *bridges.Ledger
	adjust    func(*Console) // before it starts
}

func newRoom(t *testing.T) *room {
	t.Parallel()
	r := &room{t: t, browser: browsertest.Start(t), Network: opstest.New(t, 1)}
	r.client = ops.Client{Key: r.Enroller, Patience: opstest.Patience}
	r.people = []*card.Identity{opstest.Identity("amina"), opstest.Identity("bilal")}
	r.cards = r.Issue(r.people...)
	r.must(r.client.PublishCards(t.Context(), r.Bundle, r.cards))
	r.appear()
	return r
}

func (r *room) appear() {
	for i, person := range r.people {
		r.Appear(person, r.cards[i], r.Bundle)
	}
}

func (r *room) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *room) publish(b *roster.Bundle) {
	_, err := r.client.Publish(r.t.Context(), b)
	r.must(err)
	r.published.Store(b)
}

func (r *room) open(b *roster.Bundle) {
	site, err := localweb.Listen("127.0.0.1:0")
	r.must(err)
	client := r.client
	client.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, hung := r.hung.Load(address); hung || r.hang.Load() {
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	console := New(client)
	console.Published = r.published.Load
	console.Invitations = func(*roster.Bundle) map[string]string { return r.invited }
	if r.ledger != nil {
		console.Dealt, console.Prober = func() (*bridges.Ledger, error) { return r.ledger, nil }, r.prober
	}
	if r.adjust != nil {
		r.adjust(console)
	}
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	running.Go(func() { console.Watch(r.t.Context(), b) })
	running.Go(func() { site.Serve(r.t.Context(), console) })
	r.must(chromedp.Do(r.browser, chromedp.Navigate(site.URL())))
}

func (r *room) is(expression string) bool {
	yes, _ := chromedp.Run(r.browser, chromedp.Evaluate[bool](expression))
	return yes
}

func matches(selector, pattern string) string {
	return fmt.Sprintf(`/%s/.test(document.querySelector(%q)?.innerText.replace(/\s+/g, " ") ?? "")`, pattern, selector)
}

func (r *room) shows(selector, pattern string) {
	r.t.Helper()
	opstest.Eventually(r.t, selector+" shows "+pattern, func() bool { return r.is(matches(selector, pattern)) })
}

func (r *room) lacks(selector, pattern string) {
	r.t.Helper()
	if r.is(matches(selector, pattern)) {
		r.t.Errorf("%s shows %s", selector, pattern)
	}
}

func typing(query string) string {
	return fmt.Sprintf(`Object.assign(document.getElementById("find"), {value: %q}).dispatchEvent(new Event("input"))`, query)
}

func (r *room) stop(names ...string) {
	for _, name := range names {
		r.Relays[name].Stop()
	}
}

func TestASearchTellsTheRevokedAndTheUnknownFromATypo(t *testing.T) {
	r := newRoom(t)
	r.must(r.client.PublishCards(t.Context(), r.Bundle, []*card.Card{card.Revoke("tideline", r.Enroller, r.cards[0], 2)}))
	r.open(r.Bundle)
	r.shows("#adopted", "1 of 1")
	r.is(typing("amina"))
	r.shows("#found", "amina c01 revoked – none")
	r.is(typing("amnia"))
	r.shows("#found", "No device has, or has had")
	r.stop("c01-a", "c01-b")
	r.shows("#found", "Unknown: “amnia”")
}

func TestNobodyIsBehindForWantOfAWitness(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 2")
	r.stop("c01-a", "c01-b")
	r.shows("#adopted", "at least 2")
	r.shows("#adoption", "roster 1 at least 2 unknown")
	r.lacks("#devices", "behind")

	r.open(r.Bundle) // during the outage
	r.shows("#unknown", "2 unknown")
	r.lacks("#devices", "behind")
}

func TestAConnectedDeviceIsShownWithItsSilence(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 2")
	r.is(typing("amina"))
	r.shows("#found", `connected; last heard \d+ (s|min) ago`)
}

func TestTheConsoleFollowsTheOnlyCellsReplacement(t *testing.T) {
	r := newRoom(t)
	r.stop("c01-a", "c01-b", "c01-c")
	r.open(r.Bundle)
	r.shows("#alarms", "No relay answers")
	r.shows("#relays", "spares: unknown")
	r.publish(r.Burn("c01-a", "c01-b", "c01-c"))
	r.shows("#version", "2")
	r.shows("#relays", "3 of 3")
	r.shows("#adopted", "roster 2 unknown")
	r.lacks("#devices", "No device is enrolled")
}

func TestAnUnpublishedRenewalHidesNoExpiry(t *testing.T) {
	r := newRoom(t)
	r.publish(r.Sign(func(next *roster.Roster) { next.Expires = next.Issued.Add(10 * time.Hour) }))
	r.open(r.Sign(func(next *roster.Roster) { next.Expires = next.Issued.Add(7 * 24 * time.Hour) }))
	r.shows("#alarms", "roster 2 expires in 9 h")
}

func TestASightingOutlivesTheRelaysThatWereStoppedUnderIt(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 2")
	// A status is given once all before it is on disk.
	r.client.Survey(t.Context(), r.Bundle)
	r.stop("c01-a", "c01-b", "c01-c")
	for _, relay := range r.Relays {
		r.Resume(relay)
	}
	r.open(r.Bundle)
	r.shows("#adopted", `\d of 2`)
	r.shows("#adoption", "roster 1 2 0")
}

func TestASlowSearchShowsNobodyElseAndNoSilence(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 2")
	r.is(typing("amina"))
	r.shows("#found", "amina")
	r.hang.Store(true)
	if r.is(typing("bilal") + " && " + matches("#found", "amina")) {
		t.Error("the last person's row is shown under the next one's name")
	}
	// The page goes on changing, although each key ends a search that was waiting for the relays.
	r.is(fmt.Sprintf("setInterval(() => %s, 300) > 0", typing("bilal")))
	r.stop("c01-c")
	r.shows("#relays", "2 of 3")
}

func TestARetiredEnrollerIsNamedAsTheCause(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 2")
	r.publish(r.Sign(func(next *roster.Roster) {
		next.RetiredEnrollers, next.Enrollers = next.Enrollers, []roster.Key{roster.KeyOf(rostertest.NewKey(rand.Reader))}
	}))
	r.shows("#devices", "enroller is no longer active")
	r.lacks("#devices", "fewer than two")
}

// secondCell names a cell that would take amina's mailbox.
func secondCell() string {
	for cell := "c02"; ; cell += "0" {
		if r := (roster.Roster{Cells: []roster.Cell{{Name: "c01"}, {Name: cell}}}); r.Home("amina") == 1 {
			return cell
		}
	}
}

func TestMailIsUnknownWhileItsRelaysAreGone(t *testing.T) {
	r := newRoom(t)
	cell := secondCell()
	r.publish(r.AddCell(cell))
	r.open(r.Bundle)
	r.shows("#safe", "2 of 2")
	r.is(typing("amina"))
	r.shows("#found", "amina .* none")
	seats := []string{cell + "-a", cell + "-b", cell + "-c"}
	r.stop(seats...)
	r.publish(r.Burn(seats...))
	r.shows("#alarms", "may be lost.* status .*--write-off "+strings.Join(seats, ","))
	opstest.Eventually(t, "the new relays' answers", func() bool {
		mail, _ := r.client.Mailboxes(t.Context(), r.Bundle, []string{"amina"})
		return mail["amina"].Answers == 3 && r.client.PublishCards(t.Context(), r.Bundle, r.cards) == nil
	})
	r.is(typing("amin"))
	r.shows("#found", "amina .* (none|unknown) ?$")
	r.lacks("#found", "none")
}

func TestAPersonIsFoundAsTheStaffListNamesHer(t *testing.T) {
	r := newRoom(t)
	r.must(r.client.PublishCards(t.Context(), r.Bundle, r.Issue(opstest.Identity("zoe-oneil"))))
	r.invited = map[string]string{"chen-wei": "open", "zoe-oneil": "used"}
	r.open(r.Bundle)
	r.shows("#adopted", "2 of 3")
	r.is(typing("O'Neil, Zoë"))
	r.shows("#found", "zoe-oneil c01 unknown; its present relays have not heard from it")
	r.lacks("#found", "invit")
	r.is(typing("Chen Wei"))
	r.shows("#found", "chen-wei has not joined. The invitation is open")
	r.lacks("#found", "No device has")
}

func TestOneDeadRelayAndNoSpareAreSaidAtTheTop(t *testing.T) {
	r := newRoom(t)
	r.publish(r.Burn("c01-a"))
	r.open(r.Bundle)
	r.shows("#alarms", "No spare is running")
	r.stop("c01-b")
	r.shows("#alarms", "c01-b does not answer")
	r.shows("#removed", "c01-a")
	if !r.is(`document.title.startsWith("(!)") && document.querySelector("#cell-c01").offsetTop < document.querySelector("#removed").offsetTop`) {
		t.Error("the tab has no mark, or removed relays stand above the cells")
	}
}

func TestAnExpiryStaysInSightOnAPhone(t *testing.T) {
	r := newRoom(t)
	r.publish(r.Sign(func(next *roster.Roster) { next.Expires = next.Issued.Add(time.Second) }))
	r.open(r.Bundle)
	r.must(chromedp.Do(r.browser, chromedp.EmulateViewport(340, 400)))
	r.shows("#expiry", `Roster expired \d+ (s|min) ago`)
	r.shows("#cell-c01", "iB")
	if !r.is(`scrollTo(0, 9999), scrollY > 0 && document.querySelector("#alarms .alarm").getBoundingClientRect().top >= 0`) {
		t.Error("the banner has scrolled away")
	}
	if !r.is(`[...document.querySelectorAll("td.name, td.size")].every((e) => { const r = new Range(); r.selectNodeContents(e); return r.getClientRects().length === 1; })`) {
		t.Error("a name or a size breaks across lines")
	}
}

func TestAnOfflinePersonIsStillKnownAfterANewCellTakesHerMailbox(t *testing.T) {
	r := newRoom(t)
	r.client.Survey(t.Context(), r.Bundle) // a status is given once all before it is on disk
	r.stop("c01-a", "c01-b", "c01-c")
	for _, relay := range r.Relays {
		r.Resume(relay)
	}
	cell := secondCell()
	r.publish(r.AddCell(cell))
	r.open(r.Bundle)
	r.shows("#adopted", `\d of 2`)
	r.is(typing("amina"))
	r.shows("#found", "amina "+cell+` unknown; its former relays last saw it \d+ (s|min) ago at least 1 `)
}

func TestNobodyIsCalledOfflineWhoseRelaysHaveJustReturned(t *testing.T) {
	r := newRoom(t)
	r.open(r.Bundle)
	r.shows("#adoption", "roster 1 2 2")
	r.is(typing("amina"))
	r.stop("c01-a", "c01-b", "c01-c")
	r.shows("#found", "unknown; last seen")
	for _, relay := range r.Relays {
		r.Resume(relay)
	}
	r.shows("#found", "offline|just returned")
	r.lacks("#found", "offline")
}
