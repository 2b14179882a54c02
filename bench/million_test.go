package bench

import (
	"crypto/rand"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/console"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var (
	sectorNames = flag.Int("names", 1_000_000, "how many names the Sector benchmarks enrol, at 10,000 a cell")
	sectorEnds  = flag.Int("ends", 0, "how many of them BenchmarkSectorReplacement revokes")
)

// sector starts a cell for each 10,000 names. Relays reach only their own cell, since a full mesh of 300 would
// need more sockets than one process may have.
func sector(b *testing.B) (*opstest.Network, ops.Client) {
	n := opstest.NewApart(b, max(*sectorNames/10_000, 1))
	client := ops.Client{Key: n.Enroller, Patience: opstest.Patience}
	opstest.Eventually(b, "the relays are ready", func() bool {
		_, err := client.Devices(b.Context(), n.Bundle)
		return err == nil
	})
	return n, client
}

func staffRequests() []*card.Request {
	keys := *dt.Must(card.NewIdentity("staff", rand.Reader)).Public()
	var requests []*card.Request
	for keys.Name = range strings.FieldsSeq(names(*sectorNames)) {
		requests = append(requests, new(keys))
	}
	return requests
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// BenchmarkSectorReplacement gives one cell all that it would hold in the whole network, and burns one of its relays.
func BenchmarkSectorReplacement(b *testing.B) {
	n, client := sector(b)
	r := n.Bundle.Roster
	for name, relay := range n.Relays {
		if !strings.HasPrefix(name, "c01-") {
			relay.Stop()
		}
	}
	var records []*card.Card
	for i, request := range staffRequests() {
		if i < *sectorEnds || slices.Contains(r.Keepers(request.Name), 0) {
			records = append(records, card.Issue(r.Network, n.Enroller, request, 1))
		}
		if i < *sectorEnds {
			records = append(records, card.Revoke(r.Network, n.Enroller, records[len(records)-1], 2))
		}
	}
	dt.Check(opstest.Give(b.Context(), client, n.Bundle, r.Cells[0].Relays[:], records))
	held, before := len(records), heap()
	next := n.Burn("c01-b")
	fresh := n.Relays["c01-b2"]
	began := time.Now()
	for _, name := range []string{"c01-b2", "c01-a", "c01-b", "c01-c"} {
		n.Relays[name].Status(b, next)
	}
	opstest.Eventually(b, "it delivers", func() bool { s := fresh.Status(b, next); return s.Ready && !s.LacksRecords })
	b.ReportMetric(time.Since(began).Seconds(), "s-to-deliver")
	opstest.Eventually(b, "it has its cards", func() bool { return !fresh.Status(b, next).LacksCards })
	b.ReportMetric(time.Since(began).Seconds(), "s-to-all-cards")
	if got, want := fresh.Status(b, next).Cards, n.Relays["c01-a"].Status(b, next).Cards; got != want {
		b.Fatalf("it has %d of %d names", got, want)
	}
	b.ReportMetric(float64(held), "records")
	b.ReportMetric(float64(heap()-before)/1e6, "heap-MB")
	began = time.Now()
	counts, _ := client.Count(b.Context(), next, wire.CensusRequest{Burn: next.Roster.Version}) // the other cells are down
	b.ReportMetric(time.Since(began).Seconds(), "s-to-count")
	b.ReportMetric(float64(counts.Devices), "counted")
	fresh.Stop()
	n.Resume(fresh) // which writes its log into tables
	fresh.Status(b, next)
	fresh.Stop()
	b.ReportMetric(float64(fresh.DiskBytes())/1e6, "disk-MB")
}

// BenchmarkSectorCommands times the desk's commands.
func BenchmarkSectorCommands(b *testing.B) {
	bin := b.TempDir()
	dt.Check(exec.Command("go", "build", "-o", bin, "../cmd/driftwood-ops").Run())
	b.Setenv("PATH", bin)
	b.Setenv("DRIFTWOOD_PATIENCE", opstest.Patience.String()) // 300 relays that count at once share a few cores here
	b.Chdir(b.TempDir())
	n, client := sector(b)
	staff := *sectorNames
	dt.Check(os.Mkdir("desk", 0o700))
	dt.Check(keyfile.Create(desk.KeyPath("desk"), keyfile.Enroller, n.Enroller, keyfile.Passphrase{Text: "pw"}))
	write("pw", []byte("pw"))
	write("v1.roster", n.Bundle.Bytes())
	write("stayers.csv", []byte("name\n"+names(staff-100)))
	office := dt.Must(desk.Open("desk", n.Enroller, client))
	report(b, staff, "enrolling, without the files of requests and passes", func() (enrolled int) {
		for batch := range slices.Chunk(staffRequests(), 250_000) {
			for _, outcome := range dt.Must(office.Enrol(b.Context(), n.Bundle, batch, desk.Leave{})) {
				dt.Check(outcome.Err)
				enrolled++
			}
		}
		return enrolled
	})
	write("late.request", dt.Must(card.NewIdentity("late", rand.Reader)).Request())
	command(b, 1, "driftwood-ops enrol late.request --out passes"+unlocked)
	command(b, 1, "driftwood-ops withdraw late"+unlocked)
	command(b, 1, "driftwood-ops revoke late"+unlocked)
	command(b, 100, "driftwood-ops leavers --revoke --yes --count 100 stayers.csv"+unlocked)
	command(b, 101, "driftwood-ops revocations"+unlocked)
	command(b, len(n.Relays), "driftwood-ops status"+flags)
	command(b, 1, "driftwood-ops devices --count"+unlocked)
	command(b, staff-100, "driftwood-ops devices"+unlocked)
	command(b, 1, "driftwood-ops republish"+unlocked)
	command(b, 1, "driftwood-ops adopt"+unlocked)
	write("v1.roster", n.Burn("c01-b").Bytes())
	command(b, 1, "driftwood-ops publish --yes --json --dir desk v1.roster")
	command(b, 1, "driftwood-ops evidence --count c01-b"+unlocked)
	command(b, staff+1, "driftwood-ops evidence c01-b"+unlocked)

	page := console.New(client)
	var watching sync.WaitGroup
	b.Cleanup(watching.Wait)
	watching.Go(func() { page.Watch(b.Context(), n.Bundle) })
	get := func(path string) string {
		answer := httptest.NewRecorder()
		page.ServeHTTP(answer, httptest.NewRequest("GET", path, nil))
		return answer.Body.String()
	}
	counted := fmt.Sprint(" of ", staff-100, "<")
	report(b, 1, "the console's first count", func() int {
		opstest.Eventually(b, "the console has counted", func() bool { return strings.Contains(get("/"), counted) })
		return 1
	})
	report(b, 1, "the console's page", func() int { return strings.Count(get("/"), counted) })
	sought := fmt.Sprint("staff", staff-101)
	report(b, 1, "the console's search", func() int {
		opstest.Eventually(b, "the console has searched", func() bool {
			return strings.Contains(get("/?find="+sought), "Mail waiting</th></tr>\n    <tr><td class=\"name\">"+sought+"<")
		})
		return 1
	})
}
