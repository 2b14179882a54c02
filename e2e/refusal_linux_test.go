package e2e

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

func TestBadInputIsRefusedAndNothingIsLost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal")
	n.run("driftwood send --dir amina bilal 'saved before' --id first")

	n.refusesWrongPlans()
	n.refusesWrongBurns()
	// No refusal has used up a version.
	n.renew("")
	n.refusesDamagedRosters()
	n.run("driftwood-ops publish v2.roster --wait")

	n.refuse(1, "bilal", "driftwood join --dir amina passes/bilal.pass")
	n.refusesWrongSends() // with no daemon
	gossip := n.ip("amina") + ":7444"
	n.start("driftwood run --dir amina --gossip-listen %s", gossip)
	n.awaitConnections("amina", n.running()...)
	n.refusesWrongSends()
	for _, address := range []string{gossip, n.address("c01-a"), n.address("c01-b"), n.address("c01-c")} {
		n.hangsUpOnGarbage(address)
	}

	n.refuse(1, "c01-a", "driftwood-relay run --dir c01-a --listen "+n.ip("spare")+":7443") // in use
	n.run("driftwood init --dir other --name amina --out other.request")
	n.refuse(1, "--replace", "driftwood-ops enrol --dir desk --roster v2.roster --out passes other.request"+unlocked)

	for _, relay := range n.relays {
		relay.kill()
	}
	n.refuse(4, "stays in the outbox", "driftwood send --dir amina bilal 'queued in the dark' --timeout 1s")
	for _, name := range n.running() {
		n.startRelay(name)
	}
	n.start("driftwood run --dir bilal")
	n.awaitInbox("bilal", "saved before", "queued in the dark")
}

func (n *network) refusesWrongPlans() {
	plan := n.read("network.toml")
	lines := strings.SplitAfter(plan, "\n")
	third := lines[len(lines)-3]
	for cause, wrong := range map[string]string{
		"3 relays": strings.Replace(plan, third, "", 1),
		"adresses": strings.Replace(plan, "addresses", "adresses", 1),
		"c01-c":    strings.Replace(plan, `"c01-a"`, `"c01-c"`, 1),
		"key":      strings.Replace(plan, `key = "`, `key = "x`, 1),
		"PORT":     strings.Replace(plan, ":7443", "", 1),
		"line":     strings.TrimSuffix(plan, "},\n]\n"),
	} {
		n.write("wrong.toml", wrong)
		n.refuse(1, cause, "driftwood-root sign --dir root --plan wrong.toml --out wrong.roster"+unattended)
	}
}

func (n *network) refusesWrongBurns() {
	n.initRelay("c01-d")
	n.write("guess", "not the passphrase\n")
	const burn = "driftwood-root burn --dir root --out wrong.roster "
	n.refuse(1, "c01-x", burn+"c01-x --with c01-d.relay"+unattended)
	n.refuse(1, "c01-a", burn+"c01-b --with c01-a.relay"+unattended)
	n.refuse(1, "passphrase", burn+"c01-b --with c01-d.relay --yes --passphrase-file guess")
	n.refuse(1, "nothing", "echo n | "+burn+"c01-b --with c01-d.relay"+unlocked)
	if n.exists("wrong.roster") {
		n.Error("a refused command wrote a roster")
	}
}

func (n *network) refusesDamagedRosters() {
	whole := n.read("v2.roster")
	for _, damaged := range []string{"", whole[:len(whole)/2], whole[:len(whole)-20], strings.Replace(whole, ":7443", ":7444", 1)} {
		n.write("damaged.roster", damaged)
		for _, command := range []string{
			"driftwood-root show", "driftwood-ops publish", "driftwood-ops status --roster", "driftwood roster import --dir amina",
			"driftwood-relay run --dir c01-d --listen " + n.address("c01-d") + " --roster",
		} {
			n.refuse(1, "damaged.roster", command+" damaged.roster")
		}
	}
	if status := n.status("amina"); status.Version != 1 || !status.CanSend {
		n.Errorf("after damaged rosters: %+v", status)
	}
}

func (n *network) refusesWrongSends() {
	n.refuse(1, "nobody", "driftwood send --dir amina nobody hello")
	n.refuse(2, "../bilal", "driftwood send --dir amina ../bilal hello")
	n.refuse(1, "8 MiB", "driftwood send --dir amina bilal </dev/zero")
	n.refuse(1, "8 MiB", "head -c $((8 * 1024 * 1024 + 1)) /dev/zero >large; driftwood send --dir amina bilal <large")
	n.refuse(1, "id was used before", "driftwood send --dir amina bilal 'another body' --id first")
	n.run("driftwood send --dir amina bilal 'saved before' --id first")
	if outbox := n.outbox("amina"); len(outbox) != 1 {
		n.Errorf("refused and repeated sends left an outbox of %+v", outbox)
	}
}

func (n *network) hangsUpOnGarbage(address string) {
	noise := make([]byte, 64<<10)
	rand.Read(noise)
	const handshakeRecord = "\x16\x03\x01\x00\x40"
	for _, garbage := range []string{"GET / HTTP/1.1\r\n\r\n", string(noise), handshakeRecord + strings.Repeat("\x00", 64)} {
		conn, err := net.Dial("tcp", address)
		n.must(err)
		conn.SetDeadline(time.Now().Add(patience))
		io.WriteString(conn, garbage)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			n.Errorf("%s kept a connection that began with %.20q", address, garbage)
		}
		conn.Close()
	}
}
