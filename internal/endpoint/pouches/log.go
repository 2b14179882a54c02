package pouches

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// mostStubs is three days of pouches at their slowest pace, with no reply to any.
const mostStubs = 4096

// A stub is what a device keeps of a pouch that it has made, for as long as a reply to it may come.
type stub struct {
	number   uint64
	id       pouch.ID
	madeAt   time.Time
	keys     []replyKey
	echoed   [sha256.Size]byte // of the frames that each reply must repeat
	blobs    []blobMark        // that ride in it
	courier  roster.Key        // that has said that it keeps the pouch, or zero
	settled  bool              // two relays have replied to it or to a later one, or have had links since
	answered bool              // they have replied to this very one
}

type replyKey struct {
	relay roster.Key
	key   pouch.ReplyKey
}

func (s *stub) Code(c *wire.Coder) {
	c.Uint(&s.number)
	c.Fixed(s.id[:])
	c.Time(&s.madeAt)
	wire.List(c, &s.keys, len(roster.Cell{}.Relays), func(k *replyKey, c *wire.Coder) { c.Fixed(k.relay[:]); c.Fixed(k.key[:]) })
	c.Fixed(s.echoed[:])
	c.Fixed(s.courier[:])
	c.Flags(&s.settled, &s.answered)
	codeMarks(c, &s.blobs)
}

// A blobMark is enough of a blob's id to decide whose turn it is.
type blobMark [4]byte

const mostMarks = 1024

func markOf(b wire.Blob) blobMark { return blobMark(b.ID[:]) }

func codeMarks(c *wire.Coder, marks *[]blobMark) {
	wire.List(c, marks, mostMarks, func(m *blobMark, c *wire.Coder) { c.Fixed(m[:]) })
}

// A trouble is why the last trip failed.
type trouble uint8

const (
	noTrouble trouble = iota
	tooFewReplies
	courierFull
	rosterExpired
)

var warnings = [...]string{
	tooFewReplies: "this device's pouch came back without replies from two of its relays, so mail may be waiting: the next trip takes it all again, and another courier may do better",
	courierFull:   "the courier has no room for this device's pouch, so its mail waits: use another courier, or a stick",
	rosterExpired: "relays refused the messages in this device's pouch, because its roster had expired: they go again under a newer one",
}

// A log is how the device's own pouches have fared. All its times are the device's own.
type log struct {
	env   *env.Env
	stubs []*stub // the oldest first

	givenAt, repliedAt time.Time
	awaitedSince       time.Time // when the first pouch left that has had no replies, or zero
	trouble            trouble
	made               uint64     // how many pouches; see ids.go
	carried            []blobMark // the blobs of the pouches that had replies, the latest last
	parted             []parted   // see parts.go
	partedAt           [mostCopies]roster.Key
}

func (l *log) Code(c *wire.Coder) {
	c.Time(&l.givenAt)
	c.Time(&l.repliedAt)
	c.Time(&l.awaitedSince)
	wire.Int(c, &l.trouble, rosterExpired)
	codeMarks(c, &l.carried)
	if c.More() {
		wire.List(c, &l.parted, mostParted, (*parted).Code)
	}
	for seat := 0; seat < len(l.partedAt) && len(l.parted) > 0 && c.More(); seat++ {
		c.Fixed(l.partedAt[seat][:])
	}
	if c.More() {
		c.Uint(&l.made)
	}
}

func loadLog(env *env.Env) *log {
	l := &log{env: env}
	record.Get(env.Store, []byte{rows.PouchLogTable}, l)
	for _, s := range record.Values[stub](env.Store, []byte{rows.PouchStubTable}, nil) {
		l.stubs = append(l.stubs, s)
	}
	return l
}

func (l *log) save() { record.Put(l.env.Store, []byte{rows.PouchLogTable}, l) }

// put does nothing for a stub that has been forgotten meanwhile.
func (l *log) put(s *stub) {
	if slices.Contains(l.stubs, s) {
		record.Put(l.env.Store, rows.PositionKey(rows.PouchStubTable, s.number), s)
	}
}

func (l *log) add(s *stub) {
	if len(l.stubs) > 0 {
		s.number = l.stubs[len(l.stubs)-1].number + 1
	}
	l.stubs = append(l.stubs, s)
	l.put(s)
	if oldest := l.stubs[0]; len(l.stubs) > mostStubs {
		l.forget(func(s *stub) bool { return s == oldest })
	}
}

