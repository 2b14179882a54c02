package relay_test

import (
	"reflect"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Its sender sends all of it again, which needs as much room once more.
func TestConvertedMailLeavesItsSenderTheWholeQuota(t *testing.T) {
	const quota = 200_000
	for _, limits := range []relay.Limits{{SenderBytes: quota}, {MailboxBytes: quota}} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: limits})
		to.Kill()
		first := from.Send(to, 100)
		n.AwaitSaved(sim.Soon, first)
		n.Run(sim.Soon)
		route := first.Letters[0].Sent.Route
		for _, r := range n.Relays {
			r.Kill()
			r.Disk.Edit(func(store *world.Store) {
				claims.Import(store, wire.Claim{Form: wire.Converted, Route: route, Date: 1, Blob: wire.Blob{Size: quota}}, from.Key, true, n.Time())
				for i := range wire.Date(50) {
					mailbox.Import(store, &wire.Letter{Form: wire.Converted, Route: route, Date: 1 + i, Seal: make([]byte, quota/50)})
				}
			})
		}
		for _, r := range n.Relays {
			r.Start()
		}
		n.AwaitSaved(minute, from.SendFile(to, quota/5), from.Send(to, 100))
	}
}

func TestABacklogThatACellHasLostComesQuicklyThroughAFullQuota(t *testing.T) {
	const quota, texts = 60_000, 100
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Devices: 12, Limits: relay.Limits{SenderBytes: quota}})
	n.Lossy = true
	var absent *sim.Device
	for _, d := range n.Devices {
		if d != to && d.Home()[0] == to.Home()[0] {
			absent = d
		}
	}
	to.Kill()
	absent.Kill()
	backlog := sim.SendSome(from, to, texts, 100)
	n.AwaitSaved(minute, backlog...)
	n.Run(10 * minute)
	for _, r := range to.Home() {
		r.LoseDisk()
	}
	for _, r := range to.Home() {
		r.Start()
	}
	sim.AwaitReason(n, wire.SenderQuota, sim.SendSome(from, absent, 30, 3000)...)
	backlog = append(backlog, sim.SendSome(from, to, 20, 100)...)
	n.Run(minute)
	uploads := sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if upload, ok := f.(*wire.Upload); ok && sender == from.Node && upload.Letter.To == to.Name {
			return 1
		}
		return 0
	})
	to.Start()
	n.AwaitReceived(minute, backlog...)
	if *uploads > 2*len(backlog) {
		t.Errorf("%d texts took %d uploads", len(backlog), *uploads)
	}
}

// entriesIn adds up the lengths of the maps and slices in a struct, and in the structs within it.
func entriesIn(v reflect.Value) (entries int) {
	for _, field := range v.Fields() {
		switch field.Kind() {
		case reflect.Map, reflect.Slice:
			entries += field.Len()
		case reflect.Struct:
			entries += entriesIn(field)
		}
	}
	return entries
}

func TestFilesThatWereDeliveredLeaveNothingInARelaysMemory(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	entriesAfter := func(files int) int {
		for range files {
			sim.AwaitFiles(n, sim.Soon, from.SendFile(to, 2000))
		}
		n.Run(11 * minute)
		table := reflect.ValueOf(n.Relays[0].Machine).Elem().FieldByName("claims").Elem()
		return entriesIn(table) + entriesIn(table.FieldByName("blobs").Elem()) + entriesIn(table.FieldByName("Mail").Elem())
	}
	if few, many := entriesAfter(5), entriesAfter(50); many > few+5 {
		t.Errorf("a relay has %d entries after 5 files, and %d after 50 more", few, many)
	}
}
