package ops_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/porttest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func start(t *testing.T, cells int) (*opstest.Network, ops.Client) {
	t.Parallel()
	n := opstest.New(t, cells)
	return n, ops.Client{Key: n.Enroller, Patience: opstest.Patience}
}

func publish(t *testing.T, c ops.Client, b *roster.Bundle, via ...string) *ops.Publication {
	t.Helper()
	p, err := c.Publish(t.Context(), b, via...)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func watchUntil(t *testing.T, c ops.Client, b *roster.Bundle, done func(*ops.Survey) bool) (last *ops.Survey) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*opstest.Patience)
	defer cancel()
	if err := c.Watch(ctx, b, false, func(s *ops.Survey) bool { last = s; return !done(s) }); err != nil {
		t.Fatalf("%v: %+v", err, last)
	}
	return last
}

// diverted is a client that finds something else at a relay's address.
func diverted(c ops.Client, relay *opstest.Relay, to net.Listener) ops.Client {
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == relay.Addresses[0] {
			address = to.Addr().String()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return c
}

// A liar holds a relay's key, and answers as it likes.
type liar struct {
	version *wire.Version
	answer  func(wire.Frame) wire.Frame
}

func (l liar) Opened(link host.Link)   { link.Allow(host.Relay); link.Send(l.version) }
func (l liar) Closed(host.Link, error) {}
func (l liar) Received(link host.Link, f wire.Frame) {
	if answer := l.answer(f); answer != nil {
		link.Send(answer)
	}
}

func (l liar) replace(t *testing.T, c ops.Client, relay *opstest.Relay) ops.Client {
	h, listener := live.New(live.Config{Key: relay.Private}), porttest.Listen(t)
	t.Cleanup(h.Close)
	if err := h.Start(func(host.Host) (host.Machine, error) { return l, nil }); err != nil {
		t.Fatal(err)
	}
	h.Serve(listener)
	return diverted(c, relay, listener)
}

func issue(n *opstest.Network, count int) (cards []*card.Card, names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("device-%04d", i))
		cards = append(cards, n.Issue(opstest.Identity(names[i]))...)
	}
	return cards, names
}

func TestTheVerdictOnAReplacedCellOutlivesItsRelays(t *testing.T) {
	n, c := start(t, 2)
	first, old := n.Bundle, []string{"c01-a", "c01-b", "c01-c"}
	if p := publish(t, c, n.Burn(old...)); !p.Assured || len(p.Relays) != 9 || slices.ContainsFunc(p.Relays, func(h ops.Handover) bool { return h.Err != nil }) {
		t.Errorf("publication: %+v", p)
	}
	watchUntil(t, c, first, func(s *ops.Survey) bool {
		return s.Bundle.Roster.Version == 2 && s.Settled() && len(s.Relay("c02-a").Status.HandOvers) == 3 && len(s.Relay("c02-b").Status.HandOvers) == 3
	})
	for _, name := range old {
		n.Relays[name].Stop()
	}
	s := c.Survey(t.Context(), first)
	if a := s.Relay("c01-a"); !s.Settled() || a.Up || !a.SafeToDestroy || len(s.Losses()) > 0 {
		t.Errorf("cells %+v, relay %+v", s.Cells, a)
	}
}

func TestASurveyPublishesNothingAndOneRelayIsEnough(t *testing.T) {
	n, c := start(t, 2)
	next := n.Sign(nil)
	c.Survey(t.Context(), next)
	for _, relay := range c.Survey(t.Context(), next).Relays {
		if relay.Status.Version != 1 || relay.Current {
			t.Errorf("after a survey: %+v", relay)
		}
	}
	publish(t, c, next, n.Relays["c02-b"].Addresses[0])
	watchUntil(t, c, next, (*ops.Survey).Settled)
}

func TestAnOldOrForkedRosterIsNotReportedPublished(t *testing.T) {
	n, c := start(t, 1)
	first := n.Bundle
	second := n.Sign(nil)
	publish(t, c, second)
	publish(t, c, second)
	if _, err := c.Publish(t.Context(), first); !errors.Is(err, ops.ErrSuperseded) {
		t.Errorf("an old roster: %v", err)
	}
	twin := second.Roster.Clone()
	twin.Expires = twin.Expires.Add(time.Hour)
	_, err := c.Publish(t.Context(), n.Authority.Sign(twin))
	if _, forked := errors.AsType[*roster.ForkError](err); !forked {
		t.Errorf("a second roster under one version: %v", err)
	}
}

