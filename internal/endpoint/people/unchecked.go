package people

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Mail to a person starts unchecked, and its letters leave at once. It is checked when two relays of one cell have said, since it
// was written, which devices she and its writer have, and each of those has its copy in the outbox. Nothing is called saved before.
//
// If neither has a further device, her owners say so in the letter's receipts. Otherwise it takes a question (question.go).

// unchecked is the row of an address that has such mail.
type unchecked struct {
	from       uint64 // the first position that is unchecked; the row goes once that is past the last
	hasNotices bool   // see notices.go

	last      uint64 // the last position of mail to her
	shownFrom uint64 // from, as it is on disk
	asked     uint64 // the outbox's position when the relays were last asked
	heard     uint64 // and the same for their latest word, whose cards are all here

	heardApart uint64 // and for that of a cell which is apart; see apart.go

	writtenAt time.Duration // that last mail
	awaited   []*awaitedCheck
}

// An awaitedCheck is what is to follow the check of a position.
type awaitedCheck struct {
	pos     uint64
	then    func()
	overdue host.Alarm
}

func (u *unchecked) Code(c *wire.Coder) { c.Uint(&u.from); c.Flags(&u.hasNotices) }

func uncheckedKey(of string) []byte { return record.Key(rows.UncheckedTable, of) }

// checks is the state of all unchecked mail.
type checks struct {
	byAddress map[string]*unchecked
	ownHeard  uint64   // as unchecked.heard, for the user's own address
	behindOwn []string // addresses that wait only for that

	expected    []expectation // oldest first
	connectedAt time.Duration
	overdue     host.Alarm

	hurried   map[string]bool // see Hurry
	hurries   pace.Ration
	nextHurry host.Alarm
}

// An expectation is mail that its receipts will most likely check.
type expectation struct {
	address string
	pos     uint64
	since   time.Duration
}

func (s *Set) loadUnchecked() {
	s.checks.byAddress = make(map[string]*unchecked)
	for key, u := range record.Values[unchecked](s.env.Store, []byte{rows.UncheckedTable}, nil) {
		s.checks.byAddress[string(key[1:])] = &unchecked{from: u.from, hasNotices: u.hasNotices, shownFrom: u.from, last: s.Totals.Outbox()}
		s.checks.expected = append(s.checks.expected, expectation{address: string(key[1:]), pos: s.Totals.Outbox()})
	}
}

// Written implements outbox.People.
func (s *Set) Written(of string, pos uint64, inCrowd bool) {
	u := s.checks.byAddress[of]
	if u == nil {
		u = &unchecked{from: pos + 1, shownFrom: pos}
		s.checks.byAddress[of] = u
	}
	if u.from > min(u.last, pos) {
		u.from, u.shownFrom, u.asked, u.heard, u.heardApart = pos, min(u.shownFrom, pos), 0, 0, 0
		record.Put(s.env.Store, uncheckedKey(of), u)
	}
	u.last, u.writtenAt = max(u.last, pos), s.env.Now()
	switch {
	case inCrowd:
		s.want(of, bulk)
	case s.MayBeSole(of) && s.Cards.Usable(of) != nil:
		s.checks.expected = append(s.checks.expected, expectation{of, u.last, s.env.Now()})
		s.awaitReceipts()
	default:
		s.want(of, prompt)
	}
}

// Doubt implements outbox.People.
func (s *Set) Doubt(of string, pos uint64, cell string) {
	if s.isUnchecked(of, pos) || !s.hasRoom() {
		return
	}
	if s.Written(of, pos, false); cell != "" {
		s.wantAs(of, want{haste: prompt, cell: cell})
	}
}

// MayBeSole implements outbox.People.
func (s *Set) MayBeSole(name string) bool {
	return s.checks.byAddress[name] != nil && s.Own() == s.self() && s.find(name) == nil && s.find(s.self()) == nil
}

// TakeSole implements outbox.People.
func (s *Set) TakeSole(name string, pos uint64) {
	if s.MayBeSole(name) {
		s.check(name, pos)
	}
}

