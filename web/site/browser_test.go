package site

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/testkit/browsertest"
)

// A stage is a web server with a site's folder, and one browser.
type stage struct {
	t    *testing.T
	dir  string
	url  string
	root ed25519.PrivateKey
	tab  context.Context

	mu    sync.Mutex
	down  bool
	asked []string
}

func newStage(t *testing.T) *stage {
	t.Parallel()
	s := &stage{t: t, dir: t.TempDir(), root: newRoot(), tab: browsertest.Start(t)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		s.asked = append(s.asked, r.URL.Path)
		down := s.down
		s.mu.Unlock()
		if down {
			panic(http.ErrAbortHandler)
		}
		r.Header.Del("If-Modified-Since") // two releases may be written within one second
		http.FileServer(http.Dir(s.dir)).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *stage) setDown(down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down, s.asked = down, nil
}

func (s *stage) publish(number uint64, word string) {
	s.t.Helper()
	must(s.t, Write(s.dir, appSaying(word), Terms{Network: "tideline", Site: s.url, Number: number}, s.root))
}

// open leaves the app first, so that no page of it is open.
func (s *stage) open(path string) {
	s.t.Helper()
	must(s.t, chromedp.Do(s.tab, chromedp.Navigate("about:blank")))
	s.eval(fmt.Sprintf("void (location.href = %q)", s.url+path))
}

func (s *stage) try(script string) (string, error) {
	awaited := func(p *runtime.EvaluateParams) { p.AwaitPromise = new(true) }
	return chromedp.Run(s.tab, chromedp.Evaluate[string](fmt.Sprintf("(async () => String(await (%s)))()", script), awaited))
}

func (s *stage) eval(script string) string {
	s.t.Helper()
	got, err := s.try(script)
	must(s.t, err)
	return got
}

// shows waits for the app's word, or the installer's state.
func (s *stage) shows(want string) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		got, _ := s.try("document.body.dataset.state")
		if got == want {
			return
		}
		if time.Since(began) > 4*time.Minute { // this only turns a hang into a failure
			s.t.Fatalf("the page is at %q, not %q: %s", got, want, s.eval("document.body.innerText"))
		}
	}
}

func (s *stage) update() string {
	s.t.Helper()
	return s.eval(`import("/release.js").then((r) => r.updateReady()).catch((e) => (e.refused ? "refused: " : "failed: ") + e.message)`)
}

func (s *stage) overwrite(word, with string) {
	s.t.Helper()
	must(s.t, os.WriteFile(filepath.Join(s.dir, describe("boot.js", appSaying(word)["boot.js"].Data).Path()), appSaying(with)["boot.js"].Data, 0o644))
}

func TestTheAppInstallsKeepsItsLinkAndStartsWithItsSiteDown(t *testing.T) {
	s := newStage(t)
	s.publish(1, "one")
	s.open("/#DRIFTWOOD:ABC")
	s.shows("one")
	if got := s.eval("location.hash"); got != "#DRIFTWOOD:ABC" {
		t.Errorf("the invitation became %q", got)
	}
	must(t, os.WriteFile(filepath.Join(s.dir, "added.js"), []byte("1"), 0o644))
	if got := s.eval(`fetch("/added.js").then((r) => r.status)`); got != "404" {
		t.Errorf("a file that no release lists gave %s", got)
	}
	if got := s.eval(`fetch("/languages/en.js").then((r) => r.headers.get("Content-Security-Policy"))`); !strings.Contains(got, "default-src 'self'") {
		t.Errorf("the policy is %q", got)
	}
	s.setDown(true)
	for _, path := range []string{"/", "/?install"} {
		s.open(path)
		s.shows("one")
	}
	if got := s.update(); !strings.HasPrefix(got, "failed") {
		t.Errorf("an update with the site down gave %q", got)
	}
}

func TestTheAppTakesOnlyANewerReleaseOfItsRootAndSite(t *testing.T) {
	s := newStage(t)
	s.publish(5, "five")
	s.open("/")
	s.shows("five")
	edit := func(from, to string) {
		path := filepath.Join(s.dir, ReleaseFile)
		note, _ := os.ReadFile(path)
		must(t, os.WriteFile(path, []byte(strings.Replace(string(note), from, to, 1)), 0o644))
	}
	for _, c := range []struct {
		name, want string
		offer      func()
	}{
		{"an older one", "false", func() { s.publish(4, "evil") }},
		{"another of the same number", "false", func() { s.publish(5, "evil") }},
		{"an older one, renumbered", "refused: the site's release is not signed", func() { s.publish(4, "evil"); edit("number 4", "number 6") }},
		{"one with no signature", "refused: the site's release is not signed", func() { s.publish(6, "evil"); edit("— root", "") }},
		{"a changed file", "refused: the site's boot.js is not the signed one", func() { s.publish(6, "good"); s.overwrite("good", "evil") }},
		{"a longer file", "refused: " + s.url + "/files/", func() { s.publish(6, "good"); s.overwrite("good", "very evil") }},
		{"another site's", "refused: the release is signed for https://old.example.org", func() {
			must(t, Write(s.dir, appSaying("evil"), Terms{Site: "https://old.example.org", Number: 6}, s.root))
		}},
		{"another root's", "refused: the site's release is not signed", func() {
			s.publish(6, "evil")
			forged := Sign(appOf(t, "evil"), Terms{Site: s.url, Number: 6}, newRoot())
			must(t, os.WriteFile(filepath.Join(s.dir, ReleaseFile), forged.Note, 0o644))
		}},
	} {
		c.offer()
		if got := s.update(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s gave %q", c.name, got)
		}
		s.open("/")
		s.shows("five")
	}
}

