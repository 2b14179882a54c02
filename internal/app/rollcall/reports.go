package rollcall

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A dispatcher may hear over the radio that someone is safe. That is most likely when the seat that has the table is down too, so a
// report goes straight to every other seat, and is kept beside the table. Of two about one person the later stands.

// A Report says that a dispatcher has heard by other means that a person is safe.
type Report struct {
	By, ByName string // her device, and what the desk calls that
	How        string
	Time       time.Time
}

// MaxHow is the most bytes in which a Report says how.
const MaxHow = 500

// suspectFor is how far back a revocation undoes a seat's reports.
const suspectFor = 24 * time.Hour

// A signer is a seat, as it was when it sent something.
type signer struct {
	seat string
	key  wire.KeyID
}

func (g *signer) Code(c *wire.Coder) {
	c.Name(&g.seat)
	c.Fixed(g.key[:])
}

type safeReport struct {
	name      string
	by        signer
	how       string
	atMs      int64 // by the clock of its seat, if that lacked the relays' time
	sureMs    int64 // it was made no earlier, by the relays' time
	turn      int64 // that time, unless that would be behind the one that it replaces
	withdrawn bool

	// These are not sent.
	via    signer   // a seat passes others' reports on to one that has lost them, and a stolen one could make those up
	sent   []uint64 // positions in the outbox
	cameMs int64    // when this seat got it, since a thief can set a clock back
}

func (r *safeReport) codeSent(c *wire.Coder) {
	c.Name(&r.name)
	r.by.Code(c)
	c.String(&r.how, MaxHow)
	wire.Int(c, &r.atMs, lastMs)
	wire.Int(c, &r.sureMs, lastMs)
	wire.Int(c, &r.turn, lastMs)
	c.Flags(&r.withdrawn)
	c.Require(roster.CheckName(r.name) == nil && roster.CheckName(r.by.seat) == nil && utf8.ValidString(r.how))
}

