package ops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/web/site"
)

// AlarmPrefix starts a warning that mail may be read.
const AlarmPrefix = "ALARM: "

// appFilesTime bounds the look at the app's own files, which run to megabytes. Devices check those
// themselves, so a desk on a slow link need not finish.
const appFilesTime = 20 * time.Second

const seizedSite = `If you did not do that, follow "Seized site" in web-site.md`

// A SiteState is what the web app's site serves to the desk. Whoever holds the site can serve others something else.
type SiteState struct {
	Alarms   []string
	Warnings []string // it could not be checked, or lacks something
}

// A siteCheck is one look at a site.
type siteCheck struct {
	Client
	address string
	web     *http.Client
	notes   siteNotes

	mu sync.Mutex
	SiteState
}

// Site compares the roster's site with what the root has signed, and with what this folder has seen there before.
func (c Client) Site(ctx context.Context, b *roster.Bundle) SiteState {
	if b.Roster.Web.Site == "" {
		return SiteState{}
	}
	s := &siteCheck{Client: c, address: b.Roster.Web.Site, web: c.web(), notes: c.SiteNotes.of(b)}
	defer s.web.CloseIdleConnections()
	release := s.release(ctx, b)
	if release != nil {
		s.checkFront(ctx, release)
	}
	s.Alarms = append(s.Alarms, s.notes.foreign(s.address)...)
	if len(s.Alarms)+len(s.Warnings) == 0 {
		s.checkFiles(ctx, release)
	}
	return s.SiteState
}

func (s *siteCheck) alarm(format string, args ...any) {
	s.Alarms = append(s.Alarms, fmt.Sprintf("%sthe site %s %s. %s", AlarmPrefix, s.address, fmt.Sprintf(format, args...), seizedSite))
}

func (s *siteCheck) warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf("the site %s %s", s.address, fmt.Sprintf(format, args...)))
}

func (s *siteCheck) note(err error) {
	if err != nil {
		s.warn("cannot be watched, since this folder keeps no note of it: %v", err)
	}
}

// A served is a site's answer, with as much of its body as can be right.
type served struct {
	*http.Response
	body []byte
}

func (s *siteCheck) get(ctx context.Context, path string, most int, header http.Header) (served, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.address+"/"+path, nil)
	if err != nil {
		return served{}, err
	}
	maps.Copy(request.Header, header)
	response, err := s.web.Do(request)
	if err != nil {
		return served{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(most)+1))
	return served{response, body}, err
}

// release returns the one that the site should serve, or nil if that is not known.
func (s *siteCheck) release(ctx context.Context, b *roster.Bundle) *site.Release {
	known, _ := site.Open(s.notes.release(), b.Head().Root)
	ctx, cancel := s.withPatience(ctx)
	defer cancel()
	answer, err := s.get(ctx, site.ReleaseFile, site.MaxNote, nil)
	if err != nil {
		s.warn("cannot be checked, and nobody may be able to install or update the app: %v", err)
		return nil
	}
	offered, err := site.Open(answer.body, b.Head().Root)
	byFormerRoot := slices.ContainsFunc(b.Records, func(r *roster.Record) bool { _, err := site.Open(answer.body, r.Root); return err == nil })
	switch {
	case answer.StatusCode == http.StatusNotFound && known != nil:
		s.alarm("no longer has release %d, or any other", known.Number)
	case answer.StatusCode != http.StatusOK:
		s.warn("has no release (%s): have it serve the folder that driftwood-root site writes", answer.Status)
	case errors.Is(err, site.ErrNotSigned) && byFormerRoot:
		s.alarm("serves a release of a root that has been replaced, so its files are not watched until you run driftwood-root site again")
	case err != nil:
		s.alarm("serves a list of files that is no release: %v", err)
	case offered.Site != s.address:
		s.alarm("serves a release that is signed for %s", offered.Site)
	case known == nil || offered.Number > known.Number:
		s.note(s.notes.keepRelease(answer.body, offered))
		return offered
	case offered.Number < known.Number || !slices.Equal(offered.Files, known.Files) || !slices.Equal(offered.Front, known.Front):
		s.alarm("has gone from release %d to another numbered %d, which installed apps refuse. If the signer was restored, run driftwood-root site --number %d",
			known.Number, offered.Number, known.Number+1)
		s.note(s.notes.vouch(offered))
		return offered
	}
	return known
}

