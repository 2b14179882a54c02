package ops_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/andybalholm/brotli"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
	"tideline.example/driftwood/web/site"
)

// A watchedSite is a web server, and a desk that watches it.
type watchedSite struct {
	t         *testing.T
	dir       string
	server    *httptest.Server
	authority *rostertest.Authority
	bundle    *roster.Bundle
	client    ops.Client
	erases    atomic.Bool
	breaks    string // the path whose connection is dropped
	redirects bool
	stalls    bool         // the app's files
	sent      atomic.Int64 // of the app's files
}

func newWatchedSite(t *testing.T) *watchedSite {
	w := &watchedSite{t: t, dir: t.TempDir(), authority: rostertest.New(rand.Reader, "tideline")}
	w.server = httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if w.erases.Load() {
			out.Header().Set("Clear-Site-Data", `"storage"`)
		}
		if strings.HasPrefix(r.URL.Path, "/files/") && r.Header.Get("If-Modified-Since") == "" {
			w.sent.Add(1)
		}
		if packed, err := os.ReadFile(filepath.Join(w.dir, r.URL.Path+site.Packed)); err == nil && strings.Contains(r.Header.Get("Accept-Encoding"), "br") {
			out.Header().Set("Content-Encoding", "br")
			out.Write(packed)
			return
		}
		if strings.HasPrefix(r.URL.Path, "/files/") && w.stalls {
			out.(http.Flusher).Flush()
			<-r.Context().Done()
			return
		}
		if r.URL.Path == w.breaks {
			panic(http.ErrAbortHandler)
		}
		if r.URL.Path == "/" && w.redirects {
			http.Redirect(out, r, "/elsewhere", http.StatusFound)
			return
		}
		if entries, _ := os.ReadDir(w.dir); len(entries) == 0 {
			http.NotFound(out, r)
			return
		}
		http.FileServer(http.Dir(w.dir)).ServeHTTP(out, r)
	}))
	w.server.Config.ErrorLog = log.New(io.Discard, "", 0) // a client drops the dials that it turns out not to need
	w.server.StartTLS()
	t.Cleanup(w.server.Close)
	cells, _ := rostertest.Cells(rand.Reader, 1)
	w.bundle = w.authority.Sign(roster.Roster{Cells: cells, Web: roster.Web{Site: w.server.URL}})
	w.client = ops.Client{Patience: opstest.Patience, SiteNotes: ops.SiteNotes(t.TempDir()), Roots: x509.NewCertPool()}
	w.client.Roots.AddCert(w.server.Certificate())
	return w
}

func appWith(program string) fstest.MapFS {
	return fstest.MapFS{"index.html": {Data: []byte("page")}, site.Program: {Data: []byte(program)}}
}

func (w *watchedSite) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *watchedSite) publish(number uint64, program string) {
	w.must(site.Write(w.dir, appWith(program), site.Terms{Site: w.server.URL, Number: number}, w.authority.Root))
}

func (w *watchedSite) overwrite(pattern string) {
	paths, _ := filepath.Glob(filepath.Join(w.dir, pattern))
	w.must(os.WriteFile(paths[0], []byte("changed"), 0o644))
}

// says checks for one alarm or warning, or for none.
func (w *watchedSite) says(alarm, warning string) ops.SiteState {
	w.t.Helper()
	s := w.client.Site(w.t.Context(), w.bundle)
	for want, got := range map[*string][]string{&alarm: s.Alarms, &warning: s.Warnings} {
		if (*want == "") != (got == nil) || !strings.Contains(strings.Join(got, "\n"), *want) {
			w.t.Errorf("want %q, got %q", *want, got)
		}
	}
	return s
}

