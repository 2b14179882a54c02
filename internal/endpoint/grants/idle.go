package grants

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
)

const (
	// unnoticed is a time on the link that is less than any sync, and so needs no quiet.
	unnoticed = 2 * time.Millisecond
	askBurst  = 4
	// lastMoments is how long before a link closes that a letter may still be lost with it.
	lastMoments = time.Second
)

// pacing is what the device has seen of its link, while an ask or a grant waits for it.
type pacing struct {
	alarm      host.Alarm
	letters    uint64 // by Hooks.Traffic, at the last look
	quietSince time.Duration
	watching   bool // it has looked all the time since then
	asks       pace.Ration
	latest     []sentRow // within lastMoments of the last
}

type sentRow struct {
	key  []byte
	owed *owedRow
	at   time.Duration
}

func (s *Set) lookIn(wait time.Duration) {
	s.pacing.alarm.NoLater(s.env.Host, s.env.Now()+wait, s.look)
}

// look sends one ask or grant, if the link is idle.
func (s *Set) look() {
	p, now, watched := &s.pacing, s.env.Now(), s.pacing.watching
	key, owed := s.nextOwed()
	p.watching = owed != nil
	if owed == nil {
		return
	}
	letters, moving := s.hooks.Traffic()
	if !watched || moving || letters != p.letters {
		p.letters, p.quietSince = letters, now
	}
	takes := s.timeOnLink()
	s.lookIn(max(takes, timers.KeyLetterLook))
	quiet := takes <= unnoticed || now >= p.quietSince+pace.KeyLetterQuiet*takes
	if quiet && s.links.Budget().Backlog() <= 0 && s.mayLeave(owed) {
		p.quietSince = now
		s.send(key, owed)
	}
}

// Stop gives what is owed to a link that the device is done with, since a short command has no other idle time. It
// waits for nothing, and a slow link gets nothing, since the next command may need that.
func (s *Set) Stop() {
	defer s.oweLatestAgain()
	_, moving := s.hooks.Traffic()
	for sent := 1; !moving && sent <= askBurst && time.Duration(sent)*s.timeOnLink() <= pace.KeyLetterBrief; sent++ {
		key, owed := s.nextOwed()
		if owed == nil || !s.mayLeave(owed) {
			return
		}
		s.send(key, owed)
	}
}

// oweLatestAgain has the next run send, once more, what has left just before the links close.
func (s *Set) oweLatestAgain() {
	for _, sent := range s.sentLately() {
		if !sent.owed.again && s.env.Store.Get(sent.key) == nil && hasRoom(s.env) {
			sent.owed.again = true
			record.Put(s.env.Store, sent.key, sent.owed)
		}
	}
}

func (s *Set) sentLately() []sentRow {
	s.pacing.latest = slices.DeleteFunc(s.pacing.latest, func(sent sentRow) bool { return s.env.Now() > sent.at+lastMoments })
	return s.pacing.latest
}

func (s *Set) timeOnLink() time.Duration {
	return pace.KeyLetterTime(s.links.Budget().Rate())
}

func (s *Set) send(key []byte, owed *owedRow) {
	s.env.Store.Delete(key)
	switch l, err := s.seal(owed); {
	case err != nil:
		s.env.Log.Warn("keys cannot be swapped", "with", owed.to, "error", err)
	case l != nil:
		s.upload(l)
		s.pacing.latest = append(s.sentLately(), sentRow{key, owed, s.env.Now()})
	}
}

// nextOwed is nil while no letter may leave. It puts grants first, since their asks have been paid for.
func (s *Set) nextOwed() (key []byte, owed *owedRow) {
	if !s.links.Connected() || !s.hooks.MayUpload() || s.cards.Revoked() {
		return nil, nil
	}
	tables := []byte{rows.OwedGrantTable, rows.OwedAskTable}
	if !s.calendar.mayGrant() {
		tables = tables[1:]
	}
	for _, table := range tables {
		for key, owed := range record.Values[owedRow](s.env.Store, []byte{table}, nil) {
			return key, owed
		}
	}
	return nil, nil
}

// mayLeave counts an ask against their ration. One that seems far off was planned before the clock was turned back.
func (s *Set) mayLeave(owed *owedRow) bool {
	if s.env.Now() < s.links.Budget().HeldUntil() || s.links.Queued() {
		return false
	}
	if len(owed.asker) > 0 {
		return true
	}
	wait := owed.due.Time().Sub(s.env.Keeper.Now())
	return (wait <= 0 || wait > timers.AskDelay) && s.pacing.asks.Take(s.env.Now(), timers.AskSpacing, askBurst)
}