// awaitReceipts asks about the mail whose receipts are late. Her phone's cell may be down while her laptop's works.
func (s *Set) awaitReceipts() {
	all := &s.checks
	for ; s.started && s.Links.Connected() && len(all.expected) > 0; all.expected = pace.Shift(all.expected) {
		e := all.expected[0]
		if !s.isUnchecked(e.address, e.pos) {
			continue
		}
		since := max(e.since, all.connectedAt)
		due := since + time.Second + 2*s.Links.Budget().RetryTimeout()
		if s.Links.Lead().Queued(since) { // the letter waits in a relay's line, as a question would
			due += wire.MaxSlowDown
		}
		if due > s.env.Now() {
			all.overdue.NoLater(s.env.Host, due, s.awaitReceipts)
			return
		}
		s.Hurry(e.address)
	}
}

// Hurry implements outbox.People. In an overload all receipts are late, and a question for each text would be a fifth of the relays'
// work. So these are rationed while the relays are late. One serves every address, and later receipts often make it needless.
func (s *Set) Hurry(of string) {
	all := &s.checks
	if !s.needsQuestion(of) {
		return
	}
	if all.hurried == nil {
		all.hurried = make(map[string]bool)
	}
	all.hurried[of] = true
	if !all.nextHurry.IsSet() {
		s.env.After(&all.nextHurry, 0, s.askHurried)
	}
}

func (s *Set) needsQuestion(of string) bool {
	u := s.checks.byAddress[of]
	return u != nil && u.from <= u.last && u.asked < u.last && !s.isWanted(of)
}

func (s *Set) askHurried() {
	const gap, atOnce = time.Second, 2
	all := &s.checks
	maps.DeleteFunc(all.hurried, func(of string, _ bool) bool { return !s.needsQuestion(of) })
	isBusy := s.flying(prompt) > 0 || s.Links.Connected() && s.Links.Lead().Queued(s.env.Now())
	if len(all.hurried) > 0 && isBusy && !all.hurries.Take(s.env.Now(), gap, atOnce) {
		s.env.After(&all.nextHurry, gap/4, s.askHurried)
		return
	}
	for _, of := range slices.Sorted(maps.Keys(all.hurried)) {
		s.want(of, prompt)
	}
	all.hurried = nil
}

// AwaitCheck implements outbox.People.
func (s *Set) AwaitCheck(of string, pos uint64, then func()) {
	u := s.checks.byAddress[of]
	if !s.IsChecking(of, pos) || !s.Links.Connected() {
		then()
		return
	}
	a := &awaitedCheck{pos: pos, then: then}
	u.awaited = append(u.awaited, a)
	a.overdue.Set(s.env.Host, max(max(u.writtenAt, s.checks.connectedAt)+s.patience(), s.env.Now()), func() { u.endWait(a) })
	s.Hurry(of)
}

func (u *unchecked) endWait(a *awaitedCheck) {
	a.overdue.Stop()
	u.awaited = lists.Without(u.awaited, a)
	a.then()
}

// patience is how long anything else waits for the relays' word.
func (s *Set) patience() time.Duration { return 3*time.Second + 8*s.Links.Budget().RoundTrip() }

func (s *Set) isUnchecked(of string, pos uint64) bool {
	u := s.checks.byAddress[of]
	return u != nil && u.from <= pos && pos <= u.last
}

// IsChecked implements outbox.People. It goes by what is on disk.
func (s *Set) IsChecked(of string, pos uint64) bool {
	u := s.checks.byAddress[of]
	return u == nil || pos < u.shownFrom || pos > u.last
}

// IsChecking reports whether a wait for a delivered message should go on for its check. It should not in a camp with no link,
// or once a cell that is apart has said all that it knows.
func (s *Set) IsChecking(of string, pos uint64) bool {
	return !s.IsChecked(of, pos) && pos > s.checks.byAddress[of].heardApart && !s.Outbox.IsCutOffInCamp()
}

// Checking is IsChecking for any mail.
func (s *Set) Checking() bool {
	for _, u := range s.checks.byAddress {
		if u.last > u.heardApart {
			return !s.Outbox.IsCutOffInCamp()
		}
	}
	return false
}

// WhyUnchecked implements outbox.People.
func (s *Set) WhyUnchecked(of string) string {
	const lacks = "the relays cannot yet say whether the recipient has another device"
	if cell := s.cellThatHoldsUp(of); cell != "" {
		return fmt.Sprintf("%s: relays of release 5.0.0 need cell %s for that, and it is down", lacks, cell)
	}
	if u := s.checks.byAddress[of]; u != nil && u.heardApart >= u.from {
		return lacks + ", since they are cut off from the other cells"
	}
	return ""
}

