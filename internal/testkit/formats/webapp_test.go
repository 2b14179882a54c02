package formats

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/volume"
	"tideline.example/driftwood/internal/platform/webcert"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
	appsite "tideline.example/driftwood/web/site"
)

// The second network has a web app. Vera has joined by a link and can be woken, and Wanda's link is not used yet.

const (
	pushService  = "push.test"
	subscription = "https://" + pushService + "/vera"
	// No relay of the story gets the roster that names it. Its address is that of package pebbletest.
	authority     = "https://127.0.0.1:14000/dir"
	certifiedHost = "localhost"
)

var (
	appsFiles      = appsite.App{appsite.Program: []byte("a program"), "index.html": []byte("a page")}
	browsersSecret = device.Secret{Passphrase: "seven goats cross the wadi"}
)

func (s *site) subscribe(b *roster.Bundle) {
	invitations := dt.Must(s.desk().InviteWeb(dt.Context(s), b, []string{"vera", "wanda"}, 48*time.Hour, nil, nil))
	s.accept(b, invitations[0])
	s.write("wanda.link", []byte(invitations[1].Text()))
	vera := s.connect("vera")
	dt.Check(vera.SetWaking(subscription, dt.Must(vera.Waking()).Key))
	s.await("the subscription", func() bool { return dt.Must(vera.Waking()).Relays == 3 })
	closeAll(vera)
}

// publishTheApp signs a release, has the desk see it, and signs a roster with every line that 5.0.0 added.
func (s *site) publishTheApp() {
	root := s.signer("signer")
	defer root.Close()
	dt.Check(dt.Must(root.SignRelease(appsFiles, dt.Must(root.NextRelease(7)))).Write(s.path("site")))
	if state := s.watchSite("site"); len(state.Alarms) > 0 {
		s.Errorf("the site is %+v", state)
	}
	plan := signer.PlanOf(root.Last().Roster)
	plan.Authority = authority
	s.write("web.plan", []byte(plan.String()))
	s.write("web.roster", dt.Must(root.Sign(dt.Must(root.Plan(plan, s.terms())))).Bytes())
}

// watchSite has the desk look at a folder, on a server that stands in for the site.
func (s *site) watchSite(dir string) ops.SiteState {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file, _ := os.ReadFile(s.path(dir + cmp.Or(strings.TrimSuffix(r.URL.Path, "/"), "/"+appsite.Installer)))
		w.Write(file)
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	s.ports.Store("example.com:443", server.Listener.Addr().String())
	return ops.Client{Dial: s.dial, Patience: dt.Patience, Roots: roots, SiteNotes: ops.SiteNotes(s.path("desk/site"))}.Site(dt.Context(s), s.roster("newest.roster"))
}

// runTheApp adds what only a real browser and a real authority can write. Each has a process and a network of its own.
func (s *site) runTheApp() {
	for pkg, test := range map[string]string{"../../../web": "TestWriteSamples", ".": "TestOrderACertificate"} {
		cmd := exec.Command("go", "test", "-count=1", "-run", "^"+test+"$", pkg)
		cmd.Env = append(os.Environ(), "WRITE_SAMPLES_TO="+s.dir)
		if out, err := cmd.CombinedOutput(); err != nil {
			s.Fatalf("%s: %v\n%s", test, err, out)
		}
	}
	for _, file := range []string{"browser.volume", "browser.backup", "certificates/account.pem"} {
		s.read(file) // which is missing if its test was skipped
	}
}

func TestTheRostersNewLinesKeepTheirMeaning(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		r := dt.Must(s.roster("newest.roster").Advance(s.read("web.roster"))).Roster
		plan, renewed := dt.Must(signer.ParsePlan(s.read("web.plan"))), dt.Must(s.roster("web.roster").Advance(s.renew())).Roster
		for _, r := range []*roster.Roster{r, renewed} {
			if r.Web != (roster.Web{Authority: authority, Site: appsSite, Push: pushService}) || r.InnerDoor != 8000 || !r.LettersToMany {
				s.Errorf("the roster is %+v", r)
			}
		}
		if plan.Authority != authority || plan.Site != appsSite || !slices.Equal(plan.PushServices, []string{pushService}) || *plan.InnerDoor != 8000 || !*plan.LettersToMany {
			s.Errorf("the plan is %+v", plan)
		}
	})
}

