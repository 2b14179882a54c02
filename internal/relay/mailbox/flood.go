package mailbox

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"
	"sort"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A name's answers have a cap. Past it the senders with the most lose their oldest, so that a flood from one
// sender costs nobody else's. A device can make up any number of senders, so they are counted in groups. Serials
// are a key's own, so each key has its groups: a thief's flood must not cost its replacement every answer.

const (
	senderGroups = 4096
	// mostFloors is more than there can be groups, since each has an answer.
	mostFloors = 1 << 30
	// One in sampled of the serials is enough to tell where to cut. Ids are hashes, so the order of the rows is random.
	sampled = 16
)

// A group is the answers that one key has given to some senders.
type group struct {
	key     wire.KeyID
	senders int
}

func groupOf(a *wire.Answer) group {
	return group{a.ToKey, int(crc32.ChecksumIEEE([]byte(a.From)) % senderGroups)}
}

func (g group) compare(other group) int {
	return cmp.Or(bytes.Compare(g.key[:], other.key[:]), g.senders-other.senders)
}

// A floodMark says up to which serial a group's answers have been dropped. Those are not taken back from other owners.
type floodMark struct {
	group  group
	serial wire.Serial
}

func (f *floodMark) Code(c *wire.Coder) {
	c.Fixed(f.group.key[:])
	wire.Int(c, &f.group.senders, senderGroups-1)
	f.serial.Code(c)
}

// floods reports whether an answer is among those that were dropped.
func (l *ledger) floods(a *wire.Answer) bool {
	if len(l.floors) == 0 {
		return false
	}
	at, found := l.findFloor(groupOf(a))
	return found && a.Serial <= l.floors[at].serial
}

func (l *ledger) findFloor(g group) (at int, found bool) {
	return slices.BinarySearchFunc(l.floors, g, func(f floodMark, g group) int { return f.group.compare(g) })
}

// A census is one group's answers.
type census struct {
	count   int64
	serials []wire.Serial // a sample
}

// trimFlood counts a name's answers, since the ledger knows nothing of those that have expired. If there are
// nearly too many, it drops some. Either way an eighth of the cap must come before the next count.
func (s *Store) trimFlood(book *ledger) {
	groups, before := make(map[group]census), book.count
	finish := func(kept int64) {
		s.trimStretches(book, func() {
			book.count, book.trimming = kept+book.count-before, false
			s.saveLedger(book)
		})
	}
	s.eachAnswerOf(book.name, s.days, func(k *Kept) {
		g := groups[groupOf(&k.Answer)]
		if g.count%sampled == 0 {
			g.serials = append(g.serials, k.Answer.Serial)
		}
		g.count++
		groups[groupOf(&k.Answer)] = g
	}, func() {
		kept, cut := book.raiseFloors(groups, s.limits.answers*7/8)
		if !cut {
			finish(kept)
			return
		}
		s.node.Log.Warn("a mailbox has too many answers, so the oldest for its busiest senders are dropped", "device", book.name)
		s.judgeAnswers(answerRowsOf(book.name, s.days), func(_ []byte, _ *ledger, k *Kept, needed bool) {
			if book.floods(&k.Answer) && !needed {
				s.forget(book, k)
			}
		}, func() { finish(kept) })
	})
}

// raiseFloors cuts the largest groups down to one size, at which all come to about the target. It returns what is left.
func (l *ledger) raiseFloors(groups map[group]census, target int64) (kept int64, cut bool) {
	keptAt := func(level int64) (sum int64) {
		for _, g := range groups {
			sum += min(g.count, level)
		}
		return sum
	}
	level := int64(sort.Search(int(target), func(level int) bool { return keptAt(int64(level)+1) > target }))
	for group, g := range groups {
		if g.count <= level {
			continue
		}
		slices.Sort(g.serials)
		floor := g.serials[(g.count-level-1)/sampled]
		at, found := l.findFloor(group)
		if !found {
			l.floors = slices.Insert(l.floors, at, floodMark{group: group})
		}
		l.floors[at].serial, cut = max(l.floors[at].serial, floor), true
	}
	return keptAt(level), cut
}
