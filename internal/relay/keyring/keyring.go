// Package keyring carries the cards that go with a frame between relays, and checks signatures by them off the loop.
//
// It does not ask whether a key has ended, or its enroller is disowned. That stops uploads, not the custody of saved mail.
package keyring

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/roster"
)

// A Ring has a card for each of some keys. It is for one goroutine at a time.
type Ring struct {
	directory *cards.Directory
	enrollers *roster.Roster
	cards     map[bearer]*card.Card
	order     []*card.Card // of those that were added
	shown     map[string]bool
	unchecked []*card.Card
	news      []*card.Card // that have passed their check, and that the directory lacks
}

type bearer struct {
	name string
	key  wire.KeyID
}

func bearerOf(c *card.Card) bearer { return bearer{c.Name, c.KeyID()} }

// New returns a ring with the cards that came in a frame, if any. Those that the relay has not seen before serve
// only once a signature has been checked.
func New(directory *cards.Directory, shown [][]byte) *Ring {
	r := &Ring{directory: directory, enrollers: directory.EveryEnroller(), cards: make(map[bearer]*card.Card), shown: make(map[string]bool)}
	r.Show(shown)
	return r
}

// Show takes the cards of a further frame.
func (r *Ring) Show(shown [][]byte) {
	for _, data := range shown {
		if r.shown[string(data)] {
			continue
		}
		r.shown[string(data)] = true
		switch c, verified := r.directory.Parse(data); {
		case verified:
			r.Add(c)
		case c != nil:
			r.unchecked = append(r.unchecked, c)
		}
	}
}

// Add takes a verified card.
func (r *Ring) Add(c *card.Card) {
	if key := bearerOf(c); r.cards[key] == nil {
		r.cards[key], r.order = c, append(r.order, c)
	}
}

// AddSigner takes from the directory the card of the key that an answer names, if it is there.
func (r *Ring) AddSigner(a *wire.Answer) {
	key := bearer{a.To, a.ToKey}
	if _, sought := r.cards[key]; sought {
		return
	}
	r.cards[key] = nil
	if c := r.directory.Bearing(a.To, a.ToKey); c != nil {
		r.Add(c)
	}
}

// Card returns nil if the ring has none for a name's key.
func (r *Ring) Card(name string, key wire.KeyID) *card.Card { return r.cards[bearer{name, key}] }

// Bytes encodes the cards for a frame.
func (r *Ring) Bytes() (encoded [][]byte) {
	for _, c := range r.order {
		encoded = append(encoded, c.Bytes())
	}
	return encoded
}

// Learn gives the directory the cards that were news. It runs on the loop, after the checks.
func (r *Ring) Learn() {
	for _, c := range r.news {
		r.directory.Learn(c)
	}
	r.news = nil
}

// LettersSigned says of each letter whether its sender signed it. It is slow, and may run off the loop.
func (r *Ring) LettersSigned(letters []*letter.Hashed) []bool {
	return signed(r, letters, func(l *letter.Hashed) bearer { return bearer{l.From, l.FromKey} }, letter.EachSigned)
}

// AnswersSigned is LettersSigned for answers.
func (r *Ring) AnswersSigned(answers []*wire.Answer) []bool {
	return signed(r, answers, func(a *wire.Answer) bearer { return bearer{a.To, a.ToKey} }, letter.EachAnswerSigned)
}

// ClaimsSigned is LettersSigned for claims.
func (r *Ring) ClaimsSigned(claims []*wire.Claim) []bool {
	signer := func(c *wire.Claim) bearer { return bearer{c.Route.From, c.Route.FromKey} }
	return signed(r, claims, signer, func(keys []roster.Key, claims []*wire.Claim) (good []bool) {
		for i, c := range claims {
			good = append(good, letter.ClaimSigned(keys[i], c))
		}
		return good
	})
}

// signed gives each core one batch. A nil item is not signed.
func signed[T any](r *Ring, items []*T, signer func(*T) bearer, eachSigned func([]roster.Key, []*T) []bool) []bool {
	const leastBatch = 64 // a smaller one costs much more for each signature
	r.checkCards()
	places, keys, known := make([]int, 0, len(items)), make([]roster.Key, 0, len(items)), make([]*T, 0, len(items))
	for i, item := range items {
		if item == nil {
			continue
		}
		if c := r.cards[signer(item)]; c != nil {
			places, keys, known = append(places, i), append(keys, c.Key), append(known, item)
		}
	}
	good, checks := make([]bool, len(items)), onMostCores()
	for first, size := 0, max(len(known)/mostCores()+1, leastBatch); first < len(known); first += size {
		end := min(first+size, len(known))
		checks.Go(func() error {
			for i, signed := range eachSigned(keys[first:end], known[first:end]) {
				good[places[first+i]] = signed
			}
			return nil
		})
	}
	checks.Wait()
	return good
}

func (r *Ring) checkCards() {
	good, checks := make([]bool, len(r.unchecked)), onMostCores()
	for i, c := range r.unchecked {
		checks.Go(func() error { good[i] = c.Verify(r.enrollers) == nil; return nil })
	}
	checks.Wait()
	for i, c := range r.unchecked {
		if good[i] {
			r.Add(c)
			r.news = append(r.news, c)
		}
	}
	r.unchecked = nil
}

// mostCores leaves a quarter of the machine to live mail.
func mostCores() int { return max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())*3/4, 1) }

func onMostCores() *errgroup.Group {
	checks := new(errgroup.Group)
	checks.SetLimit(mostCores())
	return checks
}
