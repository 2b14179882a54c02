package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/serviceworker"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/testkit/webtest"
	"tideline.example/driftwood/web"
)

// A browser's own push service cannot be changed, so this stands in for its part. An address ends in the key that it was made for.
const pushManager = `(() => {
	window.subscriptions = [];
	Object.assign(PushManager.prototype, {
		getSubscription: async () => subscriptions.find((each) => !each.ended) ?? null,
		async subscribe({applicationServerKey: key}) {
			const endpoint = window.service + key.toBase64({alphabet: "base64url", omitPadding: true});
			return subscriptions[subscriptions.length] = {endpoint, options: {applicationServerKey: key.buffer}, async unsubscribe() { this.ended = true }};
		},
	});
})()`

// checkPush asks of a post what RFC 8030 and RFC 8292 let a service ask.
func checkPush(request *http.Request, site string) error {
	found := regexp.MustCompile(`^vapid t=(([\w-]+)\.([\w-]+))\.([\w-]{86}), k=([\w-]+)$`).FindStringSubmatch(request.Header.Get("Authorization"))
	if found == nil || request.URL.Path != "/"+found[5] || request.Method != http.MethodPost || request.ContentLength != 0 || request.Header.Get("TTL") == "" {
		return fmt.Errorf("the request is %+v", request)
	}
	decode := func(text string) []byte { data, _ := base64.RawURLEncoding.DecodeString(text); return data }
	var token struct {
		Alg, Aud, Sub string
		Exp           int64
	}
	json.Unmarshal(decode(found[2]), &token)
	json.Unmarshal(decode(found[3]), &token)
	if left := time.Until(time.Unix(token.Exp, 0)); token.Alg != "ES256" || token.Aud != "https://"+request.Host || token.Sub != site || left < 0 || left > 24*time.Hour {
		return fmt.Errorf("the token is %+v", token)
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), decode(found[5]))
	digest, signature := sha256.Sum256([]byte(found[1])), decode(found[4])
	if err != nil || !ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])) {
		return fmt.Errorf("the signature is false: %v", err)
	}
	return nil
}

