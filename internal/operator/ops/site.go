package ops

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/web/site"
)

// AlarmPrefix starts a warning that mail may be read.
const AlarmPrefix = "ALARM: "

// appFilesTime bounds the look at the app's own files, which run to megabytes. Devices check those
// themselves, so a desk on a slow link need not finish.
const appFilesTime = 20 * time.Second

var errNoTime = errors.New("this link is too slow for the app's files")

const seizedSite = `If you did not do that, follow "Seized site" in web-site.md`

// A SiteState is what the web app's site serves to the desk. Whoever holds the site can serve others something else.
type SiteState struct {
	Alarms   []string
	Warnings []string // it could not be checked, or lacks something
}

// Fault is nil only if the site was found right.
func (s SiteState) Fault() error {
	if all := slices.Concat(s.Alarms, s.Warnings); all != nil {
		return errors.New(text.Safe(all[0]))
	}
	return nil
}

// A siteCheck is one look at a site.
type siteCheck struct {
	Client
	address    string
	web        *http.Client
	notes      siteNotes
	inFull     bool
	progressed func() // is told of each part of an answer

	isFirstLook bool // no release was known before it, so the first may be arriving

	mu sync.Mutex
	SiteState
}

// Site compares the roster's site with what the root has signed, and with what this folder has seen there before.
func (c Client) Site(ctx context.Context, b *roster.Bundle) SiteState { return c.site(ctx, b, false) }

// SiteInFull is Site with as much time for the app's files as they take.
func (c Client) SiteInFull(ctx context.Context, b *roster.Bundle) SiteState {
	return c.site(ctx, b, true)
}

