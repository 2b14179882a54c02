package bench

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/porttest"
)

// The phones are off, and each site hangs up on its callers.
func BenchmarkBridges(b *testing.B) {
	bin := b.TempDir()
	dt.Check(exec.Command("go", "build", "-o", bin, "../cmd/driftwood", "../cmd/driftwood-ops").Run())
	b.Setenv("PATH", bin)
	b.Run("small", func(b *testing.B) { timeBridges(b, 10, 9) })
	b.Run("fleet", func(b *testing.B) { timeBridges(b, 40_000, 300) })
}

func timeBridges(b *testing.B, people, sites int) {
	b.Chdir(b.TempDir())
	n := dt.Start(b, 2)
	dt.Check(errors.Join(os.Mkdir("desk", 0o700), os.Mkdir("requests", 0o700)))
	dt.Check(keyfile.Create(desk.KeyPath("desk"), keyfile.Enroller, n.Enroller, keyfile.Passphrase{Text: "pw"}))
	write("pw", []byte("pw"))
	write("v1.roster", n.Bundle.Bytes())
	staff := []byte("name,team\n")
	for i, name := range strings.Fields(names(people)) {
		staff = fmt.Appendf(staff, "%s,team%d\n", name, i/50)
		write("requests/"+name+".request", dt.Must(card.NewIdentity(name, rand.Reader)).Request())
	}
	write("staff.csv", staff)
	command(b, people, "driftwood-ops enrol requests --out passes"+unlocked)
	addBridges(b, bridges.FileIn("desk", n.Enroller), sites)
	office := n.Folder("office")
	inBackground(b, "driftwood", "run", "--dir", office)
	for ctx := dt.Context(b); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(office + "/local/api.sock"); err == nil {
			break
		}
	}

	through, plain := " --through "+office+unlocked, strings.Replace(unlocked, " --json", "", 1)
	command(b, people, "driftwood-ops bridges deal staff.csv"+through)
	command(b, people, "driftwood-ops bridges deal staff.csv"+through)
	command(b, sites, "driftwood-ops bridges"+through)
	command(b, 1, "driftwood-ops bridges link staff1 --fresh"+unlocked)
	command(b, 1, "driftwood-ops bridges link office --qr office.png"+plain)
	hosts := dt.Must(bridges.FileIn("desk", n.Enroller).Read()).Knew("staff2")
	command(b, 1, "driftwood-ops bridges retire "+hosts[0]+" --through "+office+plain)
	command(b, 0, "driftwood-ops bridges shut "+hosts[0]+plain)
	command(b, 0, "driftwood-ops bridges import --from desk --from-passphrase-file pw --dir desk --passphrase-file pw")
	write("new.request", dt.Must(card.NewIdentity("staff2", rand.Reader)).Request())
	command(b, 1, "driftwood-ops enrol --replace --yes new.request"+unlocked)
}

// addBridges writes the ledger itself, since each command would spend a second on the passphrase.
func addBridges(b *testing.B, file bridges.File, count int) {
	var gates []bridges.Gate
	for i := range max(count/10, 3) {
		said := inBackground(b, "driftwood-ops", "gate", "--roster", "v1.roster", "--listen", "127.0.0.1:0", "--dir", fmt.Sprint("gate", i))
		gates = append(gates, dt.Must(bridges.ParseGate(dt.Must(said.ReadString('\n')))))
	}
	dt.Must(file.Update(func(l *bridges.Ledger) error {
		for i := range count {
			site := porttest.Listen(b)
			go func() {
				for conn, err := site.Accept(); err == nil; conn, err = site.Accept() {
					conn.Close()
				}
			}()
			dt.Must(l.Add(site.Addr().String(), gates[i%len(gates)], false))
		}
		return nil
	}))
	last := dt.Must(file.Read()).Pool(bridges.New)[0]
	write("gate.url", []byte(last.Gate.URL()))
	report(b, 0, "driftwood-ops bridges add", func() int {
		dt.Check(exec.Command("driftwood-ops", "bridges", "add", last.Host, "--gate", "gate.url", "--dir", "desk", "--roster", "v1.roster", "--passphrase-file", "pw").Run())
		return 0
	})
}

func inBackground(b *testing.B, program string, args ...string) (output *bufio.Reader) {
	cmd := exec.CommandContext(b.Context(), program, args...)
	output = bufio.NewReader(dt.Must(cmd.StdoutPipe()))
	dt.Check(cmd.Start())
	b.Cleanup(func() { cmd.Wait() })
	return output
}