// forget erases stubs, after which nobody but the relays can open their replies.
func (l *log) forget(doomed func(*stub) bool) {
	for _, s := range l.stubs {
		if doomed(s) {
			l.env.Store.Delete(rows.PositionKey(rows.PouchStubTable, s.number))
		}
	}
	l.stubs = slices.DeleteFunc(l.stubs, doomed)
}

func (l *log) find(id pouch.ID) *stub {
	return lists.Find(l.stubs, func(s *stub) bool { return s.id == id })
}

// lastWith is the latest pouch that a courier has taken, or nil.
func (l *log) lastWith(courier roster.Key) *stub {
	for _, s := range slices.Backward(l.stubs) {
		if s.courier == courier {
			return s
		}
	}
	return nil
}

// isDropped reports whether the courier who took the last pouch has since let go of it, unless he has posted it.
func (l *log) isDropped() bool {
	for _, s := range slices.Backward(l.stubs) {
		if s.courier != (roster.Key{}) {
			return !isStick(s.courier) && l.env.Keeper.Now().Sub(l.givenAt) > timers.PouchLife
		}
	}
	return false
}

// awaits reports whether neither a pouch nor any later one has had its replies.
func (l *log) awaits(s *stub) bool { return slices.Contains(l.stubs, s) && !s.settled }

func (l *log) noteGiven(s *stub, courier roster.Key) {
	s.courier, l.givenAt = courier, l.env.Keeper.Now()
	if l.awaitedSince.IsZero() {
		l.awaitedSince = l.givenAt
	}
	if l.trouble == courierFull {
		l.trouble = noTrouble
	}
	l.put(s)
	l.save()
}

func (l *log) noteAnswered(s *stub, outcome trouble) {
	if outcome != rosterExpired {
		l.carried = append(slices.DeleteFunc(l.carried, func(m blobMark) bool { return slices.Contains(s.blobs, m) }), s.blobs...)
		l.carried = l.carried[max(len(l.carried)-mostMarks, 0):]
	}
	l.repliedAt, s.answered = l.env.Keeper.Now(), true
	l.put(s)
	l.settle(s.number, outcome)
}

// settle awaits no more replies to the pouches up to a number. But each carrier's last keeps its stub, since that
// carrier may still be in town, and fetch mail that is newer than any which the device has.
// A courier may have sent earlier ones on by slower sticks, so a few that have had no replies keep theirs too.
func (l *log) settle(through uint64, outcome trouble) {
	const mostOvertaken = 64
	count, kept := make(map[roster.Key]int), make(map[*stub]bool)
	for _, s := range slices.Backward(l.stubs) {
		overtaken := !s.answered && s.courier != roster.Key{} && !isStick(s.courier) && count[s.courier] <= mostOvertaken
		if s.number <= through && (count[s.courier] == 0 || overtaken) {
			count[s.courier]++
			kept[s] = true
		}
	}
	l.forget(func(s *stub) bool { return s.number <= through && !kept[s] })
	l.trouble, l.awaitedSince = outcome, time.Time{}
	for _, s := range l.stubs {
		if s.number > through {
			l.awaitedSince = l.repliedAt
		} else if !s.settled {
			s.settled = true
			l.put(s)
		}
	}
	l.env.Store.Delete(questionsKey)
	l.save()
}

// forgetOld erases the settled stubs whose pouches no carrier has any more.
func (l *log) forgetOld() {
	oldest := l.env.Keeper.Now().Add(-pouch.LongestTrip)
	l.forget(func(s *stub) bool { return s.settled && s.madeAt.Before(oldest) })
}

func (l *log) noteTrouble(t trouble) {
	if l.trouble != t {
		l.trouble = t
		l.env.Log.Warn(warnings[t])
		l.save()
	}
}

// rest follows links to two home relays, which do all that the pouches would have.
func (l *log) rest() {
	if slices.ContainsFunc(l.stubs, func(s *stub) bool { return !s.settled }) || l.trouble != noTrouble || !l.awaitedSince.IsZero() {
		l.settle(math.MaxUint64, noTrouble)
	}
}

// untilOverdue reports false if no reply is awaited.
func (l *log) untilOverdue() (left time.Duration, awaited bool) {
	if l.awaitedSince.IsZero() {
		return 0, false
	}
	return l.awaitedSince.Add(timers.NoReply).Sub(l.env.Keeper.Now()), true
}

func (l *log) warning() string {
	if left, awaited := l.untilOverdue(); l.trouble == noTrouble && awaited && left <= 0 {
		return "no reply to this device's pouch has come back for 36 hours, so its mail may not have left the camp: try another courier, or a stick"
	}
	return warnings[l.trouble]
}
