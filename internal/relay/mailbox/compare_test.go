package mailbox_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// A meter notes the most work that one call has taken.
type meter struct {
	hashtree.Table
	most int
}

func (m *meter) Hash(group int) hashtree.Hashes {
	hashes := m.Table.Hash(group)
	m.most = max(m.most, hashes.Work)
	return hashes
}

// surveyed calls meanwhile at every millisecond of the survey.
func surveyed(t *testing.T, l *relaytest.Lone, meanwhile func()) (digest wire.Digest, mostWork int) {
	table := &meter{Table: l.Mail}
	l.Machine.Do(func() {
		hashtree.Survey(l.Node.Host, table, func(groups []wire.Digest) { digest = hashtree.Combine(groups) })
	})
	for waited := time.Duration(0); digest == (wire.Digest{}); waited += time.Millisecond {
		if waited > time.Second {
			t.Fatal("the survey does not end")
		}
		meanwhile()
		l.World.Run(time.Millisecond)
	}
	return digest, table.most
}

func TestALongQueueIsHashedInShortTurns(t *testing.T) {
	l := relaytest.New(t)
	var last *relaytest.Letter
	write := func() { last = l.Write(1, 0, last) }
	for range 5 * mailbox.HashedATurn {
		write()
	}
	changing, _ := surveyed(t, l, write)
	inTurns, work := surveyed(t, l, func() {})
	l.World.Run(2 * time.Second) // for the disk
	l.Restart()                  // which hashes each queue whole
	whole, _ := surveyed(t, l, func() {})
	if inTurns != whole || changing == whole || work > mailbox.HashedATurn+8 {
		t.Errorf("it hashed to %x while it changed, then to %x and %x, with %d letters in one turn", changing, inTurns, whole, work)
	}
}
