package rollcall

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A mirror is this seat's copy of another's table. A row is safe only if it came in the present epoch, and the copy is not stale.
type mirror struct {
	summary
	caller      string
	key         wire.KeyID // of that seat
	question    string
	closingText string
	epoch       era
	next        uint64
	asOfMs      int64
	heardMs     int64 // when the last batch came
	doubted     bool  // a batch may have been missed
	backlog     bool  // at that seat, by its last batch
	putAway     bool
	deleted     bool // only a trace is kept

	// These are not stored.
	id        id
	listing   *listing // nil until it is needed
	askedAt   time.Duration
	echo      uint64 // the last that a batch has had
	differing comparison
	wasStale  bool // when that was last announced
}

func (m *mirror) Code(c *wire.Coder) {
	m.summary.Code(c)
	c.Name(&m.caller)
	c.Fixed(m.key[:])
	c.String(&m.question, MaxText)
	c.String(&m.closingText, MaxText)
	m.epoch.Code(c)
	c.Uint(&m.next)
	c.Count(&m.asOfMs)
	c.Flags(&m.doubted, &m.putAway, &m.deleted, &m.backlog)
	if c.More() {
		c.Count(&m.heardMs)
	}
}

type mirrorRow struct {
	epoch era
	sharedRow
}

func (r *mirrorRow) Code(c *wire.Coder) {
	r.epoch.Code(c)
	r.sharedRow.Code(c)
}

func (r *mirrorRow) listed() listed {
	return listed{name: r.Name, state: r.State, shown: r.State, alarmedMs: r.alarmedMs, change: uint64(r.epoch)}
}

func mirrorKey(i id) []byte { return record.Key(rows.MirrorTable, i[:]) }

func mirrorRowKey(i id, name string) []byte {
	return append(record.Key(rows.MirrorRowTable, i[:]), name...)
}

func (s *Set) loadMirrors() {
	for key, m := range record.Values[mirror](s.Env.Store, []byte{rows.MirrorTable}, nil) {
		m.id = id(key[1:])
		s.mirrors = append(s.mirrors, m)
	}
}

func (s *Set) saveMirror(m *mirror) {
	record.Put(s.Env.Store, mirrorKey(m.id), m)
	s.announce(m.id)
}

func (s *Set) mirrorListing(m *mirror) *listing {
	if m.listing == nil {
		m.listing = new(listing)
		for _, row := range record.Values[mirrorRow](s.Env.Store, mirrorRowKey(m.id, ""), nil) {
			m.listing.sorted = append(m.listing.sorted, row.listed())
		}
	}
	return m.listing
}

func (s *Set) phaseOf(m *mirror) Phase {
	switch {
	case m.closedMs != 0:
		return Closed
	case m.untilMs != 0 && !m.guessed && s.earliestMs() >= m.untilMs:
		return Expired
	}
	return Open
}

// isRecent is to a mirror what mends is to a call. It also goes by the last batch, since a thief can give the end any date.
func (s *Set) isRecent(m *mirror) bool {
	return !m.deleted && (s.phaseOf(m) == Open || s.earliestMs() < max(cmp.Or(m.closedMs, m.untilMs), m.heardMs)+mendFor.Milliseconds())
}

func (s *Set) takeBatch(from string, by wire.KeyID, b *batch, mayBeLate bool) {
	m := s.mirrorFor(from, b.salt)
	if m.deleted && (b.alerts <= m.alerts || !slices.ContainsFunc(b.rows, func(row sharedRow) bool { return row.State == Help })) {
		return // only a new call for help brings it back
	}
	if m.heardMs, _ = s.nowMs(); m.startMs == 0 {
		s.askForReports(m.id, from) // the caller sends its own with the first batch
	}
	if b.number == 0 && !mayBeLate {
		m.epoch, m.next, m.key, m.doubted, m.askedAt = b.epoch, 0, by, !s.returnHelps(m), 0
	}
	inTurn := !m.doubted && !m.deleted && b.epoch == m.epoch && b.number == m.next && by == m.key
	if inTurn || m.startMs == 0 || m.deleted {
		m.putAway = m.putAway && b.alerts <= m.alerts
		m.summary, m.deleted = b.summary, false
	}
	if b.isQuestion {
		m.question = b.text
	} else if b.isClosing {
		m.closingText = b.text
	}
	for _, row := range b.rows {
		if inTurn || row.State == Help {
			s.mirrorRow(m, row)
		}
	}
	if !inTurn {
		s.doubtMirror(m)
		return
	}
	now, _ := s.nowMs()
	m.next, m.asOfMs = m.next+1, cmp.Or(min(b.asOfMs, now), m.asOfMs)
	m.echo, m.backlog = cmp.Or(b.echo, m.echo), b.backlog
	s.saveMirror(m)
	s.compareReports(m, b.reports)
}

// mirrorFor makes one if need be. The oldest of a seat's then makes way, as a caller's do.
func (s *Set) mirrorFor(caller string, salt [16]byte) *mirror {
	i := idOf(caller, salt)
	if at := slices.IndexFunc(s.mirrors, func(m *mirror) bool { return m.id == i }); at >= 0 {
		return s.mirrors[at]
	}
	if held := slices.DeleteFunc(slices.Clone(s.mirrors), func(m *mirror) bool { return m.caller != caller }); len(held) >= mostOfOne {
		oldest := slices.MinFunc(held, func(a, b *mirror) int { return cmp.Compare(a.startMs, b.startMs) })
		s.eraseMirror(oldest)
		s.Env.Store.Delete(mirrorKey(oldest.id))
		s.mirrors = slices.DeleteFunc(s.mirrors, func(m *mirror) bool { return m == oldest })
	}
	s.mirrors = append(s.mirrors, &mirror{id: i, caller: caller})
	s.Review()
	return s.mirrors[len(s.mirrors)-1]
}