func TestAnyChangeToTheSiteButANewReleaseIsAnAlarm(t *testing.T) {
	for want, change := range map[string]func(*watchedSite){
		"a file sw.js that the root has not":      func(w *watchedSite) { w.overwrite("sw.js") },
		"a file index.html that the root has not": func(w *watchedSite) { w.overwrite("index.html") },
		"that the app refuses: device.wasm":       func(w *watchedSite) { w.overwrite("files/*.wasm") },
		"is not signed by the network's root":     func(w *watchedSite) { w.overwrite("release") },
		"no longer has release 3":                 func(w *watchedSite) { os.Remove(filepath.Join(w.dir, "release")) },
		"from release 3 to another numbered 2":    func(w *watchedSite) { w.publish(2, "two") },
		"from release 3 to another numbered 3":    func(w *watchedSite) { w.publish(3, "twin") },
		"Clear-Site-Data":                         func(w *watchedSite) { w.erases.Store(true) },
		"is signed for https://old.example.org": func(w *watchedSite) {
			w.must(site.Write(w.dir, appWith("four"), site.Terms{Site: "https://old.example.org", Number: 4}, w.authority.Root))
		},
	} {
		w := newWatchedSite(t)
		w.says("", "has no release")
		w.publish(2, "two")
		w.says("", "")
		w.publish(3, "three")
		w.says("", "")
		change(w)
		w.says(want, "")
	}
}

func TestTheAlarmOutlastsABriefChangeOfTheServiceWorker(t *testing.T) {
	w := newWatchedSite(t)
	w.publish(1, "one")
	w.overwrite("sw.js")
	w.says("sw.js", "")
	w.publish(2, "two")
	_, note, _ := strings.Cut(w.says("sw.js", "").Alarms[0], "until you delete ")
	w.must(os.Remove(note))
	w.says("", "")
	w.server.Close()
	w.says("", "cannot be checked")
}

func TestANewRootsSiteRaisesNoLastingAlarm(t *testing.T) {
	w := newWatchedSite(t)
	w.publish(1, "one")
	w.says("", "")
	old, err := os.ReadFile(filepath.Join(w.dir, "release"))
	w.must(err)
	next := w.bundle.Roster.Clone()
	w.authority.Succeed()
	next.Version = roster.Window + 1
	w.bundle = w.authority.Sign(next)
	w.publish(roster.Window+1, "one")
	w.must(os.WriteFile(filepath.Join(w.dir, "release"), old, 0o644))
	w.says("a root that has been replaced", "")
	w.publish(roster.Window+1, "one")
	w.says("", "")
}

