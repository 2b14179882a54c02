package merge_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/merge"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

const segments, letters = 4, 4

// play has each step store or acknowledge one letter, and returns the disk and what it then holds.
func play(l *relaytest.Lone, blank *world.Disk, steps []byte) (*world.Disk, [segments]wire.Holding) {
	l.Machine.Kill()
	l.Machine.Disk = blank.Clone()
	l.Restart()
	for _, step := range steps {
		from, seq, to := int(step%segments), 1+int(step/segments%letters), relaytest.Card(9, 1)
		l.Machine.Do(func() {
			anchor := relaytest.Ack(from, 9, 1, 0)
			opening := &wire.Opening{Header: wire.Header{To: to.Name, ToKey: to.KeyID(), Index: 1, Anchor: anchor.Token}}
			seg := l.Mail.Segment(anchor.Segment)
			if seg == nil {
				seg = l.Mail.Draft(anchor.Segment, &opening.Header, relaytest.Card(from, 1))
			}
			defer seg.Release()
			if step >= 200 {
				seg.TakeAck(opening, relaytest.Ack(from, 9, 1, seq))
			} else if !seg.Covered().Has(seq) {
				seg.Add(opening, &wire.OldLetter{Seq: seq, Body: []byte{byte(from), byte(seq)}})
			}
		})
	}
	l.World.Run(2 * time.Second) // for the disk
	return l.Machine.Disk, holdings(l)
}

func holdings(l *relaytest.Lone) (all [segments]wire.Holding) {
	for from := range all {
		all[from] = l.Holding(relaytest.Ack(from, 9, 1, 0).Segment)
	}
	return all
}

// run stops after so many steps, as a crash would.
func run(t *testing.T, into, from *world.Disk, steps int) {
	into.Edit(func(target *world.Store) {
		from.Edit(func(source *world.Store) {
			job, err := merge.New(merge.Disk{Store: target, Files: into.Files()}, merge.Disk{Store: source, Files: from.Files()}, stamps.Note{})
			for done := false; !done && err == nil && steps > 0; steps-- {
				done = job.Step()
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	})
}

func FuzzMerge(f *testing.F) {
	for crashAfter := range uint8(5) {
		f.Add([]byte{0, 4, 8, 1, 5, 209, 2}, []byte{12, 212, 1, 5, 9, 3, 7, 211}, crashAfter)
	}
	f.Fuzz(func(t *testing.T, onVolume, onStandIn []byte, crashAfter uint8) {
		l := relaytest.New(t)
		blank := l.Machine.Disk.Clone()
		volume, one := play(l, blank, onVolume)
		standIn, other := play(l, blank, onStandIn)
		l.Machine.Kill()
		run(t, volume, standIn, int(crashAfter%5))
		l.Machine.Disk = volume.Clone()
		l.Restart() // half a merge must load too
		l.Machine.Kill()
		run(t, volume, standIn, 100)
		l.Machine.Disk = volume
		l.Restart()
		for from, got := range holdings(l) {
			acked := max(one[from].Acked, other[from].Acked)
			if got.Acked != acked || got.Held != (one[from].Held|other[from].Held)&^wire.UpTo(acked) {
				t.Fatalf("%+v and %+v have become %+v", one[from], other[from], got)
			}
			if got.Covered() == 0 {
				continue
			}
			l.Machine.Do(func() {
				seg := l.Mail.Segment(got.Segment)
				for seq := 1; seq <= letters; seq++ {
					if stored := seg.ReadLetter(seq, new(wire.OldLetter)); stored != got.Held.Has(seq) {
						t.Fatalf("of %+v, letter %d is stored: %v", got, seq, stored)
					}
				}
				if (seg.Bytes() == 0) != (got.Held == 0) || got.Ack != relaytest.Ack(from, 9, 1, acked) {
					t.Fatalf("%+v has %d bytes", got, seg.Bytes())
				}
			})
		}
	})
}
