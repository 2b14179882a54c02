//go:build linux

package web_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/app/invite"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestJoiningByALink(t *testing.T) {
	t.Parallel()
	net, phone := webtest.Start(t), webtest.Chromium(t).Tab()
	link := net.Link("farah")
	phone.Go(link)
	phone.Shows("#installing", "Install Driftwood")
	phone.Look("installing")
	if address := webtest.Get[string](phone, "location.href"); address != net.Site+"/" {
		t.Errorf("the invitation stays in the address: %s", address)
	}
	if errors := dt.Must(chromedp.Call(phone.DevTools(), page.GetInstallabilityErrors, struct{}{})).InstallabilityErrors; len(errors) > 0 {
		t.Errorf("the browser would not install it: %+v", *errors[0])
	}

	// Installing it makes the browser keep its files, and opens it anew without the link.
	dt.Must(chromedp.CallBrowser(phone.DevTools(), browser.SetPermission, browser.SetPermissionParams{
		Permission: &browser.PermissionDescriptor{Name: "persistent-storage"}, Setting: browser.PermissionSettingGranted, Origin: net.Site,
	}))
	tab := phone
	phone = phone.Tab()
	phone.Go(net.Site)
	phone.Shows("#joining", "Join as farah")
	tab.Shows("#elsewhere", "")
	phone.Look("joining")

	phone.ChoosePassphrase("goats")
	phone.Shows(".problem", "at least 10 characters")
	phone.Type("#passphrase", webtest.Passphrase)
	phone.Tap("#joining .solid", "")
	phone.Shows(".problem", "differ")

	// No keys are made, and so nothing is spent or confirmed, until a power cut could no longer lose the volume.
	phone.Run(`import("/keeping.js").then(({noteVolume}) => { window.clock = 0; performance.now = () => clock; noteVolume(true) })`)
	phone.ChoosePassphrase(webtest.Passphrase)
	phone.Shows(".working", "storage: 60 s")
	phone.Look("settling")
	phone.Run(`((set) => Date.now = () => set)(Date.now() + 3600_000), clock += 59_000`) // setting the date gains nothing
	phone.Shows(".working", "storage: 1 s")
	phone.Until(`(await api("life/stage"))[0].stage === "empty"`)
	phone.Run(`clock += 1000`)
	phone.Connected()
	phone.Until(`!localStorage.getItem("invitation") && await (window.bucket = await navigator.storageBuckets.open("device")).persisted()`)
	phone.Look("joined")

	phone.Toasts("has joined already", func() { phone.Go(link) })

	other := webtest.Chromium(t).Tab()
	other.Go(link)
	other.Tap("#installing button", "Try it")
	other.ChoosePassphrase(webtest.Passphrase)
	other.Shows(".problem", "Another device has used this invitation")
}

func TestAnInvitationThatIsPastedOrWrong(t *testing.T) {
	t.Parallel()
	net, phone := webtest.Start(t), webtest.Chromium(t).Tab()
	link := net.Link("farah")
	phone.Go(link[:len(link)-9])
	phone.Shows("#welcome", "not a whole invitation")
	phone.Reload()
	phone.Shows("#welcome", "")
	phone.Look("welcome")
	phone.Type("#invitation", dt.Must(net.Invite(dt.Context(t), "dara")))
	phone.Tap("#welcome .solid", "")
	phone.Shows("#welcome", "not for the app")
	phone.Type("#invitation", strings.Replace(link, net.Site, "https://new-app.example.org", 1))
	phone.Tap("#welcome .solid", "")
	phone.Until(`find("#installing") || find("#welcome", "another address")`)
	if webtest.Get[bool](phone, `!!find("#installing")`) {
		t.Fatal("the app takes a link to another site")
	}
	phone.Type("#invitation", "Here it is:\n"+link+"\nSee you there.")
	phone.Tap("#welcome .solid", "")
	phone.Tap("#installing button", "Try it")
	phone.Shows("#joining", "Join as farah")
}

func TestAJoinThatAKillCutShortCanBeFinished(t *testing.T) {
	t.Parallel()
	net, phone := webtest.StartWithoutDesk(t), webtest.Chromium(t).Tab()
	link := net.Link("farah")
	phone.Go(link)
	phone.Tap("#installing button", "Try it")
	phone.ChoosePassphrase(webtest.Passphrase)
	phone.Until(`(await api("life/stage"))[0].stage === "unfinished"`)
	phone.Kill()

	dt.Check(net.StartDesk())
	phone = phone.Tab()
	phone.Go(link)
	phone.Tap("#installing button", "Try it")
	phone.Shows("#joining", "Joining was not finished")
	phone.ChoosePassphrase("another passphrase")
	phone.Shows(".problem", "That is not the passphrase")
	phone.ChoosePassphrase(webtest.Passphrase)
	phone.Connected()
}

