package rollcall

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A feed sends one table to one other seat. It has one batch on its way at a time, so a seat that is off costs one letter, and a
// row that changes meanwhile is sent once.
type feed struct {
	key               wire.KeyID // of the seat
	callEra           era        // a new one puts every row in doubt at once, and so begins an epoch
	epoch             era
	next              uint64 // the number of the next batch
	pos               uint64 // in the outbox, of the last
	from              uint64 // every change with a lower number has been sent
	asOfMs            int64
	told              summary
	toldBacklog       bool
	question, closing [16]byte // sums of the texts that were sent

	// These are not stored.
	seat  string
	lines [2][]string      // the people whose rows are owed, the urgent first; some may be done already
	owed  map[string]int64 // since when; nil until the table has been read
	sums  map[string]uint64
	echo  uint64 // that the seat waits for
}

func (f *feed) Code(c *wire.Coder) {
	c.Fixed(f.key[:])
	f.callEra.Code(c)
	f.epoch.Code(c)
	c.Uint(&f.next)
	c.Uint(&f.pos)
	c.Uint(&f.from)
	c.Count(&f.asOfMs)
	f.told.Code(c)
	c.Fixed(f.question[:])
	c.Fixed(f.closing[:])
	if c.More() {
		c.Flags(&f.toldBacklog)
	}
}

func feedKey(i id, seat string) []byte { return append(record.Key(rows.FeedTable, i[:]), seat...) }

var rowSeed = maphash.MakeSeed()

// owe puts ahead of all others a row that needs help, or has ceased to be safe.
func (f *feed) owe(name string, isUrgent bool, sinceMs int64) {
	_, isOwed := f.owed[name]
	if !isOwed {
		f.owed[name] = sinceMs
		f.lines[1] = append(f.lines[1], name)
	}
	if isUrgent {
		f.lines[0] = append(f.lines[0], name)
	}
}

// first returns the next person in a line.
func (f *feed) first(line int) (name string, found bool) {
	for ; len(f.lines[line]) > 0; f.lines[line] = f.lines[line][1:] {
		if _, isOwed := f.owed[f.lines[line][0]]; isOwed {
			return f.lines[line][0], true
		}
	}
	f.lines[line] = nil
	return "", false
}

// feedRow follows a change to a row.
func (s *Set) feedRow(c *call, p *peer, before State) {
	s.oweRow(c, p, p.state == Help || (before == Safe && p.state != Safe))
	if p.state == Help { // a short command may end at any moment
		s.shareAfter(c, 0)
	}
}

func (s *Set) oweRow(c *call, p *peer, isUrgent bool) {
	for _, f := range c.feeds {
		if f.owed != nil {
			now, _ := s.nowMs()
			f.owe(p.person(), isUrgent, now)
		}
	}
}

func (s *Set) shareSoon(c *call) {
	const together = 100 * time.Millisecond
	s.shareAfter(c, together)
}

func (s *Set) shareAfter(c *call, wait time.Duration) {
	if c.mine && !s.Offline && s.Duty.IsSeat() {
		s.feeding.NoLater(s.Env.Host, s.Env.Now()+wait, s.feedAll)
		s.tendSoon()
	}
}

func (s *Set) feedAll() {
	for _, c := range s.calls {
		if !c.mine || c.rumoured || c.deleted {
			continue
		}
		s.followConcerns(c)
		for _, seat := range s.colleagues() {
			// A call that is long over goes to no new seat, but a late call for help must reach those that have it.
			if f := s.feedOf(c, seat); (s.mends(c) || f.next > 0) && (f.pos == 0 || !s.isUnderWay(f.pos)) {
				s.sendBatch(c, f)
			}
		}
	}
}

// followConcerns sends again each row that a call to the desk, or waiting mail, has put in doubt or has ceased to.
func (s *Set) followConcerns(c *call) {
	if !c.concernsChanged || !s.mends(c) || len(s.colleagues()) == 0 {
		return
	}
	t, was := s.ownTable(c), c.doubtedBeside
	c.concernsChanged, c.doubtedBeside = false, make(map[string]bool)
	for name := range t.concerns {
		if first, _ := t.rows.find(name); first.shown == Safe {
			c.doubtedBeside[name] = t.doubtBeside(first) != NoDoubt
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(c.doubtedBeside))))) {
		if before, isKnown := was[name]; !isKnown || before != c.doubtedBeside[name] {
			p := s.peer(c, name)
			s.savePeer(c, p)
			s.oweRow(c, p, c.doubtedBeside[name])
		}
	}
}

func (s *Set) feedOf(c *call, seat string) *feed {
	at := slices.IndexFunc(c.feeds, func(f *feed) bool { return f.seat == seat })
	if at < 0 {
		f := &feed{seat: seat}
		record.Get(s.Env.Store, feedKey(c.id, seat), f)
		at, c.feeds = len(c.feeds), append(c.feeds, f)
	}
	f := c.feeds[at]
	if key := s.Cards.Usable(seat).KeyID(); f.key != key || f.callEra != c.era {
		*f = feed{seat: seat, key: key, callEra: c.era, pos: f.pos, echo: f.echo}
	}
	return f
}

// restartFeed begins a new epoch, unless the first batch of one has yet to arrive.
func (s *Set) restartFeed(c *call, seat string) {
	if c == nil || !c.mine || c.deleted || !s.Cards.IsSeat(seat) {
		return
	}
	if f := s.feedOf(c, seat); f.next > 1 || (f.next == 1 && !s.isUnderWay(f.pos)) {
		*f = feed{seat: seat, key: f.key, callEra: f.callEra, pos: f.pos, echo: f.echo}
		record.Put(s.Env.Store, feedKey(c.id, seat), f)
	}
	s.shareSoon(c)
}

