// Package console is the operator's read-only page. It is rendered here, and a small script
// keeps the open page the same as the rendering.
package console

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

const (
	// A census costs every relay a list of its devices, so there is a pause of at least this
	// between two, and of ten times what the last one took.
	censusPause = 2 * time.Second
	// lookoutPause is the same for the checks that dial mirrors and relays afresh.
	lookoutPause = 10 * time.Second
	// onwardPause is the same for the search for a roster that the watched relays do not show.
	onwardPause = 3 * time.Second
	// publishTime is about how long a roster takes to reach both the relays and the mirrors.
	publishTime = 2 * time.Second
	// Without a reader for this long, no more of these are made.
	readerPatience = 30 * time.Second
	// mailPatience is how long a search waits to hear what mail its people have.
	mailPatience = 3 * time.Second
)

//go:embed page.html style.css live.js
var files embed.FS

var page = template.Must(template.New("page.html").Funcs(template.FuncMap{"size": ops.Size, "span": ops.Span}).ParseFS(files, "page.html"))

// A Console watches a network and shows it.
type Console struct {
	// Lookout, if set, is asked now and then for the warnings that a survey alone does not show.
	Lookout func(context.Context, *ops.Survey) []string
	// Published, if set, returns the last roster that the operator has published, or nil.
	Published func() *roster.Bundle
	// Invitations, if set, returns the state of each invitation that is not used, by name. It is asked with each census.
	Invitations func(*roster.Bundle) map[string]string
	// Dealt, if set, returns the desk's ledger of bridges, and Prober what asks how they are doing.
	Dealt  func() (*bridges.Ledger, error)
	Prober func(*roster.Bundle) bridges.Prober
	// CallsBridges has it call every bridge, as the command does, and not only those that are deserted.
	CallsBridges bool
	// Flags are those that the commands which the page suggests need, such as --roster FILE.
	Flags string

	client  ops.Client
	mux     http.ServeMux
	outages bridges.Outages // only checkBridges uses it

	mu       sync.Mutex
	known    findings
	lastRead time.Time
	resumed  time.Time // when a reader last came back after the chores had stopped
	search   *search   // the last
}

// findings are never changed once they are here, only replaced.
type findings struct {
	survey *ops.Survey
	downAt map[string]time.Time // when two relays of a cell were last seen down

	census    *ops.Census
	countedOn *ops.Survey // the one with which that census began
	invited   map[string]string

	warnings []string
	lookedOn *ops.Survey // the one that they are about
	looked   time.Time   // when that look began

	bridges bridgeFindings

	unchecked bool // a check has not been made since a reader came
}

func (f *findings) noteSurvey(s *ops.Survey) {
	downAt := make(map[string]time.Time)
	for i, cell := range s.Cells {
		downAt[cell.Name] = f.downAt[cell.Name]
		if down := slices.DeleteFunc(slices.Clone(s.Seats(i)), func(r ops.RelayState) bool { return !isDown(r) }); len(down) > 1 {
			downAt[cell.Name] = s.Taken
		}
	}
	f.survey, f.downAt = s, downAt
}

// New returns a console. It shows devices if the client has an enroller's key. It has no guard of
// its own: serve it through localweb.
func New(client ops.Client) *Console {
	c := &Console{client: client, lastRead: wallClock(), outages: make(bridges.Outages)}
	c.mux.HandleFunc("GET /{$}", c.servePage)
	for _, name := range []string{"style.css", "live.js"} {
		c.mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, name) })
	}
	return c
}

// wallClock runs on while a laptop sleeps.
func wallClock() time.Time { return time.Now().Round(0) }

func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) { c.mux.ServeHTTP(w, r) }

// Watch keeps the page up to date until ctx ends. It hands no relay a roster.
func (c *Console) Watch(ctx context.Context, b *roster.Bundle) {
	var chores sync.WaitGroup
	defer chores.Wait()
	if c.client.Key != nil {
		chores.Go(func() { c.repeat(ctx, censusPause, censusIsOutdated, c.countDevices) })
	}
	if c.Lookout != nil {
		chores.Go(func() { c.repeat(ctx, lookoutPause, warningsAreOutdated, c.lookOut) })
	}
	if c.Dealt != nil {
		chores.Go(func() { c.repeat(ctx, lookoutPause, nil, c.checkBridges) })
	}
	var onward atomic.Pointer[roster.Bundle]
	chores.Go(func() {
		c.repeat(ctx, onwardPause, nil, func(ctx context.Context, known findings) { onward.Store(c.otherRoster(ctx, known.survey)) })
	})
	for ctx.Err() == nil {
		c.client.Watch(ctx, b, false, func(s *ops.Survey) bool {
			c.update(func(f *findings) { f.noteSurvey(s) })
			b = onward.Swap(nil)
			return b == nil
		})
	}
}

// otherRoster is nil if the survey is of the live roster, as far as anything tells.
func (c *Console) otherRoster(ctx context.Context, s *ops.Survey) *roster.Bundle {
	var published *roster.Bundle
	if c.Published != nil {
		published = c.Published()
	}
	if b := c.client.Onward(ctx, s, published); b.Rank() != s.Bundle.Rank() || b.Sum() != s.Bundle.Sum() {
		return b
	}
	return nil
}