func TestItsScreensInArabic(t *testing.T) {
	t.Parallel()
	net, phone := webtest.Start(t), webtest.Chromium(t).Tab()
	look := func(screen, name string) {
		t.Helper()
		phone.Until(`document.dir === "rtl" && !/[a-z]{3}/.test(find(%s).innerText.replace(/Driftwood|farah|playground|English|Français|Español|[0-9a-z -]{16,}/g, ""))`, screen)
		phone.Look(name + "-ar")
	}
	phone.Go(net.Site)
	phone.Until(`(find("#welcome #language").value = "ar", find("#language").dispatchEvent(new Event("change")))`)
	look("#welcome", "welcome")
	phone.Go(net.Link("farah"))
	look("#installing", "installing")
	phone.Tap("#installing .plain", "")
	look("#joining", "joining")
	phone.ChoosePassphrase(webtest.Passphrase)
	phone.Connected()
	phone.Tap("nav header button:last-child", "")
	look("dialog", "settings")
	phone.Reload()
	look("#unlocking", "unlocking")
	phone.Until(`(await api("life/stage"))[0].stage === "locked"`) // the program has loaded
	evict(phone, net.Site)
	look("#evicted", "evicted")
}

// plainApp serves the app's files with no service worker, and a script at the head of one.
func plainApp(t *testing.T, file, script string) http.Handler {
	app, mux := webtest.App(t), http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(app)))
	mux.Handle("/release.js", http.FileServer(http.Dir("site")))
	mux.Handle("/app.webmanifest", http.NotFoundHandler()) // so the browser makes no offer of its own to install it
	mux.HandleFunc("/"+file, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		w.Write(append([]byte(script+";\n"), dt.Must(os.ReadFile(filepath.Join(app, file)))...))
	})
	return mux
}

// A browser with no user keeps nothing for a site, just as a private window does not.
func TestOnARealSiteNothingGetsPastTheInstalling(t *testing.T) {
	t.Parallel()
	start := func(script string) *webtest.Tab {
		phone, site := webtest.Chromium(t).Tab(), httptest.NewTLSServer(plainApp(t, "boot.js", script))
		t.Cleanup(site.Close)
		dt.Must(chromedp.Call(phone.DevTools(), security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}))
		phone.Go(site.URL + "/#" + (&invite.Invitation{Name: "farah", Fingerprint: "abcd", Addresses: []string{"127.0.0.1:1"}, Web: true}).Text())
		phone.Shows("#installing", "")
		return phone
	}
	android := start(`dispatchEvent(Object.assign(new Event("beforeinstallprompt"), {prompt: () => dispatchEvent(new Event("appinstalled"))}))`)
	android.Tap("#installing button", "Keep it in this browser")
	android.Shows(".problem", "will not promise")
	android.Look("installing-android")
	android.Tap("#installing .solid", "Install")
	android.Shows("#installed", "Open it from your home screen")

	iPhone := start(`navigator.standalone = false`)
	iPhone.Shows("#installing li", "Add to Home Screen")
	iPhone.Until(`find("button", "Copy the invitation") && !find(".plain")`)
	iPhone.Look("installing-iphone")
}

func TestABrowserThatLacksWhatTheStoreNeedsIsRefused(t *testing.T) {
	t.Parallel()
	for name, without := range map[string]struct{ file, script string }{
		"locks":           {"boot.js", `delete Navigator.prototype.locks`},
		"a file system":   {"boot.js", `delete StorageManager.prototype.getDirectory`},
		"leave to use it": {"worker.js", `navigator.storage.getDirectory = () => Promise.reject(new DOMException("private", "SecurityError"))`},
		"access handles":  {"worker.js", `delete FileSystemFileHandle.prototype.createSyncAccessHandle`},
		"a prompt flush":  {"worker.js", `FileSystemSyncAccessHandle.prototype.getSize = async () => 0`},
	} {
		t.Run(name, func(t *testing.T) {
			phone, site := webtest.Chromium(t).Tab(), httptest.NewServer(plainApp(t, without.file, without.script))
			defer site.Close()
			phone.Go(site.URL)
			phone.Shows("#unfit", "This browser cannot run Driftwood")
			phone.Until(`!find("button")`)
			phone.Look("unfit")
		})
	}
}