func TestTheAppsFilesAreFetchedOnlyWhenTheyChange(t *testing.T) {
	w := newWatchedSite(t)
	w.publish(1, "one")
	paths, _ := filepath.Glob(filepath.Join(w.dir, "files/*"))
	for _, path := range paths {
		w.must(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	w.says("", "")
	w.says("", "")
	if sent := w.sent.Load(); sent != int64(len(paths)) {
		t.Errorf("two looks fetched %d files of %d", sent, len(paths))
	}
	w.overwrite("files/*.wasm")
	w.says("device.wasm", "")
	w.must(os.Remove(paths[0]))
	w.publish(1, "one")
	w.must(os.Remove(paths[0]))
	w.says("", "lacks files")
}

func TestAForeignFrontFileIsAnAlarmWhateverBecameOfTheRelease(t *testing.T) {
	for name, c := range map[string]struct {
		seize          func(*watchedSite)
		alarm, warning string
	}{
		"none, at a new desk": {func(w *watchedSite) {
			w.overwrite("sw.js")
			w.must(os.Remove(filepath.Join(w.dir, "release")))
		}, "a file sw.js", "has no release"},
		"none, and a redirect": {func(w *watchedSite) {
			w.redirects = true
			w.must(os.Remove(filepath.Join(w.dir, "release")))
		}, "a redirect", "has no release"},
		"held back": {func(w *watchedSite) {
			w.says("", "")
			w.breaks = "/release"
			w.overwrite("index.html")
		}, "a file index.html", "cannot be checked"},
		"only for those who take Brotli": {func(w *watchedSite) {
			w.must(os.WriteFile(filepath.Join(w.dir, "sw.js.br"), packed("changed"), 0o644))
		}, "a file sw.js", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatchedSite(t)
			w.publish(1, "one")
			c.seize(w)
			w.says(c.alarm, c.warning)
		})
	}
}

func TestATrueFrontFileRaisesNoLastingAlarmOnceItsReleaseIsSeen(t *testing.T) {
	w := newWatchedSite(t)
	w.publish(1, "one")
	w.breaks = "/release"
	w.says("sw.js", "cannot be checked")
	w.breaks = ""
	w.says("", "")
}

func TestOnlyCodeThatWasNeverSignedLeavesAnAlarmAfterTheFirstReleaseIsCopied(t *testing.T) {
	half := func(name string) func(w *watchedSite, signed string) {
		return func(w *watchedSite, signed string) {
			whole, err := os.ReadFile(filepath.Join(signed, name))
			w.must(errors.Join(err, os.WriteFile(filepath.Join(w.dir, name), whole[:len(whole)*9/10], 0o644)))
		}
	}
	page := func(html string) func(*watchedSite, string) {
		return func(w *watchedSite, _ string) {
			w.must(os.WriteFile(filepath.Join(w.dir, "index.html"), []byte(html), 0o644))
		}
	}
	for name, c := range map[string]struct {
		meanwhile func(w *watchedSite, signed string)
		stays     string
	}{
		"the server lists the folder": {func(w *watchedSite, _ string) { w.must(os.Mkdir(filepath.Join(w.dir, "files"), 0o755)) }, ""},
		"half of the installer":       {half("index.html"), ""},
		"half of the worker":          {half("sw.js"), ""},
		"a script":                    {page(`<pre></pre><script src="x.js"></script>`), "index.html"},
		"a handler":                   {page(`<img src="x" onerror="steal()">`), "index.html"},
		"a link that runs":            {page(`<a href="javascript:steal()">files</a>`), "index.html"},
		"a refresh":                   {page(`<meta http-equiv="refresh" content="0; url=/x">`), "index.html"},
	} {
		t.Run(name, func(t *testing.T) {
			w, signed := newWatchedSite(t), t.TempDir()
			w.must(site.Write(signed, appWith("one"), site.Terms{Site: w.server.URL, Number: 1}, w.authority.Root))
			c.meanwhile(w, signed)
			w.says("that the root has not signed", "has no release")
			w.must(errors.Join(os.RemoveAll(w.dir), os.CopyFS(w.dir, os.DirFS(signed))))
			w.says(c.stays, "")

			half("sw.js")(w, signed) // browsers may have the app by now, and would take this for their worker
			w.client.Site(t.Context(), w.bundle)
			w.publish(2, "two")
			w.says("ALARM", "")
		})
	}
}

func packed(plain string) []byte {
	var out bytes.Buffer
	w := brotli.NewWriter(&out)
	w.Write([]byte(plain))
	w.Close()
	return out.Bytes()
}

func TestTheAppsFilesAreCheckedAsABrowserGetsThem(t *testing.T) {
	w := newWatchedSite(t)
	w.publish(1, "one")
	programs, _ := filepath.Glob(filepath.Join(w.dir, "files/*.wasm"))
	w.must(os.WriteFile(programs[0]+site.Packed, packed("one"), 0o644))
	w.says("", "")
	w.overwrite("files/*.br")
	w.says("device.wasm", "")
	w.must(os.Remove(programs[0] + site.Packed))
	w.breaks = "/files/" + filepath.Base(programs[0])
	w.says("", "breaks off")
}

func TestARecoveryAddressThatNoBrowserCanReadIsNamed(t *testing.T) {
	w := newWatchedSite(t)
	next := w.bundle.Roster.Clone()
	next.Version = roster.Window + 1
	w.authority.SucceedAt(w.server.URL + "/roster") // which sends no header for other sites' pages
	w.client.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != w.server.Listener.Addr().String() {
			return nil, net.ErrClosed // the relays are made up
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	warnings := w.client.LookOut(t.Context(), ops.Unasked(w.authority.Sign(next))).Warnings
	if !strings.Contains(strings.Join(warnings, "\n"), "web devices can read no recovery address") {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestASiteThatStallsTheAppsFilesIsNotFoundRight(t *testing.T) {
	t.Parallel()
	w := newWatchedSite(t)
	w.publish(1, "one")
	w.stalls, w.client.Patience = true, ops.DefaultPatience
	w.says("", "stalls files")
	if w.client.SiteInFull(t.Context(), w.bundle).Fault() == nil {
		t.Error("people would be invited to it")
	}
}