func TestRelaysWakeAClosedAppThroughAListedPushService(t *testing.T) {
	need(t, "chromium")
	r, authority := newWebRehearsal(t, func(dir string) error { return web.Build(t.Context(), dir) }, "push")
	if r == nil {
		return
	}
	site, service, posts := "https://"+r.address("app"), r.ip("push")+":8443", make(chan string, 100)
	var hasRedirected atomic.Bool
	mock := &http.Server{Addr: service, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := checkPush(request, site); err != nil {
			t.Error(err)
		}
		posts <- "https://" + request.Host + request.URL.Path
		if hasRedirected.Swap(true) {
			w.WriteHeader(http.StatusCreated)
		} else {
			http.Redirect(w, request, "/followed", http.StatusTemporaryRedirect) // which checkPush would refuse
		}
	})}
	go mock.ListenAndServeTLS(filepath.Join(r.dir, "fullchain.pem"), filepath.Join(r.dir, "privkey.pem"))
	defer mock.Close()
	r.runbooks["Publish the app"] = strings.Replace(r.runbooks["Publish the app"], "--site ", "--push-service "+service+" --site ", 1)
	r.play("Publish the app")

	phone := webtest.ChromiumWith(t, map[string]string{"ignore-certificate-errors-spki-list": r.trusting(r.read("fullchain.pem"), string(authority.Issuer()))}).Tab()
	for _, name := range []string{"persistent-storage", "notifications"} {
		_, err := chromedp.CallBrowser(phone.DevTools(), browser.SetPermission, browser.SetPermissionParams{
			Permission: &browser.PermissionDescriptor{Name: name}, Setting: browser.PermissionSettingGranted, Origin: site,
		})
		r.must(err)
	}
	phone.Go(strings.TrimSpace(r.read("phones/dalia.txt")))
	phone.Shows("#joining", "")
	phone.Run(pushManager)
	phone.AgeVolume()
	phone.ChoosePassphrase(webtest.Passphrase)
	phone.Connected()
	choose := func(label, says string) {
		t.Helper()
		phone.Run(`document.querySelectorAll("dialog").forEach((each) => each.close())`)
		phone.Tap("nav header button", "Settings")
		phone.Shows("#waking-settings", says)
		phone.Look("waking")
		phone.Tap("#waking-settings button", label)
	}
	turnOn := func(service string) {
		t.Helper()
		phone.Run(`window.service = %s`, "https://"+service+"/")
		choose("Turn on alerts", "Off.")
		phone.Shows("dialog", "will learn that you use this network")
		phone.Tap("dialog .danger", "Turn on alerts")
	}
	const isOn = `subscriptions.length === %s && subscriptions.filter((each) => !each.ended).length === 1 && (await api("life/waking"))[0].relays === 3`

	phone.Toasts("has not allowed", func() { turnOn(r.ip("push") + ":8444") })
	phone.Until(`subscriptions.length === 1 && subscriptions[0].ended`)
	turnOn(service)
	phone.Until(isOn, 2)
	choose("Turn off alerts", "On.")
	phone.Until(`subscriptions[1].ended && (await api("life/waking"))[0].relays === 0`)
	turnOn(service)
	phone.Until(isOn, 3)
	// An app that has been restored has not chosen alerts, and must take back those of the last phone.
	phone.Run(`localStorage.removeItem("waking")`)
	phone.Until(`(await api("life/waking"))[0].relays === 0`)
	turnOn(service)
	phone.Until(isOn, 3)

	home := webtest.Get[string](phone, `(await api("v1/status"))[0].connected[0]`)
	r.on("signer", "driftwood-root burn "+home+" --out v3.roster")
	r.on("desk", "driftwood-ops publish --wait v3.roster")
	phone.Until(isOn+` && subscriptions[3].endpoint !== subscriptions[2].endpoint`, 4)
	address := webtest.Get[string](phone, `subscriptions[3].endpoint`)

	// Behind the padlock the app answers its mail, so it must give the alert itself.
	const alerts = `(await (await navigator.serviceWorker.ready).getNotifications({tag: "waking"}))`
	phone.Run(`document.querySelectorAll("dialog").forEach((each) => each.close())`)
	phone.Tap("nav header button", "Lock")
	phone.Shows("#locked", "")
	// Chromium can forget a notification that is asked for while it is being shown, so the test asks only afterwards.
	phone.Run(`(() => {
		const show = ServiceWorkerRegistration.prototype.showNotification;
		ServiceWorkerRegistration.prototype.showNotification = async function (...what) { await show.apply(this, what); window.hasAlerted = true };
	})()`)
	r.on("bilal", "driftwood send dalia --wait delivered Rain")
	phone.Until(`window.hasAlerted`)
	phone.Until(alerts + `.length === 1`)
	phone.Until(alerts + `.filter((each) => !each.close()).length === 0`)

	phone.Go(site + "/icon.svg")
	phone.Until(`location.pathname === "/icon.svg"`)
	r.on("bilal", "driftwood send dalia --wait saved Flood")
	r.eventually("a post from each relay, and one again", func() bool { return len(posts) == 4 })
	for range 4 {
		if posted := <-posts; posted != address {
			t.Errorf("a relay has posted to %s", posted)
		}
	}
	_, err := chromedp.Call(phone.DevTools(), serviceworker.Enable, struct{}{})
	r.must(err)
	_, err = chromedp.Call(phone.DevTools(), serviceworker.DeliverPushMessage, serviceworker.DeliverPushMessageParams{Origin: site, RegistrationID: "0"})
	r.must(err)
	time.Sleep(time.Second) // for the same reason, since a page cannot see when its worker has shown one
	phone.Until(`(await (await navigator.serviceWorker.ready).getNotifications())[0]?.body === "A message may be waiting. Open the app."`)
}
