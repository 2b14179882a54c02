package endpoint_test

import (
	"maps"
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Mail that takes a new chain must still be known as delivered in the old one.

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

func wantNothingRetired(t *testing.T, d *sim.Device) {
	t.Helper()
	for key := range d.Disk.Table() {
		if key[0] == rows.RetiredTable {
			t.Errorf("%s still keeps a retired segment", d)
		}
	}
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
			startSalvaged(from, rows.CardTable, rows.StreamTable)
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
					if state := had.Outgoing().State; state != endpoint.Delivered || len(next.Gaps()) > 1 {
						t.Errorf("it is %v, and the gaps are %v", state, next.Gaps())
					}
					wantNothingRetired(t, from)
				})
			}
		}
	}
}

func TestASalvagedSenderGivesAReplacementWhatTheOldPhoneLacked(t *testing.T) {
	for kind, send := range kindsOfMail {
		for name, lost := range map[string][]byte{"card": {rows.CardTable}, "segments": {rows.CardTable, rows.OutSegmentTable}, "draft": nil} {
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
		"not fetched":                    {false, nil},
		"not fetched, segments are lost": {false, []byte{rows.OutSegmentTable}},
		"fetched":                        {true, nil},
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
			n.Await("the file to be delivered", 10*minute, func() bool { return file.Outgoing().State == endpoint.Delivered })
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
	wantNothingRetired(t, from)
}
