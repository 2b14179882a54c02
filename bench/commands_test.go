// Package bench times the commands and the local API, for docs/command-times.md.
package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/device"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/relay"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

type size struct{ staff, inbox, team, relays int }

func BenchmarkCommands(b *testing.B) {
	bin := b.TempDir()
	dt.Check(exec.Command("go", "build", "-o", bin, "../cmd/driftwood", "../cmd/driftwood-ops").Run())
	b.Setenv("PATH", bin)
	b.Run("small", func(b *testing.B) { timeAll(b, size{staff: 10, inbox: 10, team: 10, relays: 3}) })
	b.Run("fleet", func(b *testing.B) { timeAll(b, size{staff: 40_000, inbox: 100_000, team: 2000, relays: 300}) })
}

func timeAll(b *testing.B, s size) {
	b.Chdir(b.TempDir())
	n := dt.Start(b, 2)
	timeDesk(b, n, s)
	timeDevice(b, n, s)
	timeLeavers(b, s)
	n.StopRelays()
	write("lonely.roster", lonelyRelays(b, s.relays).Bytes())
	command(b, s.relays, "driftwood-ops status --dir desk --roster lonely.roster --json")
}

const (
	flags    = " --json --dir desk --roster v1.roster"
	unlocked = flags + " --passphrase-file pw"
)

func timeDesk(b *testing.B, n *dt.Network, s size) {
	dt.Check(errors.Join(os.Mkdir("desk", 0o700), os.Mkdir("requests", 0o700)))
	dt.Check(keyfile.Create(desk.KeyPath("desk"), keyfile.Enroller, n.Enroller, keyfile.Passphrase{Text: "pw"}))
	write("pw", []byte("pw"))
	write("v1.roster", n.Bundle.Bytes())
	write("staff.csv", []byte("name\n"+names(s.staff)))
	for name := range strings.FieldsSeq(names(s.staff)) {
		write("requests/"+name+".request", dt.Must(card.NewIdentity(name, rand.Reader)).Request())
	}
	command(b, s.staff, "driftwood-ops invite staff.csv"+unlocked)
	command(b, s.staff, "driftwood-ops invitations"+flags)
	command(b, s.staff, "driftwood-ops enrol requests --out passes"+unlocked)
	command(b, s.staff, "driftwood-ops devices"+unlocked)
	command(b, 1, "driftwood-ops republish"+unlocked)
	command(b, 1, "driftwood-ops publish --wait --json --dir desk v1.roster")
	command(b, 1, "driftwood-ops adopt"+unlocked)
}

// timeLeavers takes a tenth of the names off the list.
func timeLeavers(b *testing.B, s size) {
	last, leavers := fmt.Sprint("staff", s.staff-1), s.staff/10
	write("stayers.csv", []byte("name\namina\nbilal\n"+names(s.staff-leavers)))
	command(b, leavers, "driftwood-ops leavers stayers.csv"+unlocked)
	command(b, 1, "driftwood-ops withdraw "+last+unlocked)
	command(b, 1, "driftwood-ops revoke "+last+unlocked)
	command(b, 1, "driftwood-ops revocations"+unlocked)
	command(b, leavers-1, fmt.Sprintf("driftwood-ops leavers --revoke --yes --count %d stayers.csv", leavers-1)+unlocked)
}