func (s *Set) mirrorRow(m *mirror, row sharedRow) {
	all, kept, old := s.mirrorListing(m), mirrorRow{m.epoch, row}, mirrorRow{}
	switch held, found := all.find(row.Name); {
	case !found && all.size() >= 2*MaxPeople:
		return
	case found && held.state == Help:
		record.Get(s.Env.Store, mirrorRowKey(m.id, row.Name), &old)
	}
	kept.keepHelps(&old.sharedRow)
	record.Put(s.Env.Store, mirrorRowKey(m.id, row.Name), &kept)
	all.put(kept.listed())
}

func (s *Set) doubtMirror(m *mirror) {
	m.doubted = true
	s.saveMirror(m)
	s.Env.Host.After(0, func() { s.askForAll(m) }) // the outbox may not be loaded yet
	s.tendSoon()
}

// askForAll asks once a minute at most, since the caller may have lost or erased the call.
func (s *Set) askForAll(m *mirror) {
	w := &want{call: m.id}
	isSame := func(f label.Fields) bool {
		value, _ := f.Get(label.RollCallNote)
		return bytes.Equal(value, wire.Marshal(nil, w))
	}
	isDue := m.askedAt == 0 || s.Env.Now() >= m.askedAt+heartbeat
	if m.doubted && isDue && s.Cards.IsSeat(m.caller) && !s.Outbox.Holds(m.caller, isSame) && s.Outbox.MayKeep(0, 1) == nil {
		m.askedAt = s.Env.Now()
		s.tellSeat(m.caller, w)
	}
}

// eraseMirror leaves a trace.
func (s *Set) eraseMirror(m *mirror) {
	s.eraseRows(mirrorRowKey(m.id, ""))
	s.eraseReports(m.id)
	*m = mirror{id: m.id, caller: m.caller, deleted: true, summary: summary{alerts: m.alerts, header: header{startMs: m.startMs}}}
	s.saveMirror(m)
}

func (s *Set) deleteMirror(m *mirror, despiteHelp bool) error {
	switch d := s.describeMirror(m); {
	case d.Phase == Open && !d.Stale:
		return ErrOpen
	case d.Counts[Help] > 0 && !despiteHelp:
		return fmt.Errorf("%w: %d of the %d", ErrNeedsHelp, d.Counts[Help], d.Asked)
	}
	s.eraseMirror(m)
	return nil
}

// isDisowned reports whether whoever sent the table may have stolen the seat.
func (s *Set) isDisowned(m *mirror) bool {
	return s.isRecent(m) && s.Cards.View(m.caller).Excludes(m.key)
}

func (s *Set) mirrorHindrance(m *mirror) endpoint.Hindrance {
	if !s.isRecent(m) {
		return endpoint.NoHindrance
	}
	return cmp.Or(s.Hindrance(), m.hindrance)
}

func (s *Set) mirrorTable(m *mirror) *table {
	t := &table{id: m.id, rows: s.mirrorListing(m), endMs: s.endOfMirror(m), doubt: cutOff(s.isStale(m) || s.mirrorHindrance(m) != endpoint.NoHindrance)}
	t.doubtOf = func(row listed) Doubt {
		if m.doubted || era(row.change) != m.epoch {
			return MailLost
		}
		return NoDoubt
	}
	t.alarmedMs = func(row listed) int64 { return row.alarmedMs }
	t.person = func(name string) Person {
		row := mirrorRow{sharedRow: sharedRow{Person: Person{Name: name, State: NotReached}}}
		record.Get(s.Env.Store, mirrorRowKey(m.id, name), &row)
		if m.asOfMs != 0 && row.epoch == m.epoch {
			row.AsOf = time.UnixMilli(m.asOfMs)
		}
		return row.Person
	}
	return s.addConcerns(t)
}

func (s *Set) describeMirror(m *mirror) Call {
	t := s.mirrorTable(m)
	d := Call{
		ID: m.id.String(), Caller: s.Persons.Own(), SharedBy: m.caller, Text: m.question, Team: m.team, Started: time.UnixMilli(m.startMs),
		Phase: s.phaseOf(m), ClosingText: m.closingText, Asked: m.asked, Hindrance: s.mirrorHindrance(m), PutAway: m.putAway, Alerts: m.alerts,
		Recovered: m.recovered, TextCut: m.cut, Uncounted: m.uncounted, Unconfirmed: m.unconfirmed, Revoked: s.isDisowned(m),
		Unknown: max(m.people+m.unknown-t.rows.size(), 0), Stale: s.isStale(m), Backlog: s.isRecent(m) && (m.backlog || s.CatchingUp()),
	}
	if m.untilMs != 0 {
		d.ValidUntil = time.UnixMilli(m.untilMs)
	}
	if m.guessed {
		d.TimeBy = ByPhone
	}
	if m.asOfMs != 0 {
		d.AsOf = time.UnixMilli(m.asOfMs)
	}
	for _, row := range t.rows.all() {
		state, _ := t.judge(row)
		d.Counts[state]++
	}
	d.LateHelp = m.lateHelp && d.Counts[Help] > 0
	return d
}