func TestASignedReleaseIsRememberedByItsSignerAndItsDesk(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		b, root := s.roster("newest.roster"), s.signer("signer")
		release := dt.Must(appsite.Open(s.read("site/release"), b.Head().Root))
		if release.Terms != (appsite.Terms{Network: "second", Site: appsSite, Number: 7}) || len(release.Files) != len(appsFiles) {
			s.Errorf("the release is %+v", release)
		}
		for _, file := range release.Files {
			if !file.Is(appsFiles[file.Name]) || !file.Is(s.read("site/"+file.Path())) {
				s.Errorf("%s has changed", file.Name)
			}
		}
		if next := dt.Must(root.NextRelease(0)); next.Number != 8 {
			s.Errorf("the next release is %+v", next)
		}
		// Only the desk's notes can show that the site has gone back.
		dt.Check(dt.Must(root.SignRelease(appsFiles, appsite.Terms{Network: "second", Site: appsSite, Number: 6})).Write(s.path("older")))
		if state := s.watchSite("older"); len(state.Alarms) == 0 {
			s.Errorf("an older release gives %+v", state)
		}
	})
}

func TestAWebLinkStillJoinsAndItsDeskKnowsItsUsers(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		b, invitation := s.roster("newest.roster"), dt.Must(invite.Parse(string(s.read("wanda.link"))))
		if users := dt.Must(s.desk().KnownWebUsers(b)); !slices.Equal(users.Devices, []string{"vera"}) || !slices.Equal(users.Invited, []string{"wanda"}) {
			s.Errorf("the web app's users are %+v", users)
		}
		dt.Check(invitation.CheckHost(true))
		s.runRelays(nil)
		s.accept(b, invitation)
	})
}

func TestAStoredSubscriptionWakesItsDevice(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		s.runRelays(nil)
		s.send(s.device("tariq"), "vera", "Wake up", "", device.Saved)
		s.await("the push", func() bool { _, woken := s.woken.Load(subscription); return woken })
	})
}

// A keeper without a seat calls no authority, and shows what it has whatever the date.
func TestAStoredCertificateIsShown(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		keeper := webcert.New(s.path("certificates"), new(net.TCPAddr), slog.New(slog.DiscardHandler))
		keeper.Want(webcert.Wish{Authority: authority, Addresses: []string{certifiedHost + ":443"}})
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		go keeper.Run(ctx)
		s.await("the certificate", func() bool { return keeper.Certificate(&tls.ClientHelloInfo{ServerName: certifiedHost}) != nil })
	})
}

// A medium is a browser's one file.
type medium struct{ *os.File }

func (m medium) Size() (int64, error) { return m.Seek(0, io.SeekEnd) }
func (m medium) Flush() error         { return nil }

// copyOut makes an ordinary folder of one in a volume.
func (s *site) copyOut(v *volume.Volume, name string) {
	if dt.Must(v.Stat(name)).Folder {
		dt.Check(os.Mkdir(s.path(name), 0o700))
		for _, entry := range dt.Must(v.List(name)) {
			s.copyOut(v, path.Join(name, entry))
		}
		return
	}
	file := dt.Must(v.Open(name, os.O_RDONLY))
	defer file.Close()
	contents := make([]byte, file.Stat().Size)
	dt.Must(file.Read(contents, 0))
	s.write(name, contents)
}

// TestWriteSamples in package web has the story of these two files.
func TestABrowsersVolumeAndItsBackupOpen(t *testing.T) {
	eachSecondSite(t, func(s *site) {
		s.start = muchLater
		file := dt.Must(os.OpenFile(s.path("browser.volume"), os.O_RDWR, 0))
		defer file.Close()
		s.copyOut(dt.Must(volume.Mount(medium{file})), "/device")
		dt.Check(device.WithBackup(s.path("browser.backup"), func(b *device.Backup) error {
			if !b.OfBrowser() {
				s.Error("the web app would refuse its own backup")
			}
			return devicedir.Folder{Dir: s.path("restored"), Secret: browsersSecret, Clock: s.clock}.Restore(b)
		}))
		for name, want := range map[string]string{"device": "Before the backup?|The map|After the backup", "restored": "Before the backup?|The map"} {
			d := dt.Must(device.OpenWith(s.path(name), device.Options{Offline: true, Secret: browsersSecret}, seam.Seams{Clock: s.clock}))
			defer d.Close()
			var texts [][]byte
			inbox := dt.Must(d.Inbox(0, 100))
			for _, m := range inbox {
				texts = append(texts, m.Body)
			}
			if got := string(bytes.Join(texts, []byte("|"))); got != want {
				s.Fatalf("%s has %q", name, got)
			}
			s.expectMap(d, inbox[1].Pos)
		}
	})
}
