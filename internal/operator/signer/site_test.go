package signer

import (
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/web/site"
)

const appSite = "https://app.example.org"

func TestTheWebAddressesOutliveRenewalsBurnsAndPlanFiles(t *testing.T) {
	o := newOffice(t, 1)
	typed := "certificate_authority = \"https://ca.example.org/dir\"\nsite = \" https://App.Example.org:443/\"\n" + PlanOf(o.last.Roster).String()
	draft := must(o.Plan(must(ParsePlan([]byte(typed))), o.terms))
	if said := draft.String(); !strings.Contains(said, "+ site "+appSite+"\n") || !strings.Contains(said, "take over") || !strings.Contains(said, "Public logs") {
		t.Errorf("the signer shows:\n%s", said)
	}
	o.sign(draft, nil)
	o.sign(o.Renew(o.terms))
	o.burn(o.last.Roster.Cells[0].Relays[0].Name)
	last := o.sign(o.Plan(must(ParsePlan([]byte(PlanOf(o.last.Roster).String()))), o.terms))
	if want := (roster.Web{Authority: "https://ca.example.org/dir", Site: appSite}); last.Web != want {
		t.Errorf("the last roster has %+v", last.Web)
	}
}

func TestTheSiteIsNeverAnotherServer(t *testing.T) {
	o := newOffice(t, 1)
	spare, burned := newRelay("spare"), o.last.Roster.Cells[0].Relays[0].Name
	spare.Addresses = []string{"spare.example.org:7443"}
	if err := o.NoteSpares([]roster.Relay{spare}); err != nil {
		t.Fatal(err)
	}
	o.sign(o.plan(func(p *Plan) {
		p.Cells[0].Relays[0].Addresses, p.Cells[0].Relays[1].Addresses = []string{"burned.example.org:443"}, []string{"Relay.example.org.:7443", "[2001:db8::1]:7443"}
		p.Mirrors = []string{"http://mirror.example.org:8080/roster"}
	}))
	o.burn(burned)
	for _, address := range []string{
		"https://relay.example.org", "https://[2001:db8:0::1]", "https://burned.example.org", "https://spare.example.org", "https://mirror.example.org",
		"http://app.example.org", "https://example.org/app", "app.example.org",
	} {
		if _, err := o.plan(func(p *Plan) { p.Site = address }); err == nil {
			t.Errorf("the site may be %s", address)
		}
	}
	o.sign(o.plan(func(p *Plan) { p.Site = appSite }))
	squatter := newRelay("squatter")
	squatter.Addresses = []string{"app.example.org:7443"}
	if o.NoteSpares([]roster.Relay{squatter}) == nil {
		t.Error("a spare may be on the site's host")
	}
	if _, err := o.Burn([]string{burned + "x"}, []roster.Relay{squatter}, o.terms); err == nil || !strings.Contains(err.Error(), "same host") {
		t.Errorf("a relay on the site's host: %v", err)
	}
}

func TestAReleasesNumberIsNeverSignedTwice(t *testing.T) {
	o := newOffice(t, 1)
	if _, err := o.NextRelease(0); err == nil {
		t.Error("a network with no site has a release")
	}
	o.sign(o.plan(func(p *Plan) { p.Site = appSite }))
	release := func(number uint64) uint64 {
		signed := must(o.SignRelease(site.App{site.Program: nil}, must(o.NextRelease(number))))
		return must(site.Open(signed.Note, o.head.Root)).Number
	}
	if got := [4]uint64{release(0), release(0), release(9), release(0)}; got != [4]uint64{2, 3, 9, 10} {
		t.Errorf("the numbers are %v", got)
	}
	for _, number := range []uint64{10, roster.Window - 1, roster.Window} {
		if _, err := o.NextRelease(number); err == nil {
			t.Errorf("release %d may be signed", number)
		}
	}
	if version := o.sign(o.Renew(o.terms)).Version; version != 3 {
		t.Errorf("the releases moved the roster's version to %d", version)
	}
}

func TestPortsThatBrowsersRefuseAreNamedAndStopNoBurn(t *testing.T) {
	o := newOffice(t, 1)
	barred := func(seats int) func(*Plan) {
		return func(p *Plan) {
			p.Site = appSite
			for i := range seats {
				p.Cells[0].Relays[i].Addresses = []string{p.Cells[0].Relays[i].Name + ".test:993"}
			}
		}
	}
	refused(t, "browsers refuse the port of every relay")(o.plan(barred(3)))
	refused(t, "browsers refuse the port of the site")(o.plan(func(p *Plan) { p.Site = appSite + ":6000" }))
	draft := must(o.plan(barred(2)))
	if !strings.Contains(draft.String(), "Browsers refuse the port of relay c01-b") || strings.Contains(draft.String(), "port of relay c01-c") {
		t.Errorf("the signer says:\n%s", draft)
	}
	o.sign(draft, nil)
	last := newRelay("last")
	last.Addresses = []string{"last.test:993"}
	o.sign(o.Burn([]string{"c01-c"}, []roster.Relay{last}, o.terms))
}
