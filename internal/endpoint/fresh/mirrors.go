package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/roster"
)

// A mirrorState says what the search knows of a mirror.
type mirrorState uint8

const (
	unpolled mirrorState = iota // it is yet to be polled in this run, or in this try
	polling                     // its answer is awaited
	overdue                     // its next poll should have left
	resting                     // it has answered, failed or had its time, and is polled again in P3's minute
)

type mirror struct {
	url       string
	polled    bool
	polledAt  time.Duration
	owedSince time.Duration // the first poll after its last answer, or the device's last sleep
}

// mirrors polls the roster's mirrors and the key record's recovery addresses. It does so even when
// all seems well, since seized relays, or a thief's, would say just that.
type mirrors struct {
	env      *env.Env
	links    *links.Set
	monitor  *Monitor
	progress *progress

	all       []*mirror
	bundle    *roster.Bundle // that lists them
	startedAt time.Duration
	renewedAt time.Duration // when a try last gave them more time
}

const (
	pollBytes = 300 // on a connection that is kept
	// relayBytes is what one relay adds to a compressed roster.
	relayBytes = 70
)

// followBundle reports whether there is a new one.
func (w *mirrors) followBundle() (added bool) {
	held, known := w.env.Keeper.Bundle(), w.all
	if held == w.bundle {
		return false
	}
	w.bundle, w.all = held, nil
	urls := slices.Concat(w.env.Keeper.Roster().Mirrors, held.Head().Recovery)
	slices.Sort(urls)
	for _, url := range slices.Compact(urls) {
		m := &mirror{url: url}
		if at := slices.IndexFunc(known, func(m *mirror) bool { return m.url == url }); at >= 0 {
			m = known[at]
		} else {
			added = true
		}
		w.all = append(w.all, m)
	}
	return added
}

// state does not await a mirror beyond timers.LongestSilence, since a silent one always has a poll open.
func (w *mirrors) state(m *mirror) mirrorState {
	switch {
	case !m.polled:
		return unpolled
	case w.env.Keeper.PollingAt(m.url) && w.env.Now() < m.owedSince+timers.LongestSilence:
		return polling
	case w.dueAt(m) < w.env.Now():
		return overdue
	}
	return resting
}

func (w *mirrors) any(state mirrorState) bool {
	return slices.ContainsFunc(w.all, func(m *mirror) bool { return w.state(m) == state })
}

func (w *mirrors) checked() bool {
	return !w.env.Keeper.Storing() && !slices.ContainsFunc(w.all, func(m *mirror) bool { return w.state(m) != resting })
}

// period is the longest that still brings a roster within P3's minute. Polls take at most a quarter
// of the link, however many addresses there are.
func (w *mirrors) period() time.Duration {
	fetch := 2*w.links.Budget().RetryTimeout() + linkTime(w.links, 3*relayBytes*len(w.env.Roster().Cells))
	period := max(timers.RosterDue-fetch, timers.MirrorEvery)
	// Answers must not grow old while a silent one is awaited. A bridge may begin to hide the mirrors, and the others then need their time.
	if w.monitor.adrift() || w.progress.hurried() || w.links.Dialer().Indirect() {
		period = timers.MirrorEvery
	}
	return max(period, linkTime(w.links, 4*pollBytes*len(w.all)))
}

// dueAt lets the first poll wait for a long roster that a home relay is sending, since a mirror would send the same.
func (w *mirrors) dueAt(m *mirror) time.Duration {
	if m.polled {
		return m.polledAt + w.period()
	}
	return max(w.firstDue(), min(w.links.SourceBorneOutUntil(), w.startedAt+timers.LongestSource+timers.HomeFirst))
}

// firstDue lets it wait while a home relay may be shaking hands, which a thin link must do alone.
func (w *mirrors) firstDue() time.Duration {
	switch adrift, hurried := w.monitor.adrift(), w.progress.hurried(); {
	case adrift && !w.links.HomeUntried(), hurried && !adrift:
		return w.startedAt
	case hurried && !w.links.Budget().Measured():
		return w.startedAt + timers.HomeFirst + w.links.ExpectedTrip()
	}
	return w.startedAt + timers.FirstMirrorPoll
}

// poll makes the polls that are due, or would be within some time.
func (w *mirrors) poll(ahead time.Duration) {
	now := w.env.Now()
	for _, m := range w.all {
		if w.dueAt(m) > now+ahead {
			continue
		}
		if _, answered := w.answerSince(m, m.owedSince); answered || m.owedSince == 0 {
			m.owedSince = now
		}
		m.polled, m.polledAt = true, now
		w.env.Keeper.Poll([]string{m.url})
		w.env.Host.After(timers.LongestSilence, w.monitor.hooks.Changed)
	}
}

// answerSince returns the time as of which a mirror had nothing newer, and whether that is late enough.
func (w *mirrors) answerSince(m *mirror, since time.Duration) (asOf time.Duration, answered bool) {
	asOf, answered = w.env.Keeper.NothingNewerAt(m.url)
	return asOf, answered && asOf >= since
}

func (w *mirrors) unheard(m *mirror) bool {
	_, answered := w.answerSince(m, w.progress.since)
	return !answered
}

func (w *mirrors) heardAll() bool { return !slices.ContainsFunc(w.all, w.unheard) }

// open reports whether some mirror has yet to answer its poll, however old that is.
func (w *mirrors) open() bool {
	return slices.ContainsFunc(w.all, func(m *mirror) bool { return w.env.Keeper.PollingAt(m.url) })
}

// expectAgain takes each mirror whose word a complete search lacks for one that has yet to be polled.
func (w *mirrors) expectAgain() {
	// A poll that is still open at the second try has lasted through any break, and gets no more time.
	if w.progress.phase == firstTry || !w.open() {
		w.renewedAt = w.env.Now()
	}
	for _, m := range w.all {
		m.polled = m.polled && !w.unheard(m)
	}
}

// awaitAfresh follows a sleep, in which no poll could go on.
func (w *mirrors) awaitAfresh() {
	for _, m := range w.all {
		if m.owedSince != 0 {
			m.owedSince = w.env.Now()
		}
	}
}

// oldestAnswer is the time as of which all that answered had nothing newer.
func (w *mirrors) oldestAnswer() time.Duration {
	oldest := w.env.Now()
	for _, m := range w.all {
		if asOf, answered := w.answerSince(m, w.progress.since); answered {
			oldest = min(oldest, asOf)
		}
	}
	return oldest
}