func (r *safeReport) Code(c *wire.Coder) {
	r.codeSent(c)
	r.via.Code(c)
	wire.Int(c, &r.cameMs, lastMs)
	wire.List(c, &r.sent, 8, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
}

// replaces lets a withdrawal win a tie.
func (r *safeReport) replaces(held *safeReport) bool {
	if held == nil {
		return true
	}
	if r.turn == held.turn && r.withdrawn != held.withdrawn {
		return r.withdrawn
	}
	return cmp.Or(cmp.Compare(r.turn, held.turn), strings.Compare(r.by.seat, held.by.seat)) > 0
}

// reports are those of one call, by person.
type reports map[string]*safeReport

// sum is never zero.
func (all reports) sum() (sum uint64) {
	for _, r := range all {
		if !r.withdrawn {
			hash := sha256.Sum256(fmt.Append(nil, r.name, " ", r.by.seat, " ", r.turn))
			sum ^= uint64(binary.BigEndian.Uint32(hash[:]))
		}
	}
	return sum + 1
}

type reportList struct {
	call id
	all  []safeReport
}

func (l *reportList) Code(c *wire.Coder) {
	codeKind(c, reportsNote)
	c.Fixed(l.call[:])
	wire.List(c, &l.all, noteRoom, (*safeReport).codeSent)
}

func reportKey(i id, name string) []byte {
	return append(record.Key(rows.ReportedTable, i[:]), name...)
}

// loadReports erases those whose table has not come in a week.
func (s *Set) loadReports() {
	const patience = 7 * 24 * time.Hour
	s.reports = make(map[id]reports)
	var orphans [][]byte
	for key, r := range record.Values[safeReport](s.Env.Store, []byte{rows.ReportedTable}, nil) {
		i := id(key[1:])
		if s.byID[i] == nil && s.earliestMs() > r.cameMs+patience.Milliseconds() && !slices.ContainsFunc(s.mirrors, func(m *mirror) bool { return m.id == i }) {
			orphans = append(orphans, reportKey(i, r.name))
		} else {
			s.holdReport(i, r)
		}
	}
	for _, key := range orphans {
		s.Env.Store.Delete(key)
	}
}

func (s *Set) holdReport(i id, r *safeReport) {
	if s.reports[i] == nil {
		s.reports[i] = make(reports)
	}
	s.reports[i][r.name] = r
}

func (s *Set) saveReport(i id, r *safeReport) {
	s.holdReport(i, r)
	record.Put(s.Env.Store, reportKey(i, r.name), r)
	s.announce(i)
}

func (s *Set) eraseReports(i id) {
	delete(s.reports, i)
	s.eraseRows(reportKey(i, ""))
}

// ReportSafe records that a person of a table is safe by someone else's word, and how that came. It ends no call for help.
func (s *Set) ReportSafe(typed, name, how string) error {
	switch how = strings.TrimSpace(how); {
	case how == "":
		return fmt.Errorf("%w: say who has told you, and how", ErrInvalid)
	case len(how) > MaxHow || !utf8.ValidString(how):
		return fmt.Errorf("%w: say how in up to %d bytes of UTF-8", ErrInvalid, MaxHow)
	}
	return s.report(typed, &safeReport{name: name, how: how})
}

// WithdrawReport takes back any seat's report of a person.
func (s *Set) WithdrawReport(typed, name string) error {
	return s.report(typed, &safeReport{name: name, withdrawn: true})
}

func (s *Set) report(typed string, r *safeReport) error {
	t, err := s.findTable(typed)
	if err != nil {
		return err
	}
	row, found := t.rows.find(r.name)
	if !found || row.further {
		return fmt.Errorf("%w: its table has nobody called %s", ErrInvalid, r.name)
	}
	if err := s.Outbox.MayKeep(len(r.how), max(len(s.colleagues()), 1)); err != nil {
		return err
	}
	now, timed := s.nowMs()
	if r.atMs, r.sureMs, r.cameMs = now, now, now; !timed { // a fast clock would put it after calls for help that have yet to come
		r.sureMs = min(max(s.earliestMs(), t.lastAlarmMs(row)+1), lastMs)
	}
	r.by, r.turn = signer{s.Env.Identity.Name, s.Env.Identity.KeyID()}, r.sureMs
	if held := s.reports[t.id][r.name]; held != nil {
		r.turn = min(max(r.turn, held.turn+1), lastMs)
	}
	r.via = r.by
	for _, seat := range s.colleagues() {
		r.sent = append(r.sent, s.tellSeat(seat, &reportList{t.id, []safeReport{*r}}))
	}
	s.saveReport(t.id, r)
	return nil
}

func (s *Set) takeReports(via signer, list *reportList) {
	isErased := slices.ContainsFunc(s.mirrors, func(m *mirror) bool { return m.id == list.call && m.deleted })
	if isErased || (s.reports[list.call] == nil && len(s.reports) > len(s.calls)+len(s.mirrors)+mostOfOne) {
		return
	}
	now, _ := s.nowMs()
	regained := false
	for _, r := range list.all {
		held := s.reports[list.call][r.name]
		r.via, r.atMs, r.sureMs, r.cameMs = via, min(r.atMs, now), min(r.sureMs, now), now
		isSound := s.Cards.AddressOf(r.by.seat) == s.Persons.Own() && r.turn < now+suspectFor.Milliseconds() // or nothing could replace it
		isAtFirstHand := held != nil && via == r.by && held.via != r.by && !held.replaces(&r)
		if isSound && (r.replaces(held) || isAtFirstHand) && !s.isSuspect(&r) && (held != nil || len(s.reports[list.call]) < 2*MaxPeople) {
			s.saveReport(list.call, &r)
			regained = regained || via != r.by
		}
	}
	if c := s.byID[list.call]; regained && c != nil && c.mine { // a seat that has joined meanwhile was sent the table without them
		s.restateReportsToAll(list.call, via.seat)
	}
}

// isSuspect reports whether a report may be a thief's. A withdrawal stands, since it makes nobody safe.
func (s *Set) isSuspect(r *safeReport) bool {
	return s.mayBeUndone(r) && (s.isOut(r.by) || s.isOut(r.via))
}

func (s *Set) mayBeUndone(r *safeReport) bool {
	return !r.withdrawn && s.earliestMs()-r.cameMs < suspectFor.Milliseconds()
}

func (s *Set) isOut(g signer) bool {
	view := s.Cards.View(g.seat)
	return view.Excludes(g.key) || s.unproven[g] && !view.Holds(g.key)
}

// checkReporters asks about each seat that a report rests on and whose card is void. It is no colleague any more, so nothing else would.
// Its reports stand only if a listed enroller has signed for its key since, or once one does.
func (s *Set) checkReporters() {
	for _, all := range s.reports {
		for _, r := range all {
			for _, g := range []signer{r.by, r.via} {
				if !s.unproven[g] && s.mayBeUndone(r) && g.seat != s.Env.Identity.Name && s.Cards.Usable(g.seat) == nil {
					s.unproven[g] = false
				}
			}
		}
	}
	byName := func(a, b signer) int { return cmp.Or(cmp.Compare(a.seat, b.seat), slices.Compare(a.key[:], b.key[:])) }
	for _, g := range slices.SortedFunc(maps.Keys(s.unproven), byName) {
		if s.unproven[g] {
			s.Cards.RefreshRoutinely(g.seat, func(bool) {})
			continue
		}
		s.Cards.Seek(g.seat, func(error) {
			s.Env.Host.After(0, func() {
				s.unproven[g] = true
				s.dropSuspectReports(g.seat)
			})
		})
	}
}

// dropSuspectReports follows a change to a seat's card. If that is out, it also passes its withdrawals on, since a seat that
// has yet to take them will now refuse its mail.
func (s *Set) dropSuspectReports(seat string) {
	maps.DeleteFunc(s.unproven, func(g signer, _ bool) bool {
		view := s.Cards.View(g.seat)
		return view.Holds(g.key) || view.Excludes(g.key)
	})
	for _, i := range slices.SortedFunc(maps.Keys(s.reports), func(a, b id) int { return slices.Compare(a[:], b[:]) }) {
		before, hasWithdrawn := len(s.reports[i]), false
		for _, name := range slices.Sorted(maps.Keys(s.reports[i])) {
			r := s.reports[i][name]
			hasWithdrawn = hasWithdrawn || (r.withdrawn && r.via.seat == seat && s.Cards.View(seat).Excludes(r.via.key))
			if s.isSuspect(r) {
				delete(s.reports[i], name)
				s.Env.Store.Delete(reportKey(i, name))
			}
		}
		if hasWithdrawn {
			s.Env.Host.After(0, func() { s.restateReportsToAll(i, seat) })
		}
		if len(s.reports[i]) < before { // some may have been sound ones that the seat had only passed on
			s.announce(i)
			s.Env.Host.After(0, func() { s.askForReports(i, "") })
		}
	}
}

// A comparison is the sums of two seats' reports, and how many heartbeats in a row have shown just those.
type comparison struct {
	own, theirs uint64
	times       int
}

// compareReports mends what no word of a loss has. A seat's report can come after it has been told all that its restore has cost it.
// Sums that differ only once are of a report that is on its way.
func (s *Set) compareReports(m *mirror, theirs uint64) {
	if theirs == 0 {
		return
	}
	d := &m.differing
	if own := s.reports[m.id].sum(); d.own != own || d.theirs != theirs {
		*d = comparison{own: own, theirs: theirs}
	}
	if d.times++; d.own != d.theirs && d.times == 2 {
		s.askSeatForReports(m.id, m.caller)
		s.restateReports(m.id, m.caller)
	}
}

func (s *Set) askForReports(i id, except string) {
	for _, seat := range s.colleagues() {
		if seat != except {
			s.askSeatForReports(i, seat)
		}
	}
}

func (s *Set) askSeatForReports(i id, seat string) {
	if s.Outbox.MayKeep(0, 1) == nil {
		s.tellSeat(seat, &want{call: i, onlyReports: true})
	}
}

func (s *Set) restateReportsToAll(i id, except string) {
	for _, seat := range s.colleagues() {
		if seat != except {
			s.restateReports(i, seat)
		}
	}
}

// restateReports sends a seat all those of a call.
func (s *Set) restateReports(i id, seat string) {
	list, room := &reportList{call: i}, noteRoom
	flush := func() {
		if len(list.all) > 0 && s.Outbox.MayKeep(noteRoom, 1) == nil {
			s.tellSeat(seat, list)
		}
		list.all, room = nil, noteRoom
	}
	for _, name := range slices.Sorted(maps.Keys(s.reports[i])) {
		r := s.reports[i][name]
		size := len(wire.Marshal(nil, r))
		if size > room {
			flush()
		}
		list.all, room = append(list.all, *r), room-size
	}
	flush()
}

// reportsLag reports whether some report that was made here has yet to come as far as a state.
func (s *Set) reportsLag(i id, state report.State) (lags bool) {
	for _, r := range s.reports[i] {
		r.sent = slices.DeleteFunc(r.sent, func(pos uint64) bool { return !s.isUnderWay(pos) })
		for _, pos := range r.sent {
			sent, _ := s.Outbox.Find(pos)
			lags = lags || (sent.State < state && !sent.NoDevice)
		}
	}
	return lags
}
