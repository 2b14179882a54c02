package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

func TestSuccessionWinsBackDevicesFromAThief(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "bilal", "chen")
	recovery := httptest.NewServer(http.FileServer(http.Dir(filepath.Join(n.dir, "www"))))
	defer recovery.Close()

	// A planned rotation adds the recovery address. It is the new root that is stolen.
	n.succeed("root1", "--key s1.key --key s2.key --recovery "+recovery.URL+"/tideline.roster", roster.Window+1)
	n.run("driftwood-ops publish %s --wait", n.roster())
	n.start("driftwood run --dir amina")
	bilal := n.start("driftwood run --dir bilal")
	honest, good := n.running(), n.version
	n.awaitConnections("amina", honest...)
	n.awaitConnections("bilal", honest...)

	thieves := n.steal("root1")
	n.run("driftwood roster import --dir amina %s", n.roster())
	n.run("driftwood roster import --dir bilal %s", n.roster())
	stolen, err := roster.Parse([]byte(n.read(n.roster())))
	n.must(err)
	for _, name := range honest { // the command would refuse the date, and a thief need not use it
		_, err := ops.Client{Patience: time.Minute}.Publish(t.Context(), stolen, n.address(name))
		if !errors.Is(err, ops.ErrIndirect) { // it takes the roster, which gives it no seat
			t.Fatalf("handing it to %s: %v", name, err)
		}
	}
	n.awaitConnections("amina", thieves...)
	n.awaitConnections("bilal", thieves...)
	bilal.kill()
	// The thief's relays run our program, which would fetch the news and pass it on.
	for _, name := range thieves {
		n.relays[name].kill()
	}

	n.version = good
	n.succeed("root2", "--key root1-heir.key", 2*roster.Window+1)
	backAndSending := func(device string) {
		n.awaitConnections(device, honest...)
		n.run("driftwood send --dir %[1]s chen 'from %[1]s'", device)
	}

	// Only the recovery address has the news, and the honest relays find it there too.
	n.run("mkdir www && cp %s www/tideline.roster", n.roster())
	backAndSending("amina")

	// Now only a neighbour has it. That neighbour slept through both successions.
	recovery.Close()
	for _, name := range thieves {
		n.start("driftwood-relay run --dir %s --listen %s", name, n.address(name))
	}
	n.start("driftwood run --dir chen --gossip-listen %s", n.address("chen"))
	n.awaitConnections("chen", honest...) // or bilal may hand it the thief's roster first, and nobody has the news
	n.start("driftwood run --dir bilal --neighbour %s", n.address("chen"))
	backAndSending("bilal")
	n.awaitInbox("chen", "from amina", "from bilal")
}

// succeed replaces the root with one in a new folder, whose only successor is DIR-heir.key.
func (n *network) succeed(dir, flags string, version int) {
	n.Helper()
	from, heir := n.roster(), n.run("driftwood-root keygen --out %s-heir.key"+unlocked, dir)
	n.version = version
	n.run("driftwood-root succeed --dir %s --from %s --successor %s --out %s %s"+unattended, dir, from, heir, n.roster(), flags)
}

// steal signs the last version of a root's range, dated 2100, and runs the relays that it lists.
func (n *network) steal(dir string) (relays []string) {
	n.Helper()
	root, err := keyfile.Load(filepath.Join(n.dir, dir, "root.key"), keyfile.Root, passphrase)
	n.must(err)
	good, err := roster.Parse([]byte(n.read(n.roster())))
	n.must(err)

	r := good.Roster.Clone()
	r.Version = (good.Head().Generation+1)*roster.Window - 1
	r.Issued = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	r.Expires, r.Cells = r.Issued.Add(good.Head().MaxLife), []roster.Cell{{Name: "den"}}
	for seat := range 3 {
		name := fmt.Sprint("thief", seat)
		n.initRelay(name)
		r.Cells[0].Relays[seat], err = signer.ParseRelay([]byte(n.read(name + ".relay")))
		n.must(err)
		relays = append(relays, name)
	}
	stolen, err := roster.Sign(good.Records, &r, root)
	n.must(err)
	n.version = int(r.Version)
	n.write(n.roster(), string(stolen.Bytes()))
	for _, name := range relays {
		n.startRelay(name)
	}
	return relays
}
