package e2e

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/testkit/webtest"
	"tideline.example/driftwood/web"
)

// trusting returns the value of the flag by which Chromium takes the chains that have one of these certificates.
func (s *site) trusting(certificates ...string) string {
	var hashes []string
	for _, text := range certificates {
		block, _ := pem.Decode([]byte(text))
		certificate, err := x509.ParseCertificate(block.Bytes)
		s.must(err)
		sum := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
		hashes = append(hashes, base64.StdEncoding.EncodeToString(sum[:]))
	}
	return strings.Join(hashes, ",")
}

// The tests in web have no certificates. Here the real app meets all that the runbooks set up: an HTTPS site, relays that
// an authority has certified, and bridges on nginx.
func TestAPhoneFollowsBurnsOverHTTPSAndThroughBridges(t *testing.T) {
	need(t, "chromium", "nginx")
	bridges := []string{"recipes", "chess", "birds", "poems", "maps", "tools"}
	r, authority := newWebRehearsal(t, func(dir string) error { return web.Build(t.Context(), dir) }, bridges...)
	if r == nil {
		return
	}
	r.play("Publish the app")
	flags := map[string]string{"ignore-certificate-errors-spki-list": r.trusting(r.read("fullchain.pem"), string(authority.Issuer()))}
	link := func(name string) string { return strings.TrimSpace(r.read("phones/" + name + ".txt")) }
	join := func(link string) *webtest.Tab {
		phone := webtest.ChromiumWith(t, flags).Tab()
		// This is what installing the app does.
		_, err := chromedp.CallBrowser(phone.DevTools(), browser.SetPermission, browser.SetPermissionParams{
			Permission: &browser.PermissionDescriptor{Name: "persistent-storage"}, Setting: browser.PermissionSettingGranted, Origin: "https://" + r.address("app"),
		})
		r.must(err)
		phone.Go(link)
		phone.Shows("#joining", "")
		phone.AgeVolume()
		phone.ChoosePassphrase(webtest.Passphrase)
		phone.Connected()
		return phone
	}
	talks := func(phone *webtest.Tab, name, subject string, version int) {
		t.Helper()
		phone.Until(`(await api("v1/status"))[0].version === %s`, version)
		r.on("bilal", "driftwood send "+name+" --wait delivered "+subject)
		phone.TalkTo("bilal")
		phone.Shows("#messages", subject)
		phone.Write("heard " + subject)
		r.eventually("the answer", func() bool {
			return slices.ContainsFunc(r.inbox("machines/bilal/.config/driftwood"), func(m incoming) bool { return m.Body == "heard "+subject })
		})
	}
	burn := func(relay, version string) {
		r.on("signer", "driftwood-root burn "+relay+" --out "+version+".roster")
		r.on("desk", "driftwood-ops publish --wait "+version+".roster")
	}

	phone := join(link("dalia"))
	talks(phone, "dalia", "directly", 2)
	burn("c01-b", "v3")
	talks(phone, "dalia", "after-a-burn", 3)

	r.load("bridges.md")
	r.play("Before a block")
	r.on("desk", `driftwood-ops bridges deal phones.csv --through office --out links --roster v3.roster`)
	phone.Until(`(await api("v1/status"))[0].bridges === 3`)

	// A censor leaves the browser only the site and the bridges.
	rules := "MAP * ~NOTFOUND, EXCLUDE " + r.ip("app")
	for _, machine := range bridges {
		rules += ", EXCLUDE " + r.ip(machine)
	}
	flags["host-resolver-rules"] = rules
	phone.Kill()
	phone = phone.Open("https://" + r.address("app"))
	talks(phone, "dalia", "by-a-bridge", 3)
	if way := webtest.Get[string](phone, `(await api("v1/status"))[0].way`); !strings.Contains(way, "bridge") {
		t.Errorf("the phone's way is %q", way)
	}
	burn("c02-a", "v4")
	talks(phone, "dalia", "after-a-burn-in-a-block", 4)

	newcomer := join(link("emeka") + "+" + strings.TrimSpace(r.read("links/emeka.txt")))
	talks(newcomer, "emeka", "joined-in-a-block", 4)
}