func TestNewestCrossesASuccession(t *testing.T) {
	n, c := start(t, 1)
	first := n.Bundle
	n.Authority.Succeed()
	publish(t, c, n.Sign(nil))
	if newest := c.Newest(t.Context(), first); newest.Sum() != n.Bundle.Sum() {
		t.Errorf("got version %d", newest.Roster.Version)
	}
}

func openDesk(t *testing.T, c ops.Client) *desk.Desk {
	d, err := desk.Open(t.TempDir(), c.Key, c)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func holders(t *testing.T, c ops.Client, n *opstest.Network) []string {
	register, err := openDesk(t, c).Register(t.Context(), n.Bundle)
	if err != nil {
		t.Fatal(err)
	}
	return register.Holders
}

func TestASilentRelayHoldsNothingUp(t *testing.T) {
	n, c := start(t, 1)
	c = diverted(c, n.Relays["c01-a"], porttest.Listen(t))
	c.Patience = time.Hour // so that only not waiting can end the test

	cards, names := issue(n, 3)
	if err := c.PublishCards(t.Context(), n.Bundle, cards); err != nil {
		t.Error(err)
	}
	if found := holders(t, c, n); !slices.Equal(found, slices.Sorted(slices.Values(names))) {
		t.Errorf("found %v", found)
	}
	next := n.Sign(nil)
	var publishing sync.WaitGroup
	t.Cleanup(publishing.Wait)
	publishing.Go(func() { c.Publish(t.Context(), next) })
	s := watchUntil(t, c, next, func(s *ops.Survey) bool { return s.Relay("c01-b").Current && s.Relay("c01-c").Current })
	if s.Settled() {
		t.Error("a cell with a silent relay is safe to burn")
	}
	c.Patience = 100 * time.Millisecond
	if a := c.Survey(t.Context(), next).Relay("c01-a"); a.Up || a.Err == nil {
		t.Errorf("the silent relay: %+v", a)
	}
}

func TestABurnedRelaysSilenceIsNotWaitedOut(t *testing.T) {
	n, c := start(t, 1)
	c = diverted(c, n.Relays["c01-a"], porttest.Listen(t))
	c.Patience = time.Hour
	publish(t, c, n.Burn("c01-a"))
	if old := c.Survey(t.Context(), n.Bundle).Relay("c01-a"); old.Up {
		t.Errorf("the silent relay: %+v", old)
	}
}

func TestALiarCannotForgeOrStall(t *testing.T) {
	n, c := start(t, 1)
	cards, names := issue(n, 1)
	if err := c.PublishCards(t.Context(), n.Bundle, cards); err != nil {
		t.Fatal(err)
	}
	forged := card.Issue("tideline", n.Relays["c01-a"].Private, opstest.Identity(names[0]).Public(), 99)
	forged.Enroller = cards[0].Enroller
	lied := liar{trust.VersionOf(n.Bundle), func(f wire.Frame) wire.Frame {
		switch f := f.(type) {
		case *wire.RecordsRequest:
			return &wire.Records{Version: n.Bundle.Roster.Version, Complete: true, Cards: [][]byte{forged.Bytes()}}
		case *wire.DevicesRequest:
			var last int
			fmt.Sscanf(f.After, "ghost-%d", &last)
			return &wire.Devices{Items: []wire.Sighting{{Name: fmt.Sprintf("ghost-%09d", last+1)}}, Enrolments: make([]wire.Enrolment, 1)}
		}
		return nil
	}}.replace(t, c, n.Relays["c01-a"])
	request := &card.Request{Name: names[0], Key: cards[0].Key, Suite: cards[0].Suite, SealKey: cards[0].SealKey}
	if found, err := openDesk(t, lied).Enrol(t.Context(), n.Bundle, []*card.Request{request}, desk.Leave{}); err != nil || !bytes.Equal(found[0].Card.Bytes(), cards[0].Bytes()) {
		t.Errorf("found %+v, %v", found, err)
	}
	if census, err := lied.Devices(t.Context(), n.Bundle); err != nil || len(census.Devices) != 1 {
		t.Errorf("the census: %+v, %v", census, err)
	}

	fake := n.Bundle.Roster.Clone()
	fake.Version = 7
	boasted := liar{&wire.Version{Version: 7}, func(wire.Frame) wire.Frame {
		return &wire.Roster{Data: rostertest.Forge(n.Bundle.Records, fake, rostertest.NewKey(rand.Reader))}
	}}.replace(t, c, n.Relays["c01-a"])
	if newest := boasted.Newest(t.Context(), n.Bundle); newest != n.Bundle {
		t.Errorf("took version %d from a liar", newest.Roster.Version)
	}
}

func TestCardsNeedTwoHomeRelays(t *testing.T) {
	n, c := start(t, 2)
	cards, names := issue(n, 1200) // several frames, and several pages of devices
	n.Relays["c01-a"].Stop()
	if err := c.PublishCards(t.Context(), n.Bundle, cards); err != nil {
		t.Fatal(err)
	}
	if found := holders(t, c, n); len(found) != len(names) {
		t.Errorf("found %d cards", len(found))
	}
	if census, err := c.Devices(t.Context(), n.Bundle); err != nil || len(census.Devices) != len(cards) {
		t.Errorf("counted %d devices: %v", len(census.Devices), err)
	}

	n.Relays["c01-b"].Stop()
	if short, _ := errors.AsType[*ops.QuorumError](c.PublishCards(t.Context(), n.Bundle, cards)); short == nil || !slices.Equal(short.Cells, []string{"c01"}) {
		t.Errorf("with one relay left in a cell: %v", short)
	}
	elsewhere := slices.DeleteFunc(cards, func(c *card.Card) bool { return n.Bundle.Roster.Home(c.Name) == 0 })
	if err := c.PublishCards(t.Context(), n.Bundle, elsewhere); err != nil {
		t.Errorf("cards of the other cell: %v", err)
	}
}

func TestDevicesAreNamedOnlyToAnEnroller(t *testing.T) {
	n, c := start(t, 1)
	first, frozen, fresh := n.Bundle, opstest.Identity("frozen"), opstest.Identity("fresh")
	cards := n.Issue(frozen, fresh, opstest.Identity("unheard"))
	publish(t, c, n.Sign(nil))
	if err := c.PublishCards(t.Context(), n.Bundle, cards); err != nil {
		t.Fatal(err)
	}
	n.Appear(frozen, cards[0], first)
	n.Appear(fresh, cards[1], n.Bundle)
	opstest.Eventually(t, "the frozen and the unheard device were listed", func() bool {
		census, err := c.Devices(t.Context(), n.Bundle)
		behind := census.Behind(2)
		return err == nil && len(behind) == 2 && behind[0].Name == "frozen" && behind[0].Version == 1 && behind[0].Connected && behind[1].Seen.IsZero()
	})
	c.Key = nil
	if census, err := c.Devices(t.Context(), n.Bundle); err == nil || len(census.Devices) > 0 {
		t.Errorf("a stranger was told %+v", census.Devices)
	}
}

func request(t *testing.T, method, url, etag string, body []byte) (*http.Response, []byte) {
	t.Helper()
	r, _ := http.NewRequest(method, url, bytes.NewReader(body))
	r.Header.Set("If-None-Match", etag)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response, body
}

func TestAMirrorFollowsRelaysAndTakesOnlyNewerRosters(t *testing.T) {
	n, c := start(t, 1)
	first, mirror := n.Bundle, ops.NewMirror(n.Bundle)
	server, static := httptest.NewServer(mirror), httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(first.Bytes()) }))
	defer server.Close()
	defer static.Close()
	response, _ := request(t, "GET", server.URL+"/any.roster", "", nil)
	etag := response.Header.Get("ETag")
	if response, _ := request(t, "GET", server.URL, etag, nil); response.StatusCode != http.StatusNotModified {
		t.Errorf("with its own ETag: %s", response.Status)
	}

	p := publish(t, c, n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL, static.URL} }))
	for _, h := range p.Mirrors {
		if want := map[string]error{static.URL: ops.ErrStaticMirror}[h.Name]; h.Err != want || len(p.Mirrors) != 2 {
			t.Errorf("%s: %v", h.Name, h.Err)
		}
	}
	foreign := rostertest.New(rand.Reader, "tideline").Sign(roster.Roster{Cells: first.Roster.Cells, Version: 9})
	for _, bad := range [][]byte{first.Bytes(), foreign.Bytes(), []byte("junk"), make([]byte, roster.MaxSize+1)} {
		if response, _ := request(t, "PUT", server.URL, "", bad); response.StatusCode != http.StatusUnprocessableEntity {
			t.Errorf("a bad upload: %s", response.Status)
		}
	}

	var following sync.WaitGroup
	t.Cleanup(following.Wait)
	following.Go(func() { mirror.Follow(t.Context(), ops.Client{Patience: opstest.Patience}) })
	for _, burned := range [][]string{{"c01-a", "c01-b", "c01-c"}, {"c01-a2"}} {
		b := n.Burn(burned...)
		publish(t, c, b, b.Roster.Cells[0].Relays[0].Addresses[0], n.Relays[burned[0]].Addresses[0])
		opstest.Eventually(t, "the mirror followed", func() bool {
			_, body := request(t, "GET", server.URL, etag, nil)
			return bytes.Equal(body, b.Bytes())
		})
		for _, name := range burned {
			n.Relays[name].Stop()
		}
	}
}

