package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// What a script adds to a command that a person would be asked about.
const (
	unlocked   = " --passphrase-file passphrase"
	unattended = unlocked + " --yes"
)

// A network is set up by the commands of day one.
type network struct {
	*site
	fingerprint string
	version     int
	relays      map[string]*daemon
}

// newNetwork starts one cell, c01, and enrols devices without starting them.
func newNetwork(t *testing.T, programs string, devices ...string) *network {
	n := foundNetwork(newSite(t, programs), programs, 1, "")
	n.enrol(devices...)
	return n
}

// foundNetwork starts the relays of some cells. The settings are further lines for the top of its plan.
func foundNetwork(s *site, programs string, cells int, settings string) *network {
	n := &network{site: s, version: 1, relays: map[string]*daemon{}}
	n.copyKeys(programs)
	n.fingerprint = strings.TrimSpace(n.read("fingerprint"))

	var seated []string
	plan := fmt.Sprintf("enrollers = [%q]\n%s\n", strings.TrimSpace(n.read("enroller")), settings)
	for cell := 1; cell <= cells; cell++ {
		plan += fmt.Sprintf("[[cell]]\nname = \"c%02d\"\nrelays = [\n", cell)
		for _, seat := range "abc" {
			name := fmt.Sprintf("c%02d-%c", cell, seat)
			seated = append(seated, name)
			plan += fmt.Sprintf("  { name = %q, key = %q, addresses = [%q] },\n", name, n.initRelay(name), n.address(name))
		}
		plan += "]\n"
	}
	n.write("network.toml", plan)
	n.run("driftwood-root sign --dir root --plan network.toml --out v1.roster" + unattended)
	for _, name := range seated {
		n.startRelay(name)
	}
	return n
}

// enrol gives each of the network's first devices a folder of its name.
func (n *network) enrol(devices ...string) {
	for _, name := range devices {
		n.run("driftwood init --dir %[1]s --name %[1]s --out %[1]s.request", name)
	}
	n.run("driftwood-ops enrol --dir desk --roster v1.roster --patience 2m --out passes *.request" + unlocked)
	for _, name := range devices {
		n.run("driftwood join --dir %[1]s passes/%[1]s.pass --root %s", name, n.fingerprint)
	}
}

// roster names the newest roster's file.
func (n *network) roster() string { return fmt.Sprintf("v%d.roster", n.version) }

func (n *network) initRelay(name string) (key string) {
	return n.run("driftwood-relay init --dir %[1]s --name %[1]s --address %s --out %[1]s.relay", name, n.address(name))
}

func (n *network) startRelay(name string) {
	n.relays[name] = n.at(name).start("driftwood-relay run --dir %s --listen %s --roster %s", name, n.address(name), n.roster())
	n.awaitListener(n.address(name))
}

func (s *site) awaitListener(address string) {
	s.Helper()
	s.eventually(address+" listens", func() bool {
		conn, err := s.namespace.Dial(s.Context(), "tcp", address)
		return err == nil && conn.Close() == nil
	})
}

// destroy kills a relay and deletes its disk.
func (n *network) destroy(relay string) {
	n.relays[relay].kill()
	delete(n.relays, relay)
	n.run("rm -r %s", relay)
}

// burn gives a relay's seat to a new one, and waits until the cell is safe to burn again.
func (n *network) burn(old, replacement string) {
	n.Helper()
	n.initRelay(replacement)
	n.startRelay(replacement)
	n.version++
	n.run("driftwood-root burn --dir root %s --with %s.relay --out %s"+unattended, old, replacement, n.roster())
	n.run("driftwood-ops publish %s --wait", n.roster())
}

// renew signs the next roster, and publishes nothing.
func (n *network) renew(flags string) {
	n.Helper()
	n.version++
	n.run("driftwood-root renew --dir root --out %s %s"+unattended, n.roster(), flags)
}

// running names the relays that have been started and not destroyed.
func (n *network) running() []string { return slices.Sorted(maps.Keys(n.relays)) }

// The JSON fields that scripts may rely on.
type (
	deviceStatus struct {
		Name, Cell  string
		Version     int
		Expires     time.Time
		CanSend     bool `json:"can_send"`
		Connected   []string
		Undelivered int
	}
	incoming struct {
		Pos      int
		ID, From string
		Sent     time.Time
		Body     string
		Binary   []byte `json:"body_base64"`
	}
	outgoing    struct{ ID, To, State string }
	relayStatus struct {
		Name, Cell                  string
		Up, Ready, Settled, Removed bool
		Version, Devices, Queued    int
	}
)

func (s *site) status(device string) deviceStatus {
	s.Helper()
	status := objects[deviceStatus](s, "driftwood status --dir %s --json", device)[0]
	slices.Sort(status.Connected)
	return status
}

func (s *site) inbox(device string) []incoming {
	s.Helper()
	return objects[incoming](s, "driftwood inbox --dir %s --json", device)
}

func (s *site) outbox(device string) []outgoing {
	s.Helper()
	return objects[outgoing](s, "driftwood outbox --dir %s --json", device)
}

// awaitInbox checks that a running device receives exactly these bodies, in this order.
func (s *site) awaitInbox(device string, want ...string) {
	s.Helper()
	s.eventually(fmt.Sprintf("%s has %d messages", device, len(want)), func() bool { return len(s.inbox(device)) >= len(want) })
	var got []string
	inbox, first := s.inbox(device), 1
	if len(inbox) > 0 && strings.Contains(device, "-new") { // a replacement goes on above the old phone
		old := s.inbox(strings.Replace(device, "-new", "", 1))
		first = max(inbox[0].Pos, old[len(old)-1].Pos+1)
	}
	for i, m := range inbox {
		got = append(got, m.Body+string(m.Binary))
		if m.Pos != first+i {
			s.Errorf("message %d is at position %d", i+1, m.Pos)
		}
	}
	if !slices.Equal(got, want) {
		s.Fatalf("%s has %.60q, want %.60q", device, got, want)
	}
}

// awaitConnections waits until a device holds the newest roster and is connected to just these relays.
func (n *network) awaitConnections(device string, relays ...string) {
	n.Helper()
	n.eventually(fmt.Sprintf("%s holds v%d and is connected to %s", device, n.version, strings.Join(relays, ", ")), func() bool {
		status := n.status(device)
		return status.Version == n.version && slices.Equal(status.Connected, relays)
	})
}