func TestAnOpenAppFollowsANewRootWithNoAlarmAndThenRefusesTheOld(t *testing.T) {
	s := newStage(t)
	s.publish(1, "one")
	s.open("/")
	s.shows("one")
	former := s.root
	s.root = newRoot()
	s.publish(2, "two")
	if got := s.update(); got != "true" {
		t.Fatalf("the new root's release gave %q", got)
	}
	s.eval(`import("/release.js").then((r) => r.switchRelease()).then(() => location.reload())`)
	s.shows("two")

	s.publish(3, "evil")
	stolen := Sign(appOf(t, "evil"), Terms{Network: "tideline", Site: s.url, Number: 3}, former)
	must(t, os.WriteFile(filepath.Join(s.dir, ReleaseFile), stolen.Note, 0o644))
	if got := s.update(); !strings.HasPrefix(got, "refused") {
		t.Errorf("the old root's release gave %q", got)
	}
}

func TestAFirstVisitRefusesAChangedFileAndCanTryAgain(t *testing.T) {
	s := newStage(t)
	s.publish(1, "good")
	s.overwrite("good", "evil")
	s.open("/")
	s.shows("refused")
	s.publish(1, "good")
	s.eval(`document.querySelector("#again").click()`)
	s.shows("good")
}

func TestANewReleaseWaitsUntilThePageAsksOrNoneIsOpen(t *testing.T) {
	s := newStage(t)
	s.publish(1, "one")
	s.open("/")
	s.shows("one")

	s.publish(2, "two")
	s.setDown(false)
	if got := s.update(); got != "true" {
		t.Fatal(got)
	}
	s.mu.Lock()
	if asked := strings.Join(s.asked, " "); strings.Count(asked, "/files/") != 1 {
		t.Errorf("one file changed, and the update asked for %s", asked)
	}
	s.mu.Unlock()
	second := &stage{t: t, url: s.url}
	var closeSecond func()
	second.tab, closeSecond = chromedp.NewContext(s.tab)
	second.open("/")
	second.shows("one")

	s.eval(`import("/release.js").then((r) => r.switchRelease()).then(() => location.reload())`)
	s.shows("two")
	second.shows("two")
	closeSecond()

	s.publish(3, "three")
	s.update()
	s.setDown(true)
	s.open("/")
	s.shows("three")
	if got := s.eval(`caches.open("files").then((c) => c.keys()).then((keys) => keys.length)`); got != "5" {
		t.Errorf("the cache has %s files of a release of 5", got)
	}
}

func TestLostFilesAreFetchedAgainButNeverAnOlderRelease(t *testing.T) {
	s := newStage(t)
	s.publish(2, "two")
	s.open("/")
	s.shows("two")

	boot := describe("boot.js", appSaying("two")["boot.js"].Data).Path()
	s.eval(fmt.Sprintf(`caches.open("files").then((c) => c.put("/%s", new Response("damaged")))`, boot))
	s.open("/?install")
	s.shows("two")

	// A release that is damaged before its first start does not take the place of one that works.
	s.publish(3, "three")
	s.update()
	boot = describe("boot.js", appSaying("three")["boot.js"].Data).Path()
	s.eval(fmt.Sprintf(`caches.open("files").then((c) => c.put("/%s", new Response("damaged")))`, boot))
	s.open("/")
	s.shows("two")

	s.eval(`caches.delete("files")`)
	s.publish(1, "one")
	s.open("/")
	s.shows("failed")
	s.publish(3, "three")
	s.open("/")
	s.shows("three")
}

func TestACacheThatCannotBeListedIsMadeAnew(t *testing.T) {
	s := newStage(t)
	s.publish(1, "one")
	const breaking = `{
		const keys = Cache.prototype.keys;
		Cache.prototype.keys = async function () {
			if (await this.match("/broken")) throw new DOMException("Unexpected internal error.", "UnknownError");
			return keys.call(this);
		};
	}`
	path := filepath.Join(s.dir, Worker)
	script, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append(script, breaking...), 0o644))
	s.open("/")
	s.shows("one")
	s.eval(`caches.open("files").then((cache) => cache.put("/broken", new Response("")))`)
	s.open("/")
	s.shows("one")
}
