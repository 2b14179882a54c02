package signer

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/web/site"
)

// releaseSuffix marks the log's files that hold a release of the web app.
const releaseSuffix = ".release"

// longestLeap keeps a slip in a release's number from using up all that are left.
const longestLeap = 100_000

// NextRelease returns the terms of the web app's next release. Number, unless zero, is the operator's choice.
func (s *Signer) NextRelease(number uint64) (site.Terms, error) {
	if s.last == nil {
		return site.Terms{}, errNoRoster
	}
	r := s.last.Roster
	if r.Web.Site == "" {
		return site.Terms{}, fmt.Errorf("version %d names no site. Add a line such as\n    site = \"https://app.example.org\"\nto its plan ('driftwood-root show --plan'), and sign that first", r.Version)
	}
	signed, err := s.log.numbered(releaseSuffix)
	if err != nil {
		return site.Terms{}, err
	}
	// A signer that was restored, or has a new root, knows nothing of the latest releases. Rosters are
	// signed far more often than those, so the newest one's version is nearly always above them all.
	least, most := max(slices.Max(append(signed, 0))+1, r.Version), (s.head.Generation+1)*roster.Window-1
	if least > most {
		return site.Terms{}, errors.New("this root has signed the highest release that it can, so the next needs a succession")
	}
	most = min(most, least+longestLeap)
	if number == 0 {
		number = least
	}
	if number < least || number > most {
		return site.Terms{}, fmt.Errorf("the next release's number must be from %d to %d", least, most)
	}
	return site.Terms{Network: r.Network, Site: r.Web.Site, Number: number}, nil
}

// SignRelease signs a release and logs it, so that its number is spent before anyone sees it.
func (s *Signer) SignRelease(app site.App, t site.Terms) (*site.Site, error) {
	if s.root == nil {
		return nil, errors.New("the root key is not unlocked")
	}
	signed := site.Sign(app, t, s.root)
	name := fmt.Sprintf("%012d%s", t.Number, releaseSuffix)
	return signed, durable.CreateFile(filepath.Join(string(s.log), name), signed.Note, 0o600)
}

// checkSite keeps the site apart from every server that may be seized, since whoever holds the site
// can take a web device over. The spares are checked now, so that the rule never stops a burn.
func (d *drafter) checkSite(next *roster.Roster) error {
	servers := next.AllRelays()
	if next.Web.Site != "" && next.Web.Site != d.lastRoster().Web.Site {
		if roster.BrowsersRefuse(next.Web.Site) {
			return fmt.Errorf("browsers refuse the port of the site %s: choose another, such as 443", next.Web.Site)
		}
		if barred := barredRelays(next); len(barred) == 3*len(next.Cells) {
			return fmt.Errorf("browsers refuse the port of every relay, as at %s, so the web app could not connect: give relays an address on another, such as 443", barred[0].Addresses[0])
		}
	}
	if d.notes != nil && next.Web.Site != d.lastRoster().Web.Site {
		spares, err := d.notes.Spares()
		if err != nil {
			return err
		}
		servers = append(servers, spares...)
	}
	for _, server := range servers {
		if slices.ContainsFunc(server.Addresses, next.Web.SharesHost) {
			return siteShared(next, "relay "+server.Name)
		}
	}
	for _, url := range slices.Concat(next.Mirrors, d.head.Recovery) {
		if next.Web.SharesHost(url) {
			return siteShared(next, "the mirror "+url)
		}
	}
	return nil
}

// barredRelays are the seated relays to which no browser can connect, if the roster has a site.
func barredRelays(r *roster.Roster) (barred []roster.Relay) {
	for _, cell := range r.Cells {
		for _, relay := range cell.Relays {
			if r.Web.Site != "" && relay.BarredToBrowsers() {
				barred = append(barred, relay)
			}
		}
	}
	return barred
}

func siteShared(r *roster.Roster, server string) error {
	return fmt.Errorf("%s has the same host as the site, %s. Whoever holds the site can take every web device over, so it needs a server of its own", server, r.Web.Site)
}

// webCautions says what a change to the site or the authority costs.
func webCautions(old, next roster.Web) (warnings []string) {
	if next.Site != old.Site && next.Site != "" {
		warnings = append(warnings, fmt.Sprintf("Whoever holds %s, or its name, can take over every web device. Guard it as you do an enroller.", next.Site))
	}
	if next.Site != old.Site && old.Site != "" {
		warnings = append(warnings, fmt.Sprintf("Web devices that came from %s stay in its hands, and nobody watches it any more. 'driftwood-ops revoke --web' revokes them.", old.Site))
	}
	if next.Authority != old.Authority && next.Authority != "" {
		warnings = append(warnings, fmt.Sprintf("Each seated relay will accept the terms of %s, and ask it for certificates. Public logs then list the relays' addresses for good.", next.Authority))
	}
	if next.Push != old.Push && next.Push != "" {
		warnings = append(warnings, fmt.Sprintf("For each user who chooses to be woken, one of %s learns when her mail waits, and her relays' addresses.", strings.Join(next.PushHosts(), ", ")))
	}
	if next != old && next.Site != "" && next.Authority == "" {
		warnings = append(warnings, "There is no certificate_authority, so browsers reach only the relays that are behind a web server with a certificate.")
	}
	return warnings
}