func TestAMirrorShowsANewKeyRecordToThoseWhoHoldItsRoster(t *testing.T) {
	root := rostertest.New(rand.Reader, "tideline")
	cells, _ := rostertest.Cells(rand.Reader, 1)
	held := root.Sign(roster.Roster{Cells: cells, Version: 1})
	mirror := ops.NewMirror(held)
	server := httptest.NewServer(mirror)
	defer server.Close()
	if response, _ := request(t, "GET", server.URL, held.ETag(), nil); response.StatusCode != http.StatusNotModified {
		t.Errorf("with the roster held: %s", response.Status)
	}
	root.Succeed()
	if err := mirror.Offer(slices.Concat(root.Head().Bytes(), []byte("\n"))); err != nil {
		t.Fatal(err)
	}
	if _, body := request(t, "GET", server.URL, held.ETag(), nil); !bytes.Contains(body, root.Head().Bytes()) {
		t.Errorf("the new record is not in %q", body)
	}
}

func TestAMirrorServesOnlyWholeRosters(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	held := rostertest.New(rand.Reader, "tideline").Sign(roster.Roster{Cells: cells, Version: 1})
	ask, answer := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder()
	ask.Header.Set("Range", "bytes=0-0,2-2,4-4")
	ops.NewMirror(held).ServeHTTP(answer, ask)
	if answer.Code != http.StatusOK || !bytes.Equal(answer.Body.Bytes(), held.Bytes()) {
		t.Errorf("status %d, with %q", answer.Code, answer.Body)
	}
}

