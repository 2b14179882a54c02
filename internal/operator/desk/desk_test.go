package desk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// An office has two desks, one cell of real relays, and a clock that stands still unless a test
// moves it. Races, outages and backups are tried in package sim.
type office struct {
	testing.TB
	*opstest.Network
	first, second *Desk
	now           time.Time
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newOffice(t testing.TB) *office {
	o := &office{TB: t, Network: opstest.New(t, 1), now: rostertest.Epoch}
	o.first, o.second = o.newDesk(), o.newDesk()
	o.Sign(func(r *roster.Roster) {
		r.Enrollers = []roster.Key{roster.KeyOf(o.first.key), roster.KeyOf(o.second.key)}
	})
	return o
}

// Sign also publishes.
func (o *office) Sign(change func(*roster.Roster)) {
	must(ops.Client{Patience: opstest.Patience}.Publish(o.Context(), o.Network.Sign(change)))
}

func (o *office) newDesk() *Desk {
	key := rostertest.NewKey(rand.Reader)
	d := must(Open(o.TempDir(), key, ops.Client{Key: key, Patience: opstest.Patience}))
	d.Now = func() time.Time { return o.now }
	return d
}

// disown signs a roster whose only enroller is a new desk.
func (o *office) disown() *Desk {
	d := o.newDesk()
	o.Sign(func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(d.key)} })
	return d
}

var phone = opstest.Identity

func (o *office) enrol(d *Desk, id *card.Identity, replace bool, want error) *card.Card {
	o.Helper()
	outcomes, err := d.Enrol(o.Context(), o.Bundle, []*card.Request{id.Public()}, Leave{Replace: replace})
	if err = errors.Join(err, Failures(outcomes)); !errors.Is(err, want) {
		o.Fatalf("enrolling %s: got %v, want %v", id.Name, err, want)
	}
	if err != nil {
		return nil
	}
	c := outcomes[0].Card
	if err := c.Verify(o.Bundle.Roster); err != nil || !id.Owns(c) || c.Revoked {
		o.Fatalf("%s got a bad card: %v", id.Name, err)
	}
	return c
}

func (o *office) revoke(d *Desk, name string) *card.Card {
	outcomes := must(d.Revoke(o.Context(), o.Bundle, []string{name}, false))
	return must(outcomes[0].Card, outcomes[0].Err)
}

func (o *office) invite(name string, replace bool) *invite.Invitation {
	return must(o.first.Invite(o.Context(), o.Bundle, []string{name}, time.Hour, func(Taken) (bool, error) { return replace, nil }))[0]
}

func (o *office) answer(calls ...[]byte) []*Redemption {
	redemptions, _, err := o.first.Redeem(o.Context(), o.Bundle, calls)
	return must(redemptions, err)
}

func (o *office) redeem(inv *invite.Invitation, id *card.Identity, want invite.Refusal) *card.Card {
	o.Helper()
	call := invite.NewCall(inv.Secret, id.Request())
	answer := must(call.OpenAnswer(inv.Secret, o.answer(call.Bytes())[0].Answer))
	if answer.Refusal != want {
		o.Fatalf("got refusal %d, want %d", answer.Refusal, want)
	}
	if want != invite.Granted {
		return nil
	}
	pass := must(card.ParsePass(answer.Pass))
	if !id.Owns(pass.Card) {
		o.Fatal("the pass is another device's")
	}
	return pass.Card
}

func TestALostPhone(t *testing.T) {
	o := newOffice(t)
	lost, spare := phone("amina"), phone("amina")
	first := o.enrol(o.first, lost, false, nil)
	if again := o.enrol(o.first, lost, false, nil); !bytes.Equal(again.Bytes(), first.Bytes()) {
		t.Error("a repeated request got another card")
	}
	o.enrol(o.first, spare, false, holder.ErrTaken)

	o.now = o.now.Add(-time.Hour) // the serials must rise even so
	revoked := o.revoke(o.first, "amina")
	if !revoked.Revoked || revoked.Serial <= first.Serial || revoked.Verify(o.Bundle.Roster) != nil {
		t.Errorf("revocation: %+v", revoked)
	}
	o.enrol(o.first, lost, true, holder.ErrEnded)
	o.enrol(o.first, spare, false, holder.ErrTaken)
	if o.enrol(o.first, spare, true, nil).Serial <= revoked.Serial {
		t.Error("the replacement loses to the revocation")
	}
	o.enrol(o.first, lost, true, holder.ErrEnded)
	o.enrol(o.second, lost, true, holder.ErrEnded)

	ends := must(o.second.Register(t.Context(), o.Bundle)).Endings
	if len(ends) != 1 || ends[0].Keys[0] != lost.KeyID() || !ends[0].At.Equal(o.now) || ends[0].By[0] != roster.KeyOf(o.first.key) {
		t.Errorf("the register has %+v", ends)
	}
}