// batchEnded follows the end of any message.
func (s *Set) batchEnded(pos uint64, m *rows.Message) {
	if m.Person() != s.Persons.Own() {
		return
	}
	for _, c := range s.calls {
		if slices.ContainsFunc(c.feeds, func(f *feed) bool { return f.pos == pos }) {
			s.feeding.NoLater(s.Env.Host, s.Env.Now(), s.feedAll)
		}
	}
}

func (s *Set) summarize(c *call) summary {
	m := summary{
		header: c.header, closedMs: c.closedMs, people: c.rows(), unknown: c.unknown(), alerts: c.alerts, hindrance: s.hindranceOf(c),
		guessed: c.guessed, recovered: c.recovered, cut: c.isCut(), uncounted: s.isUncounted(c), unconfirmed: c.unconfirmed, lateHelp: c.lateHelp,
	}
	m.topic = "" // the question is sent whole
	return m
}

// sendBatch sends one if there is anything to say.
func (s *Set) sendBatch(c *call, f *feed) {
	b := batch{summary: s.summarize(c), number: f.next, backlog: s.HasBacklog()}
	question, closing := keySum(c.question), keySum(c.closingText)
	nowMs, _ := s.nowMs()
	endMs := s.endMs(c)
	isDue := f.echo != 0 || (f.asOfMs < lastKeptMs(endMs) && max(nowMs-f.asOfMs, f.asOfMs-nowMs) >= heartbeatAt(f.asOfMs, endMs).Milliseconds())
	isDue = isDue && s.isListening()
	hasNews := b.summary != f.told || b.backlog != f.toldBacklog || f.question != question || (c.closedMs != 0 && f.closing != closing)
	if (!isDue && !hasNews && f.from > c.changes) || s.Outbox.MayKeep(noteRoom, 1) != nil {
		return
	}
	if f.next == 0 {
		f.epoch = s.newEra()
		s.restateReports(c.id, f.seat)
	}
	if f.question != question {
		b.text, b.isQuestion, f.question = c.question, true, question
	} else if c.closedMs != 0 && f.closing != closing {
		b.text, b.isClosing, f.closing = c.closingText, true, closing
	}
	if isDue {
		b.reports = s.reports[c.id].sum()
	}
	s.fill(c, f, &b)
	asOfMs := nowMs
	if oldest, owesMore := f.first(1); owesMore {
		asOfMs = f.owed[oldest]
		s.shareSoon(c)
	} else {
		f.from = c.changes + 1
	}
	if !s.isListening() {
		asOfMs = min(asOfMs, f.asOfMs)
	} else if _, isUrgent := f.first(0); !isUrgent {
		b.echo, f.echo = f.echo, 0
	}
	if !isDue && !hasNews && len(b.rows) == 0 && (f.asOfMs != 0 || asOfMs == 0) {
		return
	}
	b.epoch, b.asOfMs, f.toldBacklog = f.epoch, asOfMs, b.backlog
	f.pos, f.next, f.told, f.asOfMs = s.tellSeat(f.seat, &b), f.next+1, b.summary, asOfMs
	record.Put(s.Env.Store, feedKey(c.id, f.seat), f)
}

// fill gives a batch the rows that fit, and passes over those that would say the same as before.
func (s *Set) fill(c *call, f *feed, b *batch) {
	if f.owed == nil {
		f.owed, f.sums = make(map[string]int64), make(map[string]uint64)
		for _, row := range s.listing(c) {
			if row.change >= f.from {
				f.owe(s.personOf(row), row.state == Help, f.asOfMs)
			}
		}
	}
	room, t := noteRoom-len(wire.Marshal(nil, b))-3*binary.MaxVarintLen64, s.ownTable(c)
	for range batchSize {
		name, found := f.first(0)
		if !found {
			if name, found = f.first(1); !found {
				return
			}
		}
		p := s.named(s.person(c, name))
		first, _ := t.rows.find(name)
		state, doubt := p.State.unless(t.doubtBeside(first)) // that seat may lack her call to the desk, and may never hear of one that is closed
		p.State, p.Doubt = state, cmp.Or(doubt, p.Doubt)
		if doubt != NoDoubt && c.doubtedBeside != nil {
			c.doubtedBeside[name] = true
		}
		row := shareRow(p, t.lastAlarmMs(first), recordOf(s.rowsOf(c, name)))
		encoded := wire.Marshal(nil, &row)
		if len(encoded) > room {
			return
		}
		delete(f.owed, name)
		if sum := maphash.Bytes(rowSeed, encoded); f.sums[name] != sum {
			b.rows, f.sums[name], room = append(b.rows, row), sum, room-len(encoded)
		}
	}
}

// endFeeds is for a call that is being erased. The other seats keep their copies, and must not be left with an open one.
func (s *Set) endFeeds(c *call) {
	for _, seat := range s.colleagues() {
		if f := s.feedOf(c, seat); c.mine && f.next > 0 {
			s.sendBatch(c, f)
		}
	}
	s.eraseRows(feedKey(c.id, ""))
}

func (s *Set) eraseRows(prefix []byte) {
	var keys [][]byte
	for key := range record.Rows(s.Env.Store, prefix, nil) {
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		s.Env.Store.Delete(key)
	}
}