func TestInvitationsAreRedeemedThroughRelays(t *testing.T) {
	n, c := start(t, 2)
	d := openDesk(t, c)
	var names []string
	for i := range 20 {
		names = append(names, fmt.Sprint("staff-", i))
	}
	invitations, err := d.Invite(t.Context(), n.Bundle, names, time.Hour, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := invite.Redeem(t.Context(), invitations[0], opstest.Identity(names[0])); !errors.Is(err, invite.ErrNoDesk) {
		t.Errorf("with no desk open: %v", err)
	}

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	first := n.Bundle
	running.Go(func() {
		if err := c.ServeDesk(t.Context(), first, d.Clerk(func(*desk.Redemption) {}), slog.New(slog.DiscardHandler)); err != nil {
			t.Error(err)
		}
	})
	publish(t, c, n.Burn("c01-a"))
	n.Relays["c01-a"].Stop()
	var joining sync.WaitGroup
	for _, inv := range invitations {
		joining.Go(func() {
			id := opstest.Identity(inv.Name)
			pass, err := invite.Redeem(t.Context(), inv, id)
			if err != nil {
				t.Error(err)
				return
			}
			if found := opstest.Records(t.Context(), c, n.Bundle, inv.Name); !found.Holds(id.KeyID()) {
				t.Errorf("%s has a pass whose card is not published", inv.Name)
			}
			if again, err := invite.Redeem(t.Context(), inv, id); err != nil || !bytes.Equal(again.Card.Bytes(), pass.Card.Bytes()) {
				t.Errorf("a retry: %v", err)
			}
			if _, err := invite.Redeem(t.Context(), inv, opstest.Identity(inv.Name)); err != invite.Used {
				t.Errorf("a second device: %v", err)
			}
		})
	}
	joining.Wait()
}