// checkFront looks at the files that a browser runs unchecked. Whoever has changed one for a moment may
// hold devices for good, so the alarm is kept in the folder, and outlasts the change.
func (s *siteCheck) checkFront(ctx context.Context, release *site.Release) {
	for _, file := range release.Front {
		ctx, cancel := s.withPatience(ctx)
		answer, err := s.get(ctx, strings.TrimSuffix(file.Name, site.Installer), site.MaxNote, http.Header{"Cache-Control": {"no-cache"}})
		cancel()
		switch {
		case err != nil:
			s.warn("cannot be checked: %v", err)
		case answer.Header.Get("Clear-Site-Data") != "":
			s.keepAlarm("the header Clear-Site-Data, which erases web devices", nil)
		case answer.StatusCode/100 == 3:
			s.keepAlarm(fmt.Sprintf("a redirect in place of %s", file.Name), nil)
		case answer.StatusCode != http.StatusOK:
			s.warn("does not serve %s (%s)", file.Name, answer.Status)
		case file.Is(answer.body):
		case s.notes.wasSigned(answer.body):
			s.warn("serves the %s of another release than %d: copy all of the folder there", file.Name, release.Number)
		default:
			s.keepAlarm(fmt.Sprintf("a file %s that the root has not signed, which can take web devices over", file.Name), answer.body)
		}
	}
}

func (s *siteCheck) keepAlarm(what string, body []byte) {
	if s.notes.keepForeign(what, body) != nil {
		s.alarm("serves %s", what)
	}
}

// checkFiles fetches only those of the app's files that the server says have changed since they were found right.
func (s *siteCheck) checkFiles(ctx context.Context, release *site.Release) {
	ctx, cancel := context.WithTimeout(ctx, appFilesTime)
	defer cancel()
	before, now := s.notes.versions(), make(map[string]http.Header)
	var changed, lacking []string
	var fetches errgroup.Group
	fetches.SetLimit(6)
	for _, file := range release.Files {
		fetches.Go(func() error {
			path := file.Path()
			answer, err := s.get(ctx, path, file.Size, before[path])
			s.mu.Lock()
			defer s.mu.Unlock()
			switch {
			case answer.Response == nil || answer.StatusCode == http.StatusNotModified:
				now[path] = before[path]
			case answer.StatusCode != http.StatusOK:
				lacking = append(lacking, file.Name)
			case err == nil && !file.Is(answer.body):
				changed = append(changed, file.Name)
			case err == nil || ctx.Err() != nil:
				now[path] = unlessChanged(answer.Header)
			}
			return nil
		})
	}
	fetches.Wait()
	if slices.Sort(changed); changed != nil {
		s.alarm("serves files that are not those of release %d, and that the app refuses: %s", release.Number, someOf(changed))
	}
	if slices.Sort(lacking); lacking != nil {
		s.warn("lacks files of release %d, so nobody can install it: %s", release.Number, someOf(lacking))
	}
	if !maps.EqualFunc(before, now, func(a, b http.Header) bool { return maps.EqualFunc(a, b, slices.Equal) }) {
		s.note(s.notes.keepVersions(now))
	}
}

// unlessChanged returns the headers that ask for a file only if it is no longer the one that came with these.
func unlessChanged(came http.Header) http.Header {
	ask := make(http.Header)
	if tag := came.Get("ETag"); tag != "" {
		ask.Set("If-None-Match", tag)
	}
	// A file that was written within the second of that answer could change again under the same date.
	modified, err := http.ParseTime(came.Get("Last-Modified"))
	if date, _ := http.ParseTime(came.Get("Date")); err == nil && !date.After(modified) {
		return nil
	} else if err == nil {
		ask.Set("If-Modified-Since", came.Get("Last-Modified"))
	}
	return ask
}