func TestAListIsTakenWholeOrNotAtAll(t *testing.T) {
	o := newOffice(t)
	if _, err := o.first.Enrol(t.Context(), o.Bundle, []*card.Request{phone("bilal").Public(), phone("amina").Public(), phone("amina").Public()}, Leave{Replace: true}); err == nil {
		t.Error("two devices got one name")
	}
	o.enrol(o.first, phone("chen"), false, nil)
	if _, err := o.first.Revoke(t.Context(), o.Bundle, []string{"chen", "chne"}, false); !errors.Is(err, ErrUnknown) {
		t.Errorf("a mistyped name: %v", err)
	}
	if register := must(o.first.Register(t.Context(), o.Bundle)); !slices.Equal(register.Holders, []string{"chen"}) {
		t.Errorf("the register has %+v", register)
	}
}

func TestALongListTakesSeveralPages(t *testing.T) {
	o := newOffice(t)
	var requests []*card.Request
	for i := range 3 * perFrame {
		requests = append(requests, phone(fmt.Sprint("staff-", i)).Public())
	}
	must(0, Failures(must(o.first.Enrol(t.Context(), o.Bundle, requests, Leave{}))))
	if found := len(must(o.second.Register(t.Context(), o.Bundle)).Holders); found != len(requests) {
		t.Errorf("the other desk finds %d of %d", found, len(requests))
	}
	for _, again := range must(o.second.Enrol(t.Context(), o.Bundle, requests, Leave{})) {
		if again.Card.Standing(&roster.Roster{Enrollers: []roster.Key{roster.KeyOf(o.first.key)}}) != card.Active {
			t.Fatalf("%s got another card", again.Name)
		}
	}
}

func TestADeskRespectsAnothersCards(t *testing.T) {
	o := newOffice(t)
	o.enrol(o.first, phone("amina"), false, nil)
	hostile := card.Issue("tideline", o.first.key, phone("bilal").Public(), math.MaxUint64)
	must(0, o.first.relays.PublishCards(t.Context(), o.Bundle, []*card.Card{hostile}))
	o.enrol(o.second, phone("amina"), false, holder.ErrTaken)
	o.enrol(o.second, phone("bilal"), true, holder.ErrSerial)

	next := o.disown()
	o.enrol(next, phone("bilal"), false, holder.ErrTaken)
	o.enrol(next, phone("bilal"), true, nil)
	if _, err := o.first.Republish(t.Context(), o.Bundle); err == nil || !strings.Contains(err.Error(), "does not list") {
		t.Errorf("a disowned desk: %v", err)
	}
}

func TestADeskServesOneNetwork(t *testing.T) {
	o := newOffice(t)
	o.enrol(o.first, phone("amina"), false, nil)
	twin := rostertest.New(rand.Reader, "tideline").Sign(o.Bundle.Roster.Clone())
	if _, err := o.first.Republish(t.Context(), twin); err == nil || !strings.Contains(err.Error(), "serves the network") {
		t.Error(err)
	}
}

func TestAdoptionFromADisownedDesksLedger(t *testing.T) {
	o := newOffice(t)
	o.enrol(o.first, phone("amina"), false, nil)
	o.enrol(o.first, phone("chen"), false, nil)
	bilal, chen := phone("bilal"), phone("chen")
	o.enrol(o.second, bilal, false, nil)
	o.revoke(o.first, "bilal")
	next := o.disown()
	o.enrol(next, chen, true, nil)

	for _, want := range []int{2, 0} {
		outcomes, conflicts, err := next.Adopt(t.Context(), o.Bundle, must(ReadBackup(o.first.folder, o.Bundle)), holder.Trust{})
		if err != nil || Failures(outcomes) != nil || conflicts != nil || want == 0 && len(outcomes) > 0 || len(outcomes) < want {
			t.Fatalf("adopted %+v, with the conflicts %+v: %v", outcomes, conflicts, err)
		}
	}
	if register := must(next.Register(t.Context(), o.Bundle)); !slices.Equal(register.Holders, []string{"amina", "chen"}) {
		t.Errorf("the register has %+v", register)
	}
	o.enrol(next, chen, false, nil)
	o.enrol(next, bilal, true, holder.ErrEnded)
}

