package finder

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/roster"
)

// ErrOlder refuses a list that would bring back people's old details.
var ErrOlder = errors.New("this device has a newer list, which it keeps")

// A Book is a list that is ready to be searched. An empty one stands for none.
type Book struct {
	listing.List
	file  []byte
	pages []page // one for each entry
}

// A page has an entry's words as a search spells them, each with a space on both sides.
type page struct{ name, rest string }

// NewBook checks a file. That takes a while, and needs nothing of the device.
func NewBook(file []byte, r *roster.Roster) (*Book, error) {
	list, err := listing.Parse(file, r)
	if err != nil {
		return nil, err
	}
	b := &Book{List: *list, file: file, pages: make([]page, len(list.Entries))}
	spaced := func(all string) string { return " " + strings.Join(wordsOf(all), " ") + " " }
	for i, e := range b.Entries {
		b.pages[i] = page{spaced(e.Plate.Text), spaced(e.Job + " " + e.Station)}
	}
	return b, nil
}

var punctuation = strings.NewReplacer("'", "", "’", "", "-", " ", "–", " ", ",", " ", "،", " ", ".", " ", "/", " ", "(", " ", ")", " ")

func wordsOf(typed string) []string { return text.NewQuery(punctuation.Replace(typed)) }

// rank is zero unless the page has every word. Whole words count most, then their starts, and then any part, as Chinese needs.
func (p page) rank(spacedWords []string) (rank int) {
	for _, spaced := range spacedWords {
		start, word := spaced[:len(spaced)-1], spaced[1:len(spaced)-1]
		switch {
		case !strings.Contains(p.name, word) && !strings.Contains(p.rest, word):
			return 0
		case strings.Contains(p.name, spaced):
			rank += 5
		case strings.Contains(p.rest, spaced):
			rank += 4
		case strings.Contains(p.name, start):
			rank += 3
		case strings.Contains(p.rest, start):
			rank += 2
		default:
			rank++
		}
	}
	return rank
}

// find returns up to so many of the best entries, and whether others match too. The same words always give the same ones, so nobody can page through.
func (b *Book) find(typed string, most int) (best []listing.Entry, more bool) {
	const mostWords = 8
	type match struct{ at, rank int }
	var matches []match
	words := wordsOf(typed)
	words = words[:min(len(words), mostWords)]
	for i, word := range words {
		words[i] = " " + word + " "
	}
	for at, p := range b.pages {
		if rank := p.rank(words); rank > 0 && (len(matches) <= most || rank > matches[most].rank) {
			matches = matches[:min(len(matches), most)]
			place := sort.Search(len(matches), func(i int) bool { return matches[i].rank < rank })
			matches = slices.Insert(matches, place, match{at, rank})
		}
	}
	for _, m := range matches[:min(len(matches), most)] {
		best = append(best, b.Entries[m.at])
	}
	return best, len(matches) > most
}

// A file is stored in rows of this size.
const partSize = 32 << 10

func (s *Set) heldBook() *Book {
	if s.book == nil {
		var file []byte
		for _, part := range record.Rows(s.Env.Store, []byte{rows.StaffListTable}, nil) {
			file = append(file, part...)
		}
		// It is empty if there is none, if the roster has dropped its enroller, or if a repair has cost it a row.
		book, _ := NewBook(file, s.Env.Roster())
		s.book = cmp.Or(book, new(Book))
	}
	return s.book
}

// Held says how many people this device's list has, and when it was signed.
func (s *Set) Held() (people int, signed time.Time) {
	return len(s.heldBook().Entries), s.heldBook().Signed
}

// Load replaces the list. A Sync must follow.
func (s *Set) Load(b *Book) error {
	// One that a wrong clock has dated in the future must not keep out all others.
	if held := s.heldBook().Signed; held.After(b.Signed) && held.Before(s.Env.Host.Clock().Wall.Add(time.Hour)) {
		return ErrOlder
	}
	store := s.Env.Store
	if store.Failing() != nil || !store.Take(2*int64(len(b.file))) {
		return report.ErrNoRoom
	}
	n := uint64(0)
	for part := range slices.Chunk(b.file, partSize) {
		store.Put(rows.PositionKey(rows.StaffListTable, n), part)
		n++
	}
	var surplus [][]byte
	for key := range record.Rows(store, []byte{rows.StaffListTable}, rows.PositionKey(rows.StaffListTable, n)) {
		surplus = append(surplus, slices.Clone(key))
	}
	for _, key := range surplus {
		store.Delete(key)
	}
	s.book = b
	return nil
}
