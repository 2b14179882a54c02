package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/inventory"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
	"tideline.example/driftwood/web/site"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"driftwood-ops": main}) }

// Each script gets a running network of two cells, its v1.roster, and its enroller in desk.
func TestScripts(t *testing.T) {
	scripts, _ := filepath.Glob("testdata/*.txtar")
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".txtar"), func(t *testing.T) {
			t.Parallel()
			commands := make(map[string]func(*testscript.TestScript, bool, []string))
			testscript.Run(t, testscript.Params{Files: []string{script}, Cmds: commands, Setup: func(env *testscript.Env) error {
				// A script waits for its turn before Setup. Started any sooner, all the scripts' relays would run at once.
				n, second := opstest.New(t, 2), rostertest.NewKey(rand.Reader)
				maps.Copy(commands, scriptCommands(t, n, second))
				env.Setenv("XDG_CONFIG_HOME", filepath.Join(env.WorkDir, "config"))
				env.Setenv("DRIFTWOOD_PATIENCE", opstest.Patience.String())
				env.Setenv("GORACE", "atexit_sleep_ms=0")
				for dir, key := range map[string]ed25519.PrivateKey{"desk": n.Enroller, "desk2": second} {
					dir = filepath.Join(env.WorkDir, dir)
					if err := os.Mkdir(dir, 0o700); err != nil {
						return err
					}
					if err := keyfile.Create(desk.KeyPath(dir), keyfile.Enroller, key, keyfile.Passphrase{Text: "open sesame", WorkFactor: 2}); err != nil {
						return err
					}
				}
				if err := os.WriteFile(filepath.Join(env.WorkDir, "pw"), []byte("open sesame\n"), 0o600); err != nil {
					return err
				}
				return os.WriteFile(filepath.Join(env.WorkDir, "v1.roster"), n.Bundle.Bytes(), 0o600)
			}})
		})
	}
}

