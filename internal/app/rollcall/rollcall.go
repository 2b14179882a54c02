// Package rollcall asks many people whether they are safe, and keeps the table of their answers.
//
// It is built on a device's ordinary messages, which carry a note (note.go), and it runs on that device's loop. Each row
// (rows.go) changes in the transaction that stores the message which changes it, so a crash loses nothing.
//
// Users start, remind and close (caller.go), answer (answerer.go) and look (view.go). Messages leave through send.go and
// come in through receive.go. Which answer counts is decided in answers.go. After a restore or a replacement, each
// end asks the other to say again what stands between them (mend.go, watch.go), and the caller works out whom it lacks (census.go).
// What it then believes is in warrant.go, and what it does not do twice in repeats.go.
//
// Calls to a duty desk count as answers (help.go), with her words or without (told.go). A dispatcher's device sends its table to the others of its address (feed.go),
// which keep a copy (mirror.go), know its age (age.go), and give back calls for help that it has lost (helps.go).
// Any of them records who is reported safe (reports.go), and each shows all that together (overlay.go). Who is safe is decided in safe.go.
package rollcall

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// Limits of a call.
const (
	MaxText   = 2000 // bytes, so that every message fits in one letter
	MaxPeople = 50_000
)

// Errors for which nothing is stored.
var (
	ErrNotFound  = errors.New("this device has no roll call with that id")
	ErrNotCaller = errors.New("only the caller of a roll call can do that")
	ErrNotAsked  = errors.New("this device started that roll call, so it has nobody to answer")
	ErrEnded     = errors.New("the roll call is closed or has expired: start another")
	ErrOpen      = errors.New("the roll call is still open: close it first")
	ErrNeedsHelp = errors.New("someone in the roll call still needs help")
	ErrInvalid   = errors.New("the roll call cannot take that")

	errLacksPeople = fmt.Errorf("%w: that table lacks people, who would not be asked, so ask the whole team or list again", ErrInvalid)
)

// A Set is a device's roll calls. The zero value is given to endpoint.New, which opens it.
type Set struct {
	LeastForBrief int // zero but in the simulation; see brief.go

	endpoint.Mail
	calls []*call // the oldest first, as far as this run knows
	byID  map[id]*call
	sending
	vouching vouching
	tagging  tag // of the change that Once is making

	carried        reading // by the relays that last answered a pouch in this run
	issuedAtOpenMs int64   // the date of the roster that the device held at its start
	outlook        outlook
	reviewing      host.Alarm
	pacing         pacing
	outages        int           // of its own cell, in this run
	hadHome        bool          // two owners have served it in this run, since the last of those
	downAt         time.Duration // when it last knew its own cell to be down
	servedAt       time.Duration // when two owners last served it

	helping  host.Alarm
	touched  report.HelpCall // the user's own call for help, when it last changed
	openedAt time.Duration
	waiting  map[string]bool // the devices of whose mail the inbox has some that it cannot take yet
	sharing

	changed      []id // since the last events
	announcement host.Alarm
	nextAnnounce time.Duration
}

// Open implements endpoint.RollCalls.
func (s *Set) Open(mail endpoint.Mail) {
	s.Mail, s.byID = mail, make(map[id]*call)
	s.openedAt, s.waiting = s.Env.Now(), make(map[string]bool)
	s.issuedAtOpenMs = s.Env.Roster().Issued.UnixMilli()
	for key, c := range record.Values[call](s.Env.Store, []byte{rows.RollCallTable}, nil) {
		s.hold(id(key[1:]), c)
		s.awaitExpiry(c)
		s.lookUpAfter(c, s.restLeft(c))
	}
	slices.SortStableFunc(s.calls, func(a, b *call) int { return cmp.Compare(a.startMs, b.startMs) })
	s.loadDuties()
	s.loadSharing()
	s.judgeOldRows()
	s.resumeVouching()
	s.Duty.Changed, s.Duty.Needed = func() { s.noteTouch(); s.helpChanged() }, s.restsOn
	s.Persons.MakeWay = s.makeWayAt
	s.touched = s.Duty.Own()
	s.helpChanged()
	s.WatchWaits(s.followWaits)
}

// add takes a call that is new to this store, and sets its timers going.
func (s *Set) add(c *call) *call {
	s.hold(idOf(c.caller, c.salt), c)
	c.carried, c.cameAt = s.carried, s.Env.Now()
	s.Review()
	s.noteOutage(c)
	s.awaitExpiry(c)
	s.rest(c, s.pause(c))
	return c
}

func (s *Set) hold(i id, c *call) {
	c.id, c.mine = i, c.caller == s.Env.Identity.Name
	s.calls, s.byID[c.id] = append(s.calls, c), c
}

