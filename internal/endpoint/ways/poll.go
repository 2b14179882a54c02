package ways

import (
	"errors"
	"slices"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A pollBy names a request that is under way. A host makes one at a time to a mirror by each way, and cannot take it back.
type pollBy struct {
	way *way
	url string
}

var errStillPolling = errors.New("the mirror has yet to answer an earlier poll")

// Fetch implements host.Host. A mirror may be blocked alone, so the way that last reached it stays in use for it.
func (s *Set) Fetch(url, held string, done func(body []byte, err error)) {
	r := &race{canWait: s.state >= short && !s.linked, failed: func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			s.After(timers.WayGap, func() { done(nil, errStillPolling) })
		}
	}}
	ways := func() []*way {
		ways := slices.Clone(s.inUse())
		if last := s.mirrorWay[url]; s.allowed(last) && !slices.Contains(ways, last) {
			ways = append(ways, last)
		}
		return slices.DeleteFunc(ways, func(w *way) bool { return s.polling[pollBy{w, url}] })
	}
	r.start(s, ways, func(t *try) {
		r.move(t, fetching)
		s.fetchBy(t.way, url, held, func(body []byte, err error) {
			if body != nil && (r.over || err != nil) {
				s.env.Keeper.Offer(body, nil) // a roster proves itself, and the mirror will not send it twice
			}
			switch {
			case r.over:
			case err == nil:
				r.end()
				s.mirrorWay[url] = t.way
				done(body, nil)
			default:
				r.fail(t, err)
			}
		})
	})
}

// endIndirectFetches keeps a poll that is left over from showing a bridge to a network on which none is needed.
func (s *Set) endIndirectFetches() {
	clear(s.mirrorWay)
	for _, w := range s.usual {
		if w != s.direct {
			s.EndFetches(w.url)
		}
	}
}

func (s *Set) fetchBy(w *way, url, held string, done func([]byte, error)) {
	s.polling[pollBy{w, url}] = true
	ended := func(body []byte, err error) {
		delete(s.polling, pollBy{w, url})
		done(body, err)
	}
	if w == s.direct {
		s.Host.Fetch(url, held, ended)
	} else {
		s.Host.FetchThrough(w.url, url, held, ended)
	}
}

// askForRoster follows a gate's word that its roster lacks an address which ours has. The gate is a mirror too, and
// may be the only one that a device with an old roster can name. It gives no word that the roster is the newest.
func (s *Set) askForRoster(w *way) {
	if s.Now() < w.nextRosterAt || s.polling[pollBy{w, w.url}] || !s.allowed(w) {
		return
	}
	w.nextRosterAt = s.Now() + timers.MirrorEvery
	s.fetchRoster(w, w.url)
}

// fetchRoster polls an address beside the keeper, which takes a newer roster from it and no word that there is none.
func (s *Set) fetchRoster(w *way, url string) {
	if s.polling[pollBy{w, url}] {
		return
	}
	s.fetchBy(w, url, s.env.Keeper.Bundle().ETag(), func(body []byte, _ error) {
		if body != nil {
			s.env.Keeper.Offer(body, nil)
		}
	})
}