func scriptCommands(t *testing.T, n *opstest.Network, second ed25519.PrivateKey) map[string]func(*testscript.TestScript, bool, []string) {
	write := func(ts *testscript.TestScript, path string, data []byte) {
		ts.Check(os.WriteFile(ts.MkAbs(path), data, 0o600))
	}
	devices, running := make(map[string]*card.Identity), make(map[string]*device.Device)
	identity := func(label, name string) *card.Identity {
		if devices[label] == nil {
			devices[label] = opstest.Identity(name)
		}
		return devices[label]
	}
	var backup *roster.Bundle
	var outage atomic.Bool // of the mirrors
	siteDir := t.TempDir()
	writeSite := func(address string) {
		app := fstest.MapFS{"index.html": {}, site.Program: {}}
		if err := site.Write(siteDir, app, site.Terms{Site: address, Number: 1}, n.Authority.Root); err != nil {
			t.Error(err)
		}
	}
	changes := map[string]func(*roster.Roster){
		"site": func(r *roster.Roster) {
			server := httptest.NewServer(http.FileServer(http.Dir(siteDir)))
			t.Cleanup(server.Close)
			r.Web.Site = server.URL
			writeSite(server.URL)
		},
		"no-web":      func(r *roster.Roster) { r.Web = roster.Web{} },
		"short-lived": func(r *roster.Roster) { r.Expires = r.Issued.Add(48 * time.Hour) },
		"run-down": func(r *roster.Roster) {
			r.Issued = r.Issued.Add(-5 * 24 * time.Hour)
			r.Expires = r.Issued.Add(7 * 24 * time.Hour)
		},
		"dated-ahead": func(r *roster.Roster) {
			r.Issued, r.Expires = r.Issued.AddDate(0, 0, 10).Add(-time.Minute), r.Issued.AddDate(0, 0, 17)
		},
		"dated-behind": func(r *roster.Roster) { r.Issued, r.Expires = r.Issued.AddDate(0, 0, -2), r.Issued.AddDate(0, 0, 5) },
		"dead-mirror":  func(r *roster.Roster) { r.Mirrors = []string{"http://" + n.Relays["c01-a"].Addresses[0] + "/roster"} },
		"mirror": func(r *roster.Roster) {
			mirror := ops.NewMirror(n.Bundle)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if outage.Load() {
					panic(http.ErrAbortHandler)
				}
				mirror.ServeHTTP(w, r)
			}))
			t.Cleanup(server.Close)
			r.Mirrors = []string{server.URL + "/roster"}
		},
		"authority": func(r *roster.Roster) { r.Web.Authority = "https://" + n.Relays["c01-a"].Addresses[0] + "/dir" },
		"no-mirror": func(r *roster.Roster) { r.Mirrors = nil },
		"add-desk2": func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(second)) },
		"add-stranger": func(r *roster.Roster) {
			r.Enrollers = append(r.Enrollers, roster.KeyOf(rostertest.NewKey(rand.Reader)))
		},
		"swap-desks": func(r *roster.Roster) {
			r.RetiredEnrollers, r.Enrollers = r.Enrollers, []roster.Key{roster.KeyOf(second)}
		},
		"retire-desk":    func(r *roster.Roster) { r.RetiredEnrollers, r.Enrollers = r.Enrollers[:1], r.Enrollers[1:] },
		"forget-retired": func(r *roster.Roster) { r.RetiredEnrollers = nil },
		"disown-desk":    func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(second)} },
	}
	return map[string]func(*testscript.TestScript, bool, []string){
		// sign FILE [CHANGE]
		"sign": func(ts *testscript.TestScript, _ bool, args []string) {
			write(ts, args[0], n.Sign(changes[strings.Join(args[1:], "")]).Bytes())
		},
		// sign-linked FILE CHANGE also notes the lineage, as the signer does.
		"sign-linked": func(ts *testscript.TestScript, _ bool, args []string) {
			write(ts, args[0], n.Sign(func(r *roster.Roster) {
				changes[args[1]](r)
				r.Version = n.Bundle.Roster.Version + 1
				r.NoteLineage(n.Bundle.Roster)
			}).Bytes())
		},
		// succeed FILE [mirror] replaces the root, with the roster's mirrors as its recovery addresses or with none.
		"succeed": func(ts *testscript.TestScript, _ bool, args []string) {
			var recovery []string
			if len(args) > 1 {
				recovery = n.Bundle.Roster.Mirrors
			}
			n.Authority.SucceedAt(recovery...)
			write(ts, args[0], n.Sign(func(r *roster.Roster) { r.Version, r.Mirrors = n.Authority.Head().Generation*roster.Window+1, nil }).Bytes())
		},
		// backup notes the signer's last roster, and restore FILE VERSION signs it again under that version.
		"backup": func(*testscript.TestScript, bool, []string) { backup = n.Bundle },
		"restore": func(ts *testscript.TestScript, _ bool, args []string) {
			version, err := strconv.ParseUint(args[1], 10, 64)
			ts.Check(err)
			stale := rostertest.Next(backup, time.Now().Truncate(time.Second))
			stale.Version = version
			write(ts, args[0], n.Authority.Sign(stale).Bytes())
		},
		// rewind has the signer go on from the backup.
		"rewind": func(*testscript.TestScript, bool, []string) { n.Bundle = backup },
		// drill FILE VERSION signs the same plan under another root.
		"drill": func(ts *testscript.TestScript, _ bool, args []string) {
			version, err := strconv.ParseUint(args[1], 10, 64)
			ts.Check(err)
			same := n.Bundle.Roster.Clone()
			same.Version = version
			write(ts, args[0], rostertest.New(rand.Reader, same.Network).Sign(same).Bytes())
		},
		// hash VARIABLE takes the last word of a preview.
		"hash": func(ts *testscript.TestScript, _ bool, args []string) {
			words := strings.Fields(ts.ReadFile("stdout"))
			ts.Setenv(args[0], words[len(words)-1])
		},
		// fingerprint VARIABLE
		"fingerprint": func(ts *testscript.TestScript, _ bool, args []string) { ts.Setenv(args[0], n.Bundle.Fingerprint()) },
		// address VARIABLE RELAY
		"address": func(ts *testscript.TestScript, _ bool, args []string) {
			ts.Setenv(args[0], n.Relays[args[1]].Addresses[0])
		},
		// rebuilt SERVER INVENTORY notes a key for the server, and lists it where another answers.
		"rebuilt": func(ts *testscript.TestScript, _ bool, args []string) {
			folder := inventory.Folder(filepath.Join(ts.Getenv("XDG_CONFIG_HOME"), "driftwood-ops", "servers"))
			entry, err := folder.Entry(args[0])
			ts.Check(err)
			entry.Key = new(roster.KeyOf(second))
			ts.Check(folder.Save(args[0], entry))
			write(ts, args[1], []byte("name,cell,address\n"+args[0]+",spare,"+n.Relays["c01-a"].Addresses[0]+"\n"))
		},
		// burn FILE RELAY...
		"burn": func(ts *testscript.TestScript, _ bool, args []string) {
			write(ts, args[0], n.Burn(args[1:]...).Bytes())
		},
		// skew DURATION sets every relay's clock ahead.
		"skew": func(ts *testscript.TestScript, _ bool, args []string) {
			ahead, err := time.ParseDuration(args[0])
			ts.Check(err)
			for _, relay := range n.Relays {
				relay.Skew.Store(int64(ahead))
			}
		},
		// site empty|whole
		"site": func(ts *testscript.TestScript, _ bool, args []string) {
			if ts.Check(os.RemoveAll(siteDir)); args[0] == "whole" {
				writeSite(n.Bundle.Roster.Web.Site)
			}
		},
		// deface changes the site's service worker.
		"deface": func(ts *testscript.TestScript, _ bool, _ []string) {
			write(ts, filepath.Join(siteDir, site.Worker), nil)
		},
		// mirrors up|down
		"mirrors": func(_ *testscript.TestScript, _ bool, args []string) { outage.Store(args[0] == "down") },
		// halt RELAY...
		"halt": func(_ *testscript.TestScript, _ bool, names []string) {
			for _, name := range names {
				n.Relays[name].Stop()
			}
		},
		// request LABEL NAME writes LABEL.request.
		"request": func(ts *testscript.TestScript, _ bool, args []string) {
			write(ts, args[0]+".request", identity(args[0], args[1]).Request())
		},
		// keyid LABEL FILE
		"keyid": func(ts *testscript.TestScript, _ bool, args []string) {
			write(ts, args[1], []byte(card.FormatKeyID(devices[args[0]].KeyID())+"  a note\r\n"))
		},
		// appear LABEL PASS
		"appear": func(ts *testscript.TestScript, _ bool, args []string) {
			pass, err := card.ParsePass([]byte(ts.ReadFile(args[1])))
			ts.Check(err)
			n.Appear(devices[args[0]], pass.Card, pass.Bundle)
		},
		// run NAME starts a real device from NAME.pass.
		"run": func(ts *testscript.TestScript, _ bool, args []string) {
			pass, err := card.ParsePass([]byte(ts.ReadFile(args[0] + ".pass")))
			ts.Check(err)
			parts, err := diskless.Parts(devices[args[0]], pass, live.SystemClock())
			ts.Check(err)
			d, err := device.OpenWith("", device.Options{}, seam.Seams{Parts: parts})
			ts.Check(err)
			ts.Defer(func() { d.Close() })
			running[args[0]] = d
		},
		// save FROM TO
		"save": func(ts *testscript.TestScript, _ bool, args []string) {
			sent, err := running[args[0]].Send(t.Context(), args[1], []byte("Road north is open"), "")
			ts.Check(err)
			_, err = running[args[0]].Wait(t.Context(), sent.Pos, device.Saved)
			ts.Check(err)
		},
		// deliver FROM TO
		"deliver": func(ts *testscript.TestScript, _ bool, args []string) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*opstest.Patience)
			defer cancel()
			sent, err := running[args[0]].Send(ctx, args[1], []byte("Road north is open"), "")
			ts.Check(err)
			if _, err := running[args[0]].Wait(ctx, sent.Pos, device.Delivered); err != nil {
				sent, _ = running[args[0]].Outgoing(sent.Pos)
				ts.Fatalf("%v: %+v", err, sent)
			}
		},
		// named FROM TO DISPLAYNAME has one running device write to another until that knows it by the desk's name.
		"named": func(ts *testscript.TestScript, _ bool, args []string) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*opstest.Patience)
			defer cancel()
			for {
				sent, err := running[args[0]].Send(ctx, args[1], []byte("Hello"), "")
				ts.Check(err)
				_, err = running[args[0]].Wait(ctx, sent.Pos, device.Delivered)
				ts.Check(err)
				if c, _ := running[args[1]].Conversations().Find(devices[args[0]].Name); c.DeskName == args[2] {
					return
				}
			}
		},
		// join LABEL INVITATION
		"join": func(ts *testscript.TestScript, refused bool, args []string) {
			inv, err := invite.Parse(ts.ReadFile(args[1]))
			ts.Check(err)
			for start := time.Now(); time.Since(start) < opstest.Patience; {
				var pass *card.Pass
				pass, err = invite.Redeem(t.Context(), inv, identity(args[0], inv.Name))
				if err == nil {
					write(ts, args[0]+".pass", pass.Bytes())
				}
				if err != invite.ErrNoDesk {
					break
				}
			}
			if _, refusal := err.(invite.Refusal); refused != refusal || !refused && err != nil {
				ts.Fatalf("joining: %v", err)
			}
		},
		// published LABEL active|revoked checks the relays' card for the device's name.
		"published": func(ts *testscript.TestScript, _ bool, args []string) {
			id := devices[args[0]]
			key := n.Enroller
			if !slices.Contains(n.Bundle.Roster.Enrollers, roster.KeyOf(key)) {
				key = second
			}
			v := opstest.Records(t.Context(), ops.Client{Key: key, Patience: opstest.Patience}, n.Bundle, id.Name)
			active := v.Holds(id.KeyID()) && v.Holder.Standing(n.Bundle.Roster) == card.Active
			if active != (args[1] == "active") || v.Ended(id.KeyID()) != (args[1] == "revoked") {
				ts.Fatalf("the relays have %+v", v.Records())
			}
		},
		// line VARIABLE FILE waits for a file of one line.
		"line": func(ts *testscript.TestScript, _ bool, args []string) {
			for start := time.Now(); time.Since(start) < opstest.Patience; time.Sleep(20 * time.Millisecond) {
				if _, err := os.Stat(ts.MkAbs(args[1])); err == nil {
					break
				}
			}
			ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile(args[1])))
		},
		// dealt LABEL FILE HOST... checks what a device finds in a link.
		"dealt": func(ts *testscript.TestScript, refused bool, args []string) {
			sealed, err := deal.ParseLink(ts.ReadFile(args[1]))
			ts.Check(err)
			opened, _, err := sealed.Open(devices[args[0]], n.Bundle.Roster)
			var hosts []string
			for _, bridge := range opened.Bridges {
				hosts = append(hosts, deal.Site(bridge))
			}
			slices.Sort(hosts)
			if refused != (err != nil) || !slices.Equal(hosts, args[2:]) {
				ts.Fatalf("it finds %v: %v", hosts, err)
			}
		},
		// await PATTERN FILE waits until a file that matches has the same content.
		"await": func(ts *testscript.TestScript, _ bool, args []string) {
			for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
				paths, _ := filepath.Glob(ts.MkAbs(args[0]))
				if len(paths) > 0 && ts.ReadFile(paths[0]) == ts.ReadFile(args[1]) {
					return
				} else if time.Since(start) > opstest.Patience {
					ts.Fatalf("%s never became %s", args[0], args[1])
				}
			}
		},
	}
}