// findAny takes an id as a person types it: in any case, and perhaps only its start. It returns a call or a mirror.
func (s *Set) findAny(typed string) (found *call, mirrored *mirror, err error) {
	const shortest = 4
	typed, count := strings.ToLower(strings.TrimSpace(typed)), 0
	matches := func(i id) bool { return len(typed) >= shortest && strings.HasPrefix(i.String(), typed) }
	for _, c := range s.calls {
		if !c.deleted && matches(c.id) {
			found, count = c, count+1
		}
	}
	for _, m := range s.mirrors {
		if !m.deleted && matches(m.id) {
			mirrored, count = m, count+1
		}
	}
	switch count {
	case 0:
		return nil, nil, ErrNotFound
	case 1:
		return found, mirrored, nil
	}
	return nil, nil, fmt.Errorf("%w: two start with %s, so give all of it", ErrNotFound, typed)
}

func (s *Set) find(typed string) (*call, error) {
	c, m, err := s.findAny(typed)
	if m != nil {
		return nil, fmt.Errorf("%w, which is %s. You can start a new one of everyone who is not safe", ErrNotCaller, m.caller)
	}
	return c, err
}

func (s *Set) findTable(typed string) (*table, error) {
	switch c, m, err := s.findAny(typed); {
	case err != nil:
		return nil, err
	case m != nil:
		return s.mirrorTable(m), nil
	case c.mine:
		return s.ownTable(c), nil
	}
	return nil, ErrNotCaller
}

func checkText(text string) error {
	if !utf8.ValidString(text) {
		return fmt.Errorf("%w: the text is not UTF-8", ErrInvalid)
	}
	if len(text) > MaxText {
		fits := utf8.RuneCountInString(strings.ToValidUTF8(text[:MaxText], ""))
		return fmt.Errorf("%w: the text is too long, and only %d of its characters would fit", ErrInvalid, fits)
	}
	return nil
}

func (s *Set) phase(c *call) Phase {
	switch {
	case c.closedMs != 0:
		return Closed
	case s.expired(c):
		return Expired
	}
	return Open
}

// An outlook is what the rest of the device means for its calls.
type outlook struct {
	hindrance     endpoint.Hindrance
	linked        bool // to two relays, as a look-up needs
	homeDown      bool
	catchingUp    bool
	served        bool   // by two owners
	version       uint64 // of the roster
	timed, inCamp bool   // it has the relays' time, or a member's
}

// Review implements endpoint.RollCalls.
func (s *Set) Review() {
	if len(s.calls) == 0 && len(s.mirrors) == 0 {
		return
	}
	ready, owners := 0, 0
	for _, p := range s.Links.Ranked() {
		if p.Ready() {
			ready++
			if p.AtHome() {
				owners++
			}
		}
	}
	s.hadHome = s.hadHome || owners >= 2
	now := outlook{hindrance: s.Hindrance(), linked: ready >= 2, served: owners >= 2, catchingUp: s.CatchingUp(), version: s.Env.Roster().Version}
	_, now.timed = s.nowMs()
	_, now.inCamp = s.MembersClock()
	_, _, now.homeDown = s.HomeDown()
	if now.homeDown && !s.outlook.homeDown {
		s.outages++
	}
	if now.homeDown || s.outlook.homeDown {
		s.downAt = s.Env.Now()
	}
	if s.outlook.served {
		s.servedAt = s.Env.Now()
	}
	if now.served != s.outlook.served {
		s.hearAnew()
	}
	if now.catchingUp != s.outlook.catchingUp {
		s.announceTables()
	}
	if now != s.outlook {
		s.outlook = now
		s.reviewing.NoLater(s.Env.Host, s.Env.Now(), s.followOutlook)
	}
}

func (s *Set) followOutlook() {
	for _, c := range s.calls {
		s.date(c)
		s.followOwners(c)
		s.followOutage(c)
		if s.outlook.linked {
			s.lookUpAfter(c, s.restLeft(c)) // a sleep stops timers
			s.repeatHelp(c)
		}
		if s.outlook.hindrance != c.hindrance && s.mends(c) {
			c.hindrance = s.outlook.hindrance
			s.touch(c)
		}
	}
	s.hadHome = s.hadHome && !s.outlook.homeDown
}

// announceTables follows a change to all those that are still kept current.
func (s *Set) announceTables() {
	for _, c := range s.calls {
		if c.mine && s.mends(c) {
			s.touch(c)
		}
	}
	for _, m := range s.mirrors {
		if s.isRecent(m) {
			s.announce(m.id)
		}
	}
}

// touch follows any change to how a call is shown.
func (s *Set) touch(c *call) {
	if !c.deleted && !c.rumoured {
		s.announce(c.id)
		s.shareSoon(c)
	}
}

// announce reports a change once it is on disk. Thousands of answers a second share a few events.
func (s *Set) announce(i id) {
	const gap = 200 * time.Millisecond
	if slices.Contains(s.changed, i) {
		return
	}
	s.changed = append(s.changed, i)
	s.announcement.NoLater(s.Env.Host, max(s.Env.Now(), s.nextAnnounce), func() {
		changed := s.changed
		s.changed, s.nextAnnounce = nil, s.Env.Now()+gap
		s.Env.Store.Sync(func() {
			for _, i := range changed {
				s.Env.Notify(report.Event{Kind: report.RollCallChanged, RollCall: i.String()})
			}
		})
	})
}