// retired reports whether relays have stopped naming devices to the console's enroller.
func (c *Console) retired(s *ops.Survey) bool {
	return c.client.Key != nil && s != nil && !slices.Contains(s.Bundle.Roster.Enrollers, roster.KeyOf(c.client.Key))
}

func (c *Console) update(change func(*findings)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.known)
}

// repeat does a chore while someone is reading the page. After a slow one it pauses for longer, but only
// until isOutdated, which may be nil, says that its result is.
func (c *Console) repeat(ctx context.Context, least time.Duration, isOutdated func(findings) bool, chore func(context.Context, findings)) {
	const poll = time.Second / 2
	var ended time.Time
	var pause time.Duration
	for {
		select {
		case <-time.After(poll):
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		known, read := c.known, time.Since(c.lastRead) < readerPatience
		c.mu.Unlock()
		if known.survey == nil || !read {
			continue
		}
		if isOutdated != nil && isOutdated(known) {
			pause = min(pause, censusPause)
		}
		if time.Since(ended) >= pause {
			start := time.Now()
			chore(ctx, known)
			ended = time.Now()
			pause = min(max(least, 10*ended.Sub(start)), readerPatience)
		}
	}
}

// censusIsOutdated reports whether a cell that could not name its devices now can, or whether
// relays have fallen or returned since the census began. It may have waited for those, as the next will not.
func censusIsOutdated(known findings) bool {
	alike := func(a, b ops.RelayState) bool { return isDown(a) == isDown(b) }
	if known.countedOn != nil && !slices.EqualFunc(known.countedOn.Relays, known.survey.Relays, alike) {
		return true
	}
	for i, cell := range known.survey.Cells {
		able := 0
		for _, relay := range known.survey.Seats(i) {
			if relay.Up && !relay.Status.LacksRecords && !relay.Status.LacksCards {
				able++
			}
		}
		if able >= 2 && known.census != nil && !known.census.Knows(cell.Name) {
			return true
		}
	}
	return false
}

func (c *Console) countDevices(ctx context.Context, known findings) {
	if c.retired(known.survey) {
		return
	}
	b := known.survey.Bundle
	census, _ := c.client.WithoutDown(known.survey).SomeDevices(ctx, b, ops.Choice{Behind: b.Roster.Version, Few: fewOf(listedBehind, b)}) // it names the cells that did not answer
	census.FillFrom(known.census)
	var invited map[string]string
	if c.Invitations != nil {
		invited = c.Invitations(known.survey.Bundle)
	}
	c.update(func(f *findings) { f.census, f.countedOn, f.invited = census, known.survey, invited })
}

func warningsAreOutdated(known findings) bool {
	return known.lookedOn != nil && known.lookedOn.Bundle.Sum() != known.survey.Bundle.Sum()
}

// lookOut looks twice before it shows a new warning, since relays and mirrors differ while a roster is being published.
func (c *Console) lookOut(ctx context.Context, known findings) {
	s, began := known.survey, wallClock()
	warnings := c.Lookout(ctx, s)
	isNew := func(warning string) bool { return !slices.Contains(known.warnings, warning) }
	if slices.ContainsFunc(warnings, isNew) && live.Sleep(ctx, publishTime) {
		c.update(func(f *findings) { s = f.survey })
		warnings = c.Lookout(ctx, s)
	}
	c.update(func(f *findings) { f.warnings, f.lookedOn, f.looked = warnings, s, began })
}

// read returns what a reader may be shown. A census from before the chores stopped says nothing of who is connected now.
func (c *Console) read() findings {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, now := c.known, wallClock()
	if now.Sub(c.lastRead) >= readerPatience {
		c.resumed = now
	}
	c.lastRead = now
	if known.census != nil && known.census.Taken.Before(c.resumed) && !now.Before(c.resumed) {
		known.census = nil
	}
	isOld := func(t time.Time) bool { return t.IsZero() || t.Before(c.resumed) && !now.Before(c.resumed) }
	known.unchecked = c.Lookout != nil && isOld(known.looked) || c.Dealt != nil && isOld(known.bridges.asked)
	return known
}

func (c *Console) servePage(w http.ResponseWriter, r *http.Request) {
	known := c.read()
	retired := c.retired(known.survey)
	if retired {
		known.census = nil
	}
	v := newView(known, time.Now())
	v.SeesDevices, v.Retired, v.Flags = c.client.Key != nil, retired, c.Flags
	v.Query = strings.TrimSpace(r.URL.Query().Get("find"))
	if v.Query != "" && v.Census != nil {
		v.find(c.searchable(r.Context(), v), known.invited)
	}
	c.addMail(r.Context(), v)
	var html bytes.Buffer
	if err := page.Execute(&html, v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Write(html.Bytes())
}

// addMail asks what waits for the people who were found. What it does not learn shows as unknown.
func (c *Console) addMail(ctx context.Context, v *view) {
	if len(v.Found) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, mailPatience)
	defer cancel()
	var names []string
	for _, person := range v.Found {
		names = append(names, person.Name)
	}
	mailboxes, _ := c.client.WithoutDown(v.Survey).Mailboxes(ctx, v.Survey.Bundle, names)
	for i, name := range names {
		v.Found[i].Mail = mailboxes[name]
	}
}
