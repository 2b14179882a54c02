//go:build long

package endpoint_test

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The run goes on past the month, until the trees are as large as they get. Each hour's steps are played in its first
// minute, and then all machines sleep. That leaves grants less time than they would really have.
func TestAMonthOfEverydayMailIsProtected(t *testing.T) {
	const devices, lettersADay, month, length = 200, 75, 30 * day, 34 * day
	w, err := workload.Generate("everyday", workload.Options{Seed: *sim.FirstSeed, Devices: devices, Rate: devices * lettersADay / day.Seconds(), Duration: length})
	kvtest.Must(t, err)
	n := sim.New(t, sim.Config{Seed: *sim.FirstSeed, Cells: 1, Devices: devices})
	for _, d := range n.Devices {
		d.Unwatched = true
	}
	for _, absent := range w.StartOffline {
		n.Devices[absent].Kill()
	}
	var messages, protected, mailBytes, keyBytes int
	sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
		_, up := from.Role.(*sim.Device)
		_, down := to.Role.(*sim.Device)
		_, isAnswer := f.(*wire.Acknowledge)
		switch {
		case (!up && !down) || n.Elapsed() > month:
		case sim.OfKeyLetter(f):
			keyBytes += cost(f)
		case isMail(f) || isAnswer:
			mailBytes += cost(f)
		}
		return 0
	})
	steps := w.Steps
	for hour := time.Duration(0); hour < length; hour += time.Hour {
		for ; len(steps) > 0 && steps[0].At() < hour+time.Hour; steps = steps[1:] {
			step := steps[0]
			n.After((step.At()-hour)/60, func() { playStep(n, step) })
		}
		if hour%(3*day) == 0 {
			n.Renew()
			n.Publish()
		}
		n.Run(minute)
		n.Skip(time.Hour - minute)
	}
	unprotected := make(map[wire.ID]bool)
	for _, l := range n.Letters {
		if l.Ref.Date.Time().Before(world.Epoch.Add(month)) {
			unprotected[l.Ref.ID] = unprotected[l.Ref.ID] || l.Sent.Form != wire.Ticked
		}
	}
	for _, open := range unprotected {
		messages++
		if !open {
			protected++
		}
	}
	t.Logf("%d of %d messages are protected; %d asks and %d grants took %d bytes beside %d of mail", protected, messages, n.Asks, n.Grants, keyBytes, mailBytes)
	if messages < devices*lettersADay*25 || protected*100 < messages*95 {
		t.Error("that is too few")
	}

	perDay := func(d *sim.Device) float64 { return float64(d.Status().InboxPos) / (length.Hours() / 24) }
	usual := slices.MinFunc(n.Devices, func(a, b *sim.Device) int {
		return cmp.Compare(math.Abs(perDay(a)-lettersADay), math.Abs(perDay(b)-lettersADay))
	})
	for _, d := range []*sim.Device{usual, n.Devices[0]} {
		size := keysOnDisk(t, d)
		t.Logf("%s gets %.1f letters a day, and its keys take %d bytes", d, perDay(d), size)
		if d == usual && size > 5e6 {
			t.Error("that is too many")
		}
	}
}

func playStep(n *sim.Network, step workload.Step) {
	if step.Op == workload.Send {
		from := n.Devices[step.From]
		from.Do(func() {
			from.Endpoint.Send(n.Devices[step.To].Identity.Name, make([]byte, step.Size), "", func(report.Outgoing, error) {})
		})
		return
	}
	for _, number := range step.Devices.List {
		if step.Op == workload.Online {
			n.Devices[number].Start()
		} else {
			n.Devices[number].Kill()
		}
	}
}

// keysOnDisk is the size of a real store that has just the device's rows of keys.
func keysOnDisk(t *testing.T, d *sim.Device) int64 {
	var writes []kv.Write
	for key, value := range d.Disk.Table() {
		if key[0] >= rows.GrantTable && key[0] <= rows.CalendarTable {
			writes = append(writes, kv.Write{Key: []byte(key), Value: value})
		}
	}
	path := filepath.Join(t.TempDir(), "mail.db")
	kvtest.Must(t, sqlitekv.Create(path, sqlitekv.Options{Expendable: rows.Expendable}, func(db *sqlitekv.DB) error { return db.Commit(writes) }))
	file, err := os.Stat(path)
	kvtest.Must(t, err)
	return file.Size()
}
