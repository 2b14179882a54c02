package formats

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/daemon"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// No test here reads today's date. Sets are written at one time, and opened at the other, when
// all of their rosters have expired. What lasts only days, such as a pouch, is opened on the next day.
var (
	storyTime = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	nextDay   = storyTime.AddDate(0, 0, 1)
	muchLater = storyTime.AddDate(2, 0, 0)
)

var (
	passphrase = keyfile.Passphrase{Text: "only for tests", WorkFactor: 2}
	relayNames = []string{"c01-a", "c01-b", "c01-c"}
)

// A site is a whole network's files in one folder, with a clock of its own.
type site struct {
	*testing.T
	dir          string
	start, began time.Time
	relays       []string
	ports        sync.Map // a roster's address: the loopback one behind it
	woken        sync.Map // the addresses that relays have given to a push service
}

func newSite(t *testing.T, start time.Time) *site {
	return &site{T: t, dir: t.TempDir(), start: start, began: time.Now(), relays: relayNames}
}

func (s *site) path(name string) string { return filepath.Join(s.dir, filepath.FromSlash(name)) }

func (s *site) read(name string) []byte { return dt.Must(os.ReadFile(s.path(name))) }

func (s *site) write(name string, data []byte) { dt.Check(os.WriteFile(s.path(name), data, 0o600)) }

func (s *site) roster(name string) *roster.Bundle { return dt.Must(roster.Parse(s.read(name))) }

func (s *site) now() time.Time { return s.start.Add(time.Since(s.began)) }

func (s *site) clock() host.Reading {
	return host.Reading{Wall: s.now(), Uptime: time.Since(s.began), Boot: s.start.Format(time.DateOnly)}
}

func addressOf(relay string) string { return relay + ".test:7443" }

// dial reaches this site's relays and nothing else.
func (s *site) dial(ctx context.Context, network, address string) (net.Conn, error) {
	port, ok := s.ports.Load(address)
	if !ok {
		return nil, fmt.Errorf("nothing runs at %s", address)
	}
	return new(net.Dialer).DialContext(ctx, network, port.(string))
}

func (s *site) push(_ context.Context, address string, _ [32]byte, _ string) error {
	s.woken.Store(address, nil)
	return nil
}

// runRelays starts the relays on their folders. The roster is nil after the first time.
func (s *site) runRelays(first []byte, removed ...string) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	var configs []daemon.Config
	for _, name := range slices.Concat(s.relays, removed) {
		listener := dt.Must(net.Listen("tcp", "127.0.0.1:0"))
		s.ports.Store(addressOf(name), listener.Addr().String())
		configs = append(configs, daemon.Config{Dir: s.path(name), Listener: listener, Roster: first, Dial: s.dial, Clock: s.clock, Push: s.push})
	}
	for _, config := range configs {
		running.Go(func() {
			if err := daemon.Run(ctx, config); err != nil {
				s.Errorf("%s: %v", config.Dir, err)
			}
		})
	}
	stop = func() { s.ports.Clear(); cancel(); running.Wait() }
	s.Cleanup(stop)
	return stop
}

// awaitHandOver returns once every relay says that the burned one has told it that it is settled.
func (s *site) awaitHandOver() {
	unaware := func(survey *ops.Survey) bool {
		return slices.ContainsFunc(relayNames, func(name string) bool {
			return len(survey.Relay(name).Status.HandOvers) == 0
		})
	}
	dt.Check(ops.Client{Dial: s.dial, Patience: dt.Patience}.Watch(dt.Context(s), s.roster("newest.roster"), false, unaware))
}

func (s *site) device(name string) *device.Device { return s.open(name, seam.Seams{}, s.dial) }

// deviceThatLoses asks about each frame that comes.
func (s *site) deviceThatLoses(name string, loses func(wire.Frame) bool) *device.Device {
	layer := func(h host.Host, start func(host.Host) host.Machine) host.Machine { return &lossy{start(h), loses} }
	return s.open(name, seam.Seams{Layer: layer}, s.dial)
}

func isLetter(frame wire.Frame) bool {
	_, is := frame.(*wire.Deliver)
	return is
}

type lossy struct {
	host.Machine
	loses func(wire.Frame) bool
}

func (l *lossy) Received(link host.Link, frame wire.Frame) {
	if !l.loses(frame) {
		l.Machine.Received(link, frame)
	}
}

// open listens on loopback only, so that a device which is in a camp sends no multicast.
func (s *site) open(name string, seams seam.Seams, dial egress.DialFunc) *device.Device {
	seams.Clock = s.clock
	d := dt.Must(device.OpenWith(s.path(name), device.Options{Dial: dial, Secret: secrets[name], GossipListen: "127.0.0.1:0"}, seams))
	s.Cleanup(func() { d.Close() })
	return d
}

func closeAll(devices ...*device.Device) {
	for _, d := range devices {
		dt.Check(d.Close())
	}
}

func (s *site) await(what string, happened func() bool) {
	s.Helper()
	for ctx := dt.Context(s); !happened(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			s.Fatalf("waited in vain for %q", what)
		}
	}
}

func (s *site) awaitClose(what string, happened <-chan struct{}) {
	select {
	case <-happened:
	case <-dt.Context(s).Done():
		s.Fatalf("waited in vain for %q", what)
	}
}

func (s *site) restoreStandby(backup string) { s.restore("standby", backup) }

func (s *site) restore(name, backup string) {
	dt.Check(device.WithBackup(s.path(backup), devicedir.Folder{Dir: s.path(name), Secret: secrets["standby"], Clock: s.clock}.Restore))
}

func (s *site) send(from *device.Device, to, body, key string, state device.State) device.Outgoing {
	sent := dt.Must(from.Send(dt.Context(s), to, []byte(body), key))
	return dt.Must(from.Wait(dt.Context(s), sent.Pos, state))
}

func (s *site) signer(dir string) *signer.Signer {
	opened := dt.Must(signer.Open(s.path(dir)))
	s.Cleanup(func() { opened.Close() })
	dt.Check(opened.Unlock(passphrase))
	return opened
}

func (s *site) terms() signer.Terms { return signer.Terms{Now: s.now()} }

func (s *site) desk() *desk.Desk {
	key := s.enrollerKey()
	d := dt.Must(desk.Open(s.path("desk"), key, ops.Client{Key: key, Dial: s.dial, Patience: dt.Patience}))
	d.Now = s.now
	return d
}

// contents lists what the devices hold. It is called while no relay runs.
func (s *site) contents() string {
	var out strings.Builder
	for _, name := range []string{"amina", "bilal"} {
		d := s.device(name)
		status := dt.Must(d.Status())
		fmt.Fprintf(&out, "%s: network %s, roster %d\n", status.Name, dt.Must(d.Fingerprint()), status.Version)
		for _, m := range dt.Must(d.Inbox(0, 100)) {
			fmt.Fprintf(&out, "inbox %d: %s from %s at %d, SHA-256 %x\n", m.Pos, m.ID, m.From, m.Sent.UnixMilli(), sha256.Sum256(m.Body))
		}
		for _, m := range dt.Must(d.Outbox(0, 100)) {
			fmt.Fprintf(&out, "outbox %d: %s to %s at %d, %d bytes, %s\n", m.Pos, m.ID, m.To, m.Sent.UnixMilli(), m.Size, m.State)
		}
		for _, gap := range dt.Must(d.Gaps()) {
			fmt.Fprintf(&out, "gap: from %s after %d at %d\n", gap.From, gap.After, gap.At.Unix())
		}
		dt.Check(d.Close())
	}
	return out.String()
}