// hear takes two relays' word on an address, once this device has each card that they have named.
func (s *Set) hear(of string, asked moment) {
	all := &s.checks
	s.retire(s.find(of), asked.closed)
	s.noteAnswered(of, asked)
	s.OtherCellAnswers()
	if u := all.byAddress[of]; u != nil {
		u.heard = max(u.heard, asked.pos)
	}
	if of == s.Own() {
		all.ownHeard = max(all.ownHeard, asked.pos)
	}
	s.tryChecks(of)
}

// noteAnswered is for a Watch.
func (s *Set) noteAnswered(of string, asked moment) {
	if asked.isNoted && s.hasRoom() {
		s.noteLooked(of, asked.atMs)
	}
	if asked.isNoted && asked.haste > routine {
		s.awaitNextSlot(of)
	}
}

// FollowRoster takes back the word of relays that have been removed. They may be a thief's, who has kept this device from the
// roster that says so. Mail that has been shown as saved was checked under a roster that relays vouched for.
func (s *Set) FollowRoster(old *roster.Roster) {
	isRemoved := func(cell roster.Cell) bool {
		return slices.ContainsFunc(cell.Relays[:], func(r roster.Relay) bool { _, _, seated := s.env.Roster().Find(r.Key); return !seated })
	}
	if !slices.ContainsFunc(old.Cells, isRemoved) {
		return
	}
	for _, q := range s.questions.all {
		q.alarm.Stop()
		s.giveUp(q)
	}
	s.questions.all, s.checks.ownHeard, s.checks.behindOwn = nil, 0, nil
	for _, of := range slices.Sorted(maps.Keys(s.checks.byAddress)) {
		if u := s.checks.byAddress[of]; u.heard >= u.from {
			u.heard = 0
			s.want(of, prompt)
		}
	}
	s.Outbox.CheckAgain()
}

// tryChecks follows such word, or the end of a catch-up.
func (s *Set) tryChecks(of string) {
	addresses := []string{of}
	if of == s.Own() {
		addresses, s.checks.behindOwn = append(addresses, s.checks.behindOwn...), nil
	}
	for _, of := range addresses {
		u := s.checks.byAddress[of]
		if u == nil || u.heard < u.from || !s.isCaughtUp(of) {
			continue
		}
		upTo := uint64(0)
		if s.isCaughtUp(s.Own()) {
			upTo = min(u.heard, s.checks.ownHeard)
		}
		if s.check(of, upTo); upTo < u.heard {
			s.checks.behindOwn = append(s.checks.behindOwn, of)
		}
	}
}

func (s *Set) isCaughtUp(of string) bool {
	p := s.find(of)
	return p == nil || p.in(catching) == 0
}

// check stores that an address's mail is checked up to a position.
func (s *Set) check(of string, upTo uint64) {
	u := s.checks.byAddress[of]
	if upTo = min(upTo, u.last); upTo < u.from {
		return
	}
	s.dropNotices(of, upTo)
	if u.from = upTo + 1; upTo == u.last {
		u.hasNotices = false
		s.env.Store.Delete(uncheckedKey(of))
	} else {
		record.Put(s.env.Store, uncheckedKey(of), u)
	}
	s.env.Store.Sync(func() {
		from := u.shownFrom
		if u.shownFrom = max(from, min(upTo+1, u.from)); u.shownFrom > u.last && s.checks.byAddress[of] == u {
			delete(s.checks.byAddress, of)
		}
		s.followCheck(of, u, from, u.shownFrom-1)
	})
}

// followCheck tells those who wait for the word on an address's mail from one position up to another.
func (s *Set) followCheck(of string, u *unchecked, from, upTo uint64) {
	names := []string{of}
	if p := s.find(of); p != nil {
		names = p.names(^address.Set(0) &^ p.in(unused))
	}
	s.Outbox.FollowCheck(of, names, from, upTo)
	for _, a := range slices.Clone(u.awaited) {
		if a.pos <= upTo {
			u.endWait(a)
		}
	}
}
