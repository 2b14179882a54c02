package trust

import (
	"errors"
	"time"

	"tideline.example/driftwood/roster"
)

// A mirrorAnswer is what a mirror last said.
type mirrorAnswer struct {
	askedAt time.Duration
	foreign bool // it was no roster of this network
	lasting bool // it was a roster all the same, so the mirror may say that it has not changed
}

// Poll asks mirrors for their roster, each at most once at a time. A poll that falls during a
// request which then fails is made up at once: waiting for the next could outlast P3's minute.
func (k *Keeper) Poll(urls []string) {
	if k.polling == nil {
		k.polling, k.answers = make(map[string]bool), make(map[string]mirrorAnswer)
	}
	for _, url := range urls {
		_, pending := k.polling[url]
		k.polling[url] = pending
		if pending {
			continue
		}
		askedAt, held := k.host.Now(), k.Bundle().ETag()
		if k.answers[url].lasting {
			held = "" // or "not changed" could be about either roster
		}
		k.host.Fetch(url, held, func(body []byte, err error) {
			owed := k.polling[url]
			delete(k.polling, url)
			switch {
			case err == nil:
				k.takePolled(url, askedAt, body)
			case body != nil:
				k.Offer(body, nil) // a roster proves itself, but the lack of a newer one does not
			case owed:
				k.Poll([]string{url})
			}
			if k.Polled != nil {
				k.Polled()
			}
		})
	}
}

// takePolled takes a nil body for a roster that has not changed. It never stands for another page, such as a hotel's.
func (k *Keeper) takePolled(url string, askedAt time.Duration, body []byte) {
	lasting := k.answers[url].lasting
	answer := mirrorAnswer{askedAt, lasting, lasting}
	if body != nil {
		err := k.take(body)
		answer.foreign = err != nil && !errors.Is(err, roster.ErrHeld) && !errors.Is(err, roster.ErrStale)
		answer.lasting = answer.foreign && isRoster(body)
	}
	k.answers[url] = answer
}

func isRoster(body []byte) bool {
	_, err := roster.Parse(body)
	return err == nil
}

// NothingNewerAt is when a mirror was last asked, and had no newer roster than the one that is held now.
func (k *Keeper) NothingNewerAt(url string) (askedAt time.Duration, answered bool) {
	answer, answered := k.answers[url]
	return answer.askedAt, answered && !answer.foreign && k.newest == k.held.bundle
}

// PollingAt reports whether one mirror has yet to answer.
func (k *Keeper) PollingAt(url string) bool {
	_, pending := k.polling[url]
	return pending
}

// Storing reports whether a newer roster is on its way to a disk that has not refused it.
func (k *Keeper) Storing() bool { return k.newest != k.held.bundle && k.failure == nil }
