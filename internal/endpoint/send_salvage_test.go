package endpoint_test

import (
	"maps"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

var kindsOfMail = map[string]func(from, to *sim.Device) *sim.Message{
	"text":       func(from, to *sim.Device) *sim.Message { return from.Send(to, 100) },
	"large body": func(from, to *sim.Device) *sim.Message { return from.Send(to, 10_000) },
	"file":       func(from, to *sim.Device) *sim.Message { return from.SendFile(to, 3000) },
}

// startSalvaged starts a device that has lost all the rows of some tables.
func startSalvaged(d *sim.Device, lost ...byte) {
	backup := d.Snapshot()
	for _, table := range lost {
		maps.DeleteFunc(backup.Disk.Table(), func(key string, _ []byte) bool { return key[0] == table })
	}
	backup.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1}
	d.Restore(backup)
}

func TestASalvagedSenderRepeatsNothingToAReplacement(t *testing.T) {
	orders := map[string]func(n *sim.Network, from, to *sim.Device) *sim.Device{
		"replaced first": func(n *sim.Network, from, to *sim.Device) *sim.Device {
			next := replace(n, to)
			startSalvaged(from)
			return next
		},
		"replaced first, and the card is lost": func(n *sim.Network, from, to *sim.Device) *sim.Device {
			next := replace(n, to)
			startSalvaged(from, rows.CardTable, rows.AddresseeTable)
			return next
		},
		"salvaged first, twice": func(n *sim.Network, from, to *sim.Device) *sim.Device {
			to.Kill()
			for range 2 {
				from.Kill()
				startSalvaged(from)
				n.Run(minute)
			}
			return replace(n, to)
		},
	}
	for kind, send := range kindsOfMail {
		for order, salvageAndReplace := range orders {
			for behind, count := range map[string]int{"alone": 0, "with mail behind it": 2} {
				t.Run(kind+", "+order+", "+behind, func(t *testing.T) {
					n, from, to := sim.Script(t, sim.Config{Cells: 2})
					to.Kill()
					had := send(from, to)
					takeWhileAway(n, from, to, had)
					to.Kill()
					cut := n.Confine(from)
					from.Start()
					owed := sim.SendSome(from, to, count, 100)
					n.Run(second)
					from.Kill()
					cut.Heal()
					next := salvageAndReplace(n, from, to)
					n.Run(5 * minute)
					owed = append(owed, from.Send(next, 100))
					n.Settle()
					sim.WantInbox(t, next, owed...)
					if state := had.Outgoing().State; state != report.Delivered || len(next.Gaps()) > 1 {
						t.Errorf("it is %v, and the gaps are %v", state, next.Gaps())
					}
					wantNothingWaiting(t, from)
				})
			}
		}
	}
}

func TestASalvagedSenderGivesAReplacementWhatTheOldPhoneLacked(t *testing.T) {
	for kind, send := range kindsOfMail {
		for name, lost := range map[string][]byte{"card": {rows.CardTable}, "letter": {rows.CardTable, rows.SealedTable}, "progress": {rows.WaitingTable}, "dates": {rows.AddresseeTable}} {
			t.Run(kind+", without its "+name, func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				sim.AwaitDelivered(n, from.Send(to, 100))
				to.Kill()
				owed := send(from, to)
				n.AwaitSaved(minute, owed)
				n.Run(second)
				from.Kill()
				next := replace(n, to)
				startSalvaged(from, lost...)
				n.Settle()
				sim.WantInbox(t, next, owed)
			})
		}
	}
}

// The old phone has the letter, so only its claim is left in the sender's stream.
func TestASalvagedSenderFollowsAFileToAReplacement(t *testing.T) {
	for name, c := range map[string]struct {
		fetched bool
		lost    []byte
	}{
		"not fetched":                       {false, nil},
		"not fetched, its progress is lost": {false, []byte{rows.WaitingTable}},
		"fetched, its progress is lost":     {true, []byte{rows.WaitingTable}},
		"fetched":                           {true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			sim.Radio(to, 128, second/5)
			file := from.SendFile(to, 4*sim.PhotoSize)
			n.AwaitSaved(minute, file)
			n.AwaitReceived(minute, file)
			n.Run(10 * second)
			from.Kill()
			want := []*sim.Message{file}
			if c.fetched {
				sim.AwaitFiles(n, 5*minute, file)
				n.Run(minute)
				want = nil
			}
			next := replace(n, to)
			startSalvaged(from, c.lost...)
			n.Await("the file to be delivered", 10*minute, func() bool { return file.Outgoing().State == report.Delivered })
			sim.WantInbox(t, next, want...)
		})
	}
}

func TestASenderRestoredBetweenTwoReplacementsRepeatsNoText(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	backup := sim.BackUpAndRestart(from)
	second := replace(n, to)
	sim.AwaitDelivered(n, text)
	n.Run(minute)
	second.Kill()
	from.Restore(backup)
	n.Run(minute)
	later := from.Send(second, 100)
	n.AwaitSaved(minute, later)
	third := replace(n, second)
	n.Settle()
	sim.WantInbox(t, third, later)
	wantNothingWaiting(t, from)
}

func wantNothingWaiting(t *testing.T, d *sim.Device) {
	t.Helper()
	for key := range d.Disk.Table() {
		if key[0] == rows.WaitingTable || key[0] == rows.SealedTable {
			t.Errorf("%s still keeps a row of a delivered message", d)
		}
	}
}

// The new phone is owed what the salvage lost, and nothing else.
func TestABackupFromBeforeASalvageRepeatsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		table byte
		row   int // the one that is lost, from the table's end
		owed  []int
	}{
		"no damage":              {},
		"the last text's letter": {rows.SealedTable, 1, nil},
		"the second's progress":  {rows.WaitingTable, 3, nil},
		"the second's row":       {rows.OutboxTable, 3, []int{1}},
		"the first's row":        {rows.OutboxTable, 4, []int{0}},
		"the name's dates":       {rows.AddresseeTable, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			acquainted(n, from, to)
			texts, _, cut := queueOffline(n, from, to)
			texts = append(texts, sim.SendSome(from, to, 2, 100)...)
			backup := sim.BackUpAndRestart(from)
			from.Kill()
			damaged := from.Snapshot()
			var keys []string
			for key := range damaged.Disk.Table() {
				if key[0] == c.table {
					keys = append(keys, key)
				}
			}
			slices.Sort(keys)
			if c.row > 0 {
				delete(damaged.Disk.Table(), keys[len(keys)-c.row])
			}
			damaged.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1}
			from.Unwatched, to.Unwatched = true, true
			from.Restore(damaged)
			cut.Heal()
			n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
			var owed []*sim.Message
			for _, i := range c.owed {
				owed = append(owed, texts[i])
			}
			if got := restoreForReplacement(t, n, from, to, backup); !slices.Equal(got, owed) {
				t.Errorf("the new phone has %v, want %v", got, owed)
			}
		})
	}
}