func (c Client) site(ctx context.Context, b *roster.Bundle, inFull bool) SiteState {
	if b.Roster.Web.Site == "" {
		return SiteState{}
	}
	s := &siteCheck{Client: c, address: b.Roster.Web.Site, web: c.web(), notes: c.SiteNotes.of(b), inFull: inFull, progressed: func() {}}
	defer s.web.CloseIdleConnections()
	s.isFirstLook = s.notes.release() == nil
	list, front := s.fetchOwnFiles(ctx)
	release, others := s.release(list, b)
	s.checkFront(front, release, others)
	s.Alarms = append(s.Alarms, s.notes.foreign(s.address)...)
	if s.Fault() == nil {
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

// frontFiles are those that a browser runs unchecked.
var frontFiles = [...]string{site.Installer, site.Worker}

// fetchOwnFiles asks for all at once, so that a site cannot hide one by holding another back.
func (s *siteCheck) fetchOwnFiles(ctx context.Context) (list served, front [len(frontFiles)]served) {
	ctx, cancel := s.withPatience(ctx)
	defer cancel()
	var fetches sync.WaitGroup
	defer fetches.Wait()
	fresh := http.Header{"Cache-Control": {"no-cache"}}
	fetches.Go(func() { list = s.get(ctx, site.ReleaseFile, site.MaxNote, fresh) })
	for i, name := range frontFiles {
		fetches.Go(func() { front[i] = s.get(ctx, strings.TrimSuffix(name, site.Installer), site.MaxNote, fresh) })
	}
	return
}

// release returns the one that the site should serve, or nil if that is not known. It also returns the
// front files of a served list that was once signed and does not count, which has an alarm of its own.
func (s *siteCheck) release(answer served, b *roster.Bundle) (_ *site.Release, others []site.File) {
	known, _ := site.Open(s.notes.release(), b.Head().Root)
	s.checkHeaders(answer)
	if answer.err != nil {
		s.warn("cannot be checked, and nobody may be able to install or update the app: %v", answer.err)
		return known, nil
	}
	for _, record := range b.Records {
		if signed, err := site.Open(answer.body, record.Root); err == nil && answer.StatusCode == http.StatusOK {
			others = signed.Front
		}
	}
	offered, err := site.Open(answer.body, b.Head().Root)
	switch {
	case answer.StatusCode == http.StatusNotFound && known != nil:
		s.alarm("no longer has release %d, or any other", known.Number)
	case answer.StatusCode != http.StatusOK:
		s.warn("has no release (%s): have it serve the folder that driftwood-root site writes", answer.Status)
	case errors.Is(err, site.ErrNotSigned) && others != nil:
		s.alarm("serves a release of a root that has been replaced, so its files are not watched until you run driftwood-root site again")
	case err != nil:
		s.alarm("serves a list of files that is no release: %v", err)
	case offered.Site != s.address:
		s.alarm("serves a release that is signed for %s", offered.Site)
	case known == nil || offered.Number > known.Number:
		s.note(s.notes.keepRelease(answer.body, offered))
		return offered, nil
	case offered.Number < known.Number || !slices.Equal(offered.Files, known.Files) || !slices.Equal(offered.Front, known.Front):
		s.alarm("has gone from release %d to another numbered %d, which installed apps refuse. If the signer was restored, run driftwood-root site --number %d",
			known.Number, offered.Number, known.Number+1)
		s.note(s.notes.vouch(offered))
		return offered, nil
	}
	return known, others
}

// checkFront takes any front file for foreign that no known release lists. Whoever has changed one for
// a moment may hold devices for good, so the alarm is kept in the folder, and outlasts the change.
func (s *siteCheck) checkFront(front [len(frontFiles)]served, release *site.Release, others []site.File) {
	for i, answer := range front {
		name := frontFiles[i]
		isServed := func(file site.File) bool { return file.Name == name && file.Is(answer.body) }
		switch {
		case !s.checkHeaders(answer):
		case answer.err != nil:
			if s.Warnings == nil {
				s.warn("cannot be checked: %v", answer.err)
			}
		case answer.StatusCode/100 == 3 || answer.Header.Get("Refresh") != "":
			s.keepAlarm(fmt.Sprintf("a redirect in place of %s", name), nil)
		case answer.StatusCode/100 != 2:
			if release != nil {
				s.warn("does not serve %s (%s)", name, answer.Status)
			}
		case release != nil && slices.ContainsFunc(release.Front, isServed):
			s.notes.excuseStartsOf(answer.body, unsignedFile(name)+beforeAnyRelease)
		case slices.ContainsFunc(others, isServed):
		case s.notes.wasSigned(answer.body):
			if release != nil {
				s.warn("serves the %s of another release than %d: copy all of the folder there", name, release.Number)
			}
		case !s.isFirstLook:
			s.keepAlarm(unsignedFile(name), answer.body)
		case name == site.Installer && runsNothing(answer.body):
			s.alarm("serves a page that the root has not signed. It runs no code, and may be the list of a folder that is still being copied")
		default:
			s.keepAlarm(unsignedFile(name)+beforeAnyRelease, answer.body)
		}
	}
}

// beforeAnyRelease marks a file that may only have been half copied.
const beforeAnyRelease = ", before any release was seen"

func unsignedFile(name string) string {
	return fmt.Sprintf("a file %s that the root has not signed, which can take web devices over", name)
}

// plainTag matches the tags with which web servers list a folder. No value may hold a scheme, or an escape that could hide one.
var plainTag = regexp.MustCompile(`(?i)<!doctype [-\w /."]*(:[\w/.]*")?>|</?(html|head|meta|title|body|h1|hr|br|p|pre|ul|li|table|tr|th|td|address|a|img)` +
	`( (lang|charset|name|content|align|valign|colspan|alt|href|src)="[-\w ./,;=?%\[\]]*")* ?/?>`)

// runsNothing reports whether a page has no other tags than those.
func runsNothing(page []byte) bool { return !bytes.ContainsRune(plainTag.ReplaceAll(page, nil), '<') }

// checkHeaders reports whether an answer leaves the app's storage alone.
func (s *siteCheck) checkHeaders(answer served) bool {
	erases := answer.Response != nil && answer.Header.Get("Clear-Site-Data") != ""
	if erases {
		s.keepAlarm("the header Clear-Site-Data, which erases web devices", nil)
	}
	return !erases
}

func (s *siteCheck) keepAlarm(what string, body []byte) {
	if s.notes.keepForeign(what, body) != nil {
		s.alarm("serves %s", what)
	}
}

// unfinished starts the key of a file's version that a look had no time for. Only a look in full fetches that again.
const unfinished = "unfinished "

// checkFiles fetches only those of the app's files that the server says have changed since they were found right.
func (s *siteCheck) checkFiles(ctx context.Context, release *site.Release) {
	if !s.inFull {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, appFilesTime, errNoTime)
		defer cancel()
	}
	// A slow link brings something now and then, and a site that stalls does not.
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	silence := 2 * s.patience()
	watchdog := time.AfterFunc(silence, func() { giveUp(fmt.Errorf("nothing came for %v", silence)) })
	defer watchdog.Stop()
	s.progressed = func() { watchdog.Reset(silence) }

	before, now := s.notes.versions(), make(map[string]http.Header)
	var changed, lacking []string
	var broken error
	var fetches errgroup.Group
	fetches.SetLimit(6)
	for _, file := range release.Files {
		fetches.Go(func() error {
			path, key := file.Path(), file.Path()
			if before[key] == nil && !s.inFull {
				key = unfinished + path
			}
			answer := s.get(ctx, path, file.Size, before[key])
			s.mu.Lock()
			defer s.mu.Unlock()
			switch {
			case answer.err != nil && context.Cause(ctx) != errNoTime:
				broken, now[key] = answer.err, before[key]
			case answer.Response == nil || answer.StatusCode == http.StatusNotModified:
				now[key] = before[key]
			case answer.StatusCode != http.StatusOK:
				lacking = append(lacking, file.Name)
			case answer.err != nil:
				now[unfinished+path] = unlessChanged(answer.Header)
			case !file.Is(answer.body):
				changed = append(changed, file.Name)
			default:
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
	if broken != nil {
		s.warn("breaks off or stalls files of release %d, so nobody may be able to install it: %v", release.Number, broken)
	}
	if !maps.EqualFunc(before, now, func(a, b http.Header) bool { return maps.EqualFunc(a, b, slices.Equal) }) {
		s.note(s.notes.keepVersions(now))
	}
}
