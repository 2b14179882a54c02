// Package playground runs a small network of the shipped programs on loopback, for a person to try.
// It drives them by their commands alone, as the runbooks do.
package playground

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"tideline.example/driftwood/internal/lab/run/proc"
)

// The two people. Their names put them in different cells.
const Amina, Chen = "amina", "chen"

const (
	unlocked  = " --passphrase-file passphrase"
	pollEvery = 50 * time.Millisecond
)

// A Network is two cells, a spare relay, a signer, a desk and two devices. It is for one goroutine.
type Network struct {
	Chats   map[string]string // each person's link
	Console string
	Site    string // the web app's, if it has one
	Mirror  string // for the roster to name, if it is set before the start

	dir, programs string
	fingerprint   string
	started       []*proc.Process
	seated        []*relay
	spare         *relay
	sparesMade    int
	version       int // of the newest roster that was signed
	webServer     *http.Server
}

// New prepares a network that keeps all its files in dir. The path of the programs must be absolute.
func New(dir, programs string) *Network {
	return &Network{Chats: map[string]string{}, dir: dir, programs: programs, version: 1}
}

// StartRelays starts the network without its devices and its console.
func (n *Network) StartRelays(ctx context.Context) error {
	if err := os.Mkdir(n.path("logs"), 0o700); err != nil {
		return err
	}
	if err := n.signFirstRoster(ctx); err != nil {
		return err
	}
	return n.startRelays(ctx)
}

// Start returns once the pages can be opened, and a first message has been delivered.
func (n *Network) Start(ctx context.Context) error {
	if err := n.StartRelays(ctx); err != nil {
		return err
	}
	return n.StartPages(ctx)
}

// StartPages is the rest of Start, after StartRelays. A site must have its release by then, since the console watches it.
func (n *Network) StartPages(ctx context.Context) (err error) {
	for _, name := range []string{Amina, Chen} {
		n.Chats[name], err = n.startDevice(ctx, name)
		if err != nil {
			return err
		}
	}
	n.Console, err = n.startPage(ctx, "driftwood-ops console --dir desk --roster v1.roster"+unlocked)
	if err != nil {
		return err
	}
	return n.send(ctx, "Road north is open")
}

// Close ends every process, and waits until they are gone.
func (n *Network) Close() {
	n.CloseSite()
	for _, process := range n.started {
		process.Kill()
	}
}

// Status is what the operator's command of that name prints.
func (n *Network) Status(ctx context.Context) (string, error) {
	return n.run(ctx, "driftwood-ops status --dir desk --roster "+n.roster())
}

// Renew signs the next roster, and hands it to nobody.
func (n *Network) Renew(ctx context.Context) ([]byte, error) {
	n.version++
	if _, err := n.run(ctx, "driftwood-root renew --dir signer --yes --out "+n.roster()+unlocked); err != nil {
		return nil, err
	}
	return os.ReadFile(n.path(n.roster()))
}

// Operate runs one of the desk's commands that sign, such as "revoke amina", and returns what it printed.
func (n *Network) Operate(ctx context.Context, command string) (string, error) {
	return n.run(ctx, "driftwood-ops "+command+" --dir desk --roster "+n.roster()+unlocked)
}

func (n *Network) signFirstRoster(ctx context.Context) error {
	if err := n.write("passphrase", "these keys are only for trying\n"); err != nil {
		return err
	}
	successor, err := n.makeKey(ctx, "driftwood-root keygen --out successor.key"+unlocked)
	if err != nil {
		return err
	}
	n.fingerprint, err = n.makeKey(ctx, "driftwood-root init --dir signer --network playground --no-recovery --successor "+successor+unlocked)
	if err != nil {
		return err
	}
	enroller, err := n.makeKey(ctx, "driftwood-ops enroller --dir desk"+unlocked)
	if err != nil {
		return err
	}
	plan := fmt.Sprintf("enrollers = [%q]\n", enroller)
	if n.Mirror != "" {
		plan += fmt.Sprintf("mirrors = [%q]\n", n.Mirror)
	}
	if n.Site != "" {
		plan += fmt.Sprintf("site = %q\n", n.Site)
	}
	for _, cell := range []string{"c01", "c02"} {
		plan += fmt.Sprintf("[[cell]]\nname = %q\n", cell)
		for _, seat := range []string{"-a", "-b", "-c"} {
			r, err := n.newRelay(ctx, cell+seat)
			if err != nil {
				return err
			}
			n.seated = append(n.seated, r)
			plan += fmt.Sprintf("[[cell.relays]]\nname = %q\nkey = %q\naddresses = [%q]\n", r.name, r.key, r.address)
		}
	}
	if err := n.write("plan.toml", plan); err != nil {
		return err
	}
	_, err = n.run(ctx, "driftwood-root sign --dir signer --plan plan.toml --out v1.roster --yes"+unlocked)
	return err
}

// Enrol returns the folder of a person's new device.
func (n *Network) Enrol(ctx context.Context, name string) (string, error) {
	_, err := n.run(ctx,
		fmt.Sprintf("driftwood init --dir %[1]s --name %[1]s --out %[1]s.request", name),
		fmt.Sprintf("driftwood-ops enrol --dir desk --roster v1.roster --out passes %s.request%s", name, unlocked),
		fmt.Sprintf("driftwood join --dir %[1]s passes/%[1]s.pass --root %s", name, n.fingerprint))
	return n.path(name), err
}

// startDevice enrols a person, and returns the link to her chat page.
func (n *Network) startDevice(ctx context.Context, name string) (string, error) {
	if _, err := n.Enrol(ctx, name); err != nil {
		return "", err
	}
	return n.startPage(ctx, "driftwood run --chat --dir "+name)
}

// send writes from Amina to Chen, and waits for the delivery.
func (n *Network) send(ctx context.Context, text string) error {
	sending, err := n.start("driftwood send --wait delivered --dir "+Amina, Chen, text)
	if err != nil {
		return err
	}
	return sending.wait(ctx)
}

func (n *Network) roster() string          { return fmt.Sprintf("v%d.roster", n.version) }
func (n *Network) path(name string) string { return filepath.Join(n.dir, name) }

func (n *Network) write(name, text string) error {
	return os.WriteFile(n.path(name), []byte(text), 0o600)
}