func TestAnInvitationServesOneDevice(t *testing.T) {
	o := newOffice(t)
	inv, amina := o.invite("amina", false), phone("amina")
	if o.invite("amina", false).Secret != inv.Secret {
		t.Error("running the list again spoiled an open invitation")
	}
	if bytes.Contains(must(os.ReadFile(ledgerPath(o.first.folder.String()))), inv.Secret[:]) {
		t.Error("the ledger holds the secret")
	}
	o.redeem(inv, phone("bilal"), invite.BadRequest)
	first := o.redeem(inv, amina, invite.Granted)
	o.redeem(inv, phone("amina"), invite.Used)

	o.now = o.now.Add(2 * time.Hour)
	if again := o.redeem(inv, amina, invite.Granted); !bytes.Equal(again.Bytes(), first.Bytes()) {
		t.Error("a retry got another card")
	}
	if o.invite("amina", false) != nil {
		t.Error("an enrolled name was invited")
	}
	if records := must(Invitations(o.first.folder, o.Bundle)); len(records) != 1 || !records[0].Used.Equal(rostertest.Epoch) {
		t.Errorf("the records are %+v", records)
	}

	o.redeem(o.invite("amina", true), phone("amina"), invite.Granted)
	o.redeem(inv, amina, invite.Withdrawn)
}

func TestInvitationsThatAreNoLongerGood(t *testing.T) {
	o := newOffice(t)
	expired := o.invite("amina", false)
	o.now = o.now.Add(time.Hour)
	o.redeem(expired, phone("amina"), invite.Expired)
	renewed := o.invite("amina", false)
	o.redeem(expired, phone("amina"), invite.Withdrawn)
	o.revoke(o.first, "amina")
	o.redeem(renewed, phone("amina"), invite.Withdrawn)

	overtaken := o.invite("bilal", true)
	old := phone("bilal")
	o.enrol(o.first, old, false, nil)
	o.redeem(overtaken, phone("bilal"), invite.Withdrawn)
	o.revoke(o.first, "bilal")
	o.redeem(o.invite("bilal", true), old, invite.OldKeys)
}

func TestARelayCannotUseWhatItCarries(t *testing.T) {
	o := newOffice(t)
	inv, amina := o.invite("amina", false), phone("amina")
	seen := invite.NewCall(inv.Secret, amina.Request())
	swapped := invite.NewCall(invite.Secret(seen.ID), phone("amina").Request())
	swapped.ID = seen.ID
	forgeries := [][]byte{nil, []byte("junk"), swapped.Bytes()}
	for i := range seen.Bytes() {
		tampered := seen.Bytes()
		tampered[i] ^= 1
		forgeries = append(forgeries, tampered)
	}
	if slices.ContainsFunc(o.answer(forgeries...), func(r *Redemption) bool { return r != nil }) {
		t.Error("a forgery was answered")
	}
	o.redeem(inv, amina, invite.Granted)
}

func TestRacingDevicesGetOneCard(t *testing.T) {
	o := newOffice(t)
	inv := o.invite("amina", false)
	call := func() []byte { return invite.NewCall(inv.Secret, phone("amina").Request()).Bytes() }
	results := make([][]*Redemption, 4)
	var desks sync.WaitGroup
	for i := range results {
		desks.Go(func() { results[i] = o.answer(call(), call()) })
	}
	desks.Wait()
	if granted := slices.DeleteFunc(slices.Concat(results...), func(r *Redemption) bool { return r.Card == nil }); len(granted) != 1 {
		t.Errorf("%d devices got the name", len(granted))
	}
}

func TestAnInvitationNamesRelaysOfSeveralCells(t *testing.T) {
	cells := make(map[string]bool)
	seated, _ := rostertest.Cells(rand.Reader, 5)
	for _, address := range someAddresses(&roster.Roster{Cells: seated}, "amina", nil) {
		cells[address[:len("c01")]] = true
	}
	if len(cells) != invite.MaxAddresses {
		t.Errorf("it names relays of %v", cells)
	}
}