func timeDevice(b *testing.B, n *dt.Network, s size) {
	dir, sender := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(b, dir, device.Options{})
	for sent := 1; sent <= s.inbox; sent++ {
		if body := make([]byte, 120); sent%2000 == 0 || sent == s.inbox {
			dt.Must(sender.Wait(b.Context(), dt.Must(sender.Send(b.Context(), "amina", body, "")).Pos, device.Delivered))
		} else {
			sender.Queue("amina", body, "", func(_ device.Outgoing, err error) { dt.Check(err) })
		}
	}
	dt.Check(amina.Close())
	b.Setenv("DRIFTWOOD_DIR", dir)
	write("team.txt", []byte(names(s.team)))
	command(b, 1, "driftwood status --json")
	command(b, 1, "driftwood send bilal hello")
	command(b, s.inbox, "driftwood inbox --json")
	command(b, 1, fmt.Sprint("driftwood inbox --json --after ", s.inbox-1))
	command(b, s.team, "driftwood send --to-file team.txt hello")
	command(b, s.team+1, "driftwood outbox --json")
	command(b, 1, "driftwood doctor --json")

	daemon := exec.Command("driftwood", "run", "--gossip-listen", "127.0.0.1:0") // so a camp sends no multicast
	dt.Check(daemon.Start())
	defer daemon.Wait()
	defer daemon.Process.Kill()
	dt.Check(os.Symlink(dir, "amina")) // a socket's path must be short
	client := localapi.NewClient("amina/local/api.sock")
	for ctx := dt.Context(b); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if status, _ := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil); len(status.Connected) == 3 {
			break
		}
	}
	call(b, client, 1, "GET /v1/status")
	call(b, client, 1, "POST /v1/send?to=bilal")
	call(b, client, s.inbox, "GET /v1/inbox")
	call(b, client, 1, fmt.Sprint("GET /v1/inbox?after=", s.inbox-1))
	timeFeatures(b, client, s)
	call(b, client, 0, "DELETE /v1/inbox/1")
	call(b, client, 0, fmt.Sprint("DELETE /v1/inbox?through=", s.inbox))
}

// lonelyRelays starts relays that cannot reach each other, since the links among hundreds would
// fill one machine. They answer an operator as any relay does.
func lonelyRelays(b *testing.B, count int) *roster.Bundle {
	r := roster.Roster{Issued: time.Now().Truncate(time.Second), Cells: make([]roster.Cell, count/3)}
	var starts []func(*roster.Bundle)
	for i := range count {
		key, listener := rostertest.NewKey(rand.Reader), dt.Must(net.Listen("tcp", "127.0.0.1:0"))
		cell := &r.Cells[i/3]
		cell.Name = fmt.Sprint("c", i/3)
		cell.Relays[i%3] = roster.Relay{Name: fmt.Sprint("r", i), Key: roster.KeyOf(key), Addresses: []string{listener.Addr().String()}}
		starts = append(starts, func(bundle *roster.Bundle) {
			loop := live.New(live.Config{Key: key, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			vault, store := new(diskless.Vault), kv.New(loop, new(diskless.Backend))
			b.Cleanup(func() { loop.Close(); store.Close() })
			dt.Check(trust.Pin(vault, bundle, live.SystemClock()))
			dt.Check(loop.Start(func(h host.Host) (host.Machine, error) {
				return relay.New(relay.Config{Host: h, Store: store, Files: blobdir.Dir{FS: vfs.NewMem()}, Vault: vault, Key: key, Log: slog.New(slog.DiscardHandler)})
			}))
			loop.Serve(listener)
		})
	}
	bundle := rostertest.New(rand.Reader, "lonely").Sign(r)
	for _, start := range starts {
		start(bundle)
	}
	return bundle
}

func command(b *testing.B, lines int, line string) {
	words := strings.Fields(line)
	report(b, lines, line, func() int {
		var remarks bytes.Buffer
		cmd := exec.Command(words[0], words[1:]...)
		cmd.Stderr = &remarks
		out, err := cmd.Output()
		if err != nil || bytes.Contains(out, []byte(`"up":false`)) {
			b.Fatalf("%s: %v\n%s", line, err, &remarks)
		}
		return bytes.Count(out, []byte("\n"))
	})
}

func call(b *testing.B, client *localapi.Client, lines int, request string) {
	method, path, _ := strings.Cut(request, " ")
	report(b, lines, request, func() (got int) {
		dt.Check(client.Stream(b.Context(), method, path, []byte("hello"), func([]byte) error { got++; return nil }))
		return got
	})
}

// anyLines is for work that only has to succeed.
const anyLines = -1

// report times work, which returns how many lines of results it got.
func report(b *testing.B, lines int, name string, work func() int) {
	began := time.Now()
	if got := work(); got != lines && lines != anyLines {
		b.Fatalf("%s gave %d lines, not %d", name, got, lines)
	}
	fmt.Printf("%8.3f s  %s\n", time.Since(began).Seconds(), name)
}

func names(count int) string {
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, "staff%d\n", i)
	}
	return lines.String()
}

func write(path string, data []byte) { dt.Check(os.WriteFile(path, data, 0o600)) }
