package merge_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/merge"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

const senders, letters = 4, 4

type mail [senders][letters]*relaytest.Letter

// A state is what a store has of one letter.
type state struct{ waits, answered bool }

func compose(l *relaytest.Lone) (all mail) {
	for from := range all {
		var after *relaytest.Letter
		for i := range all[from] {
			after = l.NewLetter(relaytest.Card(from, 1), relaytest.Card(9, 1), after, 0)
			all[from][i] = after
		}
	}
	return all
}

// play has each step store or acknowledge one letter, and returns the disk and what it then holds.
func play(l *relaytest.Lone, blank *world.Disk, all mail, steps []byte) (*world.Disk, [senders][letters]state) {
	l.Machine.Kill()
	l.Machine.Disk = blank.Clone()
	l.Restart()
	for _, step := range steps {
		if letter := all[step%senders][step/senders%letters]; step >= 200 {
			l.Acknowledge(letter)
		} else if step < 96 || !addYoung(l, letter) {
			l.Add(letter)
		}
	}
	l.World.Run(2 * time.Second)   // for the disk
	disk := l.Machine.Disk.Clone() // before a look at the letters ages them
	return disk, states(l, all)
}

// An idleReader lets letters stay young for good.
type idleReader struct{}

func (idleReader) Arrived(*mailbox.Queue, mailbox.Entry, *wire.Letter) {}
func (idleReader) Overdue(wire.Ref)                                    {}
func (idleReader) SpareCopy(wire.Ref)                                  {}
func (idleReader) CopyAfterAll(*mailbox.Queue, mailbox.Entry)          {}
func (idleReader) Removed(*mailbox.Queue, mailbox.Entry)               {}
func (idleReader) Resume(*mailbox.Queue)                               {}
func (idleReader) TakeYoung(*mailbox.Young, bool) bool                 { return true }
func (idleReader) YoungAcked(*mailbox.Young)                           {}
func (idleReader) Aged(*mailbox.Queue, *mailbox.Young)                 {}

func addYoung(l *relaytest.Lone, letter *relaytest.Letter) (young bool) {
	l.Machine.Do(func() {
		l.Mail.Open(letter.Place().To, idleReader{})
		l.Mail.KeepSender(letter.Sender)
		_, young = l.Mail.AddYoung(&letter.Letter, letter.Ref, letter.Sender, node.Origin{}, false)
	})
	return young
}

func states(l *relaytest.Lone, all mail) (found [senders][letters]state) {
	for from := range all {
		for i, letter := range all[from] {
			found[from][i] = state{l.Mail.Holds(letter.Place()), l.Mail.AnswerTo(letter.Place()) != nil}
		}
	}
	return found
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
	for crashAfter := range uint8(10) {
		f.Add([]byte{0, 4, 8, 1, 5, 209, 2}, []byte{12, 212, 1, 5, 9, 3, 7, 211}, crashAfter)
		f.Add([]byte{0, 4, 209, 98}, []byte{2, 208, 99}, 2*crashAfter) // each ends with a young letter
		f.Add([]byte{209, 98}, []byte{210, 97}, 2*crashAfter)          // which the other has answered
	}
	f.Fuzz(func(t *testing.T, onVolume, onStandIn []byte, crashAfter uint8) {
		l := relaytest.New(t)
		blank, all := l.Machine.Disk.Clone(), compose(l)
		volume, one := play(l, blank, all, onVolume)
		standIn, other := play(l, blank, all, onStandIn)
		l.Machine.Kill()
		run(t, volume, standIn, int(crashAfter%20))
		l.Machine.Disk = volume.Clone()
		l.Restart() // half a merge must load too
		l.Machine.Kill()
		run(t, volume, standIn, 100)
		l.Machine.Disk = volume
		l.Restart()
		l.World.Run(time.Second)
		var bytes int64
		for from, chain := range states(l, all) {
			for i, got := range chain {
				answered := one[from][i].answered || other[from][i].answered
				if want := (state{(one[from][i].waits || other[from][i].waits) && !answered, answered}); got != want {
					t.Fatalf("%+v and %+v have become %+v", one[from][i], other[from][i], got)
				}
				if stored := l.Mail.ReadAll([]mailbox.Place{all[from][i].Place()})[0]; (stored != nil) != got.waits {
					t.Fatalf("a letter that is %+v has the row %v", got, stored)
				} else if stored != nil {
					bytes += int64(mailbox.SizeOf(stored))
				}
			}
		}
		if _, counted := l.Mail.Queued(); counted != bytes {
			t.Fatalf("%d bytes are counted, of %d", counted, bytes)
		}
	})
}
