package fresh

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// mirrors polls the roster's mirrors and the key record's recovery addresses. It does so even when
// all seems well, since seized relays, or a thief's, would say just that.
type mirrors struct {
	env    *env.Env
	links  *links.Set
	adrift func() bool
	asking func() // polls are about to be made, and may be late
	gaveUp func() // a poll may have been silent for too long to wait for

	hurried   bool // the first polls do not wait for a keep-alive
	awaited   bool // a short run waits for a silent one, and the others' answers must not grow old meanwhile
	askedAt   map[string]time.Duration
	owedSince map[string]time.Duration // the first poll after a mirror's last answer, or the device's last sleep
	startedAt time.Duration
	polling   host.Alarm
}

const (
	pollBytes = 300 // on a connection that is kept
	// relayBytes is what one relay adds to a compressed roster.
	relayBytes = 70
)

func (w *mirrors) urls() []string {
	urls := slices.Concat(w.env.Roster().Mirrors, w.env.Keeper.Bundle().Head().Recovery)
	slices.Sort(urls)
	return slices.Compact(urls)
}

// period is the longest that still brings a roster within P3's minute. Polls take at most a quarter
// of the link, however many addresses there are.
func (w *mirrors) period() time.Duration {
	fetch := 2*w.links.Budget().RetryTimeout() + linkTime(w.links, 3*relayBytes*len(w.env.Roster().Cells))
	period := max(timers.RosterDue-fetch, timers.MirrorEvery)
	if w.adrift() || w.awaited {
		period = timers.MirrorEvery
	}
	return max(period, linkTime(w.links, 4*pollBytes*len(w.urls())))
}

func (w *mirrors) start() {
	w.startedAt = w.env.Now()
	w.schedule()
}

// dueAt lets the first poll wait while a home relay may be shaking hands, which a thin link must do alone.
func (w *mirrors) dueAt(url string) time.Duration {
	if at, asked := w.askedAt[url]; asked {
		return at + w.period()
	}
	switch {
	case w.adrift() && !w.links.HomeUntried(), w.hurried && !w.adrift():
		return w.startedAt
	case w.hurried && !w.links.Budget().Measured():
		return w.startedAt + timers.HomeFirst
	}
	return w.startedAt + timers.FirstMirrorPoll
}

// lastChance is when the next poll must leave to be in P3's minute, or zero before the first.
func (w *mirrors) lastChance() time.Duration {
	if len(w.askedAt) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(w.askedAt))) + max(w.period(), timers.RosterDue)
}

// pollAhead polls whatever would fall due within the given time.
func (w *mirrors) pollAhead(ahead time.Duration) {
	w.asking()
	now, urls := w.env.Now(), w.urls()
	maps.DeleteFunc(w.askedAt, func(url string, _ time.Duration) bool { return !slices.Contains(urls, url) })
	maps.DeleteFunc(w.owedSince, func(url string, _ time.Duration) bool { return !slices.Contains(urls, url) })
	due := slices.DeleteFunc(urls, func(url string) bool { return w.dueAt(url) > now+ahead })
	for _, url := range due {
		w.askedAt[url] = now
		if since, owed := w.owedSince[url]; !owed || w.answeredSince(url, since) {
			w.owedSince[url] = now
		}
	}
	w.env.Keeper.Poll(due)
	if len(due) > 0 {
		w.env.Host.After(timers.LongestSilence, w.gaveUp)
	}
	w.polling.Stop()
	w.schedule()
}

// schedule sets an alarm, which rings only if no keep-alive takes the poll along first.
func (w *mirrors) schedule() {
	for _, url := range w.urls() {
		w.polling.NoLater(w.env.Host, w.dueAt(url), func() { w.pollAhead(0) })
	}
}

// expectAgain takes each mirror that has not answered since some time for one that has yet to be asked.
func (w *mirrors) expectAgain(since time.Duration) {
	maps.DeleteFunc(w.askedAt, func(url string, _ time.Duration) bool { return !w.answeredSince(url, since) })
}

func (w *mirrors) answeredSince(url string, since time.Duration) bool {
	askedAt, answered := w.env.Keeper.NothingNewerAt(url)
	return answered && askedAt >= since
}

func (w *mirrors) askedAll() bool {
	return !slices.ContainsFunc(w.urls(), func(url string) bool {
		_, asked := w.askedAt[url]
		return !asked
	})
}

// awaitAfresh follows a sleep, in which no poll could go on.
func (w *mirrors) awaitAfresh() {
	for url := range w.owedSince {
		w.owedSince[url] = w.env.Now()
	}
}

// checked does not wait for a mirror beyond timers.LongestSilence, since a silent one always has a poll open.
func (w *mirrors) checked() bool {
	awaited := func(url string) bool {
		return w.env.Keeper.PollingAt(url) && w.env.Now() < w.owedSince[url]+timers.LongestSilence
	}
	if w.env.Keeper.Storing() || slices.ContainsFunc(w.urls(), awaited) {
		return false
	}
	overdue := func(url string) bool { return w.dueAt(url) < w.env.Now() }
	return w.askedAll() && !slices.ContainsFunc(w.urls(), overdue)
}
